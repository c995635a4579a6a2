package main

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/client"
)

// progressTimeout separates a stall from a slow machine. Pomona promises no such limit.
const progressTimeout = 2 * time.Minute

// run is the state of one run.
type run struct {
	cluster  *cluster
	start    time.Time
	duration time.Duration
	// monotonicStart is start on CLOCK_MONOTONIC, which the Python programs read.
	monotonicStart time.Duration

	operator      *client.Ledger
	hospitals     []*client.Ledger
	auditor       *client.Ledger
	researcher    *client.Ledger
	agents        []*client.Agent
	auditorNodes  []pomonav1connect.LedgerServiceClient
	hospitalNodes [][]pomonav1connect.LedgerServiceClient
	// closers end the clients, which would otherwise restore manifest.json while its directory is deleted.
	closers    []func()
	population population
	// These are the tokens and the indexes of Record.Statistics.Patients.
	tableTokens   []client.Token
	tablePatients map[uint32]bool
	largeModel    largeModel
	approvals     map[string]client.Approval

	// admissions and uploads receive a study's name at that stage, if a fault is waiting for one.
	admissions, uploads chan string
	// addedGroupCount is the number of decision groups that addDecisionGroups has requested.
	addedGroupCount atomic.Uint32

	mutex         sync.Mutex // guards the fields below, and the Calls of each transaction
	record        *Record
	lateTokens    map[uint32]client.Token // of the patients enrolled during the load
	nextVersions  map[string]uint64       // by study: the first version that is not in record.Versions
	errorMessages map[string]bool
	metadataReads []ModelRead       // with the SHA-256 of the model's file
	weightHashes  map[string]string // by the SHA-256 of the model's file
}

func newRun(options options, directory string) *run {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // fails only for an unknown clock
	run := &run{
		start:          time.Now(),
		monotonicStart: time.Duration(now.Nano()),
		duration:       options.duration,
		approvals:      map[string]client.Approval{},
		admissions:     make(chan string),
		uploads:        make(chan string),
		record: &Record{
			FormatVersion:   recordFormatVersion,
			Seed:            options.seed,
			Patients:        map[uint32]Patient{},
			UsedRoundCounts: map[string]int{},
		},
		tablePatients: map[uint32]bool{},
		nextVersions:  map[string]uint64{},
		errorMessages: map[string]bool{},
		weightHashes:  map[string]string{},
		lateTokens:    map[uint32]client.Token{},
		largeModel:    largeModel{vectors: map[vectorID][]uint32{}},
	}
	run.cluster = &cluster{
		binary:         options.binary,
		python:         options.python,
		directory:      directory,
		replicaCount:   options.replicaCount,
		reportIncident: run.reportIncident,
	}
	return run
}

func (run *run) getTime() time.Duration { return time.Since(run.start) }

// newRandom returns the generator of one named part of the run.
func (run *run) newRandom(stream string) *rand.Rand {
	var key [32]byte
	copy(key[:], fmt.Sprint(run.record.Seed, " ", stream))
	return rand.New(rand.NewChaCha8(key))
}

func appendLocked[T any](run *run, list *[]T, values ...T) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	*list = append(*list, values...)
}

func (run *run) reportIncident(format string, arguments ...any) {
	message := fmt.Sprintf(format, arguments...)
	log.Print("INCIDENT: ", message)
	appendLocked(run, &run.record.Incidents, message)
}

// recordError keeps the message of err for findTokenLeaks, and reports whether err is set.
func (run *run) recordError(err error) bool {
	if err == nil {
		return false
	}
	run.mutex.Lock()
	defer run.mutex.Unlock()
	run.errorMessages[err.Error()] = true
	return true
}

// sleepFor reports whether ctx is still active afterwards.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}

func drawElement[T any](random *rand.Rand, list []T) T { return list[random.IntN(len(list))] }

// waitUntil polls condition until it returns nil, for at most progressTimeout.
func waitUntil(ctx context.Context, condition func(context.Context) error) error {
	deadline := time.Now().Add(progressTimeout)
	for {
		err := condition(ctx)
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) || !sleepFor(ctx, 200*time.Millisecond) {
			return fmt.Errorf("no progress within %s: %w", progressTimeout, errors.Join(err, ctx.Err()))
		}
	}
}

func (run *run) executePhases(ctx context.Context, selected []scenario, lossCount int) error {
	defer func() { stopServers(syscall.SIGKILL, run.cluster.listServers()...) }()
	defer func() {
		for _, closeClient := range run.closers {
			closeClient()
		}
	}()
	if err := run.cluster.createDeployment(ctx); err != nil {
		return err
	}
	injector := newInjector(run)
	if err := run.connectClients(); err != nil {
		return err
	}
	if err := injector.restoreCluster(ctx); err != nil {
		return err
	}
	if err := run.enrollPatients(ctx); err != nil {
		return err
	}
	run.sendKeysWithTokens(ctx)
	if err := errors.Join(run.importPriorSpend(ctx), run.sendIdleSequences(ctx, injector)); err != nil {
		return err
	}
	if err := errors.Join(run.createStudies(ctx), run.createProject(ctx), run.startStatistics(ctx)); err != nil {
		return err
	}
	if err := run.applyLoad(ctx, injector, selected); err != nil {
		return err
	}
	maps.Copy(run.population.tokens, run.lateTokens)
	if err := run.readFinalState(ctx, injector); err != nil {
		return err
	}
	run.recordMetadataReads()
	if err := run.restoreLedger(ctx); err != nil {
		run.reportIncident("restoring the ledger: %v", err)
	} else if err := run.loseLedgerUnderLoad(ctx, injector, lossCount); err != nil {
		run.reportIncident("losing the ledger under load: %v", err)
		run.record.Losses = Losses{} // without the final budgets, every patient would count as lost
	} else if err := errors.Join(run.readSettledProject(ctx), run.readSealedHistory(ctx)); err != nil {
		run.reportIncident("reading the restored ledger: %v", err)
	}
	return run.findTokenLeaks()
}

func (run *run) connectClients() error {
	names := []string{"admin", "auditor", "researcher"}
	for index := range hospitalCount {
		names = append(names, formatHospitalName(index))
	}
	for _, name := range names {
		config, err := client.LoadConfig(run.cluster.getPath(name + ".toml"))
		if err != nil {
			return err
		}
		ledger, ledgerErr := client.NewLedger(config)
		nodes, nodesErr := run.cluster.connectToNodes(name)
		if err := errors.Join(ledgerErr, nodesErr); err != nil {
			return err
		}
		run.closers = append(run.closers, ledger.Close)
		switch name {
		case "admin":
			run.operator = ledger
		case "researcher":
			run.researcher = ledger
		case "auditor":
			run.auditor, run.auditorNodes = ledger, nodes
		default:
			run.hospitals, run.hospitalNodes = append(run.hospitals, ledger), append(run.hospitalNodes, nodes)
		}
	}
	return nil
}

// applyLoad runs the clients under faults. It ends by killing every aggregator during an attempt.
func (run *run) applyLoad(ctx context.Context, injector *injector, selected []scenario) error {
	loadCtx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	if err := errors.Join(run.startAgents(ctx, loadCtx, &workers), run.startPythonClients(ctx)); err != nil {
		return err
	}
	for index, load := range run.listAnalysts() {
		workers.Go(func() { run.sendTransactions(loadCtx, index, load) })
	}
	for index := range run.auditorNodes {
		workers.Go(func() { run.readFromNode(loadCtx, index) })
	}
	for index := range applicantCount {
		workers.Go(func() { run.applyForGrants(ctx, loadCtx, index) })
	}
	for name := range run.approvals {
		workers.Go(func() { run.followStudy(loadCtx, name) })
	}
	workers.Go(func() { run.sendBatchedReads(loadCtx) })
	workers.Go(func() { run.withdrawPatients(loadCtx) })
	workers.Go(func() { run.mergePatients(ctx, loadCtx) })
	workers.Go(func() { run.statePriorSpend(ctx, loadCtx) })
	workers.Go(func() { run.withdrawFiles(ctx, loadCtx) })
	workers.Go(func() { run.sendLoadedSequences(ctx, loadCtx) })
	workers.Go(func() { run.readStatements(loadCtx) })
	workers.Go(func() { run.readModelRanges(loadCtx) })
	workers.Go(func() { run.resumeNoisyStudy(loadCtx) })
	workers.Go(func() { run.createBackups(loadCtx) })

	if err := injector.injectScenarios(ctx, selected); err != nil {
		if ctx.Err() != nil {
			return err
		}
		// The record up to a stall is still checked, if the final state can be read.
		run.reportIncident("%v", err)
		if err := injector.restoreCluster(ctx); err != nil {
			return err
		}
	}
	if err := run.cluster.saveMetrics(ctx); err != nil {
		run.reportIncident("%v", err)
	}
	waitForStage(ctx, run.admissions)
	stopServers(syscall.SIGKILL, run.cluster.servers[roleAggregator]...)
	run.record.AggregatorCrash = run.getTime()
	log.Print("killed every aggregator after an admission, and stopped the load")
	return run.stopPythonClients(ctx)
}

func (run *run) findTokenLeaks() error {
	paths, err := filepath.Glob(run.cluster.getPath("logs", "*"))
	if err != nil {
		return err
	}
	texts := map[string]string{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		texts[filepath.Base(path)] = string(content)
	}
	var messages strings.Builder
	for message := range run.errorMessages {
		messages.WriteString(message + "\n")
	}
	texts["an error message"] = messages.String()
	tokens := map[uint32]client.Token{}
	for _, patient := range run.record.listTrackedPatients() {
		tokens[patient] = run.population.tokens[patient]
	}
	for name, text := range texts {
		if containsToken(text, tokens) {
			run.record.TokenLeaks = append(run.record.TokenLeaks, name)
		}
	}
	return nil
}

// containsToken searches for the first 12 bytes of each token: raw, in hex and in base64.
func containsToken(text string, tokens map[uint32]client.Token) bool {
	for _, token := range tokens {
		prefix := token[:12]
		for _, encoded := range []string{
			string(prefix), hex.EncodeToString(prefix), fmt.Sprintf("%X", prefix),
			base64.StdEncoding.EncodeToString(prefix), base64.URLEncoding.EncodeToString(prefix),
		} {
			if strings.Contains(text, encoded) {
				return true
			}
		}
	}
	return false
}

func (run *run) getStatus(ctx context.Context) (*pomonav1.GetStatusResponse, error) {
	return run.operator.GetStatus(ctx, &pomonav1.GetStatusRequest{})
}
