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
