package service

import (
	"errors"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// This test shows an open bug, and is expected to fail: no receipt cancels that of a failed attempt.
func TestRefusalCancelsTheReceiptOfAFailedAPIWithdrawal(t *testing.T) {
	token := patient.Token{1}
	request := &pomonav1.WithdrawConsentRequest{Token: token[:]}
	_, hasAttempt := buildReceipt(request, nil, apierror.New(apierror.Unavailable, "no leader"), identity.Principal{}, nil)
	_, hasRefusal := buildReceipt(request, nil, apierror.New(apierror.UnknownPatient, "unknown"), identity.Principal{}, nil)
	if !hasAttempt || hasRefusal {
		t.Fatal("no uncanceled receipt remains: if the bug is fixed, make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: the node stores the failed attempt, and not its refusal")
}

func TestStopThatWasNotProposedHasNoReceipt(t *testing.T) {
	request := &pomonav1.SetStudyStateRequest{Study: "heart", State: pomonav1.StudyState_STUDY_STATE_STOPPED}
	callErr := unproposedChangeError{apierror.New(apierror.Unavailable, "no leader")}
	if _, isNeeded := buildReceipt(request, nil, callErr, identity.Principal{}, nil); isNeeded {
		t.Error("isNeeded is true, expected false")
	}
}

func TestFailedStudyLookupIsAnUnproposedChange(t *testing.T) {
	request := &pomonav1.SetStudyStateRequest{Study: "invalid name", State: pomonav1.StudyState_STUDY_STATE_STOPPED}
	if _, err := new(Service).SetStudyState(t.Context(), request); !errors.As(err, new(unproposedChangeError)) {
		t.Errorf("error is %v, expected an unproposedChangeError", err)
	}
}
