//go:build !race

package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// newLargeStudyRequest returns a study whose specification has about 480 KiB.
func newLargeStudyRequest(name string) *pomonav1.CreateStudyRequest {
	request, tensors := newStudyRequest(name, 1), make([]model.Tensor, 1900)
	request.Spec.Tensors = nil
	for index := range tensors {
		tensors[index] = model.Tensor{Name: fmt.Sprintf("%0250d", index), Shape: []int{1}, Values: []float32{0}}
		request.Spec.Tensors = append(request.Spec.Tensors, &pomonav1.TensorSpec{Name: tensors[index].Name, Shape: []uint64{1}})
	}
	request.InitialWeights = testutil.Must(model.New(tensors)).EncodeSafetensors()
	hash := sha256.Sum256(request.InitialWeights)
	request.Spec.InitialWeightsSha256 = hash[:]
	return request
}

func TestStudyListJoinsPages(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	var expectedNames []string
	// Together the specifications exceed one page.
	for index := range 40 {
		request := newLargeStudyRequest(fmt.Sprintf("study-%02d", index))
		expectedNames = append(expectedNames, testutil.Must(f.researcher.CreateStudy(f.ctx, request)).Study.Name)
	}
	page := testutil.Must(f.researcher.ListStudies(f.ctx, &pomonav1.ListStudiesRequest{Paged: true}))
	if len(page.NextCursors) == 0 || len(page.Studies) == len(expectedNames) {
		t.Errorf("the first page has %d studies and %d cursors, expected a part of the list", len(page.Studies), len(page.NextCursors))
	}
	var names []string
	for _, study := range testutil.Must(f.researcher.ListStudies(f.ctx, &pomonav1.ListStudiesRequest{})).Studies {
		names = append(names, study.Name)
	}
	if !slices.Equal(names, expectedNames) {
		t.Errorf("studies are %v, expected %v", names, expectedNames)
	}
	invalid := &pomonav1.ListStudiesRequest{Cursors: []*pomonav1.StudyCursor{{DecisionGroup: 1 << 20}}}
	checkError(t, getError(f.researcher.ListStudies(f.ctx, invalid)), apierror.InvalidArgument, "cursors.decision_group")
}
