package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
)

const (
	lossStudy = "through-losses"
	// Direct transactions name the first lossPatientCount patients, and lossStudy the next lossPatientCount.
	lossPatientCount = 16
)

// Losses is a second load, which continues while the restored ledger loses every disk and is restored again. It has its
// own patients, who are identified by their position.
type Losses struct {
	Count    int
	Patients []LossPatient
	Calls    []LossCall
	// Versions has each model that the study showed as its latest, and Charges each charged attempt that was listed.
	Versions []ModelRead
	Charges  []AttemptRead
	// LostStops are the studies that were stopped, and are not so at the end.
	LostStops []string
}

// LossPatient is an acknowledged enrollment. Final is its budget after the last restore.
type LossPatient struct {
	Hospital    int
	Index       uint32
	PriorUnits  uint64
	IsWithdrawn bool // the withdrawal was acknowledged
	Final       FinalBudget
}

// FinalBudget is zero for a patient whom the ledger does not know.
type FinalBudget struct {
	Index                             uint32
	Prior, Direct, Restores, Training uint64
	IsKnown, IsWithdrawn              bool
}

// LossCall is one reservation of one patient and its commit, neither of which is retried.
type LossCall struct {
	Patient         int
	NoiseMultiplier float64
	IsCommitted     bool // the commit was acknowledged
}

// lossLoad is the state of that load. run.mutex guards tokens and stoppedStudies.
type lossLoad struct {
	*run
	losses         *Losses
	tokens         []client.Token
	stoppedStudies []string
}

// loseLedgerUnderLoad follows restoreLedger. Before each loss it may fail a site and a location.
func (run *run) loseLedgerUnderLoad(ctx context.Context, injector *injector, lossCount int) error {
	load, cluster := &lossLoad{run: run, losses: &run.record.Losses}, run.cluster
	injector.random = run.newRandom("losses")
	loadCtx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	editErr := cluster.editLedgerTables(func(_, archive map[string]any) { archive["window_min_age_s"] = 1 })
	if err := errors.Join(editErr, cluster.startServersBesideLedger(), load.startWorkers(loadCtx, &workers)); err != nil {
		return err
	}
	for ; load.losses.Count < lossCount; load.losses.Count++ {
		if err := errors.Join(load.waitForVersions(ctx), run.waitForArchive(ctx)); err != nil {
			return err
		}
		log.Printf("%.1f s: loss %d", run.getTime().Seconds(), load.losses.Count+1)
		var err error
		if injector.random.IntN(3) > 0 {
			err = injector.failSite(drawElement(injector.random, sites), drawElement(injector.random, processActions))
		}
		if injector.random.IntN(3) > 0 {
			err = errors.Join(err, injector.failRandomLocation())
		}
		sleepFor(ctx, drawDuration(injector.random, 0, 4*time.Second))
		stopServers(syscall.SIGKILL, cluster.servers[roleLedger]...)
		cluster.network.unblockLinks()
		for _, node := range cluster.servers[roleLedger] {
			err = errors.Join(err, os.RemoveAll(cluster.getPath("data", node.name)))
		}
		if err := errors.Join(err, cluster.repairLocations(), cluster.startServersBesideLedger(), cluster.restoreFromArchive(ctx)); err != nil {
			return err
		}
	}
	if err := load.waitForVersions(ctx); err != nil {
		return err
	}
	cancel()
	workers.Wait()
	return load.readFinalBudgets(ctx)
}

func (cluster *cluster) startServersBesideLedger() (err error) {
	for _, target := range slices.Concat(cluster.servers[roleAggregator], cluster.servers[roleTrustee], cluster.servers[roleRelay]) {
		signalServers(syscall.SIGCONT, target)
		err = errors.Join(err, cluster.startServer(target))
	}
	return err
}

func (load *lossLoad) startWorkers(ctx context.Context, workers *sync.WaitGroup) error {
	enrollment, random := client.Enrollment{Policy: "large"}, load.newRandom("loss patients")
	for range 2 * lossPatientCount {
		enrollment.Tokens = append(enrollment.Tokens, drawToken(random))
	}
	var patients []uint32
	for _, hospital := range load.hospitals {
		result, err := hospital.EnrollTokens(ctx, enrollment)
		if err != nil {
			return err
		}
		patients = result.Patients
	}
	for position, patient := range patients {
		load.addPatient(enrollment.Tokens[position], LossPatient{Index: patient})
	}
	approval, err := load.submitLossStudy(ctx, lossStudy)
	if err != nil {
		return err
	}
	for index := range hospitalCount {
		workers.Go(func() { load.trainStudy(ctx, index, approval, patients[lossPatientCount:]) })
		workers.Go(func() { load.chargePatients(ctx, index) })
	}
	workers.Go(func() { load.followVersions(ctx) })
	workers.Go(func() { load.enrollAndWithdraw(ctx) })
	workers.Go(func() { load.createAndStopStudies(ctx) })
	return nil
}

func (load *lossLoad) addPatient(token client.Token, patient LossPatient) {
	load.mutex.Lock()
	defer load.mutex.Unlock()
	load.tokens, load.losses.Patients = append(load.tokens, token), append(load.losses.Patients, patient)
}

func (load *lossLoad) submitLossStudy(ctx context.Context, name string) (client.Approval, error) {
	model, err := client.NewModel([]client.Tensor{{Name: "weights", Shape: []int{parameterCount}}})
	if err != nil {
		return client.Approval{}, err
	}
	spec := newStudySpec(name, Study{NoiseMultiplier: 3, SamplingRate: 1, MaxAllowanceShare: 1, LearningRate: 0.01})
	spec.ClientCount, spec.MaxDropout = hospitalCount, proto.Float64(0)
	return load.operator.SubmitStudy(ctx, spec, model, client.AllowNoisyRounds(), client.MaxDeniedFraction(1))
}

func (load *lossLoad) trainStudy(ctx context.Context, index int, approval client.Approval, patients []uint32) {
	err := load.agents[index].Run(ctx, approval, patients, func(ctx context.Context, _ *client.Model, update *client.Update) (err error) {
		sleepFor(ctx, 100*time.Millisecond) // limits the rate of rounds
		for _, patient := range update.GetPatients() {
			err = errors.Join(err, update.AddGradient(patient, slices.Repeat([]float32{1}, parameterCount)))
		}
		return err
	}, client.WithTiming(client.Timing{SendImmediately: true}))
	if ctx.Err() == nil {
		load.reportIncident("client %d left study %s: %v", index, lossStudy, err)
	}
}

// chargePatients sends costs on both sides of the unarchived share: about 0.01, 0.1 and 1.2 times that.
func (load *lossLoad) chargePatients(ctx context.Context, hospital int) {
	random := load.newRandom(fmt.Sprint("loss transactions ", hospital))
	for sequence := 0; sleepFor(ctx, drawDuration(random, 0, 100*time.Millisecond)); sequence++ {
		call := LossCall{Patient: random.IntN(lossPatientCount), NoiseMultiplier: drawElement(random, []float64{3, 1, 1, 1, 1, 0.3})}
		key, node := fmt.Sprintf("loss-%d-%d", hospital, sequence), drawElement(random, load.hospitalNodes[hospital])
		load.mutex.Lock()
		token := load.tokens[call.Patient]
		load.mutex.Unlock()
		callCtx, cancel := context.WithTimeout(ctx, time.Second)
		reservation, err := node.ReserveBudget(callCtx, &pomonav1.ReserveBudgetRequest{
			Key: key, Patients: client.SelectTokens([]client.Token{token}),
			Mechanism: &pomonav1.Mechanism{NoiseMultiplier: call.NoiseMultiplier}, Timeout: durationpb.New(transactionTimeout),
		})
		// A refused connection has carried no request.
		isSent := err == nil || !strings.Contains(err.Error(), "connection refused")
		if !load.recordError(err) && len(reservation.DeniedPositions) == 0 {
			_, err = node.CommitBudget(callCtx, &pomonav1.CommitBudgetRequest{Key: key})
			call.IsCommitted = !load.recordError(err)
		}
		if cancel(); isSent {
			appendLocked(load.run, &load.losses.Calls, call)
		}
	}
}

func (load *lossLoad) followVersions(ctx context.Context) {
	for nextRound := uint64(1); sleepFor(ctx, 30*time.Millisecond); {
		response, err := load.operator.GetModel(ctx, &pomonav1.GetModelRequest{Study: lossStudy})
		if !load.recordError(err) {
			appendLocked(load.run, &load.losses.Versions,
				ModelRead{Study: lossStudy, Version: response.Model.Version, SHA256: fmt.Sprintf("%x", response.Model.Sha256)})
		}
		attempts, err := load.listAttempts(ctx, lossStudy, nextRound)
		load.recordError(err)
		for _, attempt := range attempts {
			if attempt.isCharged() {
				appendLocked(load.run, &load.losses.Charges, attempt)
				nextRound = attempt.ID.Round + 1
			}
		}
	}
}

// waitForVersions waits until the study has shown three more versions.
func (load *lossLoad) waitForVersions(ctx context.Context) error {
	countVersions := func() int {
		load.mutex.Lock()
		defer load.mutex.Unlock()
		return len(slices.Compact(slices.Clone(load.losses.Versions)))
	}
	expectedCount := countVersions() + 3
	return waitUntil(ctx, func(context.Context) error {
		if countVersions() < expectedCount {
			return fmt.Errorf("study %s releases no versions", lossStudy)
		}
		return nil
	})
}

// enrollAndWithdraw enrolls one patient at a time, with a prior spend, and withdraws every second one.
func (load *lossLoad) enrollAndWithdraw(ctx context.Context) {
	random := load.newRandom("loss enrollments")
	for sleepFor(ctx, drawDuration(random, 0, 100*time.Millisecond)) {
		token, patient := drawToken(random), LossPatient{Hospital: random.IntN(hospitalCount), PriorUnits: 1 + random.Uint64N(1e15)}
		hospital := load.hospitals[patient.Hospital]
		result, err := hospital.EnrollTokens(ctx, client.Enrollment{
			Policy: "large", Tokens: []client.Token{token}, PriorSpendUnits: []uint64{patient.PriorUnits},
		})
		if load.recordError(err) {
			continue
		}
		if patient.Index = result.Patients[0]; random.IntN(2) == 0 {
			_, err = hospital.WithdrawConsent(ctx, &pomonav1.WithdrawConsentRequest{Token: token[:]})
			patient.IsWithdrawn = !load.recordError(err)
		}
		load.addPatient(token, patient)
	}
}

func (load *lossLoad) createAndStopStudies(ctx context.Context) {
	for sequence := 0; sleepFor(ctx, 300*time.Millisecond); sequence++ {
		name := fmt.Sprint("stopped-", sequence)
		if _, err := load.submitLossStudy(ctx, name); !load.recordError(err) && !load.recordError(stopStudy(ctx, load.operator, name)) {
			appendLocked(load.run, &load.stoppedStudies, name)
		}
	}
}

func (load *lossLoad) readFinalBudgets(ctx context.Context) error {
	if _, err := load.listSettledBudgets(ctx); err != nil {
		return err
	}
	for position, token := range load.tokens {
		response, err := load.auditor.GetBudget(ctx, &pomonav1.GetBudgetRequest{Token: token[:], IncludeStatement: true})
		if client.GetErrorReason(err) == pomonav1.ErrorReason_ERROR_REASON_UNKNOWN_PATIENT {
			continue
		} else if err != nil {
			return err
		}
		indexes, err := load.hospitals[load.losses.Patients[position].Hospital].ResolveTokens(ctx, []client.Token{token})
		if err != nil {
			return err
		}
		statement := response.Statement
		final := FinalBudget{
			Index: indexes[0], Prior: statement.PriorSpendUnits, Direct: statement.DirectTransactionUnits,
			Restores: statement.RestoreUnits, IsKnown: true, IsWithdrawn: response.ConsentWithdrawn,
		}
		for _, spend := range statement.Studies {
			final.Training += spend.CommittedUnits
		}
		load.losses.Patients[position].Final = final
	}
	for _, name := range load.stoppedStudies {
		response, err := load.operator.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: name})
		if load.recordError(err); response.GetStudy().GetState() != pomonav1.StudyState_STUDY_STATE_STOPPED {
			load.losses.LostStops = append(load.losses.LostStops, name)
		}
	}
	return nil
}

// checkLosses applies the guarantees of docs/operator/backup.md to what the clients saw before each loss.
func checkLosses(analysis *analysis, report reporter) {
	losses, policy := analysis.Losses, analysis.Policies[0]
	committedUnits, sentUnits := map[int]float64{}, map[int]float64{}
	for _, call := range losses.Calls {
		units := computeCostUnits(policy.Order, call.NoiseMultiplier, 1)
		if sentUnits[call.Patient] += units; call.IsCommitted {
			committedUnits[call.Patient] += units
		}
	}
	var roundUnits uint64
	for _, attempt := range losses.Charges {
		if attempt.ChargedCount == lossPatientCount { // otherwise a shard was left out
			roundUnits += attempt.getCost(0)
		}
	}
	for position, patient := range losses.Patients {
		final := patient.Final
		if !final.IsKnown || final.Index != patient.Index || final.Prior != patient.PriorUnits || patient.IsWithdrawn && !final.IsWithdrawn {
			report("the restores changed the enrollment or withdrawal of %+v", patient)
		}
		if float64(final.Direct) < committedUnits[position] || position/lossPatientCount == 1 && final.Training < roundUnits {
			report("%+v is understated: transactions committed %.0f units, and rounds %d", patient, committedUnits[position], roundUnits)
		}
		if final.Restores > uint64(losses.Count)*(policy.CapacityUnits/1000+1) || float64(final.Direct-final.Restores) > sentUnits[position]*(1+1e-9) {
			report("%+v is overstated after %d restores: transactions asked for %.0f units", patient, losses.Count, sentUnits[position])
		}
	}
	hashes := map[uint64]string{}
	for _, read := range losses.Versions {
		if hash, found := hashes[read.Version]; found && hash != read.SHA256 {
			report("version %d of %s names two models", read.Version, lossStudy)
		}
		hashes[read.Version] = read.SHA256
	}
	for _, name := range losses.LostStops {
		report("the stop of study %s was lost", name)
	}
}
