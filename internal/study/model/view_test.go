package model

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
)

func FuzzViewMatchesDecode(f *testing.F) {
	for _, header := range []string{
		`{"a":{"dtype":"F32","shape":[1],"data_offsets":[0,4]},"b":{"dtype":"F32","shape":[2],"data_offsets":[4,12]}}`,
		`{"b":{"dtype":"F32","shape":[1],"data_offsets":[0,4]},"a":{"dtype":"F32","shape":[2],"data_offsets":[4,12]}}`,
	} {
		for _, padding := range []string{"", " ", "  ", "   "} {
			for _, lastValue := range []float32{3, float32(math.Inf(1))} {
				file := binary.LittleEndian.AppendUint64(nil, uint64(len(header+padding)))
				f.Add(appendFloats(append(file, header+padding...), []float32{1, 2, lastValue}))
			}
		}
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		decoded, decodeErr := DecodeSafetensors(file)
		viewed, viewErr := ViewSafetensors(file)
		if (viewErr == nil) != (decodeErr == nil) {
			t.Fatalf("error is %v, expected %v", viewErr, decodeErr)
		}
		if viewErr == nil && !slices.Equal(viewed.EncodeSafetensors(), decoded.EncodeSafetensors()) {
			t.Errorf("tensors are %v, expected %v", viewed.GetTensors(), decoded.GetTensors())
		}
	})
}
