package dashboard

import (
	"testing"

	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestSpendTimeStopsEachRateAtItsEnd(t *testing.T) {
	t.Parallel()
	// The rate is 3 for 10 s, and then 1 for 90 s.
	for targetUnits, expectedSeconds := range map[float64]*float64{0: new(0.0), 15: new(5.0), 30: new(10.0), 31: new(11.0), 120: new(100.0), 121: nil} {
		checkEqual(t, "seconds", findSpendTime([]spendRate{{2, 10}, {1, 100}}, targetUnits), expectedSeconds)
	}
}

func TestForecastEndsWithTheStudies(t *testing.T) {
	t.Parallel()
	fixture := startLedgerFixture(t)
	policy := fixture.createPolicy("standard")
	reservedUnits := testutil.Must(accounting.ComputeCostUnits(reservedNoiseMultiplier, 1, int(policy.Order)))
	indexes := append(fixture.enrollPatients(policy, 20, reservedUnits), fixture.enrollPatients(policy, 80, policy.CapacityUnits)...)
	fixture.roundCount = 10
	fixture.createStudy()
	fixture.runRound(indexes)
	checkEqual(t, "forecast", fixture.collectSnapshot().Allowance[0].Forecast,
		[]forecastRow{{10, new(0.0), new(0.0)}, {50, nil, nil}, {90, nil, nil}})
}
