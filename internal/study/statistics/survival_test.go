package statistics_test

import (
	"math"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
	"github.com/pomona-consortium/pomona/internal/study/statistics"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestMissingEventIsCensored(t *testing.T) {
	layout := testutil.Must(newSpec("", &pomonav1.Statistic{
		Function: statistics.ParseFunction("kaplan_meier"), Columns: []*pomonav1.StatisticColumn{{Expression: "x", Upper: 400}}, Event: "flag",
	})).StatisticsLayout
	sumPatients := func(survivorEvent float64) []float64 {
		frame := &dataframe.Frame{RowCount: 2, Columns: map[string]*dataframe.Column{
			"x":    {Type: dataframe.Number, Values: []float64{100, 365}},
			"flag": {Type: dataframe.Boolean, Values: []float64{1, survivorEvent}},
		}}
		return testutil.Must(layout.NewCohort(frame, listPatients(2), 2)).SumPatients(listPatients(2))
	}
	if missing, censored := sumPatients(math.NaN()), sumPatients(0); !slices.Equal(missing, censored) {
		t.Errorf("a missing event gives the sum %v, expected %v as for a false one", missing, censored)
	}
}
