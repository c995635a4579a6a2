package secagg

import (
	"crypto/ed25519"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
)

// SignTestCertificate returns a valid certificate of an attempt that had no clients, for a benchmark of the ledger alone.
// deployment has every trustee's private key, as only one with test keys does.
func SignTestCertificate(deployment *identity.Deployment, attempt *pomonav1.AttemptID, recordHash Hash) *pomonav1.SurvivorCertificate {
	digest, trustees := deriveDigest(attempt.Study, attempt.Round, attempt.Attempt, recordHash), deployment.GetManifest().Trustees
	certificate := &pomonav1.SurvivorCertificate{Digest: digest[:], RecordHash: recordHash[:]}
	for index, trustee := range trustees[:computeQuorum(len(trustees))] {
		signature := ed25519.Sign(deployment.TrusteeKeys[index].SigningKey.ToEd25519(), buildSignedMessage(digest))
		certificate.Signatures = append(certificate.Signatures, &pomonav1.TrusteeSignature{Trustee: trustee.Name, Signature: signature})
	}
	return certificate
}
