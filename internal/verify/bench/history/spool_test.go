package history_test

import (
	"bytes"
	"encoding/gob"
	"io"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/google/go-cmp/cmp"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func measureLiveHeap() int {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// heapSampler records the largest live heap before any of its reads.
type heapSampler struct {
	io.Reader
	maxBytes int
}

func (sampler *heapSampler) Read(buffer []byte) (int, error) {
	sampler.maxBytes = max(sampler.maxBytes, measureLiveHeap())
	return sampler.Reader.Read(buffer)
}

func TestTransferAndMergeKeepFewAttemptsOnTheHeap(t *testing.T) {
	const attemptCount, valueBytes, maxGrowthBytes = 64, 64 << 10, 32 * 64 << 10
	sum, set := slices.Repeat([]uint32{1<<32 - 1}, valueBytes/4), roaring.FromDense(slices.Repeat([]uint64{0x0f}, valueBytes/8), true)
	otherSet := roaring.AddOffset(set, 4)
	var part history.Model
	for index := range attemptCount {
		id := history.AttemptID{Round: uint64(index + 1), Attempt: 1}
		part.Rounds = append(part.Rounds, history.Round{Denied: set})
		part.Attempts = append(part.Attempts, history.Attempt{ID: id, RoundIndex: index, Sum: sum, Contributed: set, Unused: otherSet})
	}
	spool := testutil.Must(history.OpenSpool(t.TempDir(), slog.Default()))
	defer spool.Close()

	initialBytes := measureLiveHeap()
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(history.EncodeModel(gob.NewEncoder(writer), part)) }()
	sampler := &heapSampler{Reader: reader}
	fetched := testutil.Must(history.DecodeModel(gob.NewDecoder(sampler), spool))
	observed := history.Model{Rounds: make([]history.Round, attemptCount)}
	merged := history.MergeModel(&workload.Workload{}, nil, observed, []history.Model{fetched, part}, spool)
	if growthBytes := max(sampler.maxBytes, measureLiveHeap()) - initialBytes; growthBytes > maxGrowthBytes {
		t.Errorf("the heap grew by %d bytes for a part of %d, expected at most %d", growthBytes, 4*attemptCount*valueBytes, maxGrowthBytes)
	}
	runtime.KeepAlive(fetched)

	expectedSum := slices.Repeat([]uint32{1<<32 - 2}, len(sum))
	for index := range attemptCount {
		attempt := merged.Attempts[index]
		if !slices.Equal(attempt.Sum, expectedSum) || !attempt.Contributed.Equals(set) || !attempt.Unused.Equals(otherSet) ||
			!merged.Rounds[index].Denied.Equals(set) {
			t.Fatalf("the sum or a set of merged attempt %d differs from its parts", index)
		}
	}
}

func TestFailedSpoolKeepsValuesAndLogsOnce(t *testing.T) {
	var log bytes.Buffer
	spool := testutil.Must(history.OpenSpool(t.TempDir(), slog.New(slog.NewTextHandler(&log, nil))))
	spool.Close()
	attempt := history.Attempt{Sum: []uint32{7}, Contributed: roaring.BitmapOf(3)}
	spool.StoreAttempt(&attempt)
	if attempt.Sum[0] != 7 || !attempt.Contributed.Equals(roaring.BitmapOf(3)) || strings.Count(log.String(), "TMPDIR") != 1 {
		t.Errorf("the attempt is %+v and the log %q, expected the same values and one error that names TMPDIR", attempt, &log)
	}
}

func TestAccountsRoundTripInBatches(t *testing.T) {
	var record history.History
	for index := range uint32(70_000) {
		record.Transactions = append(record.Transactions, history.Transaction{ScheduledTime: time.Duration(index), Named: []uint32{index % 97}})
		if index%2 == 0 {
			record.Reads = append(record.Reads, history.BudgetRead{BeginTime: time.Duration(index), Position: index % 97})
		}
	}
	var stream bytes.Buffer
	if err := history.EncodeAccounts(gob.NewEncoder(&stream), &record, 5, 6); err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(record.SelectAccounts(5, 6), testutil.Must(history.DecodeAccounts(gob.NewDecoder(&stream)))); difference != "" {
		t.Errorf("the accounts differ (-selected +decoded):\n%s", difference)
	}
}
