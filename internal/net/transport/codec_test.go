package transport

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func TestUnmarshalBoundedAtEachLimit(t *testing.T) {
	// The request's spec is one element, and each tensor another.
	newStudy := func(tensorCount int) proto.Message {
		return &pomonav1.CreateStudyRequest{Spec: &pomonav1.StudySpec{Tensors: slices.Repeat([]*pomonav1.TensorSpec{{}}, tensorCount)}}
	}
	newEnrollment := func(packedBytes int) proto.Message {
		return &pomonav1.EnrollPatientsRequest{PriorSpendUnits: slices.Repeat([]uint64{1 << 55}, packedBytes/8)}
	}
	for index, testCase := range []struct {
		message    proto.Message
		isAccepted bool
	}{
		{newStudy(maxElementCount - 1), true}, {newStudy(maxElementCount), false},
		{newEnrollment(maxPackedBytes), true}, {newEnrollment(maxPackedBytes + 8), false},
		{&pomonav1.CreateStudyRequest{InitialWeights: bytes.Repeat([]byte{1<<3 | 2, 0}, 2*maxElementCount)}, true},
	} {
		encoded, err := proto.Marshal(testCase.message)
		if err != nil {
			t.Fatal(err)
		}
		decoded := testCase.message.ProtoReflect().New().Interface()
		if err := UnmarshalBounded(encoded, decoded); (err == nil) != testCase.isAccepted ||
			(proto.Size(decoded) == len(encoded)) != testCase.isAccepted {
			t.Errorf("case %d: error is %v with %d of %d bytes decoded, expected isAccepted %t",
				index, err, proto.Size(decoded), len(encoded), testCase.isAccepted)
		}
	}
}

// FuzzCountElements requires that the count misses nothing that decoding allocates.
func FuzzCountElements(f *testing.F) {
	seed, err := proto.Marshal(
		&pomonav1.CreateStudyRequest{Spec: &pomonav1.StudySpec{Tensors: []*pomonav1.TensorSpec{{Shape: []uint64{1, 2}}, {}}}})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var counter elementCounter
		request := &pomonav1.CreateStudyRequest{}
		counter.addMessage(data, request.ProtoReflect().Descriptor())
		// A failed decoding leaves what it has allocated.
		_ = proto.Unmarshal(data, request)
		tensors, dimensionCount := request.GetSpec().GetTensors(), 0
		for _, tensor := range tensors {
			dimensionCount += len(tensor.GetShape())
		}
		if counter.elementCount <= maxElementCount &&
			(counter.elementCount < len(tensors) || counter.elementCount+counter.packedBytes < len(tensors)+dimensionCount) {
			t.Errorf("count is %+v for %d tensors with %d dimensions", counter, len(tensors), dimensionCount)
		}
	})
}
