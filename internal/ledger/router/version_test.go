package router

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestSettlementWaitsForNoVersion(t *testing.T) {
	for command, expected := range map[*statev1.ShardCommand]uint32{
		{Operation: &statev1.ShardCommand_Settle{Settle: &statev1.Settle{FloorSequence: 1}}}: clusterversion.First,
		{Operation: &statev1.ShardCommand_Reserve{Reserve: &statev1.Reserve{}}}:              clusterversion.Current,
	} {
		if version := testutil.Must(getProposalVersion(command, statestore.Marshal(command), clusterversion.Current)); version != expected {
			t.Errorf("{%v} waits for version %d, expected %d", command, version, expected)
		}
	}
}
