package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/receipt"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// setReceiptDirectory makes a new mount point the receipt_directory of a configuration. unmountStorage leaves it empty.
func (cluster *fixture) setReceiptDirectory(name string) (mountPoint string, unmountStorage, mountStorage func()) {
	t, mountPoint := cluster.t, filepath.Join(cluster.t.TempDir(), "mount")
	var file config.File
	testutil.RequireNoError(t, config.DecodeTOML(testutil.Must(os.ReadFile(cluster.GetConfigPath(name))), &file))
	file.ReceiptDirectory = mountPoint
	testutil.RequireNoError(t, os.WriteFile(cluster.GetConfigPath(name), testutil.Must(file.EncodeTOML()), 0o600))
	return mountPoint,
		func() {
			testutil.RequireNoError(t, errors.Join(os.Rename(mountPoint, mountPoint+".storage"), os.Mkdir(mountPoint, 0o700)))
		},
		func() {
			testutil.RequireNoError(t, errors.Join(os.Remove(mountPoint), os.Rename(mountPoint+".storage", mountPoint)))
		}
}

func TestWithdrawalFailsWhileTheCallersReceiptStorageIsUnmounted(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 1)
	mountPoint, unmountStorage, mountStorage := cluster.setReceiptDirectory("hospital-0")
	cluster.hospital = cluster.openLedger("hospital-0")
	cluster.enrollTokens("standard", tokens)
	withdrawConsent := func() error {
		_, err := cluster.openLedger("hospital-0").WithdrawConsent(t.Context(), &pomonav1.WithdrawConsentRequest{Token: tokens[0][:]})
		return err
	}
	unmountStorage()
	testutil.RequireErrorText(t, withdrawConsent(), "mount its storage")
	if !cluster.getBudget(tokens[0]).ConsentWithdrawn {
		t.Error("the patient is not withdrawn")
	}
	mountStorage()
	testutil.RequireNoError(t, withdrawConsent())

	// The storage is lost for good.
	unmountStorage()
	testutil.RequireNoError(t, os.Mkdir(filepath.Join(mountPoint, "hospital-0"), 0o700))
	testutil.RequireNoError(t, withdrawConsent())
}

func TestEmptiedNodeWritesNoReceiptBelowAnEmptyMountPoint(t *testing.T) {
	t.Parallel()
	cluster := startFixture(t, singleNodeTopology)
	mountPoint, unmountStorage, mountStorage := cluster.setReceiptDirectory("ledger-1")
	configuration := clustertest.LoadConfig(t, cluster.Cluster, "ledger-1")
	testutil.Must(receipt.OpenNodeWriter(configuration))
	unmountStorage()
	configuration.Server.DataDirectory = t.TempDir()
	writer, err := receipt.OpenNodeWriter(configuration)
	testutil.RequireErrorText(t, err, "mount its storage")
	testutil.RequireErrorText(t, writer.WriteReceipt(receipt.Receipt{}), "mount its storage")
	if !writer.IsRequired {
		t.Error("IsRequired is false, so a call without a receipt would succeed")
	}
	mountStorage()
	testutil.RequireNoError(t, writer.WriteReceipt(receipt.Receipt{}))

	// The storage is lost for good, which a restore must notice.
	unmountStorage()
	testutil.RequireNoError(t, os.Mkdir(filepath.Join(mountPoint, "_ledger-1"), 0o700))
	testutil.RequireNoError(t, testutil.Must(receipt.OpenNodeWriter(configuration)).WriteReceipt(receipt.Receipt{}))
	if creationTime, _ := receipt.ReadCreationTime(mountPoint, "_ledger-1"); creationTime.IsZero() {
		t.Error("creationTime is zero, expected the time of the restart")
	}
}

func TestRestoreKeepsAWithdrawalWhoseCallersReceiptIsHidden(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 2)
	cluster.enrollTokens("standard", tokens)
	cluster.createBackup()
	// The restore does not get this directory.
	cluster.setReceiptDirectory("hospital-0")
	cluster.hospital = cluster.openLedger("hospital-0")
	cluster.withdrawConsent(tokens[0])
	testutil.Must(cluster.hospital.WithdrawPatients(t.Context(), &pomonav1.WithdrawPatientsRequest{Tokens: tokens[1][:]}))
	cluster.destroyLedger()
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
	for position, token := range tokens {
		if !cluster.getBudget(token).ConsentWithdrawn {
			t.Errorf("token %d is not withdrawn", position)
		}
	}
}

func TestRestoreKeepsAWithdrawalWhoseNodesCopyIsLost(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 3)
	cluster.enrollTokens("standard", tokens[:2])
	cluster.createBackup()
	cluster.withdrawConsent(tokens[0])
	testutil.Must(cluster.hospital.WithdrawPatients(t.Context(), &pomonav1.WithdrawPatientsRequest{Tokens: tokens[1][:]}))
	testutil.Must(cluster.operator.WithdrawPatients(t.Context(), &pomonav1.WithdrawPatientsRequest{Tokens: tokens[2][:]}))
	cluster.destroyLedger()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.Directory, "receipts", "_ledger-1")))
	cluster.restoreNodes(testutil.Must(cluster.prepareRestore("--unrecorded-share=0")).RestoreID, cluster.LedgerNodes...)
	cluster.enrollTokens("standard", tokens)
	for position, token := range tokens {
		if !cluster.getBudget(token).ConsentWithdrawn {
			t.Errorf("token %d is not withdrawn", position)
		}
	}
}

func TestStatusWarnsWhileAReceiptWriteIsStalled(t *testing.T) {
	t.Parallel()
	cluster, tokens := startFixture(t, singleNodeTopology), makeTokens("patient", 1)
	cluster.enrollTokens("standard", tokens)
	hasWarning := func() bool {
		report := health.NewReport(testutil.Must(cluster.operator.GetStatus(t.Context(), &pomonav1.GetStatusRequest{})))
		return strings.Contains(strings.Join(report.Warnings, "\n"), "node 1 has a stalled write to its receipt_directory")
	}
	// A receipt and a new segment of the key log read this file first, and a read of a FIFO blocks until it has a writer.
	path := filepath.Join(cluster.Directory, "receipts", "_ledger-1", ".created")
	testutil.RequireNoError(t, os.Remove(path))
	for _, startWrite := range []func(){
		func() { cluster.chargeLargeCost("charge", tokens) },
		func() { cluster.withdrawConsent(tokens[0]) },
	} {
		testutil.RequireNoError(t, syscall.Mkfifo(path, 0o600))
		startWrite()
		testutil.WaitUntil(t, "the status has the warning", hasWarning)
		fifo := testutil.Must(os.OpenFile(path, os.O_WRONLY, 0))
		testutil.RequireNoError(t, errors.Join(os.Remove(path), fifo.Close()))
		testutil.WaitUntil(t, "the status has no warning", func() bool { return !hasWarning() })
	}
}
