package replica

import "testing"

func TestHandoverBackoffDoublesFromTheThirdLeaderChange(t *testing.T) {
	group := newScriptedGroup(t)
	for index, expectedFactor := range []int64{1, 1, 2, 4, 8, 8} {
		group.handover.noteLeaderChange()
		group.tickHandover()
		if factor := group.handover.applyBackoff(1); factor != expectedFactor {
			t.Errorf("factor is %d after %d changes, expected %d", factor, index+1, expectedFactor)
		}
	}
	for range maxBackoffShift * leaderChangeTicks {
		group.tickHandover()
	}
	if factor := group.handover.applyBackoff(1); factor != 1 {
		t.Errorf("factor is %d after %d ticks without a change, expected 1", factor, maxBackoffShift*leaderChangeTicks)
	}
}
