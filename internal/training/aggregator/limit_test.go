package aggregator

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

func TestNamedPatientLimitRefusesOnlyTheExcessClient(t *testing.T) {
	spec := &studyspec.Spec{StudySpec: &pomonav1.StudySpec{MaxCohortSize: 1, ClientCount: 10}}
	current := &attempt{definition: &studyDefinition{spec: spec}, membersByClient: map[identity.Principal]*member{}}
	for _, join := range []struct {
		name       string
		namedCount int
		isAccepted bool
	}{{"first", minNamedPatientLimit - 1, true}, {"excess", 2, false}, {"last", 1, true}} {
		client := identity.Principal{Role: identity.RoleClient, Name: join.name}
		err := current.addMember(
			&member{key: &identity.ClientKey{Principal: client}, patients: &patientList{indexes: make([]patient.Index, join.namedCount)}})
		if (err == nil) != join.isAccepted || (current.membersByClient[client] != nil) != join.isAccepted ||
			(err != nil && !strings.Contains(err.Error(), "only 4194304 in all")) {
			t.Errorf("%+v: error is %v", join, err)
		}
	}
}

func TestListsAreCountedBeforeTheyAreDecoded(t *testing.T) {
	current := &attempt{definition: &studyDefinition{spec: &studyspec.Spec{StudySpec: &pomonav1.StudySpec{MaxCohortSize: 1}}}}
	_, err := current.reserveDecoding(minNamedPatientLimit + 1)
	checkError(t, err, apierror.InvalidArgument, "only 4194304 in all")
	releaseDecoding := requireValue(current.reserveDecoding(minNamedPatientLimit))(t)
	_, err = current.reserveDecoding(1)
	checkError(t, err, apierror.Overloaded, "joins in progress")
	releaseDecoding()
	requireValue(current.reserveDecoding(1))(t)
}

// The oversized list names patients who are not enrolled, so it has another error once it is decoded.
func TestJoinCountsItsListBeforeDecoding(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var running *aggregator
	cluster.startAggregator(t, "only", func(started *aggregator) { running = started })
	study := cluster.createStudy(t, "counted", threeHospitals, smallParameterCount, nil)
	announced := study.waitForAttempt(nil)
	joining := study.clients[0].newParticipation(announced)
	oversized := proto.CloneOf(joining.request)
	oversized.PatientList = make([]byte, minNamedPatientLimit+1)
	_, err := joining.sendJoin(oversized)
	checkError(t, err, apierror.InvalidArgument, "only 4194304 in all")

	current := requireValue(running.findAttempt(announced.GetAttempt()))(t)
	releaseDecoding := requireValue(current.reserveDecoding(minNamedPatientLimit - 1))(t)
	_, err = running.addJoin(t.Context(), current, joining.client.key.Principal, joining.request)
	checkError(t, err, apierror.Overloaded, "joins in progress")
	releaseDecoding()
	study.uploadVectors(study.joinClients(announced, study.clients))
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if current.decodingPatientCount != 0 {
		t.Errorf("decodingPatientCount is %d after the joins, expected 0", current.decodingPatientCount)
	}
}

func TestKeyIDLimit(t *testing.T) {
	if _, err := (&aggregator{}).GetClientKeys(t.Context(), &pomonav1.GetClientKeysRequest{KeyIds: make([][]byte, 1025)}); err == nil ||
		!strings.Contains(err.Error(), "expected at most 1024") {
		t.Errorf("error is %v, expected the limit on key_ids", err)
	}
}

func TestUploadCountsTowardItsHospitalsShare(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var running *aggregator
	cluster.startAggregator(t, "only", func(started *aggregator) { running = started })
	study := cluster.createStudy(t, "shares", threeHospitals, smallParameterCount, nil)
	participations := study.joinClients(study.waitForAttempt(nil), study.clients)
	defer study.uploadVectors(participations)
	for _, joined := range participations {
		sender := joined.client.key.Principal
		if target := requireValue(running.authorizeUpload(sender, joined.header))(t); target.Hospital != sender.Hospital {
			t.Errorf("Hospital is %q, expected %q", target.Hospital, sender.Hospital)
		}
	}
}
