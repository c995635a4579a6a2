package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var errInjected = errors.New("injected failure")

// memoryLocation is an [objectstore.Store].
type memoryLocation struct {
	mutex   sync.Mutex
	objects map[string][]byte
	// isDown fails every call. losesWrites acknowledges a write without storing it.
	isDown, losesWrites bool
	// hiddenText, if set, is in the name of each object that is listed, but that a read does not find.
	hiddenText string
	readCount  int
}

func (location *memoryLocation) PutObject(_ context.Context, name string, data []byte) error {
	location.mutex.Lock()
	defer location.mutex.Unlock()
	if location.isDown {
		return errInjected
	} else if !location.losesWrites {
		location.objects[name] = data
	}
	return nil
}

func (location *memoryLocation) GetObject(_ context.Context, name string) ([]byte, error) {
	location.mutex.Lock()
	defer location.mutex.Unlock()
	if location.readCount++; location.isDown {
		return nil, errInjected
	} else if data, found := location.objects[name]; found && (location.hiddenText == "" || !strings.Contains(name, location.hiddenText)) {
		return data, nil
	}
	return nil, fs.ErrNotExist
}

func (location *memoryLocation) ListObjects(_ context.Context, collection string, namePattern *regexp.Regexp) (names []string, err error) {
	location.mutex.Lock()
	defer location.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(location.objects)) {
		if baseName, found := strings.CutPrefix(name, collection+"/"); found && namePattern.MatchString(baseName) {
			names = append(names, baseName)
		}
	}
	return names, nil
}

func (*memoryLocation) DeleteObject(context.Context, string) error {
	panic("the history deletes no objects")
}

// findName returns the name of the oldest object of a kind.
func (location *memoryLocation) findName(kind string) string {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(location.objects)), func(name string) bool { return !strings.Contains(name, "."+kind+".") })
	return slices.MinFunc(names, func(left, right string) int {
		return strings.Compare(left[len("history-XX"):], right[len("history-XX"):])
	})
}

// replica is a decision group with its store.
type replica struct {
	store statestore.MemoryStore
	group *decision.Group
}

func (replica *replica) restart() {
	if replica.group != nil {
		replica.group.Flush()
	}
	replica.group = testutil.Must(decision.Open(0, replica.store))
}

func decodeResult(encoded []byte) (*statev1.DecisionResult, error) {
	result := &statev1.DecisionResult{}
	if err := proto.Unmarshal(encoded, result); err != nil {
		panic(err)
	}
	return result, apierror.FromDetail(result.Error)
}

// twins are two decision groups that apply the same commands. Only sealing has a sealer.
type twins struct {
	t              testing.TB
	random         *rand.Rand
	plain, sealing replica
	locations      []*memoryLocation
	sealer         *Sealer
	reader         *Reader
	damagedCount   int
	// remainingCallCount, unless it is negative, counts down the sealer's calls to its crash.
	remainingCallCount int

	now           time.Time
	clockMs       uint64
	lastID        uint64
	transactions  []*pomonav1.TransactionID
	undecided     []*statev1.Subject
	pendingRounds map[string]*pomonav1.AttemptID
}

var (
	getKey = sync.OnceValue(func() *repository.Key {
		return testutil.Must(repository.ParseKey(testutil.Must(repository.GenerateKey())))
	})
	studies = []string{"heart", "sepsis"}
)

const (
	hotPatient, patientCount = 0, 300
	// widePatient is only in transactions that have too many patients to list.
	widePatient = 4000
)

func newTwins(t testing.TB, seed uint64, locationCount int, window Window) *twins {
	f := &twins{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), remainingCallCount: -1, now: time.UnixMilli(1.8e12),
		plain: replica{store: statestore.MemoryStore{}}, sealing: replica{store: statestore.MemoryStore{}}, pendingRounds: map[string]*pomonav1.AttemptID{},
	}
	for range locationCount {
		f.locations = append(f.locations, &memoryLocation{objects: map[string][]byte{}})
	}
	f.restart()
	f.sealer = &Sealer{
		Window:    window,
		OpenStore: func(context.Context) (Store, int) { return f.openStore(0), len(f.locations) },
		Query: func(_ context.Context, query *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
			if f.hasCrashed() {
				return nil, errInjected
			}
			return decodeResult(f.sealing.group.Query(statestore.Marshal(query)))
		},
		Propose: func(_ context.Context, command *statev1.DecisionCommand) error {
			if f.hasCrashed() {
				return errInjected
			}
			_, err := decodeResult(f.sealing.group.Apply(statestore.Marshal(command)))
			if f.random.IntN(4) == 0 {
				// A proposal can be applied twice.
				f.sealing.group.Apply(statestore.Marshal(command))
			}
			return err
		},
	}
	return f
}

func (f *twins) hasCrashed() bool {
	if f.remainingCallCount > 0 {
		f.remainingCallCount--
	}
	return f.remainingCallCount == 0
}

// restart also empties the reader's caches.
func (f *twins) restart() {
	f.plain.restart()
	f.sealing.restart()
	var mutex sync.Mutex
	f.reader = NewReader(f.openStore, func(uint32, *statev1.HistoryObject) {
		mutex.Lock()
		defer mutex.Unlock()
		f.damagedCount++
	})
}

func (f *twins) openStore(uint32) Store {
	store := Store{Key: getKey()}
	for number, location := range f.locations {
		store.Locations = append(store.Locations, archive.Location{Name: fmt.Sprint("location-", number), Store: location})
	}
	return store
}

func (f *twins) enterVersion(version uint32) {
	versioned.WriteVersion(f.plain.store, version)
	versioned.WriteVersion(f.sealing.store, version)
}

func (f *twins) setSaltKey() { f.apply(&statev1.SetSaltKey{Key: make([]byte, decision.SaltKeySize)}) }

// start brings both groups to the current version.
func (f *twins) start() *twins {
	f.enterVersion(clusterversion.Current)
	f.setSaltKey()
	f.createStudies()
	return f
}

func (f *twins) createStudies() {
	f.advanceClock(0)
	for _, name := range studies {
		f.apply(&statev1.CreateStudy{Name: name, RoundCount: 1 << 20, RetainedVersionCount: 1, Load: 1})
	}
}

// apply requires the same result of both groups.
func (f *twins) apply(operation proto.Message) *statev1.DecisionResult {
	f.t.Helper()
	command := statestoretest.MarshalOperation(&statev1.DecisionCommand{}, operation)
	expected, _ := decodeResult(f.plain.group.Apply(command))
	if actual, _ := decodeResult(f.sealing.group.Apply(command)); !proto.Equal(actual, expected) {
		f.t.Fatalf("the result of %v is %v, expected %v", operation, actual, expected)
	}
	return expected
}

func (f *twins) applyToSealing(operation proto.Message) (*statev1.DecisionResult, error) {
	return decodeResult(f.sealing.group.Apply(statestoretest.MarshalOperation(&statev1.DecisionCommand{}, operation)))
}

func (f *twins) advanceClock(stepMs uint64) {
	f.clockMs += stepMs
	f.apply(&statev1.AdvanceClock{NowMs: f.clockMs})
	f.apply(&statev1.RenewLease{AggregatorName: "aggregator", Request: &statev1.LeaseRenewal{Incarnation: 1}})
}

func (f *twins) drawBytes() []byte {
	f.lastID++
	return hashContent(fmt.Append(nil, f.lastID))
}

func (f *twins) makeOpening(key string) *statev1.OpenTransaction {
	f.now = f.now.Add(time.Millisecond)
	hospital := fmt.Sprint("hospital-", f.random.IntN(3))
	return &statev1.OpenTransaction{
		Id: &pomonav1.TransactionID{Hospital: hospital, Key: key}, RequestDigest: f.drawBytes(), CostUnits: []uint64{1e12, 0}, Shards: []uint32{0},
		TimeoutMs: 1000, WallTimeUnixMs: f.now.UnixMilli(), Actor: "hospital/" + hospital + "/admin",
	}
}

func (f *twins) reserveTransaction(open *statev1.OpenTransaction, patients *patient.Set) *statev1.Subject {
	named := decision.MakeTransactionSubject(open.Id)
	f.apply(open)
	f.apply(&statev1.Admit{Subject: named, Final: true, NamedCount: 9, Admitted: []*statev1.ShardPatients{{PatientSet: patient.EncodeSet(patients)}}})
	f.transactions = append(f.transactions, open.Id)
	return named
}

func (f *twins) reserveRandomTransaction() {
	open, patients := f.makeOpening(fmt.Sprint("key-", f.lastID)), patient.NewSet(1+f.random.Uint32N(patientCount))
	switch f.random.IntN(12) {
	case 0:
		open.Id.Key = fmt.Sprintf("%x", f.drawBytes())
	case 1:
		open.Actor = ""
	case 2:
		patients.AddRange(widePatient, widePatient+patient.MaxListedMemberCount+1)
	case 3:
		patients.AddRange(10, 30)
		patients.RunOptimize()
	case 4:
		patients.Clear()
	default:
		patients.AddMany([]patient.Index{hotPatient, 70_000 + f.random.Uint32N(200_000)})
	}
	f.undecided = append(f.undecided, f.reserveTransaction(open, patients))
}

// endRandomTransaction makes the order of decisions differ from that of the openings.
func (f *twins) endRandomTransaction() {
	if len(f.undecided) == 0 {
		return
	}
	index := f.random.IntN(len(f.undecided))
	named := f.undecided[index]
	switch f.undecided = slices.Delete(f.undecided, index, index+1); f.random.IntN(8) {
	case 0:
		f.apply(&statev1.Abort{Subject: named, Reason: "its owner released it", Actor: "operator/admin", WallTimeUnixMs: f.now.UnixMilli()})
	case 1:
		// It expires.
	default:
		f.apply(&statev1.Commit{Subject: named, RequestDigest: f.drawBytes()})
	}
}

// advanceStudy releases the study's charged round, or else runs an attempt up to its commit or its abort.
func (f *twins) advanceStudy(study string) (commit *statev1.Commit) {
	if attempt := f.pendingRounds[study]; attempt != nil {
		delete(f.pendingRounds, study)
		f.apply(&statev1.ReleaseModel{Attempt: attempt, WeightsSha256: f.drawBytes(), Evaluation: &pomonav1.Evaluation{Loss: f.random.Float64()}})
		return nil
	}
	f.lastID++
	opened := f.apply(&statev1.OpenAttempt{
		Request: &statev1.AttemptOpening{Study: study, Incarnation: 1, RequestId: f.lastID}, CostUnits: []uint64{10}, Shards: []uint32{0},
		TimeoutMs: 1000, WallTimeUnixMs: f.now.UnixMilli(),
	})
	if opened.Error != nil {
		f.t.Fatalf("open an attempt: %v", opened.Error)
	}
	named := decision.MakeAttemptSubject(opened.OpenedAttempt.Attempt)
	f.apply(&statev1.Admit{Subject: named, Final: true, Admitted: []*statev1.ShardPatients{{PatientSet: patient.EncodeSet(patient.NewSet(1))}}})
	if f.random.IntN(4) == 0 {
		f.apply(&statev1.Abort{Subject: named, Reason: "too few clients"})
		return nil
	}
	commit = &statev1.Commit{Subject: named, RequestDigest: f.drawBytes(), Round: &statev1.RoundCommit{}}
	f.pendingRounds[study] = f.apply(commit).Outcome.GetAttempt()
	return commit
}

func (f *twins) runRandomCommands(count int) {
	for range count {
		switch choice := f.random.IntN(40); {
		case choice == 0:
			f.undecided = nil
			f.advanceClock(1000)
		case choice < 7:
			f.advanceStudy(studies[choice%len(studies)])
		case choice < 24:
			f.reserveRandomTransaction()
		default:
			f.endRandomTransaction()
		}
	}
}

// confirmDecisions empties the queues of the shards.
func (f *twins) confirmDecisions() {
	for _, queue := range f.getState().Queues {
		f.apply(&statev1.ConfirmSettlement{Cursors: []*statev1.ShardCursor{{Shard: queue.Shard, Cursor: queue.EndPosition}}})
	}
}

// runSealer settles every decision, and runs steps until one has no work.
func (f *twins) runSealer() error {
	f.confirmDecisions()
	return f.runSealerSteps()
}

func (f *twins) runSealerSteps() error {
	for {
		if hasWorked, err := f.sealer.RunStep(f.t.Context(), f.now); !hasWorked {
			return err
		}
	}
}

func (f *twins) getState() *statev1.HistoryPage {
	result, _ := decodeResult(f.sealing.group.Query(statestore.Marshal(makeQuery(&statev1.ReadHistory{}))))
	return result.HistoryPage
}

func makeQuery(operation proto.Message) *statev1.DecisionQuery {
	query := &statev1.DecisionQuery{}
	if err := proto.Unmarshal(statestoretest.MarshalOperation(&statev1.DecisionQuery{}, operation), query); err != nil {
		panic(err)
	}
	query.FindsDroppedKey = true
	return query
}

func (f *twins) queryPlain(_ context.Context, query *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
	return decodeResult(f.plain.group.Query(statestore.Marshal(query)))
}

// querySealing completes results as the router does.
func (f *twins) querySealing(ctx context.Context, query *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
	result, err := decodeResult(f.sealing.group.Query(statestore.Marshal(query)))
	if result.Sealed != nil {
		err = f.reader.CompleteResult(ctx, 0, query, result, f.querySealing)
	}
	return result, err
}

func (f *twins) compareQuery(operation proto.Message) {
	f.t.Helper()
	expected, _ := f.queryPlain(f.t.Context(), makeQuery(operation))
	if actual, err := f.querySealing(f.t.Context(), makeQuery(operation)); !proto.Equal(actual, expected) {
		f.t.Fatalf("the answer to %T %v is %v (%v), expected %v", operation, operation, actual, err, expected)
	}
}

func listAccessLog(ctx context.Context, runQuery QueryFunc, query *statev1.ListAccessRecords) (*pomonav1.ListAccessRecordsResponse, error) {
	all := &pomonav1.ListAccessRecordsResponse{}
	for query = proto.CloneOf(query); ; {
		result, err := runQuery(ctx, makeQuery(query))
		all.Records = append(all.Records, result.GetAccessRecords().GetRecords()...)
		if query.Cursor = result.GetAccessRecords().GetNextCursor(); err != nil || len(query.Cursor) == 0 {
			return all, err
		}
	}
}

func (f *twins) compareAccessLog(query *statev1.ListAccessRecords) {
	f.t.Helper()
	expected := testutil.Must(listAccessLog(f.t.Context(), f.queryPlain, query))
	if actual, err := listAccessLog(f.t.Context(), f.querySealing, query); err != nil || !proto.Equal(actual, expected) {
		f.t.Fatalf("the access log for %v has %d records and the error %v, expected the other group's %d", query, len(actual.Records), err, len(expected.Records))
	}
}

// compareAnswers compares all records, and a sample of the lookups.
func (f *twins) compareAnswers() {
	f.t.Helper()
	state := f.getState()
	dropped := state.Sealed.GetDroppedPosition()
	for position := uint64(0); position <= state.RecordCount; position += decision.MaxListedRecordCount {
		f.compareQuery(&pomonav1.ListAuditRecordsRequest{FirstPosition: position, IncludeSalts: true})
	}
	f.compareQuery(&statev1.ListUnrestrictedRecords{Request: &pomonav1.ListAuditRecordsRequest{SkipRestricted: true, Limit: 20}})
	for _, position := range []uint64{1, max(dropped, 2) - 1, max(dropped, 1), dropped + 1, 1 + f.random.Uint64N(state.RecordCount)} {
		previous, _ := f.queryPlain(f.t.Context(), makeQuery(&pomonav1.ListAuditRecordsRequest{FirstPosition: position - 1, Limit: 1}))
		for _, hash := range [][]byte{hashContent(previous.AuditRecords.Records[0]), f.drawBytes()} {
			query := &pomonav1.ListAuditRecordsRequest{FirstPosition: position, Limit: 3, ExpectedPreviousSha256: hash, SkipRestricted: true}
			f.compareQuery(query)
			f.compareQuery(&statev1.ListUnrestrictedRecords{Request: query})
		}
	}

	f.compareAccessLog(&statev1.ListAccessRecords{})
	f.compareAccessLog(&statev1.ListAccessRecords{Cursor: decision.EncodeAccessCursor(state.Sealed.GetDroppedSequence())})
	f.compareAccessLog(&statev1.ListAccessRecords{AnyPatientIndexes: []uint32{20, 1 + f.random.Uint32N(patientCount)}})
	for _, index := range []patient.Index{hotPatient, widePatient, 1 + f.random.Uint32N(patientCount), 1 << 30} {
		f.compareAccessLog(&statev1.ListAccessRecords{PatientIndex: &index})
	}

	for _, study := range studies {
		described, _ := f.queryPlain(f.t.Context(), makeQuery(&pomonav1.GetStudyRequest{Study: study}))
		f.compareQuery(&pomonav1.ListAttemptsRequest{Study: study})
		for range 5 {
			round := f.random.Uint64N(described.Studies[0].CurrentRound + 1)
			f.compareQuery(&pomonav1.ListAttemptsRequest{Study: study, FirstRound: round, FirstAttempt: f.random.Uint32N(3), Limit: 1 + f.random.Uint32N(5)})
			f.compareQuery(&pomonav1.GetReceiptRequest{Study: study, Version: round})
		}
	}
	f.compareQuery(decision.MakeTransactionSubject(&pomonav1.TransactionID{Key: "unused"}))
	for range 25 {
		f.compareQuery(decision.MakeTransactionSubject(f.transactions[f.random.IntN(len(f.transactions))]))
	}
}
