package blobstore

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/apierror"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/route"
	"github.com/pomona-consortium/pomona/internal/testutil"
	"github.com/pomona-consortium/pomona/internal/transport"
)

var testGroup = route.MakeDecisionGroupID(0)

// cluster is the three voters of testGroup, on mutual TLS and the real disk. It implements [Placements].
type cluster struct {
	stores  []*Store
	servers []*transport.Server
}

func (cluster *cluster) GetPlacement() *statev1.Placement {
	return &statev1.Placement{Groups: []*statev1.GroupPlacement{{GroupId: uint32(testGroup), Voters: []uint64{1, 2, 3}}}}
}

func (cluster *cluster) FindNode(nodeID uint64) (*pomonav1.LedgerNode, bool) {
	return &pomonav1.LedgerNode{Address: cluster.servers[nodeID-1].GetAddress()}, true
}

func startCluster(t *testing.T) *cluster {
	started, deployment := &cluster{}, identitytest.NewDeployment(t, identity.DeploymentOptions{})
	for _, nodeID := range started.GetPlacement().Groups[0].Voters {
		local := identitytest.IssueIdentity(t, deployment, fmt.Sprint("ledger/", nodeID))
		store := testutil.Must(Open(Options{NodeID: nodeID, Directory: t.TempDir(), Dialer: transport.NewDialer(local, nil), Placements: started}))
		t.Cleanup(func() { testutil.RequireNoError(t, store.Close()) })
		server := testutil.Must(transport.Listen("127.0.0.1:0", transport.ServerOptions{Identity: local, Handler: store, Permissions: transport.Permissions{Path: {identity.RoleLedger}}}))
		t.Cleanup(server.Close)
		go server.Serve(t.Context()) //nolint:errcheck // A server that fails makes the calls to it fail.
		started.stores, started.servers = append(started.stores, store), append(started.servers, server)
	}
	return started
}

func TestWriteNeedsAMajorityAndReadSkipsACorruptCopy(t *testing.T) {
	cluster := startCluster(t)
	store := cluster.stores[0]
	var batch Batch
	reference := FormatReference(batch.AddBlob([]byte("weights")))
	cluster.servers[2].Close()
	testutil.RequireNoError(t, store.WriteBatch(t.Context(), testGroup, &batch))
	testutil.Must(store.values.file.WriteAt([]byte("corrupt"), headerBytes))
	if value, err := store.readValue(t.Context(), testGroup, reference); string(value) != "weights" {
		t.Errorf("value is %q, %v; expected the peer's intact copy", value, err)
	}

	cluster.servers[1].Close()
	_, err := store.readValue(t.Context(), testGroup, reference)
	testutil.RequireErrorText(t, err, "the copy of node 1 is corrupt")
	testutil.RequireErrorText(t, store.WriteBatch(t.Context(), testGroup, &batch), "2 of the 3 voters")
}

func TestEachNodeResolvesEveryReference(t *testing.T) {
	makeResult := func(encode func([]byte) []byte) *statev1.DecisionResult {
		return &statev1.DecisionResult{
			Model: &pomonav1.GetModelResponse{Weights: encode([]byte("weights")), OptimizerState: encode([]byte("moments")), Survivors: []string{string(encode([]byte("a/1\nb/2")))}},
			CommittedRound: &pomonav1.GetCommittedRoundResponse{SealedSum: &pomonav1.SealedSum{
				MaskedSum: encode(make([]byte, 1<<20)), UnmaskingRecord: encode([]byte("record")),
				Packages: []*pomonav1.TrusteePackage{{Package: encode([]byte("shares"))}, {Package: encode(nil)}},
			}},
		}
	}
	expected := makeResult(func(value []byte) []byte { return value })
	expected.Model.Survivors = []string{"a/1", "b/2"}
	var batch Batch
	unresolved := makeResult(func(value []byte) []byte { return FormatReference(batch.AddBlob(value)) })

	cluster := startCluster(t)
	testutil.RequireNoError(t, cluster.stores[0].WriteBatch(t.Context(), testGroup, &batch))
	for _, store := range cluster.stores {
		result := proto.CloneOf(unresolved)
		testutil.RequireNoError(t, store.ResolveReferences(t.Context(), testGroup, result))
		if !proto.Equal(result, expected) {
			t.Errorf("the result of node %d differs from the written values", store.NodeID)
		}
	}
}

func TestCollectionDeletesOnlyOldUnreferencedValues(t *testing.T) {
	var batch Batch
	var references [][]byte
	addBlob := func() *statev1.Blob {
		blob := batch.AddBlob(fmt.Append(nil, len(references)))
		references = append(references, FormatReference(blob))
		return blob
	}
	study := &statev1.StudyRecord{
		// The definition keeps this reference after version 0 is deleted, so it must not retain the value.
		Definition:     &statev1.CreateStudy{InitialWeights: addBlob()},
		OptimizerState: addBlob(),
		Models:         []*statev1.ModelRecord{{Weights: addBlob(), Survivors: addBlob()}},
		CommittedRound: &statev1.RoundCommit{MaskedSum: addBlob(), UnmaskingRecord: addBlob(), Survivors: addBlob(), Packages: []*statev1.StagedPackage{{Package: addBlob()}}},
	}
	cluster := startCluster(t)
	cluster.servers[2].Close() // The write then waits for both other nodes.
	testutil.RequireNoError(t, cluster.stores[0].WriteBatch(t.Context(), testGroup, &batch))

	for _, testCase := range []struct {
		cutoffOffset         time.Duration
		queryErr             error
		expectedDeletedCount int
	}{{-time.Hour, nil, 0}, {time.Hour, errors.New("no leader"), 0}, {time.Hour, nil, 1}} {
		queryGroup := func(context.Context, route.GroupID, *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
			return ListReferences([]*statev1.StudyRecord{study, {}}), testCase.queryErr
		}
		for _, store := range cluster.stores {
			if err := store.collectGarbage(t.Context(), route.Layout{DecisionGroupCount: 1}, queryGroup, time.Now().Add(testCase.cutoffOffset)); !errors.Is(err, testCase.queryErr) {
				t.Errorf("%+v: the collection's error is %v", testCase, err)
			}
		}
		for index, reference := range references {
			_, err := cluster.stores[0].readValue(t.Context(), testGroup, reference)
			if isDeleted := apierror.GetReason(err) == apierror.Unavailable; isDeleted != (index < testCase.expectedDeletedCount) {
				t.Errorf("%+v: the error of reading value %d is %v", testCase, index, err)
			}
		}
	}
}
