// Package receipt keeps a caller's own copy of each withdrawal of consent, merge and declaration of prior spend that
// the ledger has acknowledged. No worst case can replace these, so a restore replays them.
//
// A receipt directory has one subdirectory for each party, with one JSON file for each call. A party is a hospital's
// name or [OperatorParty].
package receipt

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// OperatorParty is the subdirectory of the operator's receipts. It is not a valid name for a hospital.
const OperatorParty = "_operator"

const (
	formatVersion = 2
	// maxFileBytes exceeds the receipt of the largest enrollment request.
	maxFileBytes = 64 << 20
)

// Receipt records one acknowledged call. It contains token digests, and never a token.
type Receipt struct {
	FormatVersion int       `json:"format_version"`
	DeploymentID  string    `json:"deployment_id"`
	Time          time.Time `json:"time"`
	// Digests are the patients' token digests, concatenated.
	Digests []byte `json:"token_digests"`
	// IsMerge is set for a merge, whose Digests are those of the kept token and of the duplicate.
	IsMerge bool `json:"merge,omitempty"`
	// IsWithdrawal is false for a merge, and for a declaration of prior spend, which the next four fields describe.
	IsWithdrawal    bool     `json:"withdrawal,omitempty"`
	Hospital        string   `json:"hospital,omitempty"`
	Policy          string   `json:"policy,omitempty"`
	PriorSpendUnits []uint64 `json:"prior_spend_units,omitempty"`
	IsShared        bool     `json:"shared,omitempty"`
	// Checksum is the CRC-32 of the receipt's encoding with a Checksum of zero. Without it, a damaged digest would
	// pass for a patient who is not in the backup.
	Checksum uint32 `json:"crc32"`
}

// GetPatientCount returns the number of digests.
func (receipt Receipt) GetPatientCount() int { return len(receipt.Digests) / patient.DigestSize }

// GetDigest returns the digest at position.
func (receipt Receipt) GetDigest(position int) patient.Digest {
	return patient.Digest(receipt.Digests[position*patient.DigestSize:])
}

func (receipt Receipt) computeChecksum() (uint32, error) {
	receipt.Checksum = 0
	encoded, err := json.Marshal(receipt)
	return crc32.ChecksumIEEE(encoded), err
}

// WriteReceipt adds the version, time and checksum to receipt, and stores it durably. callerHospital is empty for the
// operator.
func WriteReceipt(directory, callerHospital string, receipt Receipt) (err error) {
	receipt.FormatVersion, receipt.Time = formatVersion, time.Now().UTC()
	if receipt.Checksum, err = receipt.computeChecksum(); err != nil {
		return err
	}
	encoded, err := json.Marshal(receipt)
	directory = filepath.Join(directory, cmp.Or(callerHospital, OperatorParty))
	if err := cmp.Or(err, config.CreatePrivateDirectory(directory)); err != nil {
		return err
	}
	name := receipt.Time.Format("20060102-150405-") + rand.Text() + ".json"
	return config.WriteSyncedFile(filepath.Join(directory, name), append(encoded, '\n'), 0o600)
}

// ReadDirectory returns the parties that have a subdirectory, even an empty one, and all of their receipts.
func ReadDirectory(directory, deploymentID string) (parties []string, receipts []Receipt, err error) {
	if parties, err = listVisibleNames(directory); err != nil {
		return nil, nil, err
	}
	for _, party := range parties {
		names, err := listVisibleNames(filepath.Join(directory, party))
		if err != nil {
			return nil, nil, fmt.Errorf("expected one subdirectory for each hospital: %w", err)
		}
		for _, name := range names {
			path := filepath.Join(directory, party, name)
			receipt, err := config.ParseFile(path, maxFileBytes, parseReceipt)
			if err != nil {
				return nil, nil, err
			}
			if receipt.DeploymentID != deploymentID {
				return nil, nil, fmt.Errorf("%s: deployment_id is %.80q, expected %q", path, receipt.DeploymentID, deploymentID)
			}
			receipts = append(receipts, receipt)
		}
	}
	return parties, receipts, nil
}

// listVisibleNames omits the temporary files of interrupted writes, whose names start with a period.
func listVisibleNames(directory string) (names []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), ".") {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func parseReceipt(encoded []byte) (receipt Receipt, err error) {
	if err := json.Unmarshal(encoded, &receipt); err != nil {
		return receipt, fmt.Errorf("not a receipt: %w", err)
	}
	if receipt.FormatVersion != formatVersion {
		return receipt, fmt.Errorf("format_version is %d, and this release reads %d", receipt.FormatVersion, formatVersion)
	}
	if checksum, err := receipt.computeChecksum(); err != nil || checksum != receipt.Checksum {
		return receipt, fmt.Errorf("the receipt is damaged: crc32 is %d, expected %d", receipt.Checksum, checksum)
	}
	expectedCount := len(receipt.PriorSpendUnits)
	if receipt.IsWithdrawal {
		expectedCount = receipt.GetPatientCount()
	}
	if receipt.IsMerge {
		expectedCount = 2
	}
	if expectedBytes := expectedCount * patient.DigestSize; len(receipt.Digests) != expectedBytes {
		return receipt, fmt.Errorf("token_digests has %d bytes, expected %d", len(receipt.Digests), expectedBytes)
	}
	return receipt, nil
}
