package aggregator

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
)

const wrongEpoch = 100

// wrongDateLedger opens each attempt in wrongEpoch.
type wrongDateLedger struct {
	pomonav1connect.LedgerServiceClient
}

func (ledger wrongDateLedger) OpenAttempt(ctx context.Context, request *pomonav1.OpenAttemptRequest) (*pomonav1.OpenAttemptResponse, error) {
	response, err := ledger.LedgerServiceClient.OpenAttempt(ctx, request)
	if err == nil {
		response.Epoch = wrongEpoch
	}
	return response, err
}

func TestRefusedRostersAlternateBetweenConflictingClocks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "only", func(started *aggregator) { started.ledger = wrongDateLedger{started.ledger} })
	study := cluster.createStudy(t, "skewed", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.JoinTimeout = durationpb.New(time.Second)
	})
	var announced announcedAttempt
	for range 3 {
		announced = study.waitForAttempt(announced.GetAttempt())
		if number := announced.GetAttempt().GetAttempt(); (announced.GetEpoch() == wrongEpoch) != (number%2 == 1) {
			t.Errorf("attempt %d has epoch %d, expected the ledger's %d only in odd attempts", number, announced.GetEpoch(), wrongEpoch)
		}
	}
}

func TestLocalEpochIsUsedOnlyIfTheClocksConflict(t *testing.T) {
	runner := newStudyRunner(nil, "study", nil)
	runner.prefersLocalEpoch = true
	for ledgerEpoch, expected := range map[identity.Epoch]identity.Epoch{8: 10, 9: 9, 11: 11, 12: 10} {
		if epoch := runner.selectEpoch(ledgerEpoch, identity.Epoch(10).GetStartTime()); epoch != expected {
			t.Errorf("ledgerEpoch %d: epoch is %d, expected %d", ledgerEpoch, epoch, expected)
		}
	}
}
