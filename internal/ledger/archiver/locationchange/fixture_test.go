package locationchange

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"path"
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
	"github.com/pomona-consortium/pomona/internal/archive/history"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore/faultstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const testGroupID = 7

var (
	testKey       = testutil.Must(repository.ParseKey(testutil.Must(repository.GenerateKey())))
	recordPattern = regexp.MustCompile(`^record\.`)
)

// memoryStore is an [objectstore.Store].
type memoryStore struct {
	mutex   sync.Mutex
	objects map[string][]byte
	// Either may be nil.
	beforeGet, beforeDelete func(name string)
}

func (store *memoryStore) PutObject(_ context.Context, name string, data []byte) error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.objects[name] = data
	return nil
}

func (store *memoryStore) GetObject(_ context.Context, name string) ([]byte, error) {
	if store.beforeGet != nil {
		store.beforeGet(name)
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if data, found := store.objects[name]; found {
		return data, nil
	}
	return nil, fs.ErrNotExist
}

func (store *memoryStore) ListObjects(_ context.Context, collection string, namePattern *regexp.Regexp) (names []string, err error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for name := range store.objects {
		if path.Dir(name) == collection && namePattern.MatchString(path.Base(name)) {
			names = append(names, path.Base(name))
		}
	}
	slices.Sort(names)
	return names, nil
}

func (store *memoryStore) DeleteObject(_ context.Context, name string) error {
	if store.beforeDelete != nil {
		store.beforeDelete(name)
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	delete(store.objects, name)
	return nil
}

// testLedger is a [Ledger] with the real placement's state machine. A call that waits runs the leader's steps itself.
type testLedger struct {
	Protocol
	t        *testing.T
	current  *statev1.Placement
	stores   map[string]*memoryStore
	injector *faultstore.Injector
	roots    []*statev1.HistoryObject
	// acknowledgedNames are the objects that a restore must find.
	acknowledgedNames []string
	// discoveries and publishedVersions save decryptions, which take most of a test's time.
	discoveries       map[string]archive.Discovery
	publishedVersions map[uint64]uint64
	// isKilled reports whether the leader's process has ended. afterCommit follows each commit. Either may be nil.
	isKilled    func() bool
	afterCommit func()
}

func newTestLedger(t *testing.T, names ...string) *testLedger {
	ledger := &testLedger{
		t: t, stores: map[string]*memoryStore{}, injector: &faultstore.Injector{},
		discoveries: map[string]archive.Discovery{}, publishedVersions: map[uint64]uint64{},
		current: &statev1.Placement{Version: 1, LedgerId: 1, ClusterVersion: clusterversion.Current},
	}
	ledger.Protocol = Protocol{Epoch: archive.Archive{Key: testKey}, Ledger: ledger, MinProgressInterval: time.Hour}
	if len(names) > 0 {
		testutil.RequireNoError(t, ledger.AddFirstLocations(t.Context(), ledger.current, &pomonav1.ArchiveSettings{}, names))
	}
	return ledger
}

// cloneLedger returns an independent copy without callbacks.
func (ledger *testLedger) cloneLedger(t *testing.T) *testLedger {
	cloned := newTestLedger(t)
	cloned.current, cloned.roots, cloned.acknowledgedNames = ledger.current, ledger.roots, slices.Clone(ledger.acknowledgedNames)
	cloned.discoveries = maps.Clone(ledger.discoveries)
	for name, store := range ledger.stores {
		cloned.getStore(name).objects = maps.Clone(store.objects)
	}
	return cloned
}

func (ledger *testLedger) getStore(name string) *memoryStore {
	if ledger.stores[name] == nil {
		ledger.stores[name] = &memoryStore{objects: map[string][]byte{}}
	}
	return ledger.stores[name]
}

// openDirectly returns the epoch in a location, without faults.
func (ledger *testLedger) openDirectly(name string) archive.Archive {
	return ledger.Epoch.SelectLocation(archive.Location{Name: name, Store: ledger.getStore(name)})
}

func (ledger *testLedger) checkAlive(ctx context.Context) error {
	if ledger.isKilled != nil && ledger.isKilled() {
		return apierror.New(apierror.Unavailable, "the node was killed")
	}
	return ctx.Err()
}

func (ledger *testLedger) FetchPlacement(ctx context.Context) (*statev1.Placement, error) {
	return ledger.current, ledger.checkAlive(ctx)
}

func (ledger *testLedger) CommitSettings(ctx context.Context, next *pomonav1.ArchiveSettings) error {
	if err := ledger.checkAlive(ctx); err != nil {
		return err
	}
	command := &statev1.CatalogCommand{Operation: &statev1.CatalogCommand_UpdateArchive{UpdateArchive: proto.CloneOf(next)}}
	applied, rejection := placement.ApplyCommand(ledger.current, command)
	if rejection != nil {
		return apierror.FromDetail(rejection)
	}
	if ledger.current = applied; ledger.afterCommit != nil {
		ledger.afterCommit()
	}
	return nil
}

func (ledger *testLedger) WaitForSettings(ctx context.Context, _ uint64) { ledger.runLeaderSteps(ctx) }

func (ledger *testLedger) OpenLocation(name string) (archive.Location, error) {
	return archive.Location{Name: name, Store: ledger.injector.WrapStore(name, ledger.getStore(name))}, nil
}

func (*testLedger) CheckPath(context.Context, string) error { return nil }

func (*testLedger) NewRecord(ledgerID uint64, settings *pomonav1.ArchiveSettings) *statev1.ArchiveRecord {
	return &statev1.ArchiveRecord{LedgerId: ledgerID, Settings: settings}
}

func (*testLedger) ListGroupIDs() []uint32 { return []uint32{testGroupID} }

func (ledger *testLedger) ListHistoryRoots(ctx context.Context) ([][]*statev1.HistoryObject, error) {
	return [][]*statev1.HistoryObject{ledger.roots}, ledger.checkAlive(ctx)
}

// runLeaderSteps attempts each step of the catalog's leader once. Their errors are in the settings.
func (ledger *testLedger) runLeaderSteps(ctx context.Context) {
	if IsPending(ledger.current.Archive) {
		_ = ledger.CompleteChange(ctx, ledger.current)
	}
	for _, listed := range ledger.current.Archive.Locations {
		if listed.Removal != nil {
			_ = ledger.CompleteRemoval(ctx, listed.Id)
		}
	}
	for _, listed := range ledger.current.Archive.Locations {
		version := ledger.current.Archive.Version
		if ledger.publishedVersions[listed.Id] != version &&
			ledger.PublishRecord(ctx, ledger.current, listed, testutil.Must(ledger.OpenLocation(listed.Name))) == nil {
			ledger.publishedVersions[listed.Id] = version
		}
	}
}

func (ledger *testLedger) listNames() (names []string) {
	for _, listed := range ledger.current.Archive.Locations {
		names = append(names, listed.Name)
	}
	return names
}

// acknowledgeObjects calls write, and records the objects that it adds to the location name.
func (ledger *testLedger) acknowledgeObjects(name string, write func(target archive.Archive) error) {
	previous := maps.Clone(ledger.getStore(name).objects)
	if write(ledger.openDirectly(name)) != nil {
		return
	}
	for objectName := range ledger.getStore(name).objects {
		if previous[objectName] == nil {
			ledger.acknowledgedNames = append(ledger.acknowledgedNames, objectName)
		}
	}
}

// writeSegment writes a segment to one location, as a node does for which all others have failed.
func (ledger *testLedger) writeSegment(listed *pomonav1.ArchiveLocation) {
	name := archive.FormatSegmentName(1, archive.NewWriterID(1), 1)
	ledger.acknowledgeObjects(listed.Name, func(target archive.Archive) error {
		location := target.Locations[0]
		if err := location.CheckWritable(ledger.t.Context(), "", listed.Id); err != nil {
			return err
		}
		return location.WriteSegment(ledger.t.Context(), "", listed.Id, testutil.Must(target.SealSegment(name, archive.Segment{})))
	})
}

// fillLocation gives only the location name a segment, a snapshot, a model and a sealed history of rootCount roots.
func (ledger *testLedger) fillLocation(name string, rootCount int) {
	ctx := ledger.t.Context()
	ledger.writeSegment(archive.FindLocation(ledger.current.Archive, name))
	ledger.acknowledgeObjects(name, func(target archive.Archive) error {
		snapshot := &statev1.ArchiveSnapshot{Group: &statev1.GroupBackup{GroupId: testGroupID}, Index: 1}
		testutil.Must(target.WriteSnapshot(ctx, snapshot, nil, func(addPair repository.AddPairFunc) error {
			return addPair(&statev1.KeyValuePair{Key: []byte("key")})
		}))
		model := &statev1.ArchivedModel{Study: "study", Metadata: &pomonav1.ModelVersion{Version: 1}}
		testutil.RequireNoError(ledger.t, target.NewModelWriter(true).WritePart(ctx, model, true))
		ledger.sealHistory(target, rootCount)
		return nil
	})
}

func (ledger *testLedger) sealHistory(target archive.Archive, rootCount int) {
	store := statestore.MemoryStore{}
	versioned.WriteVersion(store, clusterversion.Current)
	group := testutil.Must(decision.Open(0, store))
	decodeResult := func(encoded []byte) (*statev1.DecisionResult, error) {
		result := &statev1.DecisionResult{}
		testutil.RequireNoError(ledger.t, proto.Unmarshal(encoded, result))
		return result, apierror.FromDetail(result.Error)
	}
	applyOperation := func(operation proto.Message) {
		testutil.Must(decodeResult(group.Apply(statestoretest.MarshalOperation(&statev1.DecisionCommand{}, operation))))
	}
	sealer := &history.Sealer{
		Window: history.Window{RecordCount: 1, MinAge: time.Hour},
		OpenStore: func(context.Context) (history.Store, int) {
			return history.Store{Key: testKey, Locations: target.Locations}, 1
		},
		Query: func(_ context.Context, query *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
			return decodeResult(group.Query(statestore.Marshal(query)))
		},
		Propose: func(_ context.Context, command *statev1.DecisionCommand) error {
			ledger.roots = append(ledger.roots, command.GetSealHistory().GetRoot())
			_, err := decodeResult(group.Apply(statestore.Marshal(command)))
			return err
		},
	}
	applyOperation(&statev1.SetSaltKey{Key: make([]byte, decision.SaltKeySize)})
	now := time.UnixMilli(1.8e12)
	for number := 0; len(ledger.roots) < rootCount; number++ {
		id := &pomonav1.TransactionID{Hospital: "north", Key: fmt.Sprint("key-", number)}
		applyOperation(&statev1.OpenTransaction{
			Id: id, RequestDigest: make([]byte, 32), CostUnits: []uint64{1}, Shards: []uint32{0}, TimeoutMs: 1000, WallTimeUnixMs: now.UnixMilli(),
		})
		applyOperation(&statev1.Abort{Subject: decision.MakeTransactionSubject(id), Reason: "released", WallTimeUnixMs: now.UnixMilli()})
		testutil.Must(sealer.RunStep(ledger.t.Context(), now))
	}
}

// discoverNames returns the locations that a restore reads, and those that it demands in vain.
func (ledger *testLedger) discoverNames(startName string) (names, failedNames []string) {
	// Objects are immutable, so the names of the records determine the result.
	state := []string{"start " + startName}
	for name, store := range ledger.stores {
		for _, objectName := range testutil.Must(store.ListObjects(ledger.t.Context(), "control", recordPattern)) {
			state = append(state, path.Join(name, objectName))
		}
	}
	slices.Sort(state)
	discovery, isKnown := ledger.discoveries[fmt.Sprint(state)]
	if !isKnown {
		discovery = archive.DiscoverLocations(ledger.t.Context(), testKey, "", ledger.openDirectly(startName).Locations,
			func(name string) (objectstore.Store, error) { return ledger.getStore(name), nil })
		ledger.discoveries[fmt.Sprint(state)] = discovery
	}
	for _, location := range discovery.Locations {
		names = append(names, location.Name)
	}
	return names, slices.Sorted(maps.Keys(discovery.Failures))
}

// checkRestorable requires that a restore from each of the catalog's locations reads all of them, and every acknowledged object.
func (ledger *testLedger) checkRestorable() {
	keptNames := ledger.listNames()
	for _, startName := range keptNames {
		names, _ := ledger.discoverNames(startName)
		for _, name := range keptNames {
			if !slices.Contains(names, name) {
				ledger.t.Fatalf("a restore from %s reads %v, expected %s too; settings: %v", startName, names, name, ledger.current.Archive)
			}
		}
		for _, objectName := range ledger.acknowledgedNames {
			if !slices.ContainsFunc(names, func(name string) bool { return ledger.getStore(name).objects[objectName] != nil }) {
				ledger.t.Fatalf("a restore from %s reads %v, and none has %s; settings: %v", startName, names, objectName, ledger.current.Archive)
			}
		}
	}
}

// checkSettled requires that the catalog and a restore have exactly expectedNames, and that no step remains.
func (ledger *testLedger) checkSettled(expectedNames ...string) {
	ledger.t.Helper()
	ledger.checkRestorable()
	settings := ledger.current.Archive
	if !slices.Equal(ledger.listNames(), expectedNames) || IsPending(settings) || len(ListRemainingLocations(settings)) != len(expectedNames) {
		ledger.t.Fatalf("settings are %v, expected the locations %v and no unfinished change", settings, expectedNames)
	}
	for _, listed := range settings.Locations {
		testutil.RequireNoError(ledger.t, ledger.openDirectly(listed.Name).Locations[0].CheckWritable(ledger.t.Context(), "", listed.Id))
	}
	if names, failedNames := ledger.discoverNames(expectedNames[0]); !slices.Equal(names, expectedNames) || len(failedNames) > 0 {
		ledger.t.Fatalf("a restore reads %v and demands %v, expected %v", names, failedNames, expectedNames)
	}
}

func (ledger *testLedger) countMarkers(name string) (markerCount int) {
	for objectName := range ledger.getStore(name).objects {
		if strings.HasPrefix(objectName, "control/marker.") {
			markerCount++
		}
	}
	return markerCount
}
