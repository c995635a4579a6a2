package relay

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/flight"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// minDownloadTimeout lets a cached file be served after the announced upload deadline, which can be extended.
const minDownloadTimeout = 100 * time.Millisecond

// cachedModel is one version at one lease holder. Its file is downloaded when it is first requested.
type cachedModel struct {
	study    *study
	holder   *leaseHolder
	version  *pomonav1.ModelVersion
	download atomic.Pointer[flight.Flight[*roundwire.ModelFile]]
	// file is set once download has succeeded. The study's mutex guards it.
	file *roundwire.ModelFile
	// transfer is set while download runs.
	transfer atomic.Pointer[roundwire.ModelDownload]
	// traffic counts the bytes of the download in progress.
	traffic roundwire.TrafficCounter
	// prefetchLifetime ends once the download is too slow for an attempt. Clients wait for their prefetch before anything else.
	prefetchLifetime context.Context
	cancelPrefetches context.CancelFunc
}

// freeFileLocked frees any cached file. The next request for it downloads it again.
func (model *cachedModel) freeFileLocked() {
	model.download.Store(&flight.Flight[*roundwire.ModelFile]{IsCached: true})
	model.file = nil
}

// replaceEarlierFiles caches file, and frees the study's earlier ones. Their rounds have ended, and the next step needs only file.
func (model *cachedModel) replaceEarlierFiles(file *roundwire.ModelFile) {
	study := model.study
	study.mutex.Lock()
	defer study.mutex.Unlock()
	if index := slices.Index(study.reservedModels, model); index >= 0 {
		for _, earlier := range study.reservedModels[:index] {
			if earlier.file != nil {
				earlier.freeFileLocked()
			}
		}
		model.file = file
	}
}

// findLatestFile returns the file that the relay has reserved last and downloaded, or nil.
func (study *study) findLatestFile() *roundwire.ModelFile {
	study.mutex.Lock()
	defer study.mutex.Unlock()
	for _, model := range slices.Backward(study.reservedModels) {
		if model.file != nil {
			return model.file
		}
	}
	return nil
}

// isInUseLocked reports whether a client can request model. Without an attempt, no expiry would free the file.
func (model *cachedModel) isInUseLocked() bool {
	study := model.study
	return study.latest != nil &&
		(model == study.model || model == study.latest.model || study.previous != nil && model == study.previous.model)
}

// reserveMemory counts the file against the relay's limit until it is unused. Its errors send a client to the aggregator.
func (model *cachedModel) reserveMemory() error {
	study := model.study
	study.mutex.Lock()
	defer study.mutex.Unlock()
	switch {
	case slices.Contains(study.reservedModels, model):
	case !model.isInUseLocked():
		return apierror.New(apierror.Unavailable, "the relay no longer has version %d of study %q", model.version.GetVersion(), study.name)
	case !study.relay.modelMemory.TryAcquire(model.getSizeBytes()):
		return apierror.New(apierror.Overloaded, "a model of %d bytes exceeds what is left of a quarter of the relay's memory limit",
			model.getSizeBytes())
	default:
		study.reservedModels = append(study.reservedModels, model)
	}
	return nil
}

func (model *cachedModel) getSizeBytes() int64 {
	return int64(min(model.version.GetSizeBytes(), math.MaxInt64))
}

// freeUnusedModelsLocked must follow each change of the study's attempts or model.
func (study *study) freeUnusedModelsLocked() {
	study.reservedModels = slices.DeleteFunc(study.reservedModels, func(model *cachedModel) bool {
		if model.isInUseLocked() {
			return false
		}
		model.freeFileLocked()
		study.relay.modelMemory.Release(model.getSizeBytes())
		return true
	})
}

func (model *cachedModel) fetchFile(ctx context.Context) (*roundwire.ModelFile, error) {
	return model.download.Load().JoinCall(ctx, func(ctx context.Context) (file *roundwire.ModelFile, err error) {
		if err := model.reserveMemory(); err != nil {
			return nil, err
		}
		defer model.traffic.ModelBytes.Store(0)
		client, startTime := countTraffic(*model.study.relay.vectors, &model.traffic), time.Now()
		// The relay computes the file from a step, so that a client without the previous version costs no WAN traffic either.
		transfer := &roundwire.ModelDownload{Study: model.study.name, Version: model.version, Base: model.study.findLatestFile()}
		model.transfer.Store(transfer)
		defer model.transfer.CompareAndSwap(transfer, nil)
		// An interrupted download is resumed for as long as each request makes progress.
		for receivedBytes := -1; transfer.CountReceivedBytes() > receivedBytes; {
			receivedBytes = transfer.CountReceivedBytes()
			if file, err = transfer.FetchFile(ctx, client, model.holder.address); err == nil {
				model.replaceEarlierFiles(file)
				model.study.margin.recordDownload(time.Since(startTime))
				return file, nil
			}
		}
		return nil, err
	})
}

// fetchModel fails in time for the clients to try the aggregator, unless the download is fast enough to finish.
func (attempt *attempt) fetchModel(ctx context.Context) (*roundwire.ModelFile, error) {
	if file := attempt.announcement.GetModelFile(); len(file) > 0 {
		return &roundwire.ModelFile{Bytes: file}, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if attempt.isDownloadSlow.Load() {
		cancel()
	}
	go func() {
		defer cancel()
		if attempt.model.waitForSlowDownload(ctx, attempt.announcedUploadDeadline); ctx.Err() == nil {
			attempt.isDownloadSlow.Store(true)
			attempt.model.cancelPrefetches()
		}
	}()
	return attempt.model.fetchUntilCanceled(ctx)
}

// prefetchFile serves a request that precedes the model's first attempt.
func (model *cachedModel) prefetchFile(ctx context.Context) (*roundwire.ModelFile, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(model.prefetchLifetime, cancel)()
	return model.fetchUntilCanceled(ctx)
}

// fetchUntilCanceled turns a cancellation into an error that sends a client to the aggregator.
func (model *cachedModel) fetchUntilCanceled(ctx context.Context) (*roundwire.ModelFile, error) {
	file, err := model.fetchFile(ctx)
	if errors.Is(err, context.Canceled) {
		err = apierror.New(apierror.Unavailable, "the relay's download of version %d of study %q is too slow for the upload deadline",
			model.version.GetVersion(), model.study.name)
	}
	return file, err
}

// waitForSlowDownload returns when ctx ends, or once half of the time until deadline has delivered fewer bytes than are still
// missing. A faster download continues, because the clients' own downloads would start from zero on the same link.
func (model *cachedModel) waitForSlowDownload(ctx context.Context, deadline time.Time) {
	for {
		previousBytes := int64(model.traffic.ModelBytes.Load())
		if transport.Sleep(ctx, max(time.Until(deadline)/2, minDownloadTimeout)) != nil {
			return
		}
		receivedBytes, bodyBytes := int64(model.traffic.ModelBytes.Load()), model.getSizeBytes()
		if transfer := model.transfer.Load(); transfer != nil {
			bodyBytes = cmp.Or(transfer.BodyBytes.Load(), bodyBytes)
		}
		if receivedBytes-previousBytes < bodyBytes-receivedBytes {
			return
		}
	}
}

// addModelLocked makes version the study's latest model, unless it already is.
func (study *study) addModelLocked(holder *leaseHolder, version *pomonav1.ModelVersion) *cachedModel {
	if study.model == nil || study.model.holder != holder || !proto.Equal(study.model.version, version) {
		study.model = &cachedModel{study: study, holder: holder, version: version}
		study.model.prefetchLifetime, study.model.cancelPrefetches = context.WithCancel(context.Background())
		study.model.freeFileLocked()
	}
	return study.model
}

// AwaitModel implements pomonav1connect.AggregatorServiceHandler. A study's clients share one long poll.
func (relay *relay) AwaitModel(
	ctx context.Context, request *pomonav1.AwaitModelRequest,
) (*pomonav1.AwaitModelResponse, error) {
	study, holder, err := relay.verifyHolder(ctx, request.GetStudy(), request.GetAggregatorAddress())
	if err != nil {
		return nil, err
	}
	// The shared poll is for the round of the relay's latest attempt, so no client's min_version delays another.
	latest := study.getLatest()
	if latest == nil || request.GetMinVersion() != latest.id.GetRound() {
		return nil, apierror.New(apierror.Stale,
			"min_version is %d, expected the round of the relay's latest attempt", request.GetMinVersion())
	}
	releasePoll, err := transport.ReserveLongPoll(ctx, pomonav1connect.AggregatorServiceAwaitModelProcedure, 0)
	if err != nil {
		return nil, err
	}
	defer releasePoll()
	return latest.release.JoinCall(ctx, func(ctx context.Context) (*pomonav1.AwaitModelResponse, error) {
		response, err := holder.service.AwaitModel(ctx, request)
		study.mutex.Lock()
		defer study.mutex.Unlock()
		if response.GetModel().GetVersion() > study.model.version.GetVersion() {
			study.addModelLocked(holder, response.GetModel())
			study.freeUnusedModelsLocked()
		}
		return response, err
	})
}

func (relay *relay) serveModel(writer http.ResponseWriter, request *http.Request) {
	file, err := relay.getModel(request.Context(), request.PathValue("study"), request.PathValue("version"))
	if err != nil {
		transport.WriteError(writer, request, err)
		return
	}
	roundwire.ServeModel(writer, request, file)
}

func (relay *relay) getModel(ctx context.Context, name, version string) (*roundwire.ModelFile, error) {
	isRequested := func(model *cachedModel) bool { return version == strconv.FormatUint(model.version.GetVersion(), 10) }
	attempts := relay.listAttempts(name)
	for _, attempt := range attempts {
		if isRequested(attempt.model) {
			return attempt.fetchModel(ctx)
		}
	}
	if len(attempts) > 0 {
		if released := attempts[0].study.getLatestModel(); isRequested(released) {
			return released.prefetchFile(ctx)
		}
	}
	return nil, apierror.New(apierror.Unavailable, "the relay does not know version %.24q of study %.80q", version, name)
}

func (study *study) getLatestModel() *cachedModel {
	study.mutex.Lock()
	defer study.mutex.Unlock()
	return study.model
}
