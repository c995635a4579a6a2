package agent

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestRevocationDuringAnAttemptPreventsUpload(t *testing.T) {
	for _, isRevokedBeforeJoin := range []bool{true, false} {
		fixture := newFixture(t, 1)
		agent := fixture.newAgent("a")
		loaded := &config.Config{Identity: identitytest.IssueIdentity(t, fixture.deployment, "client/hospital-0/a")}
		loaded.Agent = &config.Agent{DataDirectory: t.TempDir(), AccountDirectory: filepath.Join(t.TempDir(), "account")}
		agent.approvals = approval.NewStore(loaded)
		testutil.Must(agent.approvals.ApproveStudy(testStudyName, [32]byte{1}, 1))
		attempt := testutil.Must(fixture.waitForAttempt(agent))
		var trainer Trainer = func(ctx context.Context, weights *model.Model, update *Update) error {
			testutil.Must(agent.approvals.RevokeStudy(testStudyName))
			return newConstantTrainer(makeGradient(1), nil)(ctx, weights, update)
		}
		if isRevokedBeforeJoin {
			testutil.Must(agent.approvals.RevokeStudy(testStudyName))
			trainer = newUnexpectedTrainer(t)
		}
		err := attempt.ContributeUpdate(t.Context(), listEvenPatients(2), trainer)
		if !errors.Is(err, approval.ErrRevoked) || len(fixture.uploads) > 0 {
			t.Errorf("isRevokedBeforeJoin %t: error %v after %d uploads, expected ErrRevoked and none", isRevokedBeforeJoin, err, len(fixture.uploads))
		}
	}
}
