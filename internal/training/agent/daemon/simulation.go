package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/studyplan"
)

// simulatedRoundSeconds is the training time that a simulation announces. It enforces none.
const simulatedRoundSeconds = 24 * 60 * 60

// simulatedSession answers the agent's protocol from a simulation, so a hospital's program runs unchanged. Any text is a
// token, and a patient's value is the order in which their token was first resolved.
type simulatedSession struct {
	simulation    *studyplan.Simulation
	encoder       *evaluation.Encoder
	valuesByToken map[string]uint32

	trainingPatients, evaluationPatients []uint32
	skipsUnsampled                       bool

	// round is set from "next" until "finish". unreported has the coin of each of its patients who has no result yet.
	round       *studyplan.SimulatedRound
	unreported  map[uint32]bool
	resultCount int
	failedCount int
}

// ServeSimulation serves one program until simulation is complete. The program also gets any error.
func ServeSimulation(conn io.ReadWriter, simulation *studyplan.Simulation) error {
	session := &simulatedSession{simulation: simulation, encoder: evaluation.NewEncoder(simulation.GetSpec()), valuesByToken: map[string]uint32{}}
	for {
		request, err := readRequest(conn, maxPayloadBytes)
		if err != nil {
			return fmt.Errorf("the program ended before the last round: %w", err)
		}
		if request.Operation == "next" && simulation.IsComplete() {
			return writeFrame(conn, map[string]string{"end": "study_ended"}, nil)
		}
		reply, err := session.handleRequest(request)
		if err != nil {
			reply = newErrorResponse(err)
		}
		if err := cmp.Or(err, writeFrame(conn, reply.header, reply.payload)); err != nil {
			return err
		}
	}
}

func (session *simulatedSession) handleRequest(request *request) (response, error) {
	notExpired := response{header: map[string]bool{"is_expired": false}}
	switch operation := request.Operation; {
	case request.fieldErr != nil:
		return response{}, request.fieldErr
	case operation == "open":
		header := describeSpec(session.simulation.GetSpec())
		header["min_training_seconds"], header["max_training_seconds"] = simulatedRoundSeconds, simulatedRoundSeconds
		return response{header: header}, checkProtocolVersion(request.ProtocolVersion)
	case operation == "resolve":
		return session.resolveTokens(request.payload), nil
	case operation == "start":
		patients, err := decodeStartedPatients(request)
		if err == nil {
			session.trainingPatients, session.evaluationPatients = patients[:request.PatientCount], patients[request.PatientCount:]
			session.skipsUnsampled = request.SkipUnsampled
		}
		return response{}, err
	case operation == "next" && session.round == nil:
		return session.startRound()
	case operation == "finish" && session.round != nil:
		return notExpired, session.finishRound()
	case strings.HasPrefix(operation, "add_") && session.round != nil:
		return notExpired, session.addResults(request)
	default:
		return response{}, fmt.Errorf("operation is %.32q, which is unknown or out of order", operation)
	}
}

func (session *simulatedSession) resolveTokens(lines []byte) response {
	var values []uint32
	for line := range strings.Lines(string(lines)) {
		token := strings.TrimSpace(line)
		if _, found := session.valuesByToken[token]; !found {
			session.valuesByToken[token] = uint32(len(session.valuesByToken))
		}
		values = append(values, session.valuesByToken[token])
	}
	return response{payload: appendValues(nil, values)}
}

func (session *simulatedSession) startRound() (response, error) {
	round, err := session.simulation.StartRound(len(session.trainingPatients), len(session.evaluationPatients))
	if err != nil {
		return response{}, err
	}
	cohort := session.trainingPatients
	if round.IsEvaluation {
		cohort = session.evaluationPatients
	}
	session.round, session.unreported, session.resultCount, session.failedCount = round, make(map[uint32]bool, len(cohort)), 0, 0
	var patients []uint32
	var coins []bool
	for position, value := range cohort {
		if coin := round.Coins[position]; coin || !session.skipsUnsampled {
			patients, coins, session.unreported[value] = append(patients, value), append(coins, coin), coin
		}
	}
	header := map[string]any{
		"round": round.Number, "attempt": 1, "is_evaluation": round.IsEvaluation, "patient_count": len(patients),
		"margin_seconds_left": simulatedRoundSeconds / 2, "seconds_left": simulatedRoundSeconds,
	}
	payload := appendValues(appendValues(appendValues(nil, session.simulation.GetModel().GetWeights()), patients), coins)
	return response{header: header, payload: payload}, nil
}

func (session *simulatedSession) finishRound() error {
	round := session.round
	session.round = nil
	switch {
	case len(session.unreported) > 0:
		return fmt.Errorf("%d patients of round %d have no result, so a hospital would drop out", len(session.unreported), round.Number)
	case session.failedCount > 0 && session.failedCount == session.resultCount:
		return fmt.Errorf("all %d patients of round %d failed, so a hospital would be charged for noise", session.failedCount, round.Number)
	}
	return session.simulation.FinishRound(round)
}

// reportPatients marks patients as finished, and returns how many of them are sampled.
func (session *simulatedSession) reportPatients(patients ...uint32) (sampledCount int, err error) {
	for _, value := range patients {
		isSampled, found := session.unreported[value]
		if !found {
			return 0, errors.New("a patient is not in the round, or already has a result")
		}
		if delete(session.unreported, value); isSampled {
			sampledCount++
		}
	}
	session.resultCount += len(patients)
	return sampledCount, nil
}

func (session *simulatedSession) addResults(request *request) error {
	accumulator, isEvaluation := session.round.Accumulator, session.round.IsEvaluation
	switch operation := request.Operation; {
	case operation == "add_gradient" && !isEvaluation:
		gradient, decodeErr := decodeValues[float32](request.payload)
		sampledCount, err := session.reportPatients(request.Patient)
		if err = cmp.Or(decodeErr, err); err != nil || sampledCount == 0 {
			return err
		}
		return accumulator.AddGradient(gradient)
	case operation == "add_clipped_sum" && !isEvaluation:
		patients, sum, decodeErr := decodeClippedSum(request)
		sampledCount, err := session.reportPatients(patients...)
		if err = cmp.Or(decodeErr, err); err != nil {
			return err
		}
		return accumulator.AddClippedSum(sum, sampledCount)
	case operation == "add_evaluated_patients" && isEvaluation:
		decoded, err := decodeEvaluatedPatients(request.payload, session.simulation.GetSpec().GetEvaluation())
		for _, current := range decoded {
			if current.evaluated.HasFailed() {
				session.failedCount++
			}
			_, reportErr := session.reportPatients(current.value)
			err = cmp.Or(err, reportErr, accumulator.AddSegments(session.encoder.EncodePatient(current.evaluated)))
		}
		return err
	case operation == "add_failed" || operation == "add_non_finite" || operation == "add_skipped" || operation == "add_unlabeled" && isEvaluation:
		patients, decodeErr := decodeValues[uint32](request.payload)
		if operation == "add_failed" {
			session.failedCount += len(patients)
		}
		sampledCount, err := session.reportPatients(patients...)
		if isEvaluation && (operation == "add_failed" || operation == "add_non_finite") {
			for range sampledCount {
				err = cmp.Or(err, accumulator.AddSegments(session.encoder.EncodePatient(evaluation.NewFailedPatient(nil))))
			}
		}
		return cmp.Or(decodeErr, err)
	default:
		return fmt.Errorf("operation is %.32q, which does not apply to a simulated round with is_evaluation %t", operation, isEvaluation)
	}
}
