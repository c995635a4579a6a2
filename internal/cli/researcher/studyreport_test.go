package researcher

import (
	"crypto/sha256"
	"encoding/json"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestReportBoundsTheDeniedFractionOnlyIfEveryRoundWasMeasured(t *testing.T) {
	spec := testutil.Must(studyspec.New(&pomonav1.StudySpec{
		Name: "heart", Tensors: []*pomonav1.TensorSpec{{Name: "weights", Shape: []uint64{4}}}, InitialWeightsSha256: make([]byte, sha256.Size),
		RoundCount: 3, ClipNorm: 1, NoiseMultiplier: 2, MaxAllowanceShare: 1, MaxCohortSize: 10, ClientCount: 10,
		Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1},
	}))
	for _, testCase := range []struct {
		peakPercent                uint32
		measuredRoundCount         uint64
		expectedText, expectedJSON string
	}{
		{10, 3, "5% to 10% of the cohort", `"min_denied_fraction":0.05,"denied_fraction":0.1,`},
		{10, 2, "5% or more of the cohort", `"min_denied_fraction":0.05,"denied_fraction":null,`},
		{0, 0, "not measured", `"min_denied_fraction":null,"denied_fraction":null,`},
	} {
		result := testutil.Must(newReportResult(&client.StudyReport{Study: &pomonav1.Study{
			Name: "heart", Spec: spec.Encoded, CurrentRound: 4, PeakDeniedPercent: testCase.peakPercent, MeasuredRoundCount: testCase.measuredRoundCount,
		}}))
		var text strings.Builder
		result.printText(&text)
		encoded := string(testutil.Must(json.Marshal(result)))
		if !strings.Contains(text.String(), testCase.expectedText) || !strings.Contains(encoded, testCase.expectedJSON) {
			t.Errorf("%+v: the report is %q and %s", testCase, text.String(), encoded)
		}
	}
}
