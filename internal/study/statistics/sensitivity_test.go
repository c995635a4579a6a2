package statistics_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
	"github.com/pomona-consortium/pomona/internal/study/statistics"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var (
	numberGenerator = rapid.OneOf(rapid.Float64(), rapid.Float64Range(-3, 3), rapid.SampledFrom([]float64{
		math.NaN(), math.Inf(1), math.Inf(-1), math.MaxFloat64, -math.MaxFloat64, math.SmallestNonzeroFloat64, 0, 1, -1, 1e15,
	}))
	boundGenerator      = rapid.OneOf(rapid.Float64Range(-1e15, 1e15), rapid.SampledFrom([]float64{-1e15, -1, 0, 1e-15, 0.1, 1, 3, 1e15 - 0.125, 1e15}))
	positiveGenerator   = rapid.OneOf(rapid.Float64Range(1e-15, 1e15), rapid.Float64Range(0.1, 10))
	numberExpressions   = []string{"x", "y", "x * y", "x / y", "x - y", "log(x)", "x ** y", "x ?? 1e300", "flag ? x : -y", "exp(y)"}
	conditionGenerator  = rapid.SampledFrom([]string{"true", "flag", "x > y", "x == nil or label == 'a'", "not (label in ['b'])"})
	attributeGenerator  = rapid.SampledFrom([]string{"label", "lower(label)", "flag ? 'a' : 'b'", "label ?? 'a'"})
	functionGenerator   = rapid.SampledFrom([]string{"count", "mean", "histogram", "quantile", "kaplan_meier", "covariance"})
	aggregateGenerator  = rapid.SampledFrom([]string{"first", "last", "min", "max", "mean", "sum", "count"})
	optionalConditions  = rapid.OneOf(rapid.Just(""), conditionGenerator)
	testTypesByName     = map[string]dataframe.Type{"x": dataframe.Number, "y": dataframe.Number, "flag": dataframe.Boolean, "label": dataframe.Text}
	testLabels          = []string{"a", "b", "A"}
	indexValueGenerator = rapid.SampledFrom([]float64{0, 1, math.NaN()})
)

func drawStatistic(t *rapid.T) *pomonav1.Statistic {
	function := functionGenerator.Draw(t, "function")
	settings := &pomonav1.Statistic{
		Function: statistics.ParseFunction(function), Where: optionalConditions.Draw(t, "where"), Weight: positiveGenerator.Draw(t, "weight"),
	}
	for _, attribute := range rapid.SliceOfNDistinct(attributeGenerator, 0, 3, rapid.ID).Draw(t, "attributes") {
		settings.GroupBy = append(settings.GroupBy, &pomonav1.GroupAttribute{Attribute: attribute, Values: testLabels[:rapid.IntRange(1, 3).Draw(t, "values")]})
	}
	keys, maxColumnCount := statistics.ListKeys(settings.Function), 1
	if function == "covariance" {
		maxColumnCount, settings.MaxNorm = 5, rapid.OneOf(rapid.Just(0.0), positiveGenerator).Draw(t, "max_norm")
	}
	for _, expression := range rapid.SliceOfNDistinct(rapid.SampledFrom(numberExpressions), 1, maxColumnCount, rapid.ID).Draw(t, "columns") {
		column := &pomonav1.StatisticColumn{Expression: expression}
		settings.Columns = append(settings.Columns, column)
		if slices.Contains(keys, "bounds") {
			bounds := rapid.SliceOfNDistinct(boundGenerator, 2, 2, rapid.ID).Filter(func(bounds []float64) bool { return math.Abs(bounds[0]-bounds[1]) > 1e-12 }).Draw(t, "bounds")
			column.Lower, column.Upper = slices.Min(bounds), slices.Max(bounds)
		}
		if function == "covariance" && rapid.Bool().Draw(t, "is centered") {
			column.Center, column.Scale = new(rapid.Float64Range(column.Lower, column.Upper).Draw(t, "center")), positiveGenerator.Draw(t, "scale")
		}
		if slices.Contains(keys, "step") {
			settings.Step = min((column.Upper-column.Lower)/rapid.Float64Range(0.5, 40).Draw(t, "steps"), statistics.MaxMagnitude)
		}
	}
	if slices.Contains(keys, "per_patient") {
		settings.PerPatient = statistics.ParseAggregate(aggregateGenerator.Draw(t, "per_patient"))
	}
	switch {
	case function == "kaplan_meier":
		settings.Event = conditionGenerator.Draw(t, "event")
	case function == "histogram" && rapid.Bool().Draw(t, "has categories"):
		settings.Categories = []string{"0", "1", "-1"}
	case function == "histogram":
		settings.BinEdges = []float64{math.Inf(-1), 0, 1}
	}
	return settings
}

func newSpec(where string, settings ...*pomonav1.Statistic) (*studyspec.Spec, error) {
	return studyspec.New(&pomonav1.StudySpec{
		Name: "test", ClientCount: 4, NoiseMultiplier: 10, MaxCohortSize: 100_000, Statistics: settings,
		Data: &pomonav1.DataSpec{Table: "visits", Where: where},
	})
}

type testRow struct {
	patient           int32
	x, y, flag, label float64
}

func drawRows(t *rapid.T, minPatient, maxPatient int32) []testRow {
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) testRow {
		return testRow{
			rapid.Int32Range(minPatient, maxPatient).Draw(t, "patient"), numberGenerator.Draw(t, "x"), numberGenerator.Draw(t, "y"),
			indexValueGenerator.Draw(t, "flag"), indexValueGenerator.Draw(t, "label"),
		}
	}), 1, 8).Draw(t, "rows")
}

func sumRows(layout *statistics.Layout, rows []testRow, patientCount int) []float64 {
	frame, patientOfRow := dataframe.NewEmptyFrame(testTypesByName), []int32(nil)
	frame.RowCount, frame.Columns["label"].Texts = len(rows), testLabels
	columns := []*dataframe.Column{frame.Columns["x"], frame.Columns["y"], frame.Columns["flag"], frame.Columns["label"]}
	for _, row := range rows {
		patientOfRow = append(patientOfRow, row.patient)
		for index, value := range []float64{row.x, row.y, row.flag, row.label} {
			columns[index].Values = append(columns[index].Values, value)
		}
	}
	return testutil.Must(layout.NewCohort(frame, patientOfRow, patientCount)).SumPatients(listPatients(patientCount))
}

func computeDistance(left, right []float64) (distance float64) {
	for index, value := range left {
		distance = math.Hypot(distance, value-right[index])
	}
	return distance
}

// The accounting allows a relative error of 2^-16 in the clip norm.
const normTolerance = 1e-9

func TestOnePatientMovesTheSumByAtMostTheClipNorm(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const otherCount = 3
		spec, err := newSpec(optionalConditions.Draw(t, "data.where"), rapid.SliceOfN(rapid.Custom(drawStatistic), 1, 4).Draw(t, "statistics")...)
		testutil.RequireNoError(t, err)
		others, own := drawRows(t, 0, otherCount-1), drawRows(t, otherCount, otherCount)
		if rapid.IntRange(0, 3).Draw(t, "is large") == 0 {
			own = slices.Repeat(own, 10_000)[:10_000]
		}
		split := rapid.IntRange(0, len(others)).Draw(t, "split")
		without := sumRows(spec.StatisticsLayout, others, otherCount)
		with := sumRows(spec.StatisticsLayout, slices.Concat(others[:split], own, others[split:]), otherCount+1)
		if distance := computeDistance(with, without); !(distance <= noisedsum.ClipNorm*(1+normTolerance)) {
			t.Fatalf("the patient moves the sum by %v", distance)
		}
		for _, result := range testutil.Must(spec.StatisticsLayout.DecodeSum(with)) {
			if text := fmt.Sprint(result.Value, result.Lower, result.Upper); math.IsNaN(result.Value*0 + result.Lower*0 + result.Upper*0) {
				t.Fatalf("%q is %s, expected finite values", getKey(result), text)
			}
		}
	})
}

// A lower norm would be noise without a gain in privacy.
func TestTheWorstPatientReachesTheClipNorm(t *testing.T) {
	spec := testutil.Must(loadReference().file.BuildSpec())
	for _, settings := range spec.Statistics {
		settings.Where, settings.GroupBy = "", []*pomonav1.GroupAttribute{{Attribute: "label", Values: []string{"a"}}, {Attribute: "flag", Values: []string{"0"}}}
		for index, column := range settings.Columns {
			column.Expression = fmt.Sprint("x + ", index)
		}
		if settings.Event != "" {
			settings.Event = "flag"
		}
		if settings.PerPatient != 0 {
			settings.PerPatient = statistics.ParseAggregate("max")
		}
		if len(settings.Categories) > 0 {
			settings.Categories = []string{"1"}
		}
	}
	layout := testutil.Must(newSpec("", spec.Statistics...)).StatisticsLayout
	sum := sumRows(layout, []testRow{{0, 1e9, 0, 1, 0}}, 1)
	if norm := computeDistance(sum, make([]float64, len(sum))); math.Abs(norm-noisedsum.ClipNorm) > 1e-6 {
		t.Errorf("a patient beyond every bound has norm %v, expected %v", norm, noisedsum.ClipNorm)
	}
}

func TestWrongTypesAreErrorsWithoutARow(t *testing.T) {
	column := func(expression string, upper float64) []*pomonav1.StatisticColumn {
		return []*pomonav1.StatisticColumn{{Expression: expression, Upper: upper}}
	}
	mean, histogram, survival := statistics.ParseFunction("mean"), statistics.ParseFunction("histogram"), statistics.ParseFunction("kaplan_meier")
	for expected, settings := range map[string]*pomonav1.Statistic{
		`statistic "mean(label)": "label" has type text, expected one of [number boolean]`: {Function: mean, Columns: column("label", 1)},
		`column "z" does not exist`:                      {Function: mean, Columns: column("z", 1)},
		`"label" has type text`:                          {Function: histogram, Columns: column("label", 0), Categories: testLabels, PerPatient: statistics.ParseAggregate("max")},
		`"x" is not text, and its declared value is "a"`: {Function: histogram, Columns: column("x", 0), Categories: testLabels},
		`its declared value is "1.0"`:                    {Function: histogram, Columns: column("x", 0), Categories: []string{"1", "1.0"}},
		`event: "y" has type number`:                     {Function: survival, Columns: column("x", 1), Event: "y"},
		`where: "label > 1": > does not apply`:           {Function: mean, Columns: column("x", 1), Where: "label > 1"},
		`group_by: "flag" is not text`:                   {Function: mean, Columns: column("x", 1), GroupBy: []*pomonav1.GroupAttribute{{Attribute: "flag", Values: testLabels}}},
	} {
		testutil.RequireErrorText(t, testutil.Must(newSpec("", settings)).StatisticsLayout.CheckColumns(testTypesByName), expected)
	}
}

func FuzzDecodeSum(f *testing.F) {
	layout := testutil.Must(loadReference().file.BuildSpec()).StatisticsLayout
	f.Add(0.0, 1.0, -1.0)
	f.Add(1e-300, 1e30, 3.0)
	f.Fuzz(func(t *testing.T, noise, first, second float64) {
		sum := slices.Repeat([]float64{first, second, second}, layout.CountCoordinates())[:layout.CountCoordinates()]
		copy(sum, slices.Repeat([]float64{noise}, noisedsum.NoiseCoordinateCount))
		results, _ := layout.DecodeSum(sum)
		for _, result := range results {
			if math.IsNaN(result.Value*0 + result.Lower*0 + result.Upper*0) {
				t.Fatalf("%q is %v, expected finite values", getKey(result), result.Estimate)
			}
		}
	})
}
