package pebbledisk

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestFatalErrorOmitsKeys(t *testing.T) {
	reported := make(chan error, 1)
	events := eventLogger{reportFatal: func(err error) { reported <- err; runtime.Goexit() }}
	go events.Fatalf("key %q: %v: %v", []byte("secret"), fmt.Errorf("%w at secret", pebble.ErrCorruption), errors.New("sync failed"))
	if message := (<-reported).Error(); strings.Contains(message, "secret") || !strings.Contains(message, "sync failed") {
		t.Errorf("error is %q, expected the I/O error and no key", message)
	}
}
