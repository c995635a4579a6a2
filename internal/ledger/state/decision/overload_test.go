package decision

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// This test shows an open bug, and is expected to fail: all hospitals share MaxUndecidedCount.
func TestAbandonedTransactionsBlockNoOtherHospital(t *testing.T) {
	group := newTestGroup(t)
	openTransaction := func(hospital string, number int) *pomonav1.Error {
		command, _ := makeOpenTransaction(fmt.Sprint(number))
		command.Id.Hospital = hospital
		return group.openTransaction(command).Error
	}
	for number := range MaxUndecidedCount {
		if openTransaction("north", number) != nil {
			break
		}
	}
	if detail := openTransaction("south", 0); detail.GetReason() != apierror.Overloaded {
		t.Fatalf("the other hospital got %v: if the bug is fixed, make this the expected result and delete the known issue", detail)
	}
	t.Skip("expected failure: a hospital without any transaction is refused")
}

// This test shows an open bug, and is expected to fail: the list has no pages, and includes each specification.
func TestStudyListFitsOneMessage(t *testing.T) {
	group, spec := newTestGroup(t), make([]byte, 500<<10)
	for index := range 140 {
		name := fmt.Sprint("study-", index)
		group.mustApply(&statev1.CreateStudy{Name: name, RoundCount: 1, RetainedVersionCount: 1, InitialWeights: group.stage(name)})
	}
	// Setting the specifications last keeps them out of the snapshot after each command.
	for _, study := range group.studies.SelectAll() {
		study.Definition.Spec = spec
	}
	if sizeBytes := proto.Size(group.query(&pomonav1.ListStudiesRequest{})); sizeBytes <= transport.MaxMessageBytes {
		t.Fatalf("the list has %d bytes: if the bug is fixed, make this the expected result and delete the known issue", sizeBytes)
	}
	t.Skip("expected failure: the list of 140 studies exceeds the limit of a message")
}
