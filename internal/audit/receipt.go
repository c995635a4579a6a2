package audit

import (
	"crypto/sha256"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
)

// BuildReceipt returns the receipt, without its attestation, of the release in encodedRecord.
func BuildReceipt(decisionGroup uint32, encodedRecord, studySHA256 []byte) (*pomonav1.Receipt, error) {
	var record pomonav1.AuditRecord
	if err := proto.Unmarshal(encodedRecord, &record); err != nil {
		return nil, fmt.Errorf("decode the audit record: %w", err)
	}
	recordHash := sha256.Sum256(encodedRecord)
	return &pomonav1.Receipt{
		FormatVersion: formatVersion,
		Attempt:       record.Outcome.GetAttempt(),
		StudySha256:   studySHA256,
		ModelSha256:   record.Outcome.GetModelSha256(),
		Certificate:   record.Outcome.GetCertificate(),
		DecisionGroup: decisionGroup,
		Position:      record.Position,
		RecordSha256:  recordHash[:],
	}, nil
}

// VerifyReceipt parses a receipt in JSON. It checks that a ledger node attested
// it, and that a quorum of trustees signed its round's survivors.
func VerifyReceipt(encoded []byte, manifest *identity.Manifest) (*pomonav1.Receipt, error) {
	receipt := new(pomonav1.Receipt)
	if err := protojson.Unmarshal(encoded, receipt); err != nil {
		return nil, fmt.Errorf("not a receipt: %w", err)
	}
	if err := checkFormatVersion(receipt.FormatVersion, formatVersion); err != nil {
		return nil, err
	}
	if err := verifyAttestation(receipt, manifest); err != nil {
		return nil, err
	}
	// A receipt does not date its round, which precedes the attestation.
	if err := verifyCertificate(
		receipt.Attempt, receipt.Certificate, manifest, time.Time{}, time.UnixMilli(receipt.Attestation.GetTimeUnixMs()),
	); err != nil {
		return nil, err
	}
	return receipt, nil
}
