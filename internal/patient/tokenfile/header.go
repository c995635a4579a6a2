package tokenfile

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
)

const (
	// maxHeaderLine bounds the title and blank lines above the header.
	maxHeaderLine = 100
	delimiters    = ",;\t|"
)

// header describes the rows of a file.
type header struct {
	delimiter byte
	// firstLine is the number of the header's line, or of the first token's if the file has no header.
	firstLine int
	// fieldCount includes the blank cells at the end of the header line, which are not columns.
	fieldCount int
	// names are the columns' names, as the file spells them.
	names      []string
	tokenIndex int
	// priorSpendIndex is -1 without that column, and outside an enrollment.
	priorSpendIndex int
	// personIndex is -1 without Options.PersonColumn.
	personIndex int
	// undeclaredIndexes are the columns that an enrollment neither reads nor ignores. They must be empty.
	undeclaredIndexes []int
	// hasRowWithoutSurplus and secondTokenLine are the state of checkJoinedRows.
	hasRowWithoutSurplus bool
	secondTokenLine      int
}

// readFirstLines returns the lines up to the first that has a token. The header must be among them.
func readFirstLines(reader *bufio.Reader, options Options) (lines []string, err error) {
	for text := ""; len(lines) <= maxHeaderLine && !containsToken(text, options.Encoding); lines = append(lines, text) {
		if text, err = reader.ReadString('\n'); err != nil && !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("line %d: %w", len(lines)+1, err)
		} else if text == "" {
			break
		}
	}
	return lines, nil
}

// findHeader returns the first row of lines that names the token column. The rows above it are a title, which has no meaning.
func findHeader(lines []string, options Options) (*header, error) {
	start := slices.IndexFunc(lines, func(line string) bool { return strings.TrimSpace(line) != "" })
	if start < 0 {
		return nil, errors.New("the file is empty")
	}
	if fields := parseRow(lines[start], ',').fields; len(fields) == 1 {
		if _, err := ParseToken(fields[0], options.Encoding); err == nil {
			return newHeader([]string{options.TokenColumn}, ',', start+1, options)
		}
	}
	// rowStarts has the index of the line at which the next row starts, for each delimiter.
	var rowStarts [len(delimiters)]int
	for text := strings.Join(lines[start:], ""); start < len(lines); text, start = text[len(lines[start]):], start+1 {
		if strings.ContainsRune(lines[start], 0) || strings.HasPrefix(text, "PK\x03\x04") {
			return nil, fmt.Errorf("line %d is binary data, such as a workbook, an archive or UTF-16 without a byte-order mark: "+
				"save the file as CSV in UTF-8", start+1)
		}
		fields, headerDelimiter, nameLength := []string(nil), byte(0), math.MaxInt
		for index, delimiter := range []byte(delimiters) {
			row := parseRow(text, delimiter)
			// A title's quote may lack its pair, so only a valid row without a token extends over several lines.
			if start < rowStarts[index] || row.hasOpenQuote ||
				len(row.lines) > 1 && (!isValidRow(row, delimiter) || containsToken(row.lines[len(row.lines)-1], options.Encoding)) {
				continue
			}
			rowStarts[index] = start + len(row.lines)
			// Names match without their punctuation, so "token;" does too. The right delimiter leaves the shortest cell.
			position := slices.Index(normalizeNames(row.fields), normalizeName(options.TokenColumn))
			if position >= 0 && len(row.fields[position]) < nameLength && (len(row.fields) > 1 || !strings.ContainsAny(lines[start], delimiters)) {
				fields, headerDelimiter, nameLength = row.fields, delimiter, len(row.fields[position])
			}
		}
		if fields != nil {
			return newHeader(fields, headerDelimiter, start+1, options)
		}
	}
	cause := fmt.Sprintf("no header in the first %d lines", maxHeaderLine)
	if containsToken(lines[len(lines)-1], options.Encoding) {
		cause = fmt.Sprintf("line %d has a token, but no header above it", len(lines))
	}
	return nil, fmt.Errorf("%s has a column named %q: add a header, close its quotes, or name the column with %s",
		cause, options.TokenColumn, cmp.Or(options.tokenColumnFlag, "--column"))
}

// isRepeatedBy reports whether fields are the header itself, which recurs in concatenated exports.
func (header *header) isRepeatedBy(fields []string) bool {
	count := len(header.names)
	return len(fields) >= count && slices.Equal(normalizeNames(fields[:count]), normalizeNames(header.names)) && isBlankRow(fields[count:])
}
