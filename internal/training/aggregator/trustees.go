package aggregator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/monitoring"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const (
	// nonceQuorumTimeout is how long after joining closes an attempt waits for a quorum of nonces.
	nonceQuorumTimeout = 2 * time.Second
	// nonceGracePeriod is how long after the fetch began it waits for the other trustees' nonces.
	nonceGracePeriod = 250 * time.Millisecond
	// signingFailureRetention is how long after a failed PrepareRound attempts wait for a quorum without that trustee.
	signingFailureRetention = time.Minute
	// trusteeCallTimeout allows for a trustee that must first verify a whole roster's keys. A paused
	// or unreachable trustee fails much sooner, by the connection's pings.
	trusteeCallTimeout = 30 * time.Second
)

// trusteeRetryPolicy gives up quickly. A quorum makes up for one trustee, a failed Prepare aborts
// at no cost, and the study's runner repeats a failed Reveal.
var trusteeRetryPolicy = transport.RetryPolicy{MaxAttemptCount: 3, InitialDelay: 50 * time.Millisecond}

// trusteeClients calls the trustees in parallel, and proceeds once enough have answered.
type trusteeClients struct {
	committee *secagg.Committee
	// processes lists each trustee's processes, in the committee's order. It is empty for a trustee
	// that a later manifest removed.
	processes [][]*trusteeProcess
}

type trusteeProcess struct {
	pomonav1connect.TrusteeServiceClient
	address string
	// isLate is set when the process misses the nonce grace period, and cleared by its next nonce.
	isLate atomic.Bool
	// signingFailureTime is when PrepareRound last failed. It is nil once a fetch has timed out without a replacement.
	signingFailureTime atomic.Pointer[time.Time]
}

// trusteeReply is one trustee's answer to a parallel call.
type trusteeReply[Value any] struct {
	trusteeIndex int
	value        Value
	err          error
}

// selectProcess returns the process of a trustee that serves study. The prefix keeps the choice
// independent of the study's decision group.
func (clients *trusteeClients) selectProcess(trusteeIndex int, study string) *trusteeProcess {
	processes := clients.processes[trusteeIndex]
	return processes[studyspec.GetDecisionGroup("trustee/"+study, len(processes))]
}

// callTrustees starts call for each of trusteeIndexes, and returns the channel of their replies.
// The caller need not receive them all. phase labels the metrics of the successful replies.
func callTrustees[Value any](
	clients *trusteeClients, phase, study string, trusteeIndexes []int, call func(int, *trusteeProcess) (Value, error),
) <-chan trusteeReply[Value] {
	replies := make(chan trusteeReply[Value], len(trusteeIndexes))
	startTime, timings := time.Now(), make([]monitoring.Reply, len(trusteeIndexes))
	var calls sync.WaitGroup
	for position, trusteeIndex := range trusteeIndexes {
		calls.Go(func() {
			value, err := call(trusteeIndex, clients.selectProcess(trusteeIndex, study))
			if err != nil {
				err = fmt.Errorf("trustee %q: %w", clients.committee.GetName(trusteeIndex), err)
			} else {
				timings[position] = monitoring.Reply{MemberIndex: trusteeIndex, Delay: time.Since(startTime)}
			}
			replies <- trusteeReply[Value]{trusteeIndex, value, err}
		})
	}
	go func() {
		calls.Wait()
		monitoring.ObserveFanOut("trustee_"+phase, slices.DeleteFunc(timings, func(reply monitoring.Reply) bool { return reply.Delay == 0 }))
	}()
	return replies
}

// nonceFetch is one attempt's fetch of the trustees' nonces, which overlaps its join window.
type nonceFetch struct {
	clients   *trusteeClients
	study     string
	startTime time.Time
	replies   <-chan trusteeReply[secagg.Nonce]
	cancel    context.CancelFunc
	// overloads holds, for each trustee, its latest refusal for overload, or nil.
	overloads []atomic.Pointer[pomonav1.Error]
}

// startNonceFetch asks each trustee until it answers. The caller must call cancel on the result.
func (clients *trusteeClients) startNonceFetch(ctx context.Context, study string) *nonceFetch {
	ctx, cancel := context.WithCancel(ctx)
	trusteeIndexes := make([]int, clients.committee.GetSize())
	for index := range trusteeIndexes {
		trusteeIndexes[index] = index
	}
	overloads := make([]atomic.Pointer[pomonav1.Error], len(trusteeIndexes))
	replies := callTrustees(clients, "nonce", study, trusteeIndexes, func(index int, process *trusteeProcess) (secagg.Nonce, error) {
		response, err := transport.RetryValue(ctx, transport.RetryPolicy{}, func(ctx context.Context) (*pomonav1.GetNonceResponse, error) {
			response, err := process.GetNonce(ctx, &pomonav1.GetNonceRequest{})
			if apierror.GetReason(err) == apierror.Overloaded {
				overloads[index].Store(apierror.GetDetail(err))
			}
			return response, err
		})
		if err != nil {
			return secagg.Nonce{}, err
		}
		if nonce := response.GetNonce(); len(nonce) != secagg.NonceSize || secagg.Nonce(nonce) == (secagg.Nonce{}) {
			return secagg.Nonce{}, fmt.Errorf("nonce is %.32x, expected %d bytes that are not all zero", nonce, secagg.NonceSize)
		}
		process.isLate.Store(false)
		return secagg.Nonce(response.GetNonce()), nil
	})
	return &nonceFetch{clients, study, time.Now(), replies, cancel, overloads}
}

// collectNonces returns at least a quorum of nonces, and the zero Nonce for each other trustee.
//
// With a bare quorum, one more failure would abort the attempt, so it briefly waits for the rest.
// It does not wait for a trustee that was late before and has not answered since, unless
// the quorum depends on one that failed to sign.
func (fetch *nonceFetch) collectNonces(ctx context.Context) ([]secagg.Nonce, error) {
	committee := fetch.clients.committee
	nonces, nonceCount := make([]secagg.Nonce, committee.GetSize()), 0
	pending := map[int]*trusteeProcess{}
	for trusteeIndex := range nonces {
		pending[trusteeIndex] = fetch.clients.selectProcess(trusteeIndex, fetch.study)
	}
	var failures []error
	var failedSigners []*trusteeProcess
	quorumDeadline := time.Now().Add(nonceQuorumTimeout)
	for len(pending) > 0 {
		deadline := quorumDeadline
		if nonceCount-len(failedSigners) >= committee.GetQuorum() {
			deadline = fetch.startTime
			for _, process := range pending {
				if !process.isLate.Load() {
					deadline = fetch.startTime.Add(nonceGracePeriod)
				}
			}
		}
		reply, isReceived := receiveUntil(ctx, fetch.replies, deadline)
		if !isReceived {
			break
		}
		if nonces[reply.trusteeIndex] = reply.value; reply.err == nil {
			nonceCount++
			process := pending[reply.trusteeIndex]
			if failureTime := process.signingFailureTime.Load(); failureTime != nil && fetch.startTime.Sub(*failureTime) < signingFailureRetention {
				failedSigners = append(failedSigners, process)
			}
		}
		delete(pending, reply.trusteeIndex)
		failures = append(failures, reply.err)
	}
	if nonceCount-len(failedSigners) < committee.GetQuorum() {
		// With a short period, no attempt that waits this long would reach PrepareRound.
		for _, process := range failedSigners {
			process.signingFailureTime.Store(nil)
		}
	}
	for trusteeIndex, process := range pending {
		process.isLate.Store(true)
		failure := cmp.Or(apierror.FromDetail(fetch.overloads[trusteeIndex].Load()), errors.New("no answer"))
		failures = append(failures, fmt.Errorf("trustee %q: %w", committee.GetName(trusteeIndex), failure))
	}
	if nonceCount < committee.GetQuorum() {
		return nil, fmt.Errorf("%d trustees gave a nonce, expected at least %d: %w",
			nonceCount, committee.GetQuorum(), errors.Join(failures...))
	}
	return nonces, nil
}

// receiveUntil returns a value that is ready, even after deadline, or else waits for one until then.
func receiveUntil[Value any](ctx context.Context, values <-chan Value, deadline time.Time) (value Value, isReceived bool) {
	if len(values) > 0 {
		return <-values, true
	}
	select {
	case value = <-values:
		return value, true
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return value, false
}

// preparation is the trustees' answer to one survivor set.
type preparation struct {
	signatures []*pomonav1.TrusteeSignature
	packages   []*pomonav1.TrusteePackage
	// badClientIndexes are the clients whose shares more than f trustees reported as invalid. At
	// least one of those trustees is honest.
	badClientIndexes []int
}

// collectSignatures returns a quorum's signatures and packages, or else the clients to exclude and
// an error. The remaining calls continue, so that a slow trustee still learns the clients' keys.
func (clients *trusteeClients) collectSignatures(
	ctx context.Context, study string, roster *secagg.Roster, closed *secagg.ClosedRound,
) (preparation, error) {
	trusteeIndexes := closed.Record.Context.ListTrustees()
	replies := callTrustees(
		clients,
		"prepare",
		study,
		trusteeIndexes,
		func(trusteeIndex int, process *trusteeProcess) (*pomonav1.PrepareRoundResponse, error) {
			response, err := process.prepareWithKeys(ctx, closed.BuildPrepareRequest(trusteeIndex), roster)
			switch {
			case err != nil:
			case len(response.GetBadShareIndexes()) > 0:
				err = fmt.Errorf("the shares of %d clients are invalid", len(response.GetBadShareIndexes()))
			case !clients.committee.VerifySignature(trusteeIndex, closed.Digest, response.GetSignature()):
				err = fmt.Errorf("signature does not match digest %x", closed.Digest)
			case len(response.GetSealedPackage()) != closed.Record.GetPackageSize():
				// The ledger would refuse an oversized package, and the commit with it.
				err = fmt.Errorf("sealed_package has %d bytes, expected %d",
					len(response.GetSealedPackage()), closed.Record.GetPackageSize())
			}
			if err != nil && ctx.Err() == nil {
				process.signingFailureTime.Store(new(time.Now()))
			}
			return response, err
		},
	)

	var prepared preparation
	var failures []error
	reportCounts := make([]int, roster.GetClientCount())
	for range trusteeIndexes {
		reply := <-replies
		if reply.err != nil {
			failures = append(failures, reply.err)
			// A trustee counts once for a client, however often it lists that client.
			for _, clientIndex := range slices.Compact(slices.Sorted(slices.Values(reply.value.GetBadShareIndexes()))) {
				if int(clientIndex) < len(reportCounts) {
					if reportCounts[clientIndex]++; reportCounts[clientIndex] == clients.committee.GetThreshold() {
						prepared.badClientIndexes = append(prepared.badClientIndexes, int(clientIndex))
					}
				}
			}
			continue
		}
		name := clients.committee.GetName(reply.trusteeIndex)
		prepared.signatures = append(prepared.signatures, &pomonav1.TrusteeSignature{Trustee: name, Signature: reply.value.GetSignature()})
		prepared.packages = append(prepared.packages, &pomonav1.TrusteePackage{Trustee: name, Package: reply.value.GetSealedPackage()})
		if len(prepared.signatures) == clients.committee.GetQuorum() {
			return prepared, nil
		}
	}
	return prepared, fmt.Errorf("%d trustees signed, expected at least %d: %w",
		len(prepared.signatures), clients.committee.GetQuorum(), errors.Join(failures...))
}

// unmaskSum asks every trustee with a package in the commit for its shares, and unmasks as soon as
// some threshold of them passes the check coordinates. It fails with secagg.ErrCheckFailed only if
// no trustee's answer can change.
func (clients *trusteeClients) unmaskSum(
	ctx context.Context, committed *pomonav1.GetCommittedRoundResponse, record *secagg.Record, maskedSum secagg.Vector,
) ([]uint32, error) {
	ctx, cancel := context.WithTimeout(ctx, trusteeCallTimeout)
	defer cancel()
	signerIndexes := clients.listSigners(committed)
	request := &pomonav1.RevealSharesRequest{Attempt: committed.GetAttempt(), Digest: committed.GetCertificate().GetDigest()}
	replies := callTrustees(
		clients,
		"reveal",
		request.GetAttempt().GetStudy(),
		signerIndexes,
		func(_ int, process *trusteeProcess) (*pomonav1.RevealSharesResponse, error) {
			return transport.RetryValue(ctx, trusteeRetryPolicy, func(ctx context.Context) (*pomonav1.RevealSharesResponse, error) {
				return process.RevealShares(ctx, request)
			})
		},
	)

	shares := map[int][]byte{}
	var failures []error
	var missingIndexes []int
	unmaskError := secagg.ErrTooFewShares
	for range signerIndexes {
		reply := <-replies
		if reply.err != nil {
			failures = append(failures, reply.err)
			if !isFinalReveal(reply.err) {
				missingIndexes = append(missingIndexes, reply.trusteeIndex)
			}
			continue
		}
		shares[reply.trusteeIndex] = reply.value.GetShares()
		var sum []uint32
		if sum, unmaskError = secagg.Unmask(record, maskedSum, shares); unmaskError == nil {
			return sum, nil
		}
	}
	if len(missingIndexes) == 0 {
		return nil, errors.Join(unmaskError, errors.Join(failures...))
	}
	err := fmt.Errorf("%s: %w", unmaskError.Error(), errors.Join(failures...))
	if len(shares) >= clients.committee.GetThreshold() {
		// Some shares were wrong, and a retry may get others from the same signers.
		return nil, err
	}
	return nil, &missingSignersError{
		cause: err, trusteeIndexes: missingIndexes, request: proto.CloneOf(request), roundContext: record.Context,
	}
}
