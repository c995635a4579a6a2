package main

import (
	"errors"
	"flag"
	"os/exec"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/experiments/replicatedseeds"
	"github.com/pomona-consortium/pomona/internal/overlay"
	"github.com/pomona-consortium/pomona/internal/secagg"
	"github.com/pomona-consortium/pomona/internal/secagg/secaggtest"
	"github.com/pomona-consortium/pomona/internal/testutil"
)

var isSubstituted = flag.Bool("substituted", false, "the test binary was built with replicatedSeedsSubstitutions")

// The test runs itself again with the substitutions applied.
func TestReplicatedSeedsUnmaskOnlyACommittedSum(t *testing.T) {
	if *isSubstituted {
		testReplicatedRound(t, 4, []int{0, 2, 3})
		testReplicatedRound(t, 7, []int{0, 1, 3, 5, 6})
		return
	}
	overlayPath, err := overlay.WriteFiles(moduleRoot, t.TempDir(), replicatedSeedsSubstitutions)
	testutil.RequireNoError(t, err)
	if output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay="+overlayPath, "-run="+t.Name(), ".", "-substituted").CombinedOutput(); err != nil {
		t.Fatalf("go test: %v\n%s", err, output)
	}
}

func testReplicatedRound(t *testing.T, trusteeCount int, signerIndexes []int) {
	consortium := secaggtest.NewConsortium(t, trusteeCount, 3, 3, 3, 3)
	context := secagg.Context{Round: 1, Attempt: 1, TrusteeNonces: make([]secagg.Nonce, trusteeCount)}
	_, context.Study = secaggtest.NewSpec(t, "study", 67)
	trustees := map[int]*secagg.Trustee{}
	for _, index := range signerIndexes {
		trustees[index] = testutil.Must(secagg.NewTrustee(consortium.Committee, consortium.Deployment.TrusteeKeys[index]))
		context.TrusteeNonces[index] = trustees[index].GetNonce()
		for _, member := range consortium.Members {
			testutil.RequireNoError(t, trustees[index].AddClientKey(member.Key))
		}
	}
	attempt := consortium.StartAttempt(t, context, consortium.Members)
	if neighbors := attempt.GetAssignment(0).Neighbors; len(neighbors) != 0 {
		t.Errorf("client 0 has %d neighbors, expected 0", len(neighbors))
	}
	closed, responses := attempt.FinishUploads(t, 2, 7), map[int]*pomonav1.PrepareRoundResponse{}
	for index, trustee := range trustees {
		responses[index] = testutil.Must(trustee.Prepare(closed.BuildPrepareRequest(index), context.Study))
		if size := len(responses[index].GetSealedPackage()); size != closed.Record.GetPackageSize() {
			t.Errorf("the package of trustee %d has %d bytes, expected %d", index, size, closed.Record.GetPackageSize())
		}
	}

	commit, request := attempt.BuildCommit(closed, responses)
	unmasker := replicatedseeds.Unmasker{TrusteeCount: trusteeCount, SignerIndexes: signerIndexes, Request: request}
	unmasker.CallTrustee = func(index int, request *pomonav1.RevealSharesRequest) (*pomonav1.RevealSharesResponse, error) {
		maskSum, err := trustees[index].Reveal(request, commit)
		return &pomonav1.RevealSharesResponse{Shares: maskSum}, err
	}
	if sum, err := unmasker.UnmaskSum(closed.MaskedSum, len(attempt.ExpectedSum)); !slices.Equal(sum, attempt.ExpectedSum) {
		t.Errorf("the sum with %d trustees is %v, %v; expected %v", trusteeCount, sum, err, attempt.ExpectedSum)
	}
	commit.Certificate.Signatures = commit.Certificate.Signatures[1:]
	if _, err := unmasker.UnmaskSum(closed.MaskedSum, len(attempt.ExpectedSum)); !errors.Is(err, secagg.ErrNoQuorum) {
		t.Errorf("the error with 2f signatures is %v, expected %v", err, secagg.ErrNoQuorum)
	}
}
