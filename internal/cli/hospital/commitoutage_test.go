package hospital

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/ledger/service"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

type commitRefusingLedger struct{ *outageLedger }

func (commitRefusingLedger) CommitBudget(context.Context, *pomonav1.CommitBudgetRequest) (*pomonav1.CommitBudgetResponse, error) {
	return nil, errors.New("unexpected call of CommitBudget")
}

func TestCommitRefusesUnusedFileWithUnresolvedRows(t *testing.T) {
	ledger := &outageLedger{}
	session, path := newOutageSession(t, ledger,
		append(generateShardTokens(healthyShard, service.MaxTokenCount), generateShardTokens(downShard, 1)...))
	session.LedgerServiceClient = commitRefusingLedger{ledger}
	synctest.Test(t, func(t *testing.T) {
		var mechanism common.MechanismFlags
		mechanism.AddFlags(&cobra.Command{})
		err := (&application{&common.Application{}}).commitBudget(t.Context(), session, "survey", &mechanism, path, "")
		if err == nil || !strings.Contains(err.Error(), "shards [0] did not answer") {
			t.Errorf("error is %v, expected that of the unavailable shard", err)
		}
	})
}

func TestLargeFileOfFewPatientsDependsOnNoShard(t *testing.T) {
	session, path := newOutageSession(t, &outageLedger{},
		append(slices.Repeat(generateShardTokens(healthyShard, 1), service.MaxTokenCount), generateShardTokens(downShard, 1)...))
	synctest.Test(t, func(t *testing.T) {
		selection := testutil.Must(selectTokenFile(t.Context(), session, path, ""))
		selection.input.CloseFile()
		if tokenCount := len(selection.message.GetTokens()) / patient.TokenSize; tokenCount != 2 || len(selection.rows) != service.MaxTokenCount+1 {
			t.Errorf("the selection has %d tokens and %d rows, expected 2 tokens and every row", tokenCount, len(selection.rows))
		}
	})
}

// This test shows an open bug, and is expected to fail: only a shard resolves the tokens of a file of this size.
func TestLargeSelectionDependsOnNoShard(t *testing.T) {
	session, path := newOutageSession(t, &outageLedger{},
		append(generateShardTokens(healthyShard, service.MaxTokenCount), generateShardTokens(downShard, 1)...))
	var omittedLines []int
	synctest.Test(t, func(t *testing.T) {
		selection, err := selectTokenFile(t.Context(), session, path, "")
		if err != nil {
			t.Fatal(err)
		}
		selection.input.CloseFile()
		omittedLines = selection.omitted.lines
	})
	testutil.ExpectFailure(t, len(omittedLines) > 0, "the request lacks %d rows of the unavailable shard", len(omittedLines))
}
