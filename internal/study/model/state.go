package model

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

// The serialized optimizer state is:
//
//	1 byte    stateFormatVersion
//	1 byte    Algorithm
//	8 bytes   step count, little-endian
//	the rest  little-endian float32 vectors, one value per parameter: none for SGD
//	          without momentum, the velocity for SGD with it, and for Adam the
//	          first moments and then the second moments
const (
	stateFormatVersion = 1
	stateHeaderSize    = 10
)

// ErrCorruptState reports a serialized state that this optimizer and model cannot have produced.
var ErrCorruptState = errors.New("corrupt optimizer state")

type optimizerState struct {
	algorithm Algorithm
	stepCount uint64
	moments   []float32
}

func (state optimizerState) encode() []byte {
	encoded := make([]byte, 0, stateHeaderSize+float32Size*len(state.moments))
	encoded = append(encoded, stateFormatVersion, byte(state.algorithm))
	encoded = binary.LittleEndian.AppendUint64(encoded, state.stepCount)
	return appendFloats(encoded, state.moments)
}

// CountMoments returns the number of float32 values in the state for each parameter.
func (optimizer Optimizer) CountMoments() int {
	switch {
	case optimizer.Algorithm == Adam:
		return 2
	case optimizer.Momentum != 0:
		return 1
	}
	return 0
}

// decodeState returns the initial state if encoded is empty.
func (optimizer Optimizer) decodeState(encoded []byte, parameterCount int) (optimizerState, error) {
	momentCount := optimizer.CountMoments() * parameterCount
	if len(encoded) == 0 {
		return optimizerState{algorithm: optimizer.Algorithm, moments: make([]float32, momentCount)}, nil
	}
	if encoded[0] != stateFormatVersion {
		return optimizerState{}, fmt.Errorf("%w: format version is %d, expected %d", ErrCorruptState, encoded[0], stateFormatVersion)
	}
	if expectedSize := stateHeaderSize + float32Size*momentCount; len(encoded) != expectedSize {
		return optimizerState{}, fmt.Errorf("%w: size is %d bytes, expected %d", ErrCorruptState, len(encoded), expectedSize)
	}
	state := optimizerState{
		algorithm: Algorithm(encoded[1]),
		stepCount: binary.LittleEndian.Uint64(encoded[2:]),
		moments:   decodeFloats(encoded[stateHeaderSize:]),
	}
	if state.algorithm != optimizer.Algorithm {
		return optimizerState{}, fmt.Errorf("%w: algorithm is %d, expected %d", ErrCorruptState, state.algorithm, optimizer.Algorithm)
	}
	if state.stepCount == math.MaxUint64 {
		return optimizerState{}, fmt.Errorf("%w: step count %d cannot be incremented", ErrCorruptState, state.stepCount)
	}
	if index := findNonFinite(state.moments); index >= 0 {
		return optimizerState{}, fmt.Errorf("%w: moment %d is %v", ErrCorruptState, index, state.moments[index])
	}
	if state.algorithm == Adam && slices.Min(state.moments[parameterCount:]) < 0 {
		return optimizerState{}, fmt.Errorf("%w: a second moment is negative", ErrCorruptState)
	}
	return state, nil
}
