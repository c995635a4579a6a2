// Package ledgeridentity keeps a node from serving a ledger other than the one that has the deployment's charges.
//
//	files.go      "ledger init" leaves a record in the data directory, and a marker outside it
//	survey.go     an initialized directory starts its replicas only once all first nodes have confirmed that the ledger is new
//	guard.go      nodes of different ledgers refuse each other, and a node stops once it meets a later restore
//	naming.go     a new ledger serves nobody until the manifest names its ID
//	testkeys.go   a test cluster's first manifest names its ledger in advance
//	rehearsal.go  the rehearsal of a restore serves only reads
//
// A ledger's ID is in its placement. A new ledger derives it from the nonces of its first nodes, and a restore keeps it.
// The catalog of a ledger of version 1 or 2 assigns one after the upgrade, and until then an absent ID is accepted.
package ledgeridentity

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/cachefile"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

const (
	// MarkerSuffix follows the path of a node's configuration file in that of its marker.
	MarkerSuffix = ".initialized"
	// recordFileName has a [peerv1.InitRecord]. Its nonce is zero until the initialization has finished.
	recordFileName      = "init.record"
	recordFormatVersion = 1
	// replacedFileName has the restore_id of a ledger that has replaced the directory's.
	replacedFileName = "replaced_by_restore"
)

func getDataPath(configuration *config.Config, fileName string) string {
	return filepath.Join(configuration.Server.DataDirectory, fileName)
}

// readRecord returns nil if the data directory has no record.
func readRecord(configuration *config.Config) (*peerv1.InitRecord, error) {
	path, record := getDataPath(configuration, recordFileName), &peerv1.InitRecord{}
	err := cachefile.Read(path, recordFormatVersion, record)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if errors.Is(err, cachefile.ErrChecksum) {
		return nil, fmt.Errorf("%w in %s", replication.ErrCorrupt, path)
	} else if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return record, nil
}

func writeRecord(configuration *config.Config, record *peerv1.InitRecord) error {
	record.FormatVersion = recordFormatVersion
	return cachefile.Write(getDataPath(configuration, recordFileName), record)
}

// computePlacementDigest covers restoreID, and leaves out the addresses, which may differ between the nodes' configurations.
func computePlacementDigest(initial *statev1.Placement, restoreID string) []byte {
	hasher := sha256.New()
	hasher.Write([]byte(restoreID))
	hasher.Write(statestore.Marshal(&statev1.Placement{Groups: initial.Groups}))
	for _, node := range initial.Nodes {
		fmt.Fprintln(hasher, node.Id)
	}
	if initial.LedgerId != 0 {
		fmt.Fprintln(hasher, initial.LedgerId)
	}
	return hasher.Sum(nil)
}

func formatMarker(configuration *config.Config) []byte {
	return fmt.Appendf(nil, "format_version = 1\ndeployment_id = %q\nrestore_id = %q\nnode_id = %d\n",
		configuration.Identity.GetManifest().DeploymentID, configuration.Ledger.RestoreID, configuration.Ledger.NodeID)
}

// hasMarker ignores the marker of another deployment, restore or node.
func hasMarker(configuration *config.Config) (bool, error) {
	content, err := os.ReadFile(configuration.Path + MarkerSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return bytes.Equal(content, formatMarker(configuration)), err
}

func writeMarker(configuration *config.Config) error {
	if found, err := hasMarker(configuration); found || err != nil {
		return err
	}
	if err := config.WriteSyncedFile(configuration.Path+MarkerSuffix, formatMarker(configuration), 0o644); err != nil {
		return fmt.Errorf("write a marker beside the configuration, which keeps an emptied node from being initialized again: %w", err)
	}
	return nil
}

// Initialize checks that the node may create its replicas of a new ledger with the placement initial, and calls
// createReplicas. That must call writeFiles before its commit, and return [replication.ErrAlreadyInitialized]
// without calling it after an earlier commit. hasPlacement says whether the data directory has a cached placement.
// Initialize first completes the ledger_id and requires_naming of initial.
// For a restore, Initialize returns that error only if the directory was initialized from the same restore.
func Initialize(
	configuration *config.Config, initial *statev1.Placement, hasPlacement bool, createReplicas func(writeFiles func() error) error,
) error {
	stored, err := readRecord(configuration)
	if err != nil {
		return err
	}
	setLedgerIdentity(configuration, initial)
	record := &peerv1.InitRecord{PlacementDigest: computePlacementDigest(initial, configuration.Ledger.RestoreID)}
	hasSameDigest := bytes.Equal(stored.GetPlacementDigest(), record.PlacementDigest)
	if isInterrupted := stored != nil && stored.Nonce == 0; !isInterrupted {
		if stored != nil || hasPlacement {
			return newUsedDirectoryError(configuration, hasSameDigest)
		}
		if err := checkLedgerIsNew(configuration); err != nil {
			return err
		}
	}
	err = createReplicas(func() error { return writeRecord(configuration, record) })
	if isCommitted := errors.Is(err, replication.ErrAlreadyInitialized); isCommitted && !hasSameDigest {
		return newUsedDirectoryError(configuration, false)
	} else if err != nil && !isCommitted {
		return err
	}
	if err := writeMarker(configuration); err != nil {
		return err
	}
	record.Nonce = 1 + rand.Uint64N(math.MaxUint64)
	if err := writeRecord(configuration, record); err != nil {
		return err
	}
	return os.RemoveAll(configuration.Path + permitSuffix)
}

// setLedgerIdentity leaves the ID zero if the first nodes are to derive it from their nonces.
func setLedgerIdentity(configuration *config.Config, initial *statev1.Placement) {
	switch restoreID := configuration.Ledger.RestoreID; {
	case restoreID == "":
		initial.LedgerId = uint64(getPermittedLedgerID(configuration))
		initial.RequiresNaming = initial.LedgerId == 0
	case initial.LedgerId == 0 && !IsRehearsal(restoreID):
		// The restore of a backup of version 2 or 3 states no ID. It takes the place of the ledger that the manifest names.
		initial.LedgerId = uint64(configuration.Identity.GetManifest().GetLedgerID())
	}
}

func newUsedDirectoryError(configuration *config.Config, hasSameDigest bool) error {
	directory, restoreID := configuration.Server.DataDirectory, configuration.Ledger.RestoreID
	if restoreID != "" && !hasSameDigest {
		return fmt.Errorf("data_directory %s has a ledger that was not initialized from the restore %q with these ledger.nodes, "+
			"so nothing was restored: move the directory aside, and repeat the command", directory, restoreID)
	}
	return fmt.Errorf("data_directory %s is %w", directory, replication.ErrAlreadyInitialized)
}

func checkLedgerIsNew(configuration *config.Config) error {
	if found, err := hasMarker(configuration); err != nil {
		return err
	} else if found && (configuration.Ledger.RestoreID == "" || !IsAwaitedByPeers(configuration)) {
		return fmt.Errorf("%s shows that node %d was initialized before, and new replicas would grant spent allowance again. %s "+
			"Delete that file only if the ledger has never served",
			configuration.Path+MarkerSuffix, configuration.Ledger.NodeID, lostDiskAdvice)
	}
	if startedID := surveyConfiguredNodes(configuration).findStartedNode(); startedID != 0 {
		return newStartedLedgerError(startedID)
	}
	return nil
}

// checkNotReplaced fails for a directory whose ledger a restore has replaced.
func checkNotReplaced(configuration *config.Config) error {
	restoreID, err := os.ReadFile(getDataPath(configuration, replacedFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return newReplacedError(configuration, string(restoreID))
}

func newReplacedError(configuration *config.Config, restoreID string) error {
	return fmt.Errorf("node %d belongs to a ledger that the restore %.80q has replaced. To use the node again, move %s aside, "+
		"and start it. Delete %s only if the restored ledger has never served and is destroyed",
		configuration.Ledger.NodeID, restoreID, configuration.Server.DataDirectory, getDataPath(configuration, replacedFileName))
}
