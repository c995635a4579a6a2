package model

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// fixtureTensors are the tensors in both files in testdata.
var fixtureTensors = []Tensor{
	{Name: "layer.bias", Shape: []int{2}, Values: []float32{0.5, -0.25}},
	{Name: "layer.weight", Shape: []int{2, 3}, Values: []float32{1, 2, 3, 4, 5, 6}},
	{Name: "température", Shape: []int{}, Values: []float32{7}},
}

func requireModel(t testutil.T, tensors ...Tensor) *Model {
	model, err := New(tensors)
	testutil.RequireNoError(t, err)
	return model
}

func buildFile(header string, values ...float32) []byte {
	return appendFloats(append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...), values)
}

func TestFormatAgreesWithPythonLibrary(t *testing.T) {
	for _, name := range []string{"python_metadata", "python"} {
		file, err := os.ReadFile("testdata/" + name + ".safetensors")
		testutil.RequireNoError(t, err)
		model, err := DecodeSafetensors(file)
		testutil.RequireNoError(t, err)
		if difference := cmp.Diff(fixtureTensors, model.GetTensors()); difference != "" {
			t.Errorf("%s (-expected +actual):\n%s", name, difference)
		}
		if encoded := model.EncodeSafetensors(); name == "python" && !bytes.Equal(encoded, file) {
			t.Errorf("encoding is %q, expected the library's bytes %q", encoded, file)
		}
	}
}

func TestEncodingIsCanonicalAndReversible(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tensors []Tensor
		for _, name := range rapid.SliceOfNDistinct(rapid.StringN(1, 8, -1), 1, 6, rapid.ID).Draw(t, "names") {
			tensor := Tensor{Name: name, Shape: rapid.SliceOfN(rapid.IntRange(1, 3), 0, 3).Draw(t, "shape")}
			elementCount, err := tensor.countElements()
			testutil.RequireNoError(t, err)
			tensor.Values = rapid.SliceOfN(rapid.Float32(), elementCount, elementCount).Draw(t, "values")
			tensors = append(tensors, tensor)
		}
		model := requireModel(t, tensors...)
		file := model.EncodeSafetensors()
		if !bytes.Equal(file, requireModel(t, rapid.Permutation(tensors).Draw(t, "order")...).EncodeSafetensors()) {
			t.Fatal("the encoding depends on the order of the tensors")
		}
		decoded, err := DecodeSafetensors(file)
		testutil.RequireNoError(t, err)
		if difference := cmp.Diff(model.GetTensors(), decoded.GetTensors()); difference != "" {
			t.Fatalf("(-expected +actual):\n%s", difference)
		}
	})
}

func TestWeightsFollowNameOrderNotFileOrder(t *testing.T) {
	model, err := DecodeSafetensors(
		buildFile(`{"a":{"dtype":"F32","shape":[1],"data_offsets":[4,8]},"b":{"dtype":"F32","shape":[],"data_offsets":[0,4]}}`, 1, 2))
	testutil.RequireNoError(t, err)
	if !slices.Equal(model.GetWeights(), []float32{2, 1}) || model.GetParameterCount() != 2 {
		t.Errorf("weights are %v, expected [2 1]", model.GetWeights())
	}
}

func buildMalformedFiles() map[string][]byte {
	formatEntry := func(name, shape string, start, end int) string {
		return fmt.Sprintf(`"%s":{"dtype":"F32","shape":%s,"data_offsets":[%d,%d]}`, name, shape, start, end)
	}
	entry := formatEntry("a", "[1]", 0, 4)
	return map[string][]byte{
		"file size is 3":                 {1, 2, 3},
		"header length is 1844674407370": bytes.Repeat([]byte{0xff}, 16),
		"expected a JSON object":         buildFile("[]"),
		"in UTF-8":                       buildFile("{"+formatEntry("\xff", "[1]", 0, 4)+"}", 1),
		"end of the JSON object":         buildFile("{"+entry, 1),
		"only whitespace":                buildFile("{"+entry+"}{}", 1),
		"parameter_count is 0":           buildFile("{}"),
		`has dtype "F16"`:                buildFile(`{"a":{"dtype":"F16","shape":[2],"data_offsets":[0,4]}}`, 1),
		"needs a shape":                  buildFile(`{"a":{"dtype":"F32","data_offsets":[0,4]}}`, 1),
		"shape [-1]":                     buildFile("{"+formatEntry("a", "[-1]", 0, 4)+"}", 1),
		"shape [65536 65536]":            buildFile("{"+formatEntry("a", "[65536,65536]", 0, 0)+"}", 1),
		"9 dimensions":                   buildFile("{"+formatEntry("a", "[1,1,1,1,1,1,1,1,1]", 0, 4)+"}", 1),
		`name is ""`:                     buildFile("{"+formatEntry("", "[1]", 0, 4)+"}", 1),
		"data_offsets [0 4]":             buildFile("{"+entry+","+formatEntry("b", "[1]", 0, 4)+"}", 1),
		"data_offsets [8 12]":            buildFile("{"+entry+","+formatEntry("b", "[1]", 8, 12)+"}", 1, 2, 3),
		`"a" appears twice`:              buildFile("{"+entry+","+formatEntry("a", "[1]", 4, 8)+"}", 1, 2),
		"the data has 0 bytes":           buildFile("{" + entry + "}"),
		"data has 8 bytes, expected 4":   buildFile("{"+entry+"}", 1, 2),
		"NaN at index 0":                 buildFile("{"+entry+"}", float32(math.NaN())),
	}
}

func TestDecodeNamesDefect(t *testing.T) {
	files := buildMalformedFiles()
	files["tensor count exceeds"] = buildFile("{" + strings.Repeat(`"a":{"dtype":"F32","shape":[],"data_offsets":[0,4]},`,
		MaxTensorCount) + `"b":{}}`)
	for expected, file := range files {
		if _, err := DecodeSafetensors(file); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestNewCopiesAndValidatesValues(t *testing.T) {
	values := []float32{1, 2}
	model := requireModel(t, Tensor{Name: "b", Shape: []int{2}, Values: values}, Tensor{Name: "a", Shape: []int{1}})
	if clear(values); !slices.Equal(model.GetWeights(), []float32{0, 1, 2}) {
		t.Errorf("weights are %v, expected [0 1 2]", model.GetWeights())
	}
	if _, err := New([]Tensor{{Name: "a", Shape: []int{3}, Values: values}}); err == nil ||
		!strings.Contains(err.Error(), "2 values, expected 3") {
		t.Errorf("error is %v, expected a length mismatch", err)
	}
}

func FuzzDecodeSafetensors(f *testing.F) {
	f.Add(requireModel(f, fixtureTensors...).EncodeSafetensors())
	for _, file := range buildMalformedFiles() {
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		model, err := DecodeSafetensors(file)
		tensors, scanErr := ScanSafetensors(bytes.NewReader(file), len(file))
		// Only the decoder refuses a repeated name, or a model without tensors.
		if (err == nil) != (scanErr == nil && CheckTensors(tensors) == nil) {
			t.Fatalf("the decoder's error is %v, and the scanner's %v", err, scanErr)
		}
		if err != nil {
			return
		}
		canonical := model.EncodeSafetensors()
		decoded, err := DecodeSafetensors(canonical)
		if err != nil || !bytes.Equal(decoded.EncodeSafetensors(), canonical) {
			t.Fatalf("the canonical encoding is not a fixed point; error %v", err)
		}
	})
}
