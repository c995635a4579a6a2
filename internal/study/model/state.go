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

// roundMoments returns a step from zeros for each vector of state. It rounds each moment relative to the noise that one step
// adds to it, since its errors accumulate as that noise does. deviation is that of the gradient. It overwrites state.moments.
func (optimizer Optimizer) roundMoments(state optimizerState, deviation float64) [][]byte {
	if len(state.moments) == 0 {
		return nil
	}
	if optimizer.Algorithm != Adam {
		return [][]byte{encodeStep(nil, state.moments, repeatDeviation(halfVariance*deviation))}
	}
	// The noise of a second moment grows with the gradient, and that of its root does not: it is at least (1 - Beta2) / √2
	// deviations. A second moment itself would also round to zero before its first moment does, and so blow up the next step.
	firstMoments, roots := state.moments[:len(state.moments)/2], state.moments[len(state.moments)/2:]
	for index, second := range roots {
		roots[index] = float32(math.Sqrt(float64(second)))
	}
	return [][]byte{
		encodeStep(nil, firstMoments, repeatDeviation(halfVariance*(1-optimizer.Beta1)*deviation)),
		encodeStep(nil, roots, repeatDeviation((1-optimizer.Beta2)/math.Sqrt2*deviation)),
	}
}

// storedState is a serialized state, from which any range of the parameters can be read. It aliases the serialization.
type storedState struct {
	algorithm Algorithm
	stepCount uint64
	// vectors has one element for each moment. Those of the initial state are zero.
	vectors []storedVector
}

type storedVector struct {
	// encoded is a step if table is set, and otherwise the values.
	encoded []byte
	table   *StepTable
}

// parseVectors takes a state that has a header.
func parseVectors(encoded []byte, vectorCount, parameterCount int) (storedState, error) {
	state := storedState{Algorithm(encoded[1]), binary.LittleEndian.Uint64(encoded[2:]), make([]storedVector, vectorCount)}
	rest, vectorSize := encoded[stateHeaderSize:], float32Size*parameterCount
	if expectedSize := stateHeaderSize + vectorCount*vectorSize; encoded[0] == exactStateVersion && len(encoded) != expectedSize {
		return state, fmt.Errorf("%w: size is %d bytes, expected %d", ErrCorruptState, len(encoded), expectedSize)
	}
	for index := range state.vectors {
		if encoded[0] == roundedStateVersion {
			table, err := parseStepTable(rest)
			if err != nil {
				return state, fmt.Errorf("%w: %w", ErrCorruptState, err)
			}
			if table.valueCount != parameterCount || table.getStepSize() > len(rest) {
				return state, fmt.Errorf("%w: a vector has %d values in at most %d bytes, expected %d in %d",
					ErrCorruptState, table.valueCount, len(rest), parameterCount, table.getStepSize())
			}
			state.vectors[index].table, vectorSize = table, table.getStepSize()
		}
		state.vectors[index].encoded, rest = rest[:vectorSize], rest[vectorSize:]
	}
	if len(rest) > 0 {
		return state, fmt.Errorf("%w: %d bytes follow its last vector", ErrCorruptState, len(rest))
	}
	return state, nil
}

// readRange returns the state of the parameters [start, end), which must split no block of a step. It may use the memory of buffer.
func (stored storedState) readRange(buffer []float32, start, end int) optimizerState {
	momentCount, part := len(stored.vectors)*(end-start), Range{float32Size * start, float32Size * end}
	state := optimizerState{stored.algorithm, stored.stepCount, slices.Grow(buffer[:0], momentCount)[:momentCount]}
	clear(state.moments)
	for index, vector := range stored.vectors {
		values := state.moments[index*(end-start):][:end-start]
		if vector.table == nil {
			if vector.encoded != nil {
				readFloats(values, vector.encoded[part.Start:])
			}
			continue
		}
		vectorSize := float32Size * vector.table.valueCount
		vector.table.ApplyLevels(vectorSize, part.Start, viewBytes(values), vector.encoded[vector.table.FindLevels(vectorSize, part).Start:])
		readFloats(values, viewBytes(values))
		// Only Adam has a second vector.
		for position := 0; index == 1 && position < len(values); position++ {
			values[position] = saturateToFloat32(float64(values[position]) * float64(values[position]))
		}
	}
	return state
}

// checkMoments takes the state of the parameters [start, end).
func (state optimizerState) checkMoments(start, end int) error {
	if index := findNonFinite(state.moments); index >= 0 {
		return fmt.Errorf("%w: moment %d of parameter %d is %v", ErrCorruptState, index/(end-start), start+index%(end-start), state.moments[index])
	}
	if state.algorithm == Adam && slices.Min(state.moments[end-start:]) < 0 {
		return fmt.Errorf("%w: a second moment is negative", ErrCorruptState)
	}
	return nil
}

// ExpandState returns the exact state with the values of encoded, the state of a model with parameterCount. An aggregator of
// version 3 reads no other.
func ExpandState(encoded []byte, parameterCount int) ([]byte, error) {
	if len(encoded) < stateHeaderSize || encoded[0] != roundedStateVersion {
		return encoded, nil
	}
	vectorCount := 1
	if Algorithm(encoded[1]) == Adam {
		vectorCount = 2
	}
	stored, err := parseVectors(encoded, vectorCount, parameterCount)
	if err != nil {
		return nil, err
	}
	return stored.readRange(nil, 0, parameterCount).encode(), nil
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

// parseState returns the initial state if encoded is empty. It does not check the moments.
func (optimizer Optimizer) parseState(encoded []byte, parameterCount int) (storedState, error) {
	switch {
	case len(encoded) == 0:
		return storedState{algorithm: optimizer.Algorithm, vectors: make([]storedVector, optimizer.CountMoments())}, nil
	case encoded[0] != exactStateVersion && encoded[0] != roundedStateVersion:
		return storedState{}, fmt.Errorf("%w: format version is %d, expected %d or %d",
			ErrCorruptState, encoded[0], exactStateVersion, roundedStateVersion)
	case len(encoded) < stateHeaderSize:
		return storedState{}, fmt.Errorf("%w: size is %d bytes, expected at least %d", ErrCorruptState, len(encoded), stateHeaderSize)
	}
	state, err := parseVectors(encoded, optimizer.CountMoments(), parameterCount)
	switch {
	case err != nil:
		return storedState{}, err
	case state.algorithm != optimizer.Algorithm:
		return storedState{}, fmt.Errorf("%w: algorithm is %d, expected %d", ErrCorruptState, state.algorithm, optimizer.Algorithm)
	case state.stepCount == math.MaxUint64:
		return storedState{}, fmt.Errorf("%w: step count %d cannot be incremented", ErrCorruptState, state.stepCount)
	}
	return state, nil
}
