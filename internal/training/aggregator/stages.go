package aggregator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// Why an attempt ended without a charge. Researchers and clients see these, so they hold no counts.
const (
	reasonSlotMissed      = "the attempt opened too late for its slot"
	reasonRosterRefused   = "too few clients or hospitals joined"
	reasonNoTrusteeQuorum = "too few trustees were available or agreed"
	reasonNoAdmission     = "no patient was admitted"
	reasonCohortTooLarge  = "the cohort exceeds max_cohort_size"
	reasonTooManyDropouts = "too many clients dropped out"
	reasonInterrupted     = "the attempt was interrupted"

	reasonAwaitingApprovals = reasonRosterRefused + "; the study waits for hospitals to approve it and start training"
	reasonCommitTooLarge    = reasonTooManyDropouts + " for the trustees' shares to fit one commit; a lower max_dropout or client_count needs fewer"
	reasonDropoutTooHigh    = "max_dropout is too high for the clients that joined, so no round has enough noise"
	reasonNoEncoding        = "the study's noise_multiplier, max_cohort_size and max_dropout allow no encoding for the clients that joined"
	reasonAllDenied         = reasonNoAdmission +
		"; each has withdrawn, or a round would exceed their allowance or the max_allowance_share of the study or policy"
	reasonNoneNamed = reasonNoAdmission +
		"; none on a reachable shard was named, and agents omit the patients whose allowance a round would exceed"
)

// refusal is an error that has one of the reasons above. Its cause may hold counts and names.
type refusal struct {
	reason string
	cause  error
}

func (err refusal) Error() string { return err.reason + ": " + err.cause.Error() }

// openAttempt opens the next attempt in the ledger, which aborts any older one.
func (runner *studyRunner) openAttempt(ctx context.Context, planned plan, chargedSlot uint64) (*attempt, error) {
	startTime := time.Now()
	// The round may have waited for memory, so its upload deadline may be later than planned.
	uploadDeadline := findEarlier(startTime.Add(runner.definition.schedule.uploadTimeout), planned.latestUploadDeadline)
	openCtx, cancel := context.WithDeadline(ctx, uploadDeadline)
	defer cancel()
	opened, err := runner.aggregator.ledger.OpenAttempt(openCtx, &pomonav1.OpenAttemptRequest{
		Study:       runner.name,
		Incarnation: runner.aggregator.incarnation,
		RequestId:   drawNonzeroID(),
		Slot:        planned.slot,
	})
	if err != nil {
		return nil, fmt.Errorf("open an attempt: %w", err)
	}
	// The cached model is out of date only if another aggregator held the study in the meantime.
	// There is none for an attempt that only records a shed slot.
	if runner.latestModel != nil {
		if err = runner.loadModel(openCtx, opened.GetModel().GetVersion()); err == nil {
			err = runner.checkModelHash(opened.GetModel().GetSha256())
		}
	}
	if err != nil {
		runner.pendingAbort = &pomonav1.AbortAttemptRequest{Attempt: opened.GetAttempt(), Reason: reasonInterrupted, Detail: formatDetail(err)}
		return nil, err
	}
	attempt := &attempt{
		id:              opened.GetAttempt(),
		epoch:           runner.selectEpoch(identity.Epoch(opened.GetEpoch()), time.Now()),
		definition:      runner.definition,
		model:           runner.latestModel,
		lastCommit:      runner.lastCommit,
		excludedClients: maps.Clone(runner.excludedClients),
		log:             newStageLog(runner.logger, opened.GetAttempt(), startTime),
		allJoined:       make(chan struct{}),
		admitted:        make(chan struct{}),
		ended:           make(chan struct{}),
		membersByClient: map[identity.Principal]*member{},
	}
	// The call may have waited for an election, so the deadlines are computed again.
	var delay time.Duration
	if attempt.plan, delay = runner.definition.schedule.planAttempt(time.Now(), chargedSlot); delay > 0 ||
		attempt.plan.slot != planned.slot {
		err := refusal{reasonSlotMissed, fmt.Errorf("opening slot %d took %s", planned.slot, time.Since(startTime))}
		runner.failAttempt(ctx, attempt, err)
		return nil, err
	}
	attempt.log.logStage("open", "slot", planned.slot, "model_version", opened.GetModel().GetVersion())
	return attempt, nil
}

// runAttempt takes an open attempt through its commit, and returns what GetCommittedRound would.
// After an error the caller must call failAttempt.
func (runner *studyRunner) runAttempt(ctx context.Context, attempt *attempt) (*pomonav1.GetCommittedRoundResponse, error) {
	runner.broadcaster.updateStatus(func(status *studyStatus) { status.attempt, status.model = attempt, attempt.model })
	defer runner.broadcaster.updateStatus(func(status *studyStatus) { status.attempt = nil })
	trustees, err := runner.aggregator.trustees.getCurrentClients()
	if err != nil {
		return nil, refuseTrustees(err)
	}
	nonces := trustees.startNonceFetch(ctx, runner.name)
	defer nonces.cancel()

	admission, err := runner.collectJoins(ctx, attempt, nonces)
	if err != nil {
		return nil, err
	}
	if err := runner.probeTrustees(ctx, attempt, trustees, admission.round); err != nil {
		return nil, err
	}
	if err := runner.reservePatients(ctx, attempt, admission.members); err != nil {
		return nil, err
	}
	trustees.startKeyTransfer(ctx, runner.name, admission.round.GetContext().ListTrustees(), admission.roster)
	closed, err := runner.collectUploads(ctx, attempt, admission)
	if err != nil {
		return nil, err
	}
	stagingCtx, stopStaging := context.WithCancel(ctx)
	defer stopStaging()
	stagings := runner.startStaging(stagingCtx, attempt, closed.MaskedSum.Bytes)
	committed, err := runner.prepareRound(ctx, attempt, trustees, admission.roster, closed)
	if err != nil {
		return nil, err
	}
	if err := runner.commitRound(ctx, attempt, admission.members, closed, committed, stagings); err != nil {
		return nil, err
	}
	attempt.endAttempt("the round is charged")
	runner.committedLog = attempt.log
	runner.excludedClients, runner.retryDelay = nil, 0
	runner.backoff.clearAborts()
	return committed, nil
}

// collectJoins waits until joining closes, and fixes the roster and the context.
func (runner *studyRunner) collectJoins(ctx context.Context, attempt *attempt, nonces *nonceFetch) (*admission, error) {
	if err := attempt.waitForJoins(ctx); err != nil {
		return nil, err
	}
	joined := attempt.closeJoining()
	if err := attempt.checkClientCount(len(joined)); err != nil {
		return nil, runner.refuseRoster(attempt, joined, err)
	}
	entries := make([]secagg.RosterEntry, len(joined))
	for index, member := range joined {
		entries[index] = secagg.RosterEntry{Key: member.key, JoinNonce: member.join.nonce}
	}
	roster, err := secagg.NewRoster(entries)
	if err != nil {
		runner.prefersLocalEpoch = !runner.prefersLocalEpoch
		return nil, runner.refuseRoster(attempt, joined, err)
	}
	members := make([]*member, len(joined))
	for _, member := range joined {
		clientIndex, _ := roster.FindIndex(member.key.ID)
		members[clientIndex] = member
	}

	if err := checkEncoding(attempt, roster); err != nil {
		return nil, err
	}

	trusteeNonces, err := nonces.collectNonces(ctx)
	if err != nil {
		return nil, refuseTrustees(err)
	}
	round, err := secagg.NewRound(nonces.clients.committee, secagg.Context{
		Study:         secagg.NewStudy(attempt.definition.spec, attempt.id.GetRound()),
		Round:         attempt.id.GetRound(),
		Attempt:       attempt.id.GetAttempt(),
		Epoch:         attempt.epoch,
		WeightsHash:   attempt.model.hash,
		TrusteeNonces: trusteeNonces,
	}, roster)
	if err != nil {
		return nil, runner.refuseRoster(attempt, joined, err)
	}
	runner.rosterCounts = countMembersByHospital(members)
	attempt.log.logStage("join", "client_count", len(members), "trustee_count", len(round.GetContext().ListTrustees()))
	return &admission{
		roster: roster, members: members, round: round, uploadBitWidth: attempt.selectUploadBitWidth(round.GetContext()),
	}, nil
}

// reservePatients has the ledger hold the round's cost on the named patients, and assigns each
// admitted one to one member.
func (runner *studyRunner) reservePatients(ctx context.Context, attempt *attempt, members []*member) error {
	lists, postponedCount, heldCount := make([]*patientList, len(members)), uint64(0), uint64(0)
	for index, member := range members {
		lists[index], postponedCount = member.patients, postponedCount+uint64(member.postponedCount)
		heldCount += uint64(member.heldCount)
	}
	defer releaseIndexes(lists)
	collected := collectPatients(lists)
	named := collected.all
	exhaustedSet := encodeExhausted(members, named)
	if named.IsEmpty() && exhaustedSet == nil {
		runner.recordMissingHospitals(ctx, attempt, members, false)
		return refusal{reasonNoneNamed, errors.New("the clients named no patient on a reachable shard")}
	}

	ctx, cancel := context.WithDeadline(ctx, attempt.plan.latestUploadDeadline)
	defer cancel()
	reserved, err := runner.aggregator.ledger.ReserveAttempt(ctx, &pomonav1.ReserveAttemptRequest{
		Attempt: attempt.id, PatientSet: patient.EncodeSet(named), ExhaustedPatientSet: exhaustedSet, PostponedPatientCount: postponedCount,
		HeldPatientCount: heldCount,
		HasAllOmissions:  !slices.ContainsFunc(members, func(member *member) bool { return !member.reportsOmissions }),
	})
	if err != nil {
		return fmt.Errorf("reserve: %w", err)
	}
	admitted, err := patient.DecodeSet(reserved.GetAdmittedPatientSet())
	if err != nil {
		return fmt.Errorf("admitted_patient_set: %w", err)
	}
	if err := attempt.checkShards(reserved.GetUnavailableShards()); err != nil {
		return err
	}
	isShardMissing := len(reserved.GetUnavailableShards()) > 0
	if admitted.IsEmpty() {
		runner.recordMissingHospitals(ctx, attempt, members, isShardMissing)
		reason := reasonAllDenied
		if isShardMissing {
			reason = reasonNoAdmission
		}
		return refusal{reason, fmt.Errorf("all %d named patients were denied, with shards %v unavailable",
			named.GetCardinality(), reserved.GetUnavailableShards())}
	}
	if err := attempt.getMechanism().CheckCohortSize(int(admitted.GetCardinality())); err != nil {
		return refusal{reasonCohortTooLarge, err}
	}
	attempt.admittedPatientSet = reserved.GetAdmittedPatientSet()
	collected.assignPatients(roaring.AndNot(named, admitted))
	if err := checkHospitalCount(members); err != nil {
		runner.recordMissingHospitals(ctx, attempt, members, isShardMissing)
		return refusal{reasonTooFewHospitals, err}
	}
	attempt.log.logStage("reserve", "named_count", named.GetCardinality(), "admitted_count", admitted.GetCardinality(),
		"unavailable_shards", reserved.GetUnavailableShards())
	return nil
}

// collectUploads answers the joins, waits until uploads close, and fixes the survivors.
func (runner *studyRunner) collectUploads(ctx context.Context, attempt *attempt, admission *admission) (*secagg.ClosedRound, error) {
	admission.uploadDeadline = attempt.definition.schedule.computeUploadDeadline(attempt.plan, time.Now())
	// After a slow reservation, dropouts say nothing about the capacity for uploads.
	hasTrainingTime := time.Until(attempt.plan.uploadDeadline) >= attempt.definition.schedule.getMinTrainingTime()
	admission.trackUploads()
	attempt.publishAdmission(admission)
	if err := attempt.waitForUploads(ctx, admission); err != nil {
		return nil, err
	}
	if _, overdueCount := admission.uploads.CountClients(); overdueCount > 0 {
		runner.earlyCloseDeadline = admission.uploadDeadline
	}
	closed, err := admission.round.Close()
	if err != nil {
		if hasTrainingTime {
			runner.backoff.recordAbort(attempt.plan.slot)
		}
	} else {
		err = attempt.checkSurvivors(admission.listSurvivors())
	}
	if err != nil {
		attempt.lacksClients = true
		return nil, admission.refuseSurvivors(err)
	}
	attempt.log.logStage("upload", "honest_survivor_count", closed.HonestSurvivorCount)
	return closed, nil
}

func (attempt *attempt) checkSurvivors(survivors []*member) error {
	return cmp.Or(checkHospitalCount(survivors), attempt.checkClientCount(len(survivors)))
}

// prepareRound gets a quorum of trustees to sign the survivors, and returns what the commit stores.
func (runner *studyRunner) prepareRound(
	ctx context.Context, attempt *attempt, trustees *trusteeClients, roster *secagg.Roster, closed *secagg.ClosedRound,
) (*pomonav1.GetCommittedRoundResponse, error) {
	prepared, err := trustees.collectSignatures(ctx, runner.name, roster, closed)
	if err != nil {
		for _, clientIndex := range prepared.badClientIndexes {
			client := roster.GetEntry(clientIndex).Key.Principal
			attempt.log.logger.Warn("client sealed invalid shares, and is excluded from the round", "client", client.String())
			if runner.excludedClients == nil {
				runner.excludedClients = map[identity.Principal]bool{}
			}
			runner.excludedClients[client] = true
		}
		return nil, refuseTrustees(err)
	}
	attempt.log.logStage("prepare", "signature_count", len(prepared.signatures))
	return &pomonav1.GetCommittedRoundResponse{
		Attempt:     attempt.id,
		Certificate: closed.Record.BuildCertificate(prepared.signatures),
		SealedSum: &pomonav1.SealedSum{
			MaskedSum:       closed.MaskedSum.Bytes,
			UnmaskingRecord: closed.Record.EncodeBytes(),
			Packages:        prepared.packages,
		},
	}, nil
}

// commitRound charges the survivors' patients at the cost of the noise that the survivors added.
func (runner *studyRunner) commitRound(
	ctx context.Context, attempt *attempt, members []*member, closed *secagg.ClosedRound, prepared *pomonav1.GetCommittedRoundResponse,
	stagings <-chan stagingResult,
) error {
	noiseMultiplier, err := closed.Record.Context.Parameters.ComputeEffectiveNoiseMultiplier(closed.HonestSurvivorCount)
	if err != nil {
		return refusal{reasonTooManyDropouts, err}
	}
	var survivors []string
	var droppedLists []*patientList
	survivorMask := roundwire.NewPositionMask(len(members))
	for clientIndex, member := range members {
		if closed.Record.Survived[clientIndex] {
			survivorMask.AddPosition(clientIndex)
			survivors = append(survivors, member.formatSurvivorName())
		} else {
			droppedLists = append(droppedLists, member.patients)
		}
	}
	if len(droppedLists) == 0 {
		// The ledger needs the admitted set only to check the uncharged patients.
		attempt.admittedPatientSet = nil
	}
	request := &pomonav1.CommitAttemptRequest{
		Attempt:             attempt.id,
		UnchargedPatientSet: patient.EncodeSet(collectAssigned(droppedLists)),
		AdmittedPatientSet:  attempt.admittedPatientSet,
		Mechanism:           &pomonav1.Mechanism{NoiseMultiplier: noiseMultiplier, SamplingRate: attempt.getMechanism().SamplingRate},
		Certificate:         prepared.GetCertificate(),
		SealedSum:           prepared.GetSealedSum(),
		RosterClientCount:   uint32(len(members)),
		Survivors:           survivors,
	}
	response, err := runner.sendCommit(ctx, request, <-stagings)
	if err != nil {
		return fmt.Errorf("commit: %w", err)
	}
	runner.lastCommit = &pomonav1.CommitSummary{
		Round: attempt.id.GetRound(), Attempt: attempt.id.GetAttempt(),
		CostUnits: response.GetOutcome().GetCostUnits(), SurvivorMask: survivorMask,
	}
	prepared.ChargedCount = response.GetOutcome().GetChargedCount()
	attempt.log.logStage("commit", "survivor_count", len(survivors), "dropout_count", len(droppedLists),
		"charged_count", response.GetOutcome().GetChargedCount(), "noise_multiplier", noiseMultiplier)
	return nil
}

// checkCommitSize refuses a commit that exceeds one message. GetCommittedRound returns no more than the commit has, so any
// other can be read back.
func checkCommitSize(request *pomonav1.CommitAttemptRequest) error {
	if byteCount := proto.Size(request); byteCount > transport.MaxMessageBytes {
		return refusal{reasonCommitTooLarge, fmt.Errorf("the commit has %d bytes with %d survivors of %d clients, expected at most %d",
			byteCount, len(request.GetSurvivors()), request.GetRosterClientCount(), transport.MaxMessageBytes)}
	}
	return nil
}

// waitUntil returns when event is closed or deadline passes, or with an error when ctx ends.
func waitUntil(ctx context.Context, event <-chan struct{}, deadline time.Time) error {
	select {
	case <-event:
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return ctx.Err()
}
