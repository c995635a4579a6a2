package officer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
)

const (
	// minCheckpointRecordCount takes under a second to verify, so a shorter log is always verified whole.
	minCheckpointRecordCount = 100_000
	maxCheckpointBytes       = 256 << 20
)

// checkIsRehearsal returns false for a role that no rehearsal serves.
func checkIsRehearsal(ctx context.Context, session *common.Session) (bool, error) {
	if role := session.Principal.Role; role != identity.RoleOperator && role != identity.RoleAuditor {
		return false, nil
	}
	status, err := session.GetStatus(ctx, &pomonav1.GetStatusRequest{})
	return status.GetLedger().GetIsRehearsal(), err
}

// verifyClusterLog continues from the checkpoint in the user's cache directory, unless isFull is set. A checkpoint that
// cannot be read or written only costs time. Its name has no ledger ID, or a rewritten ledger would escape the comparison.
// So it is production's, and a rehearsal neither reads nor writes it.
func (app *application) verifyClusterLog(
	ctx context.Context, session *common.Session, manifest *identity.Manifest, isFull, isRehearsal bool,
) (audit.Summary, error) {
	cacheDirectory, cacheErr := os.UserCacheDir()
	path := filepath.Join(cacheDirectory, "pomona", fmt.Sprintf("audit-%s-%s.json", manifest.DeploymentID, session.Principal.Role))
	var previous audit.Checkpoint
	if cacheErr == nil && !isFull && !isRehearsal {
		if encoded, err := config.ReadBoundedFile(path, maxCheckpointBytes); err != nil || json.Unmarshal(encoded, &previous) != nil {
			previous = audit.Checkpoint{}
		}
	}
	// The live heap is a few pages of records, so the collector would otherwise run hundreds of times a second.
	memory.TuneHeap(memory.HeapOptions{MaxGCPercent: 100, MaxExtraBytes: 256 << 20})
	summary, next, err := audit.ResumeVerification(ctx, session, manifest, previous)
	if errors.Is(err, audit.ErrDiverged) {
		return summary, fmt.Errorf("%w\nNo restore explains that. Keep %s as evidence. If this is a new ledger, repeat the command with --full", err, path)
	} else if err != nil || isRehearsal || summary.RecordCount < minCheckpointRecordCount && config.IsMissingFile(path) {
		return summary, err
	}
	encoded, err := json.Marshal(next)
	if err = errors.Join(cacheErr, err); err == nil {
		err = errors.Join(config.CreatePrivateDirectory(filepath.Dir(path)), config.WriteSyncedFile(path, encoded, 0o600))
	}
	if err != nil {
		fmt.Fprintf(app.Stderr, "The next run starts from the first record again, because no checkpoint was written: %v\n", err)
	}
	return summary, nil
}
