package allowance

import (
	"fmt"
	"math/big"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
)

const (
	grantQueued   = pomonav1.GrantState_GRANT_STATE_QUEUED
	grantActive   = pomonav1.GrantState_GRANT_STATE_ACTIVE
	grantReturned = pomonav1.GrantState_GRANT_STATE_RETURNED
)

// checker replays the audit log of a ledger that has one policy, no personal project and no change of a grant's size. It
// keeps running sums, whereas the catalog derives its own.
type checker struct {
	capacityUnits uint64
	violations    []string

	changeCount uint64
	// limitUnits and usedUnits are by project. The second has the open grants and the spend of the returned ones.
	limitUnits, usedUnits map[string]uint64
	grants                map[uint64]*pomonav1.Grant
	// chargedUnits is by study: the costs of its commits, and of the rounds that a restore skipped.
	chargedUnits map[string]uint64
	// unlockPerYear has not changed since unlockTimeMs. pooledUnits has left the pool since then, and has not returned.
	unlockPerYear float64
	unlockTimeMs  int64
	pooledUnits   uint64
}

func newChecker(capacityUnits uint64) *checker {
	return &checker{
		capacityUnits: capacityUnits, limitUnits: map[string]uint64{}, usedUnits: map[string]uint64{},
		grants: map[uint64]*pomonav1.Grant{}, chargedUnits: map[string]uint64{},
	}
}

func (checker *checker) report(format string, arguments ...any) {
	checker.violations = append(checker.violations, fmt.Sprintf(format, arguments...))
}

func getFirst(units []uint64) uint64 { return append(units, 0)[0] }

func (checker *checker) addOutcome(outcome *pomonav1.Outcome) {
	if outcome.GetState() == pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED || restorerecord.IsRoundSkip(outcome) {
		checker.chargedUnits[outcome.GetAttempt().GetStudy()] += getFirst(outcome.CostUnits)
	}
	if change := new(pomonav1.ProjectChange); restorerecord.IsProjectChange(outcome) {
		if err := protojson.Unmarshal([]byte(outcome.Detail), change); err != nil {
			checker.report("change %q is malformed: %v", outcome.Detail, err)
		}
		checker.addChange(change)
	}
}

func (checker *checker) addChange(change *pomonav1.ProjectChange) {
	if checker.changeCount++; change.Number != checker.changeCount || change.IsAdoption {
		checker.report("change {%v} is an adoption, or lacks the number %d", change, checker.changeCount)
	}
	name := change.GetGrant().GetProject()
	switch value := change.Value.(type) {
	case *pomonav1.ProjectChange_Project:
		limit, _ := new(big.Rat).SetString(strconv.FormatFloat(value.Project.Share, 'f', -1, 64))
		limit.Mul(limit, new(big.Rat).SetUint64(checker.capacityUnits))
		name = value.Project.Name
		checker.limitUnits[name] = new(big.Int).Quo(limit.Num(), limit.Denom()).Uint64() + 1
	case *pomonav1.ProjectChange_Policy:
		checker.unlockPerYear, checker.unlockTimeMs = value.Policy.UnlockPerYear, change.TimeUnixMs
	case *pomonav1.ProjectChange_Grant:
		checker.addGrant(value.Grant, change.TimeUnixMs)
	}
	if checker.usedUnits[name] > checker.limitUnits[name] {
		checker.report("after change %d, project %q exceeds its share: %d of %d units", change.Number, name, checker.usedUnits[name], checker.limitUnits[name])
	}
}

func (checker *checker) addGrant(grant *pomonav1.Grant, timeMs int64) {
	earlier, units, spentUnits := checker.grants[grant.Id], getFirst(grant.Units), getFirst(grant.SpentUnits)
	if grant.State <= earlier.GetState() || earlier == nil && grant.State == grantReturned || earlier != nil && getFirst(earlier.Units) != units {
		checker.report("grant {%v} cannot follow {%v}", grant, earlier)
	}
	if checker.grants[grant.Id] = grant; earlier == nil {
		checker.usedUnits[grant.Project] += units
	}
	switch grant.State {
	case grantActive:
		const msPerYear = 31_557_600_000
		unlockedUnits := checker.unlockPerYear * float64(checker.capacityUnits) * float64(timeMs-checker.unlockTimeMs) / msPerYear
		if checker.pooledUnits += units; checker.unlockPerYear > 0 && float64(checker.pooledUnits) > unlockedUnits*(1+1e-12) {
			checker.report("grant {%v} starts before the pool has unlocked it", grant)
		}
	case grantReturned:
		if spentUnits > units || earlier.GetState() == grantQueued && spentUnits > 0 {
			checker.report("grant {%v} has spent more than it was allowed", grant)
		}
		if checker.usedUnits[grant.Project] -= units - spentUnits; earlier.GetState() == grantActive {
			checker.pooledUnits -= units - spentUnits
		}
	}
}

// finish requires that every study has ended, and that its rounds allowed no dropout.
func (checker *checker) finish() {
	spentUnits := map[string]uint64{}
	for _, grant := range checker.grants {
		if spentUnits[grant.Study] += getFirst(grant.SpentUnits); grant.State != grantReturned {
			checker.report("grant {%v} never returned", grant)
		}
		checker.chargedUnits[grant.Study] += 0
	}
	for study, chargedUnits := range checker.chargedUnits {
		// A restore can fail or skip a round that was not charged, so the 5% are of a little more than chargedUnits.
		if spent := spentUnits[study]; spent < chargedUnits || spent > chargedUnits+chargedUnits/18 {
			checker.report("study %q has charged %d units, and its project has paid %d", study, chargedUnits, spent)
		}
	}
}

func TestCheckerFindsViolations(t *testing.T) {
	const (
		project  = `"project": {"name": "p", "share": 0.5}`
		pool     = `"policy": {"unlock_per_year": 1}`
		started  = `"grant": {"id": 1, "study": "a", "project": "p", "state": 2, "units": [300]}`
		returned = `"grant": {"id": 1, "study": "a", "project": "p", "state": 3, "units": [300], "spent_units": [100]}`
	)
	second := strings.Replace(started, `"id": 1`, `"id": 2`, 1)
	for _, testCase := range []struct {
		changes      []string
		chargedUnits uint64
		expectedText string
	}{
		{[]string{project, started, returned}, 100, ""},
		{[]string{project, started, second}, 0, "exceeds its share"},
		{[]string{project, started, returned, returned}, 100, "cannot follow"},
		{[]string{project, started, returned, started}, 100, "cannot follow"},
		{[]string{project, started}, 0, "never returned"},
		{[]string{project, started, returned}, 101, "has paid 100"},
		{[]string{project, started, returned}, 50, "has paid 100"},
		{[]string{project, pool, started, returned}, 100, "before the pool"},
		{[]string{project, started + `, "is_adoption": true`, returned}, 100, "adoption"},
	} {
		checker := newChecker(1000)
		for index, change := range testCase.changes {
			checker.addOutcome(restorerecord.NewProjectChange(fmt.Sprintf(`{"number": %d, %s}`, index+1, change)))
		}
		checker.addOutcome(&pomonav1.Outcome{
			Subject: &pomonav1.Outcome_Attempt{Attempt: &pomonav1.AttemptID{Study: "a"}},
			State:   pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED, CostUnits: []uint64{testCase.chargedUnits},
		})
		checker.finish()
		if text := strings.Join(checker.violations, "; "); !strings.Contains(text, testCase.expectedText) || testCase.expectedText == "" && text != "" {
			t.Errorf("changes %q have violations %q, expected %q", testCase.changes, text, testCase.expectedText)
		}
	}
}
