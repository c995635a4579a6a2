package tokenfile

import (
	"strings"
	"testing"
)

func TestHeaderCellMayHaveLineBreaks(t *testing.T) {
	for name, label := range map[string]string{"prior_spend\n(order 4)": "prior_spend order 4", "Epsilon\nspent\nto date": "Epsilon spent to date"} {
		checkRefusal(t, `"`+name+"\",token\n1,$A\n", label)
		checkRefusal(t, "Export\nsite;\""+name+"\";token\nx;1;$A\n", "site,"+label)
		checkRefusal(t, "\"Export\n\""+name+"\",token\n1,$A\n", label)
		checkRefusal(t, "token,\""+name+"\"\n$A,1\n", label)
	}
	for text, expectedLine := range map[string]int{
		"\"Prior\nspend\",token\n1,$A\n":                      3,
		"token,\"Prior\nspend\"\n$A,1\n":                      3,
		"\"no\nte\",token,\"Prior\nspend\"\nx,$A,1\n":         4,
		"\"Export\ntoken,prior_spend\n$A,1\n":                 3,
		"\"Export\n\"prior_spend\",\"token\"\n1,$A\n":         3,
		"\"Export\nof May\"\nprior_spend,token\n1,$A\n":       4,
		"\"Export of\ntoken\nlist\"\nprior_spend,token\n1,$A": 5,
	} {
		if rows, err := readRows(expandTokens(text), hexOptions); len(rows) != 1 || rows[0].PriorSpendUnits == 0 || rows[0].Line != expectedLine {
			t.Errorf("%q has rows %+v with error %v, expected a prior spend on line %d", text, rows, err, expectedLine)
		}
	}
}

func TestHeaderEnclosesNoToken(t *testing.T) {
	for _, text := range []string{"token,\"note\n$A,x\"\n$B,y\n", "token,\"note\n$A,x\n", "\"Old\ntoken\",hash\n$A,$B\n"} {
		if _, err := readRows(expandTokens(text), hexOptions); err == nil || !strings.Contains(err.Error(), "has a token, but no header") {
			t.Errorf("%q has error %v, expected a missing header", text, err)
		}
	}
}

func TestTokenColumnMayHaveALineBreak(t *testing.T) {
	options := hexOptions
	options.TokenColumn = "Patient token"
	if rows, err := readRows(expandTokens("\"Patient\ntoken\",prior_spend\n$A,1\n"), options); len(rows) != 1 || rows[0].PriorSpendUnits == 0 {
		t.Errorf("rows are %+v with error %v, expected one with a prior spend", rows, err)
	}
}

func TestBlankLastHeaderCellHidesNoDecimalComma(t *testing.T) {
	for _, cell := range []string{"", `=""`, "''", "\x1a", "\u200b"} {
		if _, err := readRows(expandTokens("token,prior_spend,"+cell+"\n$A,0,5\n"), hexOptions); err == nil ||
			!strings.Contains(err.Error(), "row has 3 columns, expected 2") {
			t.Errorf("header cell %q: error is %v, expected a refusal of the surplus cell", cell, err)
		}
	}
}
