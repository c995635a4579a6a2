package history_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history/historytest"
)

func TestFileRoundTrips(t *testing.T) {
	definition, record := historytest.Build(t)
	record.Models[0].Attempts[0].Unused.Clear()
	var file bytes.Buffer
	if err := history.WriteFile(&file, definition, record); err != nil {
		t.Fatal(err)
	}
	readDefinition, readRecord, err := history.ReadFile(bytes.NewReader(file.Bytes()))
	if err != nil {
		t.Fatal(err)
	}
	compareSets := cmp.Comparer(func(a, b *roaring.Bitmap) bool { return a != nil && b != nil && a.Equals(b) })
	if diff := cmp.Diff([]any{definition, record}, []any{readDefinition, readRecord}, compareSets, cmpopts.EquateEmpty()); diff != "" {
		t.Errorf("the file differs (-written +read):\n%s", diff)
	}
	for _, damaged := range [][]byte{nil, file.Bytes()[1:], file.Bytes()[:100], file.Bytes()[:file.Len()-1]} {
		if _, _, err := history.ReadFile(bytes.NewReader(damaged)); err == nil {
			t.Errorf("%d of %d bytes were accepted, expected an error", len(damaged), file.Len())
		}
	}
}

func TestFaultWindowLastsTenSecondsLonger(t *testing.T) {
	fault := history.Fault{HasFired: true, Onset: 20 * time.Second, End: 25 * time.Second}
	for instant, expected := range map[time.Duration]bool{20*time.Second - 1: false, 20 * time.Second: true, 35 * time.Second: true, 35*time.Second + 1: false} {
		if isOpen := fault.IsWindowOpenDuring(instant, instant); isOpen != expected {
			t.Errorf("at %v the window is open: %t, expected %t", instant, isOpen, expected)
		}
	}
}

func TestHistogramQuantile(t *testing.T) {
	histogram := history.NewHistogram()
	for _, sample := range []time.Duration{-time.Second, 10 * time.Millisecond, 20 * time.Millisecond, time.Hour} {
		histogram.AddSample(sample)
	}
	for quantile, expected := range map[float64]time.Duration{0.25: 250 * time.Microsecond, 0.5: 10250 * time.Microsecond, 0.99: 8192 * time.Millisecond} {
		if value := histogram.GetQuantile(quantile); value != expected {
			t.Errorf("quantile %v is %v, expected %v", quantile, value, expected)
		}
	}
}
