package checker

import (
	"slices"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

// checkReveals checks what the trustees revealed. Shares are opaque, but a reveal for a survivor set
// may hold only one for each survivor's self mask and one for each edge from a survivor to a dropped
// client. The checker counts those in the graph that the clients were given.
func (checker modelChecker) checkReveals() {
	survivorSets := map[history.Hash][]bool{}
	for _, prepare := range checker.record.Prepares {
		survivorSets[prepare.Digest] = prepare.Survived
	}
	revealedDigests := map[history.AttemptID][]history.Hash{}
	for _, reveal := range checker.record.Reveals {
		attempt := checker.record.FindAttempt(reveal.Attempt)
		if attempt == nil || reveal.IsUncommitted || !attempt.IsCharged() {
			checker.addAttemptViolation(CheckSecrecy, reveal.Attempt, "trustee %d revealed shares at %v, without a commit",
				reveal.Trustee, reveal.Time)
		}
		checker.countCase(RuleRevealAfterCommit, !reveal.IsCommitUnread)
		survived, found := survivorSets[reveal.Digest]
		if attempt == nil || !found {
			checker.addAttemptViolation(CheckSecrecy, reveal.Attempt,
				"trustee %d revealed shares of a survivor set that was never prepared", reveal.Trustee)
			continue
		}
		if expectedCount := countResidualMasks(attempt, survived); reveal.ShareCount != expectedCount {
			checker.addAttemptViolation(CheckSecrecy, reveal.Attempt, "trustee %d revealed %d shares, expected %d",
				reveal.Trustee, reveal.ShareCount, expectedCount)
		}
		if !slices.Contains(revealedDigests[reveal.Attempt], reveal.Digest) {
			revealedDigests[reveal.Attempt] = append(revealedDigests[reveal.Attempt], reveal.Digest)
		}
	}
	for index := range checker.record.Attempts {
		attempt := &checker.record.Attempts[index]
		var revealedSets [][]bool
		for _, digest := range revealedDigests[attempt.ID] {
			revealedSets = append(revealedSets, survivorSets[digest])
		}
		checker.checkMaskCoverage(attempt, revealedSets)
	}
}

func hasSurvived(survived []bool, rosterIndex uint16) bool {
	return int(rosterIndex) < len(survived) && survived[rosterIndex]
}

func countResidualMasks(attempt *history.Attempt, survived []bool) (maskCount int) {
	for index := range attempt.Clients {
		if client := &attempt.Clients[index]; client.AdmissionTime != 0 && hasSurvived(survived, client.RosterIndex) {
			maskCount++
			for _, neighbor := range client.Neighbors {
				if !hasSurvived(survived, neighbor) {
					maskCount++
				}
			}
		}
	}
	return maskCount
}

// checkMaskCoverage checks every client, survivor or not, against all of an attempt's revealed sets.
func (checker modelChecker) checkMaskCoverage(attempt *history.Attempt, revealedSets [][]bool) {
	isReleased := attempt.IsCharged() && checker.record.FindFirstRead(attempt.ID.Round) != nil
	if isReleased && len(revealedSets) == 0 {
		checker.addAttemptViolation(CheckSecrecy, attempt.ID, "a version was released, but no trustee revealed shares")
	}
	if len(revealedSets) > 1 {
		checker.addAttemptViolation(CheckSum, attempt.ID, "shares of %d survivor sets were revealed for one charge", len(revealedSets))
	}
	for index := range attempt.Clients {
		client := &attempt.Clients[index]
		if client.AdmissionTime == 0 {
			continue
		}
		isSelfMaskRevealed := slices.ContainsFunc(revealedSets,
			func(survived []bool) bool { return hasSurvived(survived, client.RosterIndex) })
		hasSecretEdge := slices.ContainsFunc(client.Neighbors, func(neighbor uint16) bool {
			return !slices.ContainsFunc(revealedSets, func(survived []bool) bool {
				return hasSurvived(survived, client.RosterIndex) != hasSurvived(survived, neighbor)
			})
		})
		if isSelfMaskRevealed && !hasSecretEdge {
			checker.addAttemptViolation(CheckSecrecy, attempt.ID, "the revealed shares cover every mask of client %d/%d",
				client.Hospital, client.Index)
		}
		// A client outside the sum has had its edges to survivors revealed, so its self mask must stay secret.
		if isReleased && !attempt.AreSurvivorsUnread && len(revealedSets) > 0 && isSelfMaskRevealed != client.IsSurvivor {
			checker.addAttemptViolation(
				CheckSecrecy, attempt.ID, "client %d/%d: its listing as a survivor is %t, but the reveal of its self mask is %t",
				client.Hospital, client.Index, client.IsSurvivor, isSelfMaskRevealed,
			)
		}
	}
}
