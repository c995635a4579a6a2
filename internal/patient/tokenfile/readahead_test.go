package tokenfile

import (
	"bufio"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
)

// synctest fails if the goroutine of readAhead outlives the loop.
func TestReadAheadYieldsTheRowsOfReadInOrder(t *testing.T) {
	const rowCount = 2*readAheadBatchCount*readAheadRowCount + 1
	var text strings.Builder
	for number := range rowCount {
		fmt.Fprintf(&text, "%d,\"two\nlines\"%s\n", number, strings.Repeat(",", number%5))
	}
	listResults := func(iterate func(func() (rawRow, error)) iter.Seq2[rawRow, error], maxCount int) (results []string) {
		reader := rowReader{input: bufio.NewReader(strings.NewReader(text.String())), delimiter: ','}
		for row, err := range iterate(reader.readRow) {
			if results = append(results, fmt.Sprintf("%+v %v", row, err)); len(results) == maxCount {
				break
			}
		}
		return results
	}
	synctest.Test(t, func(t *testing.T) {
		for _, maxCount := range []int{1, readAheadRowCount, rowCount, rowCount + 2} {
			if actual := listResults(readAhead, maxCount); len(actual) != min(maxCount, rowCount+1) || !slices.Equal(actual, listResults(readInOrder, maxCount)) {
				t.Errorf("the %d results with maxCount %d differ from those of readInOrder", len(actual), maxCount)
			}
		}
	})
}
