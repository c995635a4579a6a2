package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/training/account"
	"github.com/pomona-consortium/pomona/internal/training/agent"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
)

// session is one connection. Only serveSession's goroutine uses it.
type session struct {
	daemon *daemon
	// ctx ends with the connection, and daemonCtx with the process.
	ctx, daemonCtx context.Context
	placeholders   *placeholderTable
	// program is nil for a hospital's own program. cohortValues has the program's value for each patient of its table.
	program      *program
	cohortValues []client.PatientIndex

	// study and protocolVersion are set by "open", participant by "start", and offer from "next" until "finish".
	approved        approval.Record
	protocolVersion int
	study           *client.Study
	participant     *participant
	offer           *offer
}

// serveSession takes a nil program for a connection to the agent's own socket.
func (daemon *daemon) serveSession(daemonCtx context.Context, conn net.Conn, program *program) {
	payloadLimit := uint32(maxPayloadBytes)
	if program != nil {
		payloadLimit = program.maxPayloadBytes
	}
	ctx, cancel := context.WithCancel(daemonCtx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })

	// Reading in another goroutine notices a disconnection while a request waits.
	type readResult struct {
		request *request
		err     error
	}
	results := make(chan readResult)
	daemon.goroutines.Go(func() {
		for {
			request, err := readRequest(conn, payloadLimit)
			if _, isNetworkError := errors.AsType[*net.OpError](
				err,
			); isNetworkError || errors.Is(err, io.EOF) ||
				errors.Is(err, io.ErrUnexpectedEOF) {
				cancel()
				return
			}
			select {
			case results <- readResult{request, err}:
			case <-ctx.Done():
				return
			}
		}
	})

	session := &session{daemon: daemon, ctx: ctx, daemonCtx: daemonCtx, placeholders: newPlaceholderTable(), program: program}
	defer func() {
		if session.study != nil {
			session.study.Close()
		}
	}()
	for {
		var read readResult
		select {
		case read = <-results:
		case <-ctx.Done():
			return
		}
		reply, err := response{}, read.err
		if err == nil {
			reply, err = session.handleRequest(read.request)
		}
		if err != nil {
			reply = newErrorResponse(err)
		}
		// At shutdown the program gets a closed connection, after which it reconnects, and not an error. The cancellation of
		// daemonCtx can stop the participant before it reaches ctx.
		if daemonCtx.Err() != nil || ctx.Err() != nil || writeFrame(conn, reply.header, reply.payload) != nil || read.err != nil {
			return
		}
	}
}

func newErrorResponse(err error) response {
	code, message := "failed", err.Error()
	switch {
	case errors.Is(err, approval.ErrNotApproved):
		code, message = "not_approved", message+": see 'pomona agent approve --help'"
	case errors.Is(err, account.ErrLocked):
		code = "unavailable"
	case client.IsRetryable(err) || errors.Is(err, context.DeadlineExceeded):
		code, message = "unavailable", message+": 'pomona agent check' diagnoses the connection"
	}
	return response{header: map[string]string{"error": code, "message": message}}
}

func (session *session) handleRequest(request *request) (response, error) {
	if session.program != nil && request.fieldErr == nil {
		request.fieldErr = session.program.checkRequest(request)
	}
	isIdle := session.study != nil && session.participant == nil
	switch operation := request.Operation; {
	case request.fieldErr != nil:
		return response{}, request.fieldErr
	case operation == "":
		return response{header: session.daemon.getStatus()}, nil
	case operation == "open" && session.study == nil:
		return session.openStudy(request)
	case operation == "read_table" && session.program != nil:
		return session.program.readTable()
	case operation == "resolve" && isIdle && session.program != nil:
		return session.resolveKeys(request)
	case operation == "resolve" && isIdle:
		return session.resolveTokens(request)
	case operation == "start" && isIdle:
		return response{}, session.startTraining(request)
	case operation == "next" && session.participant != nil:
		return session.waitForOffer(request.ReportMisses)
	case operation == "finish" && session.offer != nil:
		reply := session.describeOffer()
		if session.offer.update.CountUnfinishedPatients() > 0 {
			session.answerOffer(errPatientsUnfinished)
		} else {
			session.answerOffer(nil)
		}
		return reply, nil
	case strings.HasPrefix(operation, "add_") && session.offer != nil:
		// An update that has expired refuses gradients, which is no fault of the request.
		if err := session.addToUpdate(request); err != nil && !session.offer.isExpired() {
			return response{}, err
		}
		return session.describeOffer(), nil
	default:
		return response{}, fmt.Errorf("operation is %.32q, which is unknown or out of order", operation)
	}
}

func (session *session) openStudy(request *request) (response, error) {
	if err := checkProtocolVersion(request.ProtocolVersion); err != nil {
		return response{}, err
	}
	approved, err := session.daemon.approvals.FindApproval(request.Study)
	if err != nil {
		return response{}, err
	}
	if session.program != nil && approved.Hash != session.program.approved.Hash {
		return response{}, fmt.Errorf("study %q with hash %x is %w", approved.Study, session.program.approved.Hash, approval.ErrNotApproved)
	}
	ctx, cancel := context.WithTimeout(session.ctx, ledgerclient.DefaultTimeout)
	defer cancel()
	study, err := session.daemon.agent.OpenStudy(ctx, client.Approval{Study: approved.Study, SpecHash: approved.Hash})
	if err != nil {
		return response{}, err
	}
	if len(study.GetSpec().GetStatistics()) > 0 {
		study.Close()
		return response{}, agent.ErrStatisticsStudy
	}
	if session.program == nil && session.daemon.isRunByRunner(study.GetSpec()) {
		study.Close()
		return response{}, fmt.Errorf("study %q has a bundle, which this agent's runner starts: see 'pomona agent status'", approved.Study)
	}
	if request.ProtocolVersion < protocolVersion {
		slog.Warn("the program has an earlier protocol_version: upgrade the Python package, whose version 4 lets one patient change how others count",
			"study", approved.Study, "protocol_version", request.ProtocolVersion)
	}
	session.approved, session.study, session.protocolVersion = approved, study, request.ProtocolVersion

	spec := study.GetSpec()
	header := describeSpec(spec)
	header["hash"] = approved.Hash
	shortest, longest := study.GetTrainingWindow()
	header["min_training_seconds"], header["max_training_seconds"] = shortest.Seconds(), longest.Seconds()
	return response{header: header}, nil
}

func checkProtocolVersion(version int) error {
	switch {
	case version < minProtocolVersion:
		return fmt.Errorf("protocol_version is %d, expected %d to %d: upgrade the Python package to the agent's release, and start the program again",
			version, minProtocolVersion, protocolVersion)
	case version > protocolVersion:
		return fmt.Errorf("protocol_version is %d, expected %d to %d: upgrade the agent to the Python package's release",
			version, minProtocolVersion, protocolVersion)
	}
	return nil
}

// describeSpec returns the fields of the answer to "open" that depend only on spec.
func describeSpec(spec *pomonav1.StudySpec) map[string]any {
	shapes := [][2]any{}
	for _, tensor := range spec.GetTensors() {
		shapes = append(shapes, [2]any{tensor.GetName(), append([]uint64{}, tensor.GetShape()...)})
	}
	header := map[string]any{"round_count": spec.GetRoundCount(), "clip_norm": spec.GetClipNorm(), "tensors": shapes}
	header["sampling_rate"] = spec.GetSamplingRate()
	if settings := spec.GetEvaluation(); settings != nil {
		header["evaluation_task"] = evaluation.FormatTask(settings.GetTask())
		groups := []map[string]any{}
		for _, group := range settings.GetGroupBy() {
			groups = append(groups, map[string]any{"attribute": group.GetAttribute(), "values": group.GetValues()})
		}
		header["evaluation_groups"] = groups
	}
	return header
}

// resolveTokens answers one token on each line with one patient index or placeholder for each.
func (session *session) resolveTokens(request *request) (response, error) {
	var tokens []client.Token
	for line := range strings.Lines(string(request.payload)) {
		token, err := tokenfile.ParseToken(line, session.daemon.tokenEncoding)
		if err != nil {
			return response{}, fmt.Errorf("position %d: %w", len(tokens), err)
		}
		tokens = append(tokens, token)
	}
	values, err := session.assignValues(tokens)
	return response{payload: appendValues(nil, values)}, err
}

// assignValues returns a patient index or a placeholder for each of tokens.
func (session *session) assignValues(tokens []client.Token) ([]client.PatientIndex, error) {
	resolved, err := session.daemon.ledger.ResolveAvailableTokens(session.ctx, tokens)
	if apierror.GetReason(err) == apierror.UnknownPatient {
		return nil, fmt.Errorf("%s: enroll it with 'pomona patients import'", apierror.GetDetail(err).GetMessage())
	}
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(tokens, func(token client.Token) bool { _, found := resolved[token]; return !found }) {
		slog.Warn("leaving out the patients of an unavailable shard until it answers", "study", session.approved.Study)
	}
	return session.placeholders.assignValues(tokens, resolved), nil
}

// decodeStartedPatients returns the patients of "start", of whom the first patient_count train.
func decodeStartedPatients(request *request) ([]client.PatientIndex, error) {
	patients, err := decodeValues[client.PatientIndex](request.payload)
	if err == nil && (request.PatientCount < 0 || request.PatientCount > len(patients)) {
		return nil, fmt.Errorf("patient_count is %d, expected 0 to %d", request.PatientCount, len(patients))
	}
	return patients, err
}

func (session *session) startTraining(request *request) error {
	patients, err := decodeStartedPatients(request)
	if err != nil {
		return err
	}
	if err := session.setTiming(request); err != nil {
		return err
	}
	if session.program != nil {
		session.assignCohortValues()
	}
	started := &participant{
		board: &session.daemon.board, program: session.program, cohortValues: session.cohortValues,
		approvals: session.daemon.approvals, approved: session.approved, study: session.study, ledger: session.daemon.ledger,
		trainingPatients: patients[:request.PatientCount], evaluationPatients: patients[request.PatientCount:],
		logger: slog.With("study", session.approved.Study), sessionCtx: session.ctx, placeholders: session.placeholders,
		requests: make(chan struct{}), offers: make(chan *offer), misses: make(chan error, 1), stopped: make(chan struct{}),
	}
	if err := session.daemon.startParticipant(session.daemonCtx, started); err != nil {
		return err
	}
	session.participant = started
	return nil
}

func (session *session) setTiming(request *request) error {
	if request.TrainingSeconds < 0 {
		return fmt.Errorf("training_seconds is %v, expected at least 0", request.TrainingSeconds)
	}
	// The upper bound keeps the conversion from overflowing, and exceeds every upload_timeout.
	trainingTime := time.Duration(min(request.TrainingSeconds, 1e9) * float64(time.Second))
	timing := client.Timing{TrainingTime: session.selectTrainingTime(trainingTime), SkipUnsampled: request.SkipUnsampled}
	return session.study.SetTiming(timing)
}

// waitForOffer answers with the next attempt's weights, patients and coins, or with the study's end. With
// reportsMisses it also answers with the error of a missed attempt, so that the program can say why it waits.
func (session *session) waitForOffer(reportsMisses bool) (response, error) {
	session.answerOffer(errRoundAbandoned)
	var misses <-chan error
	if reportsMisses {
		misses = session.participant.misses
	}
	for session.offer == nil {
		select {
		case session.participant.requests <- struct{}{}:
		case err := <-misses:
			return response{header: map[string]string{"missed": err.Error()}}, nil
		case session.offer = <-session.participant.offers:
			if session.offer.isExpired() {
				session.answerOffer(context.DeadlineExceeded)
			}
		case <-session.ctx.Done():
			return response{}, session.ctx.Err()
		case <-session.participant.stopped:
			return describeEnd(session.participant.result)
		}
	}
	offer := session.offer
	id, patients := offer.update.GetAttemptID(), offer.patients
	payload := appendValues(appendValues(nil, offer.model.GetWeights()), session.placeholders.convertToValues(patients))
	payload = appendValues(payload, offer.coins)
	marginTime, deadline := offer.update.GetDeadlines()
	header := map[string]any{
		"round":               id.GetRound(),
		"attempt":             id.GetAttempt(),
		"is_evaluation":       offer.isEvaluation,
		"patient_count":       len(patients),
		"margin_seconds_left": time.Until(marginTime).Seconds(),
		"seconds_left":        time.Until(deadline).Seconds(),
	}
	if session.program != nil {
		// The program then keeps no working memory between rounds, so that only those with cores have any.
		header["has_shared_cores"] = true
	}
	return response{header: header, payload: payload}, nil
}

// describeEnd answers "next" with the reason for which the participant stopped.
func describeEnd(err error) (response, error) {
	switch {
	case errors.Is(err, client.ErrStudyEnded):
		return response{header: map[string]string{"end": "study_ended"}}, nil
	case errors.Is(err, approval.ErrRoundLimit):
		return response{header: map[string]string{"end": "round_limit"}}, nil
	default:
		return response{}, err
	}
}

// isExpired also reads the clock, because the update may close just before ctx ends.
func (offer *offer) isExpired() bool {
	deadline, _ := offer.ctx.Deadline()
	return offer.ctx.Err() != nil || !time.Now().Before(deadline)
}

func (session *session) describeOffer() response {
	return response{header: map[string]bool{"is_expired": session.offer.isExpired()}}
}

func (session *session) answerOffer(result error) {
	if session.offer != nil {
		session.offer.result <- result
		session.offer = nil
	}
}
