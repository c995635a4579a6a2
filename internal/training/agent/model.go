package agent

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"sync/atomic"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/flight"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// modelDownload is a site's one download of the file with a hash. A prefetch and the attempts that announce
// the same hash share it, so an attempt never gets a prefetched model other than the announced one.
type modelDownload struct {
	version *pomonav1.ModelVersion
	flight.Flight[*verifiedModel]
}

func (feed *feed) getDownload(version *pomonav1.ModelVersion) *modelDownload {
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	if feed.download != nil && bytes.Equal(feed.download.version.GetSha256(), version.GetSha256()) {
		return feed.download
	}
	download := &modelDownload{version: version, Flight: flight.Flight[*verifiedModel]{IsCached: true}}
	if feed.download == nil || version.GetVersion() >= feed.download.version.GetVersion() {
		feed.download = download
	}
	return download
}

// FetchModel returns the announced version. The agents of a site share one download for all attempts of a round,
// and the site then downloads the next version as soon as it is released.
func (attempt *Attempt) FetchModel(ctx context.Context) (*model.Model, error) {
	fetched, err := attempt.announcement.download.JoinCall(ctx, attempt.fetchAnnouncedModel)
	if err != nil {
		return nil, attempt.wrapError("fetch the model", err)
	}
	return fetched.weights, nil
}

func (attempt *Attempt) fetchAnnouncedModel(ctx context.Context) (*verifiedModel, error) {
	spec, version := attempt.feed.spec, attempt.announcement.GetModel()
	if version.GetVersion() == 0 && !bytes.Equal(version.GetSha256(), spec.GetInitialWeightsSha256()) {
		return nil, fmt.Errorf("version 0 has SHA-256 %x, expected the approved %x",
			version.GetSha256(), spec.GetInitialWeightsSha256())
	}
	// The next announcement includes its model too, so nothing is prefetched.
	file, hash := attempt.announcement.GetModelFile(), attempt.announcement.modelHash
	if len(file) > 0 && sha256.Sum256(file) == hash {
		return attempt.agent.shared.decodeModel(spec, &roundwire.ModelFile{Bytes: file, Hash: hash})
	}
	download := attempt.feed.getDownload(version)
	for {
		// The failure of a call that a prefetch or an earlier attempt started is not final for this attempt.
		var isOwnCall atomic.Bool
		fetched, err := download.JoinCall(ctx, func(ctx context.Context) (*verifiedModel, error) {
			isOwnCall.Store(true)
			return attempt.downloadModel(ctx, version, attempt.callAggregator)
		})
		if err == nil {
			attempt.startPrefetch()
		}
		if err == nil || isOwnCall.Load() || ctx.Err() != nil {
			return fetched, err
		}
	}
}

// downloadModel downloads version from the servers that callServer selects. Each retry resumes the file.
func (attempt *Attempt) downloadModel(
	ctx context.Context, version *pomonav1.ModelVersion,
	callServer func(context.Context, func(context.Context, server) error) error,
) (*verifiedModel, error) {
	feed, shared := attempt.feed, attempt.agent.shared
	download := &roundwire.ModelDownload{Study: feed.spec.GetName(), Version: version, Base: feed.lastFile.Load()}
	download.FindVerified = func() *roundwire.ModelFile {
		if hash := version.GetSha256(); len(hash) == sha256.Size {
			if verified := shared.findModel(feed.spec, secagg.Hash(hash)); verified != nil {
				return verified.file
			}
		}
		return nil
	}
	var file *roundwire.ModelFile
	err := callServer(ctx, func(ctx context.Context, server server) (err error) {
		file, err = download.FetchFile(ctx, server.vectors.Client, server.address)
		return err
	})
	if err != nil {
		return nil, err
	}
	verified, err := shared.decodeModel(feed.spec, file)
	if err == nil {
		feed.lastFile.Store(verified.file)
	}
	return verified, err
}

// startPrefetch downloads the version that the attempt's round releases, in the background. It replaces the
// prefetch of an earlier attempt. After a failure, the next round's FetchModel downloads the version.
func (attempt *Attempt) startPrefetch() {
	feed := attempt.feed
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	if feed.latest != attempt.announcement || attempt.GetID().GetRound() == feed.spec.GetRoundCount() {
		return
	}
	if feed.cancelPrefetch != nil {
		feed.cancelPrefetch()
	}
	ctx, cancel := context.WithCancel(feed.site.lifetime)
	feed.cancelPrefetch = cancel
	go func() {
		defer cancel()
		defer context.AfterFunc(attempt.announcement.holder.tenure, cancel)()
		if err := attempt.prefetchModel(ctx); err != nil && ctx.Err() == nil {
			attempt.getLogger().Debug("the next model is not prefetched", "error", err)
		}
	}()
}

func (attempt *Attempt) prefetchModel(ctx context.Context) error {
	site := attempt.feed.site
	request := &pomonav1.AwaitModelRequest{
		Study:             attempt.GetID().GetStudy(),
		MinVersion:        attempt.GetID().GetRound(),
		AggregatorAddress: attempt.announcement.holder.address,
	}
	var response *pomonav1.AwaitModelResponse
	for response.GetModel() == nil {
		err := attempt.callAnnouncer(ctx, func(ctx context.Context, server server) (err error) {
			watch := site.watch
			if server.isRelay {
				watch = site.relays.watch
			}
			ctx, cancel := context.WithDeadline(ctx, attempt.GetUploadDeadline().Add(pollTimeout))
			defer cancel()
			ctx, service := watch.bindService(ctx, server.address)
			response, err = service.AwaitModel(ctx, request)
			return err
		})
		if err != nil || response.GetStudyState() != pomonav1.StudyState_STUDY_STATE_RUNNING {
			return err
		}
	}
	_, err := attempt.feed.getDownload(response.GetModel()).JoinCall(ctx, func(ctx context.Context) (*verifiedModel, error) {
		// A FetchModel that has joined this call must not wait for a former lease holder.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(attempt.announcement.holder.tenure, cancel)()
		return attempt.downloadModel(ctx, response.GetModel(), attempt.callAnnouncer)
	})
	return err
}

// callAnnouncer runs call once, at the attempt's relay if it has one. A prefetch never bypasses a relay, because
// every agent behind a relay without AwaitModel would then download the model over the WAN.
func (attempt *Attempt) callAnnouncer(ctx context.Context, call func(context.Context, server) error) error {
	agent, relay := attempt.agent, attempt.relay
	if relay == nil {
		return call(ctx, server{agent.toAggregators, attempt.announcement.holder.address, false})
	}
	return relay.sendCall(ctx, func(ctx context.Context) error {
		return call(ctx, server{agent.toRelays, relay.address, true})
	})
}
