package aggregator

import (
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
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
