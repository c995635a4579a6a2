package policycache

import (
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/cachefile"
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
	// The removal of the directory fails if the write is still in progress.
	if err := cache.Flush(); err != nil {
		t.Fatal(err)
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

// synctest reports a deadlock if a call waits for the write.
func TestStalledWriteBlocksNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, resumed := filepath.Join(t.TempDir(), "policies"), make(chan struct{})
		cache := Open(path, nil, slog.Default())
		cache.writer.WriteFile = func(path string, record cachefile.Record) error {
			<-resumed
			return cachefile.Write(path, record)
		}
		cache.MergePolicies([]*pomonav1.Policy{{MaxAllowanceShare: 0.5}})
		synctest.Wait()
		_, changed := cache.WatchPolicies()
		cache.MergePolicies([]*pomonav1.Policy{{MaxAllowanceShare: 0.1, UpdateCount: 1}})
		<-changed
		if share := cache.GetPolicies()[0].MaxAllowanceShare; share != 0.1 {
			t.Errorf("max_allowance_share is %v during the write, expected 0.1", share)
		}
		close(resumed)
		if err := cache.Flush(); err != nil {
			t.Fatal(err)
		}
		if share := Open(path, nil, slog.Default()).GetPolicies()[0].MaxAllowanceShare; share != 0.1 {
			t.Errorf("the stored max_allowance_share is %v, expected 0.1", share)
		}
	})
}
