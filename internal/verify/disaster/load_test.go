package disaster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
)

const (
	policyName = "standard"
	// At the policy's order of 2, noise multiplier z costs 1/z² of these.
	unitsPerRDP   = uint64(1e15)
	capacityUnits = 9000 * unitsPerRDP
	shareUnits    = capacityUnits / 1000
)

// transactionKind is the mechanism of a direct transaction. costUnits is from the ledger's first answer.
type transactionKind struct {
	name      string
	mechanism *pomonav1.Mechanism
	costUnits uint64
}

// load is the clients of one deployment.
type load struct {
	*record
	// site changes only while no client runs.
	site *site
	// A small transaction fits in the unarchived share. A large one exceeds it, so that the share cannot hide its loss.
	small, large, sampled *transactionKind
	// residents are enrolled at the start, and take part in the studies.
	residents []*patient
	// registries has the patients of each registrar, which alone changes them.
	registries [2][]*patient
	// abandonedTimeout is the lifetime of a reservation that its caller does not end.
	abandonedTimeout time.Duration
	// isQuiet suspends the clients whose calls wait for the archive, so that its unarchived tail grows.
	isQuiet atomic.Bool
}

func sleep(ctx context.Context, duration time.Duration) (isActive bool) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func drawPatients(random *rand.Rand, patients []*patient, count int) (drawn []*patient) {
	for _, position := range random.Perm(len(patients))[:min(count, len(patients))] {
		drawn = append(drawn, patients[position])
	}
	return drawn
}

// startClients runs every client but the permanent studies' agents, until the returned function is called.
func (load *load) startClients(random *rand.Rand) (stop func()) {
	ctx, cancel := context.WithCancel(load.t.Context())
	var running sync.WaitGroup
	startClient := func(maxPause time.Duration, canWait bool, step func(*rand.Rand)) {
		random := rand.New(rand.NewPCG(random.Uint64(), 0))
		running.Go(func() {
			for sleep(ctx, drawDuration(random, maxPause)) {
				if !canWait || !load.isQuiet.Load() {
					step(random)
				}
			}
		})
	}
	// One patient is in every small transaction, and so has all of a shard's unarchived cost.
	hottest := load.residents[random.IntN(len(load.residents))]
	for range 2 {
		startClient(40*time.Millisecond, false, func(random *rand.Rand) {
			named := slices.DeleteFunc(drawPatients(random, load.residents, random.IntN(4)), func(other *patient) bool { return other == hottest })
			load.runTransaction(ctx, random, load.small, append(named, hottest), true)
		})
	}
	for _, kind := range []*transactionKind{load.large, load.sampled} {
		startClient(150*time.Millisecond, true, func(random *rand.Rand) {
			load.runTransaction(ctx, random, kind, drawPatients(random, load.residents, 1+random.IntN(8)), true)
		})
	}
	for index := range load.registries {
		startClient(100*time.Millisecond, true, func(random *rand.Rand) { load.runRegistrar(ctx, random, &load.registries[index]) })
	}
	startClient(300*time.Millisecond, true, func(random *rand.Rand) { load.runShortStudy(ctx, random) })
	startClient(200*time.Millisecond, false, func(*rand.Rand) { load.downloadLatestModels(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	load.t.Cleanup(stop)
	return stop
}

// reserveBudget returns false if the reservation has no answer.
func (load *load) reserveBudget(ctx context.Context, kind *transactionKind, named []*patient, timeout time.Duration) (*transaction, bool) {
	opened := &transaction{key: fmt.Sprint(kind.name, "-", load.makeID()), kind: kind, named: named, timeout: timeout}
	return opened, load.sendReservation(ctx, opened) == nil
}

func (load *load) sendReservation(ctx context.Context, opened *transaction) error {
	kind, named := opened.kind, opened.named
	load.update(func() { load.transactions = append(load.transactions, opened) })
	response, err := load.site.hospital.ReserveBudget(ctx, &pomonav1.ReserveBudgetRequest{
		Key: opened.key, Patients: client.SelectTokens(listTokens(named)), Mechanism: kind.mechanism, Timeout: durationpb.New(opened.timeout),
	})
	if err != nil {
		return err
	}
	load.update(func() {
		kind.costUnits, opened.hasUnavailableShard = response.Transaction.CostUnits[0], len(response.UnavailableShards) > 0
		for position, candidate := range named {
			if !slices.Contains(response.DeniedPositions, uint32(position)) {
				opened.admitted, candidate.isEnrolled = append(opened.admitted, candidate), true
			}
		}
	})
	return nil
}

func (load *load) releaseBudget(ctx context.Context, opened *transaction) {
	if _, err := load.site.hospital.ReleaseBudget(ctx, &pomonav1.ReleaseBudgetRequest{Key: opened.key}); err == nil {
		load.update(func() {
			opened.endTime, load.counts["released transactions"] = time.Now(), load.counts["released transactions"]+1
		})
	}
}

// runTransaction commits, commits without one patient, releases or abandons a reservation.
func (load *load) runTransaction(ctx context.Context, random *rand.Rand, kind *transactionKind, named []*patient, canAbandon bool) {
	choice, timeout := random.IntN(100), 10*time.Second
	isAbandoned := canAbandon && choice < 2
	if isAbandoned {
		timeout = load.abandonedTimeout
	}
	opened, isReserved := load.reserveBudget(ctx, kind, named, timeout)
	if !isReserved || isAbandoned {
		return
	} else if choice < 20 {
		load.releaseBudget(ctx, opened)
		return
	}
	request := &pomonav1.CommitBudgetRequest{Key: opened.key}
	if choice < 35 && kind != load.sampled && len(opened.admitted) > 1 {
		load.update(func() { opened.uncharged = opened.admitted[:1] })
		request.UnchargedPatients = client.SelectTokens(listTokens(opened.uncharged))
	}
	if _, err := load.site.hospital.CommitBudget(ctx, request); err == nil {
		load.update(func() {
			opened.endTime, opened.isCommitted = time.Now(), true
			load.counts["committed "+kind.name+" transactions"]++
		})
	}
}

var errUnfinished = errors.New("the merge is not finished")

// repeatCall repeats call until it succeeds, and then records its effect with acknowledge. If ctx ends first, the call is pending.
func (load *load) repeatCall(ctx context.Context, countName string, call func(context.Context) error, acknowledge func()) (isAcknowledged bool) {
	repeat := func(ctx context.Context) error {
		for {
			err := call(ctx)
			if err == nil {
				load.update(func() {
					acknowledge()
					load.counts[countName]++
				})
				return nil
			} else if !client.IsRetryable(err) && !errors.Is(err, errUnfinished) && ctx.Err() == nil {
				load.reportViolation("one of the %s has failed permanently: %v", countName, err)
				return err
			} else if !sleep(ctx, 50*time.Millisecond) {
				return err
			}
		}
	}
	if repeat(ctx) != nil {
		load.update(func() { load.pendingCalls = append(load.pendingCalls, repeat) })
		return false
	}
	return true
}

// runRegistrar takes one step on the patients of registry.
func (load *load) runRegistrar(ctx context.Context, random *rand.Rand, registry *[]*patient) {
	choice, drawn := random.IntN(100), drawPatients(random, *registry, 2)
	if choice < 20 || len(drawn) < 2 {
		added := load.addPatients(1 + random.IntN(3))
		*registry = append(*registry, added...)
		var racing sync.WaitGroup
		racingRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		racing.Go(func() { load.raceEnrollment(ctx, racingRandom, added) })
		load.importPatients(ctx, random, added)
		racing.Wait()
		return
	}
	switch first, second := drawn[0], drawn[1]; {
	case choice < 45:
		load.runTransaction(ctx, random, []*transactionKind{load.small, load.large}[choice%2], drawn, false)
	case choice < 55:
		load.importPatients(ctx, random, drawn[:1])
	case choice < 70:
		load.correctPriorSpend(ctx, random, first)
	case choice < 85 && first.kept == nil && second.kept == nil:
		load.mergePatients(ctx, first, second)
	default:
		load.repeatCall(ctx, "withdrawals", func(ctx context.Context) (err error) {
			if choice%2 == 0 {
				_, err = load.site.hospital.WithdrawConsent(ctx, &pomonav1.WithdrawConsentRequest{Token: first.token[:]})
			} else {
				_, err = load.site.hospital.WithdrawPatients(ctx, &pomonav1.WithdrawPatientsRequest{Tokens: first.token[:]})
			}
			return err
		}, func() { first.isWithdrawn = true })
	}
}

// importPatients enrolls patients, or raises their prior spend, by more than the share.
func (load *load) importPatients(ctx context.Context, random *rand.Rand, patients []*patient) {
	enrollment := client.Enrollment{Policy: policyName, Tokens: listTokens(patients)}
	load.update(func() {
		for _, imported := range patients {
			imported.maxPriorUnits += 2*shareUnits + random.Uint64N(shareUnits)
			enrollment.PriorSpendUnits = append(enrollment.PriorSpendUnits, imported.maxPriorUnits)
		}
	})
	var result *client.EnrollmentResult
	load.repeatCall(ctx, "imports", func(ctx context.Context) (err error) {
		result, err = load.site.hospital.EnrollTokens(ctx, enrollment)
		return err
	}, func() {
		for position, imported := range patients {
			imported.minPriorUnits = imported.maxPriorUnits
			load.recordIndex(imported, result.Patients[position])
		}
	})
}

// raceEnrollment reads the indexes of patients, or charges them, while their enrollment may have no answer yet.
func (load *load) raceEnrollment(ctx context.Context, random *rand.Rand, patients []*patient) {
	if sleep(ctx, drawDuration(random, 20*time.Millisecond)); random.IntN(2) == 0 {
		load.runTransaction(ctx, random, load.small, patients, false)
	} else {
		// An error shows nothing.
		_, _ = load.resolvePatients(ctx, patients)
	}
}

func (load *load) resolvePatients(ctx context.Context, patients []*patient) (unknown []*patient, err error) {
	response, err := load.site.hospital.ResolvePatients(ctx, &pomonav1.ResolvePatientsRequest{Tokens: joinTokens(patients)})
	load.update(func() {
		for position, index := range response.GetPatientIndexes() {
			if slices.Contains(response.UnknownPositions, uint32(position)) {
				unknown = append(unknown, patients[position])
			} else {
				load.recordIndex(patients[position], index)
			}
		}
	})
	return unknown, err
}

func (load *load) correctPriorSpend(ctx context.Context, random *rand.Rand, corrected *patient) {
	request := &pomonav1.CorrectPriorSpendRequest{
		Patient: client.ReferToToken(corrected.token), EntryId: fmt.Sprint("hospital:hospital-0:", corrected.index),
		Units: 1 + random.Uint64N(5*shareUnits), RequestId: load.makeID(),
	}
	load.update(func() {
		corrected.minPriorUnits, corrected.maxPriorUnits = min(corrected.minPriorUnits, request.Units), max(corrected.maxPriorUnits, request.Units)
	})
	load.repeatCall(ctx, "corrections", func(ctx context.Context) error {
		_, err := load.site.operator.CorrectPriorSpend(ctx, request)
		return err
	}, func() { corrected.minPriorUnits, corrected.maxPriorUnits = request.Units, request.Units })
}

func (load *load) mergePatients(ctx context.Context, kept, duplicate *patient) {
	load.update(func() { kept.isMerging, duplicate.isMerging = true, true })
	request := &pomonav1.MergePatientsRequest{KeptToken: kept.token[:], DuplicateToken: duplicate.token[:], AssumeUnsampled: true}
	load.repeatCall(ctx, "merges", func(ctx context.Context) error {
		response, err := load.site.operator.MergePatients(ctx, request)
		if err == nil && !response.Finished {
			return errUnfinished
		}
		return err
	}, func() { kept.isMerging, duplicate.isMerging, duplicate.kept = false, false, kept })
}
