package config

import (
	"strings"
	"testing"
)

func TestDecodeTOMLRefusesKeysThatDifferOnlyInLetterCase(t *testing.T) {
	type description struct {
		Count     int `toml:"count"`
		Machines  []struct{ Host string }
		Addresses map[string]string `toml:"addresses"`
	}
	for text, expected := range map[string]string{
		"count = 3\nCount = 1":                               `keys "Count" and "count"`,
		"[[machines]]\nhost = 'a'\n[[Machines]]\nhost = 'b'": `keys "Machines" and "machines"`,
		"[[machines]]\nhost = 'a'\nHOST = 'b'":               `keys "machines.HOST" and "machines.host"`,
		"[addresses]\na = 'a'\n[Addresses]\nb = 'b'":         `keys "Addresses" and "addresses"`,
	} {
		if err := DecodeTOML([]byte(text), &description{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected %s", text, err, expected)
		}
	}
	var decoded description
	if err := DecodeTOML([]byte("[[machines]]\nhost = 'a'\n[[machines]]\nHost = 'b'"), &decoded); err != nil || len(decoded.Machines) != 2 {
		t.Errorf("decoded %+v with error %v, expected 2 machines", decoded, err)
	}
}
