package checker

// Rule is a part of a check that needs a read of the service. If that read fails, the case counts as
// unchecked: it has neither passed nor is it a violation.
type Rule int

// The rules. docs/contributor/benchmarks.md lists the evidence that each one needs.
const (
	RuleFinalOutcome Rule = iota
	RuleReleaseAfterCommit
	RuleRoundCharge
	RuleDuplicateUpload
	RuleReservationEnd
	RuleFinalBalance
	RuleExactBalance
	RuleBudgetRead
	RuleRevealAfterCommit
	RuleSumHash
	RuleWeights
	ruleCount
)

var ruleNames = [ruleCount]string{
	RuleFinalOutcome:       "final_outcome",
	RuleReleaseAfterCommit: "release_after_commit",
	RuleRoundCharge:        "round_charge",
	RuleDuplicateUpload:    "duplicate_upload",
	RuleReservationEnd:     "reservation_end",
	RuleFinalBalance:       "final_balance",
	RuleExactBalance:       "exact_balance",
	RuleBudgetRead:         "budget_read",
	RuleRevealAfterCommit:  "reveal_after_commit",
	RuleSumHash:            "sum_hash",
	RuleWeights:            "weights",
}

// String returns the rule's key in the report's unchecked_counts.
func (rule Rule) String() string { return ruleNames[rule] }

// GetMaxUncheckedCount returns the number of unchecked cases above which a run is invalid.
func (rule Rule) GetMaxUncheckedCount(coverage Coverage) int {
	if rule == RuleReservationEnd || rule == RuleFinalOutcome || rule == RuleFinalBalance {
		// These cases are no random sample. Each is a reservation that was not seen to end in time, or state
		// that is unreadable after all faults have ended, and so may be lost.
		return 0
	}
	return (coverage.CheckedCount + coverage.UncheckedCount) / 2
}

// Coverage counts the cases of one rule.
type Coverage struct{ CheckedCount, UncheckedCount int }

func (coverage *Coverage) addCoverage(other Coverage) {
	coverage.CheckedCount += other.CheckedCount
	coverage.UncheckedCount += other.UncheckedCount
}

func (checker *checker) addCoverage(rule Rule, coverage Coverage) {
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	checker.result.Coverage[rule].addCoverage(coverage)
}

// countCase counts one case of rule, and returns hasEvidence.
func (checker *checker) countCase(rule Rule, hasEvidence bool) bool {
	if hasEvidence {
		checker.addCoverage(rule, Coverage{CheckedCount: 1})
	} else {
		checker.addCoverage(rule, Coverage{UncheckedCount: 1})
	}
	return hasEvidence
}
