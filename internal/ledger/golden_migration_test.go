package ledger_test

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// storedLedger is a [coordinator.Environment] with the groups of a released data directory, in memory.
type storedLedger struct {
	t        *testing.T
	mutex    sync.Mutex // guards machines
	machines map[sharding.GroupID]statestore.StateMachine
}

// openStoredLedger replays the logs of the directory in the zip file at path, and brings every group to version 4.
func openStoredLedger(t *testing.T, path string) *storedLedger {
	archive, directory := testutil.Must(zip.OpenReader(path)), t.TempDir()
	testutil.RequireNoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
	stored := &storedLedger{t: t, machines: map[sharding.GroupID]statestore.StateMachine{}}
	queryDirectory(t, directory, 0, func(id sharding.GroupID, reader statestore.Reader) {
		store := statestore.MemoryStore{}
		reader.Scan(nil, nil, func(key, value []byte) bool {
			store.Set(key, value)
			return true
		})
		stored.machines[id] = testutil.Must(ledger.OpenStateMachine(id, store))
		stored.machines[id].Apply(statestore.Marshal(&statev1.VersionCommand{EnterVersion: clusterversion.Fourth}))
	})
	return stored
}

func (*storedLedger) GetTime() time.Time { return time.Time{} }

func (stored *storedLedger) RunCalls(_ context.Context, calls []router.Call) {
	stored.mutex.Lock()
	defer stored.mutex.Unlock()
	for index, call := range calls {
		execute := stored.machines[call.GroupID].Apply
		if call.IsQuery {
			execute = stored.machines[call.GroupID].Query
		}
		testutil.RequireNoError(stored.t, proto.Unmarshal(execute(statestore.Marshal(call.Request)), call.Result))
		calls[index].Err = apierror.FromDetail(call.Result.GetError())
	}
}

func (stored *storedLedger) queryShard(query *statev1.ShardQuery) *statev1.ShardResult {
	result := &statev1.ShardResult{}
	stored.RunCalls(stored.t.Context(), []router.Call{{GroupID: sharding.MakeShardID(0), IsQuery: true, Request: query, Result: result}})
	return result
}

func (stored *storedLedger) listRemainingUnits() []uint64 {
	query := &statev1.ShardQuery{Operation: &statev1.ShardQuery_ListBudgets{ListBudgets: &pomonav1.ListBudgetsRequest{}}}
	return stored.queryShard(query).Budgets.RemainingUnits
}

func (stored *storedLedger) listReviews() *pomonav1.ListPriorSpendReviewsResponse {
	operation := &statev1.ShardQuery_ListPriorSpendReviews{ListPriorSpendReviews: &pomonav1.ListPriorSpendReviewsRequest{}}
	return stored.queryShard(&statev1.ShardQuery{Operation: operation}).PriorSpendReviews
}

// In each directory, hospital-0 stated 7 units for the last patient. Those of versions 2 and 3 also have
// recordPersonHistory, whose merged persons are overspent. Version 3 counted 50 units too few for them.
func TestReleasedDataDirectoryMigrates(t *testing.T) {
	t.Parallel()
	for name, keptPositions := range map[string][]int{
		"release-1.zip": nil, "release-1-killed.zip": nil, "release-2-killed.zip": {100, 110}, "release-3-killed.zip": {100, 110},
	} {
		t.Run(name, func(t *testing.T) {
			stored, tokens := openStoredLedger(t, filepath.Join("testdata", name)), makeTokens(0, patientCount+1)
			protocol := coordinator.NewProtocol(stored, sharding.Layout{ShardCount: 1, DecisionGroupCount: 1})
			getPriorSpend := func(position int) *pomonav1.PersonPriorSpend {
				digest := tokens[position].GetDigest()
				return testutil.Must(protocol.GetPriorSpend(t.Context(), &statev1.ShardPatient{TokenDigest: digest[:]}))
			}
			expectedUnits := slices.Clone(stored.listRemainingUnits())
			testutil.Must(protocol.MigratePriorSpend(t.Context(), 0))
			checkEqual(t, "isFinished", testutil.Must(protocol.MigratePriorSpend(t.Context(), 0)), true)
			checkEqual(t, "remaining_units", stored.listRemainingUnits(), expectedUnits)
			statedUnits := map[int]uint64{patientCount: 7}
			for _, position := range keptPositions {
				statedUnits[position], statedUnits[position+1] = 100+100+30+50, 100+100+30+50
				statedUnits[position+2], statedUnits[position+3] = capacityUnits+9, capacityUnits+9
			}
			for position := range tokens {
				checkEqual(t, fmt.Sprint("total_units of patient ", position), getPriorSpend(position).TotalUnits, statedUnits[position])
			}
			// One hospital stated values for both tokens of each listed person.
			reviews := stored.listReviews()
			checkEqual(t, "counts", []uint32{reviews.UnboundedCount, reviews.MayRepeatCount, reviews.UnmigratedCount},
				[]uint32{0, uint32(len(keptPositions)), 0})

			// The raise is added to a value of version 1, until the operator voids that.
			last := getPriorSpend(patientCount)
			importValue := func(units uint64) {
				testutil.Must(protocol.EnrollTokens(t.Context(), coordinator.Enrollment{
					Hospital: "hospital-0", Policy: last.Policy, Tokens: tokens[patientCount:], PriorSpendUnits: []uint64{units},
				}))
			}
			importValue(9)
			listed := stored.listReviews().Persons
			checkEqual(t, "persons to review", len(listed), max(1, len(keptPositions)))
			for _, person := range listed {
				position := slices.IndexFunc(person.Entries, func(entry *pomonav1.PriorSpendEntry) bool { return entry.Units == 50 || entry.Units == 7 })
				corrected := testutil.Must(protocol.CorrectPriorSpend(t.Context(), &statev1.CorrectPriorSpend{
					Patient: &statev1.ShardPatient{PatientIndex: person.PatientIndex}, EntryId: person.Entries[position].Id,
				}))
				checkEqual(t, "corrected total_units", corrected.TotalUnits, person.TotalUnits-person.Entries[position].Units)
			}
			importValue(7)
			expectedUnits[last.PatientIndex] -= 9 - 7
			checkEqual(t, "remaining_units after the corrections", stored.listRemainingUnits(), expectedUnits)
			checkEqual(t, "persons to review after the corrections", len(stored.listReviews().Persons), 0)
		})
	}
}

func TestOnlyPatientsOfTheFirstReleaseAwaitARestatement(t *testing.T) {
	t.Parallel()
	for name, expectedCount := range map[string]uint32{
		"release-1.zip": patientCount + 1, "release-2-killed.zip": 0, "release-3-killed.zip": 0, "release-4-killed.zip": 0,
	} {
		t.Run(name, func(t *testing.T) {
			stored := openStoredLedger(t, filepath.Join("testdata", name))
			expectedUnits := slices.Clone(stored.listRemainingUnits())
			stored.machines[sharding.MakeShardID(0)].Apply(statestore.Marshal(&statev1.VersionCommand{EnterVersion: clusterversion.Fifth}))
			protocol := coordinator.NewProtocol(stored, sharding.Layout{ShardCount: 1, DecisionGroupCount: 1})
			checkEqual(t, "is_finished", testutil.Must(protocol.MoveUnrestatedDuplicates(t.Context(), 0)), true)
			checkEqual(t, "unrestated_count", stored.listReviews().UnrestatedCount, expectedCount)
			testutil.RequireNoError(t, protocol.ConfirmPriorSpend(t.Context(), &statev1.ConfirmPriorSpend{All: true}))
			checkEqual(t, "remaining_units after the confirmation", stored.listRemainingUnits(), expectedUnits)
		})
	}
}
