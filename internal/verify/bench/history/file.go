package history

import (
	"bufio"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"

	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// A history file is:
//
//	fileMagic   a line that ends in the format's version
//	gob stream  the workload as JSON bytes; the History without its Models; the model count; each Model
//
// One value for each model bounds the size of gob's buffers.
const fileMagic = "pomona-bench history 2\n"

// WriteFile writes the workload and its history to writer.
func WriteFile(writer io.Writer, definition *workload.Workload, record *History) error {
	workloadJSON, err := json.Marshal(definition)
	if err != nil {
		return err
	}
	header := *record
	header.Models = nil
	values := []any{workloadJSON, &header, len(record.Models)}
	for index := range record.Models {
		values = append(values, &record.Models[index])
	}
	if _, err := io.WriteString(writer, fileMagic); err != nil {
		return err
	}
	encoder := gob.NewEncoder(writer)
	for _, value := range values {
		if err := encoder.Encode(value); err != nil {
			return err
		}
	}
	return nil
}

// ReadFile is the inverse of WriteFile.
func ReadFile(reader io.Reader) (*workload.Workload, *History, error) {
	buffered := bufio.NewReader(reader)
	magic := make([]byte, len(fileMagic))
	if length, _ := io.ReadFull(buffered, magic); string(magic) != fileMagic {
		return nil, nil, fmt.Errorf("the file starts with %q, expected %q", magic[:length], fileMagic)
	}
	var (
		workloadJSON []byte
		record       History
		modelCount   int
	)
	decoder := gob.NewDecoder(buffered)
	for _, value := range []any{&workloadJSON, &record, &modelCount} {
		if err := decoder.Decode(value); err != nil {
			return nil, nil, fmt.Errorf("decode the history's header: %w", err)
		}
	}
	definition, err := workload.Parse(workloadJSON)
	if err != nil {
		return nil, nil, fmt.Errorf("the history's workload: %w", err)
	}
	for index := range modelCount {
		var model Model
		if err := decoder.Decode(&model); err != nil {
			return nil, nil, fmt.Errorf("decode model %d of %d: %w", index, modelCount, err)
		}
		record.Models = append(record.Models, model)
	}
	return definition, &record, nil
}
