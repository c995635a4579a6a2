package aggregator

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// testClient speaks the protocol one message at a time, so that a test can omit or alter any.
type testClient struct {
	sendDelay              *durationpb.Duration
	study                  *testStudy
	index                  int
	local                  *identity.Identity
	control, vectors       *http.Client
	key                    *identity.ClientKey
	masker                 *secagg.Client
	patients               []patient.Index
	hasNoEvaluationPatient bool
}

type announcedAttempt struct {
	*pomonav1.AttemptAnnouncement
	address string
}

func newTestClient(study *testStudy, hospitalIndex, index int) *testClient {
	t, deployment := study.t, study.cluster.Deployment
	t.Helper()
	local := identitytest.IssueIdentity(t, deployment,
		fmt.Sprintf("client/%s/%.61s-%d", identity.FormatHospitalName(hospitalIndex), study.spec.GetName(), index))
	dialer, peer := transport.NewDialer(local, nil), transport.Peer{Role: identity.RoleAggregator}
	client := &testClient{
		study:   study,
		index:   index,
		local:   local,
		control: dialer.NewControlClient(peer),
		vectors: dialer.NewVectorClient(peer),
	}
	t.Cleanup(client.control.CloseIdleConnections)
	t.Cleanup(client.vectors.CloseIdleConnections)

	privateKey := identity.GenerateExchangeKey()
	client.key = requireValue(deployment.GetManifest().
		VerifyClientKey(local.GetCredential().SignClientKey(identity.GetEpoch(time.Now()), privateKey.GetPublicKey())))(t)
	client.masker = requireValue(secagg.NewClient(requireValue(secagg.NewCommittee(deployment.GetManifest()))(t), client.key, privateKey))(
		t)
	return client
}

func (client *testClient) getService(address string) pomonav1connect.AggregatorServiceClient {
	return pomonav1connect.NewAggregatorServiceClient(client.control, transport.FormatURL(address), transport.NewClientOptions())
}

func (client *testClient) getOwnPatient() string { return fmt.Sprintf("own-%d", client.index) }

// participation is one client's messages in one attempt.
type participation struct {
	client  *testClient
	address string
	session *secagg.Session
	request *pomonav1.JoinRequest

	// joinAttempt sets the fields below.
	response          *pomonav1.JoinResponse
	assignment        *secagg.Assignment
	bitWidth          int
	admitted          []patient.Index
	plaintext, masked []uint32
	header            *pomonav1.UploadHeader
}

func (client *testClient) newParticipation(announced announcedAttempt) *participation {
	session := client.masker.Join(secagg.NewStudy(client.study.spec, announced.GetAttempt().GetRound()))
	nonce := session.GetNonce()
	slices.Sort(client.patients)
	return &participation{client: client, address: announced.address, session: session, request: &pomonav1.JoinRequest{
		Attempt: announced.GetAttempt(), JoinNonce: nonce[:], KeyId: client.key.ID[:], SignedKey: client.key.Signed,
		PatientList: requireValue(patient.EncodeList(client.patients))(client.study.t), HasNoEvaluationPatient: client.hasNoEvaluationPatient,
		SendDelay: client.sendDelay,
	}}
}

func (participation *participation) sendJoin(request *pomonav1.JoinRequest) (*pomonav1.JoinResponse, error) {
	return participation.client.getService(participation.address).Join(participation.client.study.t.Context(), request)
}

// joinAttempt joins, fetches the neighbors' keys, and masks a pseudo-random plaintext.
func (participation *participation) joinAttempt() (err error) {
	client, id := participation.client, participation.request.GetAttempt()
	if participation.response, err = participation.sendJoin(participation.request); err != nil {
		return err
	}
	if participation.assignment, err = secagg.ParseAssignment(participation.response.GetAssignment()); err != nil {
		return err
	}
	if participation.bitWidth, err = secagg.ParseBitWidth("upload_bit_width", participation.response.GetUploadBitWidth()); err != nil {
		return err
	}
	mask, err := roundwire.ParsePositionMask(participation.response.GetAdmittedMask(), len(client.patients))
	if err != nil {
		return err
	}
	participation.admitted = mask.AppendSelected(nil, client.patients)
	if err := participation.addNeighborKeys(); err != nil {
		return err
	}

	roundContext := &participation.assignment.Context
	random := rand.New(rand.NewPCG(id.GetRound()<<32|uint64(id.GetAttempt()), uint64(client.index)))
	for range roundContext.Parameters.GetVectorLength() {
		participation.plaintext = append(participation.plaintext, random.Uint32())
	}
	participation.masked = make([]uint32, roundContext.GetMaskedLength())
	copy(participation.masked, participation.plaintext)
	masker, sealedShares, err := participation.session.StartMasking(participation.assignment)
	if err != nil {
		return err
	}
	roundingErrors := make([]uint32, len(participation.plaintext))
	masker.MaskBlock(participation.masked, participation.bitWidth, roundingErrors)
	kernel.AddVector(participation.plaintext, roundingErrors)
	participation.header = &pomonav1.UploadHeader{
		Attempt:      id,
		Contributors: []*pomonav1.Contributor{{ClientIndex: participation.assignment.ClientIndex, SealedShares: sealedShares}},
	}
	return nil
}

func (participation *participation) addNeighborKeys() error {
	client := participation.client
	request := &pomonav1.GetClientKeysRequest{Attempt: participation.request.GetAttempt()}
	for _, id := range client.masker.ListMissingKeys(participation.assignment.Neighbors) {
		request.KeyIds = append(request.KeyIds, id[:])
	}
	response, err := client.getService(participation.address).GetClientKeys(client.study.t.Context(), request)
	for _, signed := range response.GetSignedKeys() {
		key, err := client.local.GetManifest().VerifyClientKey(signed)
		if err != nil {
			return err
		}
		if err := client.masker.AddNeighborKey(key); err != nil {
			return err
		}
	}
	return err
}

func (participation *participation) sendUpload() (*pomonav1.UploadResponse, error) {
	return participation.sendAlteredUpload(participation.header, participation.masked, nil)
}

// sendAlteredUpload uploads header and vector. If continuation is not nil, the second half of the
// body is replaced by what it reads.
func (participation *participation) sendAlteredUpload(
	header *pomonav1.UploadHeader, vector []uint32, continuation io.Reader,
) (*pomonav1.UploadResponse, error) {
	packed := secagg.PackVector(vector, participation.bitWidth)
	request, err := roundwire.NewUploadRequest(participation.client.study.t.Context(), participation.address, header, packed)
	if err != nil {
		return nil, err
	}
	if continuation != nil {
		body, _ := io.ReadAll(request.Body)
		firstHalf := bytes.NewReader(body[:len(body)-len(packed.Bytes)/2])
		request.Body, request.GetBody = io.NopCloser(io.MultiReader(firstHalf, continuation)), nil
	}
	return roundwire.SendUpload(participation.client.vectors, request)
}
