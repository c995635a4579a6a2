// Package generator drives a cluster through the public client library, open-loop, and records a
// history. It judges nothing.
//
// The caller's duties, in order: ServeTransactionsIfRequested at the start of main; New; start the
// cluster, with the Generator as the tap's observer; SetUp; RunWorkload; let every fault end;
// CollectHistory; Close. Generators that each have a Share of one run call the steps of SetUp and
// CollectHistory themselves.
//
// docs/contributor/benchmarks.md describes the load. These rules bound the generator's own cost:
//
//   - Beside a local service, at most 12 uploads for each CPU are built, sent or replayed at once. An upload stops
//     counting after 250 ms. The limit does not apply in the fault window of an aggregator, a hospital or a relay, or
//     to clients whose relay is a fault's target. The wait counts as lag, except for a replay.
//   - Uploads that its own backlog made late are omitted only once lag has made the run invalid.
//   - Once 2 GiB of uploads await their replay, further ones are replayed with a vector of zeros.
//   - A client discards its vector at its relay's receipt, unless some fault targets its hospital or relay.
//   - Direct transactions run in a child process, so that the clients' garbage collections do not delay them.
package generator

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/subprocess"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

const (
	// retryDelay separates the tries of a failed request.
	retryDelay = 500 * time.Millisecond
	// drainTimeout is how long outcomes are awaited after all work and faults should have ended. It
	// exceeds the 60 s within which the service must end a reservation.
	drainTimeout     = 75 * time.Second
	progressInterval = 10 * time.Second
)

// Hooks connect a fault injector and a competing load. Each may be nil.
type Hooks struct {
	// GetProxyURL returns the HTTP proxy of a simulated client, the operator or the auditor.
	GetProxyURL func(identity.Principal) *url.URL
	// ReachRoundPoint is called whenever the round that was due at scheduledStart reaches a point:
	// at each admission reply, and before each prepare, reveal and reveal's reply is forwarded.
	// That client or call waits until it returns.
	ReachRoundPoint func(modelIndex int, scheduledStart time.Duration, point workload.Trigger)
	// EnrollOtherPatients is called by SetUp once the workload's patients have the first slots of each
	// shard. The final balances leave out the patients that are enrolled from then on.
	EnrollOtherPatients func(context.Context) error
}

// ClientOptions configure the simulated clients. The zero value is the standard load.
type ClientOptions struct {
	// TransactionClientCount, if set, is the number of library clients that send the transactions, and
	// of those that read budgets. Each has its own certificate and connections. The owners of
	// transactions then belong to the hospitals in turn, and otherwise to the operator.
	TransactionClientCount int
	// HasSeparateAgents gives each client what one agent process has: its own connections, long polls,
	// downloads and caches. Otherwise a hospital's clients share them.
	HasSeparateAgents bool
	// HasFixedSendTimes has each client declare its training delay and send as an agent does by default, 15% to 31% of it later.
	// Otherwise, and if it is a straggler, a client declares the longest usual delay and sends as soon as it has trained.
	HasFixedSendTimes bool
	// ReadInterval separates the budget reads. The default is defaultReadInterval.
	ReadInterval time.Duration
	// NamePrefix precedes the names of the studies and transactions, so that they differ from an earlier run's.
	NamePrefix string
}

// Options configure a Generator.
type Options struct {
	Workload *workload.Workload
	// Deployment issues the certificates of the clients, the operator and the auditor.
	Deployment      *identity.Deployment
	LedgerAddresses []string
	// ListRelayAddresses returns the relays of a client. It may be nil.
	ListRelayAddresses func(client identity.Principal) []string
	// Share is nil if this generator is the only one.
	Share *Share
	// Faults is written by the injector.
	Faults *history.FaultLog
	Hooks  Hooks
	// Spool receives the sums and sets of each finished round. It may be nil.
	Spool *history.Spool
	ClientOptions
	// Logger receives progress, and at the debug level each failed request and late action.
	Logger *slog.Logger
}

// Generator is the simulated hospitals, transaction owners and readers of one run.
type Generator struct {
	Options
	clientDeployment  *client.Deployment
	operator, auditor *client.Ledger
	// transactionOwners send the transactions in turn. It is empty where transactionProcess sends them.
	transactionOwners []*client.Ledger
	// endpoints has at least one auditor's client for each ledger node alone.
	endpoints     []*client.Ledger
	agents        map[population.ClientID]*client.Agent
	studies       []*study
	studiesByName map[string]*study
	patients      *population.Patients
	tokens        *population.Tokens
	// uploadSemaphore keeps the clients from outrunning a service that shares their CPUs. Each further
	// upload would take a new connection and new memory, and so slow both.
	uploadSemaphore chan struct{}
	// sealSemaphore bounds the vectors being built, and leaves a quarter of the CPUs for requests.
	sealSemaphore   chan struct{}
	unansweredBytes atomic.Int64

	// These are set by SetUp.
	enrollment *population.Enrollment
	startTime  time.Time
	// hotPatients is indexed by patient index.
	hotPatients        []HotPatient
	decisionGroupCount int
	// transactionProcess is nil for a generator with a Share.
	transactionProcess *subprocess.Process

	schedulingLag history.Histogram
	// laggedCount counts the actions that exceeded history.MaxSchedulingLag.
	laggedCount    atomic.Int64
	maxLaggedCount int64
	skipReportOnce sync.Once

	wanTraffic roundwire.TrafficCounter
	// relayMeters is indexed by address, and immutable after New.
	relayMeters map[string]*relayMeter
	// replayBytes is the size of the uploads that are kept whole for a replay.
	replayBytes   atomic.Int64
	releasedCount atomic.Int64
	// recentContributors holds some positions of the latest released round.
	recentContributors atomic.Pointer[[]uint32]

	mutex           sync.Mutex // guards the fields below
	transactions    []history.Transaction
	reads           []history.BudgetRead
	failedReadTimes []time.Duration
	errorCounts     map[string]int
	failures        []string
	// headSamples is keyed by decision group.
	headSamples map[uint32][]headSample
}

// New creates every client, without making a connection.
func New(options Options) (_ *Generator, err error) {
	if count := options.TransactionClientCount; count < 0 {
		return nil, fmt.Errorf("transaction client count is %d, expected at least 0", count)
	}
	cpuCount := runtime.GOMAXPROCS(0)
	generator := &Generator{
		Options:         options,
		agents:          map[population.ClientID]*client.Agent{},
		studiesByName:   map[string]*study{},
		patients:        population.NewPatients(options.Workload),
		uploadSemaphore: make(chan struct{}, uploadPermitsPerCPU*cpuCount),
		sealSemaphore:   make(chan struct{}, cpuCount-cpuCount/4),
		schedulingLag:   history.NewHistogram(),
		relayMeters:     map[string]*relayMeter{},
		errorCounts:     map[string]int{},
	}
	generator.tokens = population.NewTokens(generator.patients)
	if generator.clientDeployment, err = client.ParseDeployment(options.Deployment.GetManifest().EncodeJSON()); err != nil {
		return nil, err
	}
	generator.operator, err = generator.newLedger(getLedgerPrincipal(identity.RoleOperator), options.LedgerAddresses...)
	if err != nil {
		return nil, err
	}
	generator.auditor, err = generator.newLedger(getLedgerPrincipal(identity.RoleAuditor), options.LedgerAddresses...)
	if err != nil {
		return nil, err
	}
	for index := range max(len(options.LedgerAddresses), options.TransactionClientCount) {
		if !options.Share.hasReaders() {
			break
		}
		principal := getLedgerPrincipal(identity.RoleAuditor)
		if options.TransactionClientCount > 0 {
			principal.Name = formatClientName(index)
		}
		endpoint, err := generator.newLedger(principal, options.LedgerAddresses[index%len(options.LedgerAddresses)])
		if err != nil {
			return nil, err
		}
		generator.endpoints = append(generator.endpoints, endpoint)
	}
	if options.Share != nil && options.Share.hasReaders() {
		credentials, err := generator.issueOwnerCredentials()
		if err != nil {
			return nil, err
		}
		if err := generator.addTransactionOwners(credentials); err != nil {
			return nil, err
		}
	}
	models := population.ListModels(options.Workload)
	generator.maxLaggedCount = computeMaxLaggedCount(options.Workload, models)
	for _, model := range models {
		if !options.Share.hasModel(model.Index) {
			continue
		}
		study := newStudy(generator, model)
		generator.studies, generator.studiesByName[study.name] = append(generator.studies, study), study
		for _, id := range model.Clients {
			if err := generator.addAgent(id); err != nil {
				return nil, err
			}
		}
	}
	return generator, nil
}

func getClientPrincipal(id population.ClientID) identity.Principal {
	return identity.Principal{
		Role:     identity.RoleClient,
		Hospital: identity.FormatHospitalName(int(id.Hospital)),
		Name:     fmt.Sprintf("client-%d", id.Index),
	}
}

func getLedgerPrincipal(role identity.Role) identity.Principal {
	return identity.Principal{Role: role, Name: "bench"}
}

func (generator *Generator) issueConfig(principal identity.Principal, ledgerAddresses []string) (client.Config, error) {
	issued, err := generator.Deployment.IssueIdentity(principal)
	if err != nil {
		return client.Config{}, err
	}
	config := client.Config{
		Deployment:      generator.clientDeployment,
		CertificatePEM:  issued.GetCredential().EncodeCertificatePEM(),
		PrivateKeyPEM:   issued.GetCredential().EncodePrivateKeyPEM(),
		LedgerAddresses: ledgerAddresses,
		Logger:          generator.Logger,
		RetryDelay:      retryDelay,
		DiscardAccount:  true,
		WrapTransport:   func(next http.RoundTripper) http.RoundTripper { return &tracingTransport{generator, next} },
	}
	if generator.ListRelayAddresses != nil {
		config.RelayAddresses = generator.ListRelayAddresses(principal)
	}
	if err := generator.addRelayMeters(principal.Hospital, config.RelayAddresses); err != nil {
		return client.Config{}, err
	}
	if generator.Hooks.GetProxyURL != nil {
		config.Proxy = generator.Hooks.GetProxyURL(principal)
	}
	return config, nil
}

func (generator *Generator) newLedger(principal identity.Principal, addresses ...string) (*client.Ledger, error) {
	config, err := generator.issueConfig(principal, addresses)
	if err != nil {
		return nil, err
	}
	return client.NewLedger(config)
}

func (generator *Generator) addAgent(id population.ClientID) error {
	if generator.agents[id] != nil || !generator.Share.hasHospital(id.Hospital) {
		return nil
	}
	config, err := generator.issueConfig(getClientPrincipal(id), generator.LedgerAddresses)
	if err == nil && generator.HasSeparateAgents {
		config.Deployment, err = client.ParseDeployment(config.Deployment.EncodeManifest())
	}
	if err == nil {
		generator.agents[id], err = client.NewAgent(config)
	}
	return err
}

// Close closes every connection, and ends the transactions' process.
func (generator *Generator) Close() {
	generator.transactionProcess.Close()
	for _, agent := range generator.agents {
		agent.Close()
	}
	for _, ledger := range append(generator.endpoints, generator.operator, generator.auditor) {
		ledger.Close()
	}
	for _, owner := range generator.transactionOwners {
		owner.Close()
	}
}

// GetStartTime returns time zero of the history. It is valid after SetUp, and shortly after its end.
func (generator *Generator) GetStartTime() time.Time { return generator.startTime }

// GetEnrollment returns where the ledger put each patient. It is valid after SetUp.
func (generator *Generator) GetEnrollment() *population.Enrollment { return generator.enrollment }

// getTime returns the history's current time, which is never zero.
func (generator *Generator) getTime() time.Duration { return max(1, time.Since(generator.startTime)) }

func (generator *Generator) sleepUntil(ctx context.Context, instant time.Duration) error {
	return transport.Sleep(ctx, time.Until(generator.startTime.Add(instant)))
}

func (generator *Generator) setDeadline(ctx context.Context, instant time.Duration) (context.Context, context.CancelFunc) {
	return context.WithDeadline(ctx, generator.startTime.Add(instant))
}

// countError counts a failed request, and reports whether err is one.
func (generator *Generator) countError(call string, err error) bool {
	if err == nil {
		return false
	}
	generator.Logger.Debug("request failed", "time", generator.getTime(), "call", call, "error", err)
	generator.mutex.Lock()
	defer generator.mutex.Unlock()
	generator.errorCounts[call+": "+connect.CodeOf(err).String()]++
	return true
}

// addFailure records an error that invalidates the run.
func (generator *Generator) addFailure(format string, arguments ...any) {
	generator.mutex.Lock()
	defer generator.mutex.Unlock()
	generator.failures = append(generator.failures, fmt.Sprintf(format, arguments...))
}

var callRetryPolicy = transport.RetryPolicy{InitialDelay: retryDelay, MaxDelay: retryDelay}

// callWithRetry repeats a call that can succeed later every retryDelay, until ctx ends.
func callWithRetry[Request, Response any](
	ctx context.Context,
	call func(context.Context, Request) (Response, error),
	request Request,
) (Response, error) {
	return transport.RetryValue(ctx, callRetryPolicy, func(ctx context.Context) (Response, error) { return call(ctx, request) })
}

// callOnce makes a call with history.ReadTimeout.
func callOnce[Request, Response any](
	ctx context.Context,
	call func(context.Context, Request) (Response, error),
	request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, history.ReadTimeout)
	defer cancel()
	return call(ctx, request)
}

// hasFaultOnset reports whether a fault began in the interval from begin to end.
func (generator *Generator) hasFaultOnset(begin, end time.Duration) bool {
	for _, fault := range generator.Faults.ListFaults() {
		if fault.HasOnsetDuring(begin, end) {
			return true
		}
	}
	return false
}

// hasOverdueFault reports whether a fault was due by instant, and is not known to have fired.
func (generator *Generator) hasOverdueFault(instant time.Duration) bool {
	for index, fault := range generator.Faults.ListFaults() {
		if !fault.HasFired && generator.Workload.Faults[index].At.ToDuration() <= instant {
			return true
		}
	}
	return false
}

// hasHospitalCrashed reports whether a fault has killed a hospital's clients since begin. A restarted
// client has lost its join nonce, and so cannot upload.
func (generator *Generator) hasHospitalCrashed(hospital uint16, begin time.Duration) bool {
	for index, fault := range generator.Faults.ListFaults() {
		definition := generator.Workload.Faults[index]
		if definition.Target == (workload.Target{Kind: workload.TargetHospital, Index: int(hospital)}) && definition.Action.IsCrash() &&
			fault.HasOnsetDuring(begin, generator.getTime()) {
			return true
		}
	}
	return false
}

// getDrainDeadline returns the time by which every outcome should be known.
func (generator *Generator) getDrainDeadline() time.Duration {
	var maxPeriod workload.Seconds
	for _, study := range generator.studies {
		maxPeriod = max(maxPeriod, study.Period)
	}
	end := generator.Workload.Duration
	for _, fault := range generator.Workload.Faults {
		end = max(end, fault.At+fault.Duration)
	}
	// A trigger can fire two periods after at_s, and a straggler's replay is 2.3 periods after its start.
	return (end + 3*maxPeriod).ToDuration() + history.TransactionRetryTime + drainTimeout
}

// RunWorkload runs every round, transaction and reader, and returns when each has its outcome or
// has waited too long for one. It fails only if ctx ends.
func (generator *Generator) RunWorkload(ctx context.Context) error {
	workCtx, cancelWork := generator.setDeadline(ctx, generator.getDrainDeadline())
	defer cancelWork()
	var rounds, others, headPolls sync.WaitGroup
	pollCtx, stopHeadPolls := context.WithCancel(ctx)
	defer headPolls.Wait()
	defer stopHeadPolls()
	for _, study := range generator.studies {
		rounds.Go(func() { study.runRounds(workCtx) })
	}
	stopReads := make(chan struct{})
	if generator.transactionProcess != nil {
		others.Go(func() { generator.collectTransactions(ctx) })
	} else if generator.Share.hasReaders() {
		others.Go(func() { generator.runTransactions(workCtx) })
	}
	if generator.Share.hasReaders() {
		others.Go(func() { generator.readBudgets(workCtx, stopReads) })
		headPolls.Go(func() { generator.pollAuditHeads(pollCtx, 0) })
	}
	go generator.logProgress(workCtx)
	for _, meter := range generator.relayMeters {
		others.Go(func() { generator.pollRelayTraffic(workCtx, meter, stopReads) })
	}

	rounds.Wait()
	_ = generator.sleepUntil(workCtx, generator.Workload.Duration.ToDuration()) // ctx's error is returned below.
	close(stopReads)
	others.Wait()
	downloadCtx, cancelDownloads := context.WithTimeout(ctx, settleTimeout)
	defer cancelDownloads()
	for _, study := range generator.studies {
		study.recordPendingVersions(downloadCtx)
	}
	return ctx.Err()
}

func (generator *Generator) logProgress(ctx context.Context) {
	for instant := progressInterval; generator.sleepUntil(ctx, instant) == nil; instant += progressInterval {
		generator.mutex.Lock()
		transactionCount, errorCounts := len(generator.transactions), maps.Clone(generator.errorCounts)
		generator.mutex.Unlock()
		generator.Logger.Info(
			"running",
			"time",
			instant,
			"released_rounds",
			generator.releasedCount.Load(),
			"transactions",
			transactionCount,
			"failed_requests",
			errorCounts,
		)
	}
}
