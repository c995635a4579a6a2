package historyjob

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/verify/bench/draw"
	"github.com/pomona-consortium/pomona/internal/verify/bench/ledgerjob"
)

const (
	// The hot patient is in every round, and in every hotInterval-th transaction. The rare one is only in the second transaction.
	hotPatient, rarePatient, firstOtherPatient = 0, 1, 2
	hotInterval                                = 10

	transactionPatientCount, roundPatientCount = 8, 100
	minPatientCount                            = firstOtherPatient + roundPatientCount
	// The cost is so low that the hot patient never runs out.
	noiseMultiplier = 1000
	policyName      = "history"
	parameterCount  = 10
	incarnation     = 1
)

// job is the state of a run.
type job struct {
	Options

	cluster                       *localcluster.Cluster
	clusterOptions                localcluster.Options
	operator, auditor, aggregator *ledgerclient.Client
	hospitals                     []*ledgerclient.Client
	indexes                       []patient.Index
	// These count what is charged. hotUnits is the hot patient's direct spend.
	transactionCount, roundCount int
	hotUnits                     atomic.Uint64
}

func (run *job) openClient(principalText string) (*ledgerclient.Client, error) {
	principal, err := identity.ParsePrincipal(principalText)
	if err != nil {
		return nil, err
	}
	issued, err := run.cluster.Deployment.IssueIdentity(principal)
	if err != nil {
		return nil, err
	}
	return ledgerclient.New((&config.Config{Identity: issued}).NewDialer(), run.cluster.ListLedgerAddresses()), nil
}

func (run *job) closeClients() {
	for _, opened := range append(run.hospitals, run.operator, run.auditor, run.aggregator) {
		if opened != nil {
			opened.Close()
		}
	}
}

func encodeWeights(round uint64) ([]byte, error) {
	values := make([]float32, parameterCount)
	values[0] = float32(round)
	weights, err := model.New([]model.Tensor{{Name: "weights", Shape: []int{parameterCount}, Values: values}})
	if err != nil {
		return nil, err
	}
	return weights.EncodeSafetensors(), nil
}

func formatStudyName(number int) string { return fmt.Sprint("study-", number) }

func (run *job) setUp(ctx context.Context) (err error) {
	if err := run.cluster.Start(ctx); err != nil {
		return err
	}
	run.hospitals = make([]*ledgerclient.Client, 4)
	clients := map[string]**ledgerclient.Client{"operator/history": &run.operator, "auditor/history": &run.auditor, "aggregator/history": &run.aggregator}
	for number := range run.hospitals {
		clients[fmt.Sprintf("hospital/%s/history-%d", identity.FormatHospitalName(0), number)] = &run.hospitals[number]
	}
	for principal, opened := range clients {
		if *opened, err = run.openClient(principal); err != nil {
			return err
		}
	}
	if _, err := run.operator.CreatePolicy(ctx, &pomonav1.CreatePolicyRequest{
		Name: policyName, Allowance: &pomonav1.CreatePolicyRequest_CapacityUnits{CapacityUnits: 1e18}, Delta: 1e-6, Order: 2, MaxAllowanceShare: 1,
	}); err != nil {
		return err
	}
	if err := run.enrollPatients(ctx); err != nil {
		return err
	}
	weights, err := encodeWeights(0)
	weightsSHA256 := sha256.Sum256(weights)
	for number := 0; number < run.StudyCount && err == nil; number++ {
		_, err = run.operator.CreateStudy(ctx, &pomonav1.CreateStudyRequest{InitialWeights: weights, Spec: &pomonav1.StudySpec{
			Name: formatStudyName(number), Tensors: []*pomonav1.TensorSpec{{Name: "weights", Shape: []uint64{parameterCount}}},
			InitialWeightsSha256: weightsSHA256[:], RoundCount: 100_000, ClipNorm: 1, NoiseMultiplier: noiseMultiplier, MaxCohortSize: roundPatientCount,
			ClientCount: 10, RetainedVersionCount: 1, MaxAllowanceShare: 1, Optimizer: &pomonav1.OptimizerSpec{LearningRate: 0.1},
		}})
	}
	for group := range uint32(run.cluster.Topology.DecisionGroupCount) {
		go func() {
			// A round that finds the lease lost is repeated.
			for pause := time.Duration(0); transport.Sleep(ctx, pause) == nil; pause = time.Second {
				_, _ = run.aggregator.RenewLease(ctx, &pomonav1.RenewLeaseRequest{DecisionGroup: group, Incarnation: incarnation, Address: "127.0.0.1:1"})
			}
		}()
	}
	return err
}

func (run *job) enrollPatients(ctx context.Context) error {
	configuration, err := client.LoadConfig(run.cluster.GetAdminConfigPath())
	if err != nil {
		return err
	}
	ledger, err := client.NewLedger(configuration)
	if err != nil {
		return err
	}
	defer ledger.Close()
	enrollment := client.Enrollment{Policy: policyName, Hospital: identity.FormatHospitalName(0)}
	for number := range run.PatientCount {
		enrollment.Tokens = append(enrollment.Tokens, ledgerjob.MakeToken(run.Seed, number))
	}
	result, err := ledger.EnrollTokens(ctx, enrollment)
	if err == nil {
		run.indexes = result.Patients
	}
	return err
}

// drawPatients returns count distinct patients, among which are those with the numbers in named.
func (run *job) drawPatients(seed draw.Value, count int, named ...int) []byte {
	set := patient.NewSet()
	for _, number := range named {
		set.Add(run.indexes[number])
	}
	ledgerjob.VisitCohort(seed, run.PatientCount-firstOtherPatient, count-len(named), func(number int) { set.Add(run.indexes[firstOtherPatient+number]) })
	return patient.EncodeSet(set)
}

// repeatUntilCharged repeats charge after an error that leaves nothing charged, as on a machine so busy that a deadline passes.
func repeatUntilCharged(ctx context.Context, charge func() error) error {
	const maxTryCount = 100
	for tryCount := 1; ; tryCount++ {
		err := charge()
		if reason := apierror.GetReason(err); tryCount == maxTryCount ||
			reason != apierror.Stale && reason != apierror.Overloaded && reason != apierror.NotLeaseHolder && !errors.Is(err, errPartlyAdmitted) {
			return err
		}
		if err := transport.Sleep(ctx, 200*time.Millisecond); err != nil {
			return err
		}
	}
}

var errPartlyAdmitted = errors.New("a shard has not admitted its patients")

func (run *job) chargeTransaction(ctx context.Context, number int) error {
	var named []int
	if number%hotInterval == 0 {
		named = []int{hotPatient}
	} else if number == 1 {
		named = []int{rarePatient}
	}
	set := run.drawPatients(draw.NewValue(run.Seed, "history transactions").Derive(number), transactionPatientCount, named...)
	hospital := run.hospitals[number%len(run.hospitals)]
	return repeatUntilCharged(ctx, func() error {
		key := uuid.Must(uuid.NewV7()).String()
		reserved, err := hospital.ReserveBudget(ctx, &pomonav1.ReserveBudgetRequest{
			Key: key, Patients: &pomonav1.PatientSelection{Form: &pomonav1.PatientSelection_PatientSet{PatientSet: set}},
			Mechanism: &pomonav1.Mechanism{NoiseMultiplier: noiseMultiplier},
		})
		if err != nil {
			return err
		} else if reserved.Transaction.AdmittedCount != transactionPatientCount {
			return errPartlyAdmitted
		}
		committed, err := hospital.CommitBudget(ctx, &pomonav1.CommitBudgetRequest{Key: key})
		if err == nil && number%hotInterval == 0 {
			run.hotUnits.Add(committed.Transaction.CostUnits[0])
		}
		return err
	})
}

// chargeRound acts as the aggregator and the trustees of a round without clients.
func (run *job) chargeRound(ctx context.Context, study string, number int) error {
	set := run.drawPatients(draw.NewValue(run.Seed, "history rounds").Derive(number), roundPatientCount, hotPatient)
	var attempt *pomonav1.AttemptID
	if err := repeatUntilCharged(ctx, func() error {
		opened, err := run.aggregator.OpenAttempt(ctx, &pomonav1.OpenAttemptRequest{Study: study, Incarnation: incarnation, RequestId: rand.Uint64()})
		if err != nil {
			return err
		}
		attempt = opened.Attempt
		reserved, err := run.aggregator.ReserveAttempt(ctx, &pomonav1.ReserveAttemptRequest{Attempt: attempt, PatientSet: set})
		if err != nil {
			return err
		} else if len(reserved.UnavailableShards) > 0 {
			return errPartlyAdmitted
		}
		_, err = run.aggregator.CommitAttempt(ctx, &pomonav1.CommitAttemptRequest{
			Attempt: attempt, Certificate: secagg.SignTestCertificate(run.cluster.Deployment, attempt, sha256.Sum256(set)),
			RosterClientCount: 1, Survivors: []string{"hospital-0/client"}, SealedSum: &pomonav1.SealedSum{
				MaskedSum: make([]byte, 4*(parameterCount+1)), UnmaskingRecord: set, Packages: []*pomonav1.TrusteePackage{{Trustee: "trustee-0", Package: set}},
			},
		})
		return err
	}); err != nil {
		return err
	}
	weights, err := encodeWeights(attempt.Round)
	if err == nil {
		_, err = run.aggregator.ReleaseModel(ctx, &pomonav1.ReleaseModelRequest{Attempt: attempt, Weights: weights, SumSha256: make([]byte, sha256.Size)})
	}
	return err
}

// ageLedger charges transactions up to endCount, and the rounds that are due among them.
func (run *job) ageLedger(ctx context.Context, endCount int) error {
	callers, ctx := errgroup.WithContext(ctx)
	var nextNumber atomic.Int64
	nextNumber.Store(int64(run.transactionCount))
	for range run.CallerCount {
		callers.Go(func() (err error) {
			for number := int(nextNumber.Add(1) - 1); number < endCount && err == nil; number = int(nextNumber.Add(1) - 1) {
				err = run.chargeTransaction(ctx, number)
			}
			return err
		})
	}
	endRoundCount := endCount / run.TransactionsPerRound
	for offset := range run.StudyCount {
		callers.Go(func() (err error) {
			for number := run.roundCount + offset; number < endRoundCount && err == nil; number += run.StudyCount {
				for err == nil && int(nextNumber.Load()) < number*run.TransactionsPerRound {
					err = transport.Sleep(ctx, 20*time.Millisecond)
				}
				if err == nil {
					err = run.chargeRound(ctx, formatStudyName(number%run.StudyCount), number)
				}
			}
			return err
		})
	}
	err := callers.Wait()
	run.transactionCount, run.roundCount = endCount, endRoundCount
	return err
}
