package tokenfile

import (
	"bufio"
	"encoding/csv"
	"errors"
	"io"
	"strings"
	"unicode"
)

// rowReader splits delimited text into cells. It reads RFC 4180 as encoding/csv does, and also the exports of
// databases that do not escape quotes. With LazyQuotes, encoding/csv continues a cell such as `"no" by phone` over
// the following cells and rows.
type rowReader struct {
	input     *bufio.Reader
	delimiter byte
	// lineCount is the number of lines that have been read.
	lineCount int
	row       rawRow
}

// rawRow is one row's cells, without their enclosing quotes. They may have white space around them.
type rawRow struct {
	fields []string
	// lines is the row's text as the file has it, without line ends.
	lines []string
	// firstLine is the number of the first of lines.
	firstLine int
	// hasOpenQuote is true if the input ends inside the last cell's quotes.
	hasOpenQuote bool
	hasLineEnd   bool
	// hasQuotedField is false only if no cell contains a delimiter or a line end.
	hasQuotedField bool
}

// isValidRow reports whether row is valid RFC 4180.
func isValidRow(row rawRow, delimiter byte) bool {
	reader := csv.NewReader(strings.NewReader(strings.Join(row.lines, "\n")))
	reader.Comma = rune(delimiter)
	_, err := reader.Read()
	return err == nil
}

// parseRow returns the first row of text.
func parseRow(text string, delimiter byte) rawRow {
	reader := rowReader{input: bufio.NewReader(strings.NewReader(text)), delimiter: delimiter}
	row, _ := reader.readRow()
	return row
}

// readRow returns the next row, which is valid until the next call, or io.EOF.
func (reader *rowReader) readRow() (rawRow, error) {
	reader.row.lines, reader.row.firstLine = reader.row.lines[:0], reader.lineCount+1
	rest, err := reader.readLine()
	if err != nil {
		return rawRow{}, err
	}
	fields, delimiter := reader.row.fields[:0], reader.delimiter
	reader.row.hasOpenQuote, reader.row.hasQuotedField = false, false
	for hasNext := true; hasNext; {
		field, end := rest, 0
		// Most cells are so short that a call of IndexByte costs more than this loop.
		for end < len(rest) && rest[end] != delimiter {
			end++
		}
		if end < len(rest) {
			field, rest = rest[:end], rest[end+1:]
		} else {
			rest, hasNext = "", false
		}
		// Most cells start with a printable ASCII character, and need no decoding.
		if delimiter != '\t' && field != "" && (field[0] <= ' ' || field[0] > '~') {
			field = strings.TrimLeftFunc(field, unicode.IsSpace)
		}
		if field != "" && field[0] == '"' {
			reader.row.hasQuotedField = true
			if field, rest, hasNext, err = reader.readQuotedField(field, rest, hasNext); err != nil {
				return rawRow{}, err
			}
		}
		fields = append(fields, field)
	}
	reader.row.fields = fields
	return reader.row, nil
}

// readLine returns the next line without its line end, or io.EOF.
func (reader *rowReader) readLine() (string, error) {
	text, err := reader.input.ReadString('\n')
	if err != nil && (text == "" || !errors.Is(err, io.EOF)) {
		return "", err
	}
	reader.lineCount++
	text, reader.row.hasLineEnd = strings.CutSuffix(text, "\n")
	text = strings.TrimSuffix(text, "\r")
	reader.row.lines = append(reader.row.lines, text)
	return text, nil
}

// readQuotedField completes a cell that starts with a quote. Its parameters and results are those of [strings.Cut].
// The cell ends at the first delimiter or line end that follows an even number of quotes, or an unpaired quote.
func (reader *rowReader) readQuotedField(segment, rest string, hasNext bool) (_, _ string, _ bool, err error) {
	var content strings.Builder
	isQuoteOpen := true
	for segment = segment[1:]; ; {
		content.WriteString(segment)
		isQuoteOpen = isQuoteOpen == (countUnescapedQuotes(segment)%2 == 0)
		trimmed := strings.TrimRightFunc(segment, unicode.IsSpace)
		if trailingQuoteCount := len(trimmed) - len(strings.TrimRight(trimmed, `"`)); trailingQuoteCount%2 == 1 {
			text := content.String()
			return strings.ReplaceAll(text[:strings.LastIndexByte(text, '"')], `""`, `"`), rest, hasNext, nil
		}
		if !isQuoteOpen {
			return `"` + content.String(), rest, hasNext, nil
		}
		if hasNext {
			content.WriteByte(reader.delimiter)
		} else if rest, err = reader.readLine(); err == nil {
			content.WriteByte('\n')
		} else if reader.row.hasOpenQuote = errors.Is(err, io.EOF); reader.row.hasOpenQuote {
			return content.String(), "", false, nil
		} else {
			return "", "", false, err
		}
		segment, rest, hasNext = strings.Cut(rest, string(rune(reader.delimiter)))
	}
}

// countUnescapedQuotes omits each quote that has a backslash before it and other text after it, as MySQL writes. RFC 4180
// has no such quote.
func countUnescapedQuotes(segment string) int {
	count := strings.Count(segment, `"`)
	for isFound := true; isFound; {
		if _, segment, isFound = strings.Cut(segment, `\"`); segment != "" && segment[0] != '"' {
			count--
		}
	}
	return count
}
