package statestore

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/wrapperspb"
	"pgregory.net/rapid"
)

// Each row is "key=value".
var testCodec = NewMessageCodec('r', AppendStringKey, func(row *wrapperspb.StringValue) string {
	key, _, _ := strings.Cut(row.Value, "=")
	return key
})

func TestTableMatchesMapAcrossFlushAndReopen(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store := MemoryStore{"q": nil, "s": []byte("a neighboring prefix")}
		table, _ := OpenTable(store, testCodec)
		expected := map[string]string{}
		keys := rapid.SampledFrom([]string{"", "a", "b", "ab"})
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				expected[key] = key + "=" + rapid.StringMatching("[0-9]").Draw(t, "value")
				table.Set(key, wrapperspb.String(expected[key]))
			},
			"delete": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				delete(expected, key)
				table.Delete(key)
			},
			"flush": func(*rapid.T) { table.Flush() },
			"reopen": func(t *rapid.T) {
				table.Flush()
				var err error
				if table, err = OpenTable(store, testCodec); err != nil {
					t.Fatal(err)
				}
			},
			"": func(t *rapid.T) {
				var rows, expectedRows []string
				for _, row := range table.SelectAll() {
					rows = append(rows, row.Value)
				}
				for _, key := range slices.Sorted(maps.Keys(expected)) {
					expectedRows = append(expectedRows, expected[key])
				}
				if !slices.Equal(rows, expectedRows) {
					t.Fatalf("rows are %q, expected %q", rows, expectedRows)
				}
			},
		})
	})
}

func TestOpenTableRejectsCorruptRow(t *testing.T) {
	if _, err := OpenTable(MemoryStore{"ra": {0xff}}, testCodec); err == nil || !strings.Contains(err.Error(), `"ra"`) {
		t.Errorf("error is %v, expected one that names key \"ra\"", err)
	}
}

func TestGetPrefixEnd(t *testing.T) {
	for prefix, expectedEnd := range map[string]string{"a": "b", "a\xff": "b", "\xff\xff": "", "": "", "ab": "ac"} {
		if end := string(GetPrefixEnd([]byte(prefix))); end != expectedEnd {
			t.Errorf("prefix %q: end is %q, expected %q", prefix, end, expectedEnd)
		}
	}
}
