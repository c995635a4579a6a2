package identity

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"
	"time"
)

// Attestation is a principal's signature on a message, which anyone who has the
// manifest can verify, also after the certificate has expired.
type Attestation struct {
	// Certificate is in DER.
	Certificate []byte
	// Time has a resolution of one millisecond.
	Time      time.Time
	Signature []byte
}

// Attest signs message. purpose keeps a signature on one kind of message from passing for another.
func (credential *Credential) Attest(purpose string, message []byte, now time.Time) Attestation {
	return Attestation{
		Certificate: credential.certificateDER,
		Time:        now,
		Signature:   ed25519.Sign(credential.privateKey.key, formatAttestedMessage(purpose, message, now)),
	}
}

// VerifyAttestation returns the principal that signed message, by a manifest of the chain that may
// have been in force at the attestation's time.
func (manifest *Manifest) VerifyAttestation(purpose string, message []byte, attestation Attestation) (Principal, error) {
	var certificate *Certificate
	err := manifest.VerifyInPeriod(attestation.Time, attestation.Time, func(candidate *Manifest) (err error) {
		certificate, err = candidate.VerifyCertificate(attestation.Certificate, attestation.Time)
		return err
	})
	if err != nil {
		return Principal{}, err
	}
	if !ed25519.Verify(
		certificate.PublicKey.ToEd25519(), formatAttestedMessage(purpose, message, attestation.Time), attestation.Signature,
	) {
		return Principal{}, errors.New("the signature does not match the contents")
	}
	return certificate.Principal, nil
}

func formatAttestedMessage(purpose string, message []byte, signingTime time.Time) []byte {
	return slices.Concat([]byte("pomona attestation\x00"+purpose+"\x00"),
		binary.BigEndian.AppendUint64(nil, uint64(signingTime.UnixMilli())), message)
}
