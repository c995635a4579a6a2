package archiver_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore/s3test"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/machines"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	shardCount    = 2
	capacityUnits = 100 * uint64(accounting.UnitsPerRDP)
	// At order 8 these cost 1% and 0.01% of the capacity. The default share is 0.1%.
	largeCostMultiplier, smallCostMultiplier = 2, 20
)

// fixture is a ledger of real processes with the policy "standard".
type fixture struct {
	*localcluster.Cluster
	t                  *testing.T
	ctx                context.Context
	operator, hospital *ledgerclient.Client
	key                *repository.Key
}

func startFixture(t *testing.T, options localcluster.Options) *fixture {
	options.Topology = localcluster.Topology{
		ShardCount: shardCount, DecisionGroupCount: 1, HospitalCount: 4, AggregatorCount: localcluster.NoAggregators,
	}
	f := &fixture{Cluster: clustertest.Start(t, options), t: t, ctx: t.Context()}
	newClient := func(name string) *ledgerclient.Client {
		configuration := clustertest.LoadConfig(t, f.Cluster, name)
		client := ledgerclient.New(configuration.NewDialer(), configuration.LedgerAddresses)
		t.Cleanup(client.Close)
		return client
	}
	f.operator, f.hospital = newClient("admin"), newClient("hospital-0")
	f.key = testutil.Must(repository.ParseKey(testutil.Must(os.ReadFile(f.GetArchiveKeyPath()))))
	// An opt-out has a policy without allowance, under which every cost exceeds the share.
	for name, units := range map[string]uint64{"standard": capacityUnits, "opt-out": 0} {
		testutil.Must(f.operator.CreatePolicy(f.ctx, &pomonav1.CreatePolicyRequest{
			Name: name, Allowance: &pomonav1.CreatePolicyRequest_CapacityUnits{CapacityUnits: units}, Delta: 1e-6, Order: 8, MaxAllowanceShare: 1,
		}))
	}
	return f
}

func makeToken(number int) (token patient.Token) {
	binary.BigEndian.PutUint64(token[:], uint64(number+1))
	return token
}

func (f *fixture) enrollPatient(ctx context.Context, number int) error {
	token := makeToken(number)
	_, err := f.hospital.EnrollPatients(ctx, &pomonav1.EnrollPatientsRequest{Policy: "standard", Tokens: token[:]})
	return err
}

func (f *fixture) enrollPatients(start, end int) {
	f.t.Helper()
	for number := start; number < end; number++ {
		testutil.RequireNoError(f.t, f.enrollPatient(f.ctx, number))
	}
}

func (f *fixture) withdrawPatient(ctx context.Context, number int) error {
	token := makeToken(number)
	_, err := f.hospital.WithdrawConsent(ctx, &pomonav1.WithdrawConsentRequest{Token: token[:]})
	return err
}

func (f *fixture) reservePatient(ctx context.Context, key string, number int, mechanism *pomonav1.Mechanism) error {
	token := makeToken(number)
	_, err := f.hospital.ReserveBudget(ctx, &pomonav1.ReserveBudgetRequest{
		Key: key, Mechanism: mechanism, Patients: &pomonav1.PatientSelection{Form: &pomonav1.PatientSelection_Tokens{Tokens: token[:]}},
	})
	return err
}

// reserveInBatch is reservePatient as the only call of a batch.
func (f *fixture) reserveInBatch(key string, number int, mechanism *pomonav1.Mechanism) error {
	token := makeToken(number)
	call := &pomonav1.TransactionCall{Kind: &pomonav1.TransactionCall_Reserve{Reserve: &pomonav1.ReserveBudgetRequest{
		Key: key, Mechanism: mechanism, Patients: &pomonav1.PatientSelection{Form: &pomonav1.PatientSelection_Tokens{Tokens: token[:]}},
	}}}
	response := testutil.Must(f.hospital.BatchTransactions(f.ctx, &pomonav1.BatchTransactionsRequest{Calls: []*pomonav1.TransactionCall{call}}))
	return apierror.FromDetail(response.Results[0].GetError())
}

func (f *fixture) getBudget(number int) *pomonav1.GetBudgetResponse {
	token := makeToken(number)
	return testutil.Must(f.operator.GetBudget(f.ctx, &pomonav1.GetBudgetRequest{Token: token[:]}))
}

// newBriefContext ends the retries of a call that is expected to fail.
func (f *fixture) newBriefContext() context.Context {
	ctx, cancel := context.WithTimeout(f.ctx, 1500*time.Millisecond)
	f.t.Cleanup(cancel)
	return ctx
}

func (f *fixture) getReport() *health.Report {
	return health.NewReportWithoutTrustees(testutil.Must(f.operator.GetStatus(f.ctx, &pomonav1.GetStatusRequest{})))
}

func (f *fixture) waitForFailures(locationIndex int) (location health.ArchiveLocation) {
	f.t.Helper()
	testutil.WaitUntil(f.t, "every node reports the location's failure", func() bool {
		location = f.getReport().Archive.Locations[locationIndex]
		return len(location.FailedNodeIDs) == len(f.LedgerNodes)
	})
	return location
}

func (f *fixture) waitUntilCaughtUp() {
	f.t.Helper()
	testutil.WaitUntil(f.t, "every location works and has no lag", func() bool {
		status := f.getReport().Archive
		return status.IsComplete && !slices.ContainsFunc(status.Locations, func(location health.ArchiveLocation) bool {
			return location.Error != "" || location.LagMs > 0
		})
	})
}

func (f *fixture) killLedger() {
	for _, node := range f.LedgerNodes {
		testutil.RequireNoError(f.t, node.Kill())
	}
}

func (f *fixture) openArchive(locations ...string) archive.Archive {
	return archive.Archive{Key: f.key, Locations: testutil.Must(archive.OpenLocations(locations...))}
}

// replayedLedger has every group's state machine.
type replayedLedger map[uint32]statestore.StateMachine

// replayArchive opens each group's snapshot with this rank, from the newest, and applies the log after it.
func (f *fixture) replayArchive(snapshotRank int, locations ...string) replayedLedger {
	f.t.Helper()
	source, replayed, afterIndexes := f.openArchive(locations...), replayedLedger{}, map[uint32]uint64{}
	namesByGroup := testutil.Must(source.ListSnapshots(f.ctx))
	for _, id := range (sharding.Layout{ShardCount: shardCount, DecisionGroupCount: 1}).ListGroups() {
		snapshot := testutil.Must(source.ReadSnapshot(f.ctx, namesByGroup[uint32(id)][snapshotRank]))
		afterIndexes[uint32(id)] = snapshot.Index
		replayed[uint32(id)] = testutil.Must(machines.Open(id, source.OpenKeySpace(f.ctx, snapshot), func(err error) { panic(err) }))
	}
	testutil.Must(source.ReplayLog(f.ctx, afterIndexes, func(groupID uint32, entry archive.Entry) error {
		for _, command := range entry.Commands {
			replayed[groupID].Apply(command)
		}
		return nil
	}))
	return replayed
}

// getBalance returns nil for a patient who is not enrolled.
func (replayed replayedLedger) getBalance(number int) *statev1.Balance {
	digest, result := makeToken(number).GetDigest(), &statev1.ShardResult{}
	query := &statev1.ShardQuery{Operation: &statev1.ShardQuery_GetBalance{GetBalance: &statev1.GetBalance{TokenDigest: digest[:]}}}
	if err := proto.Unmarshal(replayed[uint32(sharding.MakeShardID(digest.GetShard(shardCount)))].Query(protocodec.MustMarshal(query)), result); err != nil {
		panic(err)
	}
	return result.Balance
}

func (replayed replayedLedger) checkEnrolled(t *testing.T, patientCount int) {
	t.Helper()
	for number := range patientCount {
		if replayed.getBalance(number) == nil {
			t.Errorf("the archive lacks the acknowledged enrollment of patient %d", number)
		}
	}
}

// mount is a directory whose path can be made to name an empty one instead.
type mount struct{ path, target, mountPoint string }

func newMount(t *testing.T) mount {
	result := mount{filepath.Join(t.TempDir(), "mount"), t.TempDir(), t.TempDir()}
	result.setMounted(t, true)
	return result
}

func (mount mount) setMounted(t *testing.T, isMounted bool) {
	target := mount.mountPoint
	if isMounted {
		target = mount.target
	}
	testutil.RequireNoError(t, errors.Join(os.Symlink(target, mount.path+".new"), os.Rename(mount.path+".new", mount.path)))
}

// faultyBucket is a location in an S3 server, behind a proxy.
type faultyBucket struct {
	location       string
	isHung, isFull atomic.Bool
	// hasSlowMarker delays the read with which a node first checks the location.
	hasSlowMarker atomic.Bool
	// A write of the object with the base name blockedName sets hasBlocked, and never ends.
	blockedName atomic.Pointer[string]
	hasBlocked  atomic.Bool
	// Unless maxObjectBytes is zero, a larger object is refused, and refusedNames has its base name.
	maxObjectBytes atomic.Int64
	refusedNames   sync.Map
}

func startFaultyBucket(t *testing.T) *faultyBucket {
	bucket := &faultyBucket{location: s3test.StartServer(t)}
	proxy := httputil.NewSingleHostReverseProxy(testutil.Must(url.Parse(os.Getenv("AWS_ENDPOINT_URL"))))
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for bucket.isHung.Load() && t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		if bucket.hasSlowMarker.Load() && request.Method == http.MethodGet && strings.Contains(request.URL.Path, "marker") {
			time.Sleep(1500 * time.Millisecond)
		}
		if name := bucket.blockedName.Load(); name != nil && request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, *name) {
			bucket.hasBlocked.Store(true)
			<-t.Context().Done()
		}
		maxBytes := bucket.maxObjectBytes.Load()
		if request.Method == http.MethodPut && (bucket.isFull.Load() || maxBytes > 0 && request.ContentLength > maxBytes) {
			bucket.refusedNames.Store(filepath.Base(request.URL.Path), true)
			writer.WriteHeader(http.StatusForbidden)
			fmt.Fprint(writer, "<Error><Code>QuotaExceeded</Code><Message>the bucket is full</Message></Error>")
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
	return bucket
}
