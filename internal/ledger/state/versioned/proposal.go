package versioned

import (
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

// GetRequiredVersion returns the version that a group must have entered before command, whose marshalled form
// is encoded, may be proposed to it. A command with an [ErrUnknownField] must never be proposed: it would stop
// every replica.
func GetRequiredVersion(command proto.Message, encoded []byte) (uint32, error) {
	version, err := GetSchema(command).ScanVersion(encoded)
	if !isMaintenance(command) {
		version = max(version, clusterversion.MinCompatible)
	}
	return version, err
}

// isMaintenance reports whether command must work during an unfinished upgrade, so that reservations expire
// and the operator can replace a lost node.
func isMaintenance(command proto.Message) bool {
	switch command := command.(type) {
	case *statev1.VersionCommand:
		return true
	case *statev1.CatalogCommand:
		return command.GetCreatePolicy() == nil
	case *statev1.DecisionCommand:
		return command.GetAdvanceClock() != nil || command.GetConfirmSettlement() != nil
	case *statev1.ShardCommand:
		return command.GetSettle() != nil
	default:
		return false
	}
}
