package trustee

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/shedding"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// One aggregator's share of maxConcurrentPrepares, 2,048, is above the number of studies that one
// process serves at once when all their rounds coincide.
const maxConcurrentPrepares = 2560

// service implements pomonav1connect.TrusteeServiceHandler. The checks on a
// survivor set and on a commit are in secagg.Trustee; service supplies it with
// inputs that the aggregator cannot choose.
type service struct {
	manifests  *identity.ManifestStore
	membership atomic.Pointer[membership]
	ledger     ledgerReader
	zone       string
	cpu        *cpuQueue
	refusals   shedding.Log
	// keyAdditions is separate from prepares, so that optional calls cannot displace required ones.
	prepares, keyAdditions callLimit
	// keyMutex serializes batches of new keys. At the start of an epoch every
	// study brings the same keys at once, and only the first should verify them.
	keyMutex sync.Mutex
}

// membership is the trustee under one manifest, which verified all of its cached client keys.
type membership struct {
	*secagg.Trustee
	manifest *identity.Manifest
}

// getMembership fails once the current manifest no longer lists this trustee.
func (service *service) getMembership() (*membership, error) {
	for {
		current, manifest := service.membership.Load(), service.manifests.GetManifest()
		if current.manifest == manifest {
			return current, nil
		}
		committee, err := secagg.NewCommittee(manifest)
		if err != nil {
			return nil, err
		}
		trustee, err := current.WithCommittee(committee)
		if err != nil {
			return nil, err
		}
		service.membership.CompareAndSwap(current, &membership{trustee, manifest})
	}
}

func (service *service) GetNonce(
	ctx context.Context, request *pomonav1.GetNonceRequest,
) (*pomonav1.GetNonceResponse, error) {
	if err := service.admitAttempt(ctx); err != nil {
		return nil, err
	}
	var committeeHash []byte
	if request.GetCheckHealth() {
		member, err := service.getMembership()
		if err != nil {
			return nil, reportRefusal(ctx, err)
		}
		committee, err := secagg.NewCommittee(member.manifest)
		if err != nil {
			return nil, reportRefusal(ctx, err)
		}
		hash := committee.GetHash()
		committeeHash = hash[:]
		if err := service.ledger.checkConnection(ctx); err != nil {
			return nil, err
		}
	}
	nonce := service.membership.Load().GetNonce()
	return &pomonav1.GetNonceResponse{Nonce: nonce[:], CommitteeHash: committeeHash, Zone: service.zone}, nil
}

func (service *service) AddClientKeys(
	ctx context.Context, request *pomonav1.AddClientKeysRequest,
) (*pomonav1.AddClientKeysResponse, error) {
	caller := transport.GetPrincipal(ctx).Name
	if !service.keyAdditions.tryStartCall(caller) {
		return nil, service.refuseCall(ctx, "AddClientKeys", pomonav1.Resource_RESOURCE_CPU)
	}
	defer service.keyAdditions.finishCall(caller)

	if keyCount := len(request.GetSignedKeys()); keyCount > secagg.MaxClientCount {
		return nil, reportRefusal(ctx, fmt.Errorf("signed_keys has %d keys, expected at most %d", keyCount, secagg.MaxClientCount))
	}
	member, err := service.getMembership()
	if err != nil {
		return nil, reportRefusal(ctx, err)
	}
	if err := service.verifyClientKeys(member, request.GetSignedKeys()); err != nil {
		return nil, reportRefusal(ctx, err)
	}
	missingIndexes, err := member.ListMissingKeys(request.GetRoster())
	if err != nil {
		return nil, reportRefusal(ctx, err)
	}
	return &pomonav1.AddClientKeysResponse{MissingKeyIndexes: missingIndexes}, nil
}

func (service *service) PrepareRound(ctx context.Context, request *pomonav1.PrepareRoundRequest) (*pomonav1.PrepareRoundResponse, error) {
	caller := transport.GetPrincipal(ctx).Name
	if !service.prepares.tryStartCall(caller) {
		return nil, service.refuseCall(ctx, "PrepareRound", pomonav1.Resource_RESOURCE_CPU)
	}
	defer service.prepares.finishCall(caller)

	record, err := secagg.ParseRecord(request.GetRecord())
	if err != nil {
		return nil, reportRefusal(ctx, err)
	}
	if keyCount := len(request.GetSignedKeys()); keyCount > int(record.Context.ClientCount) {
		return nil, reportRefusal(ctx,
			fmt.Errorf("signed_keys has %d keys, expected at most ClientCount %d", keyCount, record.Context.ClientCount))
	}
	study, err := service.ledger.getStudy(ctx, &record.Context)
	if err != nil {
		return nil, err
	}
	member, err := service.getMembership()
	if err != nil {
		return nil, reportRefusal(ctx, err)
	}
	if err := service.verifyClientKeys(member, request.GetSignedKeys()); err != nil {
		return nil, reportRefusal(ctx, err)
	}
	var response *pomonav1.PrepareRoundResponse
	waitErr := service.cpu.runComputation(ctx, func() { response, err = member.Prepare(request, study) })
	if waitErr != nil {
		return nil, waitErr
	}
	if err != nil {
		return nil, reportRefusal(ctx,
			fmt.Errorf("prepare study %q, round %d, attempt %d: %w", study.Name, record.Context.Round, record.Context.Attempt, err))
	}
	if badCount := len(response.GetBadShareIndexes()); badCount > 0 {
		slog.WarnContext(ctx, "sealed shares do not authenticate",
			"study", study.Name, "round", record.Context.Round, "attempt", record.Context.Attempt, "client_count", badCount)
	}
	return response, nil
}

// verifyClientKeys verifies the new keys against the manifest, in parallel. It does
// not stop when the caller gives up, so that the caller's retry finds them cached.
func (service *service) verifyClientKeys(member *membership, signedKeys [][]byte) error {
	if len(signedKeys) == 0 {
		return nil
	}
	service.keyMutex.Lock()
	defer service.keyMutex.Unlock()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, signed := range signedKeys {
		if member.HasClientKey(identity.SignedClientKey(signed).ComputeID()) {
			continue
		}
		group.Go(func() error {
			key, err := member.manifest.VerifyClientKey(signed)
			if err != nil {
				return fmt.Errorf("signed_keys[%d]: %w", index, err)
			}
			return member.AddClientKey(key)
		})
	}
	return group.Wait()
}

func (service *service) RevealShares(ctx context.Context, request *pomonav1.RevealSharesRequest) (*pomonav1.RevealSharesResponse, error) {
	commit, err := service.ledger.getCommit(ctx, request.GetAttempt())
	if err != nil {
		return nil, err
	}
	shares, err := service.revealCommit(request, commit)
	if err != nil {
		return nil, reportRefusal(ctx, fmt.Errorf("reveal: %w", err))
	}
	return &pomonav1.RevealSharesResponse{Shares: shares}, nil
}

// revealCommit acts as a member of the committee that signed commit. That may be an earlier one,
// although only the current committee prepares.
func (service *service) revealCommit(request *pomonav1.RevealSharesRequest, commit *pomonav1.GetCommittedRoundResponse) ([]byte, error) {
	record, err := secagg.ParseRecord(commit.GetSealedSum().GetUnmaskingRecord())
	if err != nil {
		return nil, err
	}
	committee, err := secagg.FindCommittee(service.manifests.GetManifest(), &record.Context)
	if err != nil {
		return nil, err
	}
	trustee, err := service.membership.Load().WithCommittee(committee)
	if err != nil {
		return nil, err
	}
	return trustee.Reveal(request, commit)
}

// reportRefusal logs err, which may be the hospital's only evidence of a
// deviating operator, and converts it to an API error.
func reportRefusal(ctx context.Context, err error) error {
	slog.WarnContext(ctx, "request refused", "caller", transport.GetPrincipal(ctx).String(), "error", err)
	reason := apierror.InvalidArgument
	switch {
	case errors.Is(err, secagg.ErrStaleNonce), errors.Is(err, secagg.ErrNotCommitted), errors.Is(err, secagg.ErrUnknownCommittee):
		reason = apierror.Stale
	case errors.Is(err, secagg.ErrSecondSurvivorSet):
		reason = apierror.Conflict
	}
	return apierror.New(reason, "%v", err)
}
