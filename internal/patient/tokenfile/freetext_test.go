package tokenfile

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/pomona-consortium/pomona/internal/identity"
)

// exportedFile is a generated token file, and the rows that it states.
type exportedFile struct {
	text    string
	options Options
	rows    []Row
	// isUnambiguous is true if the file must be accepted.
	isUnambiguous bool
}

// drawExportedFile writes free-text columns in one of three styles: every cell quoted, quoted where RFC 4180
// requires it, or never escaped, as PostgreSQL's COPY does. In the last, unpaired quotes and a decimal comma can
// form a complete, valid RFC 4180 row with other cells. No reader can detect that, so such a row is omitted.
func drawExportedFile(t *rapid.T) exportedFile {
	file := exportedFile{options: hexOptions, isUnambiguous: true}
	encodings := []func([]byte) string{hex.EncodeToString, base64.StdEncoding.EncodeToString, base64.RawURLEncoding.EncodeToString}
	encodingIndex := rapid.IntRange(0, len(encodings)-1).Draw(t, "encoding")
	if encodingIndex > 0 {
		file.options.Encoding = identity.TokenEncodingBase64
	}
	delimiter := rapid.SampledFrom(strings.Split(delimiters, "")).Draw(t, "delimiter")
	lineEnd := rapid.SampledFrom([]string{"\n", "\r\n", "\r"}).Draw(t, "lineEnd")
	style := rapid.SampledFrom([]string{"quoted", "minimal", "unescaped", "unescaped"}).Draw(t, "style")
	names := []string{DefaultTokenColumn, PriorSpendColumn, "note", "name", "comment", "site"}
	names = rapid.Permutation(names[:rapid.IntRange(3, len(names)).Draw(t, "columnCount")]).Draw(t, "names")
	if rapid.Bool().Draw(t, "hasHashColumn") {
		names = slices.Insert(names, rapid.IntRange(0, len(names)).Draw(t, "hashIndex"), "hash")
	}
	fragments := []string{`"`, `"`, `"no research"`, `5'11"`, "by phone", " ", "1"}
	half := rapid.SampledFrom([]string{"0,5", "0,5", "0.5"}).Draw(t, "half")
	if style != "unescaped" {
		fragments = append(fragments, delimiter, lineEnd+" ")
	} else if rapid.IntRange(0, 3).Draw(t, "quoteStyle") == 3 {
		fragments = []string{`"no research"`, "by phone", " ", "1"}
	}

	file.text = strings.Join(names, delimiter) + lineEnd
	for rowCount := rapid.IntRange(1, 5).Draw(t, "rowCount"); len(file.rows) < rowCount; {
		quarterCount := rapid.Uint64Range(0, 4).Draw(t, "quarterCount")
		row := Row{
			Token: sha256.Sum256(fmt.Append(nil, len(file.rows))), Line: strings.Count(file.text, lineEnd) + 1,
			HasPriorSpend: true, PriorSpendUnits: quarterCount * 25e13,
		}
		var cells []string
		isUnambiguous := true
		for _, name := range names {
			cell := strings.Join(rapid.SliceOfN(rapid.SampledFrom(fragments), 0, 3).Draw(t, name), "")
			switch name {
			case DefaultTokenColumn:
				cell = encodings[encodingIndex](row.Token[:])
			case "hash":
				digest := sha256.Sum256(row.Token[:])
				cell = encodings[encodingIndex](digest[:])
			case PriorSpendColumn:
				cell = []string{"", "0.25", half, "0.75", "1"}[quarterCount]
			}
			if style == "quoted" || style == "minimal" && strings.ContainsAny(cell, delimiter+"\"\r\n") {
				cell = `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
			} else if strings.Contains(cell, delimiter) || strings.HasPrefix(strings.TrimSpace(cell), `"`) && strings.Count(cell, `"`)%2 == 1 {
				isUnambiguous = false
			}
			cells = append(cells, cell)
		}
		text := strings.Join(cells, delimiter)
		if style == "unescaped" && delimiter == "," && slices.Contains(cells, "0,5") {
			if fields, err := csv.NewReader(strings.NewReader(text)).Read(); err == nil && len(fields) == len(names) {
				continue
			}
		}
		file.isUnambiguous = file.isUnambiguous && isUnambiguous
		file.text, file.rows = file.text+text+lineEnd, append(file.rows, row)
	}
	return file
}

func checkEveryRowIsReadOrFileIsRefused(t *rapid.T) {
	file := drawExportedFile(t)
	withdrawalRows := make([]Row, len(file.rows))
	for index, row := range file.rows {
		withdrawalRows[index] = Row{Token: row.Token, Line: row.Line}
	}
	for _, use := range []struct {
		options  Options
		expected []Row
	}{{file.options, file.rows}, {Options{Encoding: file.options.Encoding}, withdrawalRows}} {
		rows, err := readRows(file.text, use.options)
		if err == nil && !slices.Equal(rows, use.expected) {
			t.Fatalf("file %q gave rows %+v, expected %+v", file.text, rows, use.expected)
		}
		if err != nil && (file.isUnambiguous || !strings.Contains(err.Error(), "line ")) {
			t.Fatalf("file %q with isUnambiguous %t: %v", file.text, file.isUnambiguous, err)
		}
	}
}

func TestScanReadsEveryRowOrRefusesFile(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			checkEveryRowIsReadOrFileIsRefused(t)
		}
	})
}
