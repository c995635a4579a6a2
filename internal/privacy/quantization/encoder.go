package quantization

import (
	"fmt"

	"github.com/pomona-consortium/pomona/internal/kernel"
)

// Encoder yields one client's encoded vector from its start to its end. The caller can therefore add noise and masks to
// each block while that is in the CPU's cache, and needs no memory for the whole vector. It is not safe for concurrent use.
//
// Both blocks of the rotation are computed in the memory of the first one's sums, which keeps them aligned.
type Encoder struct {
	codec        *Codec
	accumulator  *Accumulator
	patientCount int
	clamp        int64
	// offset is the next coordinate.
	offset int
}

// StartEncoding returns an Encoder of the accumulator's sum and patient count. It adds no noise. The accumulator is
// unusable until the Encoder has yielded its last coordinate, and is then empty.
//
// admittedCount is the number of the client's admitted patients, sampled or not: it sets the clamp, which must not
// depend on the sampling coins. An empty accumulator is valid. On error nothing changes.
func (codec *Codec) StartEncoding(accumulator *Accumulator, admittedCount int) (*Encoder, error) {
	parameters := codec.parameters
	if len(accumulator.gradientSum) != parameters.ParameterCount || accumulator.clipNorm != parameters.ClipNorm {
		return nil, fmt.Errorf("accumulator has parameter_count %d and clip_norm %v, expected %d and %v",
			len(accumulator.gradientSum), accumulator.clipNorm, parameters.ParameterCount, parameters.ClipNorm)
	}
	if err := parameters.CheckCohortSize(admittedCount); err != nil {
		return nil, err
	}
	if accumulator.patientCount > admittedCount {
		return nil, fmt.Errorf("accumulator holds more patients than admitted_count %d", admittedCount)
	}
	encoder := &Encoder{
		codec: codec, accumulator: accumulator, patientCount: accumulator.patientCount, clamp: int64(parameters.computeClamp(admittedCount)),
	}
	accumulator.patientCount = 0
	transformBlock(encoder.getRotated(), codec.rotation.firstSigns, encoder.scaleCoordinates)
	return encoder, nil
}

// Encode overwrites vector, of length GetVectorLength, with all coordinates of StartEncoding.
func (codec *Codec) Encode(vector []uint32, accumulator *Accumulator, admittedCount int) error {
	if err := codec.checkVectorLength(vector); err != nil {
		return err
	}
	encoder, err := codec.StartEncoding(accumulator, admittedCount)
	if err == nil {
		encoder.EncodeBlock(vector)
	}
	return err
}

func (encoder *Encoder) getRotated() []float64 {
	return encoder.accumulator.viewAsFloats()[:encoder.codec.rotation.blockLength]
}

// EncodeBlock overwrites block with the next len(block) coordinates, of which that many must remain.
func (encoder *Encoder) EncodeBlock(block []uint32) {
	rotated := encoder.getRotated()
	lastStart := encoder.codec.parameters.GetVectorLength() - len(rotated)
	if count := min(len(block), lastStart-encoder.offset); count > 0 {
		kernel.QuantizeValues(block[:count], rotated[encoder.offset:][:count], encoder.clamp)
		block, encoder.offset = block[count:], encoder.offset+count
	}
	if len(block) == 0 {
		return
	}
	if encoder.offset == lastStart {
		transformBlock(rotated, encoder.codec.rotation.lastSigns, func(part []float64, start int) {
			overlapLength := copy(part, rotated[min(lastStart+start, len(rotated)):])
			if offset, rest := lastStart+start+overlapLength, part[overlapLength:]; len(rest) > 0 {
				encoder.scaleCoordinates(rest, offset)
				clear(encoder.accumulator.viewAsFloats()[offset:][:len(rest)])
			}
		})
	}
	values := rotated[encoder.offset-lastStart:][:len(block)]
	kernel.QuantizeValues(block, values, encoder.clamp)
	clear(values)
	encoder.offset += len(block)
}

// scaleCoordinates sets values to the coordinates from offset on, before the rotation. The patient count follows the gradient.
func (encoder *Encoder) scaleCoordinates(values []float64, offset int) {
	gradientSum, unitsPerClipNorm := encoder.accumulator.gradientSum, encoder.codec.unitsPerClipNorm
	sum := gradientSum[offset:min(offset+len(values), len(gradientSum))]
	kernel.ConvertFixedPoint(values[:len(sum)], sum, unitsPerClipNorm/fixedPointOne)
	if len(values) > len(sum) {
		values[len(sum)] = float64(encoder.patientCount) * countWeight * unitsPerClipNorm
	}
}
