package generator

import (
	"context"
	"slices"
	"strings"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// These sizes are those of api/pomona/v1/trustee.proto.
const (
	rosterEntrySize = len(secagg.KeyID{}) + secagg.NonceSize
	shareSize       = 16
)

// commitCheckTimeout bounds how long a reveal's reply is held while the ledger is read.
const commitCheckTimeout = 250 * time.Millisecond

func (attempt *attempt) reachPoint(point workload.Trigger) {
	if scheduledStart, found := attempt.getScheduledStart(); found {
		attempt.study.reachPoint(scheduledStart, point)
	}
}

// ObservePrepare implements tap.Observer.
func (generator *Generator) ObservePrepare(_ context.Context, request *pomonav1.PrepareRoundRequest) {
	record, err := secagg.ParseRecord(request.GetRecord())
	if err == nil && strings.HasPrefix(record.Context.Study.Name, CompetingStudyPrefix) {
		return
	}
	if err != nil || generator.studiesByName[record.Context.Study.Name] == nil {
		generator.addFailure("an aggregator prepared a record that is of no study of the workload: %v", err)
		return
	}
	study := generator.studiesByName[record.Context.Study.Name]
	prepare := history.Prepare{
		Attempt:  history.AttemptID{Round: record.Context.Round, Attempt: record.Context.Attempt},
		Digest:   record.ComputeDigest(),
		Survived: record.Survived,
	}
	study.mutex.Lock()
	if !slices.ContainsFunc(study.record.Prepares, func(other history.Prepare) bool { return other.Digest == prepare.Digest }) {
		study.record.Prepares = append(study.record.Prepares, prepare)
	}
	study.mutex.Unlock()

	attempt := study.getAttempt(prepare.Attempt)
	attempt.recordRoster(request.GetRoster())
	attempt.reachPoint(workload.TriggerAfterUploads)
}

func (attempt *attempt) recordRoster(roster []byte) {
	attempt.mutex.Lock()
	defer attempt.mutex.Unlock()
	if attempt.rosterIndexes != nil || attempt.participants == nil {
		return
	}
	attempt.rosterIndexes = make(map[secagg.KeyID]uint16, len(roster)/rosterEntrySize)
	for index := range len(roster) / rosterEntrySize {
		attempt.rosterIndexes[secagg.KeyID(roster[index*rosterEntrySize:])] = uint16(index)
	}
}

// CompetingStudyPrefix starts the name of each study of another load on the same cluster. The tap ignores it.
const CompetingStudyPrefix = "overload-"

// ObserveReveal implements tap.Observer. The aggregator gets no share until the ledger has been asked
// whether the attempt is charged, so an aggregator that reveals first cannot commit in between.
func (generator *Generator) ObserveReveal(
	ctx context.Context, trusteeIndex int, request *pomonav1.RevealSharesRequest,
) func(*pomonav1.RevealSharesResponse) {
	study := generator.studiesByName[request.GetAttempt().GetStudy()]
	if study == nil {
		return func(*pomonav1.RevealSharesResponse) {
			if name := request.GetAttempt().GetStudy(); !strings.HasPrefix(name, CompetingStudyPrefix) {
				generator.addFailure("trustee %d revealed shares of the unknown study %q", trusteeIndex, name)
			}
		}
	}
	attempt := study.getAttempt(convertAttemptID(request.GetAttempt()))
	attempt.reachPoint(workload.TriggerAfterCommit)
	return func(response *pomonav1.RevealSharesResponse) {
		reveal := history.Reveal{
			Attempt:    attempt.id,
			Digest:     convertHash(request.GetDigest()),
			Trustee:    trusteeIndex,
			Time:       generator.getTime(),
			ShareCount: (len(response.GetShares()) + shareSize - 1) / shareSize,
		}
		ctx, cancel := context.WithTimeout(ctx, commitCheckTimeout)
		defer cancel()
		charged, err := study.findChargedAttempt(ctx, attempt.id.Round)
		reveal.IsUncommitted = err == nil && charged != attempt
		reveal.IsCommitUnread = err != nil && !attempt.wasChargeSeen()

		study.mutex.Lock()
		study.record.Reveals = append(study.record.Reveals, reveal)
		study.mutex.Unlock()
		attempt.reachPoint(workload.TriggerAfterUnmask)
	}
}
