package cli

import (
	"context"
	"errors"
	"os"
	"testing"
)

func TestMakeRewindableStopsWhenContextEnds(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := makeRewindable(ctx, reader); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v while the pipe is open, expected %v", err, context.Canceled)
	}
}
