package trustee

import (
	"context"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

const (
	ledgerTimeout    = 10 * time.Second
	maxCachedStudies = 1 << 14
	// connectionCheckTimeout is below the time for which an aggregator waits for a health check.
	connectionCheckTimeout = 1500 * time.Millisecond
)

// ledgerReader reads the facts that a trustee must not take from an aggregator.
// It is safe for concurrent use, and its errors are API errors.
type ledgerReader struct {
	client pomonav1connect.LedgerServiceClient

	mutex       sync.Mutex // guards specsByHash, and is never held during a call to the ledger
	specsByHash map[secagg.Hash]*studyspec.Spec
}

// getStudy returns the Study of the claimed round, from the cached specification that has the claimed hash, or else from the
// ledger's study of the claimed name. The caller must compare the result with claimed.Study.
func (reader *ledgerReader) getStudy(ctx context.Context, claimed *secagg.Context) (secagg.Study, error) {
	reader.mutex.Lock()
	spec, found := reader.specsByHash[claimed.Study.SpecificationHash]
	reader.mutex.Unlock()
	if found {
		return secagg.NewStudy(spec, claimed.Round), nil
	}

	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	response, err := reader.client.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: claimed.Study.Name})
	if err != nil {
		return secagg.Study{}, convertLedgerError("GetStudy", err)
	}
	if spec, err = studyspec.Parse(response.GetStudy().GetSpec()); err != nil {
		return secagg.Study{}, reportRefusal(ctx, err)
	}
	// No mechanism needs these, which can have 512 KiB.
	spec.Encoded, spec.Tensors = nil, nil
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	if reader.specsByHash == nil || len(reader.specsByHash) == maxCachedStudies {
		reader.specsByHash = map[secagg.Hash]*studyspec.Spec{}
	}
	reader.specsByHash[spec.Hash] = spec
	return secagg.NewStudy(spec, claimed.Round), nil
}

// checkConnection returns an error unless some ledger node accepts a call.
func (reader *ledgerReader) checkConnection(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, connectionCheckTimeout)
	defer cancel()
	if _, err := reader.client.GetLayout(ctx, &pomonav1.GetLayoutRequest{}); err != nil {
		return apierror.New(apierror.Unavailable, "the trustee cannot reach the ledger: %v", err)
	}
	return nil
}

// getCommit returns the commit of attempt's round, which may be of another attempt.
func (reader *ledgerReader) getCommit(ctx context.Context, attempt *pomonav1.AttemptID) (*pomonav1.GetCommittedRoundResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	commit, err := reader.client.GetCommittedRound(ctx,
		&pomonav1.GetCommittedRoundRequest{Study: attempt.GetStudy(), Round: attempt.GetRound()})
	if err != nil {
		return nil, convertLedgerError("GetCommittedRound", err)
	}
	return commit, nil
}

// convertLedgerError keeps the reason of a ledger's answer. Any other failure
// says nothing about the request, so the caller may retry.
func convertLedgerError(procedure string, err error) error {
	if detail := apierror.GetDetail(err); detail != nil {
		return apierror.New(detail.GetReason(), "ledger %s: %s", procedure, detail.GetMessage())
	}
	return apierror.New(apierror.Unavailable, "ledger %s: %v", procedure, err)
}
