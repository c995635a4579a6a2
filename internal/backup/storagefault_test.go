package backup_test

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore/faultstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var (
	faultCount = flag.Int("fault-count", 24, "storage faults to draw for each command; 0 injects every fault at every call")
	faultSeed  = flag.Uint64("fault-seed", 1, "seed of the drawn faults and of partial listings")
)

// lossTime precedes the end of every archive, so that no run is refused for how long the test has taken.
var lossTime = time.Now()

// memoryStore is a location that a run can copy cheaply.
type memoryStore struct {
	mutex   sync.Mutex
	objects map[string][]byte
}

func (store *memoryStore) PutObject(_ context.Context, name string, data []byte) error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.objects[name] = slices.Clone(data)
	return nil
}

func (store *memoryStore) GetObject(_ context.Context, name string) ([]byte, error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if data, found := store.objects[name]; found {
		return slices.Clone(data), nil
	}
	return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
}

func (store *memoryStore) ListObjects(_ context.Context, collection string, namePattern *regexp.Regexp) (names []string, err error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for name := range store.objects {
		if baseName, found := strings.CutPrefix(name, collection+"/"); found && namePattern.MatchString(baseName) {
			names = append(names, baseName)
		}
	}
	slices.Sort(names)
	return names, nil
}

func (store *memoryStore) DeleteObject(_ context.Context, name string) error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	delete(store.objects, name)
	return nil
}

// faultRun has its own copy of a lost ledger's locations, and its own data directory.
type faultRun struct {
	cluster   *fixture
	key       *repository.Key
	stores    map[string]*memoryStore
	directory string
}

func newFaultRun(cluster *fixture, locations ...string) *faultRun {
	run := &faultRun{cluster: cluster, stores: map[string]*memoryStore{}, directory: cluster.t.TempDir()}
	run.key = testutil.Must(archiver.LoadKey(run.loadConfig()))
	for _, location := range locations {
		run.stores[location] = &memoryStore{objects: map[string][]byte{}}
		for _, name := range testutil.Must(fs.Glob(os.DirFS(location), "*/[0-9a-z]*")) {
			run.stores[location].objects[name] = testutil.Must(os.ReadFile(filepath.Join(location, name)))
		}
	}
	return run
}

func (run *faultRun) clone() *faultRun {
	copied := &faultRun{run.cluster, run.key, map[string]*memoryStore{}, testutil.Must(os.MkdirTemp(run.directory, "run"))}
	for location, store := range run.stores {
		copied.stores[location] = &memoryStore{objects: maps.Clone(store.objects)}
	}
	return copied
}

func (run *faultRun) loadConfig() *config.Config {
	configuration := clustertest.LoadConfig(run.cluster.t, run.cluster.Cluster, "ledger-1")
	configuration.Path, configuration.Server.DataDirectory = filepath.Join(run.directory, "ledger-1.toml"), filepath.Join(run.directory, "data")
	return configuration
}

// openOrigin has timers that expire only when a call hangs.
func (run *faultRun) openOrigin(ctx context.Context, injector *faultstore.Injector) (*backup.Origin, error) {
	var timer atomic.Pointer[chan time.Time]
	timer.Store(new(make(chan time.Time)))
	injector.OnHang = func() { close(*timer.Swap(new(make(chan time.Time)))) }
	return backup.OpenOriginWith(ctx, slices.Sorted(maps.Keys(run.stores)), run.key,
		func(name string) (objectstore.Store, error) {
			return injector.WrapStore(filepath.Base(name), run.stores[name]), nil
		}, func(time.Duration) <-chan time.Time { return *timer.Load() })
}

// listNames returns the objects of each location whose names match pattern.
func (run *faultRun) listNames(pattern string) map[string][]string {
	namesByLocation, compiled := map[string][]string{}, regexp.MustCompile(pattern)
	for location, store := range run.stores {
		store.mutex.Lock()
		namesByLocation[location] = slices.DeleteFunc(slices.Sorted(maps.Keys(store.objects)), func(name string) bool { return !compiled.MatchString(name) })
		store.mutex.Unlock()
	}
	return namesByLocation
}

// commandFunc runs a command, and returns what a fault must not change about its success.
type commandFunc func(ctx context.Context, run *faultRun, origin *backup.Origin) (outcome any, err error)

func (run *faultRun) runCommand(ctx context.Context, injector *faultstore.Injector, command commandFunc) (any, error) {
	origin, err := run.openOrigin(ctx, injector)
	if err != nil {
		return nil, err
	}
	return command(ctx, run, origin)
}

// injectFaults requires that a run with a fault either has the outcome of one without, or fails and then has it when repeated.
func (run *faultRun) injectFaults(t *testing.T, command commandFunc) (expected any) {
	ctx, counter := t.Context(), &faultstore.Injector{}
	expected = testutil.Must(run.clone().runCommand(ctx, counter, command))
	type injection struct {
		call  faultstore.Call
		fault faultstore.Fault
	}
	var injections []injection
	calls := counter.ListCalls()
	slices.SortFunc(calls, func(first, second faultstore.Call) int { return strings.Compare(fmt.Sprint(first), fmt.Sprint(second)) })
	for _, call := range calls {
		for _, fault := range call.ListFaults() {
			injections = append(injections, injection{call, fault})
		}
	}
	if *faultCount > 0 {
		rand.New(rand.NewPCG(*faultSeed, 0)).Shuffle(len(injections), reflect.Swapper(injections))
		injections = injections[:min(len(injections), *faultCount)]
	}
	var running errgroup.Group
	running.SetLimit(4)
	var injectedCount, failureCount atomic.Int64
	for _, injected := range injections {
		running.Go(func() error {
			faulty, injector := run.clone(), faultstore.NewInjector(injected.call, injected.fault, *faultSeed)
			defer os.RemoveAll(faulty.directory)
			outcome, firstErr := faulty.runCommand(ctx, injector, command)
			err := firstErr
			if injector.HasInjected() {
				injectedCount.Add(1)
			}
			if err != nil {
				failureCount.Add(1)
				outcome, err = faulty.runCommand(ctx, &faultstore.Injector{}, command)
			}
			if err != nil || !reflect.DeepEqual(outcome, expected) {
				t.Errorf("%s at %+v, seed %d: the first error is %v, and then the outcome is %+v with error %v, expected %+v",
					injected.fault, injected.call, *faultSeed, firstErr, outcome, err, expected)
			}
			return nil
		})
	}
	_ = running.Wait()
	t.Logf("%d calls, %d runs, %d injected faults, %d failed and repeated", len(calls), len(injections), injectedCount.Load(), failureCount.Load())
	if injectedCount.Load() < int64(len(injections)/2) {
		t.Errorf("%d of %d runs have reached their fault, expected most", injectedCount.Load(), len(injections))
	}
	return expected
}

func verifyArchive(ctx context.Context, _ *faultRun, origin *backup.Origin) (any, error) {
	// A result states that a restore would lose nothing, whatever copies the error names.
	verification, err := origin.VerifyArchive(ctx, nil, lossTime)
	if verification == nil {
		return nil, err
	}
	return *verification, nil
}

// prepareAndReadBack also requires that each location has all of the prepared restore and of the history, and the fence.
func prepareAndReadBack(ctx context.Context, run *faultRun, origin *backup.Origin) (any, error) {
	report, err := origin.Prepare(ctx, run.loadConfig(), backup.Options{FencesRunningLedger: true, LossTime: lossTime})
	if err != nil {
		return nil, err
	}
	var counts []int
	for _, name := range report.Locations {
		location := archive.Location{Name: name, Store: run.stores[name]}
		stored := archive.Archive{Key: run.key, Epoch: report.RestoreID}.SelectLocation(location)
		control := testutil.Must(location.ReadControl(ctx, run.key))
		record := control.Records[report.RestoreID]
		if damage := testutil.Must(stored.FindDamage(ctx)); len(damage) > 0 || record == nil || !slices.Contains(control.FencedEpochs, record.ParentEpoch) {
			return fmt.Sprintf("%s has the damage %v and the control %v", name, damage, control), nil
		}
		counts = append(counts, len(testutil.Must(stored.ListSnapshots(ctx))), len(run.listNames("^history-")[name]))
	}
	report.RestoreID = ""
	return []any{*report, counts}, nil
}

func applyAndListWitnesses(ctx context.Context, run *faultRun, origin *backup.Origin) (any, error) {
	restoreID, err := origin.Apply(ctx, run.loadConfig())
	if err != nil {
		return nil, err
	}
	return []any{restoreID, run.listNames("^applied/" + restoreID)}, nil
}

func TestOneStorageFaultLosesNothing(t *testing.T) {
	t.Parallel()
	first, second := t.TempDir(), t.TempDir()
	cluster := startWithDroppedHistory(t, first, second)
	epoch := cluster.restoreLedger().RestoreID
	cluster.waitForCompleteArchive()
	earlierSegments := listMatches(t, second, "log-"+epoch+"/*")
	cluster.enrollTokens("standard", makeTokens("last", 7))
	cluster.destroyLedger()
	// Only the first location has the last enrollment, and only the second has the oldest part of the history.
	for _, path := range listMatches(t, second, "log-"+epoch+"/*") {
		if !slices.Contains(earlierSegments, path) {
			testutil.RequireNoError(t, os.Remove(path))
		}
	}
	removeMatches(t, first, "history-*/decision-0.segment.000000000000.*")
	run := newFaultRun(cluster, first, second)

	t.Run("verify", func(t *testing.T) {
		if verification := run.injectFaults(t, verifyArchive).(backup.Verification); verification.PatientCount%10 != 7 {
			t.Errorf("verification is %+v, expected the last 7 patients", verification)
		}
	})
	t.Run("prepare", func(t *testing.T) { _ = run.injectFaults(t, prepareAndReadBack).([]any) })
	testutil.Must(run.runCommand(t.Context(), &faultstore.Injector{}, prepareAndReadBack))
	t.Run("apply", func(t *testing.T) { run.injectFaults(t, applyAndListWitnesses) })
}

// The drawn faults need not include these, each of which once lost a part of the log.
func TestFaultOfTheOnlyCompleteLocationLosesNoLog(t *testing.T) {
	t.Parallel()
	first, second := t.TempDir(), t.TempDir()
	cluster := startFixture(t, singleNodeTopology, first, second)
	cluster.waitForCompleteArchive()
	earlierSegments := listMatches(t, second, "log-0/*")
	cluster.enrollTokens("standard", makeTokens("patient", 7))
	cluster.destroyLedger()
	for _, path := range listMatches(t, second, "log-0/*") {
		if !slices.Contains(earlierSegments, path) {
			testutil.RequireNoError(t, os.Remove(path))
		}
	}
	ctx, run, counter := t.Context(), newFaultRun(cluster, first, second), &faultstore.Injector{}
	testutil.Must(run.clone().runCommand(ctx, counter, prepareAndReadBack))
	for _, call := range counter.ListCalls() {
		if call.Location != filepath.Base(first) || !strings.HasPrefix(call.Name, "log-0") {
			continue
		}
		faults := []faultstore.Fault{faultstore.NotFound, faultstore.Unmount}
		if call.Operation == faultstore.List {
			faults[0] = faultstore.EmptyListing
		}
		for _, fault := range faults {
			outcome, err := run.clone().runCommand(ctx, faultstore.NewInjector(call, fault, 1), prepareAndReadBack)
			if outcomes, _ := outcome.([]any); err == nil && (outcomes == nil || outcomes[0].(backup.Report).PatientCount != 7) {
				t.Errorf("%s at %+v: the outcome is %+v with error %v, expected 7 patients or a refusal", fault, call, outcome, err)
			}
		}
	}
}

func TestApplyIsRepeatedAfterItsSecondWitnessFails(t *testing.T) {
	t.Parallel()
	first, second := t.TempDir(), t.TempDir()
	cluster := startFixture(t, singleNodeTopology, first, second)
	cluster.waitForCompleteArchive()
	cluster.destroyLedger()
	testutil.Must(cluster.prepareRestore())
	blocker := filepath.Join(second, "applied")
	testutil.RequireNoError(t, os.Symlink("absent", blocker))
	testutil.RequireErrorText(t, cluster.applyRestore(cluster.LedgerNodes[0]), "repeat the command")
	testutil.RequireNoError(t, os.Remove(blocker))
	cluster.restoreNodes(cluster.LedgerNodes)
	listMatches(t, second, "applied/*")
}
