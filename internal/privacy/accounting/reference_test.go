package accounting

import (
	"encoding/csv"
	"os"
	"strconv"
	"testing"
)

// referenceTolerance is the relative error allowed in the safe direction.
const referenceTolerance = 1e-9

func readReferenceRows(t *testing.T, path string, expectedRowCount int) [][4]float64 {
	t.Helper()
	file := requireValue[*os.File](t)(os.Open(path))
	defer file.Close()
	records := requireValue[[][]string](t)(csv.NewReader(file).ReadAll())[1:]
	if len(records) != expectedRowCount {
		t.Fatalf("%s has %d rows, expected %d", path, len(records), expectedRowCount)
	}
	rows := make([][4]float64, len(records))
	for rowIndex, record := range records {
		for column, field := range record {
			rows[rowIndex][column] = requireValue[float64](t)(strconv.ParseFloat(field, 64))
		}
	}
	return rows
}

func requireValue[Value any](t interface{ Fatal(...any) }) func(Value, error) Value {
	return func(value Value, err error) Value {
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func TestCostIsNeverBelowReference(t *testing.T) {
	for _, row := range readReferenceRows(t, "testdata/rdp_costs.csv", 120) {
		noiseMultiplier, samplingRate, order, expected := row[0], row[1], int(row[2]), row[3]
		cost := requireValue[float64](t)(ComputeCost(noiseMultiplier, samplingRate, order))
		units := requireValue[uint64](t)(ComputeCostUnits(noiseMultiplier, samplingRate, order))
		for _, actual := range []float64{cost, RoundDownToRDP(units)} {
			if actual < expected || actual > expected*(1+referenceTolerance)+1/UnitsPerRDP {
				t.Errorf("row %v: cost is %v, expected the reference or slightly more", row, actual)
			}
		}
	}
}

func TestCapacityIsNeverAboveReference(t *testing.T) {
	for _, row := range readReferenceRows(t, "testdata/rdp_capacities.csv", 30) {
		epsilon, delta, expectedOrder, expected := row[0], row[1], int(row[2]), row[3]
		if order := requireValue[int](t)(ComputeDefaultOrder(epsilon, delta)); order != expectedOrder {
			t.Errorf("row %v: default order is %d", row, order)
		}
		capacity := requireValue[float64](t)(ComputeCapacity(epsilon, delta, expectedOrder))
		units := requireValue[uint64](t)(ComputeCapacityUnits(epsilon, delta, expectedOrder))
		for _, actual := range []float64{capacity, RoundUpToRDP(units)} {
			if actual > expected || actual < expected*(1-referenceTolerance)-1/UnitsPerRDP {
				t.Errorf("row %v: capacity is %v, expected the reference or slightly less", row, actual)
			}
		}
		if actual := requireValue[float64](t)(ComputeEpsilon(expected, delta, expectedOrder)); actual < epsilon ||
			actual > epsilon*(1+referenceTolerance) {
			t.Errorf("row %v: epsilon is %v, expected the reference or slightly more", row, actual)
		}
	}
}
