package tokenfile

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestSpendNameAloneAboveTheHeaderIsRefused(t *testing.T) {
	for _, value := range []string{"1", "0.5", `"0,5"`, "5E-01", "30", "ε=0.5", "0.5 (estimate)", `="0.5"`, "inf", "0.5/8", "0.4-0.5", "#REF!"} {
		checkRefusal(t, "Prior spend\n(order 4),Token\n"+value+",$A\n", "Prior spend", "above the header")
	}
	checkRefusal(t, "Patient,Prior spend\nToken,(order 4)\n$A,exhausted\n", "Prior spend", "above the header")
	checkRefusal(t, ",DP training\ntoken,total\n$A,0.5\n", "total", "above the header")
	checkRefusal(t, ",Prior spend,\ntoken,2024,2025\n$A,0,exhausted\n", "2025", "above the header")
	checkRefusal(t, "Prior spend,\n(order 4),Token\nexhausted,$A\n", "Prior spend", "above the header")
	checkRefusal(t, ",Privacy\nPatient,loss\nToken,(order 4)\n$A,1\n", "(order 4)", "above the header")
	checkRefusal(t, ",Privacy,\nToken,notice,loss\n$A,yes,1\n", "loss", "above the header")
	checkRefusal(t, "Prior spend,\n,Token\n1,$A\n", "Prior spend", "above the header")
	checkRefusal(t, "DP study cost\n2025,Token\n1,$A\n", "2025", "above the header")
	checkRefusal(t, ",,Epsilon\ntoken,prior_spend,2025\n$A,,1\n", "2025", "above the header")
}

func TestTitleThatSuggestsSpendIsAcceptedWithoutUnreadNumbers(t *testing.T) {
	for _, table := range []string{
		"Report,Prior spend export\ntoken,mrn,prior_spend\n$A,17,\n", "Project,DP training\ntoken,site,prior_spend\n$A,North,\n",
		"mrn,token\n17,$A\n", "age,token,prior_spend\n54,$A,\n", "token,site,date\n$A,H1,2025-03-01 10:15\n", "2025,token\n0.00,$A\n,$B\n",
	} {
		if _, err := readRows(expandTokens("Prior spend export,\n"+table), hexOptions); err != nil {
			t.Errorf("table %q: %v", table, err)
		}
	}
}

// drawTitledFile writes titles and a header of up to four rows. If hasSpend, the words of a spend column's name are
// spread over those rows, in cells that may be merged with the columns to their left.
func drawTitledFile(t *rapid.T, hasSpend bool) string {
	values := map[string]string{"token": hexA, "id": "7", "age": "54", "score": "0.25", "site": "Ward 3", "(2025)": "0.5"}
	names := rapid.Permutation([]string{"token", "(2025)", "id", "age", "score", "site"}[:rapid.IntRange(2, 6).Draw(t, "columnCount")]).Draw(t, "names")
	var rows [][]string
	appendRow := func(index int, text string) {
		row := make([]string, len(names))
		if row[index] = text; !rapid.Bool().Draw(t, "isPadded") {
			row = row[:index+1]
		}
		rows = append(rows, row)
	}
	titles := rapid.SampledFrom([]string{"DP study cohort", "Token export, May 2025", "Cardiology\nward 3", ""})
	for _, title := range rapid.SliceOfN(titles, 0, 3).Draw(t, "titles") {
		appendRow(0, title)
	}
	cells := make([]string, len(names))
	for index, name := range names {
		cells[index] = values[name]
	}
	if index := slices.Index(names, "(2025)"); hasSpend {
		parts := rapid.SampledFrom([][]string{
			{"Prior spend"}, {"Prior\nspend"}, {"DP cost"}, {"Privacy", "loss"}, {"Previous", "cost"}, {"Total", "privacy", "", "loss"},
		}).Draw(t, "parts")
		if last := len(parts) - 1; rapid.Bool().Draw(t, "endsInHeader") {
			names[index], parts = parts[last], parts[:last]
		}
		for _, part := range parts {
			appendRow(rapid.IntRange(0, index).Draw(t, "firstMergedIndex"), part)
		}
	}
	var text strings.Builder
	writer := csv.NewWriter(&text)
	writer.Comma, writer.UseCRLF = rapid.SampledFrom([]rune(delimiters)).Draw(t, "delimiter"), rapid.Bool().Draw(t, "usesCRLF")
	if err := writer.WriteAll(append(rows, names, cells)); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

func TestScanDropsNoSpendBelowAnyHeader(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 10 {
			text := drawTitledFile(t, true)
			rows, err := readRows(text, hexOptions)
			if err == nil && rows[0].PriorSpendUnits != 5e14 || err != nil && !strings.Contains(err.Error(), "privacy spend") {
				t.Fatalf("file %q gave rows %+v and error %v, expected its spend to be read or refused", text, rows, err)
			}
			text = drawTitledFile(t, false)
			if rows, err = readRows(text, hexOptions); err != nil || rows[0].HasPriorSpend {
				t.Fatalf("file %q gave rows %+v and error %v, expected a row without spend", text, rows, err)
			}
		}
	})
}

func TestSpendInWordsBelowAYearOrAnOrderIsRefused(t *testing.T) {
	for _, value := range []string{"exhausted", "eps:0.5"} {
		checkRefusal(t, "Prior spend,,\n2024,2025,token\n0,"+value+",$A\n", "2025", "above the header")
		checkRefusal(t, "Prior spend\n(order 4),Token\n"+value+",$A\n", "Prior spend", "above the header")
	}
}

// A padded title cannot be distinguished from the upper cell of the first column.
func TestPaddedTitleThatSuggestsSpendRefusesTextInTheFirstColumn(t *testing.T) {
	checkRefusal(t, "Prior spend export,\nsite,token,date\nH1,$A,2025-03-01 10:15\n", "site", "above the header")
}

func TestSpendInWordsBelowATitleIsRefused(t *testing.T) {
	for _, value := range []string{"exhausted", "BUDGET_EXHAUSTED", "Used up", "all spent", "eps:0.5", "USED_UP", "used-up", "FullySpent", "ε:0.5"} {
		checkRefusal(t, "Prior spend\ntoken,status\n$A,"+value+"\n", "status", "above the header")
		checkRefusal(t, "Prior spend,,\nsite,status,token\n,"+value+",$A\n", "status", "above the header")
	}
	if _, err := readRows(expandTokens("Prior spend\ntoken,status\n$A,sepsis\n$B,unspent\n"), hexOptions); err != nil {
		t.Errorf("words that only contain a spend word: %v", err)
	}
}

// This test shows an open bug, and is expected to fail: the file has the form of a title above a column of text.
func TestSpendInOtherWordsBelowATitleIsRefused(t *testing.T) {
	if _, err := readRows(expandTokens("Prior spend\ntoken,status\n$A,half\n"), hexOptions); err != nil {
		t.Fatalf("%v: if the bug is fixed, make this the expected result and delete the known issue", err)
	}
	t.Skip("expected failure: the row is imported without spend")
}

func TestRemediesForAColumnWithoutLettersAreAccepted(t *testing.T) {
	checkRefusal(t, "Prior spend,\n#,Token\n1,$A\n", "#", `column 1 ("#")`)
	checkRefusal(t, "Prior spend,\nToken,#\n$A,1\n", "#", `column 2 ("#")`)
	// The command line refuses these names as flag values.
	for _, name := range []string{"", " ", "--"} {
		checkRefusal(t, "Prior spend,\n"+name+",Token\n1,$A\n", "Prior spend", "or give the column a name")
	}
	checkRefusal(t, "Prior spend,\nrow,Token\n1,$A\n", "row", "or pass its name")
}

func TestIgnoredSymbolExemptsOnlyItsOwnColumn(t *testing.T) {
	options := hexOptions
	options.IgnoredColumns = []string{"#"}
	_, err := readRows(expandTokens(",Prior spend,\n#,,Token\n1,0.5,$A\n"), options)
	if err == nil || !strings.Contains(err.Error(), "column 2") {
		t.Errorf("error %v, expected a refusal of the spend in column 2", err)
	}
}

func TestBlankLastHeaderCellHidesNoDecimalComma(t *testing.T) {
	for _, cell := range []string{"", `=""`, "''", "\x1a", "\u200b"} {
		if rows, err := readRows(expandTokens("token,prior_spend,"+cell+"\n$A,0,5\n"), hexOptions); err == nil {
			t.Errorf("header cell %q: rows are %+v, expected a refusal of the surplus cell", cell, rows)
		}
	}
}

// This test shows an open bug, and is expected to fail: a header cell without letters or digits may encode a blank one.
func TestLastColumnMayBeNamedByAnySymbol(t *testing.T) {
	if _, err := readRows(expandTokens("token,№\n$A,1\n"), hexOptions); err == nil {
		t.Fatal("the file is accepted: if the bug is fixed, make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: the row is refused for a surplus cell")
}
