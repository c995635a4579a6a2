package overload

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/bench/draw"
	"github.com/pomona-consortium/pomona/internal/verify/bench/ledgerjob"
)

const (
	// libraryClientCount is the number of the hospital's library clients, which take the operations in turn.
	libraryClientCount = 4
	downloadStudyName  = "overload-downloads"
)

// job is the hospital that sends the load. Its methods are safe for concurrent use after prepareJob.
type job struct {
	operator *client.Ledger
	Options
	definition jobDefinition
	ledgers    []*client.Ledger
	// outcomeReader has its own connections, so that its calls do not wait behind the operations.
	outcomeReader *client.Ledger
	accounts      *ledgerjob.Accounts
	// sendOperation makes the calls of one operation.
	sendOperation func(ctx context.Context, ledger *client.Ledger, number int) error
	// selections holds the cohorts that operations use in turn, if they are too large to draw for each.
	selections []*pomonav1.PatientSelection
	modelHash  [sha256.Size]byte
	orphans    orphanMonitor
	// rounds is nil except in JobRounds and JobStatements.
	rounds *roundLoad

	mutex   sync.Mutex // guards commits
	commits []sentCommit
}

func openLedger(configPath string) (*client.Ledger, error) {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	config.DiscardAccount = true
	return client.NewLedger(config)
}

// prepareJob enrolls the hospital's patients and connects its clients, which last as long as the process.
func prepareJob(ctx context.Context, request LoadRequest) (*job, error) {
	job := &job{Options: request.Options, definition: jobDefinitions[request.Options.Job]}
	operator, err := openLedger(request.OperatorConfigPath)
	if err != nil {
		return nil, err
	}
	job.operator = operator
	population := ledgerjob.Options{Seed: job.Seed, PatientCount: job.PatientCount, Hospital: request.Hospital}
	if job.accounts, err = ledgerjob.EnrollPatients(ctx, operator, population); err != nil {
		return nil, fmt.Errorf("enroll the patients of %s: %w", request.Hospital, err)
	}
	if job.outcomeReader, err = openLedger(request.HospitalConfigPath); err != nil {
		return nil, err
	}
	for range libraryClientCount {
		ledger, err := openLedger(request.HospitalConfigPath)
		if err != nil {
			return nil, err
		}
		if _, err := ledger.GetLayout(ctx, &pomonav1.GetLayoutRequest{}); err != nil {
			return nil, err
		}
		job.ledgers = append(job.ledgers, ledger)
	}
	switch job.Job {
	case JobRounds:
		job.rounds, err = prepareRounds(ctx, job, request.AgentConfigPaths)
		job.sendOperation = job.rounds.runRound
	case JobReads:
		job.sendOperation = job.readStatement
	case JobStatements:
		err = job.prepareStatements(ctx, request.AgentConfigPaths)
	case JobEnrollment:
		job.sendOperation = job.enrollBatch
	case JobDownloads:
		job.sendOperation = job.downloadModel
		err = job.submitStudy(ctx, operator)
	default:
		job.sendOperation = job.chargeCohort
		job.drawLargeCohorts()
	}
	return job, err
}

// closeClients ends the clients' background work, which rewrites the manifest file if it is missing.
func (job *job) closeClients() {
	for _, ledger := range append([]*client.Ledger{job.operator, job.outcomeReader}, job.ledgers...) {
		ledger.Close()
	}
	if job.rounds != nil {
		for _, agent := range job.rounds.agents {
			agent.Close()
		}
	}
}

// runOperation returns nil if the operation did all of its work. Only the library retries its calls.
func (job *job) runOperation(number int) error {
	ctx, cancel := context.WithTimeout(context.Background(), job.definition.callTimeout)
	defer cancel()
	err := job.sendOperation(ctx, job.ledgers[number%len(job.ledgers)], number)
	switch client.GetErrorReason(err) {
	case apierror.InvalidArgument, apierror.PermissionDenied, apierror.UnknownPatient, apierror.NotFound:
		// Overload explains none of these, and a job that is refused for them applies no load.
		job.accounts.AddViolation("operation %d is valid, but failed with: %v", number, err)
	}
	return err
}

func (job *job) visitCohort(cohortIndex int, visit func(number int)) {
	seed := draw.NewValue(job.Seed, "overload cohorts").Derive(cohortIndex)
	ledgerjob.VisitCohort(seed, job.PatientCount, job.OperationSize, visit)
}

func (job *job) listTokens(cohortIndex int) []client.Token {
	tokens := make([]client.Token, 0, job.OperationSize)
	job.visitCohort(cohortIndex, func(number int) { tokens = append(tokens, ledgerjob.MakeToken(job.Seed, number)) })
	return tokens
}

func (job *job) listIndexes(cohortIndex int) []client.PatientIndex {
	indexes := make([]client.PatientIndex, 0, job.OperationSize)
	job.visitCohort(cohortIndex, func(number int) { indexes = append(indexes, job.accounts.Indexes[number]) })
	return indexes
}

func (job *job) readStatement(ctx context.Context, ledger *client.Ledger, number int) error {
	request := &pomonav1.GetBudgetRequest{Token: job.listTokens(number)[0][:], IncludeStatement: true}
	budget, err := ledger.GetBudget(ctx, request)
	hasSpend := budget.GetRemainingUnits() != budget.GetPolicy().GetCapacityUnits()
	if err == nil && (budget.GetStatement() == nil || hasSpend) {
		job.accounts.AddViolation("read %d returned %v, expected a statement and no spend", number, budget)
	}
	return err
}

// enrollBatch enrolls one new patient among known ones. Every call is therefore a write, while the
// ledger's state stays small enough that its memory can be compared between steps.
func (job *job) enrollBatch(ctx context.Context, ledger *client.Ledger, number int) error {
	tokens := job.listTokens(number)
	tokens[0] = ledgerjob.MakeToken(job.Seed, job.PatientCount+number)
	request := &pomonav1.EnrollPatientsRequest{Policy: ledgerjob.PolicyName, Tokens: patient.JoinTokens(tokens)}
	response, err := ledger.EnrollPatients(ctx, request)
	indexes := response.GetPatientIndexes()
	if err == nil && (len(indexes) == 0 || !slices.Equal(indexes[1:], job.listIndexes(number)[1:])) {
		job.accounts.AddViolation("enrollment %d returned other patient_indexes than the first enrollment", number)
	}
	return err
}

// submitStudy creates a study that starts after the run, and whose version 0 the job downloads.
func (job *job) submitStudy(ctx context.Context, operator *client.Ledger) error {
	// Random weights keep compression from shrinking the work.
	weights, seed := make([]float32, job.OperationSize), draw.NewValue(job.Seed, "overload weights")
	for index := range weights {
		weights[index] = float32(seed.Derive(index).ToRange(-1, 1))
	}
	model, err := client.NewModel([]client.Tensor{{Name: "weights", Shape: []int{len(weights)}, Values: weights}})
	if err != nil {
		return err
	}
	job.modelHash = sha256.Sum256(model.EncodeSafetensors())
	_, err = operator.SubmitStudy(ctx, newStudySpec(downloadStudyName, time.Now().Add(24*time.Hour), time.Minute), model)
	return err
}

func newStudySpec(name string, startTime time.Time, period time.Duration) *pomonav1.StudySpec {
	return &pomonav1.StudySpec{
		Name: name, RoundCount: 1, ClipNorm: 1, NoiseMultiplier: 100, SamplingRate: 1,
		MaxCohortSize: 1_000_000, ClientCount: bystanderHospitalCount,
		Optimizer: &pomonav1.OptimizerSpec{
			LearningRate: 1, Divisor: 1, Algorithm: &pomonav1.OptimizerSpec_Sgd{Sgd: &pomonav1.SGDSpec{}},
		},
		Period: durationpb.New(period), StartTime: timestamppb.New(startTime),
	}
}

func (job *job) downloadModel(ctx context.Context, ledger *client.Ledger, number int) error {
	response, err := ledger.GetModel(ctx, &pomonav1.GetModelRequest{Study: downloadStudyName, Version: new(uint64(0))})
	if err == nil && sha256.Sum256(response.GetWeights()) != job.modelHash {
		job.accounts.AddViolation("download %d differs from the submitted model", number)
	}
	return err
}
