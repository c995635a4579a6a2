package hospitaljob

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing/fstest"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
	"github.com/pomona-consortium/pomona/internal/training/table"
	"github.com/pomona-consortium/pomona/internal/verify/bench/ledgerjob"
)

// These are as in train.py.
const (
	featureCount, firstWidth, secondWidth, classCount = 32, 256, 354, 2
	parameterCount                                    = (featureCount+1)*firstWidth + (firstWidth+1)*secondWidth + (secondWidth+1)*classCount
	maxRowCount                                       = 3
)

const (
	policyName = "hospital"
	// The hospital has populationFactor times the patients of one study. A tenth of each cohort is in every study.
	populationFactor = 50
	peerPatientCount = 100
)

//go:embed train.py
var programSource string

func openLedger(configPath string) (*client.Ledger, error) {
	configuration, err := client.LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	return client.NewLedger(configuration)
}

// createStudies enrolls every hospital's patients, registers the tables and creates the studies. It returns the patients of each
// other hospital.
func (run *job) createStudies(ctx context.Context) (peerPatients [][]client.PatientIndex, err error) {
	_, err = run.operator.CreatePolicy(ctx, &pomonav1.CreatePolicyRequest{
		Name: policyName, Allowance: &pomonav1.CreatePolicyRequest_CapacityUnits{CapacityUnits: 1e18}, Delta: 1e-6, Order: 2, MaxAllowanceShare: 1,
	})
	tokenCount := 0
	for index := 0; index < hospitalCount && err == nil; index++ {
		enrollment, patientCount := client.Enrollment{Policy: policyName, Hospital: identity.FormatHospitalName(index)}, peerPatientCount
		if index == 0 {
			patientCount = populationFactor * run.PatientCount
		}
		for ; len(enrollment.Tokens) < patientCount; tokenCount++ {
			enrollment.Tokens = append(enrollment.Tokens, ledgerjob.MakeToken(run.Seed, tokenCount))
		}
		result, enrollErr := run.operator.EnrollTokens(ctx, enrollment)
		if err = enrollErr; err == nil && index > 0 {
			peerPatients = append(peerPatients, result.Patients)
		}
	}
	random, tables := rand.New(rand.NewPCG(run.Seed, 0)), make([]*pomonav1.DataSpec, run.StudyCount)
	for index := 0; index < run.StudyCount && err == nil; index++ {
		tables[index], err = run.registerTable(fmt.Sprint("table_", index), random)
	}
	if err != nil {
		return nil, err
	}
	run.startTime, run.approvals = time.Now().Add(run.StartDelay), make([]client.Approval, run.StudyCount)
	var creations errgroup.Group
	creations.SetLimit(8)
	for index := range run.StudyCount {
		creations.Go(func() error { return run.createStudy(ctx, index, tables[index]) })
	}
	return peerPatients, creations.Wait()
}

func (run *job) registerTable(name string, random *rand.Rand) (*pomonav1.DataSpec, error) {
	registration := table.Registration{
		Path: filepath.Join(run.cluster.Directory, name+".csv"), TokenColumn: "token", Columns: map[string]dataframe.Type{"y": dataframe.Number},
	}
	text := []byte("token,y")
	for index := range featureCount {
		registration.Columns[fmt.Sprint("x", index)], text = dataframe.Number, fmt.Appendf(text, ",x%d", index)
	}
	numbers := map[int]bool{}
	for len(numbers) < run.PatientCount {
		number := len(numbers)
		if number >= run.PatientCount/10 {
			number = random.IntN(populationFactor * run.PatientCount)
		}
		if numbers[number] {
			continue
		}
		numbers[number] = true
		token := ledgerjob.MakeToken(run.Seed, number)
		for range 1 + random.IntN(maxRowCount) {
			text = fmt.Appendf(text, "\n%x,%d", token[:], random.IntN(classCount))
			for range featureCount {
				text = strconv.AppendFloat(append(text, ','), random.NormFloat64(), 'f', 3, 64)
			}
		}
	}
	err := cmp.Or(os.WriteFile(registration.Path, text, 0o600), table.NewRegistry(run.agentConfig.Agent.DataDirectory).Register(name, registration))
	return &pomonav1.DataSpec{Table: name, Columns: registration.ListColumns()}, err
}

func (run *job) createStudy(ctx context.Context, index int, data *pomonav1.DataSpec) error {
	random, widths := rand.New(rand.NewPCG(run.Seed, uint64(index)+1)), []int{featureCount, firstWidth, secondWidth, classCount}
	var tensors []client.Tensor
	for layer, width := range widths[1:] {
		values := make([]float32, width*widths[layer])
		for position := range values {
			values[position] = float32(random.NormFloat64() / 16)
		}
		tensors = append(tensors, client.Tensor{Name: fmt.Sprint(2*layer, ".weight"), Shape: []int{width, widths[layer]}, Values: values},
			client.Tensor{Name: fmt.Sprint(2*layer, ".bias"), Shape: []int{width}})
	}
	weights, err := client.NewModel(tensors)
	// No two studies have the same bundle.
	code, packErr := client.PackBundle(fstest.MapFS{"train.py": {Data: fmt.Appendf(nil, "%s# Study %d\n", programSource, index)}}, "train.py", nil)
	if err := cmp.Or(err, packErr); err != nil {
		return err
	}
	run.approvals[index], err = run.operator.SubmitStudy(ctx, &pomonav1.StudySpec{
		Name: fmt.Sprint("study-", index), Data: data, RoundCount: run.getRoundLimit(), ClipNorm: 1, NoiseMultiplier: 2, MaxAllowanceShare: 1,
		MaxCohortSize: uint64(run.PatientCount + hospitalCount*peerPatientCount), ClientCount: hospitalCount,
		Period: durationpb.New(run.Period), StartTime: timestamppb.New(run.startTime), Optimizer: &pomonav1.OptimizerSpec{LearningRate: 0.1},
	}, weights, client.WithBundle(code), client.AllowNoisyRounds())
	return err
}

// getRoundLimit leaves rounds for the time after the kill.
func (run *job) getRoundLimit() uint64 { return uint64(run.RoundCount + 2*maxRecoveryPeriodCount + 1) }

func (run *job) approveStudies() error {
	store := approval.NewStore(run.agentConfig)
	for _, approved := range run.approvals {
		if _, err := store.ApproveStudy(approved.Study, approved.SpecHash, run.getRoundLimit()); err != nil {
			return err
		}
	}
	return nil
}

// runPeer adds zeros for another hospital to every study, until ctx ends.
func (run *job) runPeer(ctx context.Context, hospitalIndex int, patients []client.PatientIndex) error {
	path, err := run.cluster.IssueConfig(identity.Principal{Role: identity.RoleClient, Hospital: identity.FormatHospitalName(hospitalIndex), Name: "peer"})
	configuration, loadErr := client.LoadConfig(path)
	if err := cmp.Or(err, loadErr); err != nil {
		return err
	}
	configuration.DiscardAccount, configuration.Timing.SendImmediately, configuration.Logger = true, true, slog.New(slog.DiscardHandler)
	agent, err := client.NewAgent(configuration)
	if err != nil {
		return err
	}
	defer agent.Close()
	zeros := make([]float64, parameterCount)
	var studies errgroup.Group
	for _, approved := range run.approvals {
		studies.Go(func() error {
			err := agent.Run(ctx, approved, patients, func(_ context.Context, _ *client.Model, update *client.Update) error {
				return update.AddClippedBatch(update.GetPatients(), zeros)
			})
			if ctx.Err() != nil {
				return nil
			}
			return err
		})
	}
	return studies.Wait()
}
