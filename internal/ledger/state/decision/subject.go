package decision

import (
	"encoding/binary"
	"fmt"
	"strings"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// Short names of the outcome states.
const (
	stateOpen          = pomonav1.OutcomeState_OUTCOME_STATE_OPEN
	stateReserved      = pomonav1.OutcomeState_OUTCOME_STATE_RESERVED
	stateCommitted     = pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED
	stateAborted       = pomonav1.OutcomeState_OUTCOME_STATE_ABORTED
	stateExpired       = pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED
	stateModelReleased = pomonav1.OutcomeState_OUTCOME_STATE_MODEL_RELEASED
	stateFailed        = pomonav1.OutcomeState_OUTCOME_STATE_FAILED
)

// IsCharged reports whether a transaction in state has committed.
func IsCharged(state pomonav1.OutcomeState) bool {
	return state == stateCommitted || state == stateModelReleased || state == stateFailed
}

// subject is a Subject command field or an Outcome: it names either an attempt
// or a direct transaction.
type subject interface {
	GetAttempt() *pomonav1.AttemptID
	GetTransaction() *pomonav1.TransactionID
}

// MakeAttemptSubject returns the subject that names an attempt.
func MakeAttemptSubject(attempt *pomonav1.AttemptID) *statev1.Subject {
	return &statev1.Subject{Kind: &statev1.Subject_Attempt{Attempt: attempt}}
}

// MakeTransactionSubject returns the subject that names a direct transaction.
func MakeTransactionSubject(transaction *pomonav1.TransactionID) *statev1.Subject {
	return &statev1.Subject{Kind: &statev1.Subject_Transaction{Transaction: transaction}}
}

// MakeSubject returns the subject of outcome.
func MakeSubject(outcome *pomonav1.Outcome) *statev1.Subject {
	if attempt := outcome.GetAttempt(); attempt != nil {
		return MakeAttemptSubject(attempt)
	}
	return MakeTransactionSubject(outcome.GetTransaction())
}

// makeSubjectKey returns a key that is unique to named. A study's attempts sort
// by round and attempt.
//
//	"a" length:varint study round:8 attempt:4
//	"t" length:varint hospital key
func makeSubjectKey(named subject) string {
	return string(appendSubjectKey(make([]byte, 0, usualKeyCapacity), named))
}

// usualKeyCapacity lets most subject keys be built on the stack.
const usualKeyCapacity = 96

func appendSubjectKey(buffer []byte, named subject) []byte {
	if attempt := named.GetAttempt(); attempt != nil {
		key := binary.BigEndian.AppendUint64(appendAttemptPrefix(buffer, attempt.Study), attempt.Round)
		return binary.BigEndian.AppendUint32(key, attempt.Attempt)
	}
	transaction := named.GetTransaction()
	return append(appendWithLength(append(buffer, 't'), transaction.GetHospital()), transaction.GetKey()...)
}

// appendAttemptPrefix appends the part of a subject key that all of a study's attempts share.
func appendAttemptPrefix(buffer []byte, study string) []byte {
	return appendWithLength(append(buffer, 'a'), study)
}

func appendWithLength(buffer []byte, text string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
}

func describeSubject(named subject) string {
	if attempt := named.GetAttempt(); attempt != nil {
		return fmt.Sprintf("attempt %d of round %d of study %q", attempt.Attempt, attempt.Round, attempt.Study)
	}
	if key := named.GetTransaction().GetKey(); !hasTokenForm(key) {
		return fmt.Sprintf("transaction %q", key)
	}
	// Callers log errors, and the key may contain a patient's token.
	return "the transaction"
}

// DescribeEnd says how and why a decided transaction ended.
func DescribeEnd(outcome *pomonav1.Outcome) string {
	text := describeSubject(outcome) + " has ended: " + describeEnum(outcome.State)
	if outcome.Reason != "" {
		text += ", because " + outcome.Reason
	}
	return text
}

// describeEnum turns OUTCOME_STATE_MODEL_RELEASED into "model released".
func describeEnum(value fmt.Stringer) string {
	_, name, _ := strings.Cut(value.String(), "_STATE_")
	return strings.ToLower(strings.ReplaceAll(name, "_", " "))
}
