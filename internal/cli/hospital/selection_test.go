package hospital

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// The session has no ledger, so the selection cannot depend on any shard.
func TestSelectTokenFileNeedsNoShard(t *testing.T) {
	offline := &common.Session{Manifest: &identity.Manifest{}}
	offline.Manifest.TokenEncoding = identity.TokenEncodingHex
	selectRows := func(digits ...string) *fileSelection {
		path := filepath.Join(t.TempDir(), "tokens.csv")
		lines := common.ConvertAll(digits, func(digit string) string { return strings.Repeat(digit, 64) })
		testutil.RequireNoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
		selection := testutil.Must(selectTokenFile(t.Context(), offline, path, ""))
		selection.input.CloseFile()
		return selection
	}
	selection := selectRows("c", "a", "b", "c")
	if !proto.Equal(selection.message, selectRows("a", "b", "c").message) {
		t.Error("the request depends on the order or repetition of rows")
	}
	admitted := testutil.Must(selection.decodeAdmitted(&pomonav1.ReserveBudgetResponse{DeniedPositions: []uint32{2}}))
	if lines := listDeniedLines(selection.rows, admitted); !slices.Equal(lines, []int{1, 4}) {
		t.Errorf("denied lines are %v, expected [1 4]", lines)
	}
}
