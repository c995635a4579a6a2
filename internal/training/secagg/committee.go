package secagg

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
)

// MaxTrusteeCount bounds the subsets of trustees that Unmask may have to try.
const MaxTrusteeCount = identity.MaxTrusteeCount

// ErrNoQuorum means that fewer trustees than the quorum gave a nonce or a valid
// signature.
var ErrNoQuorum = errors.New("no trustee quorum")

// ErrUnknownCommittee means that a context is of a manifest that has not arrived yet, or is forged.
var ErrUnknownCommittee = errors.New("unknown committee")

// Committee is the 3f + 1 trustees of a deployment. A trustee index is an index
// into the manifest's Trustees. It is immutable.
type Committee struct {
	deployment identity.DeploymentID
	trustees   []identity.Trustee
	hash       Hash
}

// NewCommittee returns the committee of manifest's trustees.
func NewCommittee(manifest *identity.Manifest) (*Committee, error) {
	if err := checkTrusteeCount(len(manifest.Trustees)); err != nil {
		return nil, err
	}
	var encoded []byte
	for _, trustee := range manifest.Trustees {
		encoded = append(append(encoded, trustee.SigningKey[:]...), trustee.ExchangeKey[:]...)
	}
	return &Committee{deployment: manifest.DeploymentID, trustees: manifest.Trustees, hash: computeHash(labelCommittee, encoded)}, nil
}

// FindCommittee returns the committee that context names, from manifest or one of its predecessors.
func FindCommittee(manifest *identity.Manifest, context *Context) (*Committee, error) {
	for candidate := range manifest.IterateChain() {
		if committee, err := NewCommittee(candidate); err == nil && committee.IsNamedBy(context) {
			return committee, nil
		}
	}
	return nil, fmt.Errorf("context has CommitteeHash %x, which is in no manifest up to %d: %w",
		context.CommitteeHash, manifest.Sequence, ErrUnknownCommittee)
}

// IsNamedBy reports whether context is of an attempt of this committee.
func (committee *Committee) IsNamedBy(context *Context) bool {
	return context.CommitteeHash == committee.hash
}

func checkTrusteeCount(trusteeCount int) error {
	if trusteeCount < 4 || trusteeCount > MaxTrusteeCount || trusteeCount%3 != 1 {
		return fmt.Errorf("trustee count is %d, expected 3f + 1 from 4 to %d", trusteeCount, MaxTrusteeCount)
	}
	return nil
}

func computeThreshold(trusteeCount int) int { return trusteeCount/3 + 1 }

func computeQuorum(trusteeCount int) int { return 2*(trusteeCount/3) + 1 }

// GetHash returns the CommitteeHash of this committee's attempts.
func (committee *Committee) GetHash() Hash { return committee.hash }

// GetSize returns the number of trustees, 3f + 1.
func (committee *Committee) GetSize() int { return len(committee.trustees) }

// GetThreshold returns f + 1, the number of shares that determine a seed.
func (committee *Committee) GetThreshold() int { return computeThreshold(len(committee.trustees)) }

// GetQuorum returns 2f + 1, the number of signatures that a commit needs.
func (committee *Committee) GetQuorum() int { return computeQuorum(len(committee.trustees)) }

// GetName returns the name of the trustee at trusteeIndex.
func (committee *Committee) GetName(trusteeIndex int) string {
	return committee.trustees[trusteeIndex].Name
}

func buildSignedMessage(digest Hash) []byte {
	return append([]byte(labelSignature), digest[:]...)
}

// VerifySignature reports whether the trustee at trusteeIndex signed digest.
func (committee *Committee) VerifySignature(trusteeIndex int, digest Hash, signature []byte) bool {
	return trusteeIndex >= 0 && trusteeIndex < len(committee.trustees) &&
		ed25519.Verify(committee.trustees[trusteeIndex].SigningKey.ToEd25519(), buildSignedMessage(digest), signature)
}

// VerifyCertificate checks that a quorum of the committee signed a survivor set of attempt.
func (committee *Committee) VerifyCertificate(attempt *pomonav1.AttemptID, certificate *pomonav1.SurvivorCertificate) error {
	if length := len(certificate.GetRecordHash()); length != len(Hash{}) {
		return fmt.Errorf("record_hash has %d bytes, expected %d", length, len(Hash{}))
	}
	digest := deriveDigest(attempt.GetStudy(), attempt.GetRound(), attempt.GetAttempt(), Hash(certificate.RecordHash))
	if !slices.Equal(certificate.Digest, digest[:]) {
		return fmt.Errorf("digest %.32x does not belong to attempt %d of round %d of study %q",
			certificate.Digest, attempt.GetAttempt(), attempt.GetRound(), attempt.GetStudy())
	}
	return committee.verifyQuorum(digest, certificate.Signatures)
}

// verifyQuorum checks that a quorum of distinct trustees signed digest.
func (committee *Committee) verifyQuorum(digest Hash, signatures []*pomonav1.TrusteeSignature) error {
	validCount := 0
	for trusteeIndex, trustee := range committee.trustees {
		index := slices.IndexFunc(signatures,
			func(signature *pomonav1.TrusteeSignature) bool { return signature.GetTrustee() == trustee.Name })
		if index >= 0 && committee.VerifySignature(trusteeIndex, digest, signatures[index].GetSignature()) {
			if validCount++; validCount == committee.GetQuorum() {
				return nil
			}
		}
	}
	return fmt.Errorf("digest %x has %d valid signatures, expected %d: %w", digest, validCount, committee.GetQuorum(), ErrNoQuorum)
}

// checkContext checks that context is well formed and names this committee.
func (committee *Committee) checkContext(context *Context) error {
	if context.Deployment != committee.deployment {
		return fmt.Errorf("context Deployment is %s, expected %s", context.Deployment, committee.deployment)
	}
	if context.CommitteeHash != committee.hash || len(context.TrusteeNonces) != len(committee.trustees) {
		return fmt.Errorf("context has CommitteeHash %x and %d TrusteeNonces, expected %x and %d",
			context.CommitteeHash, len(context.TrusteeNonces), committee.hash, len(committee.trustees))
	}
	return context.validateFields()
}
