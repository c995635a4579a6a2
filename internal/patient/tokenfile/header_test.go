package tokenfile

import "testing"

func TestHeaderCellMayHaveLineBreaks(t *testing.T) {
	for _, name := range []string{"prior_spend\n(order 4)", "Epsilon\nspent\nto date"} {
		checkRefusal(t, `"`+name+"\",token\n1,$A\n", name, "would be ignored")
		checkRefusal(t, "Export\nsite;\""+name+"\";token\nx;1;$A\n", name, "would be ignored")
		checkRefusal(t, "\"Export\n\""+name+"\",token\n1,$A\n", name, "would be ignored")
		checkRefusal(t, "token,\""+name+"\"\n$A,1\n", name, "would be ignored")
	}
	for text, expectedLine := range map[string]int{
		"\"Prior\nspend\",token\n1,$A\n":                3,
		"token,\"Prior\nspend\"\n$A,1\n":                3,
		"\"a\nb\",token,\"Prior\nspend\"\nx,$A,1\n":     4,
		"\"Export\ntoken,prior_spend\n$A,1\n":           3,
		"\"Export\n\"prior_spend\",\"token\"\n1,$A\n":   3,
		"\"Export\nof May\"\nprior_spend,token\n1,$A\n": 4,
	} {
		if rows, err := readRows(expandTokens(text), hexOptions); len(rows) != 1 || rows[0].PriorSpendUnits == 0 || rows[0].Line != expectedLine {
			t.Errorf("%q has rows %+v with error %v, expected a prior spend on line %d", text, rows, err, expectedLine)
		}
	}
}

func TestSpendNameAboveTheHeaderIsRefused(t *testing.T) {
	checkRefusal(t, "\"Prior spend\n2025\",Patient\n(order 4),Token\n1,$A\n", "Prior spend 2025", "above the header")
	checkRefusal(t, "Patient,\"Privacy\nspend\"\nToken,(order 4)\n$A,1\n", "Privacy spend", "above the header")
	checkRefusal(t, "Patient,Privacy\nToken,loss\n$A,1\n", "loss", "above the header")
	checkRefusal(t, "Patient,Prior spend\nToken,(order 4)\n$A,1\n", "Prior spend", "above the header")
	checkRefusal(t, "\"prior_spend\n\\\"a\\\" b\",token\n1,$A\n", "prior_spend a b", "would be ignored")
	if _, err := readRows(expandTokens("Privacy budget export\nsite,token\nx,$A\n"), hexOptions); err != nil {
		t.Errorf("a title of one cell: %v", err)
	}
}

func TestTokenColumnMayHaveALineBreak(t *testing.T) {
	options := hexOptions
	options.TokenColumn = "Patient token"
	if rows, err := readRows(expandTokens("\"Patient\ntoken\",prior_spend\n$A,1\n"), options); len(rows) != 1 || rows[0].PriorSpendUnits == 0 {
		t.Errorf("rows are %+v with error %v, expected one with a prior spend", rows, err)
	}
}
