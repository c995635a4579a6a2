// Package secaggtest plays the clients and the aggregator of secure aggregation
// in tests and benchmarks.
package secaggtest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// Member is one client process.
type Member struct {
	Key        *identity.ClientKey
	PrivateKey identity.ExchangePrivateKey
	Client     *secagg.Client
}

// Consortium is a deployment and its clients.
type Consortium struct {
	Deployment *identity.Deployment
	Committee  *secagg.Committee
	Epoch      identity.Epoch
	Members    []Member
}

// NewConsortium returns a consortium with hospitalSizes[i] clients at hospital i.
func NewConsortium(t testing.TB, trusteeCount int, hospitalSizes ...int) *Consortium {
	t.Helper()
	deployment := identitytest.NewDeployment(t,
		identity.DeploymentOptions{TrusteeCount: trusteeCount, HospitalCount: max(trusteeCount, len(hospitalSizes))})
	committee, err := secagg.NewCommittee(deployment.GetManifest())
	testutil.RequireNoError(t, err)
	consortium := &Consortium{Deployment: deployment, Committee: committee, Epoch: identity.GetEpoch(time.Now())}
	for hospital, size := range hospitalSizes {
		for index := range size {
			principal := fmt.Sprintf("client/%s/agent-%d", identity.FormatHospitalName(hospital), index)
			consortium.Members = append(consortium.Members, consortium.NewMember(t, principal, identity.GenerateExchangeKey()))
		}
	}
	return consortium
}

// NewMember certifies privateKey for principal. It does not add the result to Members.
func (consortium *Consortium) NewMember(t testing.TB, principal string, privateKey identity.ExchangePrivateKey) Member {
	t.Helper()
	credential := identitytest.IssueIdentity(t, consortium.Deployment, principal).GetCredential()
	key, err := consortium.Deployment.GetManifest().VerifyClientKey(credential.SignClientKey(consortium.Epoch, privateKey.GetPublicKey()))
	testutil.RequireNoError(t, err)
	client, err := secagg.NewClient(consortium.Committee, key, privateKey)
	testutil.RequireNoError(t, err)
	return Member{Key: key, PrivateKey: privateKey, Client: client}
}

// NewSpec returns a serialized study specification whose encoded updates have
// vectorLength coordinates and whose max_dropout is 0.5, and its Study.
func NewSpec(t testutil.T, name string, vectorLength int) ([]byte, secagg.Study) {
	t.Helper()
	spec, err := studyspec.New(&pomonav1.StudySpec{
		Name: name, Tensors: []*pomonav1.TensorSpec{{Name: "weight", Shape: []uint64{uint64(vectorLength - 1)}}},
		ClipNorm: 1, NoiseMultiplier: 2, SamplingRate: 1, MaxDropout: new(0.5), MaxCohortSize: 10_000,
		InitialWeightsSha256: make([]byte, 32), RoundCount: 1000, ClientCount: studyspec.MaxClientCount,
		Optimizer: &pomonav1.OptimizerSpec{LearningRate: 0.1},
	})
	testutil.RequireNoError(t, err)
	return spec.Encoded, secagg.NewStudy(spec, 1)
}

// Attempt is an open attempt. Its slices are in roster order.
type Attempt struct {
	*secagg.Round
	Roster   *secagg.Roster
	Members  []Member
	Sessions []*secagg.Session
	// ExpectedSum is the plain sum of the vectors that UploadVector added.
	ExpectedSum []uint32

	committee *secagg.Committee
}

// StartAttempt joins members and opens an attempt. It sets context.Epoch.
func (consortium *Consortium) StartAttempt(t testutil.T, context secagg.Context, members []Member) *Attempt {
	t.Helper()
	attempt := &Attempt{
		Members:     slices.Clone(members),
		committee:   consortium.Committee,
		ExpectedSum: make([]uint32, context.Study.Settings.GetVectorLength()),
	}
	slices.SortFunc(attempt.Members, func(first, second Member) int { return slices.Compare(first.Key.ID[:], second.Key.ID[:]) })
	var entries []secagg.RosterEntry
	for _, member := range attempt.Members {
		session := member.Client.Join(context.Study)
		attempt.Sessions = append(attempt.Sessions, session)
		entries = append(entries, secagg.RosterEntry{Key: member.Key, JoinNonce: session.GetNonce()})
	}
	var err error
	attempt.Roster, err = secagg.NewRoster(entries)
	testutil.RequireNoError(t, err)
	context.Epoch = consortium.Epoch
	attempt.Round, err = secagg.NewRound(consortium.Committee, context, attempt.Roster)
	testutil.RequireNoError(t, err)
	return attempt
}

// MaskVector masks a copy of vector as the client at clientIndex, under assignment
// after a round trip through its encoding.
func (attempt *Attempt) MaskVector(
	t testutil.T, clientIndex int, assignment *secagg.Assignment, vector []uint32,
) (secagg.Contribution, []uint32) {
	t.Helper()
	assignment, err := secagg.ParseAssignment(assignment.EncodeBytes())
	testutil.RequireNoError(t, err)
	client := attempt.Members[clientIndex].Client
	for _, id := range client.ListMissingKeys(assignment.Neighbors) {
		neighborIndex, _ := attempt.Roster.FindIndex(id)
		testutil.RequireNoError(t, client.AddNeighborKey(attempt.Members[neighborIndex].Key))
	}
	// MaskBlock must overwrite the check coordinates, whatever a reused buffer holds.
	masked := slices.Concat(vector, slices.Repeat([]uint32{7}, secagg.CheckCoordinateCount))
	masker, sealedShares, err := attempt.Sessions[clientIndex].StartMasking(assignment)
	testutil.RequireNoError(t, err)
	masker.MaskBlock(masked, secagg.WholeBitWidth, nil)
	return secagg.Contribution{ClientIndex: clientIndex, SealedShares: sealedShares}, masked
}

// GenerateVector returns a pseudo-random update that depends on clientIndex.
func (attempt *Attempt) GenerateVector(clientIndex int) []uint32 {
	generator := rand.New(rand.NewPCG(attempt.GetContext().Round, uint64(clientIndex)))
	vector := make([]uint32, len(attempt.ExpectedSum))
	for index := range vector {
		vector[index] = generator.Uint32()
	}
	return vector
}

// UploadVector masks vector as the client at clientIndex, and adds it to the round.
func (attempt *Attempt) UploadVector(t testutil.T, clientIndex int, vector []uint32) {
	t.Helper()
	contribution, masked := attempt.MaskVector(t, clientIndex, attempt.GetAssignment(clientIndex), vector)
	_, err := attempt.AddUpload([]secagg.Contribution{contribution}, secagg.PackVector(masked, secagg.WholeBitWidth))
	testutil.RequireNoError(t, err)
	for index, value := range vector {
		attempt.ExpectedSum[index] += value
	}
}

// FinishUploads uploads for every client but skippedIndexes, and closes the round.
func (attempt *Attempt) FinishUploads(t testutil.T, skippedIndexes ...int) *secagg.ClosedRound {
	t.Helper()
	for clientIndex := range attempt.Members {
		if !slices.Contains(skippedIndexes, clientIndex) {
			attempt.UploadVector(t, clientIndex, attempt.GenerateVector(clientIndex))
		}
	}
	closed, err := attempt.Close()
	testutil.RequireNoError(t, err)
	return closed
}

// BuildCommit returns what the ledger serves after a commit of closed with the
// given responses, keyed by trustee index, and the request that reveals it.
func (attempt *Attempt) BuildCommit(
	closed *secagg.ClosedRound, responses map[int]*pomonav1.PrepareRoundResponse,
) (*pomonav1.GetCommittedRoundResponse, *pomonav1.RevealSharesRequest) {
	context := closed.Record.Context
	commit := &pomonav1.GetCommittedRoundResponse{
		Attempt:     &pomonav1.AttemptID{Study: context.Study.Name, Round: context.Round, Attempt: context.Attempt},
		Certificate: closed.Record.BuildCertificate(nil),
		SealedSum:   &pomonav1.SealedSum{UnmaskingRecord: closed.Record.EncodeBytes()},
	}
	for trusteeIndex := range attempt.committee.GetSize() {
		if response, found := responses[trusteeIndex]; found {
			name := attempt.committee.GetName(trusteeIndex)
			commit.Certificate.Signatures = append(commit.Certificate.Signatures,
				&pomonav1.TrusteeSignature{Trustee: name, Signature: response.GetSignature()})
			commit.SealedSum.Packages = append(commit.SealedSum.Packages,
				&pomonav1.TrusteePackage{Trustee: name, Package: response.GetSealedPackage()})
		}
	}
	return commit, &pomonav1.RevealSharesRequest{Attempt: proto.CloneOf(commit.Attempt), Digest: slices.Clone(closed.Digest[:])}
}

// ReplayUploads returns a second closed round of the same context, with only the
// given uploads, as a deviating aggregator could build.
func (attempt *Attempt) ReplayUploads(t testutil.T, contributions []secagg.Contribution) *secagg.ClosedRound {
	t.Helper()
	round, err := secagg.NewRound(attempt.committee, *attempt.GetContext(), attempt.Roster)
	testutil.RequireNoError(t, err)
	_, err = round.AddUpload(contributions, secagg.PackVector(make([]uint32, round.GetContext().GetMaskedLength()), secagg.WholeBitWidth))
	testutil.RequireNoError(t, err)
	closed, err := round.Close()
	testutil.RequireNoError(t, err)
	return closed
}

// MaskAllVectors returns every client's contribution, and uploads none.
func (attempt *Attempt) MaskAllVectors(t testutil.T) []secagg.Contribution {
	t.Helper()
	contributions := make([]secagg.Contribution, len(attempt.Members))
	for clientIndex := range contributions {
		contributions[clientIndex], _ = attempt.MaskVector(t, clientIndex, attempt.GetAssignment(clientIndex),
			attempt.GenerateVector(clientIndex))
	}
	return contributions
}
