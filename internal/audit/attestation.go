// Package audit exports and verifies the ledger's audit log and its receipts.
//
// Each decision group chains its decisions by hash, and a ledger node signs the
// head of the chain. So a copy cannot be changed without the operator's keys,
// and the operator cannot change the log without contradicting an earlier copy.
package audit

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

const (
	// formatVersion is the version of receipts, and of a group's complete log.
	formatVersion = 1
	// restrictedFormatVersion is the version of a group's log that omits restricted records.
	restrictedFormatVersion = 2
)

func getFormatVersion(head *pomonav1.AuditHead) uint32 {
	if head.RestrictedCount > 0 {
		return restrictedFormatVersion
	}
	return formatVersion
}

// attestedMessage is an AuditHead or a Receipt.
type attestedMessage interface {
	proto.Message
	GetAttestation() *pomonav1.Attestation
}

// getSignedContents returns the message's type and its serialization without its attestation.
func getSignedContents(message attestedMessage) (purpose string, contents []byte) {
	unsigned := proto.Clone(message).ProtoReflect()
	unsigned.Clear(unsigned.Descriptor().Fields().ByName("attestation"))
	return string(unsigned.Descriptor().FullName()), statestore.Marshal(unsigned.Interface())
}

// Attest returns a ledger node's attestation of an AuditHead or a Receipt.
func Attest(message attestedMessage, credential *identity.Credential, now time.Time) *pomonav1.Attestation {
	purpose, contents := getSignedContents(message)
	attestation := credential.Attest(purpose, contents, now)
	return &pomonav1.Attestation{Certificate: attestation.Certificate, TimeUnixMs: now.UnixMilli(), Signature: attestation.Signature}
}

func verifyAttestation(message attestedMessage, manifest *identity.Manifest) error {
	purpose, contents := getSignedContents(message)
	attestation := message.GetAttestation()
	signer, err := manifest.VerifyAttestation(purpose, contents, identity.Attestation{
		Certificate: attestation.GetCertificate(), Time: time.UnixMilli(attestation.GetTimeUnixMs()), Signature: attestation.GetSignature(),
	})
	if err != nil {
		return fmt.Errorf("attestation: %w", err)
	}
	if signer.Role != identity.RoleLedger {
		return fmt.Errorf("attestation is by %s, expected a ledger node", signer)
	}
	return nil
}

func checkFormatVersion(version, expectedVersion uint32) error {
	if version != expectedVersion {
		return fmt.Errorf("format_version is %d, and this release reads %d", version, expectedVersion)
	}
	return nil
}
