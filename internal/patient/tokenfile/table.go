package tokenfile

import (
	"fmt"
	"io"
	"strings"
)

// ScanTable is [Scan] for a table with data, of which it also reads the named columns. cells has them in that order, without
// surrounding white space. The slice is valid until visit returns. Another goroutine reads ahead, so input must not block.
func ScanTable(input io.Reader, options Options, columnNames []string, visit func(row Row, cells []string, delimiter byte) error) error {
	options.tokenColumnFlag = "--token-column"
	return scanRows(input, options, readAhead, func(header *header) (rowVisitor, error) {
		indexes, err := FindColumns(header.names, columnNames)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", header.firstLine, err)
		}
		cells, maxFieldCount := make([]string, len(indexes)), 0
		// firstRowErr is set if the first row has a surplus delimiter, and applies once another row lacks it.
		var firstRowErr error
		return func(row Row, raw rawRow) error {
			// Some writers end every row with a delimiter. In a single row, a surplus one has moved the later cells.
			if maxFieldCount == 0 {
				if maxFieldCount = max(header.fieldCount, len(raw.fields)); maxFieldCount > header.fieldCount {
					firstRowErr = fmt.Errorf("line %d: %w", row.Line, header.newSurplusError(raw))
				}
			}
			if len(raw.fields) > maxFieldCount {
				return fmt.Errorf("line %d: %w", row.Line, header.newSurplusError(raw))
			}
			if len(raw.fields) < len(header.names) && !raw.hasLineEnd {
				return fmt.Errorf("line %d: the file ends after %d of %d columns: export it again", row.Line, len(raw.fields), len(header.names))
			}
			if len(raw.fields) < maxFieldCount && firstRowErr != nil {
				return firstRowErr
			}
			for position, index := range indexes {
				cells[position] = strings.TrimSpace(getField(raw.fields, index))
			}
			return visit(row, cells, header.delimiter)
		}, nil
	})
}

// FindColumns returns the index in headerNames of each of names. They match in any letter case and with any punctuation.
func FindColumns(headerNames, names []string) ([]int, error) {
	indexesByName := map[string][]int{}
	for index, name := range normalizeNames(headerNames) {
		indexesByName[name] = append(indexesByName[name], index)
	}
	indexes := make([]int, len(names))
	for position, name := range names {
		switch matches := indexesByName[normalizeName(name)]; len(matches) {
		case 0:
			return nil, fmt.Errorf("the file has no column named %q", name)
		case 1:
			indexes[position] = matches[0]
		default:
			return nil, fmt.Errorf("columns %d and %d are both named %q: rename one", matches[0]+1, matches[1]+1, name)
		}
	}
	return indexes, nil
}

// DecodeText returns a cell in UTF-8 and NFC, as the names of columns are read.
func DecodeText(cell string) string { return decodeName(cell) }
