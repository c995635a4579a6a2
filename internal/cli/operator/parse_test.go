package operator

import (
	"encoding/json"
	"fmt"
	"testing"
)

func FuzzParseNode(f *testing.F) {
	f.Add("4=ledger-4.example:7400@B")
	f.Fuzz(func(t *testing.T, text string) {
		node, err := parseNode(text)
		if err != nil {
			return
		}
		again, err := parseNode(fmt.Sprintf("%d=%s@%s", node.Id, node.Address, node.Zone))
		if err != nil || node.Id == 0 || again.Id != node.Id || again.Address != node.Address {
			t.Errorf("%q parses to %v, and then to %v with error %v", text, node, again, err)
		}
	})
}

func TestParseEntryRefusesConcatenatedEntries(t *testing.T) {
	const entry = `{"hospital":{"name":"north"}}` + "\n"
	if _, err := parseEntry([]byte(entry)); err != nil {
		t.Errorf("one entry: %v", err)
	}
	if _, err := parseEntry([]byte(entry + entry)); err == nil {
		t.Error("two entries were accepted, expected a refusal")
	}
}

func FuzzParseEntry(f *testing.F) {
	f.Add([]byte(`{"hospital":{"name":"north"},"trustee":{"name":"north","signing_key":"00"}}`))
	f.Add([]byte(`{}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		entry, err := parseEntry(data)
		if err != nil {
			return
		}
		encoded, err := json.Marshal(entry)
		if err == nil {
			_, err = parseEntry(encoded)
		}
		if err != nil {
			t.Errorf("entry %q does not parse after encoding as %q: %v", data, encoded, err)
		}
	})
}
