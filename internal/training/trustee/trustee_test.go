package trustee_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/training/secagg/secaggtest"
	"github.com/pomona-consortium/pomona/internal/training/trustee"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestTrusteeRevealsOnlyAfterTheCommit(t *testing.T) {
	cluster := startCluster(t)
	attempt := cluster.startAttempt(1, 1)
	closed := attempt.FinishUploads(t, 4)
	commit, request := cluster.prepareQuorum(attempt, closed)

	// The aggregator holds a quorum of signatures and packages, which are not shares.
	shares := map[int][]byte{}
	for trusteeIndex, sealed := range commit.GetSealedSum().GetPackages() {
		_, err := cluster.trustees[trusteeIndex].RevealShares(t.Context(), request)
		requireRefusal(t, err, apierror.Stale, "round 1 is not committed")
		shares[trusteeIndex] = sealed.GetPackage()[:len(sealed.GetPackage())-16]
	}
	if _, err := secagg.Unmask(closed.Record, closed.MaskedSum, shares); !errors.Is(err, secagg.ErrCheckFailed) {
		t.Errorf("unmasking with the packages' ciphertexts: error %v, expected ErrCheckFailed", err)
	}

	cluster.ledger.setCommit(commit)
	cluster.restartTrustee(2)
	clear(shares)
	for _, trusteeIndex := range []int{0, 2} {
		response, err := cluster.trustees[trusteeIndex].RevealShares(t.Context(), request)
		testutil.RequireNoError(t, err)
		shares[trusteeIndex] = response.GetShares()
	}
	if sum, err := secagg.Unmask(closed.Record, closed.MaskedSum, shares); err != nil || !slices.Equal(sum, attempt.ExpectedSum) {
		t.Errorf("sum %v, error %v; expected %v", sum, err, attempt.ExpectedSum)
	}
	_, err := cluster.trustees[3].RevealShares(t.Context(), request)
	requireRefusal(t, err, apierror.InvalidArgument, "no package")
}

func TestTrusteeRevealsNothingWithoutTheLedger(t *testing.T) {
	cluster := startCluster(t)
	attempt := cluster.startAttempt(1, 1)
	commit, request := cluster.prepareQuorum(attempt, attempt.FinishUploads(t))
	cluster.ledger.setCommit(commit)
	cluster.ledgerServer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if response, err := cluster.trustees[0].RevealShares(ctx, request); !apierror.IsRetryable(err) {
		t.Errorf("response %v, error %v; expected a retryable error", response, err)
	}
}

func TestTrusteeRevealsOnlyTheCommittedAttempt(t *testing.T) {
	type commitResponse = pomonav1.GetCommittedRoundResponse
	type revealRequest = pomonav1.RevealSharesRequest
	cluster := startCluster(t)
	abortedAttempt, attempt := cluster.startAttempt(1, 1), cluster.startAttempt(1, 2)
	aborted, abortedRequest := cluster.prepareQuorum(abortedAttempt, abortedAttempt.FinishUploads(t))
	validCommit, validRequest := cluster.prepareQuorum(attempt, attempt.FinishUploads(t))

	for _, testCase := range []struct {
		name           string
		edit           func(*commitResponse, *revealRequest)
		expectedReason pomonav1.ErrorReason
		expectedText   string
	}{
		{"request for the aborted attempt", func(_ *commitResponse, request *revealRequest) {
			request.Attempt, request.Digest = abortedRequest.Attempt, abortedRequest.Digest
		}, apierror.Stale, "attempt 2"},
		{"request for another digest", func(_ *commitResponse, request *revealRequest) { request.Digest[0] ^= 1 }, apierror.Stale, "digest"},
		{"empty request", func(_ *commitResponse, request *revealRequest) { request.Reset() }, apierror.Stale, `expected "", 0, 0`},
		{"commit of another study", func(commit *commitResponse, _ *revealRequest) { commit.Attempt.Study = "cheap" }, apierror.Stale, `"cheap"`},
		{"commit of another round", func(commit *commitResponse, _ *revealRequest) { commit.Attempt.Round = 9 }, apierror.Stale, "9, 2"},
		{"commit that carries the aborted attempt", func(commit *commitResponse, request *revealRequest) {
			commit.Certificate, commit.SealedSum = aborted.Certificate, aborted.SealedSum
			request.Attempt, request.Digest = abortedRequest.Attempt, abortedRequest.Digest
		}, apierror.Stale, "attempt 1"},
		{"commit of another digest", func(commit *commitResponse, _ *revealRequest) { commit.Certificate.Digest[0] ^= 1 }, apierror.Stale, "digest"},
		{"two signatures", func(commit *commitResponse, _ *revealRequest) {
			commit.Certificate.Signatures = commit.Certificate.Signatures[:2]
		}, apierror.InvalidArgument, "2 valid signatures"},
		{"repeated signer", func(commit *commitResponse, _ *revealRequest) {
			commit.Certificate.Signatures[2] = commit.Certificate.Signatures[1]
		}, apierror.InvalidArgument, "2 valid signatures"},
		{"signature of the aborted attempt", func(commit *commitResponse, _ *revealRequest) {
			commit.Certificate.Signatures[2] = aborted.Certificate.Signatures[2]
		}, apierror.InvalidArgument, "2 valid signatures"},
		{"package of the aborted attempt", func(commit *commitResponse, _ *revealRequest) {
			commit.SealedSum.Packages = aborted.SealedSum.Packages
		}, apierror.InvalidArgument, "was not sealed for digest"},
		{"no record", func(commit *commitResponse, _ *revealRequest) { commit.SealedSum = nil }, apierror.InvalidArgument, "unmasking record"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			commit, request := proto.CloneOf(validCommit), proto.CloneOf(validRequest)
			testCase.edit(commit, request)
			cluster.ledger.setCommit(commit)
			_, err := cluster.trustees[0].RevealShares(t.Context(), request)
			requireRefusal(t, err, testCase.expectedReason, testCase.expectedText)
		})
	}
	cluster.ledger.setCommit(validCommit)
	_, err := cluster.trustees[0].RevealShares(t.Context(), validRequest)
	testutil.RequireNoError(t, err)
}

func TestTrusteeRefusesSecondSurvivorSet(t *testing.T) {
	cluster := startCluster(t)
	attempt := cluster.startAttempt(1, 1)
	contributions := attempt.MaskAllVectors(t)
	firstSet, secondSet := attempt.ReplayUploads(t, contributions), attempt.ReplayUploads(t, contributions[1:])

	response, err := cluster.sendPrepare(0, attempt, firstSet)
	testutil.RequireNoError(t, err)
	_, err = cluster.sendPrepare(0, attempt, secondSet)
	requireRefusal(t, err, apierror.Conflict, "already has a signed survivor set")
	if retried, err := cluster.sendPrepare(0, attempt, firstSet); err != nil || retried.GetSignature() == nil ||
		!proto.Equal(retried, response) {
		t.Errorf("identical retry: response %v, error %v; expected the first response", retried, err)
	}

	cluster.restartTrustee(0)
	for _, closed := range []*secagg.ClosedRound{secondSet, firstSet} {
		_, err = cluster.sendPrepare(0, attempt, closed)
		requireRefusal(t, err, apierror.Stale, "stale trustee nonce")
	}

	// Writing the new nonce into the context invalidates every client's shares.
	updatedContext := cluster.newContext(1, 1)
	updatedContext.Epoch = cluster.Epoch
	attempt.Round, err = secagg.NewRound(cluster.Committee, updatedContext, attempt.Roster)
	testutil.RequireNoError(t, err)
	response, err = cluster.sendPrepare(0, attempt, attempt.ReplayUploads(t, contributions[1:]))
	if err != nil || len(response.GetBadShareIndexes()) != len(contributions)-1 || response.GetSignature() != nil {
		t.Errorf("replay under the new nonce: response %v, error %v; expected every survivor to be named", response, err)
	}
}

func TestConcurrentSurvivorSetsGetOneSignature(t *testing.T) {
	cluster := startCluster(t)
	attempt := cluster.startAttempt(1, 1)
	contributions := attempt.MaskAllVectors(t)
	reasons := make([]pomonav1.ErrorReason, len(contributions))
	var calls sync.WaitGroup
	for index := range contributions {
		closed := attempt.ReplayUploads(t, slices.Delete(slices.Clone(contributions), index, index+1))
		calls.Go(func() {
			_, err := cluster.sendPrepare(0, attempt, closed)
			reasons[index] = apierror.GetReason(err)
		})
	}
	calls.Wait()
	if others := slices.DeleteFunc(slices.Clone(reasons),
		func(reason pomonav1.ErrorReason) bool { return reason == apierror.Conflict }); len(others) != 1 ||
		others[0] != 0 {
		t.Errorf("reasons are %v, expected one success and otherwise conflicts", reasons)
	}
}

func TestTrusteeRefusesContextWithoutItsNonce(t *testing.T) {
	cluster := startCluster(t)
	attemptContext := cluster.newContext(1, 1)
	attemptContext.TrusteeNonces[3] = secagg.Nonce{}
	attempt := cluster.StartAttempt(t, attemptContext, cluster.Members)
	closed := attempt.FinishUploads(t)
	cluster.prepareQuorum(attempt, closed)
	_, err := cluster.sendPrepare(3, attempt, closed)
	requireRefusal(t, err, apierror.Stale, "stale trustee nonce")
}

func TestAddedKeysAreNotMissingAtPrepare(t *testing.T) {
	cluster := startCluster(t)
	attempt := cluster.startAttempt(1, 1)
	request := &pomonav1.AddClientKeysRequest{Roster: attempt.Roster.EncodeCompact()}
	for _, expectedCount := range []int{attempt.Roster.GetClientCount(), 0} {
		response, err := cluster.trustees[0].AddClientKeys(t.Context(), request)
		if err != nil || len(response.GetMissingKeyIndexes()) != expectedCount {
			t.Fatalf("response %v, error %v; expected %d missing_key_indexes", response, err, expectedCount)
		}
		for _, clientIndex := range response.GetMissingKeyIndexes() {
			request.SignedKeys = append(request.SignedKeys, attempt.Roster.GetEntry(int(clientIndex)).Key.Signed)
		}
	}
	if response, err := cluster.trustees[0].PrepareRound(t.Context(), attempt.FinishUploads(t).BuildPrepareRequest(0)); err != nil ||
		response.GetSignature() == nil {
		t.Errorf("response %v, error %v; expected a signature", response, err)
	}
}

func TestAddClientKeysRefusesMalformedRequests(t *testing.T) {
	cluster := startCluster(t)
	for expectedText, request := range map[string]*pomonav1.AddClientKeysRequest{
		"roster has 47 bytes":        {Roster: make([]byte, 47)},
		"at most 32768 clients":      {Roster: make([]byte, 48*(secagg.MaxClientCount+1))},
		"signed_keys has 32769 keys": {SignedKeys: make([][]byte, secagg.MaxClientCount+1)},
	} {
		_, err := cluster.trustees[0].AddClientKeys(t.Context(), request)
		requireRefusal(t, err, apierror.InvalidArgument, expectedText)
	}
}

func TestTrusteeRefusesSubstitutedKey(t *testing.T) {
	cluster := startCluster(t)
	original, operatorKey := cluster.Members[0].Key, identity.GenerateExchangeKey()
	publicKey := operatorKey.GetPublicKey()

	edited := slices.Clone(original.Signed)
	copy(edited[5:], publicKey[:])
	impostorAuthority, err := identity.NewAuthority(cluster.Deployment.GetManifest().DeploymentID, original.Principal.Hospital)
	testutil.RequireNoError(t, err)
	impostor, err := impostorAuthority.IssueCredential(original.Principal, identity.IssueOptions{})
	testutil.RequireNoError(t, err)
	aggregator, err := cluster.Deployment.IssueIdentity(identity.Principal{Role: identity.RoleAggregator, Name: "a"})
	testutil.RequireNoError(t, err)

	for name, signed := range map[string]identity.SignedClientKey{
		"key replaced under the client's signature": edited,
		"authority outside the manifest":            impostor.SignClientKey(cluster.Epoch, publicKey),
		"certificate of the operator":               aggregator.GetCredential().SignClientKey(cluster.Epoch, publicKey),
	} {
		t.Run(name, func(t *testing.T) {
			// The other clients skip their own verification, which would refuse the key too.
			key := &identity.ClientKey{
				ID:        signed.ComputeID(),
				Principal: original.Principal,
				Epoch:     cluster.Epoch,
				PublicKey: publicKey,
				Signed:    signed,
			}
			client, err := secagg.NewClient(cluster.Committee, key, operatorKey)
			testutil.RequireNoError(t, err)
			members := append(slices.Clone(cluster.Members[1:]), secaggtest.Member{Key: key, Client: client})
			attempt := cluster.StartAttempt(t, cluster.newContext(1, 1), members)
			closed := attempt.FinishUploads(t)
			_, err = cluster.sendPrepare(0, attempt, closed)
			requireRefusal(t, err, apierror.InvalidArgument, "signed_keys[")
			_, err = cluster.trustees[0].AddClientKeys(t.Context(),
				&pomonav1.AddClientKeysRequest{Roster: attempt.Roster.EncodeCompact(), SignedKeys: [][]byte{signed}})
			requireRefusal(t, err, apierror.InvalidArgument, "signed_keys[")

			// The genuine key does not stand in for the substitute's ID.
			request := closed.BuildPrepareRequest(0)
			for _, member := range cluster.Members {
				request.SignedKeys = append(request.SignedKeys, member.Key.Signed)
			}
			response, err := cluster.trustees[0].PrepareRound(t.Context(), request)
			if clientIndex, _ := attempt.Roster.FindIndex(key.ID); err != nil ||
				!proto.Equal(response, &pomonav1.PrepareRoundResponse{MissingKeyIndexes: []uint32{uint32(clientIndex)}}) {
				t.Errorf("response %v, error %v; expected only missing_key_indexes [%d]", response, err, clientIndex)
			}
		})
	}
}

func TestTrusteeNamesClientsWithBadShares(t *testing.T) {
	cluster := startCluster(t)
	attempt := cluster.startAttempt(1, 1)
	contributions := attempt.MaskAllVectors(t)
	// Client 2 is wrong for trustee 0 only, and client 5 sends client 6's shares.
	contributions[2].SealedShares[0] ^= 1
	contributions[5].SealedShares = contributions[6].SealedShares
	closed := attempt.ReplayUploads(t, contributions)
	for trusteeIndex, expectedIndexes := range [][]uint32{{2, 5}, {5}} {
		response, err := cluster.sendPrepare(trusteeIndex, attempt, closed)
		if err != nil || !proto.Equal(response, &pomonav1.PrepareRoundResponse{BadShareIndexes: expectedIndexes}) {
			t.Errorf("trustee %d: response %v, error %v; expected only bad_share_indexes %v", trusteeIndex, response, err, expectedIndexes)
		}
	}
	retry := cluster.StartAttempt(t, cluster.newContext(1, 2),
		slices.Concat(attempt.Members[:2], attempt.Members[3:5], attempt.Members[6:]))
	cluster.prepareQuorum(retry, retry.FinishUploads(t))
}

func TestTrusteeTakesTheStudyFromTheLedger(t *testing.T) {
	cluster := startCluster(t)
	for _, testCase := range []struct {
		edit           func(*secagg.Study)
		expectedReason pomonav1.ErrorReason
		expectedText   string
	}{
		{func(study *secagg.Study) { study.Name = "unknown" }, apierror.NotFound, `"unknown"`},
		{func(study *secagg.Study) { study.Settings.NoiseMultiplier = 1 }, apierror.InvalidArgument, "NoiseMultiplier:1"},
		{func(study *secagg.Study) { study.SpecificationHash[0] ^= 1 }, apierror.InvalidArgument, "context Study"},
		{func(study *secagg.Study) { study.Name = "renamed" }, apierror.InvalidArgument, "renamed"},
	} {
		attemptContext := cluster.newContext(1, 1)
		testCase.edit(&attemptContext.Study)
		attempt := cluster.StartAttempt(t, attemptContext, cluster.Members)
		_, err := cluster.sendPrepare(0, attempt, attempt.FinishUploads(t))
		requireRefusal(t, err, testCase.expectedReason, testCase.expectedText)
	}
}

func TestSteadyRoundNeedsNoKeysAndNoStudy(t *testing.T) {
	cluster := startCluster(t)
	attempt := cluster.startAttempt(1, 1)
	cluster.prepareQuorum(attempt, attempt.FinishUploads(t))

	closed := cluster.startAttempt(2, 1).FinishUploads(t, 0)
	response, err := cluster.trustees[0].PrepareRound(t.Context(), closed.BuildPrepareRequest(0))
	if !cluster.Committee.VerifySignature(0, closed.Digest, response.GetSignature()) {
		t.Errorf("response %v, error %v; expected a signature from the first call", response, err)
	}
	cluster.ledger.mutex.Lock()
	defer cluster.ledger.mutex.Unlock()
	if cluster.ledger.studyReadCount != 3 {
		t.Errorf("3 trustees read the study %d times, expected once each", cluster.ledger.studyReadCount)
	}
}

func TestTrusteeRefusesMalformedPrepare(t *testing.T) {
	cluster := startCluster(t)
	_, err := cluster.trustees[0].PrepareRound(t.Context(), &pomonav1.PrepareRoundRequest{Record: []byte{9}})
	requireRefusal(t, err, apierror.InvalidArgument, "format version 9")

	request := cluster.startAttempt(1, 1).FinishUploads(t).BuildPrepareRequest(0)
	request.SignedKeys = make([][]byte, 10)
	_, err = cluster.trustees[0].PrepareRound(t.Context(), request)
	requireRefusal(t, err, apierror.InvalidArgument, "signed_keys has 10 keys")
}

func TestOnlyAggregatorsMayCall(t *testing.T) {
	cluster := startCluster(t)
	for _, role := range identity.ListRoles() {
		principal := identity.Principal{Role: role, Name: "1"}
		switch {
		case role == identity.RoleAggregator:
			continue
		case role == identity.RoleTrustee:
			principal = cluster.Deployment.GetManifest().Trustees[1].GetPrincipal()
		case role.IsHospitalRole():
			principal.Hospital = identity.FormatHospitalName(0)
		}
		client := cluster.newClient(principal.String(), cluster.servers[0].GetAddress())
		_, nonceErr := client.GetNonce(t.Context(), &pomonav1.GetNonceRequest{})
		_, addErr := client.AddClientKeys(t.Context(), &pomonav1.AddClientKeysRequest{})
		_, prepareErr := client.PrepareRound(t.Context(), &pomonav1.PrepareRoundRequest{})
		_, revealErr := client.RevealShares(t.Context(), &pomonav1.RevealSharesRequest{})
		for _, err := range []error{nonceErr, addErr, prepareErr, revealErr} {
			if connect.CodeOf(err) != connect.CodePermissionDenied {
				t.Errorf("%s: error %v, expected permission denied", principal, err)
			}
		}
	}
}

func TestRunServesUntilCanceled(t *testing.T) {
	cluster := startCluster(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	address := listener.Addr().String()
	testutil.RequireNoError(t, listener.Close())
	configuration := &config.Config{
		File:     config.File{LedgerAddresses: []string{cluster.ledgerServer.GetAddress()}, Server: &config.Server{ListenAddress: address}},
		Identity: cluster.issueTrusteeIdentity(0),
	}
	configuration.TrusteeKeys = &identity.TrusteeKeys{
		SigningKey:  identity.GenerateSigningKey(),
		ExchangeKey: identity.GenerateExchangeKey(),
	}
	if err := trustee.Run(t.Context(), configuration); err == nil {
		t.Fatal("Run accepted keys that are not in the manifest")
	}

	configuration.TrusteeKeys = cluster.Deployment.TrusteeKeys[0]
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- trustee.Run(ctx, configuration) }()
	cluster.trustees[0] = cluster.newClient("aggregator/a", address)
	testutil.RequireNoError(t, transport.Retry(ctx, transport.RetryPolicy{}, func(ctx context.Context) error {
		_, err := cluster.trustees[0].GetNonce(ctx, &pomonav1.GetNonceRequest{})
		return err
	}))
	attempt := cluster.startAttempt(1, 1)
	cluster.prepareQuorum(attempt, attempt.FinishUploads(t))
	cancel()
	testutil.RequireNoError(t, <-result)
}
