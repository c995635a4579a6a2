// Package fleet runs one workload from several machines against an existing cluster.
//
// Every member is started with the same options except for its index. Member 0, the coordinator,
// runs the readers and the direct transactions, so that one clock orders all reads and
// acknowledgments. Each other member is a generator, which runs the clients of some hospitals in
// some models, with those hospitals' relays. No member ever holds the whole history: each model is
// merged and checked by one generator, and so is each range of budget shards. Sums and patient sets
// are in a history.Spool, and are transferred one attempt at a time.
//
//	layout.go       which member has which hospitals, models and patients
//	exchange.go     how members read each other's results
//	coordinator.go  member 0
//	start.go        choosing time zero, and checking that the generators met it
//	generator.go    every other member
//	monitor.go      the usage of the service's processes
package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/bench/breakdown"
	"github.com/pomona-consortium/pomona/internal/verify/bench/checker"
	"github.com/pomona-consortium/pomona/internal/verify/bench/generator"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/report"
	"github.com/pomona-consortium/pomona/internal/verify/bench/subprocess"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// The items that members publish, in order, with their types.
const (
	itemPlan         = "plan"         // history.Hash of the options, once the policies exist
	itemEnrolled     = "enrolled"     // []uint32, the ledger indexes of the patients that a generator enrolled
	itemIndexes      = "indexes"      // []uint32, a copy of one enroller's itemEnrolled; the name ends with the enroller's index
	itemPrepared     = "prepared"     // time.Duration that a generator needs to connect its clients
	itemSchedule     = "schedule"     // generator.Schedule
	itemConnected    = "connected"    // time.Duration by which a generator's clients connected after time zero
	itemContributors = "contributors" // []uint32, which changes during the run
	itemFinished     = "finished"     // history.History with a generator's totals
	itemModel        = "model"        // history.EncodeModel of the publisher's record; the name ends with the model's index
	itemAccounts     = "accounts"     // history.EncodeAccounts of the recipient's patients, from the coordinator
	itemCharges      = "charges"      // history.EncodeModel of the recipient's patients in a merged model; the name ends with its index
	itemVerdict      = "verdict"      // verdict
	itemDone         = "done"         // bool, once no member needs another
	itemUsage        = "usage"        // map[string]processUsage, from a monitor
	itemMachine      = "machine"      // history.Machine, from a monitor
)

func formatItemName(prefix string, index int) string { return fmt.Sprintf("%s-%d", prefix, index) }

// verdict is the result of one generator's checks.
type verdict struct {
	Result    checker.Result
	Rounds    []report.Round
	Timelines []breakdown.Timeline
}

// Options configure one member.
type Options struct {
	// Workload's faults are injected by the caller, each at its at_s.
	Workload        *workload.Workload
	Deployment      *identity.Deployment
	LedgerAddresses []string
	// MemberAddresses has the host:port of the coordinator, and then of each generator.
	MemberAddresses []string
	MemberIndex     int
	// ListenAddress is this member's element of MemberAddresses by default.
	ListenAddress      string
	HospitalGroupCount int
	// MonitorAddresses has a host:port of RunMonitor for each machine of the service.
	MonitorAddresses []string
	// StartDelay is added to the estimated time from creating the studies until time zero.
	StartDelay time.Duration
	// RelayBinaryPath is the pomona executable, or empty for a run without relays.
	RelayBinaryPath string
	// RelayDirectory receives the relays' keys and logs.
	RelayDirectory string
	// Clients must be the same for all members.
	Clients generator.ClientOptions
	Logger  *slog.Logger
}

// member is the state that the coordinator and a generator have in common.
type member struct {
	Options
	layout   *layout
	exchange *exchange
	load     *generator.Generator
	// spool has the sums and sets that this member records, merges or replays.
	spool *history.Spool
}

// Run takes part in a run until its end. It returns the report at the coordinator, and otherwise nil.
func Run(ctx context.Context, options Options) (_ *report.Report, err error) {
	if err := options.validateFields(); err != nil {
		return nil, err
	}
	local := &member{Options: options}
	if local.layout, err = newLayout(options.Workload, len(options.MemberAddresses)-1, options.HospitalGroupCount); err != nil {
		return nil, err
	}
	if local.spool, err = history.OpenSpool("", options.Logger); err != nil {
		return nil, err
	}
	defer local.spool.Close()
	if local.exchange, err = openExchange(
		options.Deployment,
		cmp.Or(options.ListenAddress, options.MemberAddresses[options.MemberIndex]),
		options.MemberIndex,
	); err != nil {
		return nil, err
	}
	defer func() { local.exchange.closeExchange(err) }()
	if options.MemberIndex == 0 {
		return local.runCoordinator(ctx)
	}
	return nil, local.runGenerator(ctx)
}

func (options *Options) validateFields() error {
	if options.MemberIndex < 0 || options.MemberIndex >= len(options.MemberAddresses) {
		return fmt.Errorf("member index is %d, expected 0 to %d", options.MemberIndex, len(options.MemberAddresses)-1)
	}
	if count := len(options.Deployment.GetManifest().Hospitals); count < options.Workload.HospitalCount {
		return fmt.Errorf(
			"the deployment has %d hospitals, expected at least the workload's hospital_count %d",
			count,
			options.Workload.HospitalCount,
		)
	}
	for index, fault := range options.Workload.Faults {
		if fault.Trigger != workload.TriggerTime {
			return fmt.Errorf(
				"faults[%d] has trigger %s, expected %s for a fault that is injected from outside",
				index,
				fault.Trigger,
				workload.TriggerTime,
			)
		}
	}
	return nil
}

// hashPlan covers the options that must be the same for all members.
func (options *Options) hashPlan() history.Hash {
	plan := []any{
		options.Workload, options.MemberAddresses, options.HospitalGroupCount, options.RelayBinaryPath != "", options.Clients,
	}
	text, _ := json.Marshal(plan) // A parsed workload has a JSON form.
	return sha256.Sum256(text)
}

func (local *member) openLoad(share *generator.Share, listRelayAddresses func(identity.Principal) []string) (err error) {
	faults := history.NewFaultLog(len(local.Workload.Faults))
	for index, fault := range local.Workload.Faults {
		faults.RecordFault(index, fault.At.ToDuration(), (fault.At + fault.Duration).ToDuration())
	}
	local.load, err = generator.New(generator.Options{
		Workload:           local.Workload,
		Deployment:         local.Deployment,
		LedgerAddresses:    local.LedgerAddresses,
		ListRelayAddresses: listRelayAddresses,
		Share:              share,
		ClientOptions:      local.Clients,
		Faults:             faults,
		Spool:              local.spool,
		Logger:             local.Logger,
	})
	return err
}

// listGenerators returns the addresses of up to maxCount generators.
func (local *member) listGenerators(maxCount int) []string {
	return local.MemberAddresses[1 : 1+min(maxCount, local.layout.getGeneratorCount())]
}

// fetchLedgerIndexes returns every patient's ledger index, and publishes them for this member's
// children. Only the coordinator reads from the enrollers, so that no member's traffic grows with the
// member count. Each enroller's part is published on arrival, so the tree's levels transfer concurrently.
func (local *member) fetchLedgerIndexes(ctx context.Context) ([]uint32, error) {
	parts := make([][]uint32, local.layout.enrollerCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelIndexPartCount)
	for partIndex, enroller := range local.listGenerators(len(parts)) {
		group.Go(func() (err error) {
			partName := formatItemName(itemIndexes, partIndex)
			address, name := enroller, itemEnrolled
			if local.MemberIndex > 0 {
				address, name = local.MemberAddresses[getIndexParent(local.MemberIndex)], partName
			}
			if parts[partIndex], err = fetchItem[[]uint32](ctx, local.exchange, address, name); err == nil {
				local.exchange.publishValue(partName, parts[partIndex])
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(parts...), err
}

func (local *member) prepareCohorts(ctx context.Context) error {
	ledgerIndexes, err := local.fetchLedgerIndexes(ctx)
	if err != nil {
		return err
	}
	local.Logger.Info("enrolled", "patients", local.Workload.PatientCount)
	return local.load.PrepareCohorts(ctx, ledgerIndexes)
}

// runWorkload calls atStart at time zero, and returns this process's CPU time from then on.
func (local *member) runWorkload(ctx context.Context, atStart func()) (time.Duration, error) {
	// The first rounds' patient lists are built before time zero.
	finished := make(chan error, 1)
	go func() { finished <- local.load.RunWorkload(ctx) }()
	_ = transport.Sleep(ctx, time.Until(local.load.GetStartTime())) // RunWorkload returns ctx's error.
	cpuTime := subprocess.ReadOwnCPUTime()
	atStart()
	err := <-finished
	return subprocess.ReadOwnCPUTime() - cpuTime, err
}

// publishModels gives this member's record of each model to the generator that checks it.
func (local *member) publishModels(record *history.History) {
	for index, model := range record.Models {
		local.exchange.publishStream(formatItemName(itemModel, index), func(encoder *gob.Encoder, _ int) error {
			return history.EncodeModel(encoder, model)
		})
	}
}

// getCheckedShards returns the shards whose accounts a member checks, and their positions.
func (local *member) getCheckedShards(memberIndex int) (beginShard, endShard int, scope checker.Scope) {
	offsets := local.load.GetEnrollment().ShardOffsets
	beginShard, endShard = local.layout.splitRange(len(offsets)-1, len(offsets)-1, memberIndex)
	return beginShard, endShard, checker.Scope{BeginPosition: offsets[beginShard], EndPosition: offsets[endShard]}
}
