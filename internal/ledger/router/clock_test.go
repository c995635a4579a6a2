package router

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

const (
	year = 365 * 24 * time.Hour
	// These offsets stand for a node that refuses the call, and for one that never answers.
	refusingOffset, silentOffset = time.Duration(1), time.Duration(2)
)

// readWithOffsets reads clock while node i's wall clock is ahead by offsets[i], and answers after i milliseconds. It returns
// the offset of the result.
func readWithOffsets(ctx context.Context, clock *majorityClock, offsets ...time.Duration) (time.Duration, error) {
	voters := make([]uint64, len(offsets))
	for index := range voters {
		voters[index] = uint64(index)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	result, err := clock.readTime(ctx, voters, func(ctx context.Context, nodeID uint64) (time.Time, error) {
		delay := time.After(time.Duration(nodeID) * time.Millisecond)
		switch offsets[nodeID] {
		case refusingOffset:
			return time.Time{}, errors.New("connection refused")
		case silentOffset:
			delay = nil
		}
		select {
		case <-delay:
			return time.Now().Add(offsets[nodeID]), nil
		case <-ctx.Done():
			return time.Time{}, ctx.Err()
		}
	})
	return time.Until(result), err
}

func TestMajorityTimeIgnoresAMinorityOfWrongClocks(t *testing.T) {
	for _, offsets := range [][]time.Duration{
		{0}, {year, 0, 0}, {-year, 0, 0}, {year, 0, refusingOffset}, {year, silentOffset, 0}, {0, 0, silentOffset},
		{year, year, 0, 0, 0}, {year, -year, 0, 0, 0}, {year, year, 0, silentOffset, refusingOffset},
	} {
		synctest.Test(t, func(t *testing.T) {
			if offset, err := readWithOffsets(t.Context(), &majorityClock{}, offsets...); offset != 0 || err != nil {
				t.Errorf("the offsets %v give the offset %v and the error %v, expected neither", offsets, offset, err)
			}
		})
	}
}

func TestMajorityTimeNeedsOneSurveyAndFollowsACorrection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock majorityClock
		if _, err := readWithOffsets(t.Context(), &clock, year, silentOffset, refusingOffset); apierror.GetReason(err) != apierror.Unavailable {
			t.Errorf("the error without a majority is %v, expected UNAVAILABLE", err)
		}
		for _, step := range []struct {
			offsets  []time.Duration
			expected time.Duration
		}{
			{[]time.Duration{time.Hour, time.Hour, time.Hour}, time.Hour},
			{[]time.Duration{year, silentOffset, silentOffset}, time.Hour},
			{[]time.Duration{0, 0, 0}, 0},
		} {
			if offset, err := readWithOffsets(t.Context(), &clock, step.offsets...); offset != step.expected || err != nil {
				t.Errorf("the offsets %v give the offset %v and the error %v, expected %v", step.offsets, offset, err, step.expected)
			}
			time.Sleep(clockSurveyInterval)
		}
	})
}
