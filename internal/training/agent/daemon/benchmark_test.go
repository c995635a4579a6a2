package daemon

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
	"github.com/pomona-consortium/pomona/internal/study/statistics"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/training/agent"
	"github.com/pomona-consortium/pomona/internal/training/table"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	benchmarkRowCount, benchmarkStatisticCount = 1_000_000, 50
	numberColumnCount, textColumnCount         = 10, 5
)

// writeTable writes a table of 15 columns. A patient's rows are scattered.
func writeTable(b *testing.B, patientCount int, format string) table.Registration {
	registration := table.Registration{Path: filepath.Join(b.TempDir(), "table"), TokenColumn: "token", Columns: map[string]dataframe.Type{}}
	schema := parquet.Group{"token": parquet.String()}
	for index := range numberColumnCount {
		registration.Columns[fmt.Sprint("number", index)], schema[fmt.Sprint("number", index)] = dataframe.Number, parquet.Leaf(parquet.DoubleType)
	}
	for index := range textColumnCount {
		registration.Columns[fmt.Sprint("text", index)] = dataframe.Text
		schema[fmt.Sprint("text", index)] = parquet.Encoded(parquet.String(), &parquet.RLEDictionary)
	}
	var text, binary bytes.Buffer
	writer, random := parquet.NewWriter(&binary, parquet.NewSchema("table", schema), parquet.Compression(&parquet.Snappy)), rand.New(rand.NewPCG(1, 2))
	for _, name := range registration.ListColumns() {
		text.WriteString(name + ",")
	}
	text.WriteString("token\n")
	for _, rowNumber := range random.Perm(benchmarkRowCount) {
		var row parquet.Row
		for index := range numberColumnCount + textColumnCount + 1 {
			var value any = math.Round(random.ExpFloat64()*200) / 10
			if index == numberColumnCount+textColumnCount {
				value = fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, rowNumber%patientCount)))
			} else if index >= numberColumnCount {
				value = []string{"north", "south", "east", "west"}[random.IntN(4)]
			}
			row = append(row, parquet.ValueOf(value).Level(0, 0, index))
			fmt.Fprint(&text, value, ",")
		}
		text.Bytes()[text.Len()-1] = '\n'
		testutil.Must(writer.WriteRows([]parquet.Row{row}))
	}
	testutil.RequireNoError(b, writer.Close())
	testutil.RequireNoError(b, os.WriteFile(registration.Path, map[string][]byte{"csv": text.Bytes(), "parquet": binary.Bytes()}[format], 0o600))
	return registration
}

// newBenchmarkSpec has every function, each statistic by groups, and every third one with a condition of its own.
func newBenchmarkSpec() *studyspec.Spec {
	spec := &pomonav1.StudySpec{
		Name: "baseline", ClientCount: 4, NoiseMultiplier: 10, MaxCohortSize: benchmarkRowCount,
		Data: &pomonav1.DataSpec{Table: "visits", Where: "number0 >= 1 and text4 != 'west'"},
	}
	for index := range benchmarkStatisticCount {
		function := []string{"mean", "histogram", "quantile", "count", "mean", "histogram", "mean", "quantile", "kaplan_meier", "covariance"}[index%10]
		column := &pomonav1.StatisticColumn{Expression: fmt.Sprint("number", (index+index/10)%numberColumnCount), Upper: 100}
		settings := &pomonav1.Statistic{
			Function: statistics.ParseFunction(function), Columns: []*pomonav1.StatisticColumn{column}, PerPatient: pomonav1.PatientAggregate(1 + index%6),
			GroupBy: []*pomonav1.GroupAttribute{{Attribute: "text0", Values: []string{"north", "south"}}},
		}
		if index%3 == 0 {
			settings.Where = fmt.Sprintf("number1 > %d or text1 in ['north', 'east']", index)
		}
		switch function {
		case "count":
			settings.Columns, settings.PerPatient = nil, 0
		case "histogram":
			column.Upper, settings.BinEdges = 0, []float64{0, 5, 10, 20, 40, 80}
			if index%10 == 5 {
				column.Expression, settings.BinEdges, settings.Categories, settings.PerPatient = fmt.Sprint("text", 2+index/30), nil, []string{"north", "east"}, 0
			}
		case "kaplan_meier":
			settings.Event, settings.PerPatient = "number2 > 30", 0
		case "covariance":
			settings.Columns = nil
			for index := range numberColumnCount {
				settings.Columns = append(settings.Columns, &pomonav1.StatisticColumn{Expression: fmt.Sprint("number", index), Upper: 100})
			}
		}
		spec.Statistics = append(spec.Statistics, settings)
	}
	return testutil.Must(studyspec.New(spec))
}

// startBenchmarkDaemon returns the parts of an agent that load a table, with its account on and a ledger that has enrolled its patients.
func startBenchmarkDaemon(b *testing.B, patientCount int) *daemon {
	cluster := clustertest.Start(b, localcluster.Options{Topology: localcluster.Topology{
		LedgerNodeCount: 1, ShardCount: 8, DecisionGroupCount: 1, AggregatorCount: 1, HospitalCount: hospitalCount,
	}})
	operator := testutil.Must(client.NewLedger(testutil.Must(client.LoadConfig(cluster.GetAdminConfigPath()))))
	defer operator.Close()
	testutil.Must(operator.CreatePolicy(b.Context(), &pomonav1.CreatePolicyRequest{
		Name: "standard", Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 8}, Delta: 1e-5,
	}))
	loaded, tokens := clustertest.LoadConfig(b, cluster, "agent-0"), make([]client.Token, patientCount)
	for number := range tokens {
		tokens[number] = sha256.Sum256(fmt.Append(nil, number))
	}
	testutil.Must(operator.EnrollTokens(b.Context(), client.Enrollment{Hospital: loaded.Identity.GetPrincipal().Hospital, Policy: "standard", Tokens: tokens}))
	ledger := testutil.Must(client.NewLedger(testutil.Must(client.LoadConfig(loaded.Path))))
	b.Cleanup(ledger.Close)
	return &daemon{ledger: ledger, tokenEncoding: loaded.Identity.GetManifest().TokenEncoding}
}

// BenchmarkStatistics times the steps of loadCohort, without its wait for the load time, and then a round's sum. With -benchtime 1x it
// times a hospital's first study, whose lookup also writes every token to the account.
func BenchmarkStatistics(b *testing.B) {
	spec := newBenchmarkSpec()
	for _, patientCount := range []int{benchmarkRowCount / 4, benchmarkRowCount} {
		for _, format := range []string{"csv", "parquet"} {
			b.Run(fmt.Sprintf("patients=%d/%s", patientCount, format), func(b *testing.B) {
				daemon, registration := startBenchmarkDaemon(b, patientCount), writeTable(b, patientCount, format)
				numbers := make([]int32, patientCount)
				for number := range numbers {
					numbers[number] = int32(number)
				}
				var reduceTime, lookupTime time.Duration
				for b.Loop() {
					startTime := time.Now()
					tokens, values, err := daemon.reduceTable(b.Context(), spec, registration)
					testutil.RequireNoError(b, err)
					reduceEndTime := time.Now()
					testutil.Must(agent.NewCohort(spec.Hash, values, testutil.Must(daemon.ledger.ResolveTokens(b.Context(), tokens))))
					reduceTime, lookupTime = reduceTime+reduceEndTime.Sub(startTime), lookupTime+time.Since(reduceEndTime)
					values.SumPatients(numbers)
				}
				b.ReportMetric(reduceTime.Seconds()/float64(b.N), "read-reduce-s")
				b.ReportMetric(lookupTime.Seconds()/float64(b.N), "lookup-s")
				b.ReportMetric((b.Elapsed()-reduceTime-lookupTime).Seconds()/float64(b.N), "sum-s")
			})
		}
	}
}
