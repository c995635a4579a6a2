package historyjob

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/verify/bench/ledgerjob"
)

const (
	waitTimeout = 10 * time.Minute
	// laterTransactionCount separates the first audit and backup from the repeated ones.
	laterTransactionCount = 1000
	// firstPageRecordCount is where the hot patient's access report is ended.
	firstPageRecordCount = 100
	// timedRunCount is how often a recovery is timed. The report has the median.
	timedRunCount = 3
)

func measureSeconds(seconds *float64, run func() error) error {
	startTime := time.Now()
	err := run()
	*seconds = time.Since(startTime).Seconds()
	return err
}

func (run *job) measureAge(ctx context.Context, transactionCount int) (age Age, err error) {
	var seconds float64
	addedCount := transactionCount - run.transactionCount
	if err := measureSeconds(&seconds, func() error { return run.ageLedger(ctx, transactionCount) }); err != nil {
		return age, err
	}
	age = Age{TransactionCount: transactionCount, RoundCount: run.roundCount, TransactionsPerSecond: float64(addedCount) / seconds}
	for _, measure := range []func(context.Context, *Age) error{run.measureSizes, run.measureLookups, run.measureAudits, run.measureRecoveries} {
		if err := measure(ctx, &age); err != nil {
			return age, err
		}
	}
	return age, nil
}

func (run *job) waitForStatus(ctx context.Context, condition string, isMet func(*pomonav1.GetStatusResponse) bool) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for {
		if status, err := run.operator.GetStatus(ctx, &pomonav1.GetStatusRequest{}); err == nil && isMet(status) {
			return nil
		}
		if err := transport.Sleep(ctx, 20*time.Millisecond); err != nil {
			return fmt.Errorf("wait until %s: %w", condition, err)
		}
	}
}

func (run *job) measureSizes(ctx context.Context, age *Age) error {
	var history health.History
	if err := run.waitForStatus(ctx, "the nodes have only the window", func(status *pomonav1.GetStatusResponse) bool {
		history = health.NewReportWithoutTrustees(status).History
		return history.RecordCount >= uint64(run.transactionCount) && history.RecordCount-history.DroppedCount <= uint64(run.WindowRecords)*17/16
	}); err != nil {
		return err
	}
	age.ArchiveBytesPerTransaction = float64(history.SealedBytes) / float64(history.SealedCount) * float64(history.RecordCount) / float64(run.transactionCount)
	for _, node := range run.cluster.LedgerNodes {
		configuration, err := config.Load(node.ConfigPath)
		if err != nil {
			return err
		}
		pid, _ := node.GetPID()
		process, err := procfs.NewProc(pid)
		if err != nil {
			return err
		}
		usage, err := process.Stat()
		if err != nil {
			return err
		}
		age.DiskBytes += float64(archiver.MeasureDirectory(configuration.Server.DataDirectory)) / float64(len(run.cluster.LedgerNodes))
		age.MemoryBytes += float64(usage.ResidentMemory()) / float64(len(run.cluster.LedgerNodes))
	}
	return nil
}

// measureLookups also checks the answers.
func (run *job) measureLookups(ctx context.Context, age *Age) error {
	readStatement := func(number int, isExpected func(*pomonav1.Statement) bool) error {
		token := ledgerjob.MakeToken(run.Seed, number)
		budget, err := run.auditor.GetBudget(ctx, &pomonav1.GetBudgetRequest{Token: token[:], IncludeStatement: true})
		if err == nil && !isExpected(budget.Statement) {
			return fmt.Errorf("the statement of patient %d is %v, which differs from the charges", number, budget.Statement)
		}
		return err
	}
	errPageEnded := errors.New("the page has ended")
	readAccess := func(number, expectedCount int) error {
		token, count := ledgerjob.MakeToken(run.Seed, number), 0
		err := audit.FetchAccessLog(ctx, run.auditor, token[:], func(record *pomonav1.AccessRecord) error {
			if record.Transaction.GetState() == pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED {
				count++
			}
			if count == firstPageRecordCount {
				return errPageEnded
			}
			return nil
		})
		if err != nil && !errors.Is(err, errPageEnded) || count != expectedCount {
			return errors.Join(err, fmt.Errorf("the access report of patient %d has %d charges, expected %d", number, count, expectedCount))
		}
		return nil
	}
	return errors.Join(
		measureSeconds(&age.HotStatementSeconds, func() error {
			return readStatement(hotPatient, func(statement *pomonav1.Statement) bool {
				var roundCount uint64
				for _, study := range statement.Studies {
					if roundCount += study.RoundCount; study.FirstTimeUnixMs == 0 || study.LatestTimeUnixMs < study.FirstTimeUnixMs {
						return false
					}
				}
				return statement.DirectTransactionUnits == run.hotUnits.Load() && roundCount == uint64(run.roundCount)
			})
		}),
		measureSeconds(&age.RareStatementSeconds, func() error {
			return readStatement(rarePatient, func(statement *pomonav1.Statement) bool {
				return statement.DirectTransactionUnits > 0 && len(statement.Studies) == 0
			})
		}),
		measureSeconds(&age.HotAccessSeconds, func() error {
			return readAccess(hotPatient, min(firstPageRecordCount, (run.transactionCount+hotInterval-1)/hotInterval))
		}),
		measureSeconds(&age.RareAccessSeconds, func() error { return readAccess(rarePatient, 1) }),
	)
}

// runCommand returns the standard output of pomona.
func (run *job) runCommand(ctx context.Context, configName string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, run.cluster.LedgerNodes[0].GetBinaryPath(),
		append(arguments, "--json", "--config", run.cluster.GetConfigPath(configName))...)
	var stderr bytes.Buffer
	// The checkpoints of audits stay in the cluster's directory.
	command.Env, command.Stderr = append(os.Environ(), "XDG_CACHE_HOME="+filepath.Join(run.cluster.Directory, "cache")), &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("pomona %v: %w: %s", arguments, err, &stderr)
	}
	return output, nil
}

func (run *job) measureAudits(ctx context.Context, age *Age) error {
	var summary audit.Summary
	verifyLog := func(flags ...string) error {
		output, err := run.runCommand(ctx, "auditor", append([]string{"audit", "verify"}, flags...)...)
		if err = errors.Join(err, json.Unmarshal(output, &summary)); err == nil &&
			(summary.ChargedTransactionCount != uint64(run.transactionCount) || summary.ReleasedModelCount != uint64(run.roundCount)) {
			return fmt.Errorf("the audit log has %+v, expected %d transactions and %d rounds", summary, run.transactionCount, run.roundCount)
		}
		return err
	}
	// The first location already has the sealed history, so the backup adds only the groups' own state.
	createBackup := func() error {
		_, err := run.runCommand(ctx, run.cluster.LedgerNodes[0].Name, "backup", "create", "--keep=1",
			"--repository", run.clusterOptions.ArchiveLocations[0], "--key", run.cluster.GetArchiveKeyPath())
		return err
	}
	var seconds float64
	if err := measureSeconds(&seconds, func() error { return verifyLog("--full") }); err != nil {
		return err
	}
	age.AuditRecordsPerSecond = float64(summary.RecordCount) / seconds
	if err := errors.Join(createBackup(), run.ageLedger(ctx, run.transactionCount+laterTransactionCount)); err != nil {
		return err
	}
	return errors.Join(measureSeconds(&age.RepeatedAuditSeconds, func() error { return verifyLog() }), measureSeconds(&age.SnapshotSeconds, createBackup))
}

func (run *job) measureRecoveries(ctx context.Context, age *Age) error {
	node := run.cluster.LedgerNodes[len(run.cluster.LedgerNodes)-1]
	configuration, err := config.Load(node.ConfigPath)
	if err != nil {
		return err
	}
	for _, median := range []*float64{&age.RestartSeconds, &age.RebuildSeconds} {
		seconds := make([]float64, timedRunCount)
		for number := range seconds {
			if err = node.Kill(); err == nil && median == &age.RebuildSeconds {
				err = os.RemoveAll(configuration.Server.DataDirectory)
			}
			if err := errors.Join(err, measureSeconds(&seconds[number], func() error {
				if err := node.Start(); err != nil {
					return err
				}
				return run.waitForStatus(ctx, "every replica has recovered", func(status *pomonav1.GetStatusResponse) bool {
					return ledgerclient.CheckRecovered(status) == nil
				})
			})); err != nil {
				return err
			}
		}
		slices.Sort(seconds)
		*median = seconds[timedRunCount/2]
	}
	return nil
}
