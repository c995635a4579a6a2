package audit

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// Summary counts the contents of a verified log.
type Summary struct {
	RecordCount             uint64 `json:"record_count"`
	ChargedTransactionCount uint64 `json:"charged_transaction_count"`
	ChargedRoundCount       uint64 `json:"charged_round_count"`
	ReleasedModelCount      uint64 `json:"released_model_count"`
	// RestrictedCount counts the records that only auditors read. The other counts omit them.
	RestrictedCount uint64 `json:"restricted_count"`
	// RestoreCount counts the restores. Each may have lost the records of the time before it.
	RestoreCount uint64 `json:"restore_count,omitempty"`
	// ResumedCount counts the records that an earlier run has verified. The other counts include them.
	ResumedCount uint64 `json:"resumed_count,omitempty"`
}

// CheckAccess fails if the cluster withheld records from a caller with role who may read them all.
func (summary Summary) CheckAccess(role identity.Role) error {
	if role == identity.RoleAuditor && summary.RestrictedCount > 0 {
		return fmt.Errorf("the ledger withheld %d records as restricted, but an auditor may read every record", summary.RestrictedCount)
	}
	return nil
}

// Verifier checks a log line by line, in memory proportional to its studies.
// Call [Verifier.VerifyLine] with each line, and then [Verifier.Finish].
type Verifier struct {
	manifest *identity.Manifest
	summary  Summary
	// heads ends with the current group's. position and previousSHA256 are what its next record must have.
	heads          []*pomonav1.AuditHead
	position       uint64
	previousSHA256 []byte
	// latestByStudy holds each study's latest charged outcome.
	latestByStudy map[string]*pomonav1.Outcome
	// unsaltedCharges are the outcomes of latestByStudy at the latest separator. The end of such a round may repeat its
	// charges_sha256 with a salt, which the verifier lacks.
	unsaltedCharges []*pomonav1.Outcome
	// firstGroup is the group that the first head must have. markerCount counts the markers of restores.
	firstGroup    uint32
	markerCount   uint64
	lastRestoreID string
	// deferCheck, unless it is nil, runs a check in the background, and its owner collects the error.
	deferCheck func(check func() error)
}

// NewVerifier returns a verifier for the log of manifest's deployment.
func NewVerifier(manifest *identity.Manifest) *Verifier {
	return &Verifier{manifest: manifest, latestByStudy: map[string]*pomonav1.Outcome{}}
}

// VerifyLine is a [VisitFunc].
func (verifier *Verifier) VerifyLine(line *pomonav1.AuditLine) error {
	switch {
	case line.GetHead() != nil:
		head := line.GetHead()
		return errors.Join(checkFormatVersion(line.FormatVersion, getFormatVersion(head)), verifier.startGroup(head))
	case line.GetRecord() == nil:
		return errors.New("the line has neither a head nor a record")
	case len(verifier.heads) == 0:
		return errors.New("a record precedes the first head")
	}
	return verifier.verifyRecord(makeHashedRecord(line.GetRecord(), line.Sha256))
}

func (verifier *Verifier) verifyRecord(record hashedRecord) error {
	head := verifier.heads[len(verifier.heads)-1]
	switch {
	case record.position != verifier.position:
		return fmt.Errorf("a record is missing, repeated or out of order: found position %d, expected %d",
			record.position, verifier.position)
	case record.position >= head.RecordCount:
		return fmt.Errorf("record %d was added: the signed head has record_count %d", record.position, head.RecordCount)
	case !record.matchesHash:
		return fmt.Errorf("record %d was changed: its contents do not match its sha256", record.position)
	case !bytes.Equal(record.previousSHA256, verifier.previousSHA256):
		return fmt.Errorf("record %d or the one before it was changed: previous_sha256 does not match", record.position)
	}
	if err := verifier.verifyOutcome(record.outcome); err != nil {
		return fmt.Errorf("record %d: %w", record.position, err)
	}
	verifier.position++
	verifier.previousSHA256 = record.sha256
	verifier.summary.RecordCount++
	return nil
}

func (verifier *Verifier) startGroup(head *pomonav1.AuditHead) error {
	if err := verifier.endGroup(); err != nil {
		return err
	}
	if err := verifyAttestation(head, verifier.manifest); err != nil {
		return fmt.Errorf("head of decision group %d: %w", head.DecisionGroup, err)
	}
	if expected := verifier.firstGroup + uint32(len(verifier.heads)); head.DecisionGroup != expected {
		return fmt.Errorf("a decision group is missing, repeated or out of order: found %d, expected %d",
			head.DecisionGroup, expected)
	}
	verifier.heads = append(verifier.heads, head)
	verifier.position, verifier.previousSHA256 = head.RestrictedCount, head.LastRestrictedSha256
	verifier.summary.RestrictedCount += head.RestrictedCount
	return nil
}

func (verifier *Verifier) endGroup() error {
	if len(verifier.heads) == 0 {
		return nil
	}
	head := verifier.heads[len(verifier.heads)-1]
	if verifier.position != head.RecordCount {
		return fmt.Errorf("records of decision group %d are missing: found %d, and the signed head has %d",
			head.DecisionGroup, verifier.position, head.RecordCount)
	}
	if !bytes.Equal(verifier.previousSHA256, head.LastSha256) {
		return fmt.Errorf("records of decision group %d were changed: the chain does not end at the signed head", head.DecisionGroup)
	}
	return nil
}

// verifyOutcome checks that each round is charged once, in order and with the
// trustees' agreement, and that its release follows that same charge.
func (verifier *Verifier) verifyOutcome(outcome *pomonav1.Outcome) error {
	attempt := outcome.GetAttempt()
	latest := verifier.latestByStudy[attempt.GetStudy()]
	isReleasePending := latest.GetState() == pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED
	// A study's first unrestricted record may continue from restricted ones.
	followsRestricted := attempt != nil && latest == nil && verifier.heads[len(verifier.heads)-1].RestrictedCount > 0
	switch state := outcome.GetState(); state {
	case pomonav1.OutcomeState_OUTCOME_STATE_ABORTED, pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED:
		if outcome.GetSubject() == nil && outcome.GetReason() == restorerecord.SeparatorReason {
			verifier.unsaltedCharges = slices.Collect(maps.Values(verifier.latestByStudy))
		}
		if restorerecord.IsMarker(outcome) {
			verifier.lastRestoreID = outcome.Detail
			if verifier.markerCount++; verifier.heads[len(verifier.heads)-1].DecisionGroup == 0 {
				verifier.summary.RestoreCount++
			}
		}
		if !restorerecord.IsRoundSkip(outcome) && (attempt == nil || outcome.GetReason() != evaluation.SkipReason) {
			return nil
		}
		if latestRound := latest.GetAttempt().GetRound(); attempt.Round <= latestRound || isReleasePending {
			return fmt.Errorf("study %q skips to round %d after round %d in state %v",
				attempt.Study, attempt.Round, latestRound, latest.GetState())
		}
	case pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED:
		if attempt == nil {
			verifier.summary.ChargedTransactionCount++
			return nil
		}
		latestRound := latest.GetAttempt().GetRound()
		if !followsRestricted && (attempt.Round != latestRound+1 || isReleasePending) {
			return fmt.Errorf("round %d of study %q is charged after round %d in state %v",
				attempt.Round, attempt.Study, latestRound, latest.GetState())
		}
		if err := verifier.verifyRoundCertificate(outcome); err != nil {
			return err
		}
		verifier.summary.ChargedRoundCount++
	case pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED, pomonav1.OutcomeState_OUTCOME_STATE_FAILED:
		if followsRestricted {
			if err := verifier.verifyRoundCertificate(outcome); err != nil {
				return err
			}
		} else if !isReleasePending || !verifier.repeatsCharge(latest, outcome) {
			return fmt.Errorf("round %d of study %q ends in state %v without a matching charge before it",
				attempt.GetRound(), attempt.GetStudy(), state)
		}
		if state == pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED {
			verifier.summary.ReleasedModelCount++
		}
	default:
		return fmt.Errorf("state is %v, which is not a decision", state)
	}
	verifier.latestByStudy[attempt.Study] = outcome
	return nil
}

func (verifier *Verifier) verifyRoundCertificate(outcome *pomonav1.Outcome) error {
	openTime := time.UnixMilli(outcome.OpenTimeUnixMs)
	endTime := openTime.Add(maxAttemptDuration)
	check := func() error {
		return verifyCertificate(outcome.GetAttempt(), outcome.Certificate, verifier.manifest, openTime, endTime)
	}
	if verifier.deferCheck == nil {
		return check()
	}
	position := verifier.position
	verifier.deferCheck(func() error {
		if err := check(); err != nil {
			return fmt.Errorf("record %d: %w", position, err)
		}
		return nil
	})
	return nil
}

func (verifier *Verifier) repeatsCharge(commit, end *pomonav1.Outcome) bool {
	expected, actual := selectCharge(commit), selectCharge(end)
	if slices.Contains(verifier.unsaltedCharges, commit) {
		actual.ChargesSha256 = expected.ChargesSha256
	}
	return proto.Equal(expected, actual)
}

// selectCharge returns the fields that a round's commit fixes.
func selectCharge(outcome *pomonav1.Outcome) *pomonav1.Outcome {
	return &pomonav1.Outcome{
		Subject: outcome.Subject, ChargedCount: outcome.ChargedCount, CostUnits: outcome.CostUnits,
		ChargesSha256: outcome.ChargesSha256, Certificate: outcome.Certificate,
	}
}

// maxAttemptDuration exceeds the time from an attempt's opening to the choice of its committee.
const maxAttemptDuration = 24 * time.Hour

// verifyCertificate requires a quorum of a committee that may have been in force from start to end.
func verifyCertificate(
	attempt *pomonav1.AttemptID, certificate *pomonav1.SurvivorCertificate, manifest *identity.Manifest, start, end time.Time,
) error {
	err := manifest.VerifyInPeriod(start, end, func(candidate *identity.Manifest) error {
		committee, err := secagg.NewCommittee(candidate)
		if err != nil {
			return err
		}
		return committee.VerifyCertificate(attempt, certificate)
	})
	if err != nil {
		return fmt.Errorf("the trustees' certificate: %w", err)
	}
	return nil
}

// Finish checks that nothing is missing from the end of the log.
func (verifier *Verifier) Finish() (Summary, error) {
	if err := verifier.endGroup(); err != nil {
		return Summary{}, err
	}
	if len(verifier.heads) == 0 {
		return Summary{}, errors.New("the log is empty, expected a head for each decision group")
	}
	if groupCount := verifier.heads[0].DecisionGroupCount; len(verifier.heads) != int(groupCount) {
		return Summary{}, fmt.Errorf("decision groups are missing: found %d, and the signed head has %d", len(verifier.heads), groupCount)
	}
	return verifier.summary, nil
}
