package client

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup/receipt"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestReceiptRemainsUnlessTheCallIsRejected(t *testing.T) {
	for _, testCase := range []struct {
		callErr    error
		hasReceipt bool
	}{
		{nil, true},
		{context.Canceled, true},
		{apierror.New(apierror.Unavailable, "no leader"), true},
		{apierror.New(apierror.Conflict, "already merged"), false},
	} {
		token := Token{1}
		pending := &pendingReceipt{
			content: receipt.NewMerge(&pomonav1.MergePatientsRequest{KeptToken: token[:], DuplicateToken: token[:]}),
			path:    filepath.Join(t.TempDir(), "party", "receipt.json"),
		}
		pending.storeContent()
		testutil.RequireNoError(t, pending.checkStored())
		callErr := pending.finishCall(testCase.callErr)
		if _, err := os.Stat(pending.path); (err == nil) != testCase.hasReceipt || (callErr == nil) != (testCase.callErr == nil) {
			t.Errorf("after %v, the call returns %v, and reading its receipt %v", testCase.callErr, callErr, err)
		}
	}
}

func TestReceiptRecordsThatAMergeWasNotSent(t *testing.T) {
	token := Token{1}
	request := &pomonav1.MergePatientsRequest{KeptToken: token[:], DuplicateToken: token[:]}
	pending := &pendingReceipt{content: receipt.NewMerge(request), path: filepath.Join(t.TempDir(), "party", "receipt.json")}
	pending.storeContent()
	callErr := pending.finishMerge(request, ledgerclient.UnsentError{})
	if stored := string(testutil.Must(os.ReadFile(pending.path))); callErr == nil || !strings.Contains(stored, `"unsent":true`) {
		t.Errorf("the receipt is %s, expected unsent and an error", stored)
	}
}
