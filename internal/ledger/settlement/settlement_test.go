package settlement

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowCommitsDoNotDelayTheClocksSteps(t *testing.T) {
	for commitDuration, expectedCount := range map[time.Duration]int{0: 40, 16 * time.Second: 8} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second+time.Millisecond)
			defer cancel()
			steps := make(chan struct{}, 100)
			proposeSteps(ctx, func() {
				steps <- struct{}{}
				time.Sleep(commitDuration)
			})
			if len(steps) != expectedCount {
				t.Errorf("commits of %v: %d steps were proposed in 10 s, expected %d", commitDuration, len(steps), expectedCount)
			}
		})
	}
}
