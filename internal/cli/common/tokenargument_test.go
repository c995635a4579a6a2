package common

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"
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

func TestParseTokenArgumentsStopsWhenContextEnds(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	// The deadline only turns a read that ignores ctx into a failure instead of a hang.
	if err := reader.SetReadDeadline(time.Now().Add(20 * time.Second)); err != nil {
		t.Fatal(err)
	}
	original := os.Stdin
	os.Stdin = reader
	defer func() { os.Stdin = original }()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := new(Session).ParseTokenArguments(ctx, []string{"-"}, "TOKEN"); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v while standard input is open, expected %v", err, context.Canceled)
	}
}
