package daemon

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
)

// The caller sends one request at a time, and gets one response for each. Both are frames:
//
//	4 bytes   header length
//	4 bytes   payload length
//	header    a JSON object
//	payload   arrays of fixed-size values
//
// All numbers outside the header are little-endian. docs/reference/agent-socket.md lists the requests.
const (
	// protocolVersion 3 added add_skipped. Version 1 is refused, because its programs omit patients by timers of their own.
	protocolVersion    = 3
	minProtocolVersion = 2

	maxRequestHeaderBytes = 4 << 10
	// maxPayloadBytes holds 16 million tokens in hex.
	maxPayloadBytes = 1 << 30
)

type request struct {
	Operation       string  `json:"operation"`
	ProtocolVersion int     `json:"protocol_version"`
	Study           string  `json:"study"`
	PatientCount    int     `json:"patient_count"`
	Patient         uint32  `json:"patient"`
	TrainingSeconds float64 `json:"training_seconds"`
	SkipUnsampled   bool    `json:"skip_unsampled"`
	ReportMisses    bool    `json:"report_misses"`
	payload         []byte
	// fieldErr refuses a request with an unknown or missing field, or a surplus payload. The connection stays open.
	fieldErr error
}

// requiredFields has, by operation, the field whose default would be a valid value.
var requiredFields = map[string]string{"start": "patient_count", "add_clipped_sum": "patient_count", "add_gradient": "patient"}

type response struct {
	// header marshals to a JSON object. Nil is the empty one.
	header  any
	payload []byte
}

// readRequest allocates only as much memory as the caller has sent.
func readRequest(reader io.Reader, payloadLimit uint32) (*request, error) {
	var lengths struct{ Header, Payload uint32 }
	if err := binary.Read(reader, binary.LittleEndian, &lengths); err != nil {
		return nil, err
	}
	if lengths.Header > maxRequestHeaderBytes || lengths.Payload > payloadLimit {
		return nil, fmt.Errorf("request has a header of %d bytes and a payload of %d, expected at most %d and %d",
			lengths.Header, lengths.Payload, maxRequestHeaderBytes, payloadLimit)
	}
	var frame bytes.Buffer
	if _, err := io.CopyN(&frame, reader, int64(lengths.Header)+int64(lengths.Payload)); err != nil {
		return nil, err
	}
	parsed, header := &request{}, frame.Next(int(lengths.Header))
	if err := json.Unmarshal(header, parsed); err != nil {
		return nil, fmt.Errorf("request header: %w", err)
	}
	parsed.payload = frame.Bytes()
	parsed.fieldErr = parsed.checkFields(header)
	return parsed, nil
}

// checkFields requires that parsed is the decoded header.
func (parsed *request) checkFields(header []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(header))
	decoder.DisallowUnknownFields()
	var fields map[string]any
	if err := errors.Join(decoder.Decode(&request{}), json.Unmarshal(header, &fields)); err != nil {
		return fmt.Errorf("request header: %w", err)
	}
	if name, isRequired := requiredFields[parsed.Operation]; isRequired && fields[name] == nil {
		return fmt.Errorf("operation %q requires the field %s", parsed.Operation, name)
	}
	if len(parsed.payload) > 0 && slices.Contains([]string{"open", "read_table", "next", "finish"}, parsed.Operation) {
		return fmt.Errorf("operation %q has a payload of %d bytes, expected none", parsed.Operation, len(parsed.payload))
	}
	return nil
}

func writeFrame(writer io.Writer, header any, payload []byte) error {
	if header == nil {
		header = struct{}{}
	}
	encodedHeader, err := json.Marshal(header)
	if err != nil {
		return err
	}
	frame := net.Buffers{appendValues(nil, []uint32{uint32(len(encodedHeader)), uint32(len(payload))}), encodedHeader, payload}
	_, err = frame.WriteTo(writer)
	return err
}

// appendValues and decodeValues require a Value of fixed size.
func appendValues[Value any](payload []byte, values []Value) []byte {
	payload, err := binary.Append(payload, binary.LittleEndian, values)
	if err != nil {
		panic(err)
	}
	return payload
}

func decodeValues[Value any](payload []byte) ([]Value, error) {
	valueSize := binary.Size(new(Value))
	if len(payload)%valueSize != 0 {
		return nil, fmt.Errorf("payload has %d bytes, expected a multiple of %d", len(payload), valueSize)
	}
	values := make([]Value, len(payload)/valueSize)
	_, err := binary.Decode(payload, binary.LittleEndian, values)
	return values, err
}
