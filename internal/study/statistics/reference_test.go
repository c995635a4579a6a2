package statistics_test

import (
	"encoding/csv"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/pomona-consortium/pomona/internal/privacy/noise"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
	"github.com/pomona-consortium/pomona/internal/study/statistics"
	"github.com/pomona-consortium/pomona/internal/study/studyfile"
	"github.com/pomona-consortium/pomona/internal/study/studyplan"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// These tests compare with the values that testdata/reference.py has computed with pandas and lifelines.

var referenceDirectory = flag.String("reference", "testdata", "directory with study.toml, table.csv and the expected.csv of reference.py")

type resultKey [6]string

func getKey(result statistics.Result) resultKey {
	return resultKey{result.Statistic, result.Attribute, result.Group, result.Name, result.Item, result.OtherItem}
}

type reference struct {
	file           *studyfile.File
	cohort         *statistics.Cohort
	patientCount   int
	expectedValues map[resultKey]float64
}

func readRecords(name string) [][]string {
	file := testutil.Must(os.Open(filepath.Join(*referenceDirectory, name)))
	defer file.Close()
	return testutil.Must(csv.NewReader(file).ReadAll())
}

// convertColumn returns numbers if every cell is one or is empty, and otherwise text.
func convertColumn(records [][]string, index int) *dataframe.Column {
	numbers, texts := &dataframe.Column{Type: dataframe.Number}, &dataframe.Column{Type: dataframe.Text}
	result := numbers
	for row, record := range records {
		number, err := strconv.ParseFloat(record[index], 64)
		textIndex := float64(row)
		if record[index] == "" {
			number, textIndex = dataframe.Missing, dataframe.Missing
		} else if err != nil {
			result = texts
		}
		numbers.Values, texts.Values, texts.Texts = append(numbers.Values, number), append(texts.Values, textIndex), append(texts.Texts, record[index])
	}
	return result
}

func loadReference() reference {
	result := reference{file: testutil.Must(studyfile.Read(filepath.Join(*referenceDirectory, "study.toml"))), expectedValues: map[resultKey]float64{}}
	for _, record := range readRecords("expected.csv") {
		result.expectedValues[resultKey(record)] = testutil.Must(strconv.ParseFloat(record[len(resultKey{})], 64))
	}
	records := readRecords("table.csv")
	frame := &dataframe.Frame{RowCount: len(records) - 1, Columns: map[string]*dataframe.Column{}}
	for index, name := range records[0] {
		frame.Columns[name] = convertColumn(records[1:], index)
	}
	numbersByID, patientOfRow := map[string]int32{}, []int32(nil)
	for _, record := range records[1:] {
		if _, found := numbersByID[record[0]]; !found {
			numbersByID[record[0]] = int32(len(numbersByID))
		}
		patientOfRow = append(patientOfRow, numbersByID[record[0]])
	}
	result.patientCount = len(numbersByID)
	result.cohort = testutil.Must(testutil.Must(result.file.BuildSpec()).StatisticsLayout.NewCohort(frame, patientOfRow, result.patientCount))
	return result
}

func listPatients(patientCount int) []int32 {
	patients := make([]int32, patientCount)
	for index := range patients {
		patients[index] = int32(index)
	}
	return patients
}

func TestResultsWithoutNoiseEqualPandasAndLifelines(t *testing.T) {
	reference := loadReference()
	layout := testutil.Must(reference.file.BuildSpec()).StatisticsLayout
	for _, result := range testutil.Must(layout.DecodeSum(reference.cohort.SumPatients(listPatients(reference.patientCount)))) {
		// The reference has no value that is undefined, such as the mean of no patient.
		if expected, found := reference.expectedValues[getKey(result)]; found && !(math.Abs(result.Value-expected) <= 1e-6*max(1, math.Abs(expected))) {
			t.Errorf("%q is %v, expected %v", getKey(result), result.Value, expected)
		}
		delete(reference.expectedValues, getKey(result))
	}
	if len(reference.expectedValues) > 0 {
		t.Errorf("the results lack %v", reference.expectedValues)
	}
}

// encodeRound returns a function that draws a round's results, with the agents' own encoding and noise.
func (reference reference) encodeRound(t *testing.T, spec *studyspec.Spec) func() []statistics.Result {
	mechanism, clientCount := spec.GetMechanism(1), int(spec.GetClientCount())
	parameters := testutil.Must(quantization.DeriveParameters(mechanism.Settings, clientCount, 1))
	codec := quantization.NewCodec(parameters, [quantization.SeedSize]byte{1})
	encodedSum, vector := make([]uint32, mechanism.GetVectorLength()), make([]uint32, mechanism.GetVectorLength())
	accumulator := testutil.Must(quantization.NewAccumulator(mechanism.ParameterCount, mechanism.ClipNorm))
	for patients := range slices.Chunk(listPatients(reference.patientCount), reference.patientCount/clientCount+1) {
		testutil.RequireNoError(t, accumulator.AddClippedSum(reference.cohort.SumPatients(patients), len(patients)))
		testutil.RequireNoError(t, codec.Encode(vector, accumulator, len(patients)))
		for coordinate, value := range vector {
			encodedSum[coordinate] += value
		}
	}
	return func() []statistics.Result {
		copy(vector, encodedSum)
		for range clientCount {
			testutil.RequireNoError(t, noise.AddGaussian(vector, parameters.Sigma))
		}
		return testutil.Must(spec.StatisticsLayout.DecodeSum(testutil.Must(codec.DecodeDithered(nil, vector)).Gradient))
	}
}

// At the file's noise most intervals are narrow. At ten times that, most denominators are near their noise.
func TestIntervalsCoverTheExactValues(t *testing.T) {
	// A right interval is below minValueCoverage with probability 1e-10. The mean of a function's eight or more values is
	// five of its standard deviations above minFunctionCoverage.
	const repeatCount, minValueCoverage, minFunctionCoverage = 1000, 0.90, 0.93
	for _, noiseFactor := range []float64{1, 10} {
		t.Run(fmt.Sprint("noise times ", noiseFactor), func(t *testing.T) {
			t.Parallel()
			reference := loadReference()
			reference.file.Settings.NoiseMultiplier *= noiseFactor
			drawResults := reference.encodeRound(t, testutil.Must(reference.file.BuildSpec()))
			coveredCounts, functionsByKey := map[resultKey]float64{}, map[resultKey]string{}
			for range repeatCount {
				for _, result := range drawResults() {
					if key := getKey(result); !(result.Lower <= result.Value && result.Value <= result.Upper) {
						t.Fatalf("%q is %v, expected a value within its interval", key, result.Estimate)
					} else if expected, found := reference.expectedValues[key]; found {
						functionsByKey[key] = result.Function
						// The reference has 12 digits.
						tolerance := 1e-11 * math.Abs(expected)
						coveredCounts[key] += dataframe.ConvertBoolean(result.Lower-tolerance <= expected && expected <= result.Upper+tolerance)
					}
				}
			}
			coveragesByFunction := map[string][]float64{}
			for key, function := range functionsByKey {
				coverage := coveredCounts[key] / repeatCount
				if coveragesByFunction[function] = append(coveragesByFunction[function], coverage); coverage < minValueCoverage {
					t.Errorf("%q has coverage %v, expected at least %v", key, coverage, minValueCoverage)
				}
			}
			for _, function := range slices.Sorted(maps.Keys(coveragesByFunction)) {
				coverages, meanCoverage := coveragesByFunction[function], 0.0
				for _, coverage := range coverages {
					meanCoverage += coverage / float64(len(coverages))
				}
				if t.Logf("%-12s %3d values, coverage %.3f, lowest %.3f", function, len(coverages), meanCoverage, slices.Min(coverages)); meanCoverage < minFunctionCoverage {
					t.Errorf("%s has coverage %v, expected at least %v", function, meanCoverage, minFunctionCoverage)
				}
			}
		})
	}
}

// An interval that is too wide also covers. The plan assumes other data, so it can only be near the real widths.
func TestPlanPredictsTheWidthsOfIntervals(t *testing.T) {
	const repeatCount = 50
	reference := loadReference()
	spec := testutil.Must(reference.file.BuildSpec())
	drawResults, halfWidths := reference.encodeRound(t, spec), map[resultKey]float64{}
	for range repeatCount {
		for _, result := range drawResults() {
			halfWidths[getKey(result)] += result.GetHalfWidth() / repeatCount
		}
	}
	deviation := testutil.Must(studyplan.EstimateNoise(spec, int(spec.GetClientCount()), reference.patientCount)).Deviation
	for _, planned := range spec.StatisticsLayout.PredictResults(deviation, reference.patientCount) {
		maxRatio := 4.0
		if slices.Contains([]string{"patient_count", "count", "sum", "at_risk"}, planned.Name) {
			maxRatio = 1.15
		} else if planned.Attribute != "" || planned.Name == "quantile" && planned.Item == "0.013" {
			// The plan assumes groups of equal size, and no tails.
			continue
		}
		if ratio := halfWidths[getKey(planned)] / planned.GetHalfWidth(); !(ratio < maxRatio && ratio > 1/maxRatio) {
			t.Errorf("%q has a half-width of %v, and the plan has %v", getKey(planned), halfWidths[getKey(planned)], planned.GetHalfWidth())
		}
	}
}
