package secagg_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/training/secagg/secaggtest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func requireErrorText(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected it to contain %q", err, expectedText)
	}
}

func TestLateUploadStaysMasked(t *testing.T) {
	const lateIndex = 3
	fixture := newFixture(t, 4, 3, 3, 3)
	attempt := fixture.startAttempt(t, 64)
	vector, assignment := attempt.GenerateVector(lateIndex), attempt.GetAssignment(lateIndex)
	_, masked := attempt.MaskVector(t, lateIndex, assignment, vector)
	closed := attempt.FinishUploads(t, lateIndex)
	revealedSeeds := slices.Collect(slices.Chunk(secagg.ReconstructSeeds(fixture.revealShares(t, attempt, closed), []int{0, 1}),
		secagg.SeedSize))
	if len(revealedSeeds) != 8+8 {
		t.Fatalf("%d seeds were revealed, expected 8 self seeds and 8 pairwise seeds", len(revealedSeeds))
	}
	isRevealed := func(seed []byte) bool {
		return slices.ContainsFunc(revealedSeeds, func(revealed []byte) bool { return bytes.Equal(revealed, seed) })
	}

	// The aggregator learns all of the late client's pairwise seeds, and no other.
	for clientIndex, member := range attempt.Members {
		for _, neighbor := range attempt.GetAssignment(clientIndex).Neighbors {
			neighborIndex, _ := attempt.Roster.FindIndex(neighbor)
			seed := member.Client.DerivePairSeed(neighbor, attempt.GetContext())
			if expected := clientIndex == lateIndex || neighborIndex == lateIndex; isRevealed(seed) != expected {
				t.Fatalf("seed of clients %d and %d: revealed is %t, expected %t", clientIndex, neighborIndex, !expected, expected)
			}
			if clientIndex == lateIndex && neighborIndex < lateIndex {
				kernel.AddMasks(masked, 0, seed)
			} else if clientIndex == lateIndex {
				kernel.SubtractMasks(masked, 0, seed)
			}
		}
	}
	// What remains is the self mask, and no revealed seed removes it.
	for _, seed := range append(revealedSeeds, nil) {
		candidate, equalCount := slices.Clone(masked), 0
		kernel.SubtractMasks(candidate, 0, seed)
		for index, value := range vector {
			if candidate[index] == value {
				equalCount++
			}
		}
		if equalCount > 1 {
			t.Fatalf("%d coordinates of the late upload are unmasked", equalCount)
		}
	}
}

func TestSessionMasksOnce(t *testing.T) {
	fixture := newFixture(t, 4, 1, 1, 1)
	attempt := fixture.startAttempt(t, 8)
	assignment, session, client := attempt.GetAssignment(0), attempt.Sessions[0], attempt.Members[0].Client

	// A refused call does not use up the session.
	_, _, err := session.StartMasking(assignment)
	requireErrorText(t, err, "has not been verified")
	testutil.RequireNoError(t, errors.Join(client.AddNeighborKey(attempt.Members[1].Key), client.AddNeighborKey(attempt.Members[2].Key)))

	var successCount atomic.Int32
	var calls sync.WaitGroup
	for range 8 {
		calls.Go(func() {
			if masker, _, err := session.StartMasking(assignment); err == nil {
				successCount.Add(1)
			} else if !errors.Is(err, secagg.ErrAlreadyMasked) || masker != nil {
				t.Errorf("error %v, masker %p; expected ErrAlreadyMasked and nil", err, masker)
			}
		})
	}
	calls.Wait()
	if successCount.Load() != 1 {
		t.Errorf("%d calls masked, expected 1", successCount.Load())
	}

	restarted, err := secagg.NewClient(fixture.Committee, attempt.Members[0].Key, attempt.Members[0].PrivateKey)
	testutil.RequireNoError(t, err)
	if _, _, err := restarted.Join(assignment.Context.Study).StartMasking(assignment); !errors.Is(err, secagg.ErrNotInRoster) {
		t.Errorf("restarted client with the same key: error %v, expected ErrNotInRoster", err)
	}
}

func TestSessionRefusesForeignAssignment(t *testing.T) {
	fixture := newFixture(t, 4, 2, 2, 2)
	attempt := fixture.startAttempt(t, 8)
	for expectedText, edit := range map[string]func(*secagg.Assignment){
		"Deployment":    func(assignment *secagg.Assignment) { assignment.Context.Deployment[0] ^= 1 },
		"CommitteeHash": func(assignment *secagg.Assignment) { assignment.Context.CommitteeHash[0] ^= 1 },
		"context Study": func(assignment *secagg.Assignment) { assignment.Context.Study.SpecificationHash[0] ^= 1 },
		"Parameters":    func(assignment *secagg.Assignment) { assignment.Context.Parameters.Sigma-- },
		"Epoch":         func(assignment *secagg.Assignment) { assignment.Context.Epoch++ },
		"ClientIndex 1": func(assignment *secagg.Assignment) { assignment.ClientIndex = 1 },
		"RosterHash":    func(assignment *secagg.Assignment) { assignment.Proof[0][0] ^= 1 },
		"4 Neighbors":   func(assignment *secagg.Assignment) { assignment.Neighbors = assignment.Neighbors[1:] },
		"ascending":     func(assignment *secagg.Assignment) { assignment.Neighbors[1] = assignment.Neighbors[0] },
		"2 nonzero TrusteeNonces": func(assignment *secagg.Assignment) {
			assignment.Context.TrusteeNonces = []secagg.Nonce{{1}, {}, {}, {2}}
		},
	} {
		assignment := attempt.GetAssignment(0)
		edit(assignment)
		requireErrorText(t, attempt.Sessions[0].CheckAssignment(assignment), expectedText)
	}
	testutil.RequireNoError(t, attempt.Sessions[0].CheckAssignment(attempt.GetAssignment(0)))
}

func TestClientRefusesUnusableKeys(t *testing.T) {
	fixture := newFixture(t, 4, 1, 1, 1)
	member := fixture.Members[0]
	_, err := secagg.NewClient(fixture.Committee, member.Key, identity.GenerateExchangeKey())
	requireErrorText(t, err, "does not belong")
	requireErrorText(t, member.Client.AddNeighborKey(member.Key), "client's own")
	key := *fixture.Members[1].Key
	key.PublicKey = identity.ExchangePublicKey{}
	requireErrorText(t, member.Client.AddNeighborKey(&key), "X25519")
	key.Epoch--
	requireErrorText(t, member.Client.AddNeighborKey(&key), "Epoch")
}

// A client that disagrees with the trustees about any part of the context, or
// about its neighbors, is named before anything is charged.
func TestTrusteeNamesClientWithDifferentView(t *testing.T) {
	const clientIndex = 7
	fixture := newFixture(t, 4, 15, 15, 15)
	for name, edit := range map[string]func(*secaggtest.Attempt, *secagg.Assignment){
		"round":   func(_ *secaggtest.Attempt, assignment *secagg.Assignment) { assignment.Context.Round++ },
		"attempt": func(_ *secaggtest.Attempt, assignment *secagg.Assignment) { assignment.Context.Attempt++ },
		"weights": func(_ *secaggtest.Attempt, assignment *secagg.Assignment) { assignment.Context.WeightsHash[31] ^= 1 },
		"trustee nonces": func(_ *secaggtest.Attempt, assignment *secagg.Assignment) {
			assignment.Context.TrusteeNonces = slices.Clone(assignment.Context.TrusteeNonces)
			assignment.Context.TrusteeNonces[3][0] ^= 1
		},
		"noise": func(_ *secaggtest.Attempt, assignment *secagg.Assignment) {
			assignment.Context.LargestHospitalSize = 1
			assignment.Context.Parameters = deriveParameters(t, &assignment.Context)
		},
		"neighbors": func(attempt *secaggtest.Attempt, assignment *secagg.Assignment) {
			for index := range assignment.Neighbors {
				assignment.Neighbors[index] = attempt.Members[clientIndex+1+index].Key.ID
			}
		},
	} {
		attempt := fixture.startAttempt(t, 8)
		assignment := attempt.GetAssignment(clientIndex)
		edit(attempt, assignment)
		contribution, masked := attempt.MaskVector(t, clientIndex, assignment, attempt.GenerateVector(clientIndex))
		_, err := attempt.AddUpload([]secagg.Contribution{contribution}, secagg.PackVector(masked, secagg.WholeBitWidth))
		testutil.RequireNoError(t, err)
		response, err := fixture.sendPrepare(t, attempt, 0, attempt.FinishUploads(t, clientIndex).BuildPrepareRequest(0))
		if err != nil || !slices.Equal(response.GetBadShareIndexes(), []uint32{clientIndex}) || response.GetSignature() != nil ||
			response.GetSealedPackage() != nil {
			t.Errorf("different %s: response %v, error %v; expected only bad_share_indexes [%d]", name, response, err, clientIndex)
		}
	}
}

func TestTrusteeRefusesUnsafeSurvivors(t *testing.T) {
	fixture := newFixture(t, 4, 30, 30, 30)
	for expectedText, isDropped := range map[string]func(attempt *secaggtest.Attempt, key *identity.ClientKey) bool{
		"from 2 hospitals": func(_ *secaggtest.Attempt, key *identity.ClientKey) bool {
			return key.Principal.Hospital == "hospital-2"
		},
		// agent-0 to agent-9 of two hospitals survive.
		"20 survivors are outside the largest hospital, expected at least 30": func(_ *secaggtest.Attempt, key *identity.ClientKey) bool {
			return key.Principal.Hospital != "hospital-0" && len(key.Principal.Name) > len("agent-9")
		},
		// One client keeps only its neighbors at a colluding hospital.
		`disconnected without hospital "hospital-2"`: func(attempt *secaggtest.Attempt, key *identity.ClientKey) bool {
			targetIndex, _ := attempt.Roster.FindIndex(fixture.Members[0].Key.ID)
			return key.Principal.Hospital != "hospital-2" && slices.Contains(attempt.GetAssignment(targetIndex).Neighbors, key.ID)
		},
	} {
		attempt := fixture.startAttempt(t, 4)
		for clientIndex, member := range attempt.Members {
			if !isDropped(attempt, member.Key) {
				attempt.UploadVector(t, clientIndex, attempt.GenerateVector(clientIndex))
			}
		}
		_, closeErr := attempt.Close()
		_, prepareErr := fixture.sendPrepare(t, attempt, 0, attempt.CloseUnchecked().BuildPrepareRequest(0))
		for _, err := range []error{closeErr, prepareErr} {
			// With no neighbor at hospital-2, the target is isolated without any hospital.
			requireErrorText(t, err, strings.TrimSuffix(expectedText, `"hospital-2"`))
			if !errors.Is(err, secagg.ErrUnsafeSurvivors) {
				t.Errorf("error %v, expected ErrUnsafeSurvivors", err)
			}
		}
	}
}

// Every client agrees with these contexts, so only the trustee's own derivation
// can refuse them.
func TestTrusteeDerivesParametersItself(t *testing.T) {
	fixture := newFixture(t, 4, 4, 2, 2)
	attempt := fixture.startAttempt(t, 8)
	attempt.EditContext(func(context *secagg.Context) { context.LargestHospitalSize = 2 })
	_, err := fixture.sendPrepare(t, attempt, 0, attempt.FinishUploads(t).BuildPrepareRequest(0))
	requireErrorText(t, err, "LargestHospitalSize is 2, expected 4")

	context := fixture.newContext(t, 8)
	approvedStudy := context.Study
	context.Study.Settings.NoiseMultiplier /= 2
	attempt = fixture.StartAttempt(t, context, fixture.Members)
	_, err = fixture.trustees[0].Prepare(attempt.FinishUploads(t).BuildPrepareRequest(0), approvedStudy)
	requireErrorText(t, err, "context Study")
}

func TestTrusteeRefusesInconsistentRequest(t *testing.T) {
	fixture := newFixture(t, 4, 2, 2, 2)
	attempt := fixture.startAttempt(t, 8)
	closed := attempt.FinishUploads(t, 0)
	valid := closed.BuildPrepareRequest(0)
	shifted := *closed.Record
	shifted.ShiftSeedCounts()
	flipLastBit := func(data []byte) []byte { return append(slices.Clone(data[:len(data)-1]), data[len(data)-1]^1) }
	for expectedText, fields := range map[string][3][]byte{
		"seed counts":          {shifted.EncodeBytes(), valid.Roster, valid.SealedShares},
		"roster has 287 bytes": {valid.Record, valid.Roster[1:], valid.SealedShares},
		"ascending order":      {valid.Record, slices.Concat(valid.Roster[48:], valid.Roster[:48]), valid.SealedShares},
		"roster repeats":       {valid.Record, slices.Concat(valid.Roster[:48], valid.Roster[:240]), valid.SealedShares},
		"RosterHash":           {valid.Record, flipLastBit(valid.Roster), valid.SealedShares},
		"has 559 bytes":        {valid.Record, valid.Roster, valid.SealedShares[1:]},
		"560 bytes with hash":  {valid.Record, valid.Roster, flipLastBit(valid.SealedShares)},
	} {
		request := closed.BuildPrepareRequest(0)
		request.Record, request.Roster, request.SealedShares = fields[0], fields[1], fields[2]
		_, err := fixture.sendPrepare(t, attempt, 0, request)
		requireErrorText(t, err, expectedText)
	}
	// No refusal used up the context.
	requireSum(t, closed, fixture.revealShares(t, attempt, closed), attempt.ExpectedSum)
}

// The trustee at index 0 colludes, and counts as having signed everything.
// However the others are split between two survivor sets, only one has a quorum.
func TestOnlyOneSurvivorSetReachesQuorum(t *testing.T) {
	fixture := newFixture(t, 4, 3, 3, 3)
	for split := range 1 << 3 {
		attempt := fixture.startAttempt(t, 4)
		contributions := attempt.MaskAllVectors(t)
		sets := [2]*secagg.ClosedRound{attempt.ReplayUploads(t, contributions), attempt.ReplayUploads(t, contributions[1:])}
		signatureCounts := [2]int{1, 1}
		for trusteeIndex := 1; trusteeIndex < 4; trusteeIndex++ {
			firstSet := split >> (trusteeIndex - 1) & 1
			for _, set := range []int{firstSet, 1 - firstSet} {
				if response, _ := fixture.sendPrepare(
					t, attempt, trusteeIndex, sets[set].BuildPrepareRequest(trusteeIndex),
				); response.GetSignature() != nil {
					signatureCounts[set]++
				}
			}
		}
		if quorum := fixture.Committee.GetQuorum(); (signatureCounts[0] >= quorum) == (signatureCounts[1] >= quorum) {
			t.Errorf("split %03b: signature counts are %v, expected exactly one quorum", split, signatureCounts)
		}
	}
}

// A hospital can certify any public key, another client's included. The copy's
// dropout reveals its pairwise seeds, which must not be the original's.
func TestCopiedPublicKeyHasDifferentSeeds(t *testing.T) {
	fixture := newFixture(t, 4, 1, 1, 1)
	client, original := fixture.Members[0].Client, fixture.Members[1]
	copied := fixture.NewMember(t, "client/hospital-2/copy", original.PrivateKey)
	testutil.RequireNoError(t, errors.Join(client.AddNeighborKey(original.Key), client.AddNeighborKey(copied.Key)))
	context := fixture.startAttempt(t, 4).GetContext()
	if bytes.Equal(client.DerivePairSeed(original.Key.ID, context), client.DerivePairSeed(copied.Key.ID, context)) {
		t.Error("the copy has the original's pairwise seed")
	}
}

// A client sees only its own Merkle path, so an aggregator can put two of its
// sessions in one context. Both then share the same pairwise seeds, so under a
// reused GCM key the XOR of their ciphertexts would be the XOR of two sharings
// of equal seeds, which reconstructs to zero.
func TestTwoSessionsInOneContextUseDifferentKeys(t *testing.T) {
	fixture := newFixture(t, 4, 1, 1, 1)
	attempt := fixture.startAttempt(t, 4)
	member := attempt.Members[0]
	sessions := [2]*secagg.Session{attempt.Sessions[0], member.Client.Join(attempt.GetContext().Study)}
	assignments := attempt.BuildAssignmentPair(0,
		[2]secagg.RosterEntry{{Key: member.Key, JoinNonce: sessions[0].GetNonce()}, {Key: member.Key, JoinNonce: sessions[1].GetNonce()}})
	var sealed [2]secagg.Contribution
	for index, session := range sessions {
		attempt.Sessions[0] = session
		sealed[index], _ = attempt.MaskVector(t, 0, assignments[index], attempt.GenerateVector(0))
	}
	difference := slices.Clone(sealed[0].SealedShares)
	for index, value := range sealed[1].SealedShares {
		difference[index] ^= value
	}
	size := len(difference) / 4
	seedDifference := secagg.ReconstructSeeds(map[int][]byte{0: difference[:size], 1: difference[size : 2*size]}, []int{0, 1})
	if bytes.Equal(seedDifference[secagg.SeedSize:2*secagg.SeedSize], make([]byte, secagg.SeedSize)) {
		t.Error("both sessions sealed their shares with one keystream")
	}
}

// A dropout reveals a pairwise seed, which must mask nothing in any other attempt.
func TestPairSeedDiffersBetweenAttempts(t *testing.T) {
	fixture := newFixture(t, 4, 1, 1, 1)
	client, neighbor := fixture.Members[0].Client, fixture.Members[1].Key
	testutil.RequireNoError(t, client.AddNeighborKey(neighbor))
	first, second := fixture.startAttempt(t, 4).GetContext(), fixture.startAttempt(t, 4).GetContext()
	if bytes.Equal(client.DerivePairSeed(neighbor.ID, first), client.DerivePairSeed(neighbor.ID, second)) {
		t.Error("two attempts have the same pairwise seed")
	}
}
