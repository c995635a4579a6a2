package replay_test

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/replay"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/machines"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	studyName     = "sepsis"
	capacityUnits = 1_000_000
	// shareUnits is unarchivedBillionths of capacityUnits.
	unarchivedBillionths, shareUnits = 1_000_000, 1000
	roundUnits                       = 5000
	patientsPerShard                 = 3
)

var (
	layout     = sharding.Layout{ShardCount: 2, DecisionGroupCount: 1}
	decisionID = sharding.MakeDecisionGroupID(0)
	shardIDs   = []sharding.GroupID{sharding.MakeShardID(0), sharding.MakeShardID(1)}
	policy     = &pomonav1.Policy{Name: "standard", Order: 2, CapacityUnits: capacityUnits}
)

// reporter is the part of testing.T and rapid.T that the fixture uses.
type reporter interface {
	testutil.T
	Fatalf(format string, arguments ...any)
}

// cut is the length of each group's archived log.
type cut map[sharding.GroupID]int

// testLedger runs the state machines without Raft, and keeps their logs as the archive stores them.
type testLedger struct {
	t reporter
	// snapshots precede logs.
	snapshots map[sharding.GroupID]statestore.MemoryStore
	machines  map[sharding.GroupID]*versioned.Machine
	logs      map[sharding.GroupID][][]byte
	// archivedVersions are the models that the archive has beside the log.
	archivedVersions map[uint64]bool
	// laterSnapshot is nil unless takeLaterSnapshot was called.
	laterSnapshot statestore.MemoryStore
	// replaysDecisionsFirst reverses the order in which the logs are read.
	replaysDecisionsFirst bool
	lastID                uint64
	// shardEndUnixMs is for a restore's plan. Every attempt opens at time 0.
	shardEndUnixMs int64
}

func openLedger(t reporter, stores map[sharding.GroupID]statestore.Store) *testLedger {
	ledger := &testLedger{
		t: t, snapshots: map[sharding.GroupID]statestore.MemoryStore{}, machines: map[sharding.GroupID]*versioned.Machine{},
		logs: map[sharding.GroupID][][]byte{}, archivedVersions: map[uint64]bool{},
	}
	for _, id := range layout.ListGroups() {
		store, isRestored := stores[id].(statestore.MemoryStore)
		if !isRestored {
			store = statestore.MemoryStore{}
			versioned.WriteVersion(store, clusterversion.Current)
		}
		ledger.snapshots[id] = store.Clone()
		ledger.machines[id] = testutil.Must(machines.Open(id, store, func(err error) { panic(err) }))
	}
	return ledger
}

// newLedger has a policy, patientsPerShard patients on each shard, and a study that retains two versions.
func newLedger(t reporter) *testLedger { return newLedgerWithStudy(t, nil, 1000) }

func newLedgerWithStudy(t reporter, spec []byte, roundCount uint64) *testLedger {
	ledger := openLedger(t, nil)
	ledger.applyToCatalog(&statev1.CreatePolicy{Policy: policy})
	for shard := range uint32(layout.ShardCount) {
		for slot := range uint32(patientsPerShard) {
			ledger.applyToShard(shard, &statev1.Enroll{Policy: policy, TokenDigests: makeDigest(shard, slot)})
		}
	}
	weights := makeWeights(0)
	hash := sha256.Sum256(weights)
	ledger.decide(&statev1.CreateStudy{
		Name: studyName, Spec: spec, RoundCount: roundCount, RetainedVersionCount: 2, Load: 1, InitialWeightsSha256: hash[:],
		InitialWeights: ledger.stageBlob(weights, statev1.BlobKind_BLOB_KIND_UNSPECIFIED),
	})
	return ledger
}

// makeDigest returns a digest that maps to shard.
func makeDigest(shard, slot uint32) []byte {
	for nonce := 0; ; nonce++ {
		hash := sha256.Sum256(fmt.Append(nil, shard, "/", slot, "/", nonce))
		if digest := patient.Digest(hash[:]); digest.GetShard(layout.ShardCount) == shard {
			return digest[:]
		}
	}
}

func makeWeights(version uint64) []byte        { return fmt.Appendf(nil, "weights %04d", version) }
func makeOptimizerState(version uint64) []byte { return fmt.Appendf(nil, "optimizer %04d", version) }

type result interface {
	proto.Message
	GetError() *pomonav1.Error
}

func decodeResult[Result result](t reporter, operation proto.Message, encoded []byte, answer Result) Result {
	t.Helper()
	if err := proto.Unmarshal(encoded, answer); err != nil || answer.GetError() != nil {
		t.Fatalf("%T returned %v, %v", operation, answer.GetError(), err)
	}
	return answer
}

func (ledger *testLedger) applyOperation(id sharding.GroupID, envelope, operation proto.Message) []byte {
	command := statestoretest.MarshalOperation(envelope, operation)
	archived := command
	if id == decisionID {
		archived, _ = decision.OmitLargeValues(command)
	}
	ledger.logs[id] = append(ledger.logs[id], archived)
	return ledger.machines[id].Apply(command)
}

func (ledger *testLedger) applyToCatalog(operation proto.Message) *statev1.CatalogResult {
	return decodeResult(ledger.t, operation, ledger.applyOperation(sharding.Catalog, &statev1.CatalogCommand{}, operation), &statev1.CatalogResult{})
}

func (ledger *testLedger) applyToShard(shard uint32, operation proto.Message) *statev1.ShardResult {
	return decodeResult(ledger.t, operation, ledger.applyOperation(shardIDs[shard], &statev1.ShardCommand{}, operation), &statev1.ShardResult{})
}

func (ledger *testLedger) decide(operation proto.Message) *statev1.DecisionResult {
	return decodeResult(ledger.t, operation, ledger.applyOperation(decisionID, &statev1.DecisionCommand{}, operation), &statev1.DecisionResult{})
}

func (ledger *testLedger) queryDecisions(operation proto.Message) *statev1.DecisionResult {
	query := statestoretest.MarshalOperation(&statev1.DecisionQuery{}, operation)
	return decodeResult(ledger.t, operation, ledger.machines[decisionID].Query(query), &statev1.DecisionResult{})
}

func (ledger *testLedger) getStudy() *pomonav1.Study {
	return ledger.queryDecisions(&pomonav1.GetStudyRequest{Study: studyName}).Studies[0]
}

func (ledger *testLedger) getBalance(shard, slot uint32) *statev1.Balance {
	operation := &statev1.GetBalance{TokenDigest: makeDigest(shard, slot), IncludeStatement: true}
	query := statestoretest.MarshalOperation(&statev1.ShardQuery{}, operation)
	return decodeResult(ledger.t, operation, ledger.machines[shardIDs[shard]].Query(query), &statev1.ShardResult{}).Balance
}

func (ledger *testLedger) getUsedUnits(shard, slot uint32) uint64 {
	return capacityUnits - ledger.getBalance(shard, slot).RemainingUnits
}

func (ledger *testLedger) newID() uint64 {
	ledger.lastID++
	return ledger.lastID
}

func (ledger *testLedger) stageBlob(value []byte, kind statev1.BlobKind) *statev1.Blob {
	blob, commands := decision.SplitBlob(ledger.newID(), value)
	for _, command := range commands {
		command.GetStageChunk().Kind = kind
		ledger.decide(command)
	}
	return blob
}

// transaction is a round or a direct transaction on every shard's patient in slot 0.
type transaction struct {
	subject     *statev1.Subject
	reservation *statev1.Reservation
	admitted    []*statev1.ShardPatients
}

func (ledger *testLedger) openTransaction(costUnits uint64) *transaction {
	id := &pomonav1.TransactionID{Key: fmt.Sprint("key-", ledger.newID())}
	answer := ledger.decide(&statev1.OpenTransaction{
		Id: id, CostUnits: []uint64{costUnits}, Shards: []uint32{0, 1}, TimeoutMs: 1000, Actor: "hospital/north/admin",
	})
	return &transaction{subject: decision.MakeTransactionSubject(id), reservation: answer.Reservation}
}

func (ledger *testLedger) openAttempt() *transaction {
	ledger.decide(&statev1.RenewLease{AggregatorName: "aggregator", Request: &statev1.LeaseRenewal{Incarnation: 1}})
	answer := ledger.decide(&statev1.OpenAttempt{
		Request:   &statev1.AttemptOpening{Study: studyName, Incarnation: 1, RequestId: ledger.newID()},
		CostUnits: []uint64{roundUnits}, Shards: []uint32{0, 1}, TimeoutMs: 1000,
	})
	return &transaction{subject: decision.MakeAttemptSubject(answer.OpenedAttempt.Attempt), reservation: answer.Reservation}
}

func (ledger *testLedger) createHolds(opened *transaction) {
	for shard := range uint32(layout.ShardCount) {
		answer := ledger.applyToShard(shard, &statev1.Reserve{
			Id: &statev1.HoldID{Sequence: opened.reservation.Sequence}, CostUnits: opened.reservation.CostUnits,
			PatientSet: patient.EncodeSet(patient.NewSet(patient.MakeIndex(shard, 0))), Study: opened.subject.GetAttempt().GetStudy(),
		})
		opened.admitted = append(opened.admitted, &statev1.ShardPatients{Shard: shard, PatientSet: answer.AdmittedPatientSet})
	}
}

func (ledger *testLedger) reserveBudget(opened *transaction) {
	ledger.createHolds(opened)
	ledger.decide(&statev1.Admit{Subject: opened.subject, Admitted: opened.admitted, Final: true})
}

func (ledger *testLedger) commitTransaction(reserved *transaction, costUnits uint64) {
	commit := &statev1.Commit{Subject: reserved.subject, CostUnits: []uint64{costUnits}}
	if reserved.subject.GetAttempt() != nil {
		commit.Round = &statev1.RoundCommit{
			MaskedSum: ledger.stageBlob([]byte("masked sum"), statev1.BlobKind_BLOB_KIND_SEALED_SUM),
			Survivors: ledger.stageBlob([]byte("north/a"), statev1.BlobKind_BLOB_KIND_UNSPECIFIED),
		}
	}
	ledger.decide(commit)
}

func (ledger *testLedger) releaseModel(committed *transaction) {
	attempt := committed.subject.GetAttempt()
	hash := sha256.Sum256(makeWeights(attempt.Round))
	ledger.decide(&statev1.ReleaseModel{
		Attempt: attempt, WeightsSha256: hash[:], Weights: ledger.stageBlob(makeWeights(attempt.Round), statev1.BlobKind_BLOB_KIND_MODEL),
		OptimizerState: ledger.stageBlob(makeOptimizerState(attempt.Round), statev1.BlobKind_BLOB_KIND_MODEL),
	})
}

// settleHolds delivers the shard's decisions, and confirms them.
func (ledger *testLedger) settleHolds(shard uint32) {
	for _, settlement := range ledger.queryDecisions(&statev1.GetSettlements{Cursors: []*statev1.ShardCursor{{Shard: shard}}}).Settlements {
		cursor := ledger.applyToShard(shard, settlement.Settle).Cursor
		ledger.decide(&statev1.ConfirmSettlement{Cursors: []*statev1.ShardCursor{{Shard: shard, Cursor: cursor}}})
	}
}

func (ledger *testLedger) runRound() {
	round := ledger.openAttempt()
	ledger.reserveBudget(round)
	ledger.commitTransaction(round, roundUnits)
	ledger.releaseModel(round)
	ledger.settleHolds(0)
	ledger.settleHolds(1)
}

func (ledger *testLedger) getCut() cut {
	lengths := cut{}
	for id, log := range ledger.logs {
		lengths[id] = len(log)
	}
	return lengths
}

// replaceEnd returns a copy of lengths in which id ends where it does in other.
func (lengths cut) replaceEnd(id sharding.GroupID, other cut) cut {
	replaced := maps.Clone(lengths)
	replaced[id] = other[id]
	return replaced
}

// cutSource is the [replay.Source] of a ledger's logs up to a cut.
type cutSource struct {
	*testLedger
	lengths cut
}

func (source cutSource) OpenSnapshot(_ context.Context, id sharding.GroupID) (statestore.Store, error) {
	if id == decisionID && source.laterSnapshot != nil {
		return source.laterSnapshot.Clone(), nil
	}
	return source.snapshots[id].Clone(), nil
}

func (source cutSource) ReadLogs(_ context.Context, ids []sharding.GroupID, apply func(sharding.GroupID, [][]byte) error) error {
	if ids = slices.Clone(ids); source.replaysDecisionsFirst {
		slices.Reverse(ids)
	}
	for _, id := range ids {
		if id == decisionID && source.laterSnapshot != nil {
			continue
		}
		for position := range source.lengths[id] {
			if err := apply(id, source.logs[id][position:position+1]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (source cutSource) ReplayEarlierLog(_ context.Context, id sharding.GroupID, open func(statestore.Store) error, apply func([][]byte) error) error {
	return cmp.Or(open(source.snapshots[id].Clone()), apply(source.logs[id][:source.lengths[id]]))
}

// takeLaterSnapshot gives the decision group a second snapshot, at the end of its log.
func (ledger *testLedger) takeLaterSnapshot() {
	ledger.laterSnapshot = ledger.snapshots[decisionID].Clone()
	machine := testutil.Must(machines.Open(decisionID, ledger.laterSnapshot, func(err error) { panic(err) }))
	for _, command := range ledger.logs[decisionID] {
		machine.Apply(command)
	}
	machine.Flush()
}

// ReadModel returns other weights for a version that is false in archivedVersions.
func (source cutSource) ReadModel(_ context.Context, _ string, version uint64) (weights, optimizerState []byte, err error) {
	switch isIntact, isArchived := source.archivedVersions[version]; {
	case isIntact:
		return makeWeights(version), makeOptimizerState(version), nil
	case isArchived:
		return makeWeights(version + 1), makeOptimizerState(version), nil
	}
	return nil, nil, nil
}

func (ledger *testLedger) restoreWithBound(lengths cut, bound replay.Bound) (*testLedger, replay.Summary) {
	ledger.t.Helper()
	replayed, err := replay.Replay(context.Background(), cutSource{ledger, lengths}, layout, 1)
	if err != nil {
		ledger.t.Fatalf("replay %v: %v", lengths, err)
	}
	restored, err := replayed.Restore(context.Background(), replay.Plan{
		RestoreID: fmt.Sprint("restore-", ledger.newID()), UnarchivedBillionths: unarchivedBillionths, Secret: make([]byte, 32), Bound: bound,
		EarliestShardEndUnixMs: ledger.shardEndUnixMs,
	})
	if err != nil {
		ledger.t.Fatalf("restore %v: %v", lengths, err)
	}
	next := openLedger(ledger.t, restored.Stores)
	next.lastID = ledger.lastID
	return next, restored.Summary
}

func (ledger *testLedger) restore(lengths cut) (*testLedger, replay.Summary) {
	ledger.t.Helper()
	return ledger.restoreWithBound(lengths, replay.Bound{})
}
