package generator

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

// maxReplayBytes bounds the uploads that are kept whole for a replay. At a fault every round in
// flight is replayed, which at the ceiling is over 100 GB. Past the bound, a replay has the original's
// header and length, and zeros for its vector.
const maxReplayBytes = 2 << 30

// mayBeReplayed reports whether the round's requests must be kept. A fault can begin at any time
// from its at_s on.
func (round *round) mayBeReplayed() bool {
	for index, fault := range round.generator.Faults.ListFaults() {
		if !fault.HasFired && round.generator.Workload.Faults[index].At.ToDuration() <= round.deadline {
			return true
		}
	}
	return round.isReplayed()
}

// isReplayed is final from the round's deadline on.
func (round *round) isReplayed() bool {
	return round.IsRoundReplayed(round.index) || round.generator.hasFaultOnset(round.start, round.deadline)
}

// scheduleReplay copies request, and sends the copy one period later if the round turns out to be replayed.
func (transport *tracingTransport) scheduleReplay(trace *requestTrace, request *http.Request) error {
	generator, round := transport.generator, trace.round
	keptBytes := request.ContentLength
	if isUpload(request) && generator.replayBytes.Load() > maxReplayBytes {
		var headerLength [4]byte
		if _, err := io.ReadFull(request.Body, headerLength[:]); err != nil {
			return err
		}
		request.Body = readCloser{io.MultiReader(bytes.NewReader(headerLength[:]), request.Body), request.Body}
		keptBytes = int64(len(headerLength)) + int64(binary.LittleEndian.Uint32(headerLength[:]))
	}
	kept := make([]byte, keptBytes)
	if _, err := io.ReadFull(request.Body, kept); err != nil {
		return err
	}
	request.Body = readCloser{io.MultiReader(bytes.NewReader(kept), request.Body), request.Body}

	replay, replayTime := request.Clone(trace.replayCtx), generator.getTime()+round.Period.ToDuration()
	replay.Body = io.NopCloser(io.LimitReader(io.MultiReader(bytes.NewReader(kept), zeroReader{}), request.ContentLength))
	replay.GetBody = nil
	generator.replayBytes.Add(keptBytes)
	round.scheduleTask(trace.replayCtx, &round.replays, replayTime, func() {
		defer generator.replayBytes.Add(-keptBytes)
		if round.isReplayed() {
			defer generator.acquireUploadPermit()()
			transport.sendReplay(trace, replay)
		}
	})
	return nil
}

func (transport *tracingTransport) sendReplay(trace *requestTrace, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), history.ReadTimeout)
	defer cancel()
	response, err := transport.sendRepeatedRequest(trace.attempt, request.WithContext(ctx), trace.isUploadAccepted.Load())
	if err == nil {
		_ = response.Body.Close() // The body is in memory.
	}
}

// sendRepeatedRequest sends a copy of an earlier request, and records whether the service added an
// accepted upload again.
func (transport *tracingTransport) sendRepeatedRequest(
	attempt *attempt, request *http.Request, isUploadAccepted bool,
) (*http.Response, error) {
	const maxResponseBytes = 1 << 20
	response, err := transport.next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	var result pomonav1.UploadResponse
	hasResult := isUpload(request) && response.StatusCode == http.StatusOK && proto.Unmarshal(body, &result) == nil
	attempt.recordReplay(hasResult && result.GetAdded() && isUploadAccepted)
	return response, nil
}

// sendDuplicate repeats an attempt's first accepted upload at once. A replay one period later finds the
// attempt closed, and so cannot show a double addition.
func (pending *pendingUpload) sendDuplicate(ctx context.Context, upload *client.Upload, receipt *client.Receipt) {
	if !pending.attempt.claimDuplicate() {
		return
	}
	// With a receipt, only the relay has the vector. A copy that bypasses the relay may then be its first addition.
	pending.isUploadAccepted.Store(receipt == nil)
	pending.isDuplicate = true
	pending.sentCopyCount++
	defer func() { pending.isDuplicate = false }()
	if _, err := upload.Submit(ctx); err == nil {
		pending.attempt.recordDuplicateReply()
	}
}

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) {
	clear(buffer)
	return len(buffer), nil
}
