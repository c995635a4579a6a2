package generator

import (
	"context"
	"crypto/sha256"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

const (
	// A model above maxSingleCallParameterCount is downloaded in ranges, within largeDownloadTimeout.
	maxSingleCallParameterCount = 1 << 23
	largeDownloadTimeout        = 30 * time.Second
)

func isNotFound(err error) bool { return client.GetErrorReason(err) == apierror.NotFound }

// convertVersion returns the record of a version that was listed at instant, and that has no other
// evidence yet.
func convertVersion(version *pomonav1.ModelVersion, instant time.Duration) history.Version {
	return history.Version{
		Number: version.GetVersion(), Time: instant, IsFileUnread: true, IsCommitUnread: true,
		FileHash: convertHash(version.GetSha256()), SumHash: convertHash(version.GetSumSha256()),
	}
}

func (study *study) readLatestVersion(ctx context.Context) (history.Version, error) {
	request := &pomonav1.GetModelRequest{Study: study.name, MetadataOnly: true}
	response, err := callOnce(ctx, study.generator.auditor.GetModel, request)
	return convertVersion(response.GetModel(), study.generator.getTime()), err
}

// pollVersions records every change of the latest version until ctx ends. It returns the versions
// that it has seen and not yet downloaded.
func (study *study) pollVersions(ctx context.Context, interval time.Duration) (pending []history.Version) {
	var previous history.Version
	study.repeatPoll(ctx, interval, func() {
		latest, err := study.readLatestVersion(ctx)
		if ctx.Err() != nil || study.generator.countError("GetModel", err) {
			return
		}
		if latest.Number != previous.Number || latest.FileHash != previous.FileHash || latest.SumHash != previous.SumHash {
			for number := previous.Number + 1; number < latest.Number; number++ {
				pending = append(pending, convertVersion(&pomonav1.ModelVersion{Version: number}, latest.Time))
			}
			previous, pending = latest, append(pending, latest)
		}
		for len(pending) > 0 {
			err := study.recordRelease(ctx, &pending[0])
			if ctx.Err() != nil || (study.generator.countError("download a version", err) && client.IsRetryable(err)) {
				return
			}
			study.addVersion(pending[0])
			pending = pending[1:]
		}
	})
	return pending
}

// recordPendingVersions downloads and records pendingVersions. One that is still unreadable when ctx
// ends is recorded with IsFileUnread.
func (study *study) recordPendingVersions(ctx context.Context) {
	for _, version := range study.pendingVersions {
		err := transport.Retry(ctx, callRetryPolicy, func(ctx context.Context) error {
			return study.recordRelease(ctx, &version)
		})
		study.generator.countError("download a version", err)
		study.addVersion(version)
	}
}

func (study *study) addVersion(version history.Version) {
	study.mutex.Lock()
	defer study.mutex.Unlock()
	study.record.Versions = append(study.record.Versions, version)
}

// recordRelease completes the record of a version that has become readable, and of its attempt. After
// an error it may be called again.
func (study *study) recordRelease(ctx context.Context, version *history.Version) (err error) {
	var charged *attempt
	if version.Number > 0 {
		if charged, err = study.findChargedAttempt(ctx, version.Number); err != nil {
			return err
		}
		version.IsUncommitted = version.IsUncommitted || charged == nil
		version.IsCommitUnread = version.IsCommitUnread && study.generator.getTime()-version.Time > history.ReadTimeout
	}
	needsFile := study.generator.Share.hasDownloads(study.Index)
	survivors, err := study.readVersion(ctx, version, needsFile)
	survivorsErr := err
	if needsFile && err != nil && !isNotFound(err) {
		// The accounts need only the survivors, and an overloaded service refuses downloads first.
		survivors, survivorsErr = study.readVersion(ctx, version, false)
	}
	if isNotFound(err) {
		latest, err := study.readLatestVersion(ctx)
		version.IsLost = err == nil && latest.Number < version.Number+retainedVersionCount
	}
	if charged != nil && survivorsErr == nil {
		charged.recordSurvivors(survivors)
	} else if charged != nil && isNotFound(survivorsErr) {
		charged.abandonSurvivors()
	}
	return err
}

func (study *study) downloadVersion(ctx context.Context, version *history.Version) (survivors []string, err error) {
	return study.readVersion(ctx, version, true)
}

// readVersion returns version's survivors, and sets its FileHash and SumHash if they are unset. If
// needsFile is true it also sets WeightsHash, provided that the file is the one that FileHash names.
func (study *study) readVersion(ctx context.Context, version *history.Version, needsFile bool) ([]string, error) {
	auditor, isLarge := study.generator.auditor, study.ParameterCount > maxSingleCallParameterCount
	response, err := callOnce(ctx, auditor.GetModel, &pomonav1.GetModelRequest{
		Study: study.name, Version: new(version.Number), MetadataOnly: !needsFile || isLarge, IncludeSurvivors: true,
	})
	if err == nil && needsFile && isLarge {
		downloadCtx, cancel := context.WithTimeout(ctx, largeDownloadTimeout)
		defer cancel()
		var whole *pomonav1.GetModelResponse
		whole, err = auditor.DownloadModel(downloadCtx, study.name, &version.Number)
		response.Weights = whole.GetWeights()
	}
	if err != nil {
		return nil, err
	}
	if version.FileHash == (history.Hash{}) {
		stated := convertVersion(response.GetModel(), version.Time)
		version.FileHash, version.SumHash = stated.FileHash, stated.SumHash
	}
	if needsFile {
		version.IsFileUnread = false
		model, err := client.DecodeModel(response.GetWeights())
		if err == nil && sha256.Sum256(response.GetWeights()) == version.FileHash {
			version.WeightsHash = history.HashWords(model.GetWeights())
		}
	}
	return slices.Clone(response.GetSurvivors()), nil
}

// DownloadRetainedVersions completes the merged records of this share's DownloadedModels, which models
// holds by model index. It downloads each retained version that lacks its file.
func (generator *Generator) DownloadRetainedVersions(ctx context.Context, models []history.Model) {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	// A failed download leaves its version unchecked, so no visit returns an error.
	_ = generator.visitStudies(ctx, parallelRequestCount, func(study *study, ctx context.Context) error {
		versions := models[study.Index].Versions
		for index := range versions {
			version := &versions[index]
			isRetained := slices.ContainsFunc(versions, func(other history.Version) bool {
				return other.IsFinalRead && other.Number == version.Number
			})
			if isRetained && version.IsFileUnread {
				_, err := callWithRetry(ctx, study.downloadVersion, version)
				generator.countError("download a version", err)
				version.IsLost = version.IsLost || isNotFound(err)
			}
		}
		return nil
	})
}
