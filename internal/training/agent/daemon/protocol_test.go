package daemon

import (
	"bytes"
	"encoding/json"
	"math"
	"reflect"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestRequestWithUnknownOrMissingFieldIsRefused(t *testing.T) {
	for _, testCase := range []struct{ header, payload, expectedMessage string }{
		{`{"operation":"start","patientCount":1}`, "", `unknown field "patientCount"`},
		{`{"operation":"start"}`, "", "requires the field patient_count"},
		{`{"operation":"add_clipped_sum","patient_count":null}`, "", "requires the field patient_count"},
		{`{"operation":"add_gradient"}`, "", "requires the field patient"},
		{`{"operation":"finish"}`, "data", "payload of 4 bytes, expected none"},
		{`{"operation":"add_gradient","patient":0}`, "data", "out of order"},
	} {
		var frame bytes.Buffer
		testutil.RequireNoError(t, writeFrame(&frame, json.RawMessage(testCase.header), []byte(testCase.payload)))
		_, err := new(session).handleRequest(testutil.Must(readRequest(&frame, maxPayloadBytes)))
		if err == nil || !strings.Contains(err.Error(), testCase.expectedMessage) {
			t.Errorf("%s: error is %v, expected %q", testCase.header, err, testCase.expectedMessage)
		}
	}
}

var testEvaluation = &pomonav1.EvaluationSpec{GroupBy: []*pomonav1.GroupAttribute{
	{Attribute: "sex", Values: []string{"F", "M"}}, {Attribute: "age", Values: []string{"young", "old"}},
}}

// encodeTestPatient returns patient 7 with the gradient norm 3, sex M, no age, and one row with the loss 2.
func encodeTestPatient() []byte {
	return appendValues(nil, []uint32{7, 1, math.Float32bits(3), 1, math.MaxUint32, math.Float32bits(2), 0, 0})
}

func TestDecodeEvaluatedPatients(t *testing.T) {
	expected := evaluatedPatient{7, evaluation.Patient{Rows: []evaluation.Row{{Loss: 2}}, GradientNorm: new(3.0), Groups: map[string]string{"sex": "M"}}}
	decoded := testutil.Must(decodeEvaluatedPatients(bytes.Repeat(encodeTestPatient(), 2), testEvaluation))
	if !reflect.DeepEqual(decoded, []evaluatedPatient{expected, expected}) {
		t.Errorf("patients are %+v, expected %+v twice", decoded, expected)
	}
}

func FuzzDecodeEvaluatedPatients(f *testing.F) {
	f.Add(encodeTestPatient())
	f.Add(bytes.Repeat([]byte{0xff}, 20))
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeEvaluatedPatients(payload, testEvaluation)
		byteCount := 0
		for _, current := range decoded {
			byteCount += 20 + 12*len(current.evaluated.Rows)
		}
		if err == nil && byteCount != len(payload) || err != nil && len(decoded) > 0 {
			t.Errorf("a payload of %d bytes gives patients of %d bytes and error %v", len(payload), byteCount, err)
		}
	})
}

func FuzzReadRequest(f *testing.F) {
	var frame bytes.Buffer
	_ = writeFrame(&frame, request{Operation: "add_evaluation", Study: "heart", Patient: 7},
		appendValues(nil, []evaluatedRow{{Patient: 7}}))
	f.Add(frame.Bytes())
	f.Add([]byte{2, 0, 0, 0, 0, 0, 0, 0x40, '{', '}'})
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := readRequest(bytes.NewReader(data), maxPayloadBytes)
		if err != nil {
			return
		}
		var frame bytes.Buffer
		testutil.RequireNoError(t, writeFrame(&frame, parsed, parsed.payload))
		again, err := readRequest(&frame, maxPayloadBytes)
		// Escaping can lengthen a header beyond the limit.
		if err == nil &&
			(again.Operation != parsed.Operation || again.Patient != parsed.Patient || !bytes.Equal(again.payload, parsed.payload)) {
			t.Errorf("request %+v reads back as %+v", parsed, again)
		}
		if rows, err := decodeValues[evaluatedRow](parsed.payload); (err == nil) != (len(parsed.payload)%16 == 0) ||
			err == nil && 16*len(rows) != len(parsed.payload) {
			t.Errorf("a payload of %d bytes gives %d rows and error %v", len(parsed.payload), len(rows), err)
		}
	})
}
