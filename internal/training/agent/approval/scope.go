package approval

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/bundle"
	"github.com/pomona-consortium/pomona/internal/study/studyplan"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// Date is a day in UTC, as "2030-12-31". The empty Date never passes.
type Date string

// HasPassed reports whether now is after the whole day.
func (date Date) HasPassed(now time.Time) bool {
	return date != "" && string(date) < now.UTC().Format(time.DateOnly)
}

// Scope is what a study does with a hospital's records, apart from its cost.
type Scope struct {
	Project string `json:"project"`
	// Bundle is zero for statistics, which run no researcher's code.
	Bundle bundle.Digest `json:"bundle,omitzero"`
	Table  string        `json:"table"`
	// Columns ascend, in lower case.
	Columns []string `json:"columns"`
}

// Candidate is a study as a standing approval sees it.
type Candidate struct {
	Scope
	Admission
	RoundCount uint64
}

// NewCandidate derives everything but the project from the specification, which the hash covers. It fails for a study whose
// program the hospital starts itself, because nothing identifies that program.
func NewCandidate(spec *studyspec.Spec, project string, policies []*pomonav1.Policy) (Candidate, error) {
	candidate := Candidate{
		Scope:     Scope{Project: project, Table: spec.GetData().GetTable(), Columns: spec.GetData().GetColumns()},
		Admission: Admission{Study: spec.GetName(), Hash: spec.Hash, SharesByPolicy: map[string]float64{}}, RoundCount: spec.GetRoundCount(),
	}
	if copy(candidate.Bundle[:], spec.GetCode().GetBundleSha256()); candidate.Bundle == (bundle.Digest{}) && !spec.IsStatistics() {
		return Candidate{}, errors.New("the study has no bundle")
	}
	for _, policy := range policies {
		_, cost, err := studyplan.ListRounds(spec).ComputeCost(int(policy.GetOrder()))
		described, describeErr := studyplan.DescribeCost(cost, policy)
		if err := cmp.Or(err, describeErr); err != nil {
			return Candidate{}, fmt.Errorf("policy %q: %w", policy.GetName(), err)
		}
		if described.AllowanceShare > 0 {
			candidate.SharesByPolicy[policy.GetName()] = described.AllowanceShare
		}
	}
	if len(candidate.SharesByPolicy) == 0 {
		return Candidate{}, errors.New("no policy has an allowance, so the study's share is unknown")
	}
	return candidate, nil
}

// checkCovers returns the first way in which other exceeds scope.
func (scope Scope) checkCovers(other Scope) error {
	switch {
	case other.Project != scope.Project:
		return fmt.Errorf("its project is %q, expected %q", other.Project, scope.Project)
	case other.Bundle != scope.Bundle:
		return fmt.Errorf("it runs %s, expected %s", other.DescribeCode(), scope.DescribeCode())
	case other.Table != scope.Table:
		return fmt.Errorf("its table is %q, expected %q", other.Table, scope.Table)
	}
	for _, column := range other.Columns {
		if !slices.Contains(scope.Columns, column) {
			return fmt.Errorf("it reads the column %q, expected only %s", column, strings.Join(scope.Columns, ", "))
		}
	}
	return nil
}

// DescribeCode returns "statistics", or the start of the bundle's digest.
func (scope Scope) DescribeCode() string {
	if scope.Bundle == (bundle.Digest{}) {
		return "statistics"
	}
	return fmt.Sprintf("bundle %x", scope.Bundle[:8])
}

// NormalizeColumns returns names in the form of Scope.Columns.
func NormalizeColumns(names []string) (columns []string) {
	for _, name := range names {
		columns = append(columns, strings.ToLower(strings.TrimSpace(name)))
	}
	slices.Sort(columns)
	return slices.Compact(columns)
}
