package checker

// Rule is a part of a check that needs a read of the service. If that read fails, the case counts as
// unchecked: it has neither passed nor is it a violation.
type Rule int

// The rules, with the evidence that each one needs.
const (
	// RuleFinalOutcome needs a study's attempts and versions, read again at the end (checks 1 and 2).
	RuleFinalOutcome Rule = iota
	// RuleReleaseAfterCommit needs the round's outcome within 2 s of its version (check 2).
	RuleReleaseAfterCommit
	// RuleRoundCharge needs the survivors before the version is deleted (check 3).
	RuleRoundCharge
	// RuleDuplicateUpload needs an answer to the repeated upload before the attempt's last upload (checks 3 and 7).
	RuleDuplicateUpload
	// RuleReservationEnd needs a decided outcome within the 60 s limit, or an undecided one at about that time or later (check 4).
	RuleReservationEnd
	// RuleFinalBalance needs the balance at the end (checks 1 and 4).
	RuleFinalBalance
	// RuleExactBalance needs the survivors of all of the patient's rounds (checks 1, 3 and 4).
	RuleExactBalance
	// RuleBudgetRead needs a successful read (check 5).
	RuleBudgetRead
	// RuleRevealAfterCommit needs the commit within 250 ms of the trustee's reply (check 6).
	RuleRevealAfterCommit
	// RuleSumHash needs the version's metadata, and RuleWeights its file (check 7). A version that is missing within
	// its retention violates check 2.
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
