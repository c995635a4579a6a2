package fault

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestProxyIsUsedOnlyWhereAFaultNeedsIt(t *testing.T) {
	for _, testCase := range []struct {
		kind     workload.TargetKind
		action   workload.Action
		trigger  workload.Trigger
		expected string
	}{
		{workload.TargetLedgerLeader, workload.ActionKill, workload.TriggerAfterCommit, ""},
		{workload.TargetLedgerLeader, workload.ActionPause, workload.TriggerAfterUnmask, "aggregator"},
		{workload.TargetDecisionGroup, workload.ActionPartition, workload.TriggerTime, "ledger aggregator trustee operator hospital-0 hospital-1"},
		{workload.TargetAggregator, workload.ActionSlow, workload.TriggerTime, "aggregator hospital-0 hospital-1"},
		{workload.TargetTrustee, workload.ActionPartition, workload.TriggerTime, "aggregator trustee"},
		{workload.TargetHospital, workload.ActionKill, workload.TriggerTime, "hospital-1"},
	} {
		definition := loadWorkload(t, "smoke")
		definition.Faults = []workload.Fault{
			{Target: workload.Target{Kind: testCase.kind, Index: 1}, Action: testCase.action, Trigger: testCase.trigger},
		}
		injector := NewInjector(definition, slog.Default())
		var sources []string
		for _, role := range []identity.Role{identity.RoleLedger, identity.RoleAggregator, identity.RoleTrustee, identity.RoleOperator} {
			if injector.GetProxyURL(identity.Principal{Role: role, Name: "name"}) != nil {
				sources = append(sources, string(role))
			}
		}
		for hospitalIndex := range 2 {
			if hospital := identity.FormatHospitalName(
				hospitalIndex,
			); injector.GetProxyURL(
				identity.Principal{Role: identity.RoleClient, Hospital: hospital},
			) != nil {
				sources = append(sources, hospital)
			}
		}
		injector.Close()
		if actual := strings.Join(sources, " "); actual != testCase.expected {
			t.Errorf("fault %+v: the proxy serves %q, expected %q", definition.Faults[0], actual, testCase.expected)
		}
	}
}

func TestWaitForLogLineMatchesWholeFieldsOfOneLine(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for log, expected := range map[string]error{
		"study=model-2 round=1 stage=unmask\n":  nil,
		"study=model-21 round=1 stage=unmask\n": context.Canceled,
		"study=model-2\nstage=unmask\n":         context.Canceled,
		"stage=unmask study=model-2":            context.Canceled,
	} {
		if err := waitForLogLine(ctx, strings.NewReader(log), "stage=unmask", "study=model-2"); !errors.Is(err, expected) {
			t.Errorf("log %q: error is %v, expected %v", log, err, expected)
		}
	}
}

func TestOnlyARebootDiscardsBootRecords(t *testing.T) {
	injector := NewInjector(loadWorkload(t, "smoke"), slog.Default())
	defer injector.Close()
	testutil.RequireNoError(t, injector.KeepBootRecords(t.TempDir()))
	process := &localcluster.Process{Name: "ledger-1", Principal: identity.Principal{Role: identity.RoleLedger, Name: "1"}}
	directory := injector.ConfigureProcess(process).SameBootDirectory
	testutil.RequireNoError(t, os.Mkdir(directory, directoryMode))
	for _, action := range []workload.Action{workload.ActionKill, workload.ActionReboot} {
		testutil.RequireNoError(t, injector.replaceDisk(&injection{Fault: workload.Fault{Action: action}}, injector.nodes[0]))
		if _, err := os.Stat(directory); (err == nil) != (action == workload.ActionKill) {
			t.Errorf("after %s, the error for same_boot_directory is %v, expected one only after a reboot", action, err)
		}
	}
}
