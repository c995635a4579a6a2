package health

import (
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func TestWarningNamesShedWorkAndItsResource(t *testing.T) {
	const disk = pomonav1.Resource_RESOURCE_DISK
	report := NewReport(&pomonav1.GetStatusResponse{Nodes: []*pomonav1.NodeStatus{{Id: 2, ShedWork: []*pomonav1.ShedWork{
		{Method: "ReserveBudget", Tenant: "hospital-1", Resource: disk, RefusalCount: 40},
		{Method: "OpenAttempt", Tenant: "first", Resource: disk, RefusalCount: 2},
		{Method: "OpenAttempt", Tenant: "second", Resource: disk, RefusalCount: 1},
	}}}})
	expected := "Ledger node 2 is overloaded (bottleneck: disk), " +
		"and has shed 3 rounds of 2 studies, 40 ReserveBudget calls of hospital-1."
	if !slices.Contains(report.Warnings, expected) {
		t.Errorf("warnings are %q, expected %q", report.Warnings, expected)
	}
}
