// Package model holds a study's weights, their safetensors encoding, and the
// server optimizers that turn a round's decoded sum into the next version.
//
// Equal inputs give equal bytes on every machine, so any aggregator that
// finishes a round produces the same version with the same hash.
package model

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
)

// Limits of a model. The parameter count is limited by quantization.MaxParameterCount.
const (
	MaxTensorCount    = 4096
	MaxNameLength     = 256
	MaxDimensionCount = 8
)

// Tensor is a named float32 array in row-major order. An empty Shape is a scalar.
type Tensor struct {
	Name   string
	Shape  []int
	Values []float32
}

// Model is a set of tensors with finite values. Its flat parameter vector, which
// is also the layout of a gradient, is their concatenation in bytewise order of
// name. It is immutable and safe for concurrent use.
type Model struct {
	// tensors are sorted by name, and their Values are consecutive slices of weights.
	tensors []Tensor
	weights []float32
}

// New returns a model with a copy of tensors, which may be in any order.
// A tensor whose Values are nil is all zeros.
func New(tensors []Tensor) (*Model, error) { return newModel(tensors, nil) }

// CheckTensors returns the error that New would, without allocating the values.
func CheckTensors(tensors []Tensor) error {
	_, _, err := arrangeTensors(tensors)
	return err
}

// arrangeTensors validates tensors. It returns a sorted copy, with the offset of each in the flat vector and then that vector's length.
func arrangeTensors(tensors []Tensor) (sorted []Tensor, offsets []int, err error) {
	if len(tensors) > MaxTensorCount {
		return nil, nil, fmt.Errorf("tensor count is %d, expected at most %d", len(tensors), MaxTensorCount)
	}
	tensors = slices.Clone(tensors)
	slices.SortFunc(tensors, func(a, b Tensor) int { return cmp.Compare(a.Name, b.Name) })

	offsets = make([]int, len(tensors)+1)
	for index, tensor := range tensors {
		elementCount, err := tensor.countElements()
		if err != nil {
			return nil, nil, err
		}
		if index > 0 && tensor.Name == tensors[index-1].Name {
			return nil, nil, fmt.Errorf("tensor %q appears twice", tensor.Name)
		}
		if tensor.Values != nil && len(tensor.Values) != elementCount {
			return nil, nil, fmt.Errorf("tensor %q has %d values, expected %d for shape %v",
				tensor.Name, len(tensor.Values), elementCount, tensor.Shape)
		}
		if err := checkFinite(tensor.Name, tensor.Values, 0); err != nil {
			return nil, nil, err
		}
		offsets[index+1] = offsets[index] + elementCount
	}
	parameterCount := offsets[len(tensors)]
	if parameterCount < 1 || parameterCount > quantization.MaxParameterCount {
		return nil, nil, fmt.Errorf("parameter_count is %d, expected 1 to %d", parameterCount, quantization.MaxParameterCount)
	}
	return tensors, offsets, nil
}

// newModel is New. weights, unless it is nil, becomes the flat vector, and must have its length.
func newModel(tensors []Tensor, weights []float32) (*Model, error) {
	tensors, offsets, err := arrangeTensors(tensors)
	if err != nil {
		return nil, err
	}
	if weights == nil {
		weights = make([]float32, offsets[len(tensors)])
	}
	for index, tensor := range tensors {
		values := slices.Clip(weights[offsets[index]:offsets[index+1]])
		copy(values, tensor.Values)
		tensors[index] = Tensor{Name: tensor.Name, Shape: append([]int{}, tensor.Shape...), Values: values}
	}
	return &Model{tensors: tensors, weights: weights}, nil
}

// GetTensors returns the tensors in the order of the flat vector. The caller must not modify them.
func (model *Model) GetTensors() []Tensor { return model.tensors }

// GetWeights returns the flat parameter vector. The caller must not modify it.
func (model *Model) GetWeights() []float32 { return model.weights }

// GetParameterCount returns the length of the flat parameter vector.
func (model *Model) GetParameterCount() int { return len(model.weights) }

// replaceWeights returns a model of the same layout that takes ownership of weights.
func (model *Model) replaceWeights(weights []float32) *Model {
	tensors, rest := slices.Clone(model.tensors), weights
	for index := range tensors {
		elementCount := len(tensors[index].Values)
		tensors[index].Values, rest = slices.Clip(rest[:elementCount]), rest[elementCount:]
	}
	return &Model{tensors: tensors, weights: weights}
}

// countElements validates the name and the shape, and returns the product of the dimensions.
func (tensor Tensor) countElements() (int, error) {
	if tensor.Name == "" || len(tensor.Name) > MaxNameLength || !utf8.ValidString(tensor.Name) || tensor.Name == metadataKey {
		return 0, fmt.Errorf("tensor name is %.64q, expected 1 to %d bytes of UTF-8 other than %q", tensor.Name, MaxNameLength, metadataKey)
	}
	if len(tensor.Shape) > MaxDimensionCount {
		return 0, fmt.Errorf("tensor %q has %d dimensions, expected at most %d", tensor.Name, len(tensor.Shape), MaxDimensionCount)
	}
	elementCount := 1
	for _, dimension := range tensor.Shape {
		if dimension < 1 || dimension > quantization.MaxParameterCount/elementCount {
			return 0, fmt.Errorf("tensor %q has shape %v, expected positive dimensions and at most %d elements",
				tensor.Name, tensor.Shape, quantization.MaxParameterCount)
		}
		elementCount *= dimension
	}
	return elementCount, nil
}

// checkFinite takes the values of a tensor from firstIndex on.
func checkFinite(name string, values []float32, firstIndex int) error {
	if index := findNonFinite(values); index >= 0 {
		return fmt.Errorf("tensor %q has %v at index %d, expected a finite value", name, values[index], firstIndex+index)
	}
	return nil
}

// findNonFinite returns the index of the first NaN or infinity, or -1.
func findNonFinite(values []float32) int {
	// Squares of finite float32 values cannot overflow their float64 sum.
	if kernel.ComputeNorm(values) <= math.MaxFloat64 {
		return -1
	}
	return slices.IndexFunc(values, func(value float32) bool { return !(math.Abs(float64(value)) <= math.MaxFloat32) })
}
