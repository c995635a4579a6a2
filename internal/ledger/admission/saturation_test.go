package admission

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/shedding"
)

func TestRefusedUploadIsNoSignOfSaturation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, method := range []string{"ReserveBudget", "GetModel", shedding.RoundMethod} {
			controller, startTime := NewController(), time.Now()
			for _, upload := range []string{"CreateStudy", "StageInitialWeights", "EnrollPatients"} {
				if controller.RecordRefusal(upload, "north", pomonav1.Resource_RESOURCE_CPU); controller.HasRefusedLoadSince(startTime) {
					t.Errorf("a refusal of %s counts as saturation, expected none", upload)
				}
			}
			controller.RecordRefusal(method, "north", pomonav1.Resource_RESOURCE_CPU)
			actual := []bool{controller.HasRefusedLoadSince(startTime), controller.HasRefusedLoadSince(startTime.Add(time.Second))}
			if expected := []bool{true, false}; !slices.Equal(actual, expected) {
				t.Errorf("a refusal of %s counts for an earlier and a later startTime: %v, expected %v", method, actual, expected)
			}
		}
	})
}
