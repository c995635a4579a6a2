// Package demo trains one model on synthetic patients, on a local cluster of real processes. Apart
// from starting that cluster, it uses only the public library, as a hospital or a researcher would.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
)

const (
	hospitalCount = 8
	dropoutRate   = 0.05

	policyEpsilon = 10
	policyDelta   = 1e-5
	// policyOrder gives the study a lower epsilon than the default order, which suits the whole allowance.
	policyOrder = 5
	// noiseMultiplier lets maxRoundCount rounds fit under the policy's default ceiling: they cost 24% of the allowance.
	noiseMultiplier = 3.7
	maxRoundCount   = 10

	// DefaultUploadTimeout is about four times what a round needs on two cores. A round with a
	// dropout lasts this long.
	DefaultUploadTimeout = 2 * time.Second
	startTimeout         = 2 * time.Minute
)

// Options size the demo. Zero selects each default.
type Options struct {
	// BinaryPath is the pomona executable. The default is the running one.
	BinaryPath string
	// PatientCount defaults to 3,000, ClientsPerHospital to 5 and RoundCount to its maximum, 10.
	PatientCount, ClientsPerHospital, RoundCount int
	// UploadTimeout is the time from the start of a round until uploads close.
	UploadTimeout time.Duration
}

// Report is the outcome of a demo whose final audit passed.
type Report struct {
	PatientCount    int           `json:"patient_count"`
	ClientCount     int           `json:"client_count"`
	ParameterCount  int           `json:"parameter_count"`
	PolicyEpsilon   float64       `json:"policy_epsilon"`
	PolicyDelta     float64       `json:"policy_delta"`
	ChanceAccuracy  float64       `json:"chance_accuracy"`
	Accuracy        float64       `json:"accuracy"`
	Rounds          []RoundReport `json:"rounds"`
	Audit           AuditReport   `json:"audit"`
	DurationSeconds float64       `json:"duration_s"`
}

// demo is the state of one run.
type demo struct {
	Options
	output     io.Writer
	cluster    *localcluster.Cluster
	population *population
	operator   *client.Ledger
	policy     *pomonav1.Policy
	clients    []*trainingClient
	// accounts is the demo's own record of each patient's spend, to compare with the ledger's.
	accounts map[client.PatientIndex]uint64
	report   Report
}

// Run runs the demo, and describes each step on output. Whatever the result, it stops every process
// that it started and removes their files.
func Run(ctx context.Context, options Options, output io.Writer) (_ *Report, err error) {
	startTime := time.Now()
	options.PatientCount = cmp.Or(options.PatientCount, 3000)
	options.ClientsPerHospital = cmp.Or(options.ClientsPerHospital, 5)
	options.RoundCount = cmp.Or(options.RoundCount, maxRoundCount)
	options.UploadTimeout = cmp.Or(options.UploadTimeout, DefaultUploadTimeout)

	directory, err := os.MkdirTemp("", "pomona-demo-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	cluster, err := localcluster.Open(localcluster.Options{
		Directory:  directory,
		BinaryPath: options.BinaryPath,
		Topology:   localcluster.Topology{HospitalCount: hospitalCount},
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()

	demo := &demo{Options: options, output: output, cluster: cluster, accounts: map[client.PatientIndex]uint64{}}
	if err := demo.runSteps(ctx); err != nil {
		// An orderly stop would wait for the round in progress. Close reports any earlier crash.
		for _, process := range cluster.ListProcesses() {
			_ = process.Kill()
		}
		return nil, err
	}
	demo.report.DurationSeconds = time.Since(startTime).Seconds()
	return &demo.report, nil
}

func (demo *demo) runSteps(ctx context.Context) error {
	demo.printStep(1, "Starting a local cluster")
	startCtx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := demo.cluster.Start(startCtx); err != nil {
		return err
	}
	demo.printLine("%d ledger nodes, %d aggregators and %d trustees, each in its own process, with mutual TLS.",
		len(demo.cluster.LedgerNodes), len(demo.cluster.Aggregators), len(demo.cluster.Trustees))

	var err error
	if demo.operator, err = demo.openLedger(localcluster.AdminPrincipal.Name); err != nil {
		return err
	}
	defer demo.operator.Close()
	random := rand.New(rand.NewPCG(1, 1))
	demo.population = generatePopulation(random, demo.PatientCount)

	demo.printStep(2, "Enrolling synthetic patients")
	if err := demo.enrollPatients(ctx); err != nil {
		return err
	}
	demo.printStep(3, "Training a model to tell %d diagnoses apart", diagnosisCount)
	if err := demo.trainModel(ctx, random); err != nil {
		return err
	}
	demo.printStep(4, "Auditing the ledger")
	return demo.auditLedger(ctx)
}

// openLedger connects with the certificate of the named operator, researcher or hospital.
func (demo *demo) openLedger(name string) (*client.Ledger, error) {
	config, err := client.LoadConfig(demo.cluster.GetConfigPath(name))
	if err != nil {
		return nil, err
	}
	return client.NewLedger(config)
}

func (demo *demo) enrollPatients(ctx context.Context) error {
	response, err := demo.operator.CreatePolicy(ctx, &pomonav1.CreatePolicyRequest{
		Name:      "standard",
		Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: policyEpsilon},
		Delta:     policyDelta,
		Order:     policyOrder,
	})
	if err != nil {
		return fmt.Errorf("create the policy: %w", err)
	}
	demo.policy = response.GetPolicy()
	for hospital := range hospitalCount {
		if err := demo.enrollHospital(ctx, hospital); err != nil {
			return fmt.Errorf("enroll the patients of hospital %d: %w", hospital, err)
		}
	}
	demo.report = Report{
		PatientCount: len(demo.accounts), ClientCount: len(demo.clients), ParameterCount: parameterCount,
		PolicyEpsilon: policyEpsilon, PolicyDelta: policyDelta, ChanceAccuracy: 1.0 / diagnosisCount,
	}
	demo.printLine("%d patients at %d hospitals; %d are treated at more than one.",
		len(demo.accounts), hospitalCount, demo.population.countMultiHospitalPeople())
	demo.printLine("Each has one lifetime allowance: epsilon %v at delta %v.", demo.policy.GetEpsilon(), demo.policy.GetDelta())
	demo.printLine("About %.0f%% have already spent most of it in other studies.", 100*priorSpendProbability)
	return nil
}

func (demo *demo) trainModel(ctx context.Context, random *rand.Rand) error {
	approval, err := demo.submitStudy(ctx, random)
	if err != nil {
		return fmt.Errorf("create the study: %w", err)
	}
	demo.printLine("%d parameters, %d clients, %.0f%% dropout. Clients upload only masked, noised sums,",
		parameterCount, len(demo.clients), 100*dropoutRate)
	demo.printLine("and a round's model is released only after its patients are charged.")

	ctx, stopClients := context.WithCancel(ctx)
	defer stopClients()
	group, groupCtx := errgroup.WithContext(ctx)
	for _, trainingClient := range demo.clients {
		group.Go(func() error {
			if err := trainingClient.runStudy(groupCtx, approval); groupCtx.Err() == nil {
				return err
			}
			return nil
		})
	}
	group.Go(func() error {
		if err := demo.watchRounds(groupCtx, approval.Study); err != nil {
			return err
		}
		stopClients()
		return nil
	})
	return group.Wait()
}

// submitStudy is the researcher's part.
func (demo *demo) submitStudy(ctx context.Context, random *rand.Rand) (client.Approval, error) {
	researcher, err := demo.openLedger(localcluster.ResearcherPrincipal.Name)
	if err != nil {
		return client.Approval{}, err
	}
	defer researcher.Close()
	initialModel, err := newInitialModel(random)
	if err != nil {
		return client.Approval{}, err
	}
	return researcher.SubmitStudy(ctx, &pomonav1.StudySpec{
		Name:                 "diagnosis",
		RoundCount:           uint64(demo.RoundCount),
		ClipNorm:             1,
		NoiseMultiplier:      noiseMultiplier,
		MaxCohortSize:        uint64(demo.PatientCount),
		MaxAllowanceShare:    demo.policy.GetMaxAllowanceShare(),
		ClientCount:          uint32(len(demo.clients)),
		JoinTimeout:          durationpb.New(demo.UploadTimeout / 2),
		UploadTimeout:        durationpb.New(demo.UploadTimeout),
		RetainedVersionCount: maxRoundCount + 1,
		Optimizer: &pomonav1.OptimizerSpec{
			LearningRate: 3,
			Algorithm:    &pomonav1.OptimizerSpec_Sgd{Sgd: &pomonav1.SGDSpec{Momentum: 0.5}},
		},
	}, initialModel, client.AllowNoisyRounds(), client.MaxDeniedFraction(1)) // Nobody would resume a study that a small or depleted cohort paused.
}

func (demo *demo) printStep(number int, format string, arguments ...any) {
	if number > 1 {
		fmt.Fprintln(demo.output)
	}
	fmt.Fprintf(demo.output, "[%d/4] %s\n", number, fmt.Sprintf(format, arguments...))
}

func (demo *demo) printLine(format string, arguments ...any) {
	fmt.Fprintf(demo.output, "      %s\n", fmt.Sprintf(format, arguments...))
}
