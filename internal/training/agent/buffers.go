package agent

import (
	"sync"

	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// bufferPool recycles the large buffers of all studies that have the same bufferShape.
type bufferPool struct {
	shape        bufferShape
	accumulators sync.Pool // of empty *quantization.Accumulator
	vectors      sync.Pool // of *[]byte
}

type bufferShape struct {
	parameterCount int
	clipNorm       float64
}

// bufferPools maps a bufferShape to its *bufferPool.
var bufferPools sync.Map

func getBufferPool(settings quantization.Settings) *bufferPool {
	shape := bufferShape{settings.ParameterCount, settings.ClipNorm}
	pool, _ := bufferPools.LoadOrStore(shape, &bufferPool{shape: shape})
	return pool.(*bufferPool)
}

func (pool *bufferPool) takeAccumulator() (*quantization.Accumulator, error) {
	if accumulator, found := pool.accumulators.Get().(*quantization.Accumulator); found {
		return accumulator, nil
	}
	return quantization.NewAccumulator(pool.shape.parameterCount, pool.shape.clipNorm)
}

// returnAccumulator requires an empty accumulator, as a finished Encoder leaves it.
func (pool *bufferPool) returnAccumulator(accumulator *quantization.Accumulator) {
	pool.accumulators.Put(accumulator)
}

// takeVector returns a vector with any content.
func (pool *bufferPool) takeVector(maskedLength, bitWidth int) secagg.Vector {
	size := secagg.ComputeVectorSize(maskedLength, bitWidth)
	if buffer, found := pool.vectors.Get().(*[]byte); found && cap(*buffer) >= size {
		return secagg.Vector{Length: maskedLength, BitWidth: bitWidth, Bytes: (*buffer)[:size]}
	}
	return secagg.Vector{Length: maskedLength, BitWidth: bitWidth, Bytes: make([]byte, size)}
}

func (pool *bufferPool) returnVector(vector secagg.Vector) { pool.vectors.Put(&vector.Bytes) }
