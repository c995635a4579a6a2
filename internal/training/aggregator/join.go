package aggregator

import (
	"context"
	"hash/maphash"
	"sync"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

var patientListHashSeed = maphash.MakeSeed()

// Join implements pomonav1connect.AggregatorServiceHandler.
func (aggregator *aggregator) Join(ctx context.Context, request *pomonav1.JoinRequest) (*pomonav1.JoinResponse, error) {
	attempt, err := aggregator.findAttempt(request.GetAttempt())
	if err != nil {
		return nil, err
	}
	needsSignedKey, err := aggregator.addJoin(ctx, attempt, transport.GetPrincipal(ctx), request)
	if err != nil {
		return nil, err
	}
	if needsSignedKey {
		return &pomonav1.JoinResponse{NeedsSignedKey: true}, nil
	}
	admission, err := attempt.waitForAdmission(ctx)
	if err != nil {
		return nil, err
	}
	return admission.answerJoin(ctx, request), nil
}

// JoinBatch implements pomonav1connect.JoinBatchServiceHandler. Each join gets the checks of Join,
// for the named client of the relay's own hospital.
func (aggregator *aggregator) JoinBatch(ctx context.Context, request *pomonav1.JoinBatchRequest) (*pomonav1.JoinBatchResponse, error) {
	joins := request.GetJoins()
	if len(joins) > roundwire.MaxJoinBatchLength {
		return nil, apierror.New(apierror.InvalidArgument, "joins has %d elements, expected at most %d",
			len(joins), roundwire.MaxJoinBatchLength)
	}
	attempt, err := aggregator.findAttempt(request.GetAttempt())
	if err != nil {
		return nil, err
	}
	// The joins run concurrently, because each may wait for the enrollment of an unreachable shard.
	response := &pomonav1.JoinBatchResponse{Results: make([]*pomonav1.RelayedJoinResult, len(joins))}
	var checks sync.WaitGroup
	for position, join := range joins {
		checks.Go(func() { response.Results[position] = aggregator.addRelayedJoin(ctx, attempt, join) })
	}
	checks.Wait()

	var joinedPositions []int
	for position, result := range response.Results {
		if result.GetResponse().GetNeedsSignedKey() {
			return response, nil
		}
		if result.GetError() == nil {
			joinedPositions = append(joinedPositions, position)
		}
	}
	if len(joinedPositions) == 0 {
		return response, nil
	}
	admission, err := attempt.waitForAdmission(ctx)
	if err != nil {
		return nil, err
	}
	for _, position := range joinedPositions {
		response.Results[position].Response = admission.answerJoin(ctx, joins[position].GetRequest())
	}
	return response, nil
}

// addRelayedJoin returns an empty result if the client has joined.
func (aggregator *aggregator) addRelayedJoin(
	ctx context.Context, attempt *attempt, join *pomonav1.RelayedJoin,
) *pomonav1.RelayedJoinResult {
	client := identity.Principal{Role: identity.RoleClient, Hospital: transport.GetPrincipal(ctx).Hospital, Name: join.GetClientName()}
	if err := client.Validate(); err != nil {
		return &pomonav1.RelayedJoinResult{Error: apierror.NewDetail(apierror.InvalidArgument, "client_name: %.200s", err)}
	}
	needsSignedKey, err := aggregator.addJoin(ctx, attempt, client, join.GetRequest())
	switch {
	case needsSignedKey:
		return &pomonav1.RelayedJoinResult{Response: &pomonav1.JoinResponse{NeedsSignedKey: true}}
	case err == nil:
		return &pomonav1.RelayedJoinResult{}
	case apierror.GetDetail(err) == nil:
		return &pomonav1.RelayedJoinResult{Error: apierror.NewDetail(apierror.Unavailable, "%v", err)}
	default:
		return &pomonav1.RelayedJoinResult{Error: apierror.GetDetail(err)}
	}
}

// addJoin adds client to the roster, unless an identical join already has, or its signed key is needed.
func (aggregator *aggregator) addJoin(
	ctx context.Context, attempt *attempt, client identity.Principal, request *pomonav1.JoinRequest,
) (needsSignedKey bool, err error) {
	if length := len(request.GetJoinNonce()); length != secagg.NonceSize {
		return false, apierror.New(apierror.InvalidArgument, "join_nonce has %d bytes, expected %d", length, secagg.NonceSize)
	}
	keyID, err := roundwire.ParseKeyID("key_id", request.GetKeyId())
	if err != nil {
		return false, err
	}
	join := joinFingerprint{keyID, secagg.Nonce(request.GetJoinNonce()), maphash.Bytes(patientListHashSeed, request.GetPatientList())}
	if existing, err := attempt.findMember(client, join); existing != nil || err != nil {
		return false, err
	}
	key, err := aggregator.resolveClientKey(client, attempt.epoch, keyID, request.GetSignedKey())
	if key == nil {
		return err == nil, err
	}
	releaseDecoding, err := attempt.reserveDecoding(patient.CountList(request.GetPatientList()) + patient.CountList(request.GetExhaustedPatientList()))
	if err != nil {
		return false, err
	}
	defer releaseDecoding()
	patients, err := aggregator.verifyPatientList(ctx, client.Hospital, request.GetPatientList())
	if err != nil {
		return false, err
	}
	var exhausted *patientList
	if encoded := request.GetExhaustedPatientList(); len(encoded) > 0 {
		if exhausted, err = aggregator.verifyPatientList(ctx, client.Hospital, encoded); err != nil {
			return false, err
		}
	}
	return false, attempt.addMember(
		&member{
			join:                    join,
			key:                     key,
			hasSignedKey:            len(request.GetSignedKey()) > 0,
			hasUnconfirmedEmptyList: len(request.GetPatientList()) == 0 && !request.GetHasNoEvaluationPatient(),
			patients:                patients,
			exhausted:               exhausted,
			postponedCount:          request.GetPostponedPatientCount(),
			heldCount:               min(request.GetHeldPatientCount(), request.GetPostponedPatientCount()),
			reportsOmissions:        request.GetReportsOmissions(),
			uploadLock:              make(chan struct{}, 1),
		},
	)
}

// answerJoin returns the response to a request that addJoin has accepted. The client's send_delay counts from each response.
func (admission *admission) answerJoin(ctx context.Context, request *pomonav1.JoinRequest) *pomonav1.JoinResponse {
	clientIndex, _ := admission.roster.FindIndex(identity.KeyID(request.GetKeyId()))
	// A relay may hold its client's vector, so only its report makes that client overdue.
	if transport.GetPrincipal(ctx).Role == identity.RoleClient {
		admission.uploads.StartSendDelay(uint32(clientIndex), request.GetSendDelay())
	}
	return &pomonav1.JoinResponse{
		UploadBitWidth: roundwire.SelectOfferedBitWidth(ctx, admission.uploadBitWidth),
		Assignment:     admission.round.EncodeAssignment(clientIndex),
		AdmittedMask:   admission.members[clientIndex].patients.mask,
		UploadTimeLeft: roundwire.ComputeTimeLeft(admission.uploadDeadline),
	}
}

// resolveClientKey returns client's verified key for epoch, or nil if the key is not cached and
// signed is empty.
func (aggregator *aggregator) resolveClientKey(
	client identity.Principal, epoch identity.Epoch, id identity.KeyID, signed identity.SignedClientKey,
) (*identity.ClientKey, error) {
	key, found := aggregator.clientKeys.FindKey(id)
	if !found {
		if len(signed) == 0 {
			return nil, nil
		}
		if signedID := signed.ComputeID(); signedID != id {
			return nil, apierror.New(apierror.InvalidArgument, "key_id is %s, expected the SHA-256 of signed_key, %s", id, signedID)
		}
		var err error
		if key, err = aggregator.clientKeys.VerifyKey(signed); err != nil {
			return nil, apierror.New(apierror.InvalidArgument, "signed_key: %v", err)
		}
	}
	if key.Principal != client {
		return nil, apierror.New(apierror.PermissionDenied, "key_id %s belongs to another client than %s", id, client)
	}
	if key.Epoch != epoch {
		return nil, apierror.New(apierror.InvalidArgument, "key_id %s has epoch %d, expected %d", id, key.Epoch, epoch)
	}
	return key, nil
}

// verifyPatientList decodes a list and checks that hospital enrolled its patients. Those that cannot
// be checked, because their shard is unreachable, sit the attempt out.
func (aggregator *aggregator) verifyPatientList(ctx context.Context, hospital string, encoded []byte) (*patientList, error) {
	list, err := decodePatientList(encoded)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "patient_list: %v", err)
	}
	confirmed, err := aggregator.enrollment.VerifyIndexes(ctx, hospital, list.indexes)
	if err != nil {
		return nil, err
	}
	list.setEligible(confirmed)
	return list, nil
}
