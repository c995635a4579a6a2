package versioned

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// convertFirstVersionCommand returns a command that has the effect today that encoded had in version 1.
//
// Version 1 copied callers' messages into its log, with any fields that it did not know, and ignored those
// fields. Some have a meaning now. isValid is false if such a field is where no caller could have put it.
func convertFirstVersionCommand(commandType proto.Message, encoded []byte) (converted []byte, isValid bool) {
	command := commandType.ProtoReflect().New()
	if proto.Unmarshal(encoded, command.Interface()) != nil || !clearIgnoredFields(command) {
		return nil, false
	}
	return statestore.Marshal(command.Interface()), true
}

func clearIgnoredFields(message protoreflect.Message) (isValid bool) {
	wasRequest := false
	switch message.Interface().(type) {
	case *statev1.AttemptOpening, *statev1.LeaseRenewal, *statev1.SetStudyState, *statev1.FailRound,
		*statev1.PinModel, *statev1.UpdateNodes:
		wasRequest = true
		message.SetUnknown(nil)
	case *statev1.PolicyParameters:
		// Version 1 stored and compared this request whole.
		return true
	default:
		// It also stored the values of the public API whole.
		if message.Descriptor().ParentFile().Package() != statev1.File_pomona_state_v1_catalog_proto.Package() {
			return true
		}
	}
	isValid = len(message.GetUnknown()) == 0
	for field, value := range message.Range {
		switch {
		case getFieldVersion(field) > clusterversion.First:
			message.Clear(field)
			isValid = isValid && wasRequest
		case field.Message() == nil:
		case field.IsList():
			for index := range value.List().Len() {
				isValid = isValid && clearIgnoredFields(value.List().Get(index).Message())
			}
		default:
			isValid = isValid && clearIgnoredFields(value.Message())
		}
	}
	return isValid
}
