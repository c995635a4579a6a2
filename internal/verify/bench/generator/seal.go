package generator

import (
	"context"
	"slices"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// addSignal adds the admitted patients' gradients to a client's update, and describes them in record.
func (round *round) addSignal(update *client.Update, record *history.Client) error {
	enrollment, admitted := round.generator.enrollment, update.GetAdmittedPatients()
	countCoordinate := float64(len(admitted)) / 8
	signal, squaredNorm := make([]float64, workload.SignalCoordinateCount), countCoordinate*countCoordinate
	for coordinate, count := range enrollment.CountSignal(admitted) {
		signal[coordinate] = float64(count)
		squaredNorm += signal[coordinate] * signal[coordinate]
	}
	record.InputSquaredNorm = squaredNorm
	return update.AddClippedSumAt(0, signal, len(admitted))
}

// sealUpdate builds a client's upload, describes its vector in the member's record, and stores the noised,
// unmasked vector in plaintext.
func (pending *pendingUpload) sealUpdate(ctx context.Context, plaintext *[]uint32) (*client.Upload, error) {
	record := &pending.member.Client
	if !pending.hasFixedSendTime {
		if err := pending.round.addSignal(pending.update, record); err != nil {
			return nil, err
		}
	}
	*plaintext = slices.Grow((*plaintext)[:0], pending.round.ParameterCount+1)
	return pending.update.SealWithObserver(ctx, func(offset int, block client.Trace) {
		*plaintext = append(*plaintext, block.Noised...)
		measureBlock(record, offset, block)
	})
}

// measureBlock adds the block that starts at coordinate offset to the statistics in record.
func measureBlock(record *history.Client, offset int, block client.Trace) {
	encoded, noised := block.Encoded, block.Noised
	record.EncodedSquaredNorm += kernel.SumSquaredDifferences(encoded, nil)
	record.RoundingSquaredNorm += kernel.SumSquaredDifferences(block.RoundingError, nil)
	// What remains of noised - encoded is then the privacy noise alone.
	kernel.AddVector(encoded, block.RoundingError)
	record.NoiseSquaredNorm += kernel.SumSquaredDifferences(noised, encoded)
	record.UnmaskedCount += uint32(kernel.CountEqual(block.Masked[:len(noised)], noised))
	for index := range min(history.NoiseSignCount-offset, len(noised)) {
		coordinate := offset + index
		record.NoiseSigns[coordinate/64] |= uint64((noised[index]-encoded[index])>>31) << (coordinate % 64)
	}
}
