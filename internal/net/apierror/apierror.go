// Package apierror builds and inspects the errors of the Connect API. Each
// carries a [pomonav1.Error] detail, whose reason decides the Connect code.
package apierror

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// Short names of the reasons. api/pomona/v1/error.proto defines each.
const (
	InvalidArgument  = pomonav1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT
	NotFound         = pomonav1.ErrorReason_ERROR_REASON_NOT_FOUND
	UnknownPatient   = pomonav1.ErrorReason_ERROR_REASON_UNKNOWN_PATIENT
	Conflict         = pomonav1.ErrorReason_ERROR_REASON_CONFLICT
	Stale            = pomonav1.ErrorReason_ERROR_REASON_STALE
	NotLeaseHolder   = pomonav1.ErrorReason_ERROR_REASON_NOT_LEASE_HOLDER
	StudyNotRunning  = pomonav1.ErrorReason_ERROR_REASON_STUDY_NOT_RUNNING
	PermissionDenied = pomonav1.ErrorReason_ERROR_REASON_PERMISSION_DENIED
	Unavailable      = pomonav1.ErrorReason_ERROR_REASON_UNAVAILABLE
	Overloaded       = pomonav1.ErrorReason_ERROR_REASON_OVERLOADED
)

var codesByReason = map[pomonav1.ErrorReason]connect.Code{
	InvalidArgument:  connect.CodeInvalidArgument,
	NotFound:         connect.CodeNotFound,
	UnknownPatient:   connect.CodeNotFound,
	Conflict:         connect.CodeAlreadyExists,
	Stale:            connect.CodeFailedPrecondition,
	NotLeaseHolder:   connect.CodeFailedPrecondition,
	StudyNotRunning:  connect.CodeFailedPrecondition,
	PermissionDenied: connect.CodePermissionDenied,
	Unavailable:      connect.CodeUnavailable,
	Overloaded:       connect.CodeResourceExhausted,
}

// NewDetail returns the message form of an error, as state machines put it in
// their results.
func NewDetail(reason pomonav1.ErrorReason, format string, arguments ...any) *pomonav1.Error {
	return &pomonav1.Error{Reason: reason, Message: fmt.Sprintf(format, arguments...)}
}

// New returns a Connect error with the given reason.
func New(reason pomonav1.ErrorReason, format string, arguments ...any) error {
	return FromDetail(NewDetail(reason, format, arguments...))
}

// FromDetail returns the Connect error that carries detail, or nil if detail is nil.
func FromDetail(detail *pomonav1.Error) error {
	if detail == nil {
		return nil
	}
	code, found := codesByReason[detail.GetReason()]
	if !found {
		code = connect.CodeUnknown
	}
	connectError := connect.NewError(code, errors.New(detail.GetMessage()))
	if encodedDetail, err := connect.NewErrorDetail(detail); err == nil {
		connectError.AddDetail(encodedDetail)
	}
	return connectError
}

// GetDetail returns the detail that err carries, or nil.
func GetDetail(err error) *pomonav1.Error {
	connectError, found := errors.AsType[*connect.Error](err)
	if !found {
		return nil
	}
	for _, encodedDetail := range connectError.Details() {
		message, _ := encodedDetail.Value()
		if detail, isError := message.(*pomonav1.Error); isError {
			return detail
		}
	}
	return nil
}

// ConvertToDetail returns the detail of err, for one result of a batch. An error without a detail becomes
// Unavailable, so that the caller retries.
func ConvertToDetail(err error) *pomonav1.Error {
	if detail := GetDetail(err); detail != nil {
		return detail
	}
	return NewDetail(Unavailable, "%v", err)
}

// GetReason returns the reason of err, which is unspecified if err carries no detail.
func GetReason(err error) pomonav1.ErrorReason {
	return GetDetail(err).GetReason()
}

// IsRetryable reports whether the same call may succeed later: the server was
// unreachable, too slow or overloaded. The call may have taken effect, so only
// idempotent calls may be repeated.
func IsRetryable(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded || errors.Is(err, context.DeadlineExceeded) ||
		GetReason(err) == Overloaded
}
