package table

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"sync"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
)

const batchRowCount = 8192

// batch has consecutive rows, with their cells by column.
type batch struct {
	rows          []tokenfile.Row
	cellsByColumn []cellList
}

// cellList has a column's cells next to each other, so that its converter does not fetch every row's line from another core's cache.
type cellList struct {
	text []byte
	ends []int
}

// readDelimitedText reads the forms that a token file may have. One goroutine splits the lines, this one checks the rows of a
// batch, and others convert the columns of the previous batch.
func (builder *rowsBuilder) readDelimitedText(input *io.SectionReader) error {
	filling := &batch{cellsByColumn: make([]cellList, len(builder.columns))}
	converting := &batch{cellsByColumn: make([]cellList, len(builder.columns))}
	var converters sync.WaitGroup
	columnErrors, rowCount := make([]error, len(builder.columns)), int64(0)
	awaitConversion := func() error {
		converters.Wait()
		return cmp.Or(columnErrors...)
	}
	startConversion := func() error {
		if rowCount == 0 {
			builder.reserveRows(estimateLineCount(input))
		}
		rowCount += int64(len(filling.rows))
		if err := cmp.Or(awaitConversion(), builder.checkRowCount(rowCount)); err != nil {
			return err
		}
		filling, converting = converting, filling
		filling.rows = filling.rows[:0]
		converters.Go(func() {
			for _, row := range converting.rows {
				builder.addToken(row.Token)
			}
		})
		for index, column := range builder.columns {
			cells := &filling.cellsByColumn[index]
			cells.text, cells.ends = cells.text[:0], cells.ends[:0]
			converters.Go(func() { columnErrors[index] = converting.convertColumn(index, column) })
		}
		return nil
	}
	options := tokenfile.Options{Encoding: builder.encoding, TokenColumn: builder.tokenColumn}
	err := tokenfile.ScanTable(input, options, builder.listColumnNames(), func(row tokenfile.Row, cells []string, delimiter byte) error {
		if rowCount == 0 && len(filling.rows) == 0 {
			for _, column := range builder.columns {
				column.isPointAmbiguous = delimiter == ';' && column.decimalMark == ""
			}
		}
		filling.rows = append(filling.rows, row)
		for index, cell := range cells {
			list := &filling.cellsByColumn[index]
			list.text = append(list.text, cell...)
			list.ends = append(list.ends, len(list.text))
		}
		if len(filling.rows) < batchRowCount {
			return nil
		}
		return startConversion()
	})
	if err == nil {
		err = startConversion()
	}
	return cmp.Or(awaitConversion(), err)
}

// estimateLineCount extrapolates from the start of input, with a margin for later lines that are shorter.
func estimateLineCount(input *io.SectionReader) int64 {
	start := make([]byte, min(input.Size(), 256<<10))
	length, _ := input.ReadAt(start, 0)
	lineCount := max(bytes.Count(start, []byte{'\n'}), bytes.Count(start, []byte{'\r'}))
	// A row has at least a token, so blank lines cannot inflate the estimate beyond the second value.
	return min(int64(lineCount)*input.Size()/int64(max(length, 1))*9/8, input.Size()/patient.TokenSize)
}

func (batch *batch) convertColumn(index int, column *columnBuilder) error {
	text, start := string(batch.cellsByColumn[index].text), 0
	for position, end := range batch.cellsByColumn[index].ends {
		if err := column.addCell(text[start:end]); err != nil {
			return fmt.Errorf("line %d: %w", batch.rows[position].Line, err)
		}
		start = end
	}
	return nil
}
