package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
)

var errUnassigned = errors.New("no aggregator runs the study")

// studyFinding is the result of checking one approval.
type studyFinding struct {
	Finding
	isJoinable bool
}

// checkStudies returns one finding for each record. A study that is paused or at its round limit is a
// warning while the agent can join another, and otherwise a failure.
func checkStudies(
	ctx context.Context, dialer *transport.Dialer, ledger *ledgerclient.Client, records []approval.Record, status daemonStatus,
) (findings []Finding) {
	results := checkInParallel(ctx, records, func(ctx context.Context, record approval.Record) studyFinding {
		finding, isJoinable := checkStudy(ctx, dialer, ledger, record)
		switch state := status.StatusesByStudy[record.Study].State; {
		case !isJoinable:
		case state == StateStarting:
			finding.Detail += "; its program is starting"
		case state == StateFailing || state == StateBlocked:
			// The cause may quote a record.
			finding.Severity, finding.Detail = SeverityFailed, finding.Detail+"; the study is "+string(state)+" at this agent"
			finding.Remedy = "see the cause in 'pomona agent status'"
		// Without an answer from a daemon of this release, the trainers are unknown.
		case status.TrainedStudies != nil && !slices.Contains(status.TrainedStudies, record.Study):
			finding.Severity, finding.Detail = SeverityFailed, finding.Detail+"; the study is running, but no program trains it"
			finding.Remedy = "start the study's training program with this agent's socket, or revoke the study"
		}
		return studyFinding{finding, isJoinable}
	})
	isAnyJoinable := slices.ContainsFunc(results, func(result studyFinding) bool { return result.isJoinable })
	hasFailure := false
	for _, result := range results {
		if result.Severity == SeverityWarning && !isAnyJoinable {
			result.Severity = SeverityFailed
		}
		hasFailure = hasFailure || result.Severity == SeverityFailed
		findings = append(findings, result.Finding)
	}
	if !isAnyJoinable && !hasFailure {
		findings = append(findings, Finding{
			"approvals", SeverityWarning, "no running study is approved", "approve one with 'pomona agent approve'",
		})
	}
	return findings
}

func checkStudy(
	ctx context.Context, dialer *transport.Dialer, ledger *ledgerclient.Client, record approval.Record,
) (finding Finding, isJoinable bool) {
	subject := "study " + record.Study
	if record.IsRevoked {
		return newFinding(subject, "revoked", nil), false
	}
	if record.IsSuspended {
		detail := "the approval is a copy, which may lack a revocation or used rounds"
		return Finding{subject, SeverityFailed, detail, "approve the study again, or revoke it"}, false
	}
	if record.EndDate.HasPassed(time.Now()) {
		return newFinding(subject, "its standing approval has expired", nil), false
	}
	study, err := waitForAssignment(ctx, ledger, record.Study)
	if err != nil {
		return Finding{subject, SeverityFailed, err.Error(), "ask the operator about the study, or revoke it"}, false
	}
	detail := fmt.Sprintf("%d of %d approved rounds used", record.UsedRoundCount, record.RoundLimit)
	// Retries of the latest joined round do not count against the limit.
	isRetry := record.LastRound == study.GetCurrentRound()
	switch state := study.GetState(); {
	case client.ComputeSpecHash(study) != record.Hash:
		return Finding{
			subject, SeverityFailed, "the ledger's study differs from the approved one",
			"review it with 'pomona agent review', and approve or revoke it",
		}, false
	case state == pomonav1.StudyState_STUDY_STATE_PAUSED:
		if detail += "; the study is paused"; study.GetStateReason() != "" {
			detail += ", because " + study.GetStateReason()
		}
		return Finding{subject, SeverityWarning, detail, "ask its owner to resume it, or revoke it"}, false
	case state != pomonav1.StudyState_STUDY_STATE_RUNNING:
		return newFinding(subject, detail+"; the study has ended", nil), false
	case record.UsedRoundCount > record.RoundLimit || (record.UsedRoundCount == record.RoundLimit && !isRetry):
		return Finding{
			subject, SeverityWarning, detail + "; the study continues without this agent",
			"approve more with 'pomona agent approve --rounds', or revoke it",
		}, false
	default:
		address := study.GetAggregatorAddress()
		err := dialPeer(ctx, dialer, address, identity.RoleAggregator)
		return newConnectionFinding(subject, detail+"; aggregator "+address+" is reachable", err), err == nil
	}
}

// waitForAssignment returns a study that has an aggregator or is not running. A new study is assigned
// only at the next lease renewal, so it retries until ctx ends.
func waitForAssignment(ctx context.Context, ledger *ledgerclient.Client, name string) (*pomonav1.Study, error) {
	policy := transport.RetryPolicy{IsRetryable: func(err error) bool { return errors.Is(err, errUnassigned) }}
	return transport.RetryValue(ctx, policy, func(ctx context.Context) (*pomonav1.Study, error) {
		response, err := ledger.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: name})
		study := response.GetStudy()
		if study.GetState() == pomonav1.StudyState_STUDY_STATE_RUNNING && study.GetAggregatorAddress() == "" {
			return nil, errUnassigned
		}
		return study, err
	})
}
