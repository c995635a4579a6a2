package audit_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/training/secagg/secaggtest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// fakeLedger serves, two records at a time, whatever outcomes it is given. It
// has a node's key, so it also stands for an operator that rewrites its log.
type fakeLedger struct {
	*secaggtest.Consortium
	t               testing.TB
	signer          string
	outcomesByGroup [][]*pomonav1.Outcome
}

// newFakeLedger has two released rounds in group 0, and three transactions in group 1.
func newFakeLedger(t testing.TB) *fakeLedger {
	ledger := &fakeLedger{
		Consortium:      secaggtest.NewConsortium(t, 4, 1, 1, 1),
		t:               t,
		signer:          "ledger/1",
		outcomesByGroup: make([][]*pomonav1.Outcome, 2),
	}
	for round := uint64(1); round <= 2; round++ {
		commit := ledger.commitRound(round)
		release := proto.CloneOf(commit)
		release.State, release.ModelSha256 = pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED, []byte("model")
		ledger.outcomesByGroup[0] = append(ledger.outcomesByGroup[0], commit, release)
	}
	for index := range 3 {
		ledger.outcomesByGroup[1] = append(ledger.outcomesByGroup[1], &pomonav1.Outcome{
			Subject: &pomonav1.Outcome_Transaction{Transaction: &pomonav1.TransactionID{Key: fmt.Sprint("key-", index)}},
			State:   pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED, ChargedCount: 7,
		})
	}
	return ledger
}

// commitRound has real trustees sign a real round.
func (ledger *fakeLedger) commitRound(round uint64) *pomonav1.Outcome {
	t, context := ledger.t, secagg.Context{Round: round, Attempt: 1}
	_, context.Study = secaggtest.NewSpec(t, "sepsis", 8)
	var trustees []*secagg.Trustee
	for _, keys := range ledger.Deployment.TrusteeKeys {
		trustee, err := secagg.NewTrustee(ledger.Committee, keys)
		testutil.RequireNoError(t, err)
		for _, member := range ledger.Members {
			testutil.RequireNoError(t, trustee.AddClientKey(member.Key))
		}
		trustees, context.TrusteeNonces = append(trustees, trustee), append(context.TrusteeNonces, trustee.GetNonce())
	}
	attempt := ledger.StartAttempt(t, context, ledger.Members)
	closed := attempt.FinishUploads(t)
	responses := map[int]*pomonav1.PrepareRoundResponse{}
	for index, trustee := range trustees[:ledger.Committee.GetQuorum()] {
		var err error
		responses[index], err = trustee.Prepare(closed.BuildPrepareRequest(index), context.Study)
		testutil.RequireNoError(t, err)
	}
	commit, _ := attempt.BuildCommit(closed, responses)
	return &pomonav1.Outcome{
		Subject: &pomonav1.Outcome_Attempt{Attempt: commit.Attempt}, State: pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED,
		ChargedCount: 500, CostUnits: []uint64{9}, Certificate: commit.Certificate,
	}
}

func (ledger *fakeLedger) ListAuditRecords(
	_ context.Context, request *pomonav1.ListAuditRecordsRequest,
) (*pomonav1.ListAuditRecordsResponse, error) {
	head := &pomonav1.AuditHead{DecisionGroup: request.DecisionGroup, DecisionGroupCount: uint32(len(ledger.outcomesByGroup))}
	response := &pomonav1.ListAuditRecordsResponse{Head: head}
	for _, outcome := range ledger.outcomesByGroup[request.DecisionGroup] {
		record := statestore.Marshal(&pomonav1.AuditRecord{Position: head.RecordCount, PreviousSha256: head.LastSha256, Outcome: outcome})
		if head.RecordCount >= request.FirstPosition && len(response.Records) < 2 {
			response.Records = append(response.Records, record)
		}
		hash := sha256.Sum256(record)
		head.RecordCount, head.LastSha256 = head.RecordCount+1, hash[:]
	}
	head.Attestation = audit.Attest(head, identitytest.IssueIdentity(ledger.t, ledger.Deployment, ledger.signer).GetCredential(),
		time.Now())
	return response, nil
}

// exportLines returns, for a new fakeLedger, a head and four records, and then a head and three records.
func exportLines(t testing.TB, ledger audit.Ledger) []string {
	var exported strings.Builder
	testutil.RequireNoError(t,
		audit.FetchLog(context.Background(), ledger, func(line *pomonav1.AuditLine) error { return audit.WriteJSONLine(&exported, line) }))
	return slices.Collect(strings.Lines(exported.String()))
}

func (ledger *fakeLedger) verifyLines(lines []string) (*audit.Verifier, audit.Summary, error) {
	verifier := audit.NewVerifier(ledger.Deployment.GetManifest())
	if err := audit.ReadLog(strings.NewReader(strings.Join(lines, "")), verifier.VerifyLine); err != nil {
		return nil, audit.Summary{}, err
	}
	summary, err := verifier.Finish()
	return verifier, summary, err
}

func expectErrorText(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected it to contain %q", err, expectedText)
	}
}

func TestIntactCopyVerifiesWithEitherLineEnding(t *testing.T) {
	ledger := newFakeLedger(t)
	exported := strings.Join(exportLines(t, ledger), "")
	expected := audit.Summary{RecordCount: 7, ChargedTransactionCount: 3, ChargedRoundCount: 2, ReleasedModelCount: 2}
	for _, text := range []string{exported, strings.ReplaceAll(exported, "\n", "\r\n\r\n")} {
		if _, summary, err := ledger.verifyLines([]string{text}); err != nil || summary != expected {
			t.Errorf("summary is %+v, %v; expected %+v", summary, err, expected)
		}
	}
}

func TestTamperedCopyFails(t *testing.T) {
	ledger := newFakeLedger(t)
	lines := exportLines(t, ledger)
	// A forger can recompute every hash, but cannot sign as a ledger node.
	ledger.outcomesByGroup[1][0].ChargedCount, ledger.signer = 1, "hospital/hospital-0/admin"
	ledger.outcomesByGroup[1] = append(ledger.outcomesByGroup[1], ledger.outcomesByGroup[1][0])
	forged := exportLines(t, ledger)
	replaceText := func(index int, old, replacement string) []string {
		return slices.Concat(lines[:index], []string{strings.Replace(lines[index], old, replacement, 1)}, lines[index+1:])
	}
	for expectedText, tampered := range map[string][]string{
		"line 2: record 0 was changed":           replaceText(1, `"charged_count":"500"`, `"charged_count":"5"`),
		"line 8: record 1 or the one before":     slices.Concat(lines[:6], forged[6:7], lines[7:]),
		"does not end at the signed head":        slices.Concat(lines[:6], forged[6:9]),
		"expected a ledger node":                 slices.Concat(lines[:5], forged[5:]),
		"signature does not match":               replaceText(5, `"record_count":"3"`, `"record_count":"2"`)[:8],
		"line 3: a record is missing":            slices.Concat(lines[:2], lines[3:]),
		"found position 2, expected 1":           slices.Concat(lines[:7], lines[8:], lines[7:8]),
		"found position 0, expected 1":           slices.Concat(lines[:2], lines[1:]),
		"record 3 was added":                     slices.Concat(lines, forged[9:]),
		"group 0 are missing: found 3":           slices.Concat(lines[:4], lines[5:]),
		"group 1 are missing: found 2":           lines[:8],
		"decision groups are missing":            lines[:5],
		"group is missing, repeated or out of":   lines[5:],
		"a record precedes the first head":       lines[1:],
		"the log is empty":                       nil,
		"format_version is 2":                    replaceText(0, `"format_version":1`, `"format_version":2`),
		"line 10: the line has neither a head n": append(slices.Clone(lines), "{}"),
	} {
		_, _, err := ledger.verifyLines(tampered)
		expectErrorText(t, err, expectedText)
	}
	_, _, err := newFakeLedger(t).verifyLines(lines)
	expectErrorText(t, err, "line 1: head of decision group 0: attestation")
}

func TestOperatorCannotSignAnImpossibleHistory(t *testing.T) {
	type outcomes = []*pomonav1.Outcome
	for expectedText, edit := range map[string]func(outcomes) outcomes{
		"round 1 of study \"sepsis\" ends in state": func(log outcomes) outcomes { return log[1:] },
		"is charged after round 1":                  func(log outcomes) outcomes { return slices.Concat(log[:2], log) },
		"is charged after round 0":                  func(log outcomes) outcomes { return log[2:] },
		"without a matching charge":                 func(log outcomes) outcomes { log[1].CostUnits[0]++; return log },
		"does not belong to attempt 1 of round 2":   func(log outcomes) outcomes { log[2].Certificate = log[0].Certificate; return log },
		"2 valid signatures, expected 3": func(log outcomes) outcomes {
			log[0].Certificate.Signatures[2] = log[0].Certificate.Signatures[1]
			return log
		},
	} {
		ledger := newFakeLedger(t)
		ledger.outcomesByGroup[0] = edit(ledger.outcomesByGroup[0])
		_, err := audit.VerifyCluster(t.Context(), ledger, ledger.Deployment.GetManifest())
		expectErrorText(t, err, expectedText)
	}
}

func TestSkippedEvaluationRoundNeedsNoCharge(t *testing.T) {
	ledger := newFakeLedger(t)
	outcomes := ledger.outcomesByGroup[0]
	skip := &pomonav1.Outcome{Subject: outcomes[0].Subject, State: pomonav1.OutcomeState_OUTCOME_STATE_ABORTED, Reason: evaluation.SkipReason}
	ledger.outcomesByGroup[0] = append([]*pomonav1.Outcome{skip}, outcomes[2:]...)
	if _, err := audit.VerifyCluster(t.Context(), ledger, ledger.Deployment.GetManifest()); err != nil {
		t.Error(err)
	}
}

func TestEarlierCopyExposesRewriteAndRollback(t *testing.T) {
	ledger := newFakeLedger(t)
	verifier, _, err := ledger.verifyLines(exportLines(t, ledger))
	testutil.RequireNoError(t, err)
	transactions := ledger.outcomesByGroup[1]
	ledger.outcomesByGroup[1] = append(transactions, transactions[0])
	testutil.RequireNoError(t, verifyContinuation(t, verifier, ledger))
	transactions[1].ChargedCount++
	expectErrorText(t, verifyContinuation(t, verifier, ledger), "decision group 1 was rewritten")
	ledger.outcomesByGroup[1] = transactions[:2]
	expectErrorText(t, verifyContinuation(t, verifier, ledger), "decision group 1 was rolled back")
}

func (ledger *fakeLedger) encodeReceipt(outcome *pomonav1.Outcome) []byte {
	receipt, err := audit.BuildReceipt(0, statestore.Marshal(&pomonav1.AuditRecord{Position: 1, Outcome: outcome}), []byte("study"))
	testutil.RequireNoError(ledger.t, err)
	receipt.Attestation = audit.Attest(receipt, identitytest.IssueIdentity(ledger.t, ledger.Deployment, ledger.signer).GetCredential(),
		time.Now())
	var encoded bytes.Buffer
	testutil.RequireNoError(ledger.t, audit.WriteJSONLine(&encoded, receipt))
	return encoded.Bytes()
}

func TestReceiptNeedsBothTheLedgerAndTheTrustees(t *testing.T) {
	ledger := newFakeLedger(t)
	manifest, release := ledger.Deployment.GetManifest(), ledger.outcomesByGroup[0][1]
	encoded := ledger.encodeReceipt(release)
	if receipt, err := audit.VerifyReceipt(encoded, manifest); err != nil || string(receipt.ModelSha256) != "model" {
		t.Errorf("receipt is %v, %v; expected the model's hash", receipt, err)
	}
	_, err := audit.VerifyReceipt(bytes.Replace(encoded, []byte(`"position":"1"`), []byte(`"position":"2"`), 1), manifest)
	expectErrorText(t, err, "signature does not match")
	release.GetAttempt().Study = "another"
	_, err = audit.VerifyReceipt(ledger.encodeReceipt(release), manifest)
	expectErrorText(t, err, "the trustees' certificate")
}

// Each fuzzing process has its own keys, so the input is an edit of a valid log and receipt.
func FuzzVerify(f *testing.F) {
	ledger := newFakeLedger(f)
	exported, receipt := strings.Join(exportLines(f, ledger), ""), string(ledger.encodeReceipt(ledger.outcomesByGroup[0][1]))
	_, expected, _ := ledger.verifyLines([]string{exported})
	f.Add(uint16(20), uint16(3), `"record":{"outcome":{"state":6}}`)
	f.Fuzz(func(t *testing.T, offset, removedLength uint16, inserted string) {
		edit := func(text string) string {
			start := int(offset) % len(text)
			return text[:start] + inserted + text[min(len(text), start+int(removedLength)):]
		}
		if _, summary, err := ledger.verifyLines([]string{edit(exported)}); err == nil && summary != expected {
			t.Errorf("an edited log verifies as %+v, expected %+v", summary, expected)
		}
		if verified, err := audit.VerifyReceipt([]byte(edit(receipt)), ledger.Deployment.GetManifest()); err == nil &&
			string(verified.ModelSha256) != "model" {
			t.Errorf("an edited receipt verifies as %v", verified)
		}
	})
}

// forkedLedger answers from rewritten until a caller has read its last record, and from original afterwards.
type forkedLedger struct {
	original, rewritten *fakeLedger
	isFullyRead         bool
}

func (ledger *forkedLedger) ListAuditRecords(
	ctx context.Context, request *pomonav1.ListAuditRecordsRequest,
) (*pomonav1.ListAuditRecordsResponse, error) {
	if ledger.isFullyRead {
		return ledger.original.ListAuditRecords(ctx, request)
	}
	page, err := ledger.rewritten.ListAuditRecords(ctx, request)
	ledger.isFullyRead = request.DecisionGroup == 1 && request.FirstPosition+uint64(len(page.Records)) == page.Head.RecordCount
	return page, err
}

func TestCopyIsComparedWithTheVerifiedRecords(t *testing.T) {
	original := newFakeLedger(t)
	verifier, _, err := original.verifyLines(exportLines(t, original))
	testutil.RequireNoError(t, err)
	transactions := original.outcomesByGroup[1]
	for expectedText, outcomes := range map[string][]*pomonav1.Outcome{
		"decision group 1 was rewritten":   {transactions[1], transactions[0], transactions[2]},
		"decision group 1 was rolled back": transactions[:2],
	} {
		rewritten := *original
		rewritten.outcomesByGroup = [][]*pomonav1.Outcome{original.outcomesByGroup[0], outcomes}
		expectErrorText(t, verifyContinuation(t, verifier, &forkedLedger{original: original, rewritten: &rewritten}), expectedText)
	}
	original.outcomesByGroup = original.outcomesByGroup[:1]
	expectErrorText(t, verifyContinuation(t, verifier, original), "has 1 decision groups, and the copy has 2")
}

func verifyContinuation(t *testing.T, copyVerifier *audit.Verifier, ledger audit.Ledger, copyLines ...string) error {
	_, err := copyVerifier.VerifyContinuation(t.Context(), ledger, func(visit audit.VisitFunc) error {
		return audit.ReadLog(strings.NewReader(strings.Join(copyLines, "")), visit)
	})
	return err
}

func TestLongerCopyShowsWhatARestoreLost(t *testing.T) {
	ledger := newFakeLedger(t)
	lines, rounds, transactions := exportLines(t, ledger), ledger.outcomesByGroup[0], ledger.outcomesByGroup[1]
	verifier, _, err := ledger.verifyLines(lines)
	testutil.RequireNoError(t, err)
	marker := restorerecord.NewMarker("first")
	// Group 0 skips the lost round 2, and has since outgrown the copy. Group 1 is shorter than the copy.
	ledger.outcomesByGroup[0] = []*pomonav1.Outcome{rounds[0], rounds[1], marker, restorerecord.NewRoundSkip("sepsis", 2, nil), ledger.commitRound(3)}
	ledger.outcomesByGroup[1] = []*pomonav1.Outcome{transactions[0], marker}
	if _, err := audit.VerifyCluster(t.Context(), ledger, ledger.Deployment.GetManifest()); err != nil {
		t.Fatal(err)
	}
	err = verifyContinuation(t, verifier, ledger, lines...)
	if !errors.Is(err, audit.ErrLostInRestore) {
		t.Fatalf("error is %v, expected ErrLostInRestore", err)
	}
	expectErrorText(t, err, `decision group 0: records 2 to 3, in the restore "first"`)
	expectErrorText(t, err, "decision group 1: records 1 to 2")

	// A marker excuses no change of the records before it.
	ledger.outcomesByGroup[1] = []*pomonav1.Outcome{transactions[1], marker}
	expectErrorText(t, verifyContinuation(t, verifier, ledger, lines...), "decision group 1 was rolled back")

	// A copy that the restore did not shorten is continued, and the marker that it has excuses nothing later.
	ledger.outcomesByGroup = [][]*pomonav1.Outcome{append(rounds, marker), append(transactions, marker, transactions[0])}
	testutil.RequireNoError(t, verifyContinuation(t, verifier, ledger, lines...))
	lines = exportLines(t, ledger)
	verifier, _, err = ledger.verifyLines(lines)
	testutil.RequireNoError(t, err)
	ledger.outcomesByGroup[1] = ledger.outcomesByGroup[1][:4]
	expectErrorText(t, verifyContinuation(t, verifier, ledger, lines...), "decision group 1 was rolled back")
}

func TestCopyShowsAGroupThatARestoreLost(t *testing.T) {
	ledger := newFakeLedger(t)
	lines, rounds, transactions := exportLines(t, ledger), ledger.outcomesByGroup[0], ledger.outcomesByGroup[1]
	verifier, _, err := ledger.verifyLines(lines)
	testutil.RequireNoError(t, err)
	restored := append(slices.Clone(rounds), restorerecord.NewMarker("first"))
	// The second has added the group again.
	for _, logs := range [][][]*pomonav1.Outcome{{restored}, {restored, transactions[1:2]}} {
		ledger.outcomesByGroup = logs
		err := verifyContinuation(t, verifier, ledger, lines...)
		if expectErrorText(t, err, `decision group 1: all 3 records, in the restore "first"`); !errors.Is(err, audit.ErrLostInRestore) {
			t.Errorf("error is %v, expected ErrLostInRestore", err)
		}
	}

	// A restore that precedes the copy explains nothing.
	lines = exportLines(t, ledger)
	verifier, _, err = ledger.verifyLines(lines)
	testutil.RequireNoError(t, err)
	ledger.outcomesByGroup = [][]*pomonav1.Outcome{restored}
	expectErrorText(t, verifyContinuation(t, verifier, ledger, lines...), "has 1 decision groups, and the copy has 2")
}
