package aggregator

import (
	"context"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

func TestCommitIsRefusedUnlessItCanBeSentAndReadBack(t *testing.T) {
	// Half of the largest roster survives, and 9 of 13 trustees sign.
	content := make([]byte, transport.MaxMessageBytes/9)
	sealed := &pomonav1.TrusteePackage{Trustee: "trustee", Package: content}
	request := &pomonav1.CommitAttemptRequest{
		Mechanism: &pomonav1.Mechanism{NoiseMultiplier: 1, SamplingRate: 1}, RosterClientCount: studyspec.MaxClientCount,
		Survivors: slices.Repeat([]string{"a/b"}, studyspec.MaxClientCount/2),
		SealedSum: &pomonav1.SealedSum{Packages: slices.Repeat([]*pomonav1.TrusteePackage{sealed}, 9)},
	}
	if refused, _ := errors.AsType[refusal](checkCommitSize(request)); refused.reason != reasonCommitTooLarge {
		t.Errorf("reason is %q for %d bytes, expected %q", refused.reason, proto.Size(request), reasonCommitTooLarge)
	}
	sealed.Package = content[:len(content)-(proto.Size(request)-transport.MaxMessageBytes+8)/9]
	committed := &pomonav1.GetCommittedRoundResponse{SealedSum: request.SealedSum, ChargedCount: 1 << 32}
	if err := checkCommitSize(request); err != nil || proto.Size(committed) > transport.MaxMessageBytes {
		t.Errorf("the largest commit has error %v, and is read back in %d bytes", err, proto.Size(committed))
	}
}

// commitCounter counts the commits that reach the ledger, and fails them.
type commitCounter struct {
	pomonav1connect.LedgerServiceClient
	commitCount int
}

func (ledger *commitCounter) CommitAttempt(context.Context, *pomonav1.CommitAttemptRequest) (*pomonav1.CommitAttemptResponse, error) {
	ledger.commitCount++
	return nil, errors.New("the commit was sent")
}

func TestOversizedCommitIsNotSent(t *testing.T) {
	settings := quantization.Settings{ParameterCount: 1, ClipNorm: 1, NoiseMultiplier: 1, MaxCohortSize: 3}
	closed := &secagg.ClosedRound{HonestSurvivorCount: 2, Record: &secagg.Record{
		Context: secagg.Context{Parameters: requireValue(quantization.DeriveParameters(settings, 3, 1))(t)}, Survived: []bool{true, true, true},
	}}
	for sumBytes, expectedCommitCount := range map[int]int{1: 1, transport.MaxMessageBytes: 0} {
		ledger := &commitCounter{}
		runner := &studyRunner{aggregator: &aggregator{ledger: ledger}}
		current := &attempt{definition: &studyDefinition{spec: &studyspec.Spec{StudySpec: &pomonav1.StudySpec{}}}}
		prepared := &pomonav1.GetCommittedRoundResponse{SealedSum: &pomonav1.SealedSum{MaskedSum: make([]byte, sumBytes)}}
		err := runner.commitRound(t.Context(), current, makeMembers("abc", 3), closed, prepared, runner.startStaging(t.Context(), current, []byte{0}))
		refused, _ := errors.AsType[refusal](err)
		if ledger.commitCount != expectedCommitCount || (refused.reason == reasonCommitTooLarge) != (expectedCommitCount == 0) {
			t.Errorf("a sum of %d bytes has error %v after %d commits, expected %d", sumBytes, err, ledger.commitCount, expectedCommitCount)
		}
	}
}
