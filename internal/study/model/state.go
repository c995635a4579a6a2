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
//	1 byte    exactStateVersion or roundedStateVersion
//	1 byte    Algorithm
//	8 bytes   step count, little-endian
//	the rest  vectors of one value per parameter: none for SGD without momentum,
//	          the velocity for SGD with it, and for Adam the first moments and
//	          then the second moments
//
// An exact state has little-endian float32 vectors. A rounded one has a step from zeros
// for each vector, and the square roots of the second moments.
const (
	exactStateVersion   = 1
	roundedStateVersion = 2
	stateHeaderSize     = 10
)

// ErrCorruptState reports a serialized state that this optimizer and model cannot have produced.
var ErrCorruptState = errors.New("corrupt optimizer state")

type optimizerState struct {
	algorithm Algorithm
	stepCount uint64
	moments   []float32
}

func (state optimizerState) encodeHeader(formatVersion byte) []byte {
	return binary.LittleEndian.AppendUint64([]byte{formatVersion, byte(state.algorithm)}, state.stepCount)
}

func (state optimizerState) encode() []byte {
	return appendFloats(state.encodeHeader(exactStateVersion), state.moments)
}

// encodeRoundedState rounds each moment relative to the noise that one step adds to it, since its errors accumulate as that
// noise does. deviation is that of the gradient. It overwrites state.moments.
func (optimizer Optimizer) encodeRoundedState(state optimizerState, deviation float64) []byte {
	if len(state.moments) == 0 {
		return state.encode()
	}
	encoded := state.encodeHeader(roundedStateVersion)
	if optimizer.Algorithm != Adam {
		return appendStep(encoded, nil, state.moments, repeatDeviation(halfVariance*deviation))
	}
	// The noise of a second moment grows with the gradient, and that of its root does not: it is at least (1 - Beta2) / √2
	// deviations. A second moment itself would also round to zero before its first moment does, and so blow up the next step.
	firstMoments, roots := state.moments[:len(state.moments)/2], state.moments[len(state.moments)/2:]
	for index, second := range roots {
		roots[index] = float32(math.Sqrt(float64(second)))
	}
	encoded = appendStep(encoded, nil, firstMoments, repeatDeviation(halfVariance*(1-optimizer.Beta1)*deviation))
	return appendStep(encoded, nil, roots, repeatDeviation((1-optimizer.Beta2)/math.Sqrt2*deviation))
}

// ExpandState returns the exact state with the values of encoded, the state of a model with parameterCount. An aggregator of
// version 3 reads no other.
func ExpandState(encoded []byte, parameterCount int) ([]byte, error) {
	if len(encoded) < stateHeaderSize || encoded[0] != roundedStateVersion {
		return encoded, nil
	}
	vectorCount, vectorSize := 1, float32Size*parameterCount
	if Algorithm(encoded[1]) == Adam {
		vectorCount = 2
	}
	expanded := make([]byte, stateHeaderSize+vectorCount*vectorSize)
	copy(expanded, encoded[:stateHeaderSize])
	expanded[0] = exactStateVersion
	steps := encoded[stateHeaderSize:]
	for vector := range slices.Chunk(expanded[stateHeaderSize:], vectorSize) {
		table, err := parseStepTable(steps)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrCorruptState, err)
		}
		if table.valueCount != parameterCount || table.getStepSize() > len(steps) {
			return nil, fmt.Errorf("%w: a vector has %d values in at most %d bytes, expected %d in %d",
				ErrCorruptState, table.valueCount, len(steps), parameterCount, table.getStepSize())
		}
		table.applyWhole(vector, steps)
		steps = steps[table.getStepSize():]
	}
	if len(steps) > 0 {
		return nil, fmt.Errorf("%w: %d bytes follow its last vector", ErrCorruptState, len(steps))
	}
	for roots := expanded[stateHeaderSize+vectorSize:]; len(roots) > 0; roots = roots[float32Size:] {
		root := math.Float32frombits(binary.LittleEndian.Uint32(roots))
		binary.LittleEndian.PutUint32(roots, math.Float32bits(saturateToFloat32(float64(root)*float64(root))))
	}
	return expanded, nil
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
	if encoded[0] != exactStateVersion && encoded[0] != roundedStateVersion {
		return optimizerState{}, fmt.Errorf("%w: format version is %d, expected %d or %d",
			ErrCorruptState, encoded[0], exactStateVersion, roundedStateVersion)
	}
	encoded, err := ExpandState(encoded, parameterCount)
	if err != nil {
		return optimizerState{}, err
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
