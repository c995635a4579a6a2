package aggregator

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

var threeHospitals = []int{0, 1, 2}

// largeParameterCount makes half of a vector exceed the client's write buffer, and the whole exceed
// what net/http discards by itself.
const largeParameterCount = 100_000

func TestRounds(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	// There is one buffer for a large vector, so a leaked one would stop every later upload.
	cluster.startAggregator(t, "only", func(started *aggregator) { started.buffers = roundwire.NewBufferPool(768 << 10) })
	for name, test := range map[string]func(*testing.T, *testCluster){
		"dropouts at every stage":   testDropouts,
		"replays change nothing":    testReplays,
		"invalid joins":             testInvalidJoins,
		"invalid uploads":           testInvalidUploads,
		"refusals charge nothing":   testRefusals,
		"idle study":                testIdleStudy,
		"wrong mask fails a round":  testWrongMask,
		"bad shares exclude client": testBadShares,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, cluster)
		})
	}
}

func testDropouts(t *testing.T, cluster *testCluster) {
	study := cluster.createStudy(
		t,
		"dropouts",
		[]int{0, 0, 0, 1, 1, 2, 3, 4, 5, 6, 7},
		largeParameterCount,
		func(spec *pomonav1.StudySpec) {
			spec.MaxDropout, spec.JoinTimeout, spec.UploadTimeout = new(0.6), durationpb.New(3*time.Second), durationpb.New(12*time.Second)
		},
	)
	exhaustedUnits := cluster.policy.GetCapacityUnits()
	study.clients[0].patients = append(study.clients[0].patients, study.enrollPatient(study.clients[0], "exhausted", exhaustedUnits))

	// The last client drops out before joining.
	announced := study.waitForAttempt(nil)
	joined := study.joinClients(announced, study.clients[:10])
	survivors, aborting, stalling, late := joined[:7], joined[7], joined[8], joined[9]
	var admitted []patient.Index
	for _, participation := range joined {
		admitted = append(admitted, participation.admitted...)
	}
	if distinctCount := patient.NewSet(admitted...).GetCardinality(); len(admitted) != 11 || distinctCount != 11 {
		t.Errorf("admitted patients are %v, expected 10 own patients and the shared one, once each", admitted)
	}

	errAborted := errors.New("aborted by the test")
	if _, err := aborting.sendAlteredUpload(aborting.header, aborting.masked, iotest.ErrReader(errAborted)); err == nil {
		t.Error("half an upload succeeded")
	}
	stallReader, stallWriter := io.Pipe()
	defer stallWriter.Close()
	go func() { _, _ = stalling.sendAlteredUpload(stalling.header, stalling.masked, stallReader) }()
	// This returns once the first half has been sent.
	_, _ = stallWriter.Write([]byte{0})
	study.uploadVectors(survivors)
	_, err := study.tryJoins(announced, study.clients[10:])
	checkError(t, err, apierror.Stale, "joining has closed")

	costUnits := study.waitForRelease(survivors)
	if _, err := late.sendUpload(); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("error of a late upload is %v, expected the attempt to be gone", err)
	}
	var sharedUnits uint64
	for index, client := range study.clients {
		if index >= len(survivors) {
			study.waitForSpend(client.getOwnPatient(), 0)
			continue
		}
		study.waitForSpend(client.getOwnPatient(), costUnits)
		if len(survivors[index].admitted) == 2 {
			sharedUnits = costUnits
		}
	}
	study.waitForSpend("shared", sharedUnits)
	study.waitForSpend("exhausted", exhaustedUnits)

	// These joins lack reports_omissions, as those of version 3 do.
	stored := requireValue(cluster.admin.GetStudy(t.Context(), &pomonav1.GetStudyRequest{Study: "dropouts"}))(t).GetStudy()
	if stored.GetPeakDeniedPercent() != 10 || stored.GetIsDeniedPercentComplete() || stored.GetMeasuredRoundCount() != 0 {
		t.Errorf("study is {%v}, expected an incomplete peak_denied_percent of 10", stored)
	}
}

func testReplays(t *testing.T, cluster *testCluster) {
	study := cluster.createStudy(t, "replays", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) { spec.RoundCount = 2 })
	first := study.waitForAttempt(nil)
	firstJoins := study.joinClients(first, study.clients)
	replayed := firstJoins[0]
	repeated := requireValue(replayed.sendJoin(replayed.request))(t)
	if !bytes.Equal(repeated.GetAssignment(), replayed.response.GetAssignment()) ||
		!bytes.Equal(repeated.GetAdmittedMask(), replayed.response.GetAdmittedMask()) {
		t.Errorf("repeated join returns %v, expected %v", repeated, replayed.response)
	}
	_, err := replayed.sendJoin(replayed.client.newParticipation(first).request)
	checkError(t, err, apierror.Conflict, "join_nonce")

	study.uploadVectors(firstJoins[:1])
	for _, vector := range [][]uint32{replayed.masked, make([]uint32, len(replayed.masked))} {
		response := requireValue(replayed.sendAlteredUpload(replayed.header, vector, nil))(t)
		if response.GetAdded() || !slices.Equal(response.GetAcceptedClientIndexes(), []uint32{replayed.assignment.ClientIndex}) {
			t.Errorf("second upload returns %v, expected only the accepted set", response)
		}
	}
	study.uploadVectors(firstJoins[1:])
	costUnits := study.waitForRelease(firstJoins)

	second := study.waitForAttempt(first.GetAttempt())
	summary := &pomonav1.CommitSummary{
		Round: 1, Attempt: 1, CostUnits: []uint64{costUnits}, SurvivorMask: []byte{0b111},
	}
	if !proto.Equal(second.GetLastCommit(), summary) {
		t.Errorf("last_commit is %v, expected %v", second.GetLastCommit(), summary)
	}
	download := &roundwire.ModelDownload{Study: "replays", Version: second.GetModel()}
	file := requireValue(download.FetchFile(t.Context(), replayed.client.vectors, second.address))(t).Bytes
	released := requireValue(cluster.admin.GetModel(t.Context(), &pomonav1.GetModelRequest{Study: "replays"}))(t)
	if second.GetModel().GetVersion() != 1 || len(second.GetModel().GetSumSha256()) != 0 || !bytes.Equal(file, released.GetWeights()) {
		t.Errorf("announced model is %v, expected the ledger's version 1 without sum_sha256", second.GetModel())
	}
	secondJoins := study.joinClients(second, study.clients)
	_, err = replayed.sendJoin(replayed.request)
	checkError(t, err, apierror.Stale, "round 1, attempt 1")
	_, err = replayed.sendUpload()
	checkError(t, err, apierror.Stale, "round 1, attempt 1")
	download.Version = first.GetModel()
	_, err = download.FetchFile(t.Context(), replayed.client.vectors, second.address)
	checkError(t, err, apierror.Stale, `version "0"`)
	study.uploadVectors(secondJoins)
	study.waitForSpend("shared", costUnits+study.waitForRelease(secondJoins))
	study.checkWeights(firstJoins, secondJoins)
}

func testInvalidJoins(t *testing.T, cluster *testCluster) {
	study := cluster.createStudy(t, "invalid-joins", threeHospitals, smallParameterCount, nil)
	announced := study.waitForAttempt(nil)
	client, other := study.clients[0], study.clients[1]
	valid := client.newParticipation(announced)
	setKey := func(signed identity.SignedClientKey) func(*pomonav1.JoinRequest) {
		hash := sha256.Sum256(signed)
		return func(request *pomonav1.JoinRequest) { request.KeyId, request.SignedKey = hash[:], signed }
	}
	setPatients := func(indexes ...patient.Index) func(*pomonav1.JoinRequest) {
		slices.Sort(indexes)
		return func(request *pomonav1.JoinRequest) { request.PatientList, _ = patient.EncodeList(indexes) }
	}
	sendAltered := func(alter func(*pomonav1.JoinRequest)) (*pomonav1.JoinResponse, error) {
		request := proto.CloneOf(valid.request)
		alter(request)
		return valid.sendJoin(request)
	}

	if response, err := sendAltered(func(request *pomonav1.JoinRequest) { request.SignedKey = nil }); !response.GetNeedsSignedKey() {
		t.Errorf("join with an unknown key returns %v and error %v, expected needs_signed_key", response, err)
	}
	for _, testCase := range []struct {
		alter          func(*pomonav1.JoinRequest)
		expectedReason pomonav1.ErrorReason
		expectedText   string
	}{
		{func(request *pomonav1.JoinRequest) { request.Attempt = nil }, apierror.InvalidArgument, "attempt is unset"},
		{func(request *pomonav1.JoinRequest) { request.Attempt.Study = "other" }, apierror.NotLeaseHolder, `"other"`},
		{func(request *pomonav1.JoinRequest) { request.Attempt.Attempt = 9 }, apierror.Stale, "attempt 9"},
		{func(request *pomonav1.JoinRequest) { request.JoinNonce = []byte{1} }, apierror.InvalidArgument, "join_nonce has 1 bytes"},
		{func(request *pomonav1.JoinRequest) { request.KeyId = nil }, apierror.InvalidArgument, "key_id has 0 bytes"},
		{func(request *pomonav1.JoinRequest) { request.KeyId[0]++ }, apierror.InvalidArgument, "SHA-256 of signed_key"},
		{setKey([]byte("not a key")), apierror.InvalidArgument, "signed_key"},
		{setKey(other.key.Signed), apierror.PermissionDenied, "another client"},
		{setKey(client.local.GetCredential().SignClientKey(client.key.Epoch+1, client.key.PublicKey)), apierror.InvalidArgument, "has epoch"},
		{func(request *pomonav1.JoinRequest) { request.PatientList = []byte{0x80} }, apierror.InvalidArgument, "patient_list"},
		{setPatients(patient.MakeIndex(1, 999_999)), apierror.UnknownPatient, "not enrolled"},
		{setPatients(patient.MakeIndex(200, 0)), apierror.UnknownPatient, "not enrolled"},
		{setPatients(other.patients...), apierror.UnknownPatient, `hospital "hospital-0"`},
		{func(request *pomonav1.JoinRequest) { request.PatientList = make([]byte, roundwire.MaxRequestBytes) }, pomonav1.ErrorReason_ERROR_REASON_UNSPECIFIED, "larger than configured max"},
	} {
		_, err := sendAltered(testCase.alter)
		checkError(t, err, testCase.expectedReason, testCase.expectedText)
	}

	joined := study.joinClients(announced, study.clients)
	_, err := client.getService(announced.address).GetClientKeys(t.Context(),
		&pomonav1.GetClientKeysRequest{Attempt: announced.GetAttempt(), KeyIds: [][]byte{make([]byte, 32)}})
	checkError(t, err, apierror.NotFound, "key_ids[0]")
	study.uploadVectors(joined)
	study.waitForRelease(joined)
}

func testInvalidUploads(t *testing.T, cluster *testCluster) {
	study := cluster.createStudy(t, "invalid-uploads", threeHospitals, smallParameterCount, nil)
	joined := study.joinClients(study.waitForAttempt(nil), study.clients)
	sender, other := joined[0], joined[1]
	for _, length := range []int{secagg.CheckCoordinateCount, len(sender.masked) - 1, len(sender.masked) + 1, 4 * largeParameterCount} {
		_, err := sender.sendAlteredUpload(sender.header, make([]uint32, length), nil)
		checkError(t, err, apierror.InvalidArgument, "a vector of 19 words")
	}
	for _, testCase := range []struct {
		alter          func(*pomonav1.UploadHeader)
		expectedReason pomonav1.ErrorReason
		expectedText   string
	}{
		{func(header *pomonav1.UploadHeader) { header.Attempt.Round = 2 }, apierror.Stale, "round 2"},
		{func(header *pomonav1.UploadHeader) { header.Contributors = nil }, apierror.InvalidArgument, "contributors has 0"},
		{func(header *pomonav1.UploadHeader) { header.Contributors = other.header.GetContributors() }, apierror.PermissionDenied, "client_index"},
		{func(header *pomonav1.UploadHeader) { header.Contributors[0].ClientIndex = 3 }, apierror.PermissionDenied, "client_index is 3"},
		{func(header *pomonav1.UploadHeader) { header.Contributors[0].SealedShares = []byte{1} }, apierror.InvalidArgument, "has 1 bytes"},
		{func(header *pomonav1.UploadHeader) { header.Contributors[0].SealedShares = make([]byte, 1<<20) }, apierror.InvalidArgument, "upload header has"},
	} {
		header := proto.CloneOf(sender.header)
		testCase.alter(header)
		_, err := sender.sendAlteredUpload(header, sender.masked, nil)
		checkError(t, err, testCase.expectedReason, testCase.expectedText)
	}
	study.uploadVectors(joined)
	study.waitForRelease(joined)
}

func testRefusals(t *testing.T, cluster *testCluster) {
	checkAborted := func(study *testStudy, announced announcedAttempt, expectedReason string) {
		t.Helper()
		if outcome := study.waitForOutcome(
			announced.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED,
		); outcome.GetReason() != expectedReason {
			t.Errorf("outcome is %v, expected reason %q", outcome, expectedReason)
		}
		study.waitForSpend("shared", 0)
	}
	checkJoinsRefused := func(study *testStudy, expectedReason string) {
		t.Helper()
		announced := study.waitForAttempt(nil)
		_, err := study.tryJoins(announced, study.clients)
		checkError(t, err, apierror.Stale, expectedReason)
		checkAborted(study, announced, expectedReason)
	}
	checkJoinsRefused(cluster.createStudy(t, "two-hospitals", []int{0, 0, 1, 1}, smallParameterCount, nil), reasonAwaitingApprovals)
	checkJoinsRefused(cluster.createStudy(t, "large-cohort", threeHospitals, smallParameterCount,
		func(spec *pomonav1.StudySpec) { spec.MaxCohortSize = 3 }), reasonCohortTooLarge)
	checkJoinsRefused(cluster.createStudy(t, "small-sigma", []int{0, 1, 2, 3}, smallParameterCount,
		func(spec *pomonav1.StudySpec) { spec.NoiseMultiplier, spec.MaxCohortSize = 0.4, 50_000_000 }), reasonNoEncoding)
	checkJoinsRefused(cluster.createStudy(t, "high-dropout", []int{0, 0, 1, 2}, smallParameterCount,
		func(spec *pomonav1.StudySpec) { spec.MaxDropout = new(0.6) }), reasonDropoutTooHigh)
	// One round at this noise costs more than the whole allowance.
	checkJoinsRefused(cluster.createStudy(t, "all-denied", threeHospitals, smallParameterCount,
		func(spec *pomonav1.StudySpec) { spec.NoiseMultiplier = 0.5 }), reasonAllDenied)

	study := cluster.createStudy(t, "too-few-survivors", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.JoinTimeout, spec.UploadTimeout = durationpb.New(3*time.Second), durationpb.New(4*time.Second)
	})
	announced := study.waitForAttempt(nil)
	study.uploadVectors(study.joinClients(announced, study.clients)[:2])
	checkAborted(study, announced, reasonTooManyDropouts)
}

func testIdleStudy(t *testing.T, cluster *testCluster) {
	study := cluster.createStudy(t, "idle", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) { spec.RoundCount = 2 })
	announced, joined := study.runAttempt(nil)
	study.waitForRelease(joined)
	time.Sleep(2 * renewalInterval)
	if attempts := study.listAttempts(); len(attempts) != 1 {
		t.Errorf("attempts are %v, expected none to open while no client waits", attempts)
	}

	announced = study.waitForAttempt(announced.GetAttempt())
	requireValue(cluster.admin.SetStudyState(t.Context(),
		&pomonav1.SetStudyStateRequest{Study: "idle", State: pomonav1.StudyState_STUDY_STATE_PAUSED}))(t)
	response, err := study.clients[0].getService(announced.address).AwaitAttempt(t.Context(),
		&pomonav1.AwaitAttemptRequest{Study: "idle", After: announced.GetAttempt()})
	if response.GetStudyState() != pomonav1.StudyState_STUDY_STATE_PAUSED && apierror.GetReason(err) != apierror.NotLeaseHolder {
		t.Errorf("wait on a paused study returns %v and error %v", response, err)
	}
	requireValue(cluster.admin.SetStudyState(t.Context(),
		&pomonav1.SetStudyStateRequest{Study: "idle", State: pomonav1.StudyState_STUDY_STATE_RUNNING}))(t)
	_, resumed := study.runAttempt(announced.GetAttempt())
	study.waitForRelease(resumed)
	study.checkWeights(joined, resumed)
}

func testWrongMask(t *testing.T, cluster *testCluster) {
	study := cluster.createStudy(t, "wrong-mask", threeHospitals, smallParameterCount,
		func(spec *pomonav1.StudySpec) { spec.RoundCount = 2 })
	announced := study.waitForAttempt(nil)
	joined := study.joinClients(announced, study.clients)
	joined[0].masked[len(joined[0].masked)-1]++
	study.uploadVectors(joined)

	outcome := study.waitForOutcome(announced.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_FAILED)
	study.waitForSpend("shared", outcome.GetCostUnits()[cluster.policy.GetId()])
	record := requireValue(cluster.admin.GetStudy(t.Context(), &pomonav1.GetStudyRequest{Study: "wrong-mask"}))(t).GetStudy()
	if record.GetState() != pomonav1.StudyState_STUDY_STATE_PAUSED || record.GetLatestVersion() != 0 ||
		outcome.GetReason() != reasonUnmaskFailed {
		t.Errorf("study is %v after outcome %v, expected it paused with no new version", record, outcome)
	}
}

func testBadShares(t *testing.T, cluster *testCluster) {
	study := cluster.createStudy(t, "bad-shares", []int{0, 1, 2, 3}, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.RoundCount, spec.JoinTimeout = 2, durationpb.New(3*time.Second)
	})
	first := study.waitForAttempt(nil)
	joined := study.joinClients(first, study.clients)
	clear(joined[3].header.Contributors[0].SealedShares)
	study.uploadVectors(joined)
	study.waitForOutcome(first.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED)

	retry := study.waitForAttempt(first.GetAttempt())
	_, err := study.tryJoins(retry, study.clients[3:])
	checkError(t, err, apierror.Stale, "excluded")
	survivors := study.joinClients(retry, study.clients[:3])
	study.uploadVectors(survivors)
	study.waitForSpend("shared", study.waitForRelease(survivors))

	// The exclusion ends with the round.
	_, joined = study.runAttempt(retry.GetAttempt())
	study.waitForRelease(joined)
}
