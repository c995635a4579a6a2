package settlement

import (
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

// maxDelayCorrection bounds the step of the clock at a change of leader, which must end no renewed lease.
const maxDelayCorrection = time.Second

// ClockReading is a value of the logical clock, and the monotonic time at which this node first saw it. The value was
// proposed no later than that, so continuing from a reading never runs the clock ahead of real time. Its methods take
// the time as an argument, so that the deterministic simulation can run them.
type ClockReading struct {
	nowMs        uint64
	observedTime time.Time
	// term is the replica's Raft term at observedTime.
	term uint64
}

// ObserveClock records that the replica's logical clock is nowMs at currentTime. Followers must call it too.
func (reading *ClockReading) ObserveClock(nowMs, term uint64, currentTime time.Time) {
	isFirst := reading.observedTime.IsZero()
	if !isFirst && nowMs == reading.nowMs {
		return
	}
	// Another leader's clock may omit an outage. Taking that for a delay would keep this reading ahead of that clock,
	// and end early the timeouts that have started on it.
	if !isFirst && nowMs > reading.nowMs && term == reading.term {
		// A loaded log delivers each value late, and a new leader that continued from the latest one alone would lose
		// that delay permanently. So observedTime is as early as the previous reading shows to be safe.
		elapsed := currentTime.Sub(reading.observedTime)
		// The hundredth keeps a difference between the rates of two nodes' clocks from accumulating.
		delay := elapsed - elapsed/100 - time.Duration(nowMs-reading.nowMs)*time.Millisecond
		currentTime = currentTime.Add(-min(max(delay, 0), maxDelayCorrection))
	}
	*reading = ClockReading{nowMs, currentTime, term}
}

// MakeNeededAdvance is [ClockReading.MakeAdvance], or nil if group has no use for the command.
func (reading *ClockReading) MakeNeededAdvance(group *decision.Group, currentTime time.Time) *statev1.DecisionCommand {
	if command := reading.MakeAdvance(currentTime); group.NeedsStep(command.GetAdvanceClock().NowMs) {
		return command
	}
	return nil
}

// MakeAdvance returns the command that moves the clock to currentTime.
func (reading *ClockReading) MakeAdvance(currentTime time.Time) *statev1.DecisionCommand {
	advance := &statev1.AdvanceClock{NowMs: reading.nowMs + uint64(currentTime.Sub(reading.observedTime).Milliseconds())}
	return &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_AdvanceClock{AdvanceClock: advance}}
}
