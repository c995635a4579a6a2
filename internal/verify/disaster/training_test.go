package disaster

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	hospitalCount = 6
	residentCount = 240
	cohortSize    = 120
	// The versions are stored as steps.
	parameterCount = 5000
	roundPeriod    = 2 * time.Second
	// A round costs 11.1, which exceeds the share, so that the share cannot hide its loss.
	roundNoiseMultiplier = 0.3
	roundCount           = 700
)

// enrollResidents enrolls every resident with every hospital.
func (load *load) enrollResidents(random *rand.Rand) {
	load.residents = load.addPatients(residentCount)
	load.importPatients(load.t.Context(), random, load.residents)
	for number := 1; number < hospitalCount; number++ {
		testutil.Must(load.site.operator.EnrollTokens(load.t.Context(), client.Enrollment{
			Hospital: identity.FormatHospitalName(number), Policy: policyName, Tokens: listTokens(load.residents),
		}))
	}
}

// createStudy creates a study of random residents, whose rounds follow each other at once if period is zero.
func (load *load) createStudy(ctx context.Context, random *rand.Rand, period time.Duration) (created *study, isAcknowledged bool) {
	created = &study{
		name: fmt.Sprint("study-", load.makeID()), cohort: drawPatients(random, load.residents, cohortSize), hashesByVersion: map[uint64]string{},
	}
	load.update(func() { load.studies = append(load.studies, created) })
	spec := &pomonav1.StudySpec{
		Name: created.name, RoundCount: roundCount, ClipNorm: 1, NoiseMultiplier: roundNoiseMultiplier, MaxAllowanceShare: 1,
		MaxCohortSize: cohortSize, ClientCount: hospitalCount, Period: durationpb.New(period),
		JoinTimeout: durationpb.New(roundPeriod / 2), UploadTimeout: durationpb.New(roundPeriod),
		Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1, Algorithm: &pomonav1.OptimizerSpec_Adam{Adam: &pomonav1.AdamSpec{}}},
	}
	model := testutil.Must(client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{parameterCount}}}))
	var approval client.Approval
	return created, load.repeatCall(ctx, "studies", func(ctx context.Context) (err error) {
		approval, err = load.site.operator.SubmitStudy(ctx, spec, model, client.AllowNoisyRounds(), client.MaxDeniedFraction(1))
		return err
	}, func() { created.approval, created.isCreated = approval, true })
}

// runShortStudy creates a study, trains it briefly, pins its latest version and stops it.
func (load *load) runShortStudy(ctx context.Context, random *rand.Rand) {
	created, isAcknowledged := load.createStudy(ctx, random, 0)
	if isAcknowledged {
		defer load.startTraining(created)()
		sleep(ctx, drawDuration(random, 800*time.Millisecond))
		// A permanent study has a version even if the machine is too slow for the short one.
		permanent := load.listPermanentStudies()
		load.pinLatestVersion(ctx, permanent[load.makeID()%uint64(len(permanent))])
		load.pinLatestVersion(ctx, created)
	}
	request := &pomonav1.SetStudyStateRequest{Study: created.name, State: pomonav1.StudyState_STUDY_STATE_STOPPED}
	load.repeatCall(ctx, "stops", func(ctx context.Context) error {
		_, err := load.site.operator.SetStudyState(ctx, request)
		return err
	}, func() { created.isStopped = true })
}

// pinLatestVersion records the pin only if it is acknowledged.
func (load *load) pinLatestVersion(ctx context.Context, trained *study) {
	described, err := load.site.operator.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: trained.name})
	if err != nil || described.Study.LatestVersion == 0 {
		return
	}
	request := &pomonav1.PinModelRequest{Study: trained.name, Version: described.Study.LatestVersion, Pinned: true}
	if _, err := load.site.operator.PinModel(ctx, request); err == nil {
		load.update(func() {
			trained.pinnedVersions, load.counts["pins"] = append(trained.pinnedVersions, request.Version), load.counts["pins"]+1
		})
	}
}

// openAgents returns one agent for each hospital.
func (site *site) openAgents() (agents []*client.Agent) {
	for number := range hospitalCount {
		config := testutil.Must(client.LoadConfig(site.GetConfigPath(fmt.Sprint("agent-", number))))
		config.Logger, config.Timing.SendImmediately = slog.New(slog.DiscardHandler), true
		agents = append(agents, testutil.Must(client.NewAgent(config)))
	}
	return agents
}

// startTraining runs the site's agents in studies until the returned function is called. They outlast a restore.
func (load *load) startTraining(studies ...*study) (stop func()) {
	ctx, cancel := context.WithCancel(load.t.Context())
	var running sync.WaitGroup
	trainModel := func(ctx context.Context, model *client.Model, update *client.Update) error {
		if model.GetParameterCount() != parameterCount {
			load.reportViolation("attempt {%v} trains from %d parameters, expected %d", update.GetAttemptID(), model.GetParameterCount(), parameterCount)
		}
		return update.AddGradients(ctx, func(context.Context, client.PatientIndex) ([]float32, error) {
			return slices.Repeat([]float32{0.05}, parameterCount), nil
		})
	}
	for _, trained := range studies {
		indexesByAgent := make([][]client.PatientIndex, hospitalCount)
		load.update(func() {
			for position, member := range trained.cohort {
				indexesByAgent[position%hospitalCount] = append(indexesByAgent[position%hospitalCount], member.index)
			}
		})
		for number, agent := range load.site.agents {
			running.Go(func() {
				if err := agent.Run(ctx, trained.approval, indexesByAgent[number], trainModel); err != nil && ctx.Err() == nil {
					load.reportViolation("agent %d has left study %s: %v", number, trained.name, err)
				}
			})
		}
	}
	stop = func() {
		cancel()
		running.Wait()
	}
	load.t.Cleanup(stop)
	return stop
}

func (load *load) listPermanentStudies() (studies []*study) {
	load.update(func() {
		studies = slices.DeleteFunc(slices.Clone(load.studies), func(listed *study) bool { return !listed.isPermanent })
	})
	return studies
}

func (load *load) downloadLatestModels(ctx context.Context) {
	for _, trained := range load.listPermanentStudies() {
		if err := load.downloadModel(ctx, load.site, trained, nil); err != nil && !client.IsRetryable(err) && ctx.Err() == nil {
			load.reportViolation("%v", err)
		}
	}
}

// downloadModel fails for a placeholder. A nil version selects the latest.
func (load *load) downloadModel(ctx context.Context, source *site, trained *study, version *uint64) error {
	response, err := source.operator.DownloadModel(ctx, trained.name, version)
	if err == nil {
		hash := sha256.Sum256(response.Weights)
		load.recordModel(trained, response.Model.Version, hash[:])
		_, err = client.DecodeModel(response.Weights)
	}
	if err != nil {
		return fmt.Errorf("download a model of study %s: %w", trained.name, err)
	}
	return nil
}

// waitForRounds waits until each permanent study has released a round that began after the call.
func (load *load) waitForRounds(situation string) {
	ctx, cancel := context.WithTimeout(load.t.Context(), stepTimeout)
	defer cancel()
	studies, firstRounds := load.listPermanentStudies(), map[*study]uint64{}
	for len(studies) > 0 {
		var latest *pomonav1.GetStudyResponse
		var err error
		studies = slices.DeleteFunc(studies, func(trained *study) bool {
			if latest, err = load.site.operator.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: trained.name}); err != nil {
				return false
			} else if firstRounds[trained] == 0 {
				firstRounds[trained] = latest.Study.CurrentRound + uint64(min(1, latest.Study.LatestAttempt))
			}
			return latest.Study.LatestVersion >= firstRounds[trained]
		})
		if len(studies) > 0 && !sleep(ctx, 100*time.Millisecond) {
			attempts, err := load.site.operator.ListAttempts(load.t.Context(), &pomonav1.ListAttemptsRequest{
				Study: studies[0].name, FirstRound: firstRounds[studies[0]], Limit: 10,
			})
			load.t.Fatalf("violation: study %s has released no round in %v %s, with %s; its attempts are {%v}, with error %v",
				studies[0].name, stepTimeout, situation, load.site.describeServerLatency(), attempts, err)
		}
	}
}
