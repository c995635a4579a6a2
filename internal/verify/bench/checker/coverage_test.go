package checker

import "testing"

func TestOneUnreadFinalValueInvalidatesRun(t *testing.T) {
	for _, rule := range []Rule{RuleFinalBalance, RuleFinalOutcome} {
		if count := rule.GetMaxUncheckedCount(Coverage{CheckedCount: 1000, UncheckedCount: 1}); count != 0 {
			t.Errorf("rule %s allows %d unchecked cases, expected 0", rule, count)
		}
	}
}
