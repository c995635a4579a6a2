package approval

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestEveryInvertedBitAndTruncationEndsTheApproval(t *testing.T) {
	store := openApprovedStore(t, 20)
	expectError(t, store.UseRound("heart", testHash, 4), nil)
	for _, path := range []string{filepath.Join(store.directory, "heart"+fileSuffix), store.buildRoundCountPath("heart")} {
		content := testutil.Must(os.ReadFile(path))
		for offset := range content {
			damagedContents := [][]byte{content[:offset]}
			for bit := range 8 {
				inverted := slices.Clone(content)
				inverted[offset] ^= 1 << bit
				damagedContents = append(damagedContents, inverted)
			}
			for _, damaged := range damagedContents {
				expectError(t, os.WriteFile(path, damaged, 0o600), nil)
				if _, err := store.FindApproval("heart"); err == nil {
					t.Fatalf("%s is accepted with damage at offset %d: %s", filepath.Base(path), offset, damaged)
				}
			}
		}
		expectError(t, os.WriteFile(path, content, 0o600), nil)
		expectError(t, store.CheckRound("heart", testHash, 5), nil)
	}
}
