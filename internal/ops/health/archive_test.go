package health

import (
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

func TestArchiveIsIncompleteBeforeClusterVersionFour(t *testing.T) {
	report := NewReport(&pomonav1.GetStatusResponse{
		Ready: true, ClusterVersion: clusterversion.Third,
		Nodes: []*pomonav1.NodeStatus{{Id: 1, Reachable: true, Version: clusterversion.Current}, {Id: 2}},
	})
	if warnings := strings.Join(report.Warnings, "\n"); report.Archive.IsComplete || !strings.Contains(warnings, "The archive is incomplete") {
		t.Errorf("IsComplete is %t with the warnings %q, expected an incomplete archive", report.Archive.IsComplete, warnings)
	}
}
