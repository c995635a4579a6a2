package account

import (
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// joinState has the uploads to one attempt that were recorded since this agent began to join it, even those that are settled.
// An earlier one cannot be in the same sum, because a roster contains the nonce of each join.
//
// The methods of this file require store.mutex.
type joinState struct {
	attemptID *pomonav1.AttemptID
	uploads   []*statev1.PendingUpload
	// keptIndexes is a copy of state.keptIndexes from the start of the join.
	keptIndexes map[patient.Index]patient.Index
	// isIncomplete means that a file was replaced before this agent had read it.
	isIncomplete bool
}

func (store *store) findJoin(id *pomonav1.AttemptID) *joinState {
	if join := store.joins[id.GetStudy()]; join != nil && proto.Equal(join.attemptID, id) {
		return join
	}
	return nil
}

func (store *store) startJoin(id *pomonav1.AttemptID, keptIndexes map[patient.Index]patient.Index) {
	if store.findJoin(id) == nil {
		store.joins[id.GetStudy()] = &joinState{attemptID: id, keptIndexes: maps.Clone(keptIndexes)}
	}
}

func (store *store) observeUpload(upload *statev1.PendingUpload) {
	if join := store.findJoin(upload.Attempt); join != nil {
		join.uploads = append(join.uploads, upload)
	}
}

func (store *store) invalidateJoins() {
	for _, join := range store.joins {
		join.isIncomplete = true
	}
}

// omitRepeatedPatients returns those of patients whom no other client has in an upload to the attempt.
func (store *store) omitRepeatedPatients(id *pomonav1.AttemptID, client string, patients []patient.Index) ([]patient.Index, error) {
	join := store.findJoin(id)
	if join == nil || join.isIncomplete {
		return nil, errors.New("the account cannot tell which patients the hospital's other clients have in this attempt")
	}
	for _, upload := range join.uploads {
		if upload.Client == client {
			continue
		}
		repeated, err := patient.DecodeList(nil, upload.PatientList)
		if err != nil {
			return nil, err
		}
		patients = slices.DeleteFunc(slices.Clone(patients), patient.NewSet(repeated...).Contains)
	}
	return patients, nil
}
