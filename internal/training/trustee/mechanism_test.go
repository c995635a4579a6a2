package trustee_test

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// The ledger charges a round by its number, so a sum with the other kind's noise could be charged too little.
func TestTrusteeRefusesTheMechanismOfAnotherKindOfRound(t *testing.T) {
	cluster := startCluster(t)
	message := testutil.Must(studyspec.Parse(cluster.ledger.spec)).StudySpec
	message.Evaluation = &pomonav1.EvaluationSpec{Interval: 2, NoiseMultiplier: 1}
	studyspec.SelectFormatVersion(message)
	spec := testutil.Must(studyspec.New(message))
	cluster.ledger.mutex.Lock()
	cluster.ledger.spec = spec.Encoded
	cluster.ledger.mutex.Unlock()

	for round := uint64(1); round <= 2; round++ {
		cluster.study = secagg.NewStudy(spec, round+1)
		attempt := cluster.startAttempt(round, 1)
		_, err := cluster.sendPrepare(0, attempt, attempt.FinishUploads(t))
		requireRefusal(t, err, apierror.InvalidArgument, "context Study")

		cluster.study = secagg.NewStudy(spec, round)
		attempt = cluster.startAttempt(round, 2)
		cluster.prepareQuorum(attempt, attempt.FinishUploads(t))
	}
}
