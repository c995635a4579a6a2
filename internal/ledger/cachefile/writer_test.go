package cachefile

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
)

func TestStalledWriteBlocksNoSaveAndIsFollowedByNewestRecord(t *testing.T) {
	writer, errFull := NewWriter("unused", slog.New(slog.DiscardHandler)), errors.New("disk is full")
	started, resumed := make(chan struct{}, 3), make(chan struct{})
	var writtenVersions []uint32
	writer.WriteFile = func(_ string, record Record) error {
		started <- struct{}{}
		<-resumed
		writtenVersions = append(writtenVersions, record.GetFormatVersion())
		return errFull
	}
	writer.SaveRecord(&statev1.PolicyCacheRecord{FormatVersion: 1})
	<-started
	writer.SaveRecord(&statev1.PolicyCacheRecord{FormatVersion: 2})
	writer.SaveRecord(&statev1.PolicyCacheRecord{FormatVersion: 3})
	close(resumed)
	if err := writer.Flush(); !errors.Is(err, errFull) || !slices.Equal(writtenVersions, []uint32{1, 3}) {
		t.Errorf("Flush returned %v after the writes %v, expected %v after [1 3]", err, writtenVersions, errFull)
	}
}
