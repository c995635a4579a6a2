package router

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// windowCommand occupies a window for applyDuration. Its caller waits for at most timeout, unless that is zero.
type windowCommand struct {
	sizeBytes              int
	applyDuration, timeout time.Duration
}

// runWindowCommands submits commands in order at one instant, and returns the delay of each, or -1 if it timed out.
func runWindowCommands(t *testing.T, commands []windowCommand) []time.Duration {
	var window nodeWindow
	var running sync.WaitGroup
	startTime, delays := time.Now(), slices.Repeat([]time.Duration{-1}, len(commands))
	for index, command := range commands {
		running.Go(func() {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			if command.timeout > 0 {
				defer time.AfterFunc(command.timeout, cancel).Stop()
			}
			if release, err := window.acquireSpace(ctx, command.sizeBytes); err == nil {
				delays[index] = time.Since(startTime)
				time.Sleep(command.applyDuration)
				release()
				release()
			}
		})
		synctest.Wait()
	}
	running.Wait()
	if window.runningWeight != 0 || window.waitingWeight != 0 || len(window.waiting) != 0 {
		t.Errorf("runningWeight is %d and waitingWeight is %d, expected an empty window", window.runningWeight, window.waitingWeight)
	}
	return delays
}

func TestNodeWindowSpacesLargeCommandsInOrderOfArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step = time.Millisecond
		delta := windowCommand{sizeBytes: 10, applyDuration: 2 * step}
		delays := runWindowCommands(t, []windowCommand{
			delta, delta, delta, delta, delta,
			{sizeBytes: nodeWindowBytes, timeout: step},
			{sizeBytes: 8 * nodeWindowBytes, applyDuration: time.Hour},
			delta,
		})
		if expected := []time.Duration{0, 0, 0, 0, 2 * step, -1, 4 * step, 4*step + maxNodeWindowTime}; !slices.Equal(delays, expected) {
			t.Errorf("the delays are %v, expected %v", delays, expected)
		}
	})
}

func TestNodeWindowGrowsWithItsBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commandCount = 40 * backlogDivisor
		command := windowCommand{sizeBytes: nodeWindowBytes, applyDuration: time.Second}
		delays := runWindowCommands(t, slices.Repeat([]windowCommand{command}, commandCount))
		// The backlog falls by a factor of e in each backlogDivisor steps, so by 46% in 30. A fixed window would start one command in each.
		const minEarlyCount = commandCount * 44 / 100
		earlyCount := len(slices.DeleteFunc(slices.Clone(delays), func(delay time.Duration) bool { return delay >= maxNodeWindowDelay }))
		if earlyCount < minEarlyCount || slices.Max(delays) != maxNodeWindowDelay {
			t.Errorf("%d commands start before the longest delay of %v, expected at least %d and %v",
				earlyCount, slices.Max(delays), minEarlyCount, maxNodeWindowDelay)
		}
	})
}
