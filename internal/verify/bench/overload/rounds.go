package overload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/verify/bench/generator"
	"github.com/pomona-consortium/pomona/internal/verify/bench/ledgerjob"
)

const (
	// roundPeriod is the period of the job's studies, and so the time within which a round must be released.
	roundPeriod                          = 5 * time.Second
	roundJoinTimeout, roundUploadTimeout = 1500 * time.Millisecond, 4 * time.Second
	// slotLeadTime lets the clients' polls reach the aggregator before their slot starts.
	slotLeadTime        = 20 * time.Millisecond
	releasePollInterval = 200 * time.Millisecond
	// roundHospitalCount hospitals have one client each. The first names the whole cohort. Each other names one
	// further patient, because a round needs patients of three hospitals.
	roundHospitalCount = secagg.MinHospitalCount
)

var errRoundNotOpened = connect.NewError(connect.CodeResourceExhausted, errors.New("no attempt was announced in the slot"))

// roundLoad is JobRounds. It is safe for concurrent use.
//
// The slots of its studies are evenly spaced, and numbered across all studies from startTime on. An aggregator opens
// a round only while a client waits, so an operation offers one round by sending the clients to the next free slot.
type roundLoad struct {
	*job
	startTime time.Time
	agents    []*client.Agent
	// studies has each agent's handle for each study.
	studies [][roundHospitalCount]*client.Study
	// cohorts are shared by the studies. Each keeps its own, or the cost of a round would grow with the charge log.
	cohorts [][]client.PatientIndex
	// extraPatients has, for each agent but the first, its patient beside each cohort.
	extraPatients [][]client.PatientIndex

	mutex        sync.Mutex // guards the fields below
	nextFreeSlot int
	// admissions has the admission of each round's latest attempt, which is the only one that can be charged.
	admissions map[studyRound]sentCommit
}

type studyRound struct {
	studyIndex int
	round      uint64
}

func formatStudyName(studyIndex int) string {
	return fmt.Sprint(generator.CompetingStudyPrefix, studyIndex)
}

func prepareRounds(ctx context.Context, job *job, agentConfigPaths []string) (*roundLoad, error) {
	load := &roundLoad{
		job: job, startTime: time.Now(), admissions: map[studyRound]sentCommit{},
		studies: make([][roundHospitalCount]*client.Study, job.StudyCount),
	}
	for cohortIndex := range largeCohortCount {
		load.cohorts = append(load.cohorts, slices.Sorted(slices.Values(job.listIndexes(cohortIndex))))
	}
	for _, path := range agentConfigPaths[1:] {
		if err := load.enrollExtraPatients(ctx, path); err != nil {
			return nil, err
		}
	}
	for _, path := range agentConfigPaths {
		agentConfig, err := client.LoadConfig(path)
		if err != nil {
			return nil, err
		}
		agentConfig.DiscardAccount, agentConfig.Timing.SendImmediately = true, true
		agent, err := client.NewAgent(agentConfig)
		if err != nil {
			return nil, err
		}
		load.agents = append(load.agents, agent)
	}
	var submissions errgroup.Group
	submissions.SetLimit(parallelReadCount)
	for studyIndex := range load.studies {
		submissions.Go(func() error { return load.createStudy(ctx, studyIndex) })
	}
	return load, submissions.Wait()
}

func (load *roundLoad) enrollExtraPatients(ctx context.Context, agentConfigPath string) error {
	loaded, err := config.Load(agentConfigPath)
	if err != nil {
		return err
	}
	enrollment := client.Enrollment{Hospital: loaded.Identity.GetPrincipal().Hospital, Policy: ledgerjob.PolicyName}
	for cohortIndex := range largeCohortCount {
		number := load.PatientCount + len(load.extraPatients)*largeCohortCount + cohortIndex
		enrollment.Tokens = append(enrollment.Tokens, ledgerjob.MakeToken(load.Seed, number))
	}
	enrolled, err := load.operator.EnrollTokens(ctx, enrollment)
	if err == nil {
		load.extraPatients = append(load.extraPatients, enrolled.Patients)
	}
	return err
}

func (load *roundLoad) createStudy(ctx context.Context, studyIndex int) error {
	model, err := client.NewModel([]client.Tensor{{Name: "weights", Shape: []int{bystanderParameterCount}}})
	if err != nil {
		return err
	}
	spec := newStudySpec(formatStudyName(studyIndex), load.getSlotStart(studyIndex), roundPeriod)
	spec.RoundCount, spec.NoiseMultiplier = 10_000, ledgerjob.NoiseMultiplier
	spec.ClientCount, spec.MaxCohortSize, spec.MaxDropout = roundHospitalCount, uint64(load.OperationSize+len(load.extraPatients)), new(0.0)
	spec.JoinTimeout, spec.UploadTimeout = durationpb.New(roundJoinTimeout), durationpb.New(roundUploadTimeout)
	approval, err := load.operator.SubmitStudy(ctx, spec, model, client.AllowNoisyRounds(), client.MaxDeniedFraction(1))
	for index := 0; err == nil && index < len(load.agents); index++ {
		load.studies[studyIndex][index], err = load.agents[index].OpenStudy(ctx, approval)
	}
	return err
}

func (load *roundLoad) getSlotStart(slot int) time.Time {
	return load.startTime.Add(time.Duration(slot) * roundPeriod / time.Duration(len(load.studies)))
}

func (load *roundLoad) getEarliestSlot() int {
	return int((time.Since(load.startTime)+slotLeadTime)*time.Duration(len(load.studies))/roundPeriod) + 1
}

func (load *roundLoad) claimSlot() int {
	load.mutex.Lock()
	defer load.mutex.Unlock()
	earliestSlot := load.getEarliestSlot()
	slot := max(load.nextFreeSlot, earliestSlot)
	if load.nextFreeSlot = slot + 1; slot-earliestSlot > len(load.studies)/8 {
		load.accounts.AddViolation("the run is invalid: %d studies have too few slots for the offered rate", len(load.studies))
	}
	return slot
}

// runRound returns nil if the next free slot's round admitted its whole cohort, and was released before ctx ended.
func (load *roundLoad) runRound(ctx context.Context, ledger *client.Ledger, _ int) error {
	slot := load.claimSlot()
	key, joinDeadline := studyRound{studyIndex: slot % len(load.studies)}, load.getSlotStart(slot).Add(roundJoinTimeout)
	if err := transport.Sleep(ctx, time.Until(load.getSlotStart(slot))-slotLeadTime); err != nil {
		return err
	}
	var admission sentCommit
	var clients errgroup.Group
	for clientIndex, study := range load.studies[key.studyIndex] {
		clients.Go(func() error {
			attempt, err := waitForAttempt(ctx, study, joinDeadline)
			if err != nil {
				return err
			}
			var cohort []client.PatientIndex
			if clientIndex == 0 {
				key.round = attempt.GetID().GetRound()
				admission.number = key.studyIndex % len(load.cohorts)
				cohort = load.cohorts[admission.number]
			} else {
				cohort = append(cohort, load.extraPatients[clientIndex-1][key.studyIndex%len(load.cohorts)])
			}
			update, err := attempt.Join(ctx, cohort)
			if err != nil {
				return err
			}
			if clientIndex == 0 {
				load.recordAdmission(key, &admission, update)
			}
			upload, err := update.Seal(ctx)
			if err != nil {
				return err
			}
			defer upload.Close()
			return upload.Send(ctx)
		})
	}
	if err := clients.Wait(); err != nil {
		return err
	}
	if admission.isPartial {
		return errIncompleteCharge
	}
	return waitForRelease(ctx, ledger, key)
}

func waitForAttempt(ctx context.Context, study *client.Study, deadline time.Time) (*client.Attempt, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	attempt, err := study.AwaitAttempt(ctx)
	if ctx.Err() != nil {
		return nil, errRoundNotOpened
	}
	return attempt, err
}

func (load *roundLoad) recordAdmission(key studyRound, admission *sentCommit, update *client.Update) {
	if admitted := update.GetAdmittedPatients(); len(admitted) != load.OperationSize {
		admission.isPartial, admission.admittedSet = true, patient.EncodeSet(patient.NewSet(admitted...))
	}
	load.mutex.Lock()
	defer load.mutex.Unlock()
	load.admissions[key] = *admission
	// A round is charged for the noise of all clients but one.
	parameters := update.GetParameters()
	load.accounts.ChargedNoiseMultiplier = float64(parameters.Sigma) * math.Sqrt(roundHospitalCount-1) / float64(parameters.Sensitivity)
}

func waitForRelease(ctx context.Context, ledger *client.Ledger, key studyRound) error {
	for {
		if err := transport.Sleep(ctx, releasePollInterval); err != nil {
			return err
		}
		response, err := ledger.GetModel(ctx, &pomonav1.GetModelRequest{Study: formatStudyName(key.studyIndex), MetadataOnly: true})
		if err != nil || response.GetModel().GetVersion() >= key.round {
			return err
		}
	}
}

// listChargedRounds must follow the last operation and the end of its reservation.
func (load *roundLoad) listChargedRounds(ctx context.Context) (commits []sentCommit, err error) {
	for studyIndex := range load.studies {
		response, err := load.operator.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: formatStudyName(studyIndex)})
		if err != nil {
			return nil, err
		}
		chargedRoundCount := response.GetStudy().GetLatestVersion()
		if response.GetStudy().GetReleasePending() {
			chargedRoundCount++
		}
		for round := uint64(1); round <= chargedRoundCount; round++ {
			commit, found := load.admissions[studyRound{studyIndex, round}]
			if commit.isCommitted = true; !found {
				load.accounts.AddViolation("round %d of study %d was charged without an admission", round, studyIndex)
			}
			commits = append(commits, commit)
		}
	}
	return commits, nil
}
