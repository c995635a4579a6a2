package generator

import (
	"context"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

const (
	// uploadPermitTimeout is how long an upload without a reply keeps its permit. The wait for a permit counts as lag.
	uploadPermitTimeout = 250 * time.Millisecond
	// On a saturated machine a reply takes tens of milliseconds, so fewer permits would limit the upload rate.
	uploadPermitsPerCPU = 12
	// unansweredBytesPerPermit, times the number of seal permits, bounds the vectors of the uploads that await a reply,
	// or got none and await the survivors. Past it, an overloaded run lags, and so is invalid, instead of exhausting the memory.
	unansweredBytesPerPermit = 1 << 30
	unansweredPollInterval   = 10 * time.Millisecond
)

// plaintextPool holds the *[]uint32 in which a noised vector waits for its upload's reply.
var plaintextPool = sync.Pool{New: func() any { return new([]uint32) }}

// pendingUpload is an admitted client's update, from the end of its training until the reply.
type pendingUpload struct {
	*requestTrace
	member                        *participant
	update                        *client.Update
	dueTime                       time.Duration
	isTruncated, hasFixedSendTime bool
}

// buildUpload returns an upload and its plaintext from plaintextPool, or nil for both if the client sends nothing.
func (pending *pendingUpload) buildUpload(ctx context.Context) (*client.Upload, *[]uint32) {
	round, generator, member := pending.round, pending.round.generator, pending.member
	generator.sealSemaphore <- struct{}{}
	defer func() { <-generator.sealSemaphore }()
	// A semaphore's mutex would be shared by all clients, and so slow them most when they are behind.
	for generator.unansweredBytes.Load() > int64(cap(generator.sealSemaphore))*unansweredBytesPerPermit {
		if transport.Sleep(ctx, unansweredPollInterval) != nil {
			return nil, nil
		}
	}
	generator.recordLag("upload", pending.dueTime)
	if generator.skipBackloggedUpload(pending.dueTime, member.uploadDeadline) {
		return nil, nil
	}
	// The buffer is taken only now, because nothing bounds the number of uploads that wait above.
	plaintext := plaintextPool.Get().(*[]uint32)
	member.UploadDueTime, member.BuildStartTime = pending.dueTime, generator.getTime()
	upload, err := pending.sealUpdate(ctx, plaintext)
	member.BuildEndTime = generator.getTime()
	if err == nil {
		return upload, plaintext
	}
	plaintextPool.Put(plaintext)
	if ctx.Err() == nil {
		generator.addFailure("model %d, client %s: build the upload: %v", round.Index, member.name, err)
	}
	return nil, nil
}

func (pending *pendingUpload) sendUpload(ctx context.Context) {
	generator, member := pending.round.generator, pending.member
	canRelayFail := generator.canRelayFail(identity.FormatHospitalName(int(member.Hospital)))
	// A relay confirms an upload only after it has forwarded its sum, which can take until uploads close.
	awaitsConfirmation := canRelayFail && len(generator.relayMeters) > 0
	if !awaitsConfirmation && !pending.hasFixedSendTime {
		defer generator.acquireUploadPermit()()
	}
	memory.GrowStack()
	upload, plaintext := pending.buildUpload(ctx)
	if upload == nil {
		return
	}
	defer upload.Close()
	vectorBytes := int64(2 * roundwire.WordSize * pending.round.ParameterCount)
	generator.unansweredBytes.Add(vectorBytes)
	defer generator.unansweredBytes.Add(-vectorBytes)

	// The library retries until uploads close, and makes one try even if they have.
	sendCtx, stopUpload := context.WithCancel(ctx)
	defer stopUpload()
	if pending.isTruncated {
		pending.stopAfterHalf = stopUpload
	}
	var receipt *client.Receipt
	var err error
	if canRelayFail {
		err = upload.Send(sendCtx)
	} else {
		receipt, err = upload.Submit(sendCtx)
	}
	sendTime := generator.getTime()
	if err == nil {
		pending.sendDuplicate(ctx, upload, receipt)
	}
	if receipt != nil {
		pending.recordReceipt(sendTime, receipt.GetSumID(), plaintext, func() error { return receipt.AwaitConfirmation(ctx) })
	} else {
		pending.finishUpload(sendTime, plaintext, err)
	}
}

// recordReceipt takes the plaintext of an upload that a relay has added to its sum sumID.
//
// If an earlier try or the duplicate has reached the aggregator directly, the aggregator refuses the relay's sum,
// and this client survives without the sum's other members. Its plaintext must then stay apart from theirs.
func (pending *pendingUpload) recordReceipt(sendTime time.Duration, sumID uint64, plaintext *[]uint32, waitForConfirmation func() error) {
	if pending.sentCopyCount > 1 {
		pending.round.clients.Go(func() { pending.finishUpload(sendTime, plaintext, waitForConfirmation()) })
		return
	}
	pending.attempt.recordRelayedUpload(pending.member, sumID, *plaintext)
	plaintextPool.Put(plaintext)
	pending.round.clients.Go(func() { pending.recordReply(sendTime, waitForConfirmation()) })
}

// finishUpload records an upload's final reply, and takes its plaintext.
func (pending *pendingUpload) finishUpload(sendTime time.Duration, plaintext *[]uint32, err error) {
	pending.recordReply(sendTime, err)
	if !pending.attempt.recordUpload(pending.member, *plaintext) {
		plaintextPool.Put(plaintext)
	}
}

func (pending *pendingUpload) recordReply(sendTime time.Duration, err error) {
	generator, member := pending.round.generator, pending.member
	switch {
	case err == nil:
		member.Upload, member.UploadTime, member.ConfirmationTime = history.UploadAccepted, sendTime, generator.getTime()
		pending.isUploadAccepted.Store(true)
	case pending.isTruncated:
		member.Upload = history.UploadTruncated
	case pending.sentCopyCount > 0:
		member.Upload = history.UploadUnacknowledged
		generator.countError("upload", err)
	default:
		member.Upload = history.UploadRefused
		generator.countError("upload", err)
	}
}

// acquireUploadPermit waits for a permit of uploadSemaphore if replies are prompt, and returns its release.
func (generator *Generator) acquireUploadPermit() (releasePermit func()) {
	if !generator.hasPromptReplies() {
		return func() {}
	}
	generator.uploadSemaphore <- struct{}{}
	timeout := time.AfterFunc(uploadPermitTimeout, func() { <-generator.uploadSemaphore })
	return func() {
		if timeout.Stop() {
			<-generator.uploadSemaphore
		}
	}
}

// hasPromptReplies reports whether only a lack of CPU can delay the reply to an upload: the service is on
// this machine, and no process that handles uploads has an open fault window.
func (generator *Generator) hasPromptReplies() bool {
	now := generator.getTime()
	for index, fault := range generator.Faults.ListFaults() {
		if generator.Workload.Faults[index].Target.HandlesUploads() && fault.IsWindowOpenDuring(now, now) {
			return false
		}
	}
	return generator.Share == nil
}
