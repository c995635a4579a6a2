package agent

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

func expectError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected one that contains %q", err, expectedText)
	}
}

// makeGradient returns a gradient whose only nonzero coordinate is the first.
func makeGradient(value float32) []float32 {
	return append([]float32{value}, make([]float32, testParameterCount-1)...)
}

// decodeTrace returns the sum before noise.
func decodeTrace(t *testing.T, update *Update, trace *Trace) quantization.Sum {
	context := &update.GetAssignment().Context
	sum, err := quantization.NewCodec(context.Parameters, context.DeriveRotationSeed()).Decode(trace.Encoded)
	mustSucceed(t, err)
	return sum
}

func TestAgentRefusesWhatItCannotVerify(t *testing.T) {
	otherModel, err := model.New([]model.Tensor{{Name: "other", Shape: []int{testParameterCount}}})
	mustSucceed(t, err)
	replaceModel := func(fixture *fixture, version uint64) {
		fixture.weights = otherModel.EncodeSafetensors()
		hash := sha256.Sum256(fixture.weights)
		fixture.announcement.Model = &pomonav1.ModelVersion{Version: version, Sha256: hash[:]}
	}
	editContext := func(edit func(*secagg.Context)) func(*fixture) {
		return func(fixture *fixture) {
			fixture.editRound = func(context *secagg.Context, _ *secagg.RosterEntry) { edit(context) }
		}
	}
	for _, testCase := range []struct {
		name         string
		edit         func(*fixture)
		expectedText string
	}{
		{"unapproved specification", func(fixture *fixture) { fixture.spec.Hash[0]++ }, "the approved hash is"},
		{"round beyond round_count", func(fixture *fixture) { fixture.announcement.Attempt.Round = 3 }, "approved round_count 2"},
		{"old epoch", func(fixture *fixture) { fixture.announcement.Epoch -= 2 }, "announced epoch is"},
		{"model with another hash", func(fixture *fixture) { fixture.weights = otherModel.EncodeSafetensors() }, "has SHA-256"},
		{"unapproved initial weights", func(fixture *fixture) { replaceModel(fixture, 0) }, "expected the approved"},
		{"unapproved tensors", func(fixture *fixture) { replaceModel(fixture, 1) }, `tensor "other"`},
		{"context of another model", editContext(func(context *secagg.Context) { context.WeightsHash[0]++ }), "WeightsHash"},
		{"context of another attempt", editContext(func(context *secagg.Context) { context.Attempt++ }), "expected the announced one"},
		{"context with a lower noise multiplier", editContext(func(context *secagg.Context) { context.Study.Settings.NoiseMultiplier /= 2 }), "context Study"},
		{"context with a lower sigma", func(fixture *fixture) {
			fixture.editAssignment = func(assignment *secagg.Assignment) { assignment.Context.Parameters.Sigma-- }
		}, "Parameters"},
		{"roster with another nonce", func(fixture *fixture) {
			fixture.editRound = func(_ *secagg.Context, entry *secagg.RosterEntry) { entry.JoinNonce[0]++ }
		}, secagg.ErrNotInRoster.Error()},
		{"key that no hospital certified", func(fixture *fixture) {
			foreignKey := signNewKey(t, identitytest.NewDeployment(t, identity.DeploymentOptions{}), 1)
			fixture.editSignedKeys = func(keys [][]byte) { keys[0] = foreignKey }
		}, "signed_keys[0]: client key"},
		{"key of another client", func(fixture *fixture) {
			fixture.editSignedKeys = func(keys [][]byte) { keys[0] = keys[1] }
		}, "signed_keys[0] has ID"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			fixture := newFixture(t, 1)
			testCase.edit(fixture)
			_, err := fixture.joinAttempt(fixture.newAgent("a"), 2)
			expectError(t, err, testCase.expectedText)
		})
	}
}

func TestUpdateHoldsEachSampledPatientOnce(t *testing.T) {
	fixture := newFixture(t, 1)
	update, err := fixture.joinAttempt(fixture.newAgent("a"), 8, 3, 2, 8, 4)
	mustSucceed(t, err)
	if expected := []patient.Index{
		2,
		4,
		8,
	}; !slices.Equal(update.GetAdmittedPatients(), expected) ||
		!slices.Equal(update.GetPatients(), expected) {
		t.Fatalf("admitted %v and sampled %v, expected %v", update.GetAdmittedPatients(), update.GetPatients(), expected)
	}
	clippedSum := append([]float64{0.25}, make([]float64, testParameterCount-1)...)
	expectError(t, update.AddGradient(3, makeGradient(1)), "not among the update's patients")
	expectError(t, update.AddGradient(2, []float32{1}), "gradient length is 1")
	mustSucceed(t, update.AddGradient(2, makeGradient(1000)))
	expectError(t, update.AddGradient(2, makeGradient(1)), "already added")
	expectError(t, update.AddClippedSum(clippedSum, 3), "more patients than GetPatients lists")
	mustSucceed(t, update.AddClippedSum(clippedSum, 2))
	expectError(t, update.AddGradient(4, makeGradient(1)), "more patients than GetPatients lists")

	var trace Trace
	_, err = update.Seal(t.Context(), &trace)
	mustSucceed(t, err)
	if sum := decodeTrace(t, update, &trace); math.Abs(sum.Gradient[0]-1.25) > 1e-4 || math.Abs(sum.NoisedCount-3) > 1e-3 {
		t.Errorf("sum is %v with count %v, expected 1.25 and 3", sum.Gradient[0], sum.NoisedCount)
	}
	if _, err := update.Seal(t.Context(), nil); !errors.Is(err, secagg.ErrAlreadyMasked) {
		t.Errorf("second Seal: error is %v, expected %v", err, secagg.ErrAlreadyMasked)
	}
	expectError(t, update.AddGradient(4, makeGradient(1)), "already trained or sealed")
}

func TestSendRepeatsIdenticalBytes(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.failedUploadCount.Store(1)
	update, err := fixture.joinAttempt(fixture.newAgent("a"))
	mustSucceed(t, err)
	var trace Trace
	upload, err := update.Seal(t.Context(), &trace)
	mustSucceed(t, err)
	if slices.Equal(trace.Noised, trace.Encoded) || slices.Equal(trace.Masked[:len(trace.Noised)], trace.Noised) {
		t.Errorf("noise or masks changed nothing: %+v", trace)
	}
	expectedSuffix := bytes.Clone(roundwire.EncodeWords(trace.Masked))
	clear(trace.Masked)

	mustSucceed(t, upload.Send(t.Context()))
	mustSucceed(t, upload.Send(t.Context()))
	first, retried, resent := <-fixture.uploads, <-fixture.uploads, <-fixture.uploads
	if !bytes.HasSuffix(first.body, expectedSuffix) || !bytes.Equal(first.body, retried.body) || !bytes.Equal(first.body, resent.body) {
		t.Error("the three bodies differ from each other or from the traced vector")
	}
	upload.Close()
	expectError(t, upload.Send(t.Context()), "closed")
}

func TestTrainerThatSkipsUnsampledPatientsUploadsOnSchedule(t *testing.T) {
	patients := make([]patient.Index, 400)
	for position := range patients {
		patients[position] = patient.Index(2 * position)
	}
	for _, testCase := range []struct {
		name         string
		samplingRate float64
		// finish runs after the trainer has added every gradient.
		finish     func(context.Context) error
		isIncluded bool
	}{
		{"success", 0.5, func(context.Context) error { return nil }, true},
		{"nobody sampled", 1e-12, func(context.Context) error { return nil }, true},
		{"error", 0.5, func(context.Context) error { return errors.New("failed") }, false},
		{"panic", 0.5, func(context.Context) error { panic("failed") }, false},
		{"no return", 0.5, func(context.Context) error { <-t.Context().Done(); return nil }, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			fixture := newFixture(t, testCase.samplingRate)
			fixture.timing, fixture.uploadWindow = Timing{SkipUnsampled: true}, 2*time.Second
			startTime := time.Now()
			update, err := fixture.joinAttempt(fixture.newAgent("a"), patients...)
			mustSucceed(t, err)
			sampled := update.GetPatients()
			// Eight standard deviations at rate 0.5.
			if expected := testCase.samplingRate * float64(len(patients)); math.Abs(float64(len(sampled))-expected) > 80 {
				t.Errorf("sampled %d patients, expected about %v", len(sampled), expected)
			}
			_, err = update.Seal(t.Context(), nil)
			expectError(t, err, "requires Train")

			mustSucceed(t, update.Train(t.Context(), nil, func(ctx context.Context, _ *model.Model, update *Update) error {
				for _, index := range sampled {
					if err := update.AddGradient(index, makeGradient(1)); err != nil {
						return err
					}
				}
				return testCase.finish(ctx)
			}))
			var trace Trace
			upload, err := update.Seal(t.Context(), &trace)
			mustSucceed(t, err)
			mustSucceed(t, upload.Send(t.Context()))

			expectedCount := 0.0
			if testCase.isIncluded {
				expectedCount = float64(len(sampled))
			}
			if sum := decodeTrace(t, update, &trace); math.Abs(sum.Gradient[0]-expectedCount) > 1e-3 ||
				slices.Equal(trace.Noised, trace.Encoded) {
				t.Errorf("sum is %v, expected %v plus noise", sum.Gradient[0], expectedCount)
			}
			if delay, minDelay := (<-fixture.uploads).arrivalTime.Sub(startTime), fixture.uploadWindow*7/10; delay < minDelay {
				t.Errorf("upload arrived after %v, expected at least %v", delay, minDelay)
			}
		})
	}
}

func TestSecretSampleRefusesShortWindow(t *testing.T) {
	fixture := newFixture(t, 0.5)
	fixture.timing, fixture.uploadWindow = Timing{SkipUnsampled: true}, 499*time.Millisecond
	_, err := fixture.joinAttempt(fixture.newAgent("a"), 2)
	expectError(t, err, "expected at least 325ms")
}

func TestHospitalSharesLookupsAndKeys(t *testing.T) {
	fixture := newFixture(t, 1)
	first := fixture.newAgent("first")
	for range 2 {
		_, err := fixture.joinAttempt(first)
		mustSucceed(t, err)
	}
	const otherCount = 8
	var group sync.WaitGroup
	for number := range otherCount {
		agent := fixture.newAgent(fmt.Sprintf("agent-%d", number))
		group.Go(func() {
			if _, err := fixture.joinAttempt(agent); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	keyCount := 0
	for range fixture.joinedKeys.Range {
		keyCount++
	}
	actual := []int32{fixture.lookupCount.Load(), fixture.downloadCount.Load(), fixture.keyRequestCount.Load(), int32(keyCount)}
	if expected := []int32{1, 1, 1, 1 + otherCount}; !slices.Equal(actual, expected) {
		t.Errorf("counts of lookups, downloads, key requests and client keys are %v, expected %v", actual, expected)
	}
}

func TestRetryDownloadsOnlyAChangedModel(t *testing.T) {
	fixture := newFixture(t, 1)
	agent := fixture.newAgent("first")
	first, err := fixture.waitForAttempt(agent)
	mustSucceed(t, err)
	fetchAnnounced := func(round uint64, attemptNumber uint32, version *pomonav1.ModelVersion) error {
		message := proto.CloneOf(fixture.announcement)
		message.Attempt.Round, message.Attempt.Attempt, message.Model = round, attemptNumber, version
		mustSucceed(t, first.feed.addAnnouncement(message, first.announcement.holder, nil))
		attempt, err := fixture.waitForAttempt(agent)
		mustSucceed(t, err)
		_, err = attempt.FetchModel(t.Context())
		return err
	}
	for _, attemptNumber := range []uint32{1, 2, 3} {
		mustSucceed(t, fetchAnnounced(1, attemptNumber, fixture.announcement.GetModel()))
	}
	if count := fixture.downloadCount.Load(); count != 1 {
		t.Errorf("download count of three attempts is %d, expected 1", count)
	}
	expectError(t, fetchAnnounced(2, 1, &pomonav1.ModelVersion{Version: 1, Sha256: make([]byte, 32)}), "SHA-256")
}

func TestPendingJoinEndsWhenLeaseMoves(t *testing.T) {
	fixture := newFixture(t, 1)
	fixture.blockJoin = true
	attempt, err := fixture.waitForAttempt(fixture.newAgent("a"))
	mustSucceed(t, err)
	fixture.setRecord(pomonav1.StudyState_STUDY_STATE_RUNNING, "")
	fixture.isLeaseLost.Store(true)
	if _, err := attempt.Join(t.Context(), nil); apierror.GetReason(err) != apierror.Stale {
		t.Errorf("error is %v, expected reason %v", err, apierror.Stale)
	}
}

func TestRunDropsOutAndEndsWithStudy(t *testing.T) {
	fixture := newFixture(t, 1)
	callCount := 0
	mustSucceed(
		t,
		fixture.newAgent("a").Run(t.Context(), testStudyName, fixture.spec.Hash, nil, func(context.Context, *model.Model, *Update) error {
			callCount++
			fixture.setRecord(pomonav1.StudyState_STUDY_STATE_COMPLETE, "")
			fixture.isLeaseLost.Store(true)
			return errors.New("failed")
		}, RunOptions{}),
	)
	if callCount != 1 || len(fixture.uploads) != 0 {
		t.Errorf("%d trainer calls and %d uploads, expected 1 and 0", callCount, len(fixture.uploads))
	}
}

func TestConnectUsesEachConnectionOnce(t *testing.T) {
	connectAgent := func(fixture *fixture) error {
		study, err := fixture.newAgent("first").OpenStudy(t.Context(), testStudyName, fixture.spec.Hash)
		mustSucceed(t, err)
		return study.Connect(t.Context())
	}
	served := newFixture(t, 1)
	mustSucceed(t, connectAgent(served))
	if count := served.keyRequestCount.Load(); count != 3 {
		t.Errorf("the aggregator got %d requests, expected one on each of 3 connections", count)
	}
	unserved := newFixture(t, 1)
	unserved.setRecord(pomonav1.StudyState_STUDY_STATE_RUNNING, "")
	expectError(t, connectAgent(unserved), "no aggregator runs the study")
}

// earlyResponder accepts an upload without reading its body, and keeps the request.
type earlyResponder struct{ request *http.Request }

func (responder *earlyResponder) RoundTrip(request *http.Request) (*http.Response, error) {
	responder.request = request
	encoded, err := proto.Marshal(&pomonav1.UploadResponse{Added: true, AcceptedClientIndexes: []uint32{0, 1, 2, 3}})
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(encoded)), Body: io.NopCloser(bytes.NewReader(encoded))}, err
}

// A transport may still be reading the body when a response arrives. The next Seal writes an update
// without noise or masks into the recycled vector, so no body may outlive its request.
func TestRequestBodyCannotReadRecycledVector(t *testing.T) {
	fixture := newFixture(t, 1)
	agent := fixture.newAgent("a")
	update, err := fixture.joinAttempt(agent)
	mustSucceed(t, err)
	upload, err := update.Seal(t.Context(), nil)
	mustSucceed(t, err)
	responder := &earlyResponder{}
	agent.toAggregators.vectors.Transport = responder
	mustSucceed(t, upload.Send(t.Context()))
	upload.Close()

	reopenedBody, err := responder.request.GetBody()
	mustSucceed(t, err)
	for _, body := range []io.Reader{responder.request.Body, reopenedBody} {
		if content, err := io.ReadAll(body); len(content) > 0 {
			t.Errorf("read %d bytes with error %v after Close, expected 0 bytes", len(content), err)
		}
	}
}

// Successive updates share pooled buffers, and must share neither gradients nor noise.
func TestEachUpdateHasItsOwnSumAndFullNoise(t *testing.T) {
	const updateCount, vectorLength = 40, testParameterCount + 1
	fixture := newFixture(t, 1)
	var squareSums [vectorLength]float64
	seenNoise := map[[vectorLength]int32]bool{}
	for number := range updateCount {
		update, err := fixture.joinAttempt(fixture.newAgent(fmt.Sprint("agent-", number)), 2)
		mustSucceed(t, err)
		mustSucceed(t, update.AddGradient(2, makeGradient(1)))
		var trace Trace
		upload, err := update.Seal(t.Context(), &trace)
		mustSucceed(t, err)
		upload.Close()
		if sum := decodeTrace(t, update, &trace); math.Abs(sum.Gradient[0]-1) > 1e-3 || math.Abs(sum.NoisedCount-1) > 1e-3 {
			t.Fatalf("update %d has sum %v and count %v, expected 1 and 1", number, sum.Gradient[0], sum.NoisedCount)
		}
		var noise [vectorLength]int32
		for index := range noise {
			noise[index] = int32(trace.Noised[index] - trace.Encoded[index])
			squareSums[index] += math.Pow(float64(noise[index])/float64(update.GetAssignment().Context.Parameters.Sigma), 2)
		}
		seenNoise[noise] = true
	}
	variance := 0.0
	for _, squareSum := range squareSums {
		variance += squareSum / (updateCount * vectorLength)
	}
	// The noise cannot be seeded. Each bound fails by chance with probability below 1e-12.
	if minVariance := slices.Min(squareSums[:]) / updateCount; math.Abs(variance-1) > 0.18 || minVariance < 0.05 ||
		len(seenNoise) != updateCount {
		t.Errorf("variance is %v sigma² overall and %v at its lowest, in %d distinct vectors; expected 1 and %d",
			variance, minVariance, len(seenNoise), updateCount)
	}
}
