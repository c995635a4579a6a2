// Package locationchange changes the archive's locations. It keeps these invariants:
//
//   - A record is a copy of settings that the catalog has committed. Only an epoch's first record precedes its commit.
//   - The newest record lists every location in which a write can have counted, until its objects are copied or declared lost.
//   - A location loses its marker only once the catalog has committed its removal, which is never cancelled.
//
// A change has these steps. Each commit is conditional on the version of the settings, so any number of nodes may
// attempt a step, and the catalog's leader repeats those that its predecessor has not finished.
//
//  1. [Protocol.RequestChange] commits the change as pending. There is one at a time.
//  2. [Protocol.CompleteChange] marks the added locations, and writes a record that lists the old and the added ones to
//     all that are not lost. It commits the new list, or cancels the change if a location fails.
//  3. [Protocol.CompleteRemoval] copies the objects of a removed location that is not lost, deletes its marker, copies
//     the rest, and drops it. Further changes can be made meanwhile.
//  4. [Protocol.PublishRecord] writes the record of the resulting settings.
//
// spec/archive.pml models these steps.
package locationchange

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// maxErrorBytes bounds an error in the settings, which every node caches.
const maxErrorBytes = 4096

// Ledger is what a [Protocol] needs of its node.
type Ledger interface {
	// FetchPlacement is a linearizable read.
	FetchPlacement(ctx context.Context) (*statev1.Placement, error)
	// CommitSettings fails with [apierror.Stale] unless the version of next follows the catalog's, or next equals its settings.
	CommitSettings(ctx context.Context, next *pomonav1.ArchiveSettings) error
	// WaitForSettings returns once the settings may have a version above version, or ctx has ended.
	WaitForSettings(ctx context.Context, version uint64)
	// OpenLocation performs no I/O. Each operation of the result has a timeout.
	OpenLocation(name string) (archive.Location, error)
	// CheckPath fails for a location that is inside the data directory of a node.
	CheckPath(ctx context.Context, name string) error
	// NewRecord returns a record of the epoch.
	NewRecord(ledgerID uint64, settings *pomonav1.ArchiveSettings) *statev1.ArchiveRecord
	// ListGroupIDs returns every group.
	ListGroupIDs() []uint32
	// ListHistoryRoots returns the roots of the sealed history, by decision group.
	ListHistoryRoots(ctx context.Context) ([][]*statev1.HistoryObject, error)
}

// Protocol has no state of its own, and is safe for concurrent use.
type Protocol struct {
	// Epoch has no locations.
	Epoch  archive.Archive
	Ledger Ledger
	// MinProgressInterval separates two commits of a removal's progress.
	MinProgressInterval time.Duration
}

// UpdateSettings commits what edit does to the current settings, if anything, and repeats that after a concurrent commit.
// It returns the resulting placement's settings.
func (protocol Protocol) UpdateSettings(ctx context.Context, edit func(next *pomonav1.ArchiveSettings)) (*pomonav1.ArchiveSettings, error) {
	for {
		current, err := protocol.Ledger.FetchPlacement(ctx)
		if err != nil {
			return nil, err
		}
		next := proto.CloneOf(current.Archive)
		if edit(next); proto.Equal(next, current.Archive) {
			return next, nil
		}
		if err := protocol.commitSuccessor(ctx, next); !isStale(err) {
			return next, err
		}
	}
}

// commitSuccessor raises the version of next, which is that of the settings that it was derived from, and commits it.
func (protocol Protocol) commitSuccessor(ctx context.Context, next *pomonav1.ArchiveSettings) error {
	next.Version++
	return protocol.Ledger.CommitSettings(ctx, next)
}

func isStale(err error) bool { return apierror.GetReason(err) == apierror.Stale }

func newLocations(names ...string) (locations []*pomonav1.ArchiveLocation) {
	for _, name := range names {
		locations = append(locations, &pomonav1.ArchiveLocation{Name: name, Id: rand.Uint64()})
	}
	return locations
}

// openLocations returns the epoch in listed, in that order.
func (protocol Protocol) openLocations(listed ...*pomonav1.ArchiveLocation) (archive.Archive, error) {
	opened := protocol.Epoch
	for _, entry := range listed {
		location, err := protocol.Ledger.OpenLocation(entry.Name)
		if err != nil {
			return opened, err
		}
		opened.Locations = append(opened.Locations, location)
	}
	return opened, nil
}

// checkLocations fails unless each of listed is mounted and has no fence. A location that is not being removed also
// needs its marker, and a path outside the data directories.
func (protocol Protocol) checkLocations(ctx context.Context, listed ...*pomonav1.ArchiveLocation) error {
	opened, err := protocol.openLocations(listed...)
	if err != nil {
		return err
	}
	for index, location := range opened.Locations {
		markers, checkErr := location.CheckMarkers(ctx, opened.Epoch, listed[index].Id)
		if isRemoved := listed[index].Removal != nil; isRemoved && markers.HasRecord && errors.Is(checkErr, archive.ErrNoMarker) {
			checkErr = nil
		} else if !isRemoved && checkErr == nil {
			checkErr = protocol.Ledger.CheckPath(ctx, location.Name)
		}
		err = errors.Join(err, checkErr)
	}
	return err
}

// formatError returns err on one line, as a valid string field.
func formatError(err error) string {
	message := strings.ReplaceAll(err.Error(), "\n", "; ")
	return strings.ToValidUTF8(message[:min(len(message), maxErrorBytes)], "?")
}
