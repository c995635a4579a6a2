package ledgerclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
)

const (
	// maxParallelAttempts reaches a healthy node of five when two are silent.
	maxParallelAttempts = 3
	// maxHedgeCount bounds the extra load that one client adds to an overloaded
	// ledger. It does not count the calls that are exempt or that a retry budget bounds.
	maxHedgeCount = 64
	// maxRefusalCount allows for one node that is cut off from the others.
	maxRefusalCount = 2
	// probeTimeout bounds a GetLayout, which a live node answers from memory however loaded it is.
	probeTimeout = 2 * time.Second
)

var errNodeSilent = connect.NewError(connect.CodeUnavailable,
	fmt.Errorf("the ledger node did not answer a probe within %v", probeTimeout))

type attemptResult struct {
	attempt
	node int
	// earlierNodes were tried before node.
	earlierNodes []int
	response     any
	err          error
}

// tryEachNode makes one pass, and returns the first result that is not a retryable error. When no attempt is left
// running, it returns the last error. Unless isExhaustive, it stops at maxRefusalCount refusals and hedges only
// within maxHedgeCount. A large call stops at its first refusal, and starts its next pass at the next node.
func (call *pendingCall) tryEachNode(ctx context.Context, isExhaustive bool, history retryHistory) passResult {
	client := call.client
	untriedNodes := client.nodes.orderNodes(call.request)
	if len(untriedNodes) == 0 {
		return passResult{err: connect.NewError(connect.CodeInvalidArgument, errors.New("ledger_addresses is empty"))}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan attemptResult, maxParallelAttempts)
	hedgeTimer := time.NewTimer(call.silenceTimeout)
	defer hedgeTimer.Stop()
	hedgeTimes, send := hedgeTimer.C, call.send
	if call.isLarge {
		firstIndex := history.unavailableCount % len(untriedNodes)
		untriedNodes = slices.Concat(untriedNodes[firstIndex:], untriedNodes[:firstIndex])
		hedgeTimes, send = nil, call.sendWhileNodeAnswers
	}
	// silentNodes have not answered for silenceTimeout.
	var triedNodes, failedNodes, silentNodes []int
	var runningCount, refusalCount int
	var hedgeCount int32
	var cause error
	defer func() { client.hedgeCount.Add(-hedgeCount) }()
	startAttempt := func() {
		result := attemptResult{node: untriedNodes[0], earlierNodes: triedNodes}
		result.attempt = attempt{client: client, address: client.nodes.getAddress(result.node), callAge: history.callAge}
		untriedNodes, triedNodes = untriedNodes[1:], append(triedNodes, result.node)
		runningCount++
		hedgeTimer.Reset(call.silenceTimeout)
		go func() {
			memory.GrowStack()
			result.response, result.err = send(context.WithValue(ctx, attemptKey{}, &result.attempt))
			results <- result
		}()
	}

	for startAttempt(); ; {
		select {
		case <-hedgeTimes:
			hedgeTimer.Reset(call.silenceTimeout)
			silentNodes = slices.DeleteFunc(slices.Clone(triedNodes), func(node int) bool { return slices.Contains(failedNodes, node) })
			if len(untriedNodes) == 0 {
				// A node that failed may have found a leader while another is silent.
				untriedNodes, failedNodes = failedNodes, nil
			}
			canHedge := isExhaustive || client.hedgeCount.Load() < maxHedgeCount
			if len(untriedNodes) > 0 && runningCount < maxParallelAttempts && canHedge {
				if !isExhaustive {
					hedgeCount++
					client.hedgeCount.Add(1)
				}
				startAttempt()
			}
		case result := <-results:
			runningCount--
			if !apierror.IsRetryable(result.err) {
				client.warnOfRehearsal(result.responseHeader)
				if recordIsolation(ctx, result.responseHeader) {
					client.nodes.announcement.readHeader(result.responseHeader)
					client.nodes.leaveNode(result.node)
				} else if result.responseHeader != nil {
					client.nodes.announcement.readHeader(result.responseHeader)
					hint, _ := readHint(result.responseHeader)
					client.nodes.recordAnswer(call.request, result.earlierNodes, result.node, hint)
					client.nodes.preferNode(result.responseHeader.Get(nearHeader))
					client.setDownError(client.nodes.findGroup(call.request), nil)
				}
				return passResult{result.response, result.err, cause}
			}
			if connect.CodeOf(result.err) == connect.CodeDeadlineExceeded {
				// The next call would otherwise spend its time on the same nodes.
				for _, node := range silentNodes {
					if !slices.Contains(failedNodes, node) {
						client.nodes.recordFailure(node)
					}
				}
				return passResult{nil, result.err, cause}
			}
			// After an overload, another node would add the same load to the same group.
			if apierror.GetReason(result.err) == apierror.Overloaded {
				return passResult{nil, result.err, result.err}
			}
			if result.responseHeader == nil {
				client.nodes.recordFailure(result.node)
				cause = cmp.Or(cause, result.err)
			} else {
				cause = result.err
				refusalCount++
				if isGroupDown(result.responseHeader) {
					client.setDownError(client.nodes.findGroup(call.request), result.err)
				}
			}
			failedNodes = append(failedNodes, result.node)
			canContinue := refusalCount == 0 || (!call.isLarge && (isExhaustive || refusalCount < maxRefusalCount))
			if len(untriedNodes) > 0 && canContinue {
				startAttempt()
			}
			if runningCount == 0 {
				return passResult{nil, result.err, cause}
			}
		}
	}
}

// sendWhileNodeAnswers makes one attempt of a large call. It tells a slow node from a silent one with small
// probes, and abandons only a silent one.
func (call *pendingCall) sendWhileNodeAnswers(ctx context.Context) (any, error) {
	probe := *ctx.Value(attemptKey{}).(*attempt)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for transport.Sleep(ctx, call.silenceTimeout) == nil {
			probeCtx, cancelProbe := context.WithTimeout(context.WithValue(ctx, attemptKey{}, &probe), probeTimeout)
			_, err := getStub().GetLayout(probeCtx, &pomonav1.GetLayoutRequest{})
			if err != nil && probeCtx.Err() != nil {
				cancel(errNodeSilent)
			}
			cancelProbe()
		}
	}()
	response, err := call.send(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errNodeSilent) {
		return nil, errNodeSilent
	}
	return response, err
}
