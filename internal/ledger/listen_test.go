package ledger_test

import (
	"log/slog"
	"net"
	"testing"

	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestFailedListenKeepsTheNoticeOfACleanStop(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	f.StopNodes(3)
	f.chargeTokens("before", 1, f.tokens[0])
	f.StopWithWitnesses(1)
	occupant := testutil.Must(net.Listen("tcp", f.Configs[0].Server.ListenAddress))
	for range 20 {
		testutil.RequireErrorText(t, ledger.RunWithLogger(t.Context(), f.Configs[0], slog.New(slog.DiscardHandler)), "address already in use")
	}
	testutil.RequireNoError(t, occupant.Close())
	f.StartNodes(1)
	f.WaitForLeaders()
	f.chargeTokens("after", 1, f.tokens[0])
	f.checkBudget(0, 2*costUnits, 0)
}

func TestStopDuringTheStartKeepsTheNoticeOfACleanStop(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	f.StopNodes(3)
	f.chargeTokens("before", 1, f.tokens[0])
	f.StopWithWitnesses(1)
	for range 20 {
		f.StartNodes(1)
		f.StopWithWitnesses(1)
	}
	f.StartNodes(1)
	f.WaitForLeaders()
	f.chargeTokens("after", 1, f.tokens[0])
	f.checkBudget(0, 2*costUnits, 0)
}
