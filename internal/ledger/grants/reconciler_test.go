package grants_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/grants"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	owner = "researcher/alice"
	// A study costs 0.1, so the personal project has room for three.
	ceilingShare = 0.35
)

var (
	layout = sharding.Layout{ShardCount: 1, DecisionGroupCount: 2}
	policy = &pomonav1.Policy{Name: "standard", Order: 8, CapacityUnits: 10 * accounting.UnitsPerRDP, MaxAllowanceShare: ceilingShare}
)

// group is a state machine with its log. The first archivedCount entries are archived, because a result has been delivered.
type group struct {
	machine       statestore.StateMachine
	log           [][]byte
	archivedCount int
}

// ledger implements [grants.Groups] on a network that loses and delays commands and results.
type ledger struct {
	mutex      sync.Mutex
	random     *rand.Rand
	lossRate   float64
	now        time.Time
	groups     map[sharding.GroupID]*group
	delayed    []func()
	reconciler *grants.Reconciler
}

func (ledger *ledger) ReadMajorityTime(context.Context) (time.Time, error) { return ledger.now, nil }

func newLedger(seed uint64) *ledger {
	created := &ledger{random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0), groups: map[sharding.GroupID]*group{}}
	created.reconciler = &grants.Reconciler{
		Groups: created, MergePolicies: func(policies []*pomonav1.Policy) []*pomonav1.Policy { return policies },
	}
	for _, id := range []sharding.GroupID{sharding.Catalog, sharding.MakeDecisionGroupID(0), sharding.MakeDecisionGroupID(1)} {
		created.replayLog(id, nil)
	}
	creation := &statev1.CatalogCommand_CreatePolicy{CreatePolicy: &statev1.CreatePolicy{Policy: policy}}
	testutil.Must(created.ProposeToCatalog(context.Background(), &statev1.CatalogCommand{Operation: creation}))
	return created
}

// replayLog also reopens the result from its store.
func (ledger *ledger) replayLog(id sharding.GroupID, log [][]byte) {
	store := statestore.MemoryStore{}
	open := func() statestore.StateMachine {
		if id == sharding.Catalog {
			return testutil.Must(catalog.Open(store))
		}
		return testutil.Must(decision.Open(id.GetIndex(), store))
	}
	machine := open()
	for _, command := range log {
		machine.Apply(command)
	}
	machine.Flush()
	ledger.groups[id] = &group{open(), slices.Clip(log), len(log)}
}

func callGroup[Result interface {
	proto.Message
	GetError() *pomonav1.Error
}](ledger *ledger, id sharding.GroupID, request proto.Message, isQuery bool, result Result) (Result, error) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	target, encoded, errLost := ledger.groups[id], statestore.Marshal(request), apierror.New(apierror.Unavailable, "lost")
	run := func() []byte {
		if isQuery {
			return target.machine.Query(encoded)
		}
		target.log = append(target.log, encoded)
		return target.machine.Apply(encoded)
	}
	if ledger.random.Float64() < ledger.lossRate {
		ledger.delayed = append(ledger.delayed, func() { run() })
		return result, errLost
	}
	encodedResult := run()
	if ledger.random.Float64() < ledger.lossRate {
		return result, errLost
	}
	// A decision group's queries do not wait for the archive.
	if !isQuery || id == sharding.Catalog {
		target.archivedCount = len(target.log)
	}
	if err := proto.Unmarshal(encodedResult, result); err != nil {
		return result, err
	}
	return result, apierror.FromDetail(result.GetError())
}

func (*ledger) GetLayout() sharding.Layout { return layout }

func (*ledger) FindStudyGroup(_ context.Context, name string) (sharding.GroupID, error) {
	return layout.HashName(name), nil
}

func (ledger *ledger) ProposeToCatalog(_ context.Context, command *statev1.CatalogCommand) (*statev1.CatalogResult, error) {
	return callGroup(ledger, sharding.Catalog, command, false, &statev1.CatalogResult{})
}

func (ledger *ledger) QueryCatalog(_ context.Context, query *statev1.CatalogQuery) (*statev1.CatalogResult, error) {
	return callGroup(ledger, sharding.Catalog, query, true, &statev1.CatalogResult{})
}

func (ledger *ledger) ProposeDecision(_ context.Context, id sharding.GroupID, command *statev1.DecisionCommand) (*statev1.DecisionResult, error) {
	return callGroup(ledger, id, command, false, &statev1.DecisionResult{})
}

func (ledger *ledger) QueryDecisions(_ context.Context, id sharding.GroupID, query *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
	return callGroup(ledger, id, query, true, &statev1.DecisionResult{})
}

// createStudy takes the steps of the service. Without hasGrant, it takes those of cluster version 3.
func (ledger *ledger) createStudy(name string, hasGrant bool) {
	spec := testutil.Must(studyspec.New(&pomonav1.StudySpec{
		Name: name, Tensors: []*pomonav1.TensorSpec{{Name: "weights", Shape: []uint64{4}}}, InitialWeightsSha256: make([]byte, sha256.Size),
		RoundCount: 1, ClipNorm: 1, NoiseMultiplier: 2, MaxAllowanceShare: 1, MaxCohortSize: 10, ClientCount: 10,
		Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1},
	}))
	create := &statev1.CreateStudy{Name: name, Spec: spec.Encoded, Owner: owner, RoundCount: 1, RetainedVersionCount: 1, CeilingShares: []float64{ceilingShare}}
	if hasGrant {
		grant, err := ledger.reconciler.RequestGrant(context.Background(), &statev1.GrantRequest{
			Id: ledger.random.Uint64(), Study: name, Owner: owner, Units: spec.ComputeGrantUnits([]*pomonav1.Policy{policy}, nil),
		})
		if err != nil {
			return
		}
		create.Grant = grants.CopyGrant(grant)
	}
	_, _ = ledger.ProposeDecision(context.Background(), layout.HashName(name),
		&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_CreateStudy{CreateStudy: create}})
}

func (ledger *ledger) stopStudy(name string) {
	stop := &statev1.SetStudyState{Study: name, State: pomonav1.StudyState_STUDY_STATE_STOPPED}
	_, _ = ledger.ProposeDecision(context.Background(), layout.HashName(name),
		&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_SetStudyState{SetStudyState: stop}})
}

// restoreGroups cuts each log anywhere after its archived part, or anywhere after the policy if a part of the archive is missing.
func (ledger *ledger) restoreGroups(isArchiveComplete bool) {
	ledger.delayed = nil
	for _, id := range []sharding.GroupID{sharding.Catalog, sharding.MakeDecisionGroupID(0), sharding.MakeDecisionGroupID(1)} {
		log, minCount := ledger.groups[id].log, ledger.groups[id].archivedCount
		if !isArchiveComplete {
			minCount = min(minCount, 1)
		}
		ledger.replayLog(id, log[:minCount+ledger.random.IntN(len(log)-minCount+1)])
	}
}

// readState returns the open studies that have not ended, and the catalog's projects and open grants.
func (ledger *ledger) readState() (live []*statev1.OpenStudy, projects *statev1.ProjectResult) {
	for index := range uint32(layout.DecisionGroupCount) {
		var result statev1.DecisionResult
		query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ListOpenStudies{ListOpenStudies: &statev1.ListOpenStudies{}}}
		_ = proto.Unmarshal(ledger.groups[sharding.MakeDecisionGroupID(index)].machine.Query(statestore.Marshal(query)), &result)
		live = append(live, slices.DeleteFunc(result.GrantResult.OpenStudies, (*statev1.OpenStudy).GetHasEnded)...)
	}
	var result statev1.CatalogResult
	query := &statev1.CatalogQuery{Operation: &statev1.CatalogQuery_ListProjects{ListProjects: &statev1.ListProjects{}}}
	_ = proto.Unmarshal(ledger.groups[sharding.Catalog].machine.Query(statestore.Marshal(query)), &result)
	return live, result.Project
}

// checkCopies requires that the catalog covers whatever a study may still charge.
func (ledger *ledger) checkCopies(t *testing.T) (liveCount, grantCount int) {
	t.Helper()
	live, projects := ledger.readState()
	for _, study := range live {
		if !slices.ContainsFunc(projects.Grants, func(grant *pomonav1.Grant) bool {
			return grant.Id == study.Grant.GetId() && accounting.CoversUnits(grant.Units, study.Grant.GetUnits()) &&
				(study.Grant.GetIsQueued() || grant.State == pomonav1.GrantState_GRANT_STATE_ACTIVE)
		}) {
			t.Fatalf("no grant of %v covers study {%v}", projects.Grants, study)
		}
	}
	return len(live), len(projects.Grants)
}

// converge ends the faults, and requires that exactly the live studies then have grants.
func (ledger *ledger) converge(t *testing.T) (liveCount int) {
	t.Helper()
	ledger.lossRate, ledger.now = 0, ledger.now.Add(time.Hour)
	// A grant that was abandoned before its study was adopted is closed only in a second pass.
	_ = ledger.reconciler.Reconcile(t.Context())
	testutil.RequireNoError(t, ledger.reconciler.Reconcile(t.Context()))
	liveCount, grantCount := ledger.checkCopies(t)
	if liveCount != grantCount {
		t.Fatalf("%d studies are live, and %d grants are open", liveCount, grantCount)
	}
	return liveCount
}

// runFaults calls checkState after each random step.
func (ledger *ledger) runFaults(checkState func()) {
	// The pool unlocks a study's cost in about 30 s.
	pacing := &statev1.UpdatePolicy{Name: policy.Name, UnlockPerYear: new(1e5), Caller: &statev1.Caller{TimeUnixNs: ledger.now.UnixNano()}}
	testutil.Must(ledger.ProposeToCatalog(context.Background(), &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_UpdatePolicy{UpdatePolicy: pacing}}))
	ledger.lossRate = 0.2
	for step := range 120 {
		switch name := fmt.Sprint("study-", step/8+ledger.random.IntN(3)); ledger.random.IntN(10) {
		case 0, 1, 2:
			ledger.createStudy(name, true)
		case 3, 4:
			ledger.stopStudy(fmt.Sprint("study-", ledger.random.IntN(step/8+3)))
		case 5, 6:
			ledger.now = ledger.now.Add(20 * time.Second)
			_ = ledger.reconciler.Reconcile(context.Background())
		case 7, 8:
			// A delayed command stays in the list, and so may arrive several times.
			if len(ledger.delayed) > 0 {
				ledger.delayed[ledger.random.IntN(len(ledger.delayed))]()
			}
		case 9:
			if ledger.random.IntN(3) == 0 {
				ledger.restoreGroups(true)
			}
		}
		checkState()
	}
}

func TestCatalogCoversEveryStudyUnderFaults(t *testing.T) {
	for seed := range uint64(100) {
		ledger := newLedger(seed)
		ledger.runFaults(func() {
			if _, grantCount := ledger.checkCopies(t); grantCount > 3 {
				t.Fatalf("seed %d: %d grants are open, expected at most 3", seed, grantCount)
			}
		})
		ledger.converge(t)
	}
}

func TestGrantsConvergeAfterAnIncompleteArchive(t *testing.T) {
	for seed := range uint64(50) {
		ledger := newLedger(seed)
		ledger.runFaults(func() {})
		ledger.restoreGroups(false)
		ledger.converge(t)
	}
}

func TestExistingStudiesAreAdoptedBeyondTheShare(t *testing.T) {
	ledger := newLedger(1)
	for number := range 5 {
		ledger.createStudy(fmt.Sprint("study-", number), false)
	}
	ledger.stopStudy("study-0")
	ledger.lossRate = 0.5
	for range 3 {
		_ = ledger.reconciler.Reconcile(t.Context())
	}
	ledger.converge(t)
	for _, deliver := range ledger.delayed {
		deliver()
	}
	ledger.createStudy("refused", true)
	if liveCount := ledger.converge(t); liveCount != 4 {
		t.Errorf("%d studies are live, expected the 4 adopted ones", liveCount)
	}
	if _, projects := ledger.readState(); len(projects.Projects) != 1 || projects.Projects[0].Name != owner || projects.Projects[0].RemainingUnits[0] != 0 {
		t.Errorf("projects are %v, expected a personal one with nothing left", projects.Projects)
	}
}

func TestClosedGrantReturnsWithoutATimeout(t *testing.T) {
	ledger := newLedger(1)
	ledger.createStudy("study", true)
	ledger.stopStudy("study")
	_, projects := ledger.readState()
	closing := &statev1.DecisionCommand_CloseGrant{CloseGrant: &statev1.CloseGrant{Study: "study", Id: projects.Grants[0].Id}}
	testutil.Must(ledger.ProposeDecision(t.Context(), layout.HashName("study"), &statev1.DecisionCommand{Operation: closing}))
	testutil.RequireNoError(t, ledger.reconciler.Reconcile(t.Context()))
	if _, grantCount := ledger.checkCopies(t); grantCount != 0 {
		t.Errorf("%d grants are open, expected none", grantCount)
	}
}

func TestNoGrantPrecedesTheAdoptionOfExistingStudies(t *testing.T) {
	for seed := range uint64(50) {
		ledger := newLedger(seed)
		for number := range 3 {
			ledger.createStudy(fmt.Sprint("old-", number), false)
		}
		ledger.lossRate = 0.1 * float64(seed%4)
		for range 5 {
			ledger.createStudy("refused", true)
		}
		if liveCount := ledger.converge(t); liveCount != 3 {
			t.Fatalf("seed %d: %d studies are live, expected the 3 that fill the project's share", seed, liveCount)
		}
	}
}

func TestAdoptionIsCheckedOnlyOnce(t *testing.T) {
	ledger := newLedger(1)
	request := func(id uint64) error {
		_, err := ledger.reconciler.RequestGrant(t.Context(), &statev1.GrantRequest{Id: id, Study: fmt.Sprint("study-", id), Owner: owner})
		return err
	}
	ledger.reconciler.Groups = &decisionOutage{ledger}
	if err := request(1); apierror.GetReason(err) != apierror.Unavailable {
		t.Fatalf("the first request returned %v while the decision groups were down, expected UNAVAILABLE", err)
	}
	ledger.reconciler.Groups = ledger
	testutil.RequireNoError(t, request(1))
	ledger.restoreGroups(true)
	ledger.reconciler.Groups = &decisionOutage{ledger}
	testutil.RequireNoError(t, request(2))
}

// decisionOutage answers no query of a decision group.
type decisionOutage struct{ *ledger }

func (*decisionOutage) QueryDecisions(context.Context, sharding.GroupID, *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
	return nil, apierror.New(apierror.Unavailable, "down")
}
