package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

const (
	checkpointFormatVersion = 1
	// parallelGroupCount bounds the decision groups that are verified at a time.
	parallelGroupCount = 8
)

// Checkpoint is the state of a verification at the end of each decision group's log. It is stored as JSON.
type Checkpoint struct {
	FormatVersion int               `json:"format_version"`
	Groups        []GroupCheckpoint `json:"groups"`
}

// GroupCheckpoint is all that the verification of a group's further records needs.
type GroupCheckpoint struct {
	RecordCount uint64  `json:"record_count"`
	LastSHA256  []byte  `json:"last_sha256"`
	Summary     Summary `json:"summary"`
	MarkerCount uint64  `json:"marker_count"`
	// LastRestoreID is that of the last marker. Version 4 did not store it.
	LastRestoreID string `json:"last_restore_id,omitempty"`
	// LatestOutcomes has a serialized Outcome for each study. UnsaltedStudies are those whose outcome precedes a separator.
	LatestOutcomes  [][]byte `json:"latest_outcomes"`
	UnsaltedStudies []string `json:"unsalted_studies"`
}

// ErrDiverged reports a log that neither continues a checkpoint, nor has a later restore that explains the difference.
var ErrDiverged = errors.New("the cluster's log does not continue the one that was last verified here")

// VerifyCluster verifies the cluster's whole log.
func VerifyCluster(ctx context.Context, ledger Ledger, manifest *identity.Manifest) (Summary, error) {
	summary, _, err := ResumeVerification(ctx, ledger, manifest, Checkpoint{})
	return summary, err
}

// ResumeVerification verifies the records that follow previous, which may be zero, and that they continue its hash chains.
// The summary counts the whole log. A group that a restore has rewound is verified from its start.
func ResumeVerification(ctx context.Context, ledger Ledger, manifest *identity.Manifest, previous Checkpoint) (Summary, Checkpoint, error) {
	if previous.FormatVersion != checkpointFormatVersion {
		previous = Checkpoint{}
	}
	first, err := fetchHead(ctx, ledger, 0)
	if err == nil {
		err = verifyAttestation(first, manifest)
	}
	if err != nil {
		return Summary{}, previous, fmt.Errorf("head of decision group 0: %w", err)
	}
	verifiers := make([]*Verifier, max(1, first.DecisionGroupCount))
	divergences := make([]error, len(verifiers))
	running, ctx := errgroup.WithContext(ctx)
	running.SetLimit(parallelGroupCount)
	for group := range verifiers {
		var start GroupCheckpoint
		// A group that was added since has no checkpoint.
		if group < len(previous.Groups) {
			start = previous.Groups[group]
		}
		running.Go(func() (err error) {
			head := first
			if group > 0 {
				head, err = fetchHead(ctx, ledger, uint32(group))
			}
			if err == nil {
				verifiers[group], err = verifyGroup(ctx, ledger, manifest, uint32(group), head, start)
			}
			if errors.Is(err, ErrDiverged) {
				divergences[group] = fmt.Errorf("decision group %d: %w", group, err)
			} else if err != nil {
				return fmt.Errorf("decision group %d: %w", group, err)
			}
			return nil
		})
	}
	if err := running.Wait(); err != nil {
		return Summary{}, previous, err
	}
	// Only the restore of a backup from before they were added can remove groups. One that is added again has no marker.
	for group, err := range divergences {
		if err != nil && (verifiers[group].markerCount > 0 || !verifiers[0].hasRestoreAfter(previous.Groups[0])) {
			return Summary{}, previous, err
		}
	}
	if len(previous.Groups) > len(verifiers) && !verifiers[0].hasRestoreAfter(previous.Groups[0]) {
		return Summary{}, previous, fmt.Errorf("%w: it had %d decision groups, and now has %d", ErrDiverged, len(previous.Groups), len(verifiers))
	}
	var total Summary
	next, groupsByStudy := Checkpoint{FormatVersion: checkpointFormatVersion}, map[string]int{}
	for group, verifier := range verifiers {
		for study := range verifier.latestByStudy {
			if other, found := groupsByStudy[study]; found {
				return Summary{}, previous, fmt.Errorf("study %q has rounds in decision groups %d and %d, expected one", study, other, group)
			}
			groupsByStudy[study] = group
		}
		total, next.Groups = total.add(verifier.summary), append(next.Groups, verifier.makeCheckpoint())
	}
	return total, next, nil
}

func (summary Summary) add(other Summary) Summary {
	return Summary{
		summary.RecordCount + other.RecordCount, summary.ChargedTransactionCount + other.ChargedTransactionCount,
		summary.ChargedRoundCount + other.ChargedRoundCount, summary.ReleasedModelCount + other.ReleasedModelCount,
		summary.RestrictedCount + other.RestrictedCount, summary.RestoreCount + other.RestoreCount, summary.ResumedCount + other.ResumedCount,
	}
}

func verifyGroup(
	ctx context.Context, ledger Ledger, manifest *identity.Manifest, group uint32, head *pomonav1.AuditHead, start GroupCheckpoint,
) (*Verifier, error) {
	verifier := NewVerifier(manifest)
	verifier.firstGroup = group
	if err := verifier.startGroup(head); err != nil {
		return nil, err
	}
	// A caller with another role reads another part of the log.
	isComparable := start.RecordCount > head.RestrictedCount && start.Summary.RestrictedCount == head.RestrictedCount
	if isComparable {
		if isContinued, err := continuesCheckpoint(ctx, ledger, head, start); err != nil {
			return nil, err
		} else if isComparable = !isContinued; isContinued {
			if err := verifier.adoptCheckpoint(start); err != nil {
				return nil, err
			}
		}
	}
	// Signatures take most of a round's time, and no later record's check depends on them.
	var certificates errgroup.Group
	certificates.SetLimit(runtime.GOMAXPROCS(0))
	verifier.deferCheck = certificates.Go
	err := fetchRecords(ctx, ledger, head, verifier.position, decodeHashedRecord, verifier.verifyRecord)
	if err = cmp.Or(certificates.Wait(), err, verifier.endGroup()); err == nil && isComparable && !verifier.hasRestoreAfter(start) {
		err = fmt.Errorf("%w: it had %d records, and the last of them is now missing or different", ErrDiverged, start.RecordCount)
	}
	return verifier, err
}

// hasRestoreAfter also compares the IDs, which ascend with time, because the restore of a backup drops the markers after that backup.
func (verifier *Verifier) hasRestoreAfter(start GroupCheckpoint) bool {
	return verifier.markerCount > start.MarkerCount || start.LastRestoreID != "" && verifier.lastRestoreID > start.LastRestoreID
}

// continuesCheckpoint only selects where to start. The verification of the next record, or of the head, is the proof.
func continuesCheckpoint(ctx context.Context, ledger Ledger, head *pomonav1.AuditHead, start GroupCheckpoint) (bool, error) {
	if head.RecordCount <= start.RecordCount {
		return head.RecordCount == start.RecordCount && bytes.Equal(head.LastSha256, start.LastSHA256), nil
	}
	next, err := fetchRange(ctx, ledger, head.DecisionGroup, start.RecordCount, start.RecordCount+1, decodeHashedRecord)
	return err == nil && bytes.Equal(next[0].previousSHA256, start.LastSHA256), err
}

func (verifier *Verifier) adoptCheckpoint(start GroupCheckpoint) error {
	verifier.position, verifier.previousSHA256, verifier.markerCount = start.RecordCount, start.LastSHA256, start.MarkerCount
	verifier.summary, verifier.lastRestoreID = start.Summary, start.LastRestoreID
	verifier.summary.ResumedCount = start.Summary.RecordCount
	for _, encoded := range start.LatestOutcomes {
		outcome := new(pomonav1.Outcome)
		if err := proto.Unmarshal(encoded, outcome); err != nil {
			return fmt.Errorf("the checkpoint is damaged: %w", err)
		}
		study := outcome.GetAttempt().GetStudy()
		if verifier.latestByStudy[study] = outcome; slices.Contains(start.UnsaltedStudies, study) {
			verifier.unsaltedCharges = append(verifier.unsaltedCharges, outcome)
		}
	}
	return nil
}

func (verifier *Verifier) makeCheckpoint() GroupCheckpoint {
	end := GroupCheckpoint{
		RecordCount: verifier.position, LastSHA256: verifier.previousSHA256, Summary: verifier.summary,
		MarkerCount: verifier.markerCount, LastRestoreID: verifier.lastRestoreID,
	}
	for _, study := range slices.Sorted(maps.Keys(verifier.latestByStudy)) {
		outcome := verifier.latestByStudy[study]
		if end.LatestOutcomes = append(end.LatestOutcomes, statestore.Marshal(outcome)); slices.Contains(verifier.unsaltedCharges, outcome) {
			end.UnsaltedStudies = append(end.UnsaltedStudies, study)
		}
	}
	return end
}
