package agent

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/privacy/noise"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// sealBlockLength is the number of coordinates that get their noise and masks, and are observed,
// before the next ones are read. A block and its copies take 256 kB of the L2 cache.
const sealBlockLength = 64 * secagg.BlockAlignment

// Trace holds copies of the vector, or of one block of it, at each step of Seal.
// Only Masked has the check coordinates. Noised and Masked include RoundingError, so the survivors' Noised add up to the round's sum.
type Trace struct{ Encoded, Noised, Masked, RoundingError []uint32 }

// Observer receives consecutive blocks of the vector. block starts at coordinate offset, and is
// valid only during the call.
type Observer func(offset int, block Trace)

// sealBuffers holds one block, and the copies of it that an Observer receives.
type sealBuffers struct {
	block *[sealBlockLength]uint32
	trace Trace
}

var sealBufferPool = sync.Pool{New: func() any { return &sealBuffers{block: new([sealBlockLength]uint32)} }}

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
	update.declaration.confirmUpload()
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
	vector := buffers.takeVector(update.assignment.Context.GetMaskedLength(), update.bitWidth)
	sealedShares, err := update.maskSum(vector, observe)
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
	err := update.attempt.sleepUntil(ctx, update.schedule.deadline)
	if errors.Is(err, ErrAttemptEnded) {
		update.discardUnsealed()
	}
	return err
}

// maskSum overwrites vector with the rounded, masked, noised encoding of the accumulator.
func (update *Update) maskSum(vector secagg.Vector, observe Observer) (sealedShares []byte, err error) {
	context := &update.assignment.Context
	encodedLength, maskedLength := context.Parameters.GetVectorLength(), context.GetMaskedLength()
	encoder, err := update.attempt.announcement.getCodec(context).StartEncoding(update.accumulator, len(update.admitted))
	if err != nil {
		return nil, err
	}
	masker, sealedShares, err := update.session.StartMasking(update.assignment)
	if err != nil {
		return nil, err
	}
	buffers := sealBufferPool.Get().(*sealBuffers)
	defer sealBufferPool.Put(buffers)
	trace := &buffers.trace
	for offset := 0; offset < maskedLength; offset += sealBlockLength {
		block := buffers.block[:min(sealBlockLength, maskedLength-offset)]
		coordinates := block[:min(max(encodedLength-offset, 0), len(block))]
		encoder.EncodeBlock(coordinates)
		if observe != nil {
			trace.Encoded = append(trace.Encoded[:0], coordinates...)
		}
		if err := noise.AddGaussian(coordinates, context.Parameters.Sigma); err != nil {
			return nil, err
		}
		var roundingErrors []uint32
		if observe != nil {
			roundingErrors = slices.Grow(trace.RoundingError[:0], len(coordinates))[:len(coordinates)]
			trace.Noised, trace.RoundingError = append(trace.Noised[:0], coordinates...), roundingErrors
		}
		masker.MaskBlock(block, update.bitWidth, roundingErrors)
		vector.PackBlock(offset, block)
		if observe != nil {
			kernel.AddVector(trace.Noised, roundingErrors)
			// The upload already has its own copy.
			trace.Masked = block
			observe(offset, *trace)
		}
	}
	return sealedShares, nil
}
