package budget

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// A field that a batch lost, such as a floor, would silently admit more patients.
func TestBatchKeepsEveryFieldOfADirectReserve(t *testing.T) {
	roundFields := []protoreflect.Name{
		"study", "stores_delta", "patient_set_delta", "base_sha256", "counts_exhausted", "exhausted_count", "held_count",
	}
	command := &statev1.Reserve{
		Id: &statev1.HoldID{DecisionGroup: 3, Sequence: 9}, CostUnits: []uint64{1, 2}, FloorUnits: []uint64{5}, PatientSet: []byte("set"),
		TransactionDigest: make([]byte, TransactionDigestSize), Speculative: true, FloorBillionths: []uint64{6},
	}
	fields := command.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); !command.ProtoReflect().Has(field) && !slices.Contains(roundFields, field.Name()) {
			t.Errorf("the command lacks %s: add it to this test, to copyTerms and to HaveEqualTerms", field.Name())
		}
	}
	other := proto.CloneOf(command)
	other.Id.Sequence, other.PatientSet = 10, nil
	var batch statev1.ReserveBatch
	AppendToBatch(&batch, other)
	AppendToBatch(&batch, command)
	if expanded, err := ExpandBatch(&batch); err != nil || len(expanded) != 2 || !proto.Equal(&expanded[0], other) || !proto.Equal(&expanded[1], command) {
		t.Errorf("batch {%v} does not expand to {%v} and {%v}; error is %v", &batch, other, command, err)
	}
	for _, different := range []*statev1.Reserve{
		{CostUnits: command.CostUnits, FloorBillionths: command.FloorBillionths}, {FloorUnits: command.FloorUnits, FloorBillionths: command.FloorBillionths},
		{CostUnits: command.CostUnits, FloorUnits: command.FloorUnits},
	} {
		if HaveEqualTerms(batch.Terms, different) {
			t.Errorf("{%v} can join a batch with the terms {%v}", different, batch.Terms)
		}
	}
}

func FuzzExpandBatch(f *testing.F) {
	f.Add(statestore.Marshal(&statev1.ReserveBatch{
		DecisionGroups: []uint32{0}, Sequences: []uint64{1}, TransactionDigests: make([]byte, TransactionDigestSize),
		PatientSetSizes: []uint32{3}, PatientSets: []byte("set"),
	}))
	f.Add(statestore.Marshal(&statev1.ReserveBatch{Sequences: []uint64{1}, PatientSetSizes: []uint32{1 << 31}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var batch, rebuilt statev1.ReserveBatch
		if proto.Unmarshal(encoded, &batch) != nil {
			return
		}
		commands, err := ExpandBatch(&batch)
		for position := range commands {
			AppendToBatch(&rebuilt, &commands[position])
		}
		if err == nil && (!slices.Equal(rebuilt.PatientSets, batch.PatientSets) || !slices.Equal(rebuilt.Sequences, batch.Sequences)) {
			t.Errorf("batch {%v} is rebuilt as {%v}", &batch, &rebuilt)
		}
	})
}
