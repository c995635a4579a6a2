package aggregator

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

type trusteeFault int32

const (
	noFault trusteeFault = iota
	// faultSilent answers no call, like a paused process.
	faultSilent
	// faultAddKeysRefused is a trustee of a release without AddClientKeys.
	faultAddKeysRefused
	faultPrepareUnavailable
	faultRevealUnavailable
	// faultFalseShareReports reports every client's shares as invalid, repeatedly.
	faultFalseShareReports
	faultWrongSignature
	faultWrongShares
	// faultSlowNonce answers GetNonce after twice nonceGracePeriod.
	faultSlowNonce
	// faultStudyRefused is a trustee of a release that cannot parse the study.
	faultStudyRefused
)

// faultyTrustee alters the answers of a real trustee.
type faultyTrustee struct {
	pomonav1connect.TrusteeServiceClient
	nonce       *pomonav1.GetNonceResponse
	fault       atomic.Int32
	revealCount atomic.Int32
	// addedKeyCount and preparedKeyCount count the signed keys in AddClientKeys and in PrepareRound.
	addedKeyCount, preparedKeyCount atomic.Int32
}

func (trustee *faultyTrustee) hasFault(fault trusteeFault) bool {
	return trustee.fault.Load() == int32(fault)
}

// interceptCalls replaces the client of process. It fetches the nonce now, because an attempt omits a trustee whose nonce takes
// longer than nonceGracePeriod, and the injected faults leave no spare one.
func (trustee *faultyTrustee) interceptCalls(t *testing.T, process *trusteeProcess) {
	trustee.TrusteeServiceClient, process.TrusteeServiceClient = process.TrusteeServiceClient, trustee
	pollUntil(t, func(ctx context.Context) (err error) {
		trustee.nonce, err = trustee.TrusteeServiceClient.GetNonce(ctx, &pomonav1.GetNonceRequest{})
		return err
	})
}

func (trustee *faultyTrustee) GetNonce(ctx context.Context, _ *pomonav1.GetNonceRequest) (*pomonav1.GetNonceResponse, error) {
	if trustee.hasFault(faultSilent) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if trustee.hasFault(faultSlowNonce) {
		if err := transport.Sleep(ctx, 2*nonceGracePeriod); err != nil {
			return nil, err
		}
	}
	return trustee.nonce, nil
}

func (trustee *faultyTrustee) AddClientKeys(
	ctx context.Context, request *pomonav1.AddClientKeysRequest,
) (*pomonav1.AddClientKeysResponse, error) {
	if trustee.hasFault(faultAddKeysRefused) {
		return nil, apierror.New(apierror.PermissionDenied, "injected by the test")
	}
	defer trustee.addedKeyCount.Add(int32(len(request.GetSignedKeys())))
	return trustee.TrusteeServiceClient.AddClientKeys(ctx, request)
}

func (trustee *faultyTrustee) PrepareRound(
	ctx context.Context, request *pomonav1.PrepareRoundRequest,
) (*pomonav1.PrepareRoundResponse, error) {
	trustee.preparedKeyCount.Add(int32(len(request.GetSignedKeys())))
	switch {
	case trustee.hasFault(faultPrepareUnavailable):
		return nil, apierror.New(apierror.Unavailable, "injected by the test")
	case trustee.hasFault(faultStudyRefused):
		return nil, apierror.New(apierror.InvalidArgument, "format_version is 3, expected at most 2")
	case trustee.hasFault(faultFalseShareReports):
		return &pomonav1.PrepareRoundResponse{BadShareIndexes: []uint32{0, 1, 2, 0, 1, 2, 1 << 31}}, nil
	case trustee.hasFault(faultWrongSignature):
		return &pomonav1.PrepareRoundResponse{Signature: make([]byte, 64)}, nil
	}
	return trustee.TrusteeServiceClient.PrepareRound(ctx, request)
}

func (trustee *faultyTrustee) RevealShares(
	ctx context.Context, request *pomonav1.RevealSharesRequest,
) (*pomonav1.RevealSharesResponse, error) {
	defer trustee.revealCount.Add(1)
	if trustee.hasFault(faultRevealUnavailable) {
		return nil, apierror.New(apierror.Unavailable, "injected by the test")
	}
	response, err := trustee.TrusteeServiceClient.RevealShares(ctx, request)
	if trustee.hasFault(faultWrongShares) {
		rand.Read(response.GetShares())
	}
	return response, err
}

// startWithFaultyTrustees starts an aggregator whose calls pass through the returned trustees.
func (cluster *testCluster) startWithFaultyTrustees(t *testing.T) *[4]faultyTrustee {
	var trustees [4]faultyTrustee
	cluster.startAggregator(t, "only", func(started *aggregator) {
		for index, processes := range started.trustees.current.processes {
			trustees[index].interceptCalls(t, processes[0])
		}
	})
	return &trustees
}

func TestTrusteesGetKeysBeforeTheUploads(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	trustees := cluster.startWithFaultyTrustees(t)
	// The quorum needs trustee 2, which can get the keys only in PrepareRound.
	trustees[2].fault.Store(int32(faultAddKeysRefused))
	trustees[3].fault.Store(int32(faultPrepareUnavailable))
	study := cluster.createStudy(t, "keys", threeHospitals, smallParameterCount, nil)
	joined := study.joinClients(study.waitForAttempt(nil), study.clients)
	pollUntil(t, func(context.Context) error {
		if count := int(trustees[0].addedKeyCount.Load() + trustees[1].addedKeyCount.Load()); count != 2*len(joined) {
			return fmt.Errorf("trustees 0 and 1 got %d keys in AddClientKeys, expected %d", count, 2*len(joined))
		}
		return nil
	})
	study.uploadVectors(joined)
	study.waitForRelease(joined)
	for index, expectedCount := range []int{0, 0, len(joined)} {
		if count := int(trustees[index].preparedKeyCount.Load()); count != expectedCount {
			t.Errorf("trustee %d got %d keys in PrepareRound, expected %d", index, count, expectedCount)
		}
	}
}

func TestTrusteeFaults(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	trustees := cluster.startWithFaultyTrustees(t)
	setFaults := func(faults [4]trusteeFault) {
		for index, fault := range faults {
			trustees[index].fault.Store(int32(fault))
			trustees[index].revealCount.Store(0)
		}
	}
	study := cluster.createStudy(t, "trustees", threeHospitals, smallParameterCount,
		func(spec *pomonav1.StudySpec) { spec.RoundCount = 100 })
	var announced announcedAttempt
	var joined []*participation
	var spentUnits uint64

	// Two faults leave no quorum. The attempt aborts, and one accuser excludes nobody from the next.
	setFaults([4]trusteeFault{faultFalseShareReports, faultPrepareUnavailable})
	announced, _ = study.runAttempt(nil)
	if outcome := study.waitForOutcome(
		announced.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED,
	); outcome.GetReason() != reasonNoTrusteeQuorum {
		t.Errorf("outcome is %v, expected reason %q", outcome, reasonNoTrusteeQuorum)
	}

	for _, fault := range []trusteeFault{faultFalseShareReports, faultPrepareUnavailable, faultRevealUnavailable, faultWrongSignature, faultWrongShares, faultSilent} {
		setFaults([4]trusteeFault{fault})
		announced, joined = study.runAttempt(announced.GetAttempt())
		spentUnits += study.waitForRelease(joined)
	}

	// The check coordinates fail with the only two trustees that answer. That must not fail the round,
	// because the third signer's shares can still unmask it.
	setFaults([4]trusteeFault{faultSilent, faultRevealUnavailable, faultWrongShares})
	_, joined = study.runAttempt(announced.GetAttempt())
	pollUntil(t, func(context.Context) error {
		if count := trustees[2].revealCount.Load(); count < 2 {
			return fmt.Errorf("trustee 2 has revealed %d times, expected the release to be retried", count)
		}
		return nil
	})
	trustees[1].fault.Store(int32(noFault))
	study.waitForSpend("shared", spentUnits+study.waitForRelease(joined))
}

func TestRetryWaitsForASlowTrusteeAfterAnotherFailedToSign(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var trustees [4]faultyTrustee
	var clients *trusteeClients
	stopAggregator := cluster.startAggregator(t, "only", func(started *aggregator) {
		clients = started.trustees.current
		for index, fault := range []trusteeFault{faultPrepareUnavailable, noFault, noFault, faultSilent} {
			trustees[index].interceptCalls(t, clients.processes[index][0])
			trustees[index].fault.Store(int32(fault))
		}
	})
	study := cluster.createStudy(t, "slow", threeHospitals, smallParameterCount, nil)
	announced, _ := study.runAttempt(nil)
	study.waitForOutcome(announced.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED)
	stopAggregator()

	synctest.Test(t, func(t *testing.T) {
		for index, step := range []struct {
			fault            trusteeFault
			expectedDuration time.Duration
		}{{faultSlowNonce, 2 * nonceGracePeriod}, {faultSlowNonce, 2 * nonceGracePeriod}, {faultSilent, nonceQuorumTimeout}, {faultSilent, 0}} {
			trustees[3].fault.Store(int32(step.fault))
			fetch := clients.startNonceFetch(t.Context(), "slow")
			_, err := fetch.collectNonces(t.Context())
			if fetch.cancel(); err != nil || time.Since(fetch.startTime) != step.expectedDuration {
				t.Errorf("fetch %d took %s with error %v, expected %s", index, time.Since(fetch.startTime), err, step.expectedDuration)
			}
		}
		clients.processes[0][0].signingFailureTime.Store(new(time.Now().Add(-signingFailureRetention)))
		fetch := clients.startNonceFetch(t.Context(), "slow")
		defer fetch.cancel()
		if _, err := fetch.collectNonces(t.Context()); err != nil || time.Since(fetch.startTime) != 0 {
			t.Errorf("a fetch after signingFailureRetention took %s with error %v, expected 0s", time.Since(fetch.startTime), err)
		}
	})
}

// startUnrevealedRound returns once a round is charged. Each of options configures the aggregator.
func startUnrevealedRound(t *testing.T, options ...func(*aggregator)) (*testCluster, *testStudy, announcedAttempt, []*participation) {
	cluster := startCluster(t)
	// Trustees 0 to 2 sign, and none reveals until the new manifest replaces the aggregator's clients.
	cluster.startAggregator(t, "only", func(started *aggregator) {
		for index, fault := range []trusteeFault{faultRevealUnavailable, faultRevealUnavailable, faultRevealUnavailable, faultPrepareUnavailable} {
			faulty := &faultyTrustee{}
			faulty.fault.Store(int32(fault))
			faulty.interceptCalls(t, started.trustees.current.processes[index][0])
		}
		for _, configure := range options {
			configure(started)
		}
	})
	study := cluster.createStudy(t, "replaced", threeHospitals, smallParameterCount, nil)
	attempt, joined := study.runAttempt(nil)
	pollUntil(t, func(ctx context.Context) error {
		response, err := cluster.admin.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: "replaced"})
		if err == nil && !response.GetStudy().GetReleasePending() {
			err = errors.New("release_pending is false, expected a committed round")
		}
		return err
	})
	return cluster, study, attempt, joined
}

func TestRoundOfAnOldCommitteeIsReleased(t *testing.T) {
	t.Parallel()
	cluster, study, _, joined := startUnrevealedRound(t)
	next := identitytest.SignSuccessor(t, cluster.Deployment, identitytest.ReplaceTrustee(0, cluster.Trustees[0].Address))
	requireValue(cluster.admin.PublishManifest(t.Context(), &pomonav1.PublishManifestRequest{Manifest: next.EncodeJSON()}))(t)
	if err := cluster.Deployment.AdoptManifest(next); err != nil {
		t.Fatal(err)
	}
	study.waitForSpend("shared", study.waitForRelease(joined))
}
