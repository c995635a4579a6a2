package generator

import (
	"context"
	"slices"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// sealUpdate builds a client's upload, describes its vector in record, and stores the noised,
// unmasked vector in plaintext.
func (round *round) sealUpdate(
	ctx context.Context, update *client.Update, record *history.Client, plaintext *[]uint32,
) (*client.Upload, error) {
	enrollment, admitted := round.generator.enrollment, update.GetAdmittedPatients()
	signal := make([]float64, workload.SignalCoordinateCount)
	for coordinate, count := range enrollment.CountSignal(admitted) {
		signal[coordinate] = float64(count)
	}
	if err := update.AddClippedSumAt(0, signal, len(admitted)); err != nil {
		return nil, err
	}
	*plaintext = slices.Grow((*plaintext)[:0], round.ParameterCount+1)
	upload, err := update.SealWithObserver(ctx, func(offset int, block client.Trace) {
		*plaintext = append(*plaintext, block.Noised...)
		measureBlock(record, offset, block)
	})
	if err != nil {
		return nil, err
	}

	countCoordinate := float64(len(admitted)) / 8
	record.InputSquaredNorm = countCoordinate * countCoordinate
	for _, value := range signal {
		record.InputSquaredNorm += value * value
	}
	return upload, nil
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
