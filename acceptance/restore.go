package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
)

// Restore is what a ledger answered that was restored from a backup of the middle of the run.
type Restore struct {
	Budgets map[uint32]ListedBudget
	// Admitted are the tracked patients, by their old indexes, whom a reservation of almost no cost admitted.
	Admitted []uint32
	// LateRemaining has the remaining units of each late patient, by old index, after a repeated enrollment.
	LateRemaining map[uint32]uint64
}

func (cluster *cluster) runBackupCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	flags := []string{"--repository", cluster.getPath("backups"), "--key", cluster.getPath("backup.key")}
	return cluster.readCommandOutput(ctx, append(arguments, flags...)...)
}

// createBackups takes incremental backups during the faults, which may fail them, until one succeeds in the second
// half of the run.
func (run *run) createBackups(ctx context.Context) {
	cluster, random, halfTime := run.cluster, run.newRandom("backups"), run.getTime()+run.duration/2
	if err := cluster.runCommand(ctx, "backup", "keygen", cluster.getPath("backup.key")); err != nil {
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

// restoreBackup exports the logs, destroys the ledger, and follows docs/operator/backup.md.
func (run *run) restoreBackup(ctx context.Context) error {
	cluster := run.cluster
	auditor := "--config=" + cluster.getPath("auditor.toml")
	auditPath, accessPath := cluster.getPath("audit.jsonl"), cluster.getPath("access.jsonl")
	auditLog, auditErr := cluster.readCommandOutput(ctx, "audit", "export", auditor)
	accessLog, accessErr := cluster.readCommandOutput(ctx, "audit", "access", "--json", auditor)
	stopServers(syscall.SIGKILL, cluster.listServers()...)
	_, verifyErr := cluster.runBackupCommand(ctx, "backup", "verify")
	if err := errors.Join(auditErr, accessErr, verifyErr, os.Rename(cluster.getPath("data"), cluster.getPath("lost-data")),
		os.WriteFile(auditPath, auditLog, 0o600), os.WriteFile(accessPath, accessLog, 0o600)); err != nil {
		return err
	}
	output, err := cluster.runBackupCommand(ctx, "restore", "prepare", "--receipts", cluster.getPath("receipts"),
		"--audit-log", auditPath, "--access-log", accessPath,
		"--unrecorded-share", "0", "--unrecorded-patients", "0", "--unrecorded-rounds", "0")
	if err != nil {
		return err
	}
	setting := regexp.MustCompile(`restore_id = \S+`).Find(output)
	if setting == nil {
		return fmt.Errorf("the output of restore prepare has no restore_id: %s", output)
	}
	for _, node := range cluster.servers[roleLedger] {
		if err := cluster.restoreNode(ctx, node, setting); err != nil {
			return err
		}
	}
	if run.record.Restore.Budgets, err = run.listSettledBudgets(ctx); err != nil {
		return err
	}
	log.Print("restored the backup")
	return errors.Join(
		run.readTransactions(ctx, func(transaction *Transaction) *Outcome { return &transaction.Restored }),
		cluster.runCommand(ctx, "audit", "verify", auditPath, "--live", auditor), run.reserveAfterRestore(ctx))
}

// restoreNode adds setting to the node's configuration, applies the restore and starts the node, if it is a member.
//
// The members are those of the backup, which a change of nodes may have raced with. So a standby of the configuration or a
// replaced node may be refused as no member. The restored ledger does not serve if it lacks a member.
func (cluster *cluster) restoreNode(ctx context.Context, node *server, setting []byte) error {
	path := cluster.getPath(node.name + ".toml")
	content, err := os.ReadFile(path)
	content = bytes.Replace(content, []byte("[ledger]\n"), fmt.Appendf(nil, "[ledger]\n%s\n", setting), 1)
	if err := errors.Join(err, os.WriteFile(path, content, 0o600)); err != nil {
		return err
	}
	if _, err = cluster.runBackupCommand(ctx, "restore", "apply", "--config", path); err == nil {
		return cluster.startServer(node)
	}
	isStandby, message := node.nodeID > initialNodeCount, err.Error()
	if isStandby && strings.Contains(message, "is a standby") ||
		(isStandby || node.isReplaced) && strings.Contains(message, "was not a member of the lost cluster") {
		log.Printf("  %s is no member of the restored ledger", node.name)
		return nil
	}
	return err
}

// reserveAfterRestore enrolls the late patients again, and then names every tracked patient by token.
func (run *run) reserveAfterRestore(ctx context.Context) error {
	hospital, restore, patients := run.hospitals[0], &run.record.Restore, run.record.listTrackedPatients()
	restore.LateRemaining = map[uint32]uint64{}
	for patient, token := range run.lateTokens {
		_, enrollErr := hospital.EnrollTokens(ctx, client.Enrollment{Policy: "large", Tokens: []client.Token{token}})
		read, readErr := run.readBudget(ctx, run.auditor, "auditor", patient)
		if err := errors.Join(enrollErr, readErr); err != nil {
			return err
		}
		restore.LateRemaining[patient] = read.Remaining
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

// checkRestore requires that a restore understates no spend, undoes no withdrawal or merge, and keeps each outcome.
func checkRestore(analysis *analysis, report reporter) {
	for patient, enrolled := range analysis.Patients {
		restored, found := analysis.Restore.Budgets[patient]
		if enrolled.Late {
			restored.Remaining, found = analysis.Restore.LateRemaining[patient]
		}
		if remaining := analysis.ListedBudgets[patient].Remaining; !found {
			report("the restored ledger lacks patient %d", patient)
		} else if restored.Remaining > remaining {
			report("the restore raised the remainder of patient %d from %d to %d", patient, remaining, restored.Remaining)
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
