package archiver

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// hangingStore blocks each write that starts while isHung is set, until release is closed.
type hangingStore struct {
	readOnlyStore
	isHung    atomic.Bool
	hungCount atomic.Int32
	release   chan struct{}
}

func (store *hangingStore) PutObject(context.Context, string, []byte) error {
	if store.isHung.Load() {
		store.hungCount.Add(1)
		<-store.release
	}
	return nil
}

func (*hangingStore) DeleteObject(context.Context, string) error { return nil }

func TestHungProbesHoldFewThreadsAndPreventNoneAfterARemount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &hangingStore{release: make(chan struct{})}
		defer close(store.release)
		probed := &location{Location: archive.Location{Name: "hung", Store: store}, id: 1}
		probed.hasCheckedKey.Store(true)
		archiver := &Archiver{configuration: &config.Config{}, locations: []*location{probed}}
		archiver.configuration.Ledger = &config.Ledger{NodeID: 2}

		store.isHung.Store(true)
		for endTime := time.Now().Add(time.Hour); time.Now().Before(endTime); time.Sleep(time.Second) {
			if archiver.probeLocations(t.Context(), 1) {
				t.Fatal("a probe of a hung location succeeded")
			}
		}
		if count := store.hungCount.Load(); count < 1 || count > 100 {
			t.Errorf("%d probes hang after an hour, expected 1 to 100", count)
		}
		store.isHung.Store(false)
		time.Sleep(100 * time.Second)
		if !archiver.probeLocations(t.Context(), 1) {
			t.Error("a probe failed after the remount")
		}
	})
}
