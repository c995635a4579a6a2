package decision

import (
	"fmt"
	"strings"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// Another try of the transaction is opened, or also committed, between the coordinator's search and its opening.
func TestOpeningFindsATransactionThatFollowedItsSearch(t *testing.T) {
	for _, key := range []string{"key", strings.Repeat("ab", patient.TokenSize)} {
		for _, testCase := range []struct{ isCommitted, isRestarted bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
			group := newFourthVersionGroup(t)
			group.mustApply(&statev1.SetSaltKey{Key: make([]byte, SaltKeySize)})
			group.mustApply(&statev1.GrantSequences{SequenceCount: 8, ShardCount: 2})
			other, otherSubject := makeGrantedOpen("other", 0)
			group.mustApply(other)
			group.mustApply(&statev1.Commit{Subject: otherSubject})

			first, named := makeGrantedOpen(key, 1)
			retry, _ := makeGrantedOpen(key, 2)
			var found bool
			if retry.Granted.SearchedRecordCount, found = group.SearchTransaction(retry.Id); found ||
				!group.isKnownToBeNew(named, retry.Granted.SearchedRecordCount) {
				t.Fatalf("%+v: a new transaction is found, or needs a second search", testCase)
			}
			expected := group.mustApply(first).Outcome.State
			if testCase.isCommitted {
				expected = group.mustApply(&statev1.Commit{Subject: named}).Outcome.State
			}
			if testCase.isRestarted {
				group.Flush()
				group.Group = testutil.Must(Open(group.id, group.store))
			}
			if result := group.mustApply(retry); result.Outcome.State != expected || result.Reservation.GetSequence() == 2 {
				t.Errorf("key of %d bytes, %+v: result is {%v}, expected the first try in state %v", len(key), testCase, result, expected)
			}
		}
	}
}

func TestQueueFindsItsDecisionsAtAnyLength(t *testing.T) {
	var queue shardQueue
	checkQueue := func(description string) {
		for sequence := range queue.getEnd() + 1 {
			if found, expected := queue.findDecision(sequence) != nil, sequence >= queue.cursor && sequence < queue.getEnd(); found != expected {
				t.Fatalf("%s: sequence %d is found: %v, expected %v", description, sequence, found, expected)
			}
		}
	}
	for _, length := range []uint64{3, maxScannedLength, 2 * maxScannedLength, maxScannedLength / 2, 5, maxScannedLength + 1, 0} {
		for uint64(len(queue.decisions)) < length {
			decision := &statev1.ShardDecision{Sequence: queue.getEnd()}
			if decision.Sequence%100 == 1 {
				decision.AbortedBitmap = []byte{1}
			}
			queue.addDecision(decision)
		}
		queue.advanceCursor(queue.getEnd() - length)
		checkQueue(fmt.Sprint("length ", length))
	}
}
