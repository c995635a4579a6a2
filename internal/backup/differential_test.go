package backup_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var (
	seedCount = flag.Uint64("seed-count", 4, "histories of TestRestoredLedgerNeverExceedsLostLedger")
	firstSeed = flag.Uint64("first-seed", 0, "seed of the first history")
)

// differentialPolicies conflict in capacity and order. The last one is created in a gap.
var differentialPolicies = []*pomonav1.Policy{
	{Name: "standard", Order: 2, CapacityUnits: capacityUnits},
	{Name: "strict", Order: 8, CapacityUnits: capacityUnits / 3},
	{Name: "late", Order: 4, CapacityUnits: capacityUnits / 2},
}

// interruptingClient fails the next irreversible call, if it is told to, before or after sending it.
type interruptingClient struct {
	pomonav1connect.LedgerServiceClient
	dropsRequest, dropsResponse bool
	// unfinishedCalls repeat the interrupted calls, without receipts.
	unfinishedCalls []func() error
}

func interruptCall[Response any](interrupter *interruptingClient, call func() (Response, error), finish func() error) (response Response, err error) {
	dropsRequest, dropsResponse := interrupter.dropsRequest, interrupter.dropsResponse
	if interrupter.dropsRequest, interrupter.dropsResponse = false, false; !dropsRequest && !dropsResponse {
		return call()
	}
	if dropsResponse {
		_, _ = call()
	}
	if finish == nil {
		finish = func() error {
			_, err := call()
			return err
		}
	}
	interrupter.unfinishedCalls = append(interrupter.unfinishedCalls, finish)
	return response, apierror.New(apierror.Unavailable, "interrupted")
}

func (interrupter *interruptingClient) EnrollPatients(
	ctx context.Context, request *pomonav1.EnrollPatientsRequest,
) (*pomonav1.EnrollPatientsResponse, error) {
	return interruptCall(interrupter, func() (*pomonav1.EnrollPatientsResponse, error) {
		return interrupter.LedgerServiceClient.EnrollPatients(context.WithoutCancel(ctx), request)
	}, nil)
}

func (interrupter *interruptingClient) WithdrawPatients(
	ctx context.Context, request *pomonav1.WithdrawPatientsRequest,
) (*pomonav1.WithdrawPatientsResponse, error) {
	return interruptCall(interrupter, func() (*pomonav1.WithdrawPatientsResponse, error) {
		return interrupter.LedgerServiceClient.WithdrawPatients(ctx, request)
	}, nil)
}

func (interrupter *interruptingClient) MergePatients(
	ctx context.Context, request *pomonav1.MergePatientsRequest,
) (*pomonav1.MergePatientsResponse, error) {
	call := func() (*pomonav1.MergePatientsResponse, error) {
		return interrupter.LedgerServiceClient.MergePatients(ctx, request)
	}
	return interruptCall(interrupter, call, func() error {
		for {
			if response, err := call(); err != nil || response.Finished {
				return err
			}
		}
	})
}

// history draws calls on a cluster, and remembers what a restore must preserve.
type history struct {
	*fixture
	random *rand.Rand
	// callers are the operator and two hospitals.
	callers      []*client.Ledger
	interrupters []*interruptingClient
	// tokens grows, so that every gap enrolls new patients.
	tokens      []client.Token
	policyCount int
	keyCount    int
	// imports and merges repeat the calls so far, except for merges that failed.
	imports, merges []func() error
	tokensByIndex   map[patient.Index]client.Token
	// unrecordedShare bounds the direct transactions since the backup or the export of the logs.
	unrecordedShare float64
	// sharedValueRandom draws the calls for sharedValueTokens.
	sharedValueRandom *rand.Rand
}

// sharedValueTokens are nearly exhausted, except while one hospital's shared prior spend equals the other's.
var sharedValueTokens = makeTokens("shared", 16)

// runSharedValueCalls lowers the prior spend of some of sharedValueTokens, and then charges them.
func (history *history) runSharedValueCalls() {
	for position, caller := range history.callers[1:] {
		enrollment := client.Enrollment{Policy: "standard", Tokens: sharedValueTokens, SharesPriorSpend: position == 1}
		for range enrollment.Tokens {
			enrollment.PriorSpendUnits = append(enrollment.PriorSpendUnits, capacityUnits/2-history.sharedValueRandom.Uint64N(2))
		}
		testutil.Must(caller.EnrollTokens(history.t.Context(), enrollment))
	}
	key, _ := history.reserveTokens(sharedValueTokens, 0.1)
	testutil.Must(history.operator.CommitBudget(history.t.Context(), &pomonav1.CommitBudgetRequest{Key: key}))
}

func (history *history) drawTokens(count int) (tokens []client.Token) {
	for range count {
		// Half of the draws are of the newest tokens.
		recentCount := []int{12, len(history.tokens)}[history.random.IntN(2)]
		if token := history.tokens[len(history.tokens)-1-history.random.IntN(recentCount)]; !slices.Contains(tokens, token) {
			tokens = append(tokens, token)
		}
	}
	return tokens
}

// requireExpectedError accepts an interruption, and the rejection of a merge.
func (history *history) requireExpectedError(err error) {
	history.t.Helper()
	expectedReasons := []pomonav1.ErrorReason{apierror.Unavailable, apierror.Conflict, apierror.UnknownPatient}
	if err != nil && !slices.Contains(expectedReasons, apierror.GetReason(err)) {
		history.t.Fatal(err)
	}
}

func (history *history) runRandomCalls(callCount int) {
	for range callCount {
		history.tokens = append(history.tokens, makeTokens(fmt.Sprint("drawn-", len(history.tokens)), 1)...)
		kind, callerPosition := history.random.IntN(12), 1+history.random.IntN(2)
		if kind < 3 {
			history.chargeTokens()
			continue
		}
		if kind < 5 {
			callerPosition = 0
		}
		caller, interrupter, fault := history.callers[callerPosition], history.interrupters[callerPosition], history.random.IntN(8)
		interrupter.dropsRequest, interrupter.dropsResponse = fault == 0, fault == 1
		switch {
		case kind < 5:
			history.mergeTokens(caller, fault == 1)
		case kind < 6:
			_, err := caller.WithdrawPatients(history.t.Context(), &pomonav1.WithdrawPatientsRequest{
				Tokens: patient.JoinTokens(history.drawTokens(1)),
			})
			history.requireExpectedError(err)
		default:
			history.importTokens(caller)
		}
		interrupter.dropsRequest, interrupter.dropsResponse = false, false
	}
}

func (history *history) importTokens(caller *client.Ledger) {
	enrollment := client.Enrollment{
		Policy: differentialPolicies[history.random.IntN(history.policyCount)].Name, Tokens: history.drawTokens(5),
	}
	for range enrollment.Tokens {
		units := []uint64{0, 0, 0, 0, 0, 300, 700}[history.random.IntN(7)]
		enrollment.PriorSpendUnits = append(enrollment.PriorSpendUnits, units*unitsPerRDP)
	}
	runImport := func() error {
		_, err := caller.EnrollTokens(history.t.Context(), enrollment)
		return err
	}
	history.imports = append(history.imports, runImport)
	history.requireExpectedError(runImport())
}

// mergeTokens holds a reservation during an interrupted merge, so that it has started and is not finished.
func (history *history) mergeTokens(operator *client.Ledger, isInterrupted bool) {
	tokens := history.drawTokens(2)
	if len(tokens) < 2 {
		return
	}
	if isInterrupted {
		key, _ := history.reserveTokens(tokens, 1000)
		defer history.releaseKey(key)
	}
	request := &pomonav1.MergePatientsRequest{KeptToken: tokens[0][:], DuplicateToken: tokens[1][:], AssumeUnsampled: true}
	_, err := operator.MergePatients(history.t.Context(), request)
	if history.requireExpectedError(err); err == nil {
		history.merges = append(history.merges, func() error {
			_, err := operator.MergePatients(history.t.Context(), request)
			return err
		})
	}
}

// resolveTokens omits the tokens that are not enrolled, and checks that no index has ever named another token.
func (history *history) resolveTokens(tokens []client.Token) (enrolled []client.Token) {
	resolution := testutil.Must(history.operator.ResolvePatients(history.t.Context(),
		&pomonav1.ResolvePatientsRequest{Tokens: patient.JoinTokens(tokens)}))
	for position, token := range tokens {
		if slices.Contains(resolution.UnknownPositions, uint32(position)) {
			continue
		}
		index := resolution.PatientIndexes[position]
		if earlier, found := history.tokensByIndex[index]; found && earlier != token {
			history.t.Fatalf("index %d names token %d, and named token %d",
				index, slices.Index(history.tokens, token), slices.Index(history.tokens, earlier))
		}
		history.tokensByIndex[index], enrolled = token, append(enrolled, token)
	}
	return enrolled
}

// reserveTokens adds a token that is always enrolled, and omits those that are not.
func (history *history) reserveTokens(tokens []client.Token, noiseMultiplier float64) (key string, admitted []client.Token) {
	if !slices.Contains(tokens, history.tokens[0]) {
		tokens = append(slices.Clip(tokens), history.tokens[0])
	}
	history.keyCount++
	key, tokens = fmt.Sprint("key-", history.keyCount), history.resolveTokens(tokens)
	response := testutil.Must(history.operator.ReserveBudget(history.t.Context(), &pomonav1.ReserveBudgetRequest{
		Key: key, Patients: client.SelectTokens(tokens), Mechanism: &pomonav1.Mechanism{NoiseMultiplier: noiseMultiplier},
	}))
	for position, token := range tokens {
		if !slices.Contains(response.DeniedPositions, uint32(position)) {
			admitted = append(admitted, token)
		}
	}
	return key, admitted
}

func (history *history) releaseKey(key string) {
	testutil.Must(history.operator.ReleaseBudget(history.t.Context(), &pomonav1.ReleaseBudgetRequest{Key: key}))
}

// chargeTokens costs 25 or 100 at order 2, and the latter exceeds the ceiling of policy strict.
func (history *history) chargeTokens() {
	noiseMultiplier := []float64{0.2, 0.1}[history.random.IntN(2)]
	key, _ := history.reserveTokens(history.drawTokens(8), noiseMultiplier)
	testutil.Must(history.operator.CommitBudget(history.t.Context(), &pomonav1.CommitBudgetRequest{Key: key}))
	history.unrecordedShare += 100.001 * 2 / 4500
}

// enrollNewToken enrolls a token that no lost ledger had, which must get an index that none assigned.
func (history *history) enrollNewToken() {
	tokens := makeTokens(fmt.Sprint("new-", history.keyCount), 1)
	history.enrollTokens("standard", tokens)
	history.resolveTokens(tokens)
}

func (history *history) createPolicies(count int) {
	for _, policy := range differentialPolicies[1:count] {
		testutil.Must(history.operator.CreatePolicy(history.t.Context(), &pomonav1.CreatePolicyRequest{
			Name: policy.Name, Delta: 1e-5, Order: policy.Order, MaxAllowanceShare: 0.1,
			Allowance: &pomonav1.CreatePolicyRequest_CapacityUnits{CapacityUnits: policy.CapacityUnits},
		}))
	}
	history.policyCount = count
}

func (history *history) readBudgets() map[client.Token]*pomonav1.GetBudgetResponse {
	ctx, budgets := history.t.Context(), map[client.Token]*pomonav1.GetBudgetResponse{}
	for _, token := range history.resolveTokens(slices.Concat(history.tokens, sharedValueTokens)) {
		budget, err := history.operator.GetBudget(ctx, &pomonav1.GetBudgetRequest{Token: token[:]})
		if history.requireExpectedError(err); err == nil {
			budgets[token] = budget
		}
	}
	return budgets
}

// compareBudgets returns the number of patients who have allowance.
func (history *history) compareBudgets(step string, lostBudgets map[client.Token]*pomonav1.GetBudgetResponse) (usableCount int) {
	budgets := history.readBudgets()
	key, admitted := history.reserveTokens(history.tokens, 1000)
	history.releaseKey(key)
	for position, token := range slices.Concat(history.tokens, sharedValueTokens) {
		lost, restored, isAdmitted := lostBudgets[token], budgets[token], slices.Contains(admitted, token)
		if lost != nil && (restored.GetRemainingUnits() > lost.RemainingUnits || lost.ConsentWithdrawn && isAdmitted) {
			history.t.Fatalf("%s: token %d has budget %v and admission %v, and had %v", step, position, restored, isAdmitted, lost)
		}
		if isAdmitted {
			usableCount++
		}
	}
	return usableCount
}

// runGap draws a gap, loses the ledger, restores it, and compares it with the lost one after each repeated call.
func (history *history) runGap() {
	t := history.t
	history.runRandomCalls(30)
	history.runSharedValueCalls()
	history.waitForNextModel()
	history.saveOutput("audit.jsonl", "auditor", "audit", "export")
	history.saveOutput("access.jsonl", "auditor", "audit", "access")
	history.unrecordedShare = 0
	history.runRandomCalls(history.random.IntN(8))
	// An interrupted call may take effect at any time before the loss.
	for _, interrupter := range history.interrupters {
		for _, finish := range interrupter.unfinishedCalls {
			history.requireExpectedError(finish())
		}
		interrupter.unfinishedCalls = nil
	}
	// A repetition can finish a pending merge of the same person, in the lost ledger as in the restored one.
	for _, merge := range history.merges {
		history.requireExpectedError(merge())
	}
	history.killProcesses(history.Aggregators...)
	lostBudgets, lostStudy := history.readBudgets(), history.getStudy()
	history.destroyLedger()

	report := testutil.Must(history.prepareRestore("--audit-log=audit.jsonl", "--access-log=access.jsonl",
		"--unrecorded-patients=0", fmt.Sprint("--unrecorded-share=", history.unrecordedShare)))
	history.restoreNodes(report.RestoreID, history.LedgerNodes...)
	if round := history.getStudy().CurrentRound; round <= lostStudy.CurrentRound {
		t.Errorf("current_round is %d, and was %d", round, lostStudy.CurrentRound)
	}
	history.createPolicies(history.policyCount)
	usableCount := history.compareBudgets("after the restore", lostBudgets)
	calls := slices.Concat(history.imports, history.merges)
	for _, position := range history.random.Perm(len(calls)) {
		history.enrollNewToken()
		history.requireExpectedError(calls[position]())
		usableCount = history.compareBudgets(fmt.Sprint("after repeating call ", position), lostBudgets)
	}
	if patientCount := len(lostBudgets) - len(sharedValueTokens); usableCount < patientCount/3 {
		t.Errorf("%d of %d patients are admitted, expected at least a third", usableCount, patientCount)
	}
}
