package tokenfile

import (
	"bufio"
	"encoding/csv"
	"slices"
	"strings"
	"testing"
)

// FuzzReadRow requires the cells of encoding/csv for each valid RFC 4180 file, apart from blank rows.
func FuzzReadRow(f *testing.F) {
	for _, text := range []string{"a,b\r\n\"c,\"\"d\"\",\r\n\",\n", `"","""",""""""`, "\"\"\" ,a\",\" \"\n\n", `"a" b,"c`} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var rows [][]string
		reader := rowReader{input: bufio.NewReader(strings.NewReader(text)), delimiter: ','}
		for row, err := reader.readRow(); err == nil; row, err = reader.readRow() {
			rows = append(rows, slices.Clone(row.fields))
		}
		reference := csv.NewReader(strings.NewReader(text))
		reference.FieldsPerRecord, reference.TrimLeadingSpace = -1, true
		expected, err := reference.ReadAll()
		if err == nil && !slices.EqualFunc(slices.DeleteFunc(rows, isBlankRow), slices.DeleteFunc(expected, isBlankRow), slices.Equal) {
			t.Errorf("text %q gave %q, expected %q", text, rows, expected)
		}
	})
}
