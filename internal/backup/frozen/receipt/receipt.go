// Package receipt reads the copies that callers of versions 2 and 3 kept of each enrollment, withdrawal of consent, merge
// and stop of a study. No worst case can replace these, so the restore of a backup of those versions replays them.
//
// A receipt directory has one subdirectory for each party, with one JSON file for each call. A party is a hospital's
// name, [OperatorParty], [ResearcherParty], or a ledger node, which writes the receipts of callers who keep none.
package receipt

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// OperatorParty is the subdirectory of the operator's receipts. It is not a valid name for a hospital.
const OperatorParty = "_operator"

// ResearcherParty is the subdirectory of a researcher's receipts, which are stops of studies.
const ResearcherParty = "_researcher"

const nodePartyPrefix = "_ledger-"

// FormatNodeParty returns the subdirectory of a ledger node's receipts.
func FormatNodeParty(nodeID uint64) string { return fmt.Sprint(nodePartyPrefix, nodeID) }

const (
	formatVersion = 2
	// maxFileBytes exceeds the receipt of the largest enrollment request.
	maxFileBytes = 128 << 20
	// publicationSuffix lets a restore find the manifests first, since it verifies its other evidence with the newest.
	publicationSuffix = ".manifest.json"
)

// Receipt records one call. It names patients by token digests, and never by tokens.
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
	// Checksum is the CRC-32 of the encoding of the fields above and a Checksum of zero. Without it, a damaged digest
	// would pass for a patient who is not in the backup.
	Checksum uint32 `json:"crc32"`
	// Details is ignored by the previous release, which therefore still reads every receipt.
	Details Details `json:"details,omitzero"`
}

// Details completes a [Receipt].
type Details struct {
	StoppedStudy string      `json:"stopped_study,omitempty"`
	Enrollment   *Enrollment `json:"enrollment,omitempty"`
	// Researcher is the principal that asked for the stop, unless the operator did. The ledger obeys only the study's owner.
	Researcher string `json:"researcher,omitempty"`
	// IsUnanswered is set for a merge or policy update that got no response, and that the ledger may therefore have refused.
	IsUnanswered bool `json:"unanswered,omitempty"`
	// IsUnverified is set for an unanswered merge whose caller or node could not read both tokens first, so one may be mistyped.
	IsUnverified bool `json:"unverified,omitempty"`
	// IsUnsent is set for a merge that never reached the catalog. An earlier call may have.
	IsUnsent bool `json:"unsent,omitempty"`
	// IsOverlapUnbounded is set for a merge whose response has overlap_unbounded.
	IsOverlapUnbounded bool `json:"overlap_unbounded,omitempty"`
	// RefusedMerge is the hexadecimal Digests of a merge that the ledger refused. IsMerge is then false.
	RefusedMerge string        `json:"refused_merge,omitempty"`
	NodeAddition *NodeAddition `json:"node_addition,omitempty"`
	Publication  *Publication  `json:"publication,omitempty"`
	// Transactions is set in a node's [KeyLog].
	Transactions *Transactions `json:"transactions,omitempty"`
	// Checksum is the CRC-32 of the whole receipt's encoding, with this Checksum zero.
	Checksum uint32 `json:"crc32"`
}

// NodeAddition names the ledger nodes that the operator added, and whose receipts a restore therefore expects.
type NodeAddition struct {
	NodeIDs []uint64 `json:"node_ids"`
	// AcceptedRequest is the marshalled pomona.v1.UpdateNodesRequest, with its removals. It is empty if the call failed.
	AcceptedRequest []byte `json:"accepted_request,omitempty"`
}

// Publication has a manifest that was in force.
type Publication struct {
	GzipManifest []byte `json:"gzip_manifest"`
}

// Enrollment describes every token of an enrollment, with or without prior spend.
type Enrollment struct {
	// Policy is a marshalled pomona.v1.Policy.
	Policy  []byte `json:"policy"`
	Digests []byte `json:"token_digests"`
	// Indexes has one element for each digest. It is empty if no response arrived.
	Indexes []patient.Index `json:"patient_indexes,omitempty"`
	// The tokens at ConflictPositions may have another policy, and those at OtherPolicyPositions do.
	ConflictPositions    []uint32 `json:"conflict_positions,omitempty"`
	OtherPolicyPositions []uint32 `json:"other_policy_positions,omitempty"`
	// DuplicateCounts is empty, or has the response's count for each of [Receipt.PriorSpendUnits].
	DuplicateCounts []uint32 `json:"duplicate_counts,omitempty"`
}

// GetCaller returns the party that made the call of a receipt in the subdirectory of party.
func (receipt Receipt) GetCaller(party string) string {
	if strings.HasPrefix(party, nodePartyPrefix) {
		return cmp.Or(receipt.Hospital, OperatorParty)
	}
	return party
}

// GetPatientCount returns the number of digests.
func (receipt Receipt) GetPatientCount() int { return len(receipt.Digests) / patient.DigestSize }

// GetDigest returns the digest at position.
func (receipt Receipt) GetDigest(position int) patient.Digest {
	return patient.Digest(receipt.Digests[position*patient.DigestSize:])
}

func (receipt Receipt) computeChecksum() uint32 {
	// The encoding fails only for a year after 9999, which WriteReceipt reports.
	encoded, _ := json.Marshal(receipt)
	return crc32.ChecksumIEEE(encoded)
}

// setChecksums sets that of Details only if it has any.
func (receipt *Receipt) setChecksums() {
	details := receipt.Details
	receipt.Checksum, receipt.Details, details.Checksum = 0, Details{}, 0
	receipt.Checksum, receipt.Details = receipt.computeChecksum(), details
	if details != (Details{}) {
		receipt.Details.Checksum = receipt.computeChecksum()
	}
}

// These patterns exclude what file systems and desktops add, and the temporary files of interrupted writes. A further
// extension, as in ".json.gz", matches, so that such a receipt is refused and not skipped.
var (
	partyNamePattern = regexp.MustCompile(`^\w[\w.-]*$`)
	fileNamePattern  = regexp.MustCompile(`^[^.].*\.json[\w.]*$`)
)

// ReadDirectory passes each receipt to visit, and returns the parties that have a subdirectory, even an empty one.
func ReadDirectory(directory, deploymentID string, visit func(party string, receipt Receipt) error) ([]string, error) {
	return readFiles(directory, deploymentID, "", visit)
}

// ReadPublications is [ReadDirectory] for only the receipts of manifests.
func ReadPublications(directory, deploymentID string, visit func(party string, receipt Receipt) error) error {
	_, err := readFiles(directory, deploymentID, publicationSuffix, visit)
	return err
}

func readFiles(directory, deploymentID, suffix string, visit func(party string, receipt Receipt) error) ([]string, error) {
	parties, err := listParties(directory)
	if err != nil {
		return nil, err
	}
	for _, party := range parties {
		names, err := config.ListNames(filepath.Join(directory, party), fileNamePattern)
		if err != nil {
			return nil, fmt.Errorf("expected one subdirectory for each hospital: %w", err)
		}
		for _, name := range names {
			if !strings.HasSuffix(name, suffix) {
				continue
			}
			visitReceipt := func(receipt Receipt) error { return visit(party, receipt) }
			if err := readFile(filepath.Join(directory, party, name), deploymentID, visitReceipt); err != nil {
				return nil, err
			}
		}
	}
	return parties, nil
}

func readFile(path, deploymentID string, visit func(Receipt) error) error {
	receipts, err := config.ParseFile(path, maxFileBytes, func(encoded []byte) ([]Receipt, error) {
		if strings.HasSuffix(path, segmentSuffix) {
			return parseSegment(encoded)
		}
		receipt, err := parseReceipt(encoded)
		return []Receipt{receipt}, err
	})
	if err != nil {
		return err
	}
	for _, receipt := range receipts {
		if receipt.DeploymentID != deploymentID {
			return fmt.Errorf("%s: deployment_id is %.80q, expected %q", path, receipt.DeploymentID, deploymentID)
		}
		if err := visit(receipt); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

// listParties returns the subdirectories of directory. It refuses a receipt beside them, whose party is unknown.
func listParties(directory string) ([]string, error) {
	names, err := config.ListNames(directory, partyNamePattern)
	if position := slices.IndexFunc(names, fileNamePattern.MatchString); position >= 0 {
		return nil, fmt.Errorf("expected one subdirectory for each hospital: %s is not in one", filepath.Join(directory, names[position]))
	}
	return slices.DeleteFunc(names, func(name string) bool {
		info, err := os.Stat(filepath.Join(directory, name))
		return err == nil && !info.IsDir()
	}), err
}

func parseReceipt(encoded []byte) (receipt Receipt, err error) {
	if err := json.Unmarshal(encoded, &receipt); err != nil {
		return receipt, fmt.Errorf("not a receipt: %w", err)
	}
	if receipt.FormatVersion != formatVersion {
		return receipt, fmt.Errorf("format_version is %d, and this release reads %d", receipt.FormatVersion, formatVersion)
	}
	expected := receipt
	if expected.setChecksums(); expected.Checksum != receipt.Checksum || expected.Details != receipt.Details {
		return receipt, errors.New("the receipt is damaged: its crc32 does not match")
	}
	if enrollment := receipt.Details.Enrollment; enrollment != nil {
		byteCount, indexCount := len(enrollment.Digests), len(enrollment.Indexes)
		if byteCount%patient.DigestSize != 0 || indexCount > 0 && indexCount*patient.DigestSize != byteCount {
			return receipt, fmt.Errorf("the enrollment has %d bytes of token_digests and %d patient_indexes", byteCount, indexCount)
		}
	}
	// A damaged key would hide the details, and their checksum with them.
	if decoder := json.NewDecoder(bytes.NewReader(encoded)); receipt.Details == (Details{}) {
		if decoder.DisallowUnknownFields(); decoder.Decode(new(Receipt)) != nil {
			return receipt, errors.New("the receipt is damaged: it has an unknown key")
		}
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
