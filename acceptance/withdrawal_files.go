package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/pomona-consortium/pomona/client"
)

const (
	maxWithdrawalFileCount = 20
	// lateBatchSize is odd, so that sendCall names these patients by index: population.tokens lacks them.
	lateBatchSize      = 7
	lateWithdrawnCount = 3
)

// withdrawFiles withdraws files of bulk patients and of tokens that are not enrolled, until loadCtx ends. After each,
// another hospital enrolls those tokens among other new ones, and names them all in a transaction.
func (run *run) withdrawFiles(ctx, loadCtx context.Context) {
	for index := 0; sleepFor(loadCtx, run.duration/maxWithdrawalFileCount); index++ {
		if err := run.withdrawFile(ctx, index); err != nil {
			run.reportIncident("withdrawal file %d: %v", index, err)
			return
		}
	}
}

func (run *run) withdrawFile(ctx context.Context, index int) error {
	random, path := run.newRandom(fmt.Sprint("file ", index)), run.cluster.getPath("withdrawals.csv")
	content, newTokens := []byte("token\n"), make([]client.Token, lateBatchSize)
	for position := range newTokens {
		if newTokens[position] = drawToken(random); position < lateWithdrawnCount {
			content = fmt.Appendf(content, "%x\n", newTokens[position][:])
		}
	}
	// Half of the bulk patients are in a file of their own, which needs no --include-unenrolled.
	var withdrawn []uint32
	enrolledContent := []byte("token\n")
	for position := range 200 {
		patient := drawElement(random, run.population.bulk)
		token := run.population.tokens[patient]
		if withdrawn = append(withdrawn, patient); position%2 == 0 {
			content = fmt.Appendf(content, "%x\n", token[:])
		} else {
			enrolledContent = fmt.Appendf(enrolledContent, "%x\n", token[:])
		}
	}
	config, start := run.cluster.getPath(formatHospitalName(index%hospitalCount)+".toml"), run.getTime()
	runWithdrawal := func(content []byte, flags ...string) error {
		return errors.Join(os.WriteFile(path, content, 0o600), waitUntil(ctx, func(ctx context.Context) error {
			err := run.cluster.runCommand(ctx, append([]string{"patients", "withdraw", "--tokens", path, "--config", config}, flags...)...)
			run.recordError(err)
			return err
		}))
	}
	if err := errors.Join(runWithdrawal(enrolledContent), runWithdrawal(content, "--include-unenrolled")); err != nil {
		return err
	}
	interval := Interval{start, run.getTime()}
	transaction := &Transaction{
		Key: fmt.Sprint("late-", index), Hospital: (index + 1) % hospitalCount, ReserveMultiplier: 10, CommitMultiplier: 10,
	}
	if err := waitUntil(ctx, func(ctx context.Context) error {
		enrollment := client.Enrollment{Policy: "large", Tokens: newTokens}
		result, err := run.hospitals[transaction.Hospital].EnrollTokens(ctx, enrollment)
		if !run.recordError(err) {
			transaction.Named = result.Patients
		}
		return err
	}); err != nil {
		return err
	}
	var err error
	run.mutex.Lock()
	for position, patient := range transaction.Named {
		if _, found := run.record.Patients[patient]; found {
			err = fmt.Errorf("a new token received the index %d of another patient", patient)
		}
		run.record.Patients[patient], run.lateTokens[patient] = Patient{Late: true}, newTokens[position]
	}
	for _, patient := range append(withdrawn, transaction.Named[:lateWithdrawnCount]...) {
		run.record.Withdrawals = append(run.record.Withdrawals, Withdrawal{interval, patient})
	}
	run.record.Transactions = append(run.record.Transactions, transaction)
	run.mutex.Unlock()
	if run.retryCalls(ctx, random, transaction, callReserve).State == stateReserved {
		run.retryCalls(ctx, random, transaction, callCommit)
	}
	return err
}
