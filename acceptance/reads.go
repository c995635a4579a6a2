package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/client"
)

// hashWords returns the SHA-256, in hex, of words in little-endian order.
func hashWords[T uint32 | float32](words []T) string {
	digest := sha256.New()
	_ = binary.Write(digest, binary.LittleEndian, words) // a hash accepts every write
	return hex.EncodeToString(digest.Sum(nil))
}

// readFromNode reads models, budgets and audit heads at one node. Reads start at a fixed rate, so
// a paused node has recent ones queued when it continues.
func (run *run) readFromNode(ctx context.Context, nodeIndex int) {
	node, nodeName := run.auditorNodes[nodeIndex], run.cluster.servers[roleLedger][nodeIndex].name
	random, studyNames := run.newRandom(nodeName), slices.Sorted(maps.Keys(run.record.Studies))
	// readModelRanges reads the large model, at a lower rate.
	studyNames = slices.DeleteFunc(studyNames, func(name string) bool { return name == largeModelStudy })
	var readers errgroup.Group
	for sleepFor(ctx, 60*time.Millisecond) {
		patient, study := run.drawPatient(random), drawElement(random, studyNames)
		kind, group := random.IntN(10), random.Uint32N(decisionGroupCount+run.addedGroupCount.Load())
		readers.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
			defer cancel()
			if kind == 0 {
				response, err := node.ListAuditRecords(ctx, &pomonav1.ListAuditRecordsRequest{DecisionGroup: group, Limit: 1})
				if !run.recordError(err) {
					appendLocked(run, &run.record.AuditHeads,
						AuditHead{group, response.Head.RecordCount, hex.EncodeToString(response.Head.LastSha256)})
				}
			} else if kind < 4 {
				_, err := run.readModel(ctx, node, nodeName, &pomonav1.GetModelRequest{Study: study})
				run.recordError(err)
			}
			if read, err := run.readBudget(ctx, node, nodeName, patient); !run.recordError(err) {
				appendLocked(run, &run.record.BudgetReads, read)
			}
			return nil
		})
	}
	_ = readers.Wait()
}

func (run *run) readBudget(
	ctx context.Context, ledger pomonav1connect.LedgerServiceClient, node string, patient uint32,
) (BudgetRead, error) {
	token, start := run.population.tokens[patient], run.getTime()
	response, err := ledger.GetBudget(ctx, &pomonav1.GetBudgetRequest{Token: token[:], IncludeStatement: node != batchedSource})
	if client.GetErrorReason(err) == pomonav1.ErrorReason_ERROR_REASON_UNKNOWN_PATIENT {
		run.reportIncident("%s does not know the enrolled patient %d", node, patient)
	}
	if err != nil {
		return BudgetRead{}, err
	}
	read := BudgetRead{
		Interval: Interval{start, run.getTime()}, Node: node, Patient: patient,
		Committed: response.CommittedUnits, Reserved: response.ReservedUnits, Remaining: response.RemainingUnits,
		Provisional: response.Provisional, Withdrawn: response.ConsentWithdrawn, Prior: response.Statement.GetPriorSpendUnits(),
		Spend: map[string]uint64{directSource: response.Statement.GetDirectTransactionUnits()}, RoundCounts: map[string]uint64{},
		Merge: response.Merge, Excess: response.ExcessPriorSpendUnits,
	}
	for _, spend := range response.Statement.GetStudies() {
		read.Spend[spend.Study] += spend.CommittedUnits
		read.RoundCounts[spend.Study] += spend.RoundCount
	}
	return read, nil
}

func (run *run) readModel(
	ctx context.Context, ledger pomonav1connect.LedgerServiceClient, source string, request *pomonav1.GetModelRequest,
) (Version, error) {
	start := run.getTime()
	response, err := ledger.GetModel(ctx, request)
	if err != nil {
		return Version{}, err
	}
	return run.recordModel(Interval{start, run.getTime()}, source, request, response)
}

func (run *run) recordModel(
	interval Interval, source string, request *pomonav1.GetModelRequest, response *pomonav1.GetModelResponse,
) (Version, error) {
	model, err := client.DecodeModel(response.Weights)
	if digest := sha256.Sum256(response.Weights); err != nil || !slices.Equal(digest[:], response.Model.Sha256) {
		err = fmt.Errorf(
			"%s served version %d of %s, which does not match its sha256 or decode: %v",
			source,
			response.Model.Version,
			request.Study,
			err, //nolint:errorlint // err may be nil
		)
		run.reportIncident("%v", err)
		return Version{}, err
	}
	weightHash := hashWords(model.GetWeights())
	appendLocked(run, &run.record.ModelReads,
		ModelRead{interval, source, request.Study, response.Model.Version, request.Version == nil, weightHash})
	run.mutex.Lock()
	run.weightHashes[hex.EncodeToString(response.Model.Sha256)] = weightHash
	run.mutex.Unlock()
	sumHash := hex.EncodeToString(response.Model.SumSha256)
	return Version{request.Study, response.Model.Version, model.GetWeights(), sumHash, response.Survivors, nil}, nil
}

func (run *run) getNextVersion(study string) uint64 {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	return run.nextVersions[study]
}

// readNewVersions records versions until one cannot be read, and returns that error.
func (run *run) readNewVersions(ctx context.Context, study string) error {
	for {
		number := run.getNextVersion(study)
		version, err := run.readModel(ctx, run.operator,
			"operator", &pomonav1.GetModelRequest{Study: study, Version: &number, IncludeSurvivors: true})
		if err != nil {
			return err
		}
		if study == largeModelStudy {
			run.largeModel.summarizeVersion(&version)
		}
		run.mutex.Lock()
		run.record.Versions = append(run.record.Versions, version)
		run.nextVersions[study]++
		run.mutex.Unlock()
	}
}

func (run *run) listAttempts(ctx context.Context, study string, firstRound uint64) (reads []AttemptRead, err error) {
	request := &pomonav1.ListAttemptsRequest{Study: study, FirstRound: firstRound, Limit: 500}
	for {
		start := run.getTime()
		response, err := run.operator.ListAttempts(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, outcome := range response.Attempts {
			reads = append(reads,
				AttemptRead{Interval{start, run.getTime()}, convertOutcome(outcome), convertAttemptID(outcome.GetAttempt())})
		}
		if len(response.Attempts) < int(request.Limit) {
			return reads, nil
		}
		last := reads[len(reads)-1].ID
		request = &pomonav1.ListAttemptsRequest{Study: study, FirstRound: last.Round, FirstAttempt: last.Attempt + 1, Limit: request.Limit}
	}
}

// followStudy keeps asking for the version that does not exist yet, and for the attempts at it.
func (run *run) followStudy(ctx context.Context, study string) {
	for sleepFor(ctx, 100*time.Millisecond) {
		run.recordError(run.readNewVersions(ctx, study))
		reads, err := run.listAttempts(ctx, study, run.getNextVersion(study))
		run.recordError(err)
		appendLocked(run, &run.record.AttemptReads, reads...)
	}
}

// readAllBudgets fails if any patient has a hold.
func (run *run) readAllBudgets(ctx context.Context) error {
	run.record.FinalBudgets = nil
	var readers errgroup.Group
	readers.SetLimit(16)
	for _, patient := range run.record.listTrackedPatients() {
		readers.Go(func() error {
			read, err := run.readBudget(ctx, run.auditor, "auditor", patient)
			appendLocked(run, &run.record.FinalBudgets, read)
			if read.Reserved > 0 {
				return fmt.Errorf("patient %d has reserved_units %d", patient, read.Reserved)
			}
			return err
		})
	}
	return readers.Wait()
}

func (run *run) waitForFinalAttempts(ctx context.Context, study string) (attempts []AttemptRead) {
	if err := waitUntil(ctx, func(ctx context.Context) (err error) {
		attempts, err = run.listAttempts(ctx, study, 1)
		if slices.ContainsFunc(attempts, func(read AttemptRead) bool { return read.isUndecided() || read.State == stateCommitted }) {
			return errors.New("an attempt is undecided, or charged and not released")
		}
		return err
	}); err != nil {
		run.reportIncident("study %s: %v", study, err)
	}
	return attempts
}

// readFinalState waits for the holds to end without an aggregator, and then starts the aggregators,
// which must release every charged round without its clients.
func (run *run) readFinalState(ctx context.Context, injector *injector) error {
	if err := waitUntil(ctx, func(ctx context.Context) error {
		run.record.HoldsEnded = run.getTime()
		return run.readAllBudgets(ctx)
	}); err != nil {
		run.reportIncident("holds remain: %v", err)
	}
	log.Printf("holds ended %s after the crash", run.record.HoldsEnded-run.record.AggregatorCrash)
	if err := injector.restoreCluster(ctx); err != nil {
		return err
	}
	for study := range run.record.Studies {
		run.record.FinalAttempts = append(run.record.FinalAttempts, run.waitForFinalAttempts(ctx, study)...)
		if err := run.readNewVersions(ctx, study); client.GetErrorReason(err) != pomonav1.ErrorReason_ERROR_REASON_NOT_FOUND {
			return err
		}
		if err := run.verifyReceipt(ctx, study); err != nil {
			run.reportIncident("the receipt of study %s: %v", study, err)
		}
	}
	if err := run.cluster.runCommand(ctx, "audit", "verify"); err != nil {
		run.reportIncident("%v", err)
	}
	if err := run.readAllBudgets(ctx); err != nil {
		run.reportIncident("final budgets: %v", err)
	}
	var listErr, auditErr, accessErr error
	run.record.ListedBudgets, listErr = run.listSettledBudgets(ctx)
	run.sendRestrictedCalls(ctx)
	transactionErr := run.readTransactions(ctx, func(transaction *Transaction) *Outcome { return &transaction.Final })
	loadErr := errors.Join(run.readStatistics(ctx), run.readSettledProject(ctx))
	run.record.AuditLogs, auditErr = run.readAuditLogs(ctx)
	run.record.AccessRecords, accessErr = run.readAccessLog(ctx)
	return errors.Join(listErr, transactionErr, loadErr, auditErr, accessErr, run.reconcileAccounts(ctx))
}

// verifyReceipt requires that the latest version's receipt verifies with that version, and not with the previous one.
func (run *run) verifyReceipt(ctx context.Context, study string) error {
	cluster, latest := run.cluster, run.getNextVersion(study)-1
	receiptPath := cluster.getPath(study + ".receipt.json")
	receipt, err := cluster.readCommandOutput(ctx, "audit", "receipt", study, fmt.Sprint(latest))
	if err := errors.Join(err, os.WriteFile(receiptPath, receipt, 0o600)); err != nil {
		return err
	}
	for _, version := range []uint64{latest, latest - 1} {
		path := cluster.getPath(fmt.Sprintf("%s-%d.safetensors", study, version))
		if err := cluster.runCommand(ctx, "model", "download", study, "--version", fmt.Sprint(version), "--output", path); err != nil {
			return err
		}
		err := cluster.runCommand(ctx, "audit", "verify-receipt", receiptPath, "--model", path,
			"--manifest", cluster.getPath("manifest.json"))
		if version == latest && err != nil {
			return err
		} else if version != latest && err == nil && study != noisyStudy { // whose versions are the same file
			return fmt.Errorf("it is for version %d, and verifies with version %d", latest, version)
		}
	}
	return nil
}

// readTransactions stores the outcome of each key that the ledger knows in the field that getField returns.
func (run *run) readTransactions(ctx context.Context, getField func(*Transaction) *Outcome) error {
	var readers errgroup.Group
	readers.SetLimit(16)
	for _, transaction := range run.record.Transactions {
		readers.Go(func() error {
			response, err := run.hospitals[transaction.Hospital].GetTransaction(ctx, &pomonav1.GetTransactionRequest{Key: transaction.Key})
			if client.GetErrorReason(err) == pomonav1.ErrorReason_ERROR_REASON_NOT_FOUND {
				return nil
			}
			*getField(transaction) = convertOutcome(response.GetTransaction())
			return err
		})
	}
	return readers.Wait()
}

func (run *run) readAuditLogs(ctx context.Context) (logs [][]AuditEntry, err error) {
	layout, err := run.operator.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
	for group := range layout.GetDecisionGroupCount() {
		var entries []AuditEntry
		for {
			response, err := run.operator.ListAuditRecords(ctx,
				&pomonav1.ListAuditRecordsRequest{DecisionGroup: group, FirstPosition: uint64(len(entries))})
			if err != nil {
				return nil, err
			}
			for _, serialized := range response.Records {
				var record pomonav1.AuditRecord
				if err := proto.Unmarshal(serialized, &record); err != nil {
					return nil, err
				}
				subject := record.Outcome.GetTransaction().GetKey()
				if attempt := record.Outcome.GetAttempt(); attempt != nil {
					subject = convertAttemptID(attempt).String()
				}
				digest := sha256.Sum256(serialized)
				entries = append(
					entries,
					AuditEntry{
						hex.EncodeToString(digest[:]),
						hex.EncodeToString(record.PreviousSha256),
						subject,
						record.Outcome.GetState(),
					},
				)
			}
			if len(response.Records) == 0 || uint64(len(entries)) >= response.Head.RecordCount {
				break
			}
		}
		logs = append(logs, entries)
	}
	return logs, err
}
