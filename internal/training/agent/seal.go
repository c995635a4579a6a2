package agent

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/privacy/noise"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// sealBlockLength is the number of coordinates that get their noise and masks, and are observed,
// before the next ones are read. A block and its copies take 320 kB of the L2 cache.
const sealBlockLength = 16384

// Trace holds copies of the vector, or of one block of it, at each step of Seal.
// Only Masked has the check coordinates. Noised and Masked include RoundingError, so the survivors' Noised add up to the round's sum.
type Trace struct{ Encoded, Noised, Masked, RoundingError []uint32 }

// Observer receives consecutive blocks of the vector. block starts at coordinate offset, and is
// valid only during the call.
type Observer func(offset int, block Trace)

// blockTracePool holds the *Trace whose slices an Observer receives.
var blockTracePool = sync.Pool{New: func() any { return new(Trace) }}

func (trace *Trace) recordBlock(offset int, block Trace) {
	if offset == 0 {
		*trace = Trace{trace.Encoded[:0], trace.Noised[:0], trace.Masked[:0], trace.RoundingError[:0]}
	}
	trace.Encoded, trace.Noised = append(trace.Encoded, block.Encoded...), append(trace.Noised, block.Noised...)
	trace.Masked, trace.RoundingError = append(trace.Masked, block.Masked...), append(trace.RoundingError, block.RoundingError...)
}

// Seal waits for the deadline, and then encodes, adds noise and masks, at most once. trace may be nil.
func (update *Update) Seal(ctx context.Context, trace *Trace) (*Upload, error) {
	if trace == nil {
		return update.SealWithObserver(ctx, nil)
	}
	return update.SealWithObserver(ctx, trace.recordBlock)
}

// SealWithObserver is Seal without a copy of the whole vector. observe may be nil.
func (update *Update) SealWithObserver(ctx context.Context, observe Observer) (*Upload, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if err := update.waitForDeadline(ctx); err != nil {
		return nil, err
	}
	if err := update.hold.WaitUntilDurable(); err != nil {
		return nil, update.attempt.wrapError("write the account", err)
	}
	update.mutex.Lock()
	defer update.mutex.Unlock()
	if update.stage != stageTrained {
		return nil, update.attempt.wrapError("seal", secagg.ErrAlreadyMasked)
	}
	if err := update.acquireAccumulators(); err != nil {
		return nil, err
	}
	update.stage = stageSealed
	if err := update.recordFailures(); err != nil {
		return nil, err
	}
	buffers := update.attempt.getBuffers()
	vector := buffers.takeVector(update.assignment.Context.GetMaskedLength())
	sealedShares, err := update.maskSum(*vector, observe)
	if err != nil {
		return nil, update.attempt.wrapError("seal", err)
	}
	buffers.returnAccumulator(update.accumulator)
	if update.unsampledSum != nil {
		update.unsampledSum.Reset()
		buffers.returnAccumulator(update.unsampledSum)
	}
	update.accumulator, update.unsampledSum = nil, nil
	return newUpload(update, vector, sealedShares), nil
}

// waitForDeadline ends the training of a caller that has not called Train. It then waits, because sealing may outlast the gap
// before the send time, and the upload would then follow the end of training.
func (update *Update) waitForDeadline(ctx context.Context) error {
	update.mutex.Lock()
	stage := update.stage
	update.mutex.Unlock()
	switch {
	case stage == stageDiscarded:
		return update.attempt.wrapError("seal", errors.New("the client has dropped out of the attempt"))
	case stage == stageOpen && update.attempt.IsSampleVisible():
		return errors.New("Timing.SkipUnsampled is set and sampling_rate is below 1, which requires Train before Seal")
	case stage == stageOpen:
		if err := update.endTraining(nil, update.schedule.isExpired(time.Now())); err != nil {
			return err
		}
	}
	if update.schedule.sendTime.IsZero() {
		return nil
	}
	return transport.Sleep(ctx, time.Until(update.schedule.deadline))
}

// maskSum overwrites vector with the rounded, masked, noised encoding of the accumulator.
func (update *Update) maskSum(vector []uint32, observe Observer) (sealedShares []byte, err error) {
	context := &update.assignment.Context
	encodedLength := context.Parameters.GetVectorLength()
	if err := update.attempt.announcement.getCodec(context).Encode(
		vector[:encodedLength], update.accumulator, len(update.admitted),
	); err != nil {
		return nil, err
	}
	masker, sealedShares, err := update.session.StartMasking(update.assignment)
	if err != nil {
		return nil, err
	}
	trace := blockTracePool.Get().(*Trace)
	defer blockTracePool.Put(trace)
	for offset := 0; offset < len(vector); offset += sealBlockLength {
		block := vector[offset:min(offset+sealBlockLength, len(vector))]
		coordinates := block[:min(max(encodedLength-offset, 0), len(block))]
		if observe != nil {
			trace.Encoded = append(trace.Encoded[:0], coordinates...)
		}
		if err := noise.AddGaussian(coordinates, context.Parameters.Sigma); err != nil {
			return nil, err
		}
		if observe == nil {
			masker.MaskBlock(block, update.bitWidth, nil)
			continue
		}
		trace.Noised = append(trace.Noised[:0], coordinates...)
		trace.RoundingError = slices.Grow(trace.RoundingError[:0], len(coordinates))[:len(coordinates)]
		masker.MaskBlock(block, update.bitWidth, trace.RoundingError)
		kernel.AddVector(trace.Noised, trace.RoundingError)
		trace.Masked = append(trace.Masked[:0], block...)
		observe(offset, *trace)
	}
	return sealedShares, nil
}
