package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
)

const (
	parameterCount = 100
	clientCount    = 2 * hospitalCount
	dropoutRate    = 0.06
)

// studies are trained by the Go clients.
var studies = map[string]Study{
	"continuous": {NoiseMultiplier: 2, SamplingRate: 1, MaxAllowanceShare: 1, LearningRate: 0.01},
	"steady":     {NoiseMultiplier: 3, SamplingRate: 1, MaxAllowanceShare: 1, LearningRate: 0.01},
	"periodic":   {NoiseMultiplier: 2, SamplingRate: 1, MaxAllowanceShare: 1, LearningRate: 0.01, Period: 3 * time.Second},
	"sampled":    {NoiseMultiplier: 2, SamplingRate: 0.5, MaxAllowanceShare: 1, LearningRate: 0.01},
	"capped":     {NoiseMultiplier: 1, SamplingRate: 1, MaxAllowanceShare: 0.007, LearningRate: 0.01},

	largeCohortStudy: {NoiseMultiplier: 3, SamplingRate: 1, MaxAllowanceShare: 1, LearningRate: 0.01},
	largeModelStudy: {
		NoiseMultiplier: 3, SamplingRate: 1, MaxAllowanceShare: 1, LearningRate: 0.01, Period: 3 * time.Second,
	},
	noisyStudy: {NoiseMultiplier: 12, SamplingRate: 1, MaxAllowanceShare: 1, LearningRate: 0.01},
}

func newStudySpec(name string, study Study) *pomonav1.StudySpec {
	return &pomonav1.StudySpec{
		Name:              name,
		RoundCount:        100_000,
		ClipNorm:          1,
		NoiseMultiplier:   study.NoiseMultiplier,
		SamplingRate:      study.SamplingRate,
		MaxCohortSize:     1000,
		MaxAllowanceShare: study.MaxAllowanceShare,
		ClientCount:       clientCount,
		Period:            durationpb.New(study.Period),
		JoinTimeout:       durationpb.New(time.Second),
		UploadTimeout:     durationpb.New(2500 * time.Millisecond),
		Optimizer: &pomonav1.OptimizerSpec{
			LearningRate: study.LearningRate, Divisor: 1, Algorithm: &pomonav1.OptimizerSpec_Sgd{Sgd: &pomonav1.SGDSpec{}},
		},
		RetainedVersionCount: 1000,
	}
}

func (run *run) createStudies(ctx context.Context) error {
	// Each study may reach every ceiling, so their project needs more than its default share.
	if _, err := run.operator.UpdateProject(ctx, &pomonav1.UpdateProjectRequest{Name: "operator/admin", Share: 1000}); err != nil {
		return err
	}
	run.record.Studies = maps.Clone(studies)
	if run.cluster.python != "" {
		run.record.Studies[pythonStudy] = Study{NoiseMultiplier: 1.5, SamplingRate: 1, MaxAllowanceShare: 1, LearningRate: 0.01}
	}
	for name, study := range run.record.Studies {
		spec := newStudySpec(name, study)
		options := []client.StudyOption{client.AllowNoisyRounds()}
		switch name {
		case pythonStudy:
			spec.ClientCount, spec.MaxDropout = hospitalCount, proto.Float64(pythonMaxDropout)
		case largeModelStudy:
			spec.ClientCount, spec.RetainedVersionCount = hospitalCount, 10
		case largeCohortStudy:
			spec.MaxCohortSize, options = 2*largeCohortSize, nil
		case noisyStudy:
			options = nil
		}
		model, err := client.NewModel([]client.Tensor{{Name: "weights", Shape: []int{getParameterCount(name)}}})
		if err != nil {
			return err
		}
		if run.approvals[name], err = run.operator.SubmitStudy(ctx, spec, model, append(options, client.MaxDeniedFraction(1))...); err != nil {
			return fmt.Errorf("creating study %s: %w", name, err)
		}
	}
	return nil
}

// trainingClient is one agent, which takes part in each of studies.
type trainingClient struct {
	run      *run
	name     string // "hospital/name"
	index    int
	patients []uint32
	agent    *client.Agent
	// contributions has a *Contribution for each AttemptID that this client has joined.
	contributions sync.Map
}

// startAgents starts clients that run until loadCtx ends. Their proxy runs until ctx ends.
func (run *run) startAgents(ctx, loadCtx context.Context, workers *sync.WaitGroup) error {
	proxyURL, err := run.cluster.network.startProxy(ctx, run.cluster.host, agentsParty)
	if err != nil {
		return err
	}
	logFile, err := os.Create(run.cluster.getPath("logs", "agents.log"))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = logFile.Close() })
	for index := range clientCount {
		hospital, name := index%hospitalCount, fmt.Sprintf("client-%d", index)
		settings := map[string]any{"proxy": proxyURL}
		if hospital < relayCount {
			settings["relay_addresses"] = []string{run.cluster.servers[roleRelay][hospital].address}
		}
		if err := run.cluster.addPrincipal("client", hospital, name, settings); err != nil {
			return err
		}
		config, err := client.LoadConfig(run.cluster.getPath(name + ".toml"))
		if err != nil {
			return err
		}
		trainer := &trainingClient{run: run, name: formatHospitalName(hospital) + "/" + name, patients: slices.Clone(run.population.hot)}
		trainer.index, config.AccountDirectory = index, run.cluster.getAccountDirectory(hospital)
		for position, patient := range slices.Concat(run.population.cohort, run.population.limited, run.population.restated) {
			// Most patients are at two clients, of different hospitals.
			if position%clientCount == index || position/clientCount%clientCount == index {
				trainer.patients = append(trainer.patients, patient)
			}
		}
		config.Logger = slog.New(slog.NewTextHandler(logFile, nil)).With("client", name)
		config.WrapTransport = func(next http.RoundTripper) http.RoundTripper { return uploadRecorder{trainer, next} }
		if trainer.agent, err = client.NewAgent(config); err != nil {
			return err
		}
		run.agents, run.closers = append(run.agents, trainer.agent), append(run.closers, trainer.agent.Close)
		for study := range studies {
			if study != largeModelStudy || index < hospitalCount {
				workers.Go(func() { trainer.joinAttempts(loadCtx, run.approvals[study]) })
			}
		}
	}
	return nil
}

func (trainer *trainingClient) joinAttempts(ctx context.Context, approval client.Approval) {
	random := trainer.run.newRandom(trainer.name[len(trainer.name)-8:] + approval.Study)
	study, err := trainer.agent.OpenStudy(ctx, approval)
	if err == nil {
		// Unsampled studies run as many rounds as they can. A sampled one has fixed send times, and both ways to apply the coins.
		err = study.SetTiming(client.Timing{SendImmediately: studies[approval.Study].SamplingRate == 1, SkipUnsampled: trainer.index%2 == 0})
	}
	for err == nil {
		var attempt *client.Attempt
		if attempt, err = study.AwaitAttempt(ctx); err == nil {
			trainer.run.recordError(trainer.contributeUpdate(ctx, random, attempt))
		}
	}
	if ctx.Err() == nil {
		trainer.run.reportIncident("client %s left study %s: %v", trainer.name, approval.Study, err)
	}
}

func (trainer *trainingClient) contributeUpdate(ctx context.Context, random *rand.Rand, attempt *client.Attempt) error {
	run, id := trainer.run, convertAttemptID(attempt.GetID())
	start := run.getTime()
	model, err := attempt.FetchModel(ctx)
	if err != nil {
		return err
	}
	appendLocked(run, &run.record.ModelReads, ModelRead{
		Interval: Interval{
			start,
			run.getTime(),
		},
		Source:  trainer.name,
		Study:   id.Study,
		Version: id.Round - 1,
		SHA256:  hashWords(model.GetWeights()),
	})
	start = run.getTime()
	update, err := attempt.Join(ctx, trainer.listPatients(id))
	if err != nil {
		return err
	}
	parameters := update.GetParameters()
	contribution := &Contribution{
		ID: id, Client: trainer.name, SlotUnixNano: attempt.GetScheduledStart().UnixNano(), Join: Interval{start, run.getTime()},
		Admitted: slices.Clone(update.GetAdmittedPatients()),
		Sigma:    parameters.Sigma, Sensitivity: parameters.Sensitivity, Scale: parameters.Scale,
	}
	appendLocked(run, &run.record.Contributions, contribution)
	trainer.contributions.Store(id, contribution)
	notifyStage(run.admissions, id.Study)

	gradient := make([]float32, getParameterCount(id.Study))
	gradient[0] = 5 // clipped to 1
	err = update.Train(ctx, model, func(_ context.Context, _ *client.Model, update *client.Update) error {
		coins := update.GetSamplingCoins()
		for position, patient := range update.GetPatients() {
			if err := update.AddGradient(patient, gradient); err != nil {
				return err
			}
			if coins[position] {
				run.mutex.Lock()
				contribution.SampledCount++
				run.mutex.Unlock()
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if studies[id.Study].SamplingRate == 1 {
		sleepFor(ctx, 250*time.Millisecond) // limits the rate of rounds
	}
	var trace client.Trace
	upload, err := update.SealWithTrace(ctx, &trace)
	if err != nil {
		return err
	}
	contribution.Encoded, contribution.Noised = truncateVector(trace.Encoded), truncateVector(trace.Noised)
	if id.Study == largeModelStudy {
		run.largeModel.storeVector(vectorID{id.Round, trainer.name}, trace.Noised)
	}
	switch draw := random.Float64(); {
	case draw < dropoutRate/3:
		return nil
	case draw < 2*dropoutRate/3: // races with the deadline
		sleepFor(ctx, time.Until(attempt.GetUploadDeadline())+drawDuration(random, -30*time.Millisecond, 30*time.Millisecond))
	case draw < dropoutRate:
		defer func() { run.recordError(upload.Send(ctx)) }() // a duplicate
	}
	contribution.Send.Start = run.getTime()
	err = upload.Send(ctx)
	contribution.Send.End, contribution.Accepted = run.getTime(), err == nil
	notifyStage(run.uploads, id.Study)
	return err
}

// uploadRecorder copies the vector out of each upload, by the layout in aggregator.proto.
type uploadRecorder struct {
	trainer *trainingClient
	next    http.RoundTripper
}

func (recorder uploadRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != "/v1/uploads" {
		return recorder.next.RoundTrip(request)
	}
	body, err := io.ReadAll(request.Body)
	_ = request.Body.Close()
	if err != nil {
		return nil, err
	}
	headerEnd := 4 + binary.LittleEndian.Uint32(body)
	var header pomonav1.UploadHeader
	if err := proto.Unmarshal(body[4:headerEnd], &header); err != nil {
		return nil, err
	}
	var vector []uint32
	// The body has the high bytes of each coordinate. The four check coordinates that end it are not recorded.
	// Below 16 bits, that holds for the recorded coordinates, whose low bits belong to later ones.
	bitWidth := int(cmp.Or(header.BitWidth, 32))
	byteWidth := (bitWidth + 7) / 8
	for high := range slices.Chunk(body[headerEnd:len(body)-4*4], byteWidth) {
		var word [4]byte
		copy(word[4-byteWidth:], high)
		vector = append(vector, binary.LittleEndian.Uint32(word[:])>>(32-bitWidth)<<(32-bitWidth))
	}
	if contribution, found := recorder.trainer.contributions.Load(convertAttemptID(header.Attempt)); found {
		appendLocked(recorder.trainer.run, &contribution.(*Contribution).Uploads, truncateVector(vector))
	}
	request = request.Clone(request.Context())
	request.Body = io.NopCloser(bytes.NewReader(body))
	return recorder.next.RoundTrip(request)
}

func notifyStage(stage chan<- string, study string) {
	select {
	case stage <- study:
	default:
	}
}

// waitForStage returns the study of the next client to reach stage, or "" after 10 s.
func waitForStage(ctx context.Context, stage <-chan string) string {
	select {
	case study := <-stage:
		return study
	case <-ctx.Done():
	case <-time.After(10 * time.Second):
	}
	return ""
}
