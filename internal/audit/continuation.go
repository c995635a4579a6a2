package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
)

// ErrLostInRestore reports a copy whose last records a restore has lost, and whose other records the cluster has.
var ErrLostInRestore = errors.New("the cluster's log is intact, but a restore has lost the last records of the copy")

// divergenceError reports that a group's log does not continue the copy.
type divergenceError struct{ error }

// recordID locates a record.
type recordID struct {
	group    uint32
	position uint64
}

// VerifyContinuation is [VerifyCluster], and also checks that the cluster's log continues the copy that verifier has
// finished. Both checks use one traversal, because a ledger could answer a second one from another log.
//
// If it does not, readCopy must visit the copy again. The error is [ErrLostInRestore] if each group that differs does so
// only from a restore's marker on. That is still an error, because the operator can write such a marker at will.
func (verifier *Verifier) VerifyContinuation(ctx context.Context, ledger Ledger, readCopy func(VisitFunc) error) (Summary, error) {
	live := NewVerifier(verifier.manifest)
	divergences, markers := map[uint32]error{}, map[recordID]*pomonav1.AuditLine{}
	if err := FetchLog(ctx, ledger, func(line *pomonav1.AuditLine) error {
		if err := live.VerifyLine(line); err != nil {
			return err
		}
		head := live.heads[len(live.heads)-1]
		if record := line.GetRecord(); restorerecord.IsMarker(record.GetOutcome()) {
			markers[recordID{head.DecisionGroup, record.Position}] = line
		}
		err := verifier.compareLine(head, line)
		if errors.As(err, &divergenceError{}) {
			divergences[head.DecisionGroup], err = err, nil
		}
		return err
	}); err != nil {
		return Summary{}, err
	}
	summary, err := live.Finish()
	for group := len(live.heads); group < len(verifier.heads); group++ {
		divergences[uint32(group)] = fmt.Errorf("the cluster has %d decision groups, and the copy has %d", len(live.heads), len(verifier.heads))
	}
	if err != nil || len(divergences) == 0 {
		return summary, err
	}
	return Summary{}, verifier.explainDivergences(divergences, markers, readCopy)
}

// explainDivergences returns the first of divergences that no marker explains, or else an [ErrLostInRestore].
func (verifier *Verifier) explainDivergences(
	divergences map[uint32]error, markers map[recordID]*pomonav1.AuditLine, readCopy func(VisitFunc) error,
) error {
	var group uint32
	var losses strings.Builder
	// newRestores has the groups that each restore after the copy has marked, by its ID.
	newRestores := map[string][]uint32{}
	for id, marker := range markers {
		restoreID := marker.GetRecord().Outcome.Detail
		newRestores[restoreID] = append(newRestores[restoreID], id.group)
	}
	if len(markers) > 0 {
		if err := readCopy(func(line *pomonav1.AuditLine) error {
			record := line.GetRecord()
			if record == nil {
				group = line.GetHead().GetDecisionGroup()
				return nil
			}
			if restorerecord.IsMarker(record.GetOutcome()) {
				delete(newRestores, record.Outcome.Detail)
			}
			// Equal hashes of the preceding record prove that all earlier records are equal.
			if marker := markers[recordID{group, record.Position}]; marker != nil && divergences[group] != nil &&
				!bytes.Equal(marker.Sha256, line.Sha256) && bytes.Equal(marker.GetRecord().PreviousSha256, record.PreviousSha256) {
				delete(divergences, group)
				fmt.Fprintf(&losses, "\n  decision group %d: records %d to %d, in the restore %.80q",
					group, record.Position, verifier.heads[group].RecordCount-1, marker.GetRecord().Outcome.Detail)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	// A restore marks every group that it has. So it has lost the later ones, which were added after its backup.
	for _, restoreID := range slices.Sorted(maps.Keys(newRestores)) {
		for _, group := range slices.Sorted(maps.Keys(divergences)) {
			if marked := newRestores[restoreID]; group > slices.Max(marked) && slices.Contains(marked, 0) {
				delete(divergences, group)
				fmt.Fprintf(&losses, "\n  decision group %d: all %d records, in the restore %.80q", group, verifier.heads[group].RecordCount, restoreID)
			}
		}
	}
	if len(divergences) > 0 {
		return divergences[slices.Min(slices.Collect(maps.Keys(divergences)))]
	}
	return fmt.Errorf("%w:%s\nAll earlier records match. Keep this copy, which alone has those, confirm the restore with the operator, "+
		"and export a new copy", ErrLostInRestore, &losses)
}

// compareLine compares the copy with a verified line of liveHead's group. It fails if the ledger now restricts the
// last record that the copy contains, because the ledger's own comparison proves nothing.
func (verifier *Verifier) compareLine(liveHead *pomonav1.AuditHead, line *pomonav1.AuditLine) error {
	group := liveHead.DecisionGroup
	if int(group) >= len(verifier.heads) {
		// The group was added after the copy.
		return nil
	}
	switch head, record := verifier.heads[group], line.GetRecord(); {
	case head.RecordCount == 0:
	case head.RestrictedCount < head.RecordCount && head.RecordCount <= liveHead.RestrictedCount:
		return fmt.Errorf("the copy of decision group %d cannot be compared: it has %d records, and the ledger restricts the first %d "+
			"to auditors. Have an auditor run this command", group, head.RecordCount, liveHead.RestrictedCount)
	case head.RecordCount > liveHead.RecordCount:
		return divergenceError{fmt.Errorf("decision group %d was rolled back: it has %d records, and the copy has %d",
			group, liveHead.RecordCount, head.RecordCount)}
	case record != nil && record.Position == head.RecordCount-1 && !bytes.Equal(line.Sha256, head.LastSha256),
		head.RecordCount == liveHead.RestrictedCount && !bytes.Equal(liveHead.LastRestrictedSha256, head.LastSha256):
		return divergenceError{fmt.Errorf("decision group %d was rewritten: its record %d differs from the copy's", group, head.RecordCount-1)}
	}
	return nil
}
