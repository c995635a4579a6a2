package tokenfile

import "iter"

// A batch ends after this many rows or bytes. readAhead has readAheadBatchCount of them.
const (
	readAheadRowCount, readAheadBytes = 1024, 1 << 20
	readAheadBatchCount               = 4
)

// rowBatch has consecutive rows, and then the error that has ended the input, if any.
type rowBatch struct {
	rows []rawRow
	// texts backs the fields and the lines of rows.
	texts []string
	err   error
}

func (batch *rowBatch) fill(readRow func() (rawRow, error)) {
	batch.rows, batch.texts = batch.rows[:0], batch.texts[:0]
	for byteCount := 0; len(batch.rows) < readAheadRowCount && byteCount < readAheadBytes; {
		var row rawRow
		if row, batch.err = readRow(); batch.err != nil {
			return
		}
		for _, line := range row.lines {
			byteCount += len(line)
		}
		row.fields, row.lines = batch.copyTexts(row.fields), batch.copyTexts(row.lines)
		batch.rows = append(batch.rows, row)
	}
}

func (batch *rowBatch) copyTexts(texts []string) []string {
	start := len(batch.texts)
	batch.texts = append(batch.texts, texts...)
	return batch.texts[start:len(batch.texts):len(batch.texts)]
}

// readInOrder yields the results of readRow, up to its first error. A row is valid until the next one.
func readInOrder(readRow func() (rawRow, error)) iter.Seq2[rawRow, error] {
	return func(yield func(rawRow, error) bool) {
		for {
			if row, err := readRow(); !yield(row, err) || err != nil {
				return
			}
		}
	}
}

// readAhead is readInOrder with readRow in another goroutine. It waits for that goroutine, so the input must not block.
func readAhead(readRow func() (rawRow, error)) iter.Seq2[rawRow, error] {
	return func(yield func(rawRow, error) bool) {
		// Each channel has room for every batch.
		empty, full := make(chan *rowBatch, readAheadBatchCount), make(chan *rowBatch, readAheadBatchCount)
		for range readAheadBatchCount {
			empty <- &rowBatch{}
		}
		go func() {
			defer close(full)
			for batch := range empty {
				batch.fill(readRow)
				isLast := batch.err != nil
				if full <- batch; isLast {
					return
				}
			}
		}()
		defer func() {
			for close(empty); <-full != nil; {
			}
		}()
		for batch := range full {
			for _, row := range batch.rows {
				if !yield(row, nil) {
					return
				}
			}
			if batch.err != nil {
				yield(rawRow{}, batch.err)
				return
			}
			empty <- batch
		}
	}
}
