package budget

import (
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
)

func TestEnrollmentPastTheLastSlotEnrollsNobody(t *testing.T) {
	shard := newTestShard(t, 0)
	shard.remainingUnits = make([]uint64, patient.MaxSlotCount-1)
	result := shard.executeCommand(makeEnroll("north", &pomonav1.Policy{CapacityUnits: 100}, makeRange(2), nil))
	if message := result.Error.GetMessage(); !strings.Contains(message, "1 free slots") ||
		len(shard.remainingUnits) != patient.MaxSlotCount-1 {
		t.Errorf("error is %q with %d patients, expected a refusal that changes nothing", message, len(shard.remainingUnits))
	}
}
