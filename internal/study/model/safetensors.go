package model

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"unicode/utf8"
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
)

// A safetensors file is:
//
//	8 bytes   header length n, little-endian
//	n bytes   a JSON object: tensor name -> {"dtype", "shape", "data_offsets"}
//	the rest  the tensors' little-endian values, without gaps or overlaps
const (
	headerLengthSize = 8
	headerAlignment  = 8
	float32Size      = 4
	float32Type      = "F32"
	metadataKey      = "__metadata__"
	// maxHeaderSize holds MaxTensorCount entries even if every byte of every name is escaped.
	maxHeaderSize = 8 << 20

	// MaxEncodedSize bounds the size in bytes of a valid safetensors file.
	MaxEncodedSize = headerLengthSize + maxHeaderSize + float32Size*quantization.MaxParameterCount
)

type headerEntry struct {
	name        string
	DataType    string `json:"dtype"`
	Shape       []int  `json:"shape"`
	DataOffsets []int  `json:"data_offsets"`
}

// EncodeSafetensors returns the canonical encoding: tensors in order of name, no
// metadata, and a compact header padded with spaces to a multiple of 8 bytes.
func (model *Model) EncodeSafetensors() []byte {
	entries := make(map[string]headerEntry, len(model.tensors))
	dataSize := 0
	for _, tensor := range model.tensors {
		start := dataSize
		dataSize += float32Size * len(tensor.Values)
		entries[tensor.Name] = headerEntry{DataType: float32Type, Shape: tensor.Shape, DataOffsets: []int{start, dataSize}}
	}
	header, err := json.Marshal(entries) // Marshal sorts the keys.
	if err != nil {
		panic(err) // Strings and integers always marshal.
	}
	for len(header)%headerAlignment != 0 {
		header = append(header, ' ')
	}
	file := make([]byte, 0, headerLengthSize+len(header)+dataSize)
	file = binary.LittleEndian.AppendUint64(file, uint64(len(header)))
	return appendFloats(append(file, header...), model.weights)
}

// DecodeSafetensors parses a file of float32 tensors in any order and discards
// its metadata. The model does not alias file.
func DecodeSafetensors(file []byte) (*Model, error) {
	return wrapDecodeError(decodeSafetensors(file, false))
}

// ViewSafetensors is DecodeSafetensors, but the model may alias file, which must not change afterwards.
func ViewSafetensors(file []byte) (*Model, error) {
	return wrapDecodeError(decodeSafetensors(file, true))
}

func wrapDecodeError(model *Model, err error) (*Model, error) {
	if err != nil {
		return nil, fmt.Errorf("decode safetensors: %w", err)
	}
	return model, nil
}

func decodeSafetensors(file []byte, mayAlias bool) (*Model, error) {
	headerLength, err := parseHeaderLength(file, len(file))
	if err != nil {
		return nil, err
	}
	data := file[headerLengthSize+headerLength:]
	tensors, offsetsByName, err := parseLayout(file[headerLengthSize:][:headerLength], len(data))
	if err != nil {
		return nil, err
	}

	// The values go straight into the model's vector, which spares each client a copy in each round.
	var aliased []float32
	if mayAlias && slices.IsSortedFunc(tensors, func(a, b Tensor) int { return cmp.Compare(a.Name, b.Name) }) {
		aliased = viewFloats(data)
	}
	model, err := newModel(tensors, aliased)
	if err != nil {
		return nil, err
	}
	for _, tensor := range model.tensors {
		if aliased == nil {
			readFloats(tensor.Values, data[offsetsByName[tensor.Name]:])
		}
		if err := checkFinite(tensor.Name, tensor.Values, 0); err != nil {
			return nil, err
		}
	}
	return model, nil
}

// parseHeaderLength reads the start of a file of fileSize bytes.
func parseHeaderLength(prefix []byte, fileSize int) (int, error) {
	if fileSize < headerLengthSize || fileSize > MaxEncodedSize {
		return 0, fmt.Errorf("file size is %d bytes, expected %d to %d", fileSize, headerLengthSize, MaxEncodedSize)
	}
	headerLength := binary.LittleEndian.Uint64(prefix)
	if maxLength := min(fileSize-headerLengthSize, maxHeaderSize); headerLength > uint64(maxLength) {
		return 0, fmt.Errorf("header length is %d, expected at most %d: the file is truncated or in another format",
			headerLength, maxLength)
	}
	return int(headerLength), nil
}

// parseLayout returns the tensors in the file's order and without values, and checks that they fill dataSize bytes.
func parseLayout(header []byte, dataSize int) (tensors []Tensor, offsetsByName map[string]int, err error) {
	entries, err := parseHeader(header)
	if err != nil {
		return nil, nil, fmt.Errorf("header: %w", err)
	}
	slices.SortFunc(entries, func(a, b headerEntry) int { return cmp.Compare(a.DataOffsets[0], b.DataOffsets[0]) })

	offset := 0
	tensors, offsetsByName = make([]Tensor, len(entries)), make(map[string]int, len(entries))
	for index, entry := range entries {
		tensor := Tensor{Name: entry.name, Shape: entry.Shape}
		elementCount, err := tensor.countElements()
		if err != nil {
			return nil, nil, err
		}
		end := offset + float32Size*elementCount
		if entry.DataOffsets[0] != offset || entry.DataOffsets[1] != end {
			return nil, nil, fmt.Errorf("tensor %q has data_offsets %v, expected [%d %d]", entry.name, entry.DataOffsets, offset, end)
		}
		if end > dataSize {
			return nil, nil, fmt.Errorf("tensor %q ends at offset %d, but the data has %d bytes: the file is truncated",
				entry.name, end, dataSize)
		}
		offsetsByName[entry.name] = offset
		tensors[index], offset = tensor, end
	}
	if offset != dataSize {
		return nil, nil, fmt.Errorf("data has %d bytes, expected %d", dataSize, offset)
	}
	return tensors, offsetsByName, nil
}

// scanValueCount is the number of values that ScanSafetensors holds at a time.
const scanValueCount = 1 << 14

// ScanSafetensors reads a whole file of fileSize bytes, and checks its layout and values without keeping them. It returns the
// tensors in order of name and without values. A name may be repeated.
func ScanSafetensors(file io.Reader, fileSize int) ([]Tensor, error) {
	tensors, err := scanSafetensors(file, fileSize)
	if err != nil {
		return nil, fmt.Errorf("decode safetensors: %w", err)
	}
	return tensors, nil
}

func scanSafetensors(file io.Reader, fileSize int) ([]Tensor, error) {
	prefix := make([]byte, min(headerLengthSize, fileSize))
	if _, err := io.ReadFull(file, prefix); err != nil {
		return nil, err
	}
	headerLength, err := parseHeaderLength(prefix, fileSize)
	if err != nil {
		return nil, err
	}
	header := make([]byte, headerLength)
	if _, err := io.ReadFull(file, header); err != nil {
		return nil, err
	}
	dataSize := fileSize - headerLengthSize - headerLength
	tensors, _, err := parseLayout(header, dataSize)
	if err != nil {
		return nil, err
	}
	values := make([]float32, min(scanValueCount, dataSize/float32Size))
	for _, tensor := range tensors {
		elementCount, _ := tensor.countElements() // parseLayout has validated the shape.
		for start := 0; start < elementCount; start += len(values) {
			window := values[:min(len(values), elementCount-start)]
			if _, err := io.ReadFull(file, viewBytes(window)); err != nil {
				return nil, err
			}
			readFloats(window, viewBytes(window))
			if err := checkFinite(tensor.Name, window, start); err != nil {
				return nil, err
			}
		}
	}
	slices.SortFunc(tensors, func(a, b Tensor) int { return cmp.Compare(a.Name, b.Name) })
	return tensors, nil
}

// parseHeader reads entry by entry, because unmarshaling into a map would hide a duplicate name.
func parseHeader(header []byte) ([]headerEntry, error) {
	decoder := json.NewDecoder(bytes.NewReader(header))
	if token, err := decoder.Token(); err != nil || token != json.Delim('{') || !utf8.Valid(header) {
		return nil, errors.New("expected a JSON object in UTF-8")
	}
	var entries []headerEntry
	for decoder.More() {
		key, err := decoder.Token()
		if err != nil {
			return nil, err
		}
		name, _ := key.(string) // Token returns only strings as keys.
		if name == metadataKey {
			if err := decoder.Decode(new(json.RawMessage)); err != nil {
				return nil, fmt.Errorf("%s: %w", metadataKey, err)
			}
			continue
		}
		if len(entries) == MaxTensorCount {
			return nil, fmt.Errorf("tensor count exceeds %d", MaxTensorCount)
		}
		entry := headerEntry{name: name}
		if err := decoder.Decode(&entry); err != nil {
			return nil, fmt.Errorf("tensor %.64q: %w", name, err)
		}
		if entry.DataType != float32Type {
			return nil, fmt.Errorf("tensor %.64q has dtype %.16q, expected %q: save only float32 parameters",
				name, entry.DataType, float32Type)
		}
		if entry.Shape == nil || len(entry.DataOffsets) != 2 {
			return nil, fmt.Errorf("tensor %.64q needs a shape and 2 data_offsets", name)
		}
		entries = append(entries, entry)
	}
	if _, err := decoder.Token(); err != nil {
		return nil, fmt.Errorf("end of the JSON object: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("expected only whitespace after the JSON object")
	}
	return entries, nil
}

// viewFloats returns the memory of data as its values, or nil if their byte order or alignment prevents that.
func viewFloats(data []byte) []float32 {
	start := unsafe.Pointer(unsafe.SliceData(data))
	if cpu.IsBigEndian || len(data) < float32Size || uintptr(start)%float32Size != 0 {
		return nil
	}
	return unsafe.Slice((*float32)(start), len(data)/float32Size)
}

func viewBytes(values []float32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), float32Size*len(values))
}

func appendFloats(buffer []byte, values []float32) []byte {
	if !cpu.IsBigEndian {
		return kernel.AppendVector(buffer, viewBytes(values))
	}
	for _, value := range values {
		buffer = binary.LittleEndian.AppendUint32(buffer, math.Float32bits(value))
	}
	return buffer
}

func decodeFloats(data []byte) []float32 {
	values := make([]float32, len(data)/float32Size)
	readFloats(values, data)
	return values
}

// readFloats fills values from the start of data.
func readFloats(values []float32, data []byte) {
	if !cpu.IsBigEndian {
		copy(viewBytes(values), data[:float32Size*len(values)])
		return
	}
	for index := range values {
		offset := float32Size * index
		values[index] = math.Float32frombits(binary.LittleEndian.Uint32(data[offset : offset+float32Size : offset+float32Size]))
	}
}
