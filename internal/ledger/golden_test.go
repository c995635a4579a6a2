package ledger_test

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/cachefile"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var goldenName = flag.String("write-golden", "", "write a ledger data directory to the new file testdata/NAME.zip")

// An archive is a data directory, with the deployment ID and the answers that the writing release gave.
const (
	deploymentFileName = "deployment-id"
	answerDirectory    = "answers"
	goldenStudy        = "study"
	// goldenRoundCount is enough for a shard to fold a study's recent charges into totals.
	goldenRoundCount = 34
)

type goldenQuery struct {
	name          string
	group         sharding.GroupID
	query, result proto.Message
}

func listGoldenQueries(t *testing.T) (queries []goldenQuery) {
	add := func(name string, group sharding.GroupID, query, result proto.Message, queryJSON string) {
		testutil.RequireNoError(t, protojson.Unmarshal([]byte(queryJSON), query))
		queries = append(queries, goldenQuery{name, group, query, result})
	}
	for name, query := range map[string]string{"placement": `{"get_placement": {}}`, "policies": `{"list_policies": {}}`} {
		add(name, sharding.Catalog, &statev1.CatalogQuery{}, &statev1.CatalogResult{}, query)
	}
	for name, query := range map[string]string{
		"shard":      `{"get_statistics": {}}`,
		"budgets":    `{"list_budgets": {"slot_count": 1000}}`,
		"enrollment": `{"get_enrollment": {"hospital": "hospital-0"}}`,
	} {
		add(name, sharding.MakeShardID(0), &statev1.ShardQuery{}, &statev1.ShardResult{}, query)
	}
	for _, position := range []int{0, 1, patientCount - 1, patientCount} {
		digest := makeTokens(position, 1)[0].GetDigest()
		query := &statev1.ShardQuery{
			Operation: &statev1.ShardQuery_GetBalance{GetBalance: &statev1.GetBalance{TokenDigest: digest[:], IncludeStatement: true}},
		}
		queries = append(queries, goldenQuery{fmt.Sprint("balance-", position), sharding.MakeShardID(0), query, &statev1.ShardResult{}})
	}
	for name, query := range map[string]string{
		"decisions":       `{"get_statistics": {}}`,
		"studies":         `{"list_studies": {}}`,
		"attempts":        `{"list_attempts": {"study": "study"}}`,
		"models":          `{"list_models": {"study": "study"}}`,
		"latest-model":    `{"get_model": {"study": "study", "include_optimizer_state": true, "include_survivors": true}}`,
		"committed-round": fmt.Sprintf(`{"get_committed_round": {"request": {"study": "study", "round": %d}}}`, goldenRoundCount+1),
		"audit":           `{"list_audit_records": {}}`,
	} {
		add(name, sharding.MakeDecisionGroupID(0), &statev1.DecisionQuery{}, &statev1.DecisionResult{}, query)
	}
	return queries
}

// queryDirectory answers the golden queries from a sole node's data directory. No
// clock runs, so no hold expires. A checkpointEntryCount of 1 also checkpoints every group. Each of visitStores receives
// every group's flushed key space.
func queryDirectory(
	t *testing.T, directory string, checkpointEntryCount uint64, visitStores ...func(sharding.GroupID, statestore.Reader),
) (_ []goldenQuery, keySpaces []byte) {
	var storesByGroup sync.Map
	host := testutil.Must(replication.Open(replication.Config{
		StorageConfig: replication.StorageConfig{
			DataDirectory: directory,
			NodeID:        1,
			DeploymentID:  string(testutil.Must(os.ReadFile(filepath.Join(directory, deploymentFileName)))),
		},
		Limits: replication.Limits{CheckpointEntryCount: checkpointEntryCount},
		Logger: slog.New(slog.DiscardHandler),
		GetOpenFunc: func(groupID uint32) statestore.OpenFunc {
			return func(store statestore.Store) (statestore.StateMachine, error) {
				storesByGroup.Store(groupID, store)
				return ledger.OpenStateMachine(sharding.GroupID(groupID), store)
			}
		},
		ResolveAddress:   func(uint64) (string, bool) { return "", false },
		Dial:             func(context.Context, uint64, string) (net.Conn, error) { return nil, errors.ErrUnsupported },
		AuthenticatePeer: func(*http.Request) (uint64, error) { return 0, errors.ErrUnsupported },
	}))
	defer func() { testutil.RequireNoError(t, host.Close()) }()
	for _, groupID := range testutil.Must(host.ListStoredGroups()) {
		testutil.RequireNoError(t, host.StartReplica(groupID, nil))
	}
	queries := listGoldenQueries(t)
	for _, golden := range queries {
		testutil.WaitUntil(t, "the group answers", func() bool {
			// GetStatus fails after a storage failure.
			status := testutil.Must(host.GetStatus(uint32(golden.group)))
			result, err := host.Query(t.Context(), uint32(golden.group), statestore.Marshal(golden.query))
			testutil.RequireNoError(t, proto.Unmarshal(result, golden.result))
			return err == nil && (checkpointEntryCount != 1 || status.CheckpointIndex == status.LastIndex)
		})
		if detail := golden.result.(interface{ GetError() *pomonav1.Error }).GetError(); detail != nil && checkpointEntryCount != 1 {
			t.Errorf("query %s returned %v", golden.name, detail)
		}
	}
	for _, groupID := range testutil.Must(host.ListStoredGroups()) {
		store, _ := storesByGroup.Load(groupID)
		// The group is idle, so nothing runs concurrently with the flush.
		testutil.RequireNoError(t, host.ReadLocal(groupID, func(machine statestore.StateMachine) {
			keySpaces = appendKeySpace(keySpaces, groupID, machine, store.(statestore.Store))
			for _, visitStore := range visitStores {
				visitStore(sharding.GroupID(groupID), store.(statestore.Store))
			}
		}))
	}
	return queries, keySpaces
}

func TestWriteGoldenDirectory(t *testing.T) {
	if *goldenName == "" {
		t.Skip("-write-golden is not set")
	}
	f := startFixture(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	directory := f.Configs[0].Server.DataDirectory
	configPath := filepath.Join(directory, "../../ledger-1.toml")
	f.recordPersonHistory(100)
	restoreID := f.restoreSoleNode(configPath)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, deploymentFileName),
		[]byte(f.Configs[0].Identity.GetManifest().DeploymentID.String()+"+restore_id="+restoreID), 0o600))
	request := newStudyRequest(goldenStudy, 10)
	request.Spec.RoundCount, request.Spec.NoiseMultiplier, request.Spec.RetainedVersionCount = 100, 20, 2
	stopRenewing := f.startStudy(request)
	for round := range uint64(goldenRoundCount - 1) {
		f.runRound(goldenStudy, round+1)
	}
	testutil.Must(f.hospital.WithdrawConsent(f.ctx, &pomonav1.WithdrawConsentRequest{Token: f.tokens[1][:]}))
	testutil.Must(f.operator.ReserveBudget(f.ctx, newReserveRequest("held", selectIndexes(f.indexes[0]))))
	testutil.Must(f.operator.ReserveBudget(f.ctx, newReserveRequest("committed", selectIndexes(f.indexes[:20]...))))

	// What precedes is in the checkpoints, and what follows is only in the logs.
	f.StopNodes(1)
	queryDirectory(t, directory, 1)
	killUnderLoad := f.startNodeProcess(configPath)
	f.recordPersonHistory(110)
	testutil.Must(f.operator.CreatePolicy(f.ctx, newPolicyRequest("second", 2*capacityUnits)))
	testutil.Must(
		f.hospital.EnrollPatients(
			f.ctx,
			&pomonav1.EnrollPatientsRequest{
				Policy:          "second",
				Tokens:          patient.JoinTokens(makeTokens(patientCount, 1)),
				PriorSpendUnits: []uint64{7},
			},
		),
	)
	testutil.Must(f.operator.CommitBudget(f.ctx, &pomonav1.CommitBudgetRequest{Key: "committed"}))
	f.runRound(goldenStudy, goldenRoundCount)
	attempt := f.openAttempt(goldenStudy, goldenRoundCount+1)
	f.reserveAttempt(attempt, f.indexes...)
	testutil.Must(f.aggregator.CommitAttempt(f.ctx, newCommitRequest(attempt, 10)))
	killUnderLoad()
	stopRenewing()

	testutil.RequireNoError(t, os.Mkdir(filepath.Join(directory, answerDirectory), 0o700))
	// Replaying a copy leaves the directory as the kill left it.
	replayedDirectory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(replayedDirectory, os.DirFS(directory)))
	queries, keySpaces := queryDirectory(t, replayedDirectory, 0)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, keySpaceFileName), keySpaces, 0o600))
	for _, golden := range queries {
		testutil.RequireNoError(t,
			os.WriteFile(filepath.Join(directory, answerDirectory, golden.name), statestore.Marshal(golden.result), 0o600))
	}
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	testutil.RequireNoError(t, errors.Join(writer.AddFS(os.DirFS(directory)), writer.Close(), os.MkdirAll("testdata", 0o755)))
	file := testutil.Must(os.OpenFile(filepath.Join("testdata", *goldenName+".zip"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))
	testutil.RequireNoError(t, errors.Join(getError(archive.WriteTo(file)), file.Close()))
}

func TestReleasedDataDirectoryOpens(t *testing.T) {
	t.Parallel()
	paths := testutil.Must(filepath.Glob("testdata/*.zip"))
	if len(paths) == 0 {
		t.Fatal("testdata has no archive")
	}
	for _, path := range paths {
		archive, directory := testutil.Must(zip.OpenReader(path)), t.TempDir()
		testutil.RequireNoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
		results := map[string]proto.Message{}
		duplicateCount := map[string]uint64{"release-2-killed.zip": 4, "release-3-killed.zip": 4, "release-4-killed.zip": 4}[filepath.Base(path)]
		queries, keySpaces := queryDirectory(t, directory, 0)
		// The first archive has only answers.
		if filepath.Base(path) != "release-1.zip" {
			expected := testutil.Must(os.ReadFile(filepath.Join(directory, keySpaceFileName)))
			checkEqual(t, path+": key spaces", string(keySpaces), string(expected))
		}
		for _, golden := range queries {
			expected := golden.result.ProtoReflect().New().Interface()
			testutil.RequireNoError(t,
				proto.Unmarshal(testutil.Must(os.ReadFile(filepath.Join(directory, answerDirectory, golden.name))), expected))
			if decisions, found := expected.(*statev1.DecisionResult); found && decisions.Statistics != nil {
				// The first release stored the lease's address, but did not return it.
				decisions.Statistics.AggregatorAddresses = []string{"127.0.0.1:1"}
			}
			if shard, found := expected.(*statev1.ShardResult); found && shard.Budgets != nil && shard.Budgets.WithdrawnPatientSet == nil {
				// The archive's release stored the withdrawal, but did not list it.
				shard.Budgets.WithdrawnPatientSet = golden.result.(*statev1.ShardResult).Budgets.GetWithdrawnPatientSet()
				checkEqual(t, "withdrawn patients", patient.OpenPackedSet(shard.Budgets.WithdrawnPatientSet).CountMembers(), 1)
			}
			if shard, found := expected.(*statev1.ShardResult); found && shard.Statistics != nil && filepath.Base(path) == "release-2-killed.zip" {
				// Version 2 also counted the duplicates of merges.
				shard.Statistics.PatientCount -= duplicateCount
			}
			if shard, found := expected.(*statev1.ShardResult); found && shard.EnrolledPatients != nil {
				// Earlier releases sent the same members without run containers.
				enrolled := testutil.Must(patient.DecodeSet(shard.EnrolledPatients.PatientSet))
				enrolled.RunOptimize()
				shard.EnrolledPatients.PatientSet = patient.EncodeSet(enrolled)
			}
			checkEqual(t, path+": "+golden.name, golden.result, expected)
			results[golden.name] = golden.result
		}
		// A renumbered field would change the stored answers too, so these values are literal.
		shard := results["shard"].(*statev1.ShardResult).Statistics
		checkEqual(t, "patient_count, and whether a hold exists",
			[]any{shard.GetPatientCount(), shard.GetHoldCount() > 0}, []any{patientCount + 1 - duplicateCount, true})
		checkEqual(t, "attempt count", len(results["attempts"].(*statev1.DecisionResult).Attempts.GetAttempts()), goldenRoundCount+1)
		checkEqual(t, "weights", results["latest-model"].(*statev1.DecisionResult).Model.GetWeights(), encodeWeights(10, goldenRoundCount))
		spec := testutil.Must(studyspec.Parse(results["studies"].(*statev1.DecisionResult).Studies[0].Spec))
		checkEqual(t, "noise_multiplier", spec.GetNoiseMultiplier(), 20)

		placement, policies := &statev1.PlacementCacheRecord{}, &statev1.PolicyCacheRecord{}
		testutil.RequireNoError(t, errors.Join(cachefile.Read(filepath.Join(directory, "placement.cache"), 1, placement),
			cachefile.Read(filepath.Join(directory, "policies.cache"), 1, policies)))
		checkEqual(t, "cached placement", placement.Placement, results["placement"].(*statev1.CatalogResult).Placement)
		checkEqual(t, "cached policies", policies.Policies, results["policies"].(*statev1.CatalogResult).Policies)
	}
}
