package agent

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/locator"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/net/transport/transporttest"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/account"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const (
	testStudyName      = "study"
	testParameterCount = 100
)

// fixture is a mock ledger and aggregator. It announces one attempt, gives each client that joins a
// roster of its own with three other hospitals, and admits the patients with an even index.
type fixture struct {
	// Ledger is set by the tests of an agent with an account.
	account.Ledger
	t          testing.TB
	deployment *identity.Deployment
	shared     *Shared
	spec       *studyspec.Spec
	address    string
	otherKeys  []*identity.ClientKey
	uploads    chan receivedUpload
	// releases answers AwaitModel.
	releases chan *pomonav1.ModelVersion
	// releasedFiles maps a version in a URL to its file. Any other version gets weights.
	releasedFiles sync.Map

	// A test may change these fields before its first call.
	timing         Timing
	weights        []byte
	announcement   *pomonav1.AttemptAnnouncement
	uploadWindow   time.Duration
	uploadBitWidth uint32
	editRound      func(*secagg.Context, *secagg.RosterEntry)
	editAssignment func(*secagg.Assignment)
	editSignedKeys func([][]byte)
	beforeDownload func(context.Context)
	// failedUploadCount uploads are answered with Unavailable.
	failedUploadCount atomic.Int32
	// blockJoin makes Join wait for its caller to give up.
	blockJoin bool

	record                                      atomic.Pointer[pomonav1.Study]
	isLeaseLost                                 atomic.Bool
	lookupCount, downloadCount, keyRequestCount atomic.Int32
	laterAnnouncement                           atomic.Pointer[pomonav1.AttemptAnnouncement]
	joinedKeys                                  sync.Map
	lastJoin                                    atomic.Pointer[pomonav1.JoinRequest]
}

type receivedUpload struct {
	body        []byte
	arrivalTime time.Time
}

func mustSucceed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newFixture(t testing.TB, samplingRate float64) *fixture {
	return newSizedFixture(t, samplingRate, testParameterCount)
}

func newSizedFixture(t testing.TB, samplingRate float64, parameterCount int) *fixture {
	fixture := &fixture{
		t:            t,
		deployment:   identitytest.NewDeployment(t, identity.DeploymentOptions{}),
		timing:       Timing{SendImmediately: true},
		uploadWindow: time.Minute,
		uploads:      make(chan receivedUpload, 16),
	}
	fixture.releases = make(chan *pomonav1.ModelVersion)
	weights, err := model.New([]model.Tensor{{Name: "weight", Shape: []int{parameterCount}}})
	mustSucceed(t, err)
	fixture.weights = weights.EncodeSafetensors()
	hash := sha256.Sum256(fixture.weights)
	fixture.spec, err = studyspec.New(&pomonav1.StudySpec{
		Name:                 testStudyName,
		Tensors:              studyspec.ListTensors(weights),
		InitialWeightsSha256: hash[:],
		RoundCount:           2,
		ClipNorm:             1,
		NoiseMultiplier:      1,
		SamplingRate:         samplingRate,
		MaxCohortSize:        1000,
		ClientCount:          4,
		Optimizer:            &pomonav1.OptimizerSpec{LearningRate: 1},
		JoinTimeout:          durationpb.New(time.Second),
		UploadTimeout:        durationpb.New(2 * time.Second),
	})
	mustSucceed(t, err)
	fixture.shared, err = NewShared(fixture.deployment.ManifestStore)
	mustSucceed(t, err)
	epoch := identity.GetEpoch(time.Now())
	fixture.announcement = &pomonav1.AttemptAnnouncement{
		Attempt: &pomonav1.AttemptID{
			Study:   testStudyName,
			Round:   1,
			Attempt: 1,
		},
		Epoch:          uint64(epoch),
		Model:          &pomonav1.ModelVersion{Sha256: hash[:]},
		JoinTimeLeft:   durationpb.New(time.Minute),
		UploadTimeLeft: durationpb.New(time.Minute),
	}
	for hospital := 1; hospital <= 3; hospital++ {
		key, err := fixture.deployment.GetManifest().VerifyClientKey(signNewKey(t, fixture.deployment, hospital))
		mustSucceed(t, err)
		fixture.otherKeys = append(fixture.otherKeys, key)
	}

	mux := http.NewServeMux()
	mux.Handle(pomonav1connect.NewAggregatorServiceHandler(fixture))
	mux.HandleFunc(roundwire.ModelPattern, fixture.serveModel)
	mux.HandleFunc(roundwire.UploadPattern, fixture.serveUpload)
	clients := []identity.Role{identity.RoleClient}
	fixture.address = transporttest.StartServer(t, transport.ServerOptions{
		Identity: identitytest.IssueIdentity(t, fixture.deployment, "aggregator/mock"),
		Handler:  mux,
		Permissions: transport.Permissions{
			pomonav1connect.AggregatorServiceAwaitAttemptProcedure:   clients,
			pomonav1connect.AggregatorServiceAwaitModelProcedure:     clients,
			pomonav1connect.AggregatorServiceJoinProcedure:           clients,
			pomonav1connect.AggregatorServiceGetClientKeysProcedure:  clients,
			pomonav1connect.AggregatorServicePostponeUploadProcedure: clients,
			roundwire.ModelPattern:                                   clients,
			roundwire.UploadPattern:                                  clients,
		},
	}).GetAddress()
	fixture.setRecord(pomonav1.StudyState_STUDY_STATE_RUNNING, fixture.address)
	return fixture
}

func signNewKey(t testing.TB, deployment *identity.Deployment, hospital int) identity.SignedClientKey {
	credential := identitytest.IssueIdentity(t, deployment, fmt.Sprintf("client/hospital-%d/other", hospital)).GetCredential()
	return credential.SignClientKey(identity.GetEpoch(time.Now()), identity.GenerateExchangeKey().GetPublicKey())
}

func (fixture *fixture) setRecord(state pomonav1.StudyState, address string) {
	fixture.record.Store(&pomonav1.Study{Name: testStudyName, Spec: fixture.spec.Encoded, State: state, AggregatorAddress: address})
}

func (fixture *fixture) newAgent(name string) *Agent {
	local := identitytest.IssueIdentity(fixture.t, fixture.deployment, "client/hospital-0/"+name)
	agent, err := New(
		Options{
			Shared:   fixture.shared,
			Identity: local,
			Dialer:   transport.NewDialer(local, nil),
			Ledger:   fixture,
			Timing:   fixture.timing,
			Logger:   slog.New(slog.DiscardHandler),
		},
	)
	mustSucceed(fixture.t, err)
	fixture.t.Cleanup(agent.Close)
	return agent
}

func (fixture *fixture) waitForAttempt(agent *Agent) (*Attempt, error) {
	study, err := agent.OpenStudy(fixture.t.Context(), testStudyName, fixture.spec.Hash)
	if err != nil {
		return nil, err
	}
	return study.AwaitAttempt(fixture.t.Context())
}

// joinAttempt takes agent through every stage before training.
func (fixture *fixture) joinAttempt(agent *Agent, patients ...patient.Index) (*Update, error) {
	attempt, err := fixture.waitForAttempt(agent)
	if err != nil {
		return nil, err
	}
	if _, err := attempt.FetchModel(fixture.t.Context()); err != nil {
		return nil, err
	}
	return attempt.Join(fixture.t.Context(), patients)
}

func (fixture *fixture) GetStudy(context.Context, *pomonav1.GetStudyRequest) (*pomonav1.GetStudyResponse, error) {
	fixture.lookupCount.Add(1)
	return &pomonav1.GetStudyResponse{Study: fixture.record.Load()}, nil
}

func (fixture *fixture) LocateStudies(
	_ context.Context, request *pomonav1.LocateStudiesRequest,
) (*pomonav1.LocateStudiesResponse, error) {
	fixture.lookupCount.Add(1)
	readStudy := func(string) (*pomonav1.Study, error) { return fixture.record.Load(), nil }
	return &pomonav1.LocateStudiesResponse{Locations: locator.ReadEachStudy(request.GetStudies(), readStudy)}, nil
}

func (*fixture) Close() {}

func (fixture *fixture) AwaitAttempt(ctx context.Context, request *pomonav1.AwaitAttemptRequest) (*pomonav1.AwaitAttemptResponse, error) {
	if request.GetAfter() == nil {
		return &pomonav1.AwaitAttemptResponse{Announcement: fixture.announcement, StudyState: pomonav1.StudyState_STUDY_STATE_RUNNING}, nil
	}
	for !fixture.isLeaseLost.Load() {
		if later := fixture.laterAnnouncement.Swap(nil); later != nil {
			return &pomonav1.AwaitAttemptResponse{Announcement: later, StudyState: pomonav1.StudyState_STUDY_STATE_RUNNING}, nil
		}
		if err := transport.Sleep(ctx, 10*time.Millisecond); err != nil {
			return nil, err
		}
	}
	return nil, apierror.New(apierror.NotLeaseHolder, "lease lost")
}

func (fixture *fixture) AwaitModel(
	ctx context.Context, _ *pomonav1.AwaitModelRequest,
) (*pomonav1.AwaitModelResponse, error) {
	select {
	case version := <-fixture.releases:
		return &pomonav1.AwaitModelResponse{Model: version, StudyState: pomonav1.StudyState_STUDY_STATE_RUNNING}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (fixture *fixture) Join(ctx context.Context, request *pomonav1.JoinRequest) (*pomonav1.JoinResponse, error) {
	if fixture.blockJoin {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	// Each signed key serves one join, as if the aggregator restarted after it.
	if len(request.GetSignedKey()) == 0 {
		return &pomonav1.JoinResponse{NeedsSignedKey: true}, nil
	}
	key, err := fixture.deployment.GetManifest().VerifyClientKey(request.GetSignedKey())
	if err != nil {
		return nil, err
	}
	fixture.joinedKeys.Store(key.ID, nil)
	fixture.lastJoin.Store(request)
	context := secagg.Context{
		Study: secagg.Study{Name: testStudyName, SpecificationHash: fixture.spec.Hash, Settings: fixture.spec.GetTrainingMechanism().Settings},
		Round: request.GetAttempt().GetRound(), Attempt: request.GetAttempt().GetAttempt(), Epoch: key.Epoch,
		WeightsHash:   secagg.Hash(fixture.announcement.GetModel().GetSha256()),
		TrusteeNonces: []secagg.Nonce{{1}, {2}, {3}, {4}},
	}
	entries := []secagg.RosterEntry{{Key: key, JoinNonce: secagg.Nonce(request.GetJoinNonce())}}
	if fixture.editRound != nil {
		fixture.editRound(&context, &entries[0])
	}
	for _, other := range fixture.otherKeys {
		entries = append(entries, secagg.RosterEntry{Key: other})
	}
	roster, err := secagg.NewRoster(entries)
	if err != nil {
		return nil, err
	}
	committee, err := secagg.NewCommittee(fixture.deployment.GetManifest())
	if err != nil {
		return nil, err
	}
	round, err := secagg.NewRound(committee, context, roster)
	if err != nil {
		return nil, err
	}
	clientIndex, _ := roster.FindIndex(key.ID)
	assignment := round.GetAssignment(clientIndex)
	if fixture.editAssignment != nil {
		fixture.editAssignment(assignment)
	}
	patients, err := patient.DecodeList(nil, request.GetPatientList())
	mask := roundwire.NewPositionMask(len(patients))
	for position, index := range patients {
		if index%2 == 0 {
			mask.AddPosition(position)
		}
	}
	return &pomonav1.JoinResponse{
		Assignment:     assignment.EncodeBytes(),
		AdmittedMask:   mask,
		UploadBitWidth: fixture.uploadBitWidth,
		UploadTimeLeft: durationpb.New(fixture.uploadWindow),
	}, err
}

func (fixture *fixture) GetClientKeys(_ context.Context, request *pomonav1.GetClientKeysRequest) (*pomonav1.GetClientKeysResponse, error) {
	fixture.keyRequestCount.Add(1)
	response := &pomonav1.GetClientKeysResponse{}
	for _, id := range request.GetKeyIds() {
		for _, key := range fixture.otherKeys {
			if key.ID == identity.KeyID(id) {
				response.SignedKeys = append(response.SignedKeys, key.Signed)
			}
		}
	}
	if fixture.editSignedKeys != nil {
		fixture.editSignedKeys(response.SignedKeys)
	}
	return response, nil
}

func (*fixture) PostponeUpload(context.Context, *pomonav1.PostponeUploadRequest) (*pomonav1.PostponeUploadResponse, error) {
	return &pomonav1.PostponeUploadResponse{}, nil
}

func (fixture *fixture) serveModel(writer http.ResponseWriter, request *http.Request) {
	if fixture.beforeDownload != nil {
		fixture.beforeDownload(request.Context())
	}
	file := fixture.weights
	if released, found := fixture.releasedFiles.Load(request.PathValue("version")); found {
		file = released.([]byte)
	}
	fixture.downloadCount.Add(1)
	roundwire.ServeModel(writer, request, &roundwire.ModelFile{Bytes: file})
}

func (fixture *fixture) serveUpload(writer http.ResponseWriter, request *http.Request) {
	arrivalTime := time.Now()
	body, err := io.ReadAll(request.Body)
	fixture.uploads <- receivedUpload{body, arrivalTime}
	if err != nil || fixture.failedUploadCount.Add(-1) >= 0 {
		transport.WriteError(writer, request, apierror.New(apierror.Unavailable, "upload failed"))
		return
	}
	encoded, _ := proto.Marshal(&pomonav1.UploadResponse{Added: true, AcceptedClientIndexes: []uint32{0, 1, 2, 3}})
	_, _ = writer.Write(encoded)
}
