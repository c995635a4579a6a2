package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
)

const (
	statisticsStudy      = "statistics"
	statisticsMultiplier = 2
	tableName            = "visits"
	tablePatientCount    = 600
	minSelectedAge       = 65
)

var statisticsStudyFile = fmt.Sprintf(`kind = "statistics"
name = %q
client_count = %d
round_count = 1000
retained_version_count = 1000
period = "4s"
join_timeout = "1s"
upload_timeout = "3s"
noise_multiplier = %d
max_allowance_share = 1
max_cohort_size = 1000
data = { table = %q, where = "age >= %d" }
statistics = [{ function = "count" }, { function = "mean", column = "age", bounds = [0, 100] }]
`, statisticsStudy, hospitalCount, statisticsMultiplier, tableName, minSelectedAge)

// Statistics is a repeated statistics study that the daemons compute from their tables. Its patients are in nothing else.
type Statistics struct {
	Patients []TablePatient
	Attempts []AttemptRead
	Figures  []Figure
}

// TablePatient has the same age in every row. Committed is read at the end of the run.
type TablePatient struct {
	Age         int
	IsWithdrawn bool
	Committed   uint64
}

// Figure is one released value, and its 95% interval.
type Figure struct {
	Round               uint64
	Name                string
	Value, Lower, Upper float64
}

// startStatistics gives every patient two rows at one hospital or two, and withdraws one patient in five.
func (run *run) startStatistics(ctx context.Context) error {
	cluster, random := run.cluster, run.newRandom("statistics")
	if cluster.python == "" {
		return nil
	}
	var tables [hospitalCount]strings.Builder
	var tokens [hospitalCount][]client.Token
	for position := range tablePatientCount {
		token, patient := drawToken(random), TablePatient{Age: 40 + random.IntN(60), IsWithdrawn: position%5 == 0}
		run.tableTokens, run.record.Statistics.Patients = append(run.tableTokens, token), append(run.record.Statistics.Patients, patient)
		for _, hospital := range slices.Compact([]int{position % hospitalCount, position / hospitalCount % hospitalCount}) {
			tables[hospital].WriteString(strings.Repeat(fmt.Sprintf("%x,%d\n", token[:], patient.Age), 2))
			tokens[hospital] = append(tokens[hospital], token)
		}
	}
	for index, hospital := range run.hospitals {
		result, err := hospital.EnrollTokens(ctx, client.Enrollment{Policy: "large", Tokens: tokens[index]})
		if err != nil {
			return err
		}
		for _, patient := range result.Patients {
			run.tablePatients[patient] = true
		}
	}
	for position, patient := range run.record.Statistics.Patients {
		if patient.IsWithdrawn {
			request := &pomonav1.WithdrawConsentRequest{Token: run.tableTokens[position][:]}
			if _, err := run.hospitals[position%hospitalCount].WithdrawConsent(ctx, request); err != nil {
				return err
			}
		}
	}
	studyPath := cluster.getPath("statistics.study")
	err := errors.Join(os.WriteFile(studyPath, []byte(statisticsStudyFile), 0o600), cluster.runCommand(ctx, "study", "create", studyPath))
	hash, hashErr := cluster.readCommandOutput(ctx, "study", "hash", studyPath)
	err = errors.Join(err, hashErr)
	for index, daemon := range cluster.servers[roleAgent] {
		path, config := cluster.getPath(daemon.name+".csv"), "--config="+cluster.getPath(daemon.name+".toml")
		err = errors.Join(err, os.WriteFile(path, []byte("token,age\n"+tables[index].String()), 0o600),
			cluster.runCommand(ctx, "agent", "table", "register", tableName, path, "--number", "age", config),
			cluster.runCommand(ctx, "agent", "approve", statisticsStudy, "--hash", strings.TrimSpace(string(hash)), config))
	}
	return err
}

// readStatistics follows the end of the load.
func (run *run) readStatistics(ctx context.Context) error {
	statistics := &run.record.Statistics
	if len(statistics.Patients) == 0 {
		return nil
	}
	statistics.Attempts = run.waitForFinalAttempts(ctx, statisticsStudy)
	for _, attempt := range statistics.Attempts {
		if !attempt.isCharged() {
			continue
		}
		results, err := run.operator.FetchStatistics(ctx, statisticsStudy, attempt.ID.Round)
		if err != nil {
			return err
		}
		for _, result := range results {
			statistics.Figures = append(statistics.Figures, Figure{attempt.ID.Round, result.Name, result.Value, result.Lower, result.Upper})
		}
	}
	for position, token := range run.tableTokens {
		response, err := run.auditor.GetBudget(ctx, &pomonav1.GetBudgetRequest{Token: token[:]})
		if err != nil {
			return err
		}
		statistics.Patients[position].Committed = response.CommittedUnits
	}
	return nil
}

// checkStatistics requires that each round charges every consenting patient of the tables once, whether or not the
// condition selects them, and that each figure is a noised value of the selected ones.
func checkStatistics(analysis *analysis, report reporter) {
	statistics := analysis.Statistics
	var expectedUnits uint64
	for _, attempt := range statistics.Attempts {
		if attempt.isCharged() {
			expectedUnits += attempt.getCost(0)
			if ratio := float64(attempt.getCost(0)) / computeCostUnits(analysis.Policies[0].Order, statisticsMultiplier, 1); ratio < 0.99 || ratio > 1+1e-9 {
				report("%s costs %g times the cost of its noise multiplier", attempt.ID, ratio)
			}
		}
	}
	exact := map[string]float64{}
	for position, patient := range statistics.Patients {
		if patient.IsWithdrawn && patient.Committed > 0 || !patient.IsWithdrawn && patient.Committed != expectedUnits {
			report("patient %d of the table is %+v, and the rounds cost %d", position, patient, expectedUnits)
		}
		if !patient.IsWithdrawn && patient.Age >= minSelectedAge {
			exact["patient_count"]++
			exact["sum"] += float64(patient.Age)
		}
	}
	exact["mean"] = exact["sum"] / exact["patient_count"]
	var squareSum, countFigureCount float64
	for _, figure := range statistics.Figures {
		// Half of the interval is 1.96 deviations, so this allows 7.8.
		if expected := exact[figure.Name]; !(math.Abs(figure.Value-expected) <= 2*(figure.Upper-figure.Lower)) {
			report("%+v is too far from the exact value %g", figure, expected)
		}
		if figure.Name == "patient_count" {
			noise := figure.Value - exact[figure.Name]
			squareSum, countFigureCount = squareSum+noise*noise, countFigureCount+1
		}
	}
	// With 20 samples, the chance of a false report is below 1e-8.
	if deviation := math.Sqrt(squareSum / countFigureCount); countFigureCount >= 20 && deviation < statisticsMultiplier/4.0 {
		report("the counts deviate by %g from the exact one, expected at least the noise multiplier %d", deviation, statisticsMultiplier)
	}
}
