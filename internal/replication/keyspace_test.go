package replication_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/replication"
)

func TestExportIsOfOneIndexAndBlocksNothing(t *testing.T) {
	const valueCount = 6
	cluster := startCluster(t, 1, replication.Limits{})
	writeValues := func(character string) {
		for number := range valueCount {
			cluster.propose(fmt.Sprintf("%d=%s", number, strings.Repeat(character, 600_000)))
		}
	}
	writeValues("a")
	host := cluster.getHost(1)
	var pairs []replication.Pair
	err := host.ExportKeySpace(t.Context(), testGroup, func(page []replication.Pair) error {
		pairs = append(pairs, page...)
		writeValues("b")
		return nil
	})
	if err != nil || len(pairs) != 1+valueCount {
		t.Fatalf("the export has %d pairs and error %v, expected the summary and %d values", len(pairs), err, valueCount)
	}
	if commandCount := binary.BigEndian.Uint64(pairs[0].Value); commandCount != valueCount {
		t.Errorf("the flushed command count is %d, expected %d", commandCount, valueCount)
	}
	for _, pair := range pairs[1:] {
		if pair.Value[0] != 'a' {
			t.Errorf("key %q has a value that was written during the export", pair.Key)
		}
	}

	err = host.ExportKeySpace(t.Context(), testGroup, func([]replication.Pair) error {
		cluster.stop(1)
		return nil
	})
	if !errors.Is(err, replication.ErrNoReplica) {
		t.Errorf("error is %v after the host closed during an export, expected %v", err, replication.ErrNoReplica)
	}
}
