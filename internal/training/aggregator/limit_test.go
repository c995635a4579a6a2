package aggregator

import (
	"strings"
	"testing"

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

func TestKeyIDLimit(t *testing.T) {
	if _, err := (&aggregator{}).GetClientKeys(t.Context(), &pomonav1.GetClientKeysRequest{KeyIds: make([][]byte, 1025)}); err == nil ||
		!strings.Contains(err.Error(), "expected at most 1024") {
		t.Errorf("error is %v, expected the limit on key_ids", err)
	}
}
