package frozen

import (
	"cmp"
	"fmt"
	"os"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// Evidence is the records of the gap that hospitals, auditors and the operator have kept outside the ledger.
type Evidence struct {
	// AuditLogPaths are outputs of "pomona audit export", and AccessLogPaths of "pomona audit access --json".
	AuditLogPaths, AccessLogPaths []string
	// Every hospital and the operator must be in one of ReceiptDirectories, or in PartiesWithoutReceipts.
	ReceiptDirectories, PartiesWithoutReceipts []string
	// WithdrawnDigests are further withdrawals, from hospitals' own records of consent.
	WithdrawnDigests []patient.Digest
	// IgnoresMissingManifest states that a manifest of which the backup has only the digest never came into force.
	IgnoresMissingManifest bool
}

// auditTail is the part of one decision group's log, in one verified copy, that follows the backup.
type auditTail struct {
	path    string
	head    *pomonav1.AuditHead
	records []*pomonav1.AuditRecord
	// exportUnixMs is the earliest time in any head of the copy, so that one node's fast clock does not shorten the gap.
	exportUnixMs int64
}

// readAuditTails verifies a copy of the audit log, and returns each group's records after its first recordCounts.
func readAuditTails(path string, manifest *identity.Manifest, recordCounts []uint64) (tails []auditTail, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	verifier := audit.NewVerifier(manifest)
	err = audit.ReadLog(file, func(line *pomonav1.AuditLine) error {
		if err := verifier.VerifyLine(line); err != nil {
			return err
		}
		if head := line.GetHead(); head != nil {
			if int(head.DecisionGroupCount) != len(recordCounts) || len(tails) == len(recordCounts) {
				return fmt.Errorf("decision_group_count is %d, expected %d", head.DecisionGroupCount, len(recordCounts))
			}
			tails = append(tails, auditTail{path: path, head: head})
		} else if group := len(tails) - 1; line.GetRecord().Position >= recordCounts[group] {
			tails[group].records = append(tails[group].records, line.GetRecord())
		}
		return nil
	})
	if _, finishErr := verifier.Finish(); cmp.Or(err, finishErr) != nil {
		return nil, fmt.Errorf("%s: %w", path, cmp.Or(err, finishErr))
	}
	earliest := slices.MinFunc(tails, func(first, second auditTail) int {
		return cmp.Compare(first.head.Attestation.TimeUnixMs, second.head.Attestation.TimeUnixMs)
	})
	for position := range tails {
		tails[position].exportUnixMs = earliest.head.Attestation.TimeUnixMs
	}
	return tails, nil
}
