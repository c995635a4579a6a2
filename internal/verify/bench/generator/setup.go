package generator

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/subprocess"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

const (
	policyDelta           = 1e-6
	retainedVersionCount  = 3
	enrollmentBatchLength = 1 << 15
	parallelRequestCount  = 12
	// A study's start time is part of its specification, so time zero is fixed before the studies
	// are created. These leave time to create them and to connect the clients.
	baseStartDelay, startDelayPerStudy, connectCPUTimePerClient = 3 * time.Second, 50 * time.Millisecond, 50 * time.Millisecond
	connectTimeout                                              = time.Minute
	// Between sites, creating and opening a study mostly waits for round trips, so more requests run at once.
	startRoundTripsPerStudy, siteParallelFactor = 3, 4
	openCPUTimePerStudy                         = 2 * time.Millisecond
)

func formatPolicyName(class int) string { return fmt.Sprintf("class-%d", class) }

// SetUp creates the policies, enrolls the patients and creates the studies, on an empty ledger.
func (generator *Generator) SetUp(ctx context.Context) (err error) {
	begin := time.Now()
	if generator.transactionProcess, err = subprocess.Start(transactionProcessName); err != nil {
		return err
	}
	if err := generator.CreatePolicies(ctx); err != nil {
		return fmt.Errorf("create the policies: %w", err)
	}
	ledgerIndexes, err := generator.EnrollPatients(ctx, 0, generator.Workload.PatientCount)
	if err != nil {
		return fmt.Errorf("enroll the patients: %w", err)
	}
	generator.Logger.Info("enrolled", "patients", generator.Workload.PatientCount, "duration", time.Since(begin).Round(time.Millisecond))
	if err := generator.PrepareCohorts(ctx, ledgerIndexes); err != nil {
		return err
	}
	if enroll := generator.Hooks.EnrollOtherPatients; enroll != nil {
		if err := enroll(ctx); err != nil {
			return err
		}
	}
	schedule, err := generator.SubmitStudies(
		ctx,
		baseStartDelay+time.Duration(len(generator.studies))*startDelayPerStudy+generator.EstimateConnectTime(),
	)
	if err != nil {
		return err
	}
	if err := generator.submitTransactionJob(ctx); err != nil {
		return err
	}
	if err := generator.ConnectClients(ctx, schedule); err != nil {
		return fmt.Errorf("connect the clients: %w", err)
	}
	generator.Logger.Info("set up", "models", len(generator.studies), "clients", len(generator.agents),
		"duration", time.Since(begin).Round(time.Millisecond), "time_until_start", time.Until(generator.startTime).Round(time.Millisecond))
	return nil
}

// EstimateConnectTime returns how long ConnectClients may take.
func (generator *Generator) EstimateConnectTime() time.Duration {
	cpuTime := connectCPUTimePerClient * time.Duration(len(generator.agents))
	if generator.HasSeparateAgents {
		cpuTime += openCPUTimePerStudy * time.Duration(len(generator.agents)*len(generator.studies))
	}
	roundTripTime := time.Duration(startRoundTripsPerStudy*len(generator.studies)) * 2 * generator.Workload.Sites.GetOneWayDelay()
	return cpuTime/time.Duration(runtime.GOMAXPROCS(0)) + roundTripTime
}

// getParallelCount returns the number of concurrent requests with which studies are created and opened.
func (generator *Generator) getParallelCount() int {
	if generator.Workload.Sites != nil {
		return siteParallelFactor * parallelRequestCount
	}
	return parallelRequestCount
}

// PrepareCohorts takes every patient's ledger index, by patient index.
func (generator *Generator) PrepareCohorts(ctx context.Context, ledgerIndexes []uint32) error {
	layout, err := callWithRetry(ctx, generator.operator.GetLayout, &pomonav1.GetLayoutRequest{})
	if err != nil {
		return err
	}
	generator.enrollment, err = population.NewEnrollment(generator.patients, int(layout.GetShardCount()), ledgerIndexes)
	if err != nil {
		return err
	}
	generator.hotPatients, generator.decisionGroupCount = generator.listHotPatients(ledgerIndexes), int(layout.GetDecisionGroupCount())
	if !generator.Share.hasClients() {
		return nil
	}
	if generator.Share != nil {
		generator.enrollment.RestrictToHospitals(generator.Share.HasHospital)
	}
	return generator.visitStudies(ctx, runtime.GOMAXPROCS(0), (*study).prepareCohort)
}

// Schedule is what clients need to know about the submitted studies.
type Schedule struct {
	// StartTime is time zero of the history.
	StartTime time.Time
	// Approvals is indexed by model index.
	Approvals []client.Approval
}

// SubmitStudies creates every study, with time zero at startDelay from now.
func (generator *Generator) SubmitStudies(ctx context.Context, startDelay time.Duration) (Schedule, error) {
	generator.startTime = readClocks().Add(startDelay)
	err := generator.visitStudies(ctx, generator.getParallelCount(), (*study).submitStudy)
	schedule := Schedule{StartTime: generator.startTime}
	for _, study := range generator.studies {
		schedule.Approvals = append(schedule.Approvals, study.approval)
	}
	return schedule, err
}

func (generator *Generator) visitStudies(ctx context.Context, parallelCount int, visit func(*study, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCount)
	for _, study := range generator.studies {
		group.Go(func() error {
			if err := visit(study, ctx); err != nil {
				return fmt.Errorf("model %d: %w", study.Index, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// CreatePolicies creates one policy for each allowance class.
func (generator *Generator) CreatePolicies(ctx context.Context) error {
	for class := range generator.Workload.AllowanceClasses {
		response, err := generator.operator.CreatePolicy(ctx, &pomonav1.CreatePolicyRequest{
			MaxAllowanceShare: 1,
			Name:              formatPolicyName(class),
			Allowance:         &pomonav1.CreatePolicyRequest_CapacityUnits{CapacityUnits: generator.patients.GetCapacityUnits(class)},
			Delta:             policyDelta,
			Order:             workload.PolicyOrder,
		})
		if err != nil {
			return err
		}
		if id := response.GetPolicy().GetId(); int(id) != class {
			return fmt.Errorf("policy %q has ID %d, expected %d in a ledger without other policies", formatPolicyName(class), id, class)
		}
	}
	return nil
}

// EnrollPatients enrolls each patient from index begin up to end once for each of its hospitals, and
// returns their ledger indexes.
func (generator *Generator) EnrollPatients(ctx context.Context, begin, end int) ([]uint32, error) {
	ledgerIndexes := slices.Repeat([]uint32{unknownLedgerIndex}, end-begin)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelRequestCount)
	classCount := len(generator.Workload.AllowanceClasses)
	batches := make([][]int, generator.Workload.HospitalCount*classCount)
	sendBatch := func(key int) {
		patientIndexes := batches[key]
		batches[key] = nil
		group.Go(func() error {
			return generator.enrollBatch(ctx, key/classCount, key%classCount, patientIndexes, begin, ledgerIndexes)
		})
	}
	var hospitals []uint16
	for patientIndex := begin; patientIndex < end; patientIndex++ {
		class := generator.patients.GetClass(patientIndex)
		hospitals = generator.patients.AppendHospitals(hospitals[:0], patientIndex)
		if patientIndex < generator.Workload.HotPatientCount {
			hospitals = generator.appendOwnerHospitals(hospitals)
		}
		for _, hospital := range hospitals {
			key := int(hospital)*classCount + class
			if batches[key] = append(batches[key], patientIndex); len(batches[key]) == enrollmentBatchLength {
				sendBatch(key)
			}
		}
	}
	for key := range batches {
		if len(batches[key]) > 0 {
			sendBatch(key)
		}
	}
	return ledgerIndexes, group.Wait()
}

const unknownLedgerIndex = math.MaxUint32

func (generator *Generator) enrollBatch(
	ctx context.Context,
	hospital, class int,
	patientIndexes []int,
	firstIndex int,
	ledgerIndexes []uint32,
) error {
	enrollment := client.Enrollment{
		Hospital:         identity.FormatHospitalName(hospital),
		Policy:           formatPolicyName(class),
		Tokens:           make([]client.Token, len(patientIndexes)),
		PriorSpendUnits:  make([]uint64, len(patientIndexes)),
		SharesPriorSpend: true,
	}
	for offset, patientIndex := range patientIndexes {
		enrollment.Tokens[offset] = generator.tokens.GetToken(patientIndex)
		enrollment.PriorSpendUnits[offset] = generator.patients.GetPriorSpendUnits(patientIndex, class)
	}
	result, err := generator.operator.EnrollTokens(ctx, enrollment)
	if err != nil {
		return err
	}
	if len(result.ConflictPositions) > 0 {
		return fmt.Errorf("%s has %d conflicts, expected none", enrollment.Hospital, len(result.ConflictPositions))
	}
	for offset, patientIndex := range patientIndexes {
		index := result.Patients[offset]
		if previous := atomic.SwapUint32(
			&ledgerIndexes[patientIndex-firstIndex],
			index,
		); previous != unknownLedgerIndex &&
			previous != index {
			return fmt.Errorf("patient %d has ledger indexes %#x and %#x, expected one", patientIndex, previous, index)
		}
	}
	return nil
}

func (study *study) prepareCohort(ctx context.Context) error {
	study.cohort = population.NewCohort(study.Model, study.generator.enrollment)
	return ctx.Err()
}

// submitStudy creates the study. Its optimizer subtracts the decoded sum unscaled, which lets the
// checker reproduce each version.
func (study *study) submitStudy(ctx context.Context) error {
	initialModel, err := client.NewModel([]client.Tensor{{Name: "weights", Shape: []int{study.ParameterCount}}})
	if err != nil {
		return err
	}
	study.approval, err = study.generator.operator.SubmitStudy(ctx, &pomonav1.StudySpec{
		Name:              study.name,
		RoundCount:        uint64(study.RoundCount) + 1,
		ClipNorm:          1,
		NoiseMultiplier:   study.NoiseMultiplier,
		SamplingRate:      1,
		MaxDropout:        new(quantization.DefaultMaxDropout),
		MaxCohortSize:     uint64(study.CohortSize),
		MaxAllowanceShare: 1,
		ClientCount:       uint32(study.ClientCount),
		Period:            durationpb.New(study.Period.ToDuration()),
		StartTime:         timestamppb.New(study.generator.startTime.Add(study.GetScheduledStart(0))),
		JoinTimeout:       durationpb.New(study.GetPeriodFraction(workload.JoinFraction)),
		UploadTimeout:     durationpb.New(study.GetPeriodFraction(workload.UploadFraction)),
		Optimizer: &pomonav1.OptimizerSpec{
			LearningRate: 1,
			Divisor:      1,
			Algorithm:    &pomonav1.OptimizerSpec_Sgd{Sgd: &pomonav1.SGDSpec{}},
		},
		RetainedVersionCount: retainedVersionCount,
	}, initialModel, client.AllowNoisyRounds(), client.MaxDeniedFraction(1))
	return err
}

// ConnectClients does what Agent.Run does before a study's first round: each hospital verifies the
// specification, and each client connects to the aggregator.
func (generator *Generator) ConnectClients(ctx context.Context, schedule Schedule) error {
	generator.startTime = addMonotonicReading(schedule.StartTime)
	ctx, cancel := context.WithDeadline(ctx, generator.startTime.Add(connectTimeout))
	defer cancel()
	aggregators := make([]string, len(schedule.Approvals))
	if err := generator.visitStudies(ctx, generator.getParallelCount(), func(study *study, ctx context.Context) (err error) {
		aggregators[study.Index], err = callWithRetry(ctx, generator.findAggregator, study.name)
		return err
	}); err != nil {
		return err
	}
	type route struct {
		client     population.ClientID
		aggregator string
	}
	isConnected := map[route]bool{}
	openingsByClient := map[population.ClientID][]studyOpening{}
	for _, study := range generator.studies {
		study.approval = schedule.Approvals[study.Index]
		aggregator := aggregators[study.Index]
		for _, id := range study.Clients {
			mustConnect := id.Index == 0 || !isConnected[route{id, aggregator}]
			if generator.Share.hasHospital(id.Hospital) && (mustConnect || generator.HasSeparateAgents) {
				isConnected[route{id, aggregator}] = true
				openingsByClient[id] = append(openingsByClient[id], studyOpening{study.approval, mustConnect})
			}
		}
	}
	// A separate agent opens its studies consecutively, so that few of them have connections to the ledger at once.
	// Any other opens them concurrently, because each takes several round trips.
	sequenceLength := 1
	if generator.HasSeparateAgents {
		sequenceLength = len(generator.studies)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(generator.getParallelCount() * runtime.GOMAXPROCS(0))
	for id, openings := range openingsByClient {
		for sequence := range slices.Chunk(openings, sequenceLength) {
			group.Go(func() error { return generator.openStudies(ctx, id, sequence) })
		}
	}
	return group.Wait()
}

type studyOpening struct {
	approval    client.Approval
	mustConnect bool
}

func (generator *Generator) openStudies(ctx context.Context, id population.ClientID, openings []studyOpening) error {
	for _, opening := range openings {
		handle, err := generator.agents[id].OpenStudy(ctx, opening.approval)
		if err == nil && opening.mustConnect {
			err = transport.Retry(ctx, transport.RetryPolicy{}, handle.Connect)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (generator *Generator) findAggregator(ctx context.Context, studyName string) (name string, err error) {
	response, err := generator.operator.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: studyName})
	if name = response.GetStudy().GetAggregatorName(); err == nil && name == "" {
		err = apierror.New(apierror.Unavailable, "no aggregator runs study %q", studyName)
	}
	return name, err
}
