package agent

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// The check coordinates end a block, span two, fill one alone, and follow other coordinates.
func TestSealCoversEveryBlock(t *testing.T) {
	for caseIndex, encodedLength := range []int{2*sealBlockLength - secagg.CheckCoordinateCount, 2*sealBlockLength - 1, 2 * sealBlockLength, 2*sealBlockLength + 1024} {
		fixture := newSizedFixture(t, 1, encodedLength-1)
		bitWidth := []int{32, 16, 24, 16}[caseIndex]
		fixture.uploadBitWidth = uint32(bitWidth)
		update, err := fixture.joinAttempt(fixture.newAgent("a"), 2)
		mustSucceed(t, err)
		gradient := append(make([]float32, encodedLength-2), 1)
		mustSucceed(t, update.AddGradient(2, gradient))
		var trace Trace
		upload, err := update.SealWithObserver(t.Context(), func(offset int, block Trace) {
			if offset != len(trace.Masked) {
				t.Errorf("offset is %d, expected %d", offset, len(trace.Masked))
			}
			trace.recordBlock(offset, block)
			clear(block.Masked)
		})
		mustSucceed(t, err)
		mustSucceed(t, upload.Send(t.Context()))
		if len(trace.Masked) != encodedLength+secagg.CheckCoordinateCount ||
			!bytes.HasSuffix((<-fixture.uploads).body, secagg.PackVector(trace.Masked, bitWidth).Bytes) {
			t.Errorf("encodedLength %d: the upload differs from the %d observed coordinates", encodedLength, len(trace.Masked))
		}
		if last := decodeTrace(t, update, &trace).Gradient[len(gradient)-1]; math.Abs(last-1) > 1e-4 {
			t.Errorf("encodedLength %d: the last parameter's sum is %v, expected 1", encodedLength, last)
		}

		noise, masks := make([]uint32, encodedLength), make([]uint32, encodedLength)
		for index, noised := range trace.Noised {
			noise[index], masks[index] = noised-trace.RoundingError[index]-trace.Encoded[index], trace.Masked[index]-noised
			if trace.Masked[index]<<bitWidth != 0 {
				t.Fatalf("encodedLength %d: coordinate %d is %#x, expected only %d high bits", encodedLength, index, trace.Masked[index], bitWidth)
			}
		}
		for name, addend := range map[string][]uint32{"noise": noise, "masks": masks} {
			zeroCount := len(slices.DeleteFunc(slices.Clone(addend), func(value uint32) bool { return value != 0 }))
			repeatedCount := kernel.CountEqual(addend[sealBlockLength:], addend[:encodedLength-sealBlockLength])
			if zeroCount > 3 || repeatedCount > 3 {
				t.Errorf("encodedLength %d, %s: %d zeros and %d repetitions of the previous block, expected at most 3 of each",
					encodedLength, name, zeroCount, repeatedCount)
			}
		}
	}
}
