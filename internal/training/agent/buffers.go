package agent

import (
	"sync"

	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
)

// bufferPool recycles the large buffers of all studies that have the same bufferShape.
type bufferPool struct {
	shape        bufferShape
	accumulators sync.Pool // of empty *quantization.Accumulator
	vectors      sync.Pool // of *[]uint32 with any content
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

// returnAccumulator requires an empty accumulator, as Encode leaves it.
func (pool *bufferPool) returnAccumulator(accumulator *quantization.Accumulator) {
	pool.accumulators.Put(accumulator)
}

// takeVector requires the same length in every call.
func (pool *bufferPool) takeVector(length int) *[]uint32 {
	if vector, found := pool.vectors.Get().(*[]uint32); found {
		return vector
	}
	return new(make([]uint32, length))
}

func (pool *bufferPool) returnVector(vector *[]uint32) { pool.vectors.Put(vector) }
