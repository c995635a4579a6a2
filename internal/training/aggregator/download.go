package aggregator

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// maxInlineModelBytes is one TLS record, which costs less than the two requests of a prefetch.
const maxInlineModelBytes = 16 << 10

// getInlineFile returns the file if it is small enough for an announcement, and otherwise nil.
func (version *modelVersion) getInlineFile() []byte {
	if len(version.File) > maxInlineModelBytes {
		return nil
	}
	return version.File
}

// countDownloadBytes returns what a client with the previous version downloads.
func (version *modelVersion) countDownloadBytes() int {
	return cmp.Or(len(version.Step), len(version.File))
}

// prefetchSpreadPerByte spreads the downloads of 4 MB over 2 s, which is 1 Gbit/s for 60 hospitals. All at
// once, they would occupy every core and the network, and delay other studies' rounds.
const prefetchSpreadPerByte = 500 * time.Nanosecond

// prefetchGroupInterval starts those downloads in groups, which share wake-ups. journal/vector-transfers.md has the measurements.
const prefetchGroupInterval = 125 * time.Millisecond

// publishModel offers latestModel for download. The last hospital to learn of it still has three quarters
// of the time until the next attempt.
func (runner *studyRunner) publishModel(chargedSlot uint64) {
	now, latest := time.Now(), runner.latestModel
	_, attemptDelay := runner.definition.schedule.planAttempt(now, chargedSlot)
	spread := min(time.Duration(latest.countDownloadBytes())*prefetchSpreadPerByte, attemptDelay/4)
	runner.broadcaster.updateStatus(func(status *studyStatus) {
		if status.model != latest {
			status.model, status.prefetchDeadline = latest, now.Add(spread)
		}
	})
}

// AwaitModel implements pomonav1connect.AggregatorServiceHandler.
func (aggregator *aggregator) AwaitModel(
	ctx context.Context, request *pomonav1.AwaitModelRequest,
) (*pomonav1.AwaitModelResponse, error) {
	runner, err := aggregator.findRunner(request.GetStudy())
	if err != nil {
		return nil, err
	}
	releasePoll, err := transport.ReserveLongPoll(ctx, pomonav1connect.AggregatorServiceAwaitModelProcedure, 0)
	if err != nil {
		return nil, err
	}
	defer releasePoll()
	return runner.waitForModel(ctx, request)
}

func (runner *studyRunner) waitForModel(ctx context.Context, request *pomonav1.AwaitModelRequest) (*pomonav1.AwaitModelResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, roundwire.AwaitTimeout)
	defer cancel()
	for {
		status, changed := runner.broadcaster.getStatus()
		switch {
		case status.state != pomonav1.StudyState_STUDY_STATE_RUNNING || ctx.Err() != nil:
			return &pomonav1.AwaitModelResponse{StudyState: status.state}, nil
		case status.hasRunnerStopped:
			return nil, newNotLeaseHolderError(request.GetStudy())
		case status.model != nil && status.model.metadata.GetVersion() >= request.GetMinVersion():
			if spread := time.Until(status.prefetchDeadline); spread > 0 {
				// If ctx ends, the answer is only earlier.
				_ = transport.Sleep(ctx, rand.N(spread).Truncate(prefetchGroupInterval))
			}
			return &pomonav1.AwaitModelResponse{Model: status.model.metadata, StudyState: status.state}, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// serveModel sends the version that the study's current round trains from.
func (aggregator *aggregator) serveModel(writer http.ResponseWriter, request *http.Request) {
	study, version := request.PathValue("study"), request.PathValue("version")
	runner, err := aggregator.findRunner(study)
	if err != nil {
		transport.WriteError(writer, request, err)
		return
	}
	status, _ := runner.broadcaster.getStatus()
	if status.model == nil || version != strconv.FormatUint(status.model.metadata.GetVersion(), 10) {
		err := apierror.New(apierror.Stale, "the current round of study %q does not train from version %.24q", study, version)
		transport.WriteError(writer, request, err)
		return
	}
	served := status.model
	roundwire.ServeModel(writer, request, &roundwire.ModelFile{Bytes: served.File, Step: served.Step, BaseHash: served.baseHash})
}
