package tokenfile

import (
	"encoding/csv"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/pomona-consortium/pomona/internal/identity"
)

var suggestedFlagPattern = regexp.MustCompile(`add: --ignore-columns '([^'"\n]+)'$`)

func getOptionsIgnoring(names ...string) Options {
	options := hexOptions
	options.IgnoredColumns = names
	return options
}

// getSuggestedFlag returns the value of --ignore-columns that err names, or "".
func getSuggestedFlag(err error) string {
	if err == nil || !suggestedFlagPattern.MatchString(err.Error()) {
		return ""
	}
	return suggestedFlagPattern.FindStringSubmatch(err.Error())[1]
}

// checkRefusal also checks that the file is accepted with the suggested flag, and outside an enrollment.
func checkRefusal(t *testing.T, text, expectedFlag string) {
	t.Helper()
	text = expandTokens(text)
	if _, err := readRows(text, getOptionsIgnoring()); getSuggestedFlag(err) != expectedFlag {
		t.Errorf("file %q: error %v, expected the flag's value %q", text, err, expectedFlag)
	}
	for _, options := range []Options{getOptionsIgnoring(strings.Split(strings.ToUpper(expectedFlag), ",")...), {}} {
		if _, err := readRows(text, options); err != nil {
			t.Errorf("file %q with options %+v: %v", text, options, err)
		}
	}
}

func TestEnrollmentRefusesDataInUndeclaredColumns(t *testing.T) {
	for text, expectedFlag := range map[string]string{
		"token,prior_spnd\n$A,1.5\n":                           "prior_spnd",
		"token;Vorverbrauch\n$A;\n$B;1,5\n":                    "Vorverbrauch",
		"token,prior_spend,epsilon_spent\n$A,0.5,0\n":          "epsilon_spent",
		"token,a,empty,b\n$A,,,1\n$B,NULL, ,\n":                "a,b",
		"RuleId,Token,RecordId\nT1,$A,7\nT2,$B,7\n":            "RuleId,RecordId",
		"token,Prior Spend ($)\n$A,1.5\n":                      "Prior Spend $",
		"token,\"Name, \"\"Ann's\"\"\",--x\n$A,1,1\n":          "Name Ann s,x",
		"token;Geb\xfchr\n$A;1\n":                              "Gebühr",
		"token;Gebu\u0308hr\n$A;1\n":                           "Gebühr",
		",#,token\n0,1,$A\n":                                   "column-1,column-2",
		"Token;,;Prior Spend\n$A;0;1\n":                        "column-2",
		"token,$B\n$A,1\n":                                     "column-2",
		"Patient,Privacy\nToken,loss\n$A,1\n":                  "loss",
		"Prior spend,,\n2024,2025,token\n0,exhausted,$A\n":     "2024,2025",
		"token,prior_spend,Prior Spend (%)\n$A,0.5,25\n$B,,\n": "Prior Spend %",
	} {
		checkRefusal(t, text, expectedFlag)
	}
}

func TestSpendInOtherWordsBelowATitleIsRefused(t *testing.T) {
	checkRefusal(t, "Prior spend\ntoken,status\n$A,half\n", "status")
}

func TestLastColumnMayBeNamedByAnySymbol(t *testing.T) {
	checkRefusal(t, "token,№\n$A,1\n", "column-2")
}

func TestIgnoredNameSelectsOnlyItsOwnColumn(t *testing.T) {
	for _, testCase := range []struct{ text, ignoredName, expectedFlag string }{
		{"#,,token\n1,0.5,$A\n", "#", "column-2"},
		{",token\n0.5,$A\n", "", "column-1"},
		{"spend,token\n0.5,$A\n", "column-1", "spend"},
		{"token,GRÖSSE,spend\n$A,54,0.5\n", "Größe", "spend"},
		{"token,age,spend\n$A,54,0.5\n", "AGE", "spend"},
	} {
		if _, err := readRows(expandTokens(testCase.text), getOptionsIgnoring(testCase.ignoredName)); getSuggestedFlag(err) != testCase.expectedFlag {
			t.Errorf("%+v: error is %v", testCase, err)
		}
	}
}

func TestEnrollmentIgnoresPriorSpendColumnByExactName(t *testing.T) {
	for _, testCase := range []struct {
		text, ignoredName string
		expectedUnits     uint64
	}{
		{"token,Prior Spend ($)\n$A,1.5\n", "Prior Spend ($)", 0},
		{"token,Prior Spend ($),prior_spend\n$A,1.5,0.5\n", "Prior Spend ($)", 5e14},
		{"token,prior_spend\n$A,1.5\n", "PRIOR_SPEND", 0},
	} {
		rows, err := readRows(expandTokens(testCase.text), getOptionsIgnoring(testCase.ignoredName))
		if err != nil || rows[0].PriorSpendUnits != testCase.expectedUnits {
			t.Errorf("%+v: rows %v, error %v", testCase, rows, err)
		}
	}
	if _, err := readRows(expandTokens("token,prior_spend\n$A,1\n"), getOptionsIgnoring("Prior Spend")); err == nil ||
		!strings.Contains(err.Error(), "exact name") {
		t.Errorf("error %v, expected a refusal of the inexact name", err)
	}
}

// Whatever the titles and names are, a file is accepted if and only if its other columns are empty or ignored.
func TestEnrollmentDropsNoColumnSilently(t *testing.T) {
	texts := rapid.OneOf(rapid.SampledFrom([]string{"Prior spend\n2025", "epsilon", "DP study", "", "#", "MRN"}),
		rapid.StringMatching(`[a-zäß中 ,;|'"()$#_-]{0,12}`))
	rapid.Check(t, func(t *rapid.T) {
		names := rapid.SliceOfN(texts, 0, 4).Draw(t, "names")
		cells := rapid.SliceOfN(rapid.SampledFrom([]string{"", "0", "0.5", "half"}), len(names), len(names)).Draw(t, "cells")
		hasOtherData := !isBlankRow(cells)
		index := rapid.IntRange(0, len(names)).Draw(t, "tokenIndex")
		names, cells = append(slices.Insert(names, index, "Token"), "Prior Spend"), append(slices.Insert(cells, index, hexA), "0.5")
		var text strings.Builder
		writer := csv.NewWriter(&text)
		writer.Comma = rapid.SampledFrom([]rune(delimiters)).Draw(t, "delimiter")
		if err := writer.WriteAll(append(rapid.SliceOfN(rapid.SliceOfN(texts, 1, 3), 0, 3).Draw(t, "titles"), names, cells)); err != nil {
			t.Fatal(err)
		}
		rows, err := readRows(text.String(), getOptionsIgnoring())
		flag := getSuggestedFlag(err)
		if hasOtherData != (flag != "") {
			t.Fatalf("file %q has error %v, expected a flag: %t", text.String(), err, hasOtherData)
		} else if hasOtherData {
			rows, err = readRows(text.String(), getOptionsIgnoring(strings.Split(flag, ",")...))
		}
		if err != nil || len(rows) != 1 || rows[0].Token != tokenA || rows[0].PriorSpendUnits != 5e14 {
			t.Fatalf("file %q with flag %q has rows %v and error %v, expected a prior spend of 0.5", text.String(), flag, rows, err)
		}
	})
}

func TestParseTokenRecognizesThePlaceholderInEitherEncoding(t *testing.T) {
	for _, encoding := range []identity.TokenEncoding{identity.TokenEncodingHex, identity.TokenEncodingBase64} {
		for _, text := range []string{strings.Repeat("0", 64), strings.Repeat("A", 43) + "="} {
			if _, err := ParseToken(text, encoding); err == nil || !strings.Contains(err.Error(), "all zeros") {
				t.Errorf("%s as %s: error %v, expected the placeholder to be named", text, encoding, err)
			}
		}
	}
}

func TestPersonColumnRefusesSeveralTokensForOnePerson(t *testing.T) {
	for _, testCase := range []struct{ text, personColumn, expectedError string }{
		{"RuleId,Token,RecordId\nT1,$A,7\nT2,$B,7\n", "record_id", "line 3: person repeats line 2 with a different token"},
		{"token;Fallnummer\n$A;007\n$B;=\"007\"\n", "Fallnummer", "line 3: person repeats line 2"},
		{",token\n7,$A\n7,$B\n", "column-1", "line 3: person repeats line 2"},
		{"token,mrn\n$A,7\n$B,8\n$A,7\n$U,9\n$A,\n$B\n", "MRN", ""},
		{"token,RuleId,RecordId,Note\n$A,ssn,P1,\n$B,name, birth date,P1,\n", "RecordId", "line 3: row has 5 columns, expected 4"},
		{"token,RuleId,RecordId,Note\n$A,ssn,P1,\n$B,P1,\n", "RecordId", "line 3: row has 3 columns, expected 4, so its person is ambiguous"},
		{"token,RuleId,RecordId,Note\n$A,ssn,P1,,\n$B,ssn,P2,,\n$U\n", "RecordId", ""},
		{"token,site\n$A,7\n", "mrn", `--person-column is "mrn", expected a column`},
		{"token,prior_spend\n$A,1\n", "prior_spend", "--person-column is"},
		{"token,mrn,MRN\n$A,7,1\n", "mrn", "--ignore-columns 'MRN'"},
	} {
		// The check also applies to a column that the printed flag has ignored.
		options := getOptionsIgnoring("RuleId", "RecordId")
		options.PersonColumn = testCase.personColumn
		if _, err := readRows(expandTokens(testCase.text), options); (err == nil) != (testCase.expectedError == "") ||
			err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("%+v: error is %v", testCase, err)
		}
	}
}
