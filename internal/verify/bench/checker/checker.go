// Package checker judges a history against the service's promises. Check is a pure function of the
// workload and the history.
//
// The checker keeps its own account of every patient, and derives costs and sensitivities from their
// definitions. It imports no state machine and no accounting code, so a defect there cannot hide
// itself. Of the service's code it uses only the decoder of a sum, whose result it then compares with
// the noiseless sum.
package checker

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// CheckID numbers the checks as docs/contributor/benchmarks.md does.
type CheckID int

// The checks.
const (
	// CheckRun is the validity of the run itself: every fault fired, and no process failed.
	CheckRun CheckID = iota
	CheckAllowance
	CheckRelease
	CheckCharge
	CheckReservation
	CheckRead
	CheckSecrecy
	CheckSum
)

// maxViolationsPerCheck bounds the messages, because one defect can affect millions of patients.
const maxViolationsPerCheck = 20

// Violation is one broken promise.
type Violation struct {
	Check   CheckID
	Message string
}

func (violation Violation) String() string {
	return fmt.Sprintf("check %d: %s", violation.Check, violation.Message)
}

// AdmissionCount counts eligible named patients, and those of them that were admitted.
type AdmissionCount struct{ Eligible, Admitted uint64 }

// Result is the verdict, and the figures that need the checker's account.
type Result struct {
	// Violations is sorted, and holds a bounded number for each check. ViolationCount counts all.
	Violations     []Violation
	ViolationCount int

	// Coverage counts, for each rule, the cases with and without evidence.
	Coverage [ruleCount]Coverage

	HotAdmission, OtherAdmission AdmissionCount
	// HasEligiblePatient tells, by model and round index, whether some named patient was eligible.
	HasEligiblePatient [][]bool
	// MaxOrphanTime is the longest that a reservation outlived its owner.
	MaxOrphanTime time.Duration
}

type checker struct {
	workload *workload.Workload
	history  *history.History
	models   []*population.Model
	scope    Scope

	mutex           sync.Mutex // guards the fields below while checks run in parallel
	result          Result
	violationCounts map[CheckID]int
	// accountsResult merges the results of the blocks of accounts.
	accountsResult Result
	// pooledNoise is every client's noise, in units of its own σ.
	pooledNoise squareSum
}

func newChecker(definition *workload.Workload, record *history.History, models []*population.Model, scope Scope) *checker {
	return &checker{workload: definition, history: record, models: models, scope: scope, violationCounts: map[CheckID]int{}}
}

// Scope selects the checks of one part of a history, so that several machines can check it together.
type Scope struct {
	// HasRun selects the checks of the run itself and of each transaction's outcome.
	HasRun bool
	// ModelIndexes selects the checks that concern one model alone.
	ModelIndexes []int
	// The accounts from BeginPosition up to EndPosition are checked. The history's sets, reads and
	// final balances must cover exactly those.
	BeginPosition, EndPosition uint32
	// AreRevealsUnobserved omits the rules that need the tap.
	AreRevealsUnobserved bool
}

// Check runs every check.
func Check(definition *workload.Workload, record *history.History) Result {
	scope := Scope{HasRun: true, EndPosition: uint32(definition.PatientCount)}
	for index := range definition.ListModels() {
		scope.ModelIndexes = append(scope.ModelIndexes, index)
	}
	return CheckScope(definition, record, scope)
}

// CheckScope runs the checks of scope.
func CheckScope(definition *workload.Workload, record *history.History, scope Scope) Result {
	checker := newChecker(definition, record, population.ListModels(definition), scope)
	if err := checker.validateShape(); err != nil {
		checker.addViolation(CheckRun, "the history does not fit the workload: %v", err)
		return checker.result
	}

	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	startCheck := func(check func()) { group.Go(func() error { check(); return nil }) }
	if scope.HasRun {
		startCheck(checker.checkRun)
		startCheck(checker.checkTransactions)
	}
	startCheck(checker.checkNoiseIndependence)
	if scope.BeginPosition < scope.EndPosition {
		checker.startAccountChecks(startCheck)
	}
	for _, index := range scope.ModelIndexes {
		startCheck(func() {
			modelChecker := modelChecker{checker, checker.models[index], &record.Models[index]}
			modelChecker.checkAttempts()
			modelChecker.checkVersions()
			if !scope.AreRevealsUnobserved {
				modelChecker.checkReveals()
			}
			modelChecker.checkSums()
		})
	}
	_ = group.Wait() // No check returns an error.
	if noise := checker.pooledNoise; !noise.hasUnitVariance() {
		checker.addViolation(CheckCharge, "the pooled noise has %.4f times the assigned variance, over %.0f samples",
			noise.getVariance(), noise.sampleCount)
	}
	checker.result.AddResult(checker.accountsResult)
	return checker.result
}

func compareViolations(a, b Violation) int {
	return cmp.Or(cmp.Compare(a.Check, b.Check), cmp.Compare(a.Message, b.Message))
}

// AddResult merges the result of a disjoint scope into result.
func (result *Result) AddResult(other Result) {
	violations := slices.SortedFunc(slices.Values(slices.Concat(result.Violations, other.Violations)), compareViolations)
	counts := map[CheckID]int{}
	result.Violations = slices.DeleteFunc(violations, func(violation Violation) bool {
		counts[violation.Check]++
		return counts[violation.Check] > maxViolationsPerCheck
	})
	result.ViolationCount += other.ViolationCount
	result.MaxOrphanTime = max(result.MaxOrphanTime, other.MaxOrphanTime)
	for rule, coverage := range other.Coverage {
		result.Coverage[rule].addCoverage(coverage)
	}
	result.HotAdmission.addCount(other.HotAdmission)
	result.OtherAdmission.addCount(other.OtherAdmission)
	if result.HasEligiblePatient == nil {
		result.HasEligiblePatient = other.HasEligiblePatient
	}
	for modelIndex, rounds := range other.HasEligiblePatient {
		for roundIndex, hasEligiblePatient := range rounds {
			result.HasEligiblePatient[modelIndex][roundIndex] = result.HasEligiblePatient[modelIndex][roundIndex] || hasEligiblePatient
		}
	}
}

func (count *AdmissionCount) addCount(other AdmissionCount) {
	count.Eligible += other.Eligible
	count.Admitted += other.Admitted
}

func (checker *checker) addViolation(check CheckID, format string, arguments ...any) {
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	checker.result.ViolationCount++
	if checker.violationCounts[check]++; checker.violationCounts[check] <= maxViolationsPerCheck {
		checker.result.Violations = append(checker.result.Violations, Violation{check, fmt.Sprintf(format, arguments...)})
	}
}

// validateShape checks the lengths that the checks index by.
func (checker *checker) validateShape() error {
	checkLength := func(name string, length, expectedLength int) error {
		if length != expectedLength {
			return fmt.Errorf("it has %d %s, expected %d", length, name, expectedLength)
		}
		return nil
	}
	record := checker.history
	err := cmp.Or(
		checkLength("patients", len(record.Directory.PatientIndexes), checker.workload.PatientCount),
		checkLength("faults", len(record.Faults), len(checker.workload.Faults)),
		checkLength("models", len(record.Models), len(checker.models)),
	)
	for index := 0; err == nil && index < len(checker.models); index++ {
		if checker.scope.BeginPosition < checker.scope.EndPosition || slices.Contains(checker.scope.ModelIndexes, index) {
			err = checkLength(fmt.Sprintf("rounds of model %d", index), len(record.Models[index].Rounds), checker.models[index].RoundCount)
		}
	}
	return err
}

func (checker *checker) checkRun() {
	// Every run has readers, so a history without any read has lost at least one.
	readCount := len(checker.history.Reads)
	checker.addCoverage(RuleBudgetRead, Coverage{readCount, max(len(checker.history.FailedReadTimes), 1-readCount)})
	for _, failure := range checker.history.Failures {
		checker.addViolation(CheckRun, "%s", failure)
	}
	for index, fault := range checker.workload.Faults {
		if !checker.history.Faults[index].HasFired {
			checker.addViolation(CheckRun, "fault %d (%s %s, trigger %s) did not fire", index, fault.Action, fault.Target, fault.Trigger)
		}
	}
}

// modelChecker holds the checks that concern one model alone.
type modelChecker struct {
	*checker
	model  *population.Model
	record *history.Model
}

func (checker modelChecker) addAttemptViolation(check CheckID, id history.AttemptID, format string, arguments ...any) {
	checker.addViolation(check, "model %d, round %d, attempt %d: %s",
		checker.model.Index, id.Round, id.Attempt, fmt.Sprintf(format, arguments...))
}
