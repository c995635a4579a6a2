package loglimit

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// blockedWriter accepts nothing until unblocked is closed.
type blockedWriter struct {
	bytes.Buffer
	unblocked chan struct{}
}

func (writer *blockedWriter) Write(record []byte) (int, error) {
	<-writer.unblocked
	return writer.Buffer.Write(record)
}

func TestBlockedLogDelaysOnlyOneRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &blockedWriter{unblocked: make(chan struct{})}
		writer, startTime := NewWriter(output), time.Now()
		var expected strings.Builder
		for index := range 2 * maxQueuedCount {
			fmt.Fprintln(writer, index)
			if index <= maxQueuedCount {
				fmt.Fprintln(&expected, index)
			}
		}
		if delay := time.Since(startTime); delay != maxWriteDelay {
			t.Errorf("the writes took %s, expected %s", delay, maxWriteDelay)
		}
		close(output.unblocked)
		synctest.Wait()
		fmt.Fprintln(writer, "last")
		if output.String() != expected.String()+"last\n" {
			t.Errorf("the log has %d bytes, expected the %d of the queued records and then the last", output.Len(), expected.Len())
		}
	})
}
