package policycache

import (
	"log/slog"
	"path/filepath"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

func TestPolicyWithoutCeilingLimitsOnlyNewStudies(t *testing.T) {
	cache := Open(filepath.Join(t.TempDir(), "policies"), nil, slog.Default())
	policy := cache.MergePolicies([]*pomonav1.Policy{{Name: "standard"}})[0]
	spec := &studyspec.Spec{StudySpec: &pomonav1.StudySpec{MaxAllowanceShare: 0.9}}
	newShare, existingShare := spec.ComputeAllowedShare(policy, nil), spec.ComputeAllowedShare(policy, &pomonav1.Study{})
	if newShare != 0.25 || existingShare != 0.9 {
		t.Errorf("a new study may spend %v and an existing one %v, expected 0.25 and 0.9", newShare, existingShare)
	}
}

func TestMergePoliciesKeepsTheLatestCeiling(t *testing.T) {
	path := filepath.Join(t.TempDir(), "policies")
	cache := Open(path, nil, slog.Default())
	created := []*pomonav1.Policy{{MaxAllowanceShare: 0.5}}
	cache.MergePolicies(created)
	cache.MergePolicies([]*pomonav1.Policy{{MaxAllowanceShare: 0.1, UpdateCount: 1}})
	cache.MergePolicies(created)
	if err := cache.Flush(); err != nil {
		t.Fatal(err)
	}
	if share := Open(path, nil, slog.Default()).GetPolicies()[0].MaxAllowanceShare; share != 0.1 {
		t.Errorf("max_allowance_share is %v, expected 0.1", share)
	}
}
