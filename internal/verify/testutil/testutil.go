// Package testutil has the assertions that the tests of several packages share.
package testutil

import (
	"strings"
	"testing"
	"time"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
)

// T is the part of testing.TB that rapid.T has too.
type T interface {
	Helper()
	Fatal(arguments ...any)
}

// Must returns value, and panics if err is not nil.
func Must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireErrorText ends the test unless err contains expectedText. An empty expectedText requires nil.
func RequireErrorText(t testing.TB, err error, expectedText string) {
	t.Helper()
	if (err == nil) != (expectedText == "") || (err != nil && !strings.Contains(err.Error(), expectedText)) {
		t.Fatalf("error is %v, expected %q", err, expectedText)
	}
}

// ExpectFailure ends the test of an open bug. It skips the test while hasFailed, and otherwise fails it, so that a fix cannot
// leave the bug among the README's known issues.
func ExpectFailure(t testing.TB, hasFailed bool, format string, arguments ...any) {
	t.Helper()
	if !hasFailed {
		t.Fatalf("the bug is fixed, so make this the expected result and delete the known issue: "+format, arguments...)
	}
	t.Skipf("expected failure: "+format, arguments...)
}

// WaitUntil polls isMet, and ends the test if it is still false after waitTimeout.
func WaitUntil(t testing.TB, condition string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isMet(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %v waiting until %s", waitTimeout, condition)
		}
	}
}
