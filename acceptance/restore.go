package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
)

// Restore is what a ledger answered that was restored from the archive at the end of the run.
type Restore struct {
	Budgets map[uint32]ListedBudget
	// Admitted are the tracked patients, by their old indexes, whom a reservation of almost no cost admitted.
	Admitted []uint32
}

func (cluster *cluster) runBackupCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	flags := []string{"--repository", cluster.getPath("backups"), "--key", cluster.getPath("backups.key")}
	return cluster.readCommandOutput(ctx, append(arguments, flags...)...)
}

// createBackups takes incremental backups during the faults, which may fail them, until one succeeds in the second
// half of the run.
func (run *run) createBackups(ctx context.Context) {
	cluster, random, halfTime := run.cluster, run.newRandom("backups"), run.getTime()+run.duration/2
	if err := cluster.runCommand(ctx, "backup", "keygen", cluster.getPath("backups.key")); err != nil {
		run.reportIncident("%v", err)
		return
	}
	for sleepFor(ctx, run.duration/10) {
		config := cluster.getPath(fmt.Sprintf("ledger-%d.toml", 1+random.IntN(initialNodeCount)))
		_, err := cluster.runBackupCommand(ctx, "backup", "create", "--keep", "2", "--config", config)
		if run.recordError(err) {
			continue
		}
		if log.Print("  created a backup"); run.getTime() > halfTime {
			return
		}
	}
}

// restoreLedger exports the audit log, destroys the ledger, and follows docs/operator/backup.md.
func (run *run) restoreLedger(ctx context.Context) error {
	cluster := run.cluster
	auditor, firstNode := "--config="+cluster.getPath("auditor.toml"), "--config="+cluster.getPath("ledger-1.toml")
	auditPath := cluster.getPath("audit.jsonl")
	auditLog, auditErr := cluster.readCommandOutput(ctx, "audit", "export", auditor)
	_, backupErr := cluster.runBackupCommand(ctx, "backup", "verify")
	// The ledger is idle, so it archives the last outcomes within a second, and each one must survive.
	sleepFor(ctx, 2*time.Second)
	stopServers(syscall.SIGKILL, cluster.listServers()...)
	err := errors.Join(auditErr, backupErr, os.Rename(cluster.getPath("data"), cluster.getPath("lost-data")),
		os.WriteFile(auditPath, auditLog, 0o600), cluster.runCommand(ctx, "backup", "verify", firstNode))
	if err := errors.Join(err, cluster.restoreFromArchive(ctx)); err != nil {
		return err
	}
	if run.record.Restore.Budgets, err = run.listSettledBudgets(ctx); err != nil {
		return err
	}
	log.Print("restored the ledger")
	return errors.Join(
		run.readTransactions(ctx, func(transaction *Transaction) *Outcome { return &transaction.Restored }),
		cluster.runCommand(ctx, "audit", "verify", auditPath, "--live", auditor), run.reserveAfterRestore(ctx))
}

// restoreFromArchive applies the restore on every node before it starts any, because "restore apply" refuses once the
// restored ledger serves. A standby of the configuration or a node that has left may be refused as no member. The restored ledger
// does not serve if it lacks a member.
func (cluster *cluster) restoreFromArchive(ctx context.Context) error {
	if err := cluster.runCommand(ctx, "restore", "prepare", "--config", cluster.getPath("ledger-1.toml")); err != nil {
		return err
	}
	var members []*server
	for _, node := range cluster.servers[roleLedger] {
		err := cluster.runCommand(ctx, "restore", "apply", "--config", cluster.getPath(node.name+".toml"))
		isStandby, message := node.nodeID > initialNodeCount, fmt.Sprint(err)
		switch {
		case err == nil:
			members = append(members, node)
		case isStandby && strings.Contains(message, "is a standby"),
			(isStandby || node.hasLeft) && strings.Contains(message, "was not a member of the lost cluster"):
			log.Printf("  %s is no member of the restored ledger", node.name)
		default:
			return err
		}
	}
	for _, node := range members {
		if err := cluster.startServer(node); err != nil {
			return err
		}
	}
	return nil
}

// reserveAfterRestore names every tracked patient by token.
func (run *run) reserveAfterRestore(ctx context.Context) error {
	hospital, restore, patients := run.hospitals[0], &run.record.Restore, run.record.listTrackedPatients()
	// Each late patient has only one hospital so far.
	lateEnrollment := client.Enrollment{Policy: "large", Tokens: slices.Collect(maps.Values(run.lateTokens))}
	if _, err := hospital.EnrollTokens(ctx, lateEnrollment); err != nil && len(run.lateTokens) > 0 {
		return err
	}
	var tokens []client.Token
	for _, patient := range patients {
		tokens = append(tokens, run.population.tokens[patient])
	}
	response, err := hospital.ReserveBudget(ctx, &pomonav1.ReserveBudgetRequest{
		Key: "after-restore", Patients: client.SelectTokens(tokens), Mechanism: &pomonav1.Mechanism{NoiseMultiplier: 1000},
	})
	if err != nil {
		return err
	}
	for position, patient := range patients {
		if !slices.Contains(response.DeniedPositions, uint32(position)) {
			restore.Admitted = append(restore.Admitted, patient)
		}
	}
	return nil
}

// checkRestore requires that a restore of an idle ledger charges only the unarchived share, undoes no enrollment,
// withdrawal or merge, and keeps each outcome.
func checkRestore(analysis *analysis, report reporter) {
	for patient, enrolled := range analysis.Patients {
		restored, found := analysis.Restore.Budgets[patient]
		shareUnits := analysis.Policies[enrolled.PolicyID].CapacityUnits/1000 + 1
		if remaining := analysis.ListedBudgets[patient].Remaining; !found {
			report("the restored ledger lacks patient %d", patient)
		} else if restored.Remaining > remaining || remaining-restored.Remaining > shareUnits {
			report("the restore changed the remainder of patient %d from %d to %d, expected it to fall by at most %d",
				patient, remaining, restored.Remaining, shareUnits)
		}
	}
	withdrawals := analysis.getWithdrawals()
	for _, patient := range analysis.Restore.Admitted {
		merge, isMerged := analysis.merges[patient]
		if withdrawals[patient].End != never || isMerged && patient == merge.Duplicate {
			report("the restored ledger admitted patient %d, who is withdrawn or a duplicate", patient)
		}
	}
	for _, transaction := range analysis.Transactions {
		if final, restored := transaction.Final.State, transaction.Restored.State; restored != final {
			report("%s was %s, and is %s after the restore", transaction.Key, final, restored)
		}
	}
}
