package decision

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
)

const (
	escrowShardCount    = 2
	escrowSlotCount     = 3
	escrowCapacityUnits = 20
)

// escrowSystem connects a decision group and budget shards by a network that
// delays, reorders, duplicates and loses messages. It keeps its own account of
// each patient from the commits that succeeded.
type escrowSystem struct {
	t     *rapid.T
	group *testGroup
	// Each shard has a replica that restarts and one that never does.
	shards, steadyShards [escrowShardCount]*budget.Shard
	stores, steadyStores [escrowShardCount]statestore.MemoryStore
	// messages holds everything that was ever sent. Any can arrive at any time.
	messages         []func()
	transactionCount int
	chargedUnits     map[patient.Index]uint64
}

func newEscrowSystem(t *rapid.T) *escrowSystem {
	system := &escrowSystem{t: t, group: newTestGroup(t), chargedUnits: map[patient.Index]uint64{}}
	for shard := range uint32(escrowShardCount) {
		system.stores[shard], system.steadyStores[shard] = statestore.MemoryStore{}, statestore.MemoryStore{}
		system.shards[shard] = system.openShard(shard, system.stores[shard])
		system.steadyShards[shard] = system.openShard(shard, system.steadyStores[shard])
		for slot := range byte(escrowSlotCount) {
			system.applyToShard(shard,
				&statev1.Enroll{Policy: &pomonav1.Policy{CapacityUnits: escrowCapacityUnits}, TokenDigests: makeDigest(slot)})
		}
	}
	return system
}

func makeDigest(slot byte) []byte { return slices.Repeat([]byte{slot}, patient.DigestSize) }

func (system *escrowSystem) openShard(shard uint32, store statestore.Store) *budget.Shard {
	opened, err := budget.Open(shard, store)
	if err != nil {
		system.t.Fatal(err)
	}
	return opened
}

func (system *escrowSystem) applyToShard(shard uint32, operation proto.Message) *statev1.ShardResult {
	command := statestoretest.MarshalOperation(&statev1.ShardCommand{}, operation)
	result := system.shards[shard].Apply(command)
	if !slices.Equal(result, system.steadyShards[shard].Apply(command)) {
		system.t.Fatalf("the replicas of shard %d answer %v differently", shard, operation)
	}
	return mustUnmarshal(system.t, result, &statev1.ShardResult{})
}

// send queues a message, and usually delivers it at once as well.
func (system *escrowSystem) send(deliver func()) {
	system.messages = append(system.messages, deliver)
	if rapid.IntRange(0, 3).Draw(system.t, "delay") < 3 {
		deliver()
	}
}

func (system *escrowSystem) startTransaction(t *rapid.T) {
	system.transactionCount++
	open, named := makeOpenTransaction(fmt.Sprint(system.transactionCount))
	reservedUnits := rapid.Uint64Range(1, 12).Draw(t, "reservedUnits")
	actualUnits := rapid.Uint64Range(1, reservedUnits).Draw(t, "actualUnits")
	open.CostUnits = []uint64{reservedUnits}
	sequence := system.group.mustApply(open).Reservation.Sequence

	for shard := range uint32(escrowShardCount) {
		indexes := rapid.SliceOfN(rapid.Uint32Range(patient.MakeIndex(shard, 0), patient.MakeIndex(shard, escrowSlotCount-1)), 1, 3).Draw(t,
			"indexes")
		system.send(func() {
			answer := system.applyToShard(shard,
				&statev1.Reserve{Id: &statev1.HoldID{Sequence: sequence}, CostUnits: open.CostUnits, PatientSet: makeSet(indexes...)})
			if answer.Error == nil {
				system.send(func() {
					system.group.apply(
						&statev1.Admit{
							Subject:  named,
							Admitted: []*statev1.ShardPatients{{Shard: shard, PatientSet: answer.AdmittedPatientSet}},
						},
					)
				})
			}
		})
	}
	system.send(func() {
		if result := system.group.apply(&statev1.Admit{Subject: named, Final: true}); result.Error == nil {
			system.sendCommit(named, result.Reservation, actualUnits)
		}
	})
	system.messages = append(system.messages, func() { system.group.apply(&statev1.Abort{Subject: named}) })
}

func (system *escrowSystem) sendCommit(named *statev1.Subject, reservation *statev1.Reservation, actualUnits uint64) {
	var charged, uncharged []patient.Index
	for _, answer := range reservation.Admitted {
		for _, index := range patient.OpenPackedSet(answer.PatientSet).Unpack().ToArray() {
			if rapid.IntRange(0, 3).Draw(system.t, "dropout") == 3 {
				uncharged = append(uncharged, index)
			} else {
				charged = append(charged, index)
			}
		}
	}
	commit := &statev1.Commit{
		Subject:             named,
		RequestDigest:       fmt.Append(nil, len(system.messages)),
		CostUnits:           []uint64{actualUnits},
		UnchargedPatientSet: makeSet(uncharged...),
	}
	isAcknowledged := false
	system.send(func() {
		if system.group.apply(commit).Error == nil && !isAcknowledged {
			isAcknowledged = true
			for _, index := range charged {
				system.chargedUnits[index] += actualUnits
			}
		}
	})
}

func (system *escrowSystem) deliverSettlement(shard uint32, settle *statev1.Settle) *statev1.ConfirmSettlement {
	result := system.applyToShard(shard, settle)
	if result.Error != nil {
		system.t.Fatalf("shard %d rejected %v: %v", shard, settle, result.Error)
	}
	return &statev1.ConfirmSettlement{Cursors: []*statev1.ShardCursor{{Shard: shard, Cursor: result.Cursor}}}
}

// checkBalances checks the escrow invariant, and that a read reports exactly
// the acknowledged charges. It returns the number of holds on patients.
func (system *escrowSystem) checkBalances() (holdCount int) {
	for shard := range uint32(escrowShardCount) {
		for slot := range byte(escrowSlotCount) {
			query := statestoretest.MarshalOperation(&statev1.ShardQuery{}, &statev1.GetBalance{TokenDigest: makeDigest(slot)})
			balance := mustUnmarshal(system.t, system.shards[shard].Query(query), &statev1.ShardResult{}).Balance
			committedUnits := escrowCapacityUnits - balance.RemainingUnits
			for _, held := range balance.Holds {
				resolution := system.group.query(&statev1.ResolveHolds{PatientIndex: balance.PatientIndex, Sequences: []uint64{held.Id.Sequence}}).Resolutions[0]
				if resolution.State == statev1.HoldState_HOLD_STATE_SETTLED {
					system.t.Fatalf("patient %#x has hold %v, which no decision will end", balance.PatientIndex, held)
				}
				committedUnits += resolution.ChargedUnits - held.HeldUnits
				holdCount++
			}
			chargedUnits := system.chargedUnits[balance.PatientIndex]
			if chargedUnits > escrowCapacityUnits || balance.RemainingUnits > escrowCapacityUnits-chargedUnits ||
				committedUnits != chargedUnits {
				system.t.Fatalf("patient %#x was charged %d of %d units, and reads %d committed in %v",
					balance.PatientIndex, chargedUnits, escrowCapacityUnits, committedUnits, balance)
			}
		}
	}
	return holdCount
}

func TestEscrowInvariantHoldsUnderAnyDeliveryOrder(t *testing.T) {
	shards := rapid.Uint32Range(0, escrowShardCount-1)
	rapid.Check(t, func(t *rapid.T) {
		system := newEscrowSystem(t)
		t.Repeat(map[string]func(*rapid.T){
			"start transaction": system.startTransaction,
			"deliver old message": func(t *rapid.T) {
				if len(system.messages) > 0 {
					system.messages[len(system.messages)-1-rapid.IntRange(0, len(system.messages)-1).Draw(t, "age")]()
				}
			},
			"send settlement": func(t *rapid.T) {
				shard := shards.Draw(t, "shard")
				if settle := system.group.GetSettlement(shard, 0); settle != nil {
					system.send(func() {
						confirmation := system.deliverSettlement(shard, settle)
						system.send(func() { system.group.mustApply(confirmation) })
					})
				}
			},
			"advance clock": func(t *rapid.T) {
				system.group.mustApply(
					&statev1.AdvanceClock{NowMs: system.group.GetNowMs() + rapid.Uint64Range(0, 1000).Draw(t, "elapsedMs")})
			},
			"restart shard": func(t *rapid.T) {
				shard := shards.Draw(t, "shard")
				system.shards[shard].Flush()
				system.shards[shard] = system.openShard(shard, system.stores[shard])
			},
			"": func(*rapid.T) { system.checkBalances() },
		})

		// After expiry and settlement, no delayed message may leave a hold behind.
		system.group.mustApply(&statev1.AdvanceClock{NowMs: 1 << 40})
		for shard := range uint32(escrowShardCount) {
			if settle := system.group.GetSettlement(shard, 0); settle != nil {
				system.group.mustApply(system.deliverSettlement(shard, settle))
			}
		}
		for _, deliver := range system.messages {
			deliver()
		}
		if holdCount := system.checkBalances(); holdCount != 0 || system.group.getStatistics().Statistics.UnsettledDecisionCount != 0 {
			t.Fatalf("%d holds and %d queued decisions remain", holdCount, system.group.getStatistics().Statistics.UnsettledDecisionCount)
		}
		for shard := range escrowShardCount {
			system.shards[shard].Flush()
			system.steadyShards[shard].Flush()
			if !reflect.DeepEqual(system.stores[shard], system.steadyStores[shard]) {
				t.Fatalf("the replicas of shard %d store different states", shard)
			}
		}
	})
}
