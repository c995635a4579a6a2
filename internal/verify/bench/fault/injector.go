// Package fault injects a workload's faults into a local cluster: signals and data directories of
// real processes, a proxy on their sockets, and a delay on their fsync calls. It needs no privileges,
// and the service has no code for it. The same proxy adds the round trip between the workload's sites.
//
// The caller's duties, in order:
//
//  1. Call [RunWrapperIfRequested] at the start of main.
//  2. Call [Injector.ConfigureArchive], pass [Injector.ConfigureProcess] to localcluster.Open, and give each client its proxy URL.
//  3. Call [Injector.Start] at the end of setup.
//  4. Call [Injector.ReachPoint] at each point of each round.
//  5. Call [Injector.Finish] when the work has ended, and [Injector.Close] after the cluster's.
package fault

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/bench/fault/proxy"
	"github.com/pomona-consortium/pomona/internal/verify/bench/fault/slowsync"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

const (
	// SlowDelay is what action slow adds to each message and each fsync.
	SlowDelay = 400 * time.Millisecond
	// oldDiskAge is the age of the copy that action old_disk restores.
	oldDiskAge = 60 * time.Second
	// FlapInterval is how long action flap holds the traffic, and then how long it delivers it. It exceeds an election timeout.
	FlapInterval = 3 * time.Second
)

// RunWrapperIfRequested does not return if an Injector started this process, to wrap a ledger node or as a subprocess.
func RunWrapperIfRequested() {
	slowsync.RunWrapperIfRequested()
	proxy.ServeIfRequested()
}

// Environment is what an Injector needs to know once setup has ended.
type Environment struct {
	Cluster *localcluster.Cluster
	// StartTime is time 0 of the workload.
	StartTime time.Time
	// FindShard returns the budget shard of the workload's patient at patientIndex.
	FindShard    func(patientIndex int) int
	GetStudyName func(modelIndex int) string
	// Log receives each fault's interval.
	Log *history.FaultLog
}

// Injector runs the faults of one workload. It is safe for concurrent use.
type Injector struct {
	definition *workload.Workload
	logger     *slog.Logger
	proxy      *proxy.Process
	injections []*injection
	// buckets are the proxy's names for the archive's locations. It is empty without sites.
	buckets []string
	// bootDirectory contains each ledger node's same_boot_directory. It is empty unless KeepBootRecords was called.
	bootDirectory string

	// Start sets the fields below, and then closes started.
	started     chan struct{}
	environment Environment
	ledger      *ledgerclient.Client
	ctx         context.Context
	cancel      context.CancelFunc

	// tasks counts the timers and the faults in effect.
	tasks sync.WaitGroup

	mutex    sync.Mutex // guards the fields below
	nodes    []*node
	failures []error
}

// NewInjector returns an injector for definition's faults. The caller must call Close.
func NewInjector(definition *workload.Workload, logger *slog.Logger) *Injector {
	injector := &Injector{definition: definition, logger: logger, injections: listInjections(definition), started: make(chan struct{})}
	injector.proxy = proxy.NewProcess(definition.Sites.GetOneWayDelay(), injector.recordFailure)
	injector.placeClients()
	return injector
}

// KeepBootRecords gives each ledger node a same_boot_directory in parentDirectory, which must be on tmpfs. Only action
// reboot empties it. The call must precede ConfigureProcess.
func (injector *Injector) KeepBootRecords(parentDirectory string) (err error) {
	injector.bootDirectory, err = os.MkdirTemp(parentDirectory, "pomona-bench-")
	return err
}

// isProxyNeeded reports whether the sites or some fault act on connections that principal dials. All other
// connections stay direct, and cost nothing.
func (injector *Injector) isProxyNeeded(principal identity.Principal) bool {
	role := principal.Role
	isAtHospital := role.IsHospitalRole() && role != identity.RoleTrustee
	return injector.definition.Sites != nil || slices.ContainsFunc(injector.definition.Faults, func(fault workload.Fault) bool {
		switch {
		case fault.Trigger == workload.TriggerAfterUnmask && role == identity.RoleAggregator:
			return true
		case fault.Target.Kind == workload.TargetHospital:
			return isAtHospital && principal.Hospital == identity.FormatHospitalName(fault.Target.Index)
		case !fault.Action.IsNetworkFault():
			return false
		case fault.Target.Kind == workload.TargetAggregator:
			return role == identity.RoleAggregator || isAtHospital
		case fault.Target.Kind == workload.TargetRelay:
			return isAtHospital && principal.Hospital == identity.FormatHospitalName(fault.Target.Index)
		case fault.Target.Kind == workload.TargetTrustee:
			return role == identity.RoleAggregator || role == identity.RoleTrustee
		default:
			return true
		}
	})
}

// getEndpoint returns the proxy's name for principal. A hospital's clients share one, and so do its relays.
func (injector *Injector) getEndpoint(principal identity.Principal) string {
	switch principal.Role {
	case identity.RoleLedger, identity.RoleAggregator, identity.RoleTrustee:
		return string(principal.Role) + "/" + principal.Name
	case identity.RoleRelay:
		return string(principal.Role) + "/" + principal.Hospital
	default:
		return cmp.Or(principal.Hospital, injector.getOperatorEndpoint(parseClientIndex(principal.Name)))
	}
}

// GetProxyURL returns the proxy that principal must dial through, or nil if it needs none. Start
// reports any failure.
func (injector *Injector) GetProxyURL(principal identity.Principal) *url.URL {
	if !injector.isProxyNeeded(principal) {
		return nil
	}
	proxyURL, err := injector.proxy.AddSource(injector.getEndpoint(principal))
	injector.recordFailure(err)
	return proxyURL
}

// AddStandIn registers a server that answers for process at address, such as a trustee's tap. The
// process's network faults then apply to that address too.
func (injector *Injector) AddStandIn(process *localcluster.Process, address string) {
	injector.recordFailure(injector.proxy.AddDestination(injector.getEndpoint(process.Principal), address))
}

// ConfigureProcess returns the proxy and the wrapper that the faults need for process. Start reports
// any failure.
func (injector *Injector) ConfigureProcess(process *localcluster.Process) (options localcluster.ProcessOptions) {
	added := &node{Process: process, endpoint: injector.getEndpoint(process.Principal)}
	injector.recordFailure(injector.proxy.PlaceEndpoint(added.endpoint, process.Zone))
	injector.recordFailure(injector.proxy.AddDestination(added.endpoint, process.Address))
	if proxyURL := injector.GetProxyURL(process.Principal); proxyURL != nil {
		options.ProxyURL = proxyURL.String()
		if process.Principal.Role == identity.RoleLedger && len(injector.buckets) > 0 {
			options.Environment = append(options.Environment, listBucketVariables(proxyURL)...)
		}
	}
	if process.Principal.Role == identity.RoleLedger && injector.bootDirectory != "" {
		added.bootDirectory = filepath.Join(injector.bootDirectory, process.Name)
		options.SameBootDirectory = added.bootDirectory
	}
	// Only a ledger node calls fsync.
	if process.Principal.Role == identity.RoleLedger && slices.ContainsFunc(injector.definition.Faults, func(fault workload.Fault) bool {
		return fault.Action == workload.ActionSlow && isLedgerTarget(fault.Target)
	}) {
		supervisor, err := slowsync.NewSupervisor()
		if injector.recordFailure(err); err == nil {
			added.syncSupervisor, options.Wrapper = supervisor, supervisor.Wrapper
		}
	}
	injector.mutex.Lock()
	defer injector.mutex.Unlock()
	injector.nodes = append(injector.nodes, added)
	return options
}

// Start arms every fault. When ctx ends, the faults in effect end early.
func (injector *Injector) Start(ctx context.Context, environment Environment) error {
	operator, err := environment.Cluster.Deployment.IssueIdentity(localcluster.AdminPrincipal)
	if err != nil {
		return err
	}
	dialer := transport.NewDialer(operator, injector.GetProxyURL(localcluster.AdminPrincipal))
	if err := injector.joinFailures(); err != nil {
		return err
	}
	injector.environment, injector.ledger = environment, ledgerclient.New(dialer, environment.Cluster.ListLedgerAddresses())
	injector.ctx, injector.cancel = context.WithCancel(ctx)
	for _, injection := range injector.injections {
		injector.tasks.Go(func() { injector.runTimers(injection) })
	}
	close(injector.started)
	return nil
}

// Finish disarms the faults that wait for a round, and waits until all others have ended. It
// returns an error for each action that failed, and if a subprocess has exited; Environment.Log tells
// which faults fired.
func (injector *Injector) Finish() error {
	for _, injection := range injector.injections {
		injection.disarm()
	}
	injector.tasks.Wait()
	_, subprocessErr := injector.GetSubprocessCPUTime()
	return errors.Join(injector.joinFailures(), subprocessErr)
}

// GetSubprocessCPUTime returns the CPU time of the proxy and the fsync supervisors, and an error for
// each that has exited.
func (injector *Injector) GetSubprocessCPUTime() (time.Duration, error) {
	injector.mutex.Lock()
	nodes := injector.nodes
	injector.mutex.Unlock()
	totalTime, joinedErr := injector.proxy.GetCPUTime()
	for _, node := range nodes {
		if node.syncSupervisor != nil {
			cpuTime, err := node.syncSupervisor.GetCPUTime()
			totalTime, joinedErr = totalTime+cpuTime, errors.Join(joinedErr, err)
		}
	}
	return totalTime, joinedErr
}

// Close ends any fault still in effect, and closes every connection through the proxy.
func (injector *Injector) Close() {
	if injector.isStarted() {
		injector.cancel()
		_ = injector.Finish()
		injector.ledger.Close()
	}
	injector.proxy.Close()
	_ = os.RemoveAll(injector.bootDirectory) // A reboot removes what remains.
	for _, node := range injector.nodes {
		if node.syncSupervisor != nil {
			_ = node.syncSupervisor.Close()
		}
	}
}

func (injector *Injector) isStarted() bool {
	select {
	case <-injector.started:
		return true
	default:
		return false
	}
}

func (injector *Injector) getElapsed() time.Duration {
	return time.Since(injector.environment.StartTime)
}

// recordFailure ignores nil.
func (injector *Injector) recordFailure(err error) {
	if err != nil {
		injector.mutex.Lock()
		defer injector.mutex.Unlock()
		injector.failures = append(injector.failures, err)
	}
}

func (injector *Injector) joinFailures() error {
	injector.mutex.Lock()
	defer injector.mutex.Unlock()
	return errors.Join(injector.failures...)
}
