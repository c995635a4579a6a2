package budget

import "testing"

func TestTemplatesWithOneHashGetSeparateNumbers(t *testing.T) {
	column := entryColumn{numbersByHash: map[uint64]uint16{}}
	first, second := []byte("first"), []byte("second")
	_, secondKey := column.findTemplate(second)
	// No collision of the hash is known, so the first template also occupies the key of the second.
	column.numbersByHash[secondKey] = column.appendTemplate(first)
	if number, _ := column.findTemplate(second); number != 0 {
		t.Fatalf("an absent template has number %d, expected 0", number)
	}
	column.appendTemplate(second)
	for index, encoded := range [][]byte{first, second} {
		if number, _ := column.findTemplate(encoded); int(number) != index+1 {
			t.Errorf("template %q has number %d, expected %d", encoded, number, index+1)
		}
	}
}
