// Package historytest builds the history that a correct service would leave, for tests to modify.
package historytest

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// WorkloadJSON has one model with rounds at 0, 10 and 20 s. Class 0 has opted out, class 1 always has
// budget, and class 2 runs out.
const WorkloadJSON = `{
	"seed": 1, "core_count": null, "duration_s": 30, "patient_count": 4000, "hospital_count": 12,
	"hospital_zipf_exponent": 0.6, "multi_hospital_fraction": 0.2, "hot_patient_count": 200, "patient_id_layout": "sparse",
	"allowance_classes": [[0.05, 0, 0, 0], [0.75, 2, 0, 0.5], [0.2, 0.3, 0.2, 0.3]],
	"model_groups": [{"model_count": 1, "cohort_size": 2000, "cohort_churn": 0.1, "client_count": 16,
		"parameter_count": 4000, "period_s": 10, "noise_multiplier": 4, "sampling_rate": 1}],
	"client_dropout_rate": 0, "hospital_dropout_rate": 0, "straggler_fraction": 0, "start_spread": 0,
	"direct_transactions": [1, 2, 0.001, 0], "faults": [],
	"pass_criteria": {"min_on_time_fraction": 0.99, "min_fault_on_time_fraction": 0.9, "min_admission_fraction": 0.99,
		"max_p99_overhead_s": 1, "max_direct_p99_ms": 100}
}`

// The times of each round, from its scheduled start. The last client never uploads, so uploads close
// at 6 s, and the overhead is 0.5 s.
const (
	AdmissionDelay = 200 * time.Millisecond
	ReadableDelay  = 6300 * time.Millisecond
	uploadDelay    = 2 * time.Second
	shardCount     = 2
)

type builder struct {
	testing.TB
	workload   *workload.Workload
	history    *history.History
	model      *population.Model
	enrollment *population.Enrollment
	random     *rand.Rand
	// These are indexed by position.
	capacityUnits, spentUnits []uint64
	weights                   []float32
}

// Build returns the workload of WorkloadJSON after modifiers, and a history that passes. After each
// round, one transaction commits and one contributor's budget is read.
func Build(t testing.TB, modifiers ...func(*workload.Workload)) (*workload.Workload, *history.History) {
	t.Helper()
	definition, err := workload.Parse([]byte(WorkloadJSON))
	if err != nil {
		t.Fatal(err)
	}
	for _, modify := range modifiers {
		modify(definition)
	}
	patients := population.NewPatients(definition)
	builder := &builder{TB: t, workload: definition, model: population.ListModels(definition)[0], random: rand.New(rand.NewPCG(1, 2))}
	builder.enrollment = Enroll(t, definition)
	builder.history = &history.History{
		Directory:     builder.enrollment.Directory,
		Models:        make([]history.Model, 1),
		SchedulingLag: history.NewHistogram(),
	}
	builder.weights = make([]float32, builder.model.ParameterCount)
	for _, patientIndex := range builder.enrollment.PatientIndexes {
		class := patients.GetClass(int(patientIndex))
		builder.capacityUnits = append(builder.capacityUnits, patients.GetCapacityUnits(class))
		builder.spentUnits = append(builder.spentUnits, patients.GetPriorSpendUnits(int(patientIndex), class))
	}
	cohort := population.NewCohort(builder.model, builder.enrollment)
	for roundIndex := range builder.model.RoundCount {
		builder.addRound(roundIndex, cohort.ListNamedPatients())
		cohort.AdvanceRound()
	}
	record := &builder.history.Models[0]
	finalRead := record.Versions[len(record.Versions)-1]
	finalRead.Time, finalRead.IsFinalRead = 40*time.Second, true
	record.Versions = append(record.Versions, finalRead)
	builder.history.Final.Time = finalRead.Time
	for position, spentUnits := range builder.spentUnits {
		builder.history.Final.RemainingUnits = append(builder.history.Final.RemainingUnits, builder.capacityUnits[position]-spentUnits)
	}
	builder.history.Usage.ServiceCPUTime = 6 * time.Second
	return definition, builder.history
}

// Enroll puts the workload's patients on two shards, alternately.
func Enroll(t testing.TB, definition *workload.Workload) *population.Enrollment {
	t.Helper()
	ledgerIndexes := make([]patient.Index, definition.PatientCount)
	for patientIndex := range ledgerIndexes {
		ledgerIndexes[patientIndex] = patient.MakeIndex(uint32(patientIndex%shardCount), uint32(patientIndex/shardCount))
	}
	enrollment, err := population.NewEnrollment(population.NewPatients(definition), shardCount, ledgerIndexes)
	if err != nil {
		t.Fatal(err)
	}
	return enrollment
}

func (builder *builder) checkError(err error) {
	if err != nil {
		builder.Fatal(err)
	}
}

// chargePatients returns the outcome of charging rho to each position.
func (builder *builder) chargePatients(positions []uint32, state pomonav1.OutcomeState, rho float64) history.Outcome {
	costUnits := uint64(math.Ceil(rho * workload.UnitsPerRho))
	for _, position := range positions {
		builder.spentUnits[position] += costUnits
	}
	return history.Outcome{
		State:        state,
		CostUnits:    slices.Repeat([]uint64{costUnits}, len(builder.workload.AllowanceClasses)),
		ChargedCount: uint64(len(positions)),
	}
}

func (builder *builder) isEligible(position uint32, rho float64) bool {
	return float64(builder.capacityUnits[position]-builder.spentUnits[position]) >= rho*workload.UnitsPerRho
}

func (builder *builder) addRound(roundIndex int, namedLists [][]patient.Index) {
	model, enrollment := builder.model, builder.enrollment
	start, clientCount := model.GetScheduledStart(roundIndex), len(model.Clients)
	settings := quantization.Settings{
		ParameterCount:  model.ParameterCount,
		ClipNorm:        1,
		NoiseMultiplier: model.NoiseMultiplier,
		MaxCohortSize:   model.CohortSize,
		MaxDropout:      quantization.DefaultMaxDropout,
	}
	parameters, err := quantization.DeriveParameters(settings, clientCount, model.GetHospitalClientCount(0))
	builder.checkError(err)
	attempt := history.Attempt{
		ID:            history.AttemptID{Round: uint64(roundIndex + 1), Attempt: 1},
		RoundIndex:    roundIndex,
		OpenTime:      start,
		DecisionTime:  start + ReadableDelay,
		DuplicateTime: start + uploadDelay - 1,
		Parameters:    parameters,
		Sum:           make([]uint32, settings.GetVectorLength()),
	}
	codec := quantization.NewCodec(parameters, attempt.RotationSeed)

	// An eligible patient goes to the first client that names it. The mask graph is a ring.
	isAssigned, admittedLists := map[patient.Index]bool{}, make([][]patient.Index, clientCount)
	for number, id := range model.Clients {
		for _, ledgerIndex := range namedLists[number] {
			if !isAssigned[ledgerIndex] && builder.isEligible(enrollment.GetPosition(ledgerIndex), model.GetMaxRho()) {
				isAssigned[ledgerIndex], admittedLists[number] = true, append(admittedLists[number], ledgerIndex)
			}
		}
		client := history.Client{
			Hospital:      id.Hospital,
			Index:         id.Index,
			JoinTime:      start + 1,
			AdmissionTime: start + AdmissionDelay,
			Sigma:         parameters.Sigma,
			RosterIndex:   uint16(number),
			Neighbors:     []uint16{uint16((number + 1) % clientCount), uint16((number + clientCount - 1) % clientCount)},
			AdmittedCount: uint32(len(admittedLists[number])),
			LastJoinTime:  start + AdmissionDelay/2,
		}
		if number < clientCount-1 {
			client.Upload, client.UploadTime, client.IsSurvivor, client.IsInSum = history.UploadAccepted, start+uploadDelay, true, true
			builder.addVector(&client, codec, admittedLists[number], attempt.Sum)
		}
		attempt.Clients = append(attempt.Clients, client)
	}
	attempt.Contributed, attempt.Unused = enrollment.MergeLists(admittedLists[:clientCount-1]),
		enrollment.MergeLists(admittedLists[clientCount-1:])
	denied := enrollment.MergeLists(namedLists)
	denied.AndNot(enrollment.MergeLists(admittedLists))

	multiplier, err := parameters.ComputeEffectiveNoiseMultiplier(clientCount - 1 - model.GetHospitalClientCount(0))
	builder.checkError(err)
	attempt.Decision = builder.chargePatients(attempt.Contributed.ToArray(), pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED,
		1/(2*multiplier*multiplier))
	decoded, err := codec.DecodeDithered(nil, attempt.Sum)
	builder.checkError(err)
	for coordinate, value := range decoded.Gradient {
		builder.weights[coordinate] = float32(float64(builder.weights[coordinate]) - value)
	}
	hash := history.HashWords(builder.weights)
	attempt.Decision.ModelHash = hash
	attempt.Final = attempt.Decision

	record := &builder.history.Models[0]
	record.Rounds = append(record.Rounds, history.Round{AdmittingAttempt: attempt.ID, Denied: denied})
	record.Attempts = append(record.Attempts, attempt)
	record.Versions = append(
		record.Versions,
		history.Version{
			Number:      attempt.ID.Round,
			Time:        start + ReadableDelay,
			FileHash:    hash,
			SumHash:     history.HashWords(attempt.Sum),
			WeightsHash: hash,
		},
	)
	record.Prepares = append(record.Prepares,
		history.Prepare{Attempt: attempt.ID, Digest: hash, Survived: append(slices.Repeat([]bool{true}, clientCount-1), false)})
	record.Reveals = append(record.Reveals,
		history.Reveal{Attempt: attempt.ID, Digest: hash, Time: start + ReadableDelay - 1, ShareCount: clientCount - 1 + 2})

	contributors := attempt.Contributed.ToArray()
	builder.addTransactionAndRead(start+8*time.Second,
		contributors[slices.IndexFunc(contributors, func(position uint32) bool { return builder.isEligible(position, 1) })])
}

func (builder *builder) addVector(client *history.Client, codec *quantization.Codec, admitted []patient.Index, sum []uint32) {
	gradientSum := make([]float64, builder.model.ParameterCount)
	for _, ledgerIndex := range admitted {
		gradientSum[builder.enrollment.PatientIndexes[builder.enrollment.GetPosition(ledgerIndex)]%workload.SignalCoordinateCount]++
	}
	accumulator, err := quantization.NewAccumulator(len(gradientSum), 1)
	builder.checkError(err)
	builder.checkError(accumulator.AddClippedSum(gradientSum, len(admitted)))
	encoded := make([]uint32, len(sum))
	builder.checkError(codec.Encode(encoded, accumulator, len(admitted)))
	for _, value := range append(gradientSum, float64(len(admitted))/8) {
		client.InputSquaredNorm += value * value
	}
	for coordinate, value := range encoded {
		noise := math.Round(builder.random.NormFloat64() * float64(client.Sigma))
		sum[coordinate] += value + uint32(int32(noise))
		client.EncodedSquaredNorm += float64(int32(value)) * float64(int32(value))
		client.NoiseSquaredNorm += noise * noise
		if coordinate < history.NoiseSignCount && noise < 0 {
			client.NoiseSigns[coordinate/64] |= 1 << (coordinate % 64)
		}
	}
}

func (builder *builder) addTransactionAndRead(instant time.Duration, position uint32) {
	const latency = 20 * time.Millisecond
	positions := []uint32{position}
	builder.history.Transactions = append(builder.history.Transactions, history.Transaction{
		ScheduledTime: instant,
		ReserveTime:   instant + latency/2,
		FinishTime:    instant + latency,
		DecisionTime:  instant + latency,
		Named:         positions,
		Admitted:      positions,
		IsCommitSent:  true,
		Decision: builder.chargePatients(positions, pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED,
			builder.workload.DirectTransactions.Cost),
	})
	builder.history.Reads = append(builder.history.Reads, history.BudgetRead{
		Position: position, BeginTime: instant + 2*latency, EndTime: instant + 2*latency + 5*time.Millisecond,
		CommittedUnits: builder.spentUnits[position], RemainingUnits: builder.capacityUnits[position] - builder.spentUnits[position],
	})
}
