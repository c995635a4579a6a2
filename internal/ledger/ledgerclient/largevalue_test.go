package ledgerclient

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// prefixLosingNodes refuses the first lossCount calls of CreateStudy, as a decision group does that lacks a staged part.
type prefixLosingNodes struct {
	fakeNodes

	lossCount              int32
	createCount, partCount atomic.Int32
}

func (nodes *prefixLosingNodes) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(request.URL.Path, "/CreateStudy") {
		nodes.partCount.Add(1)
	} else if nodes.createCount.Add(1) <= nodes.lossCount {
		recorder := httptest.NewRecorder()
		transport.WriteError(recorder, request, apierror.New(apierror.Stale, "send the value again"))
		return recorder.Result(), nil
	}
	return nodes.fakeNodes.RoundTrip(request)
}

func TestCreateStudySendsLostPartsAgain(t *testing.T) {
	const largeBytes, partsPerTry = maxUnstagedBytes + 1, maxUnstagedBytes / partBytes
	for name, testCase := range map[string]struct {
		sizeBytes                                      int
		lossCount, expectedTryCount, expectedPartCount int32
		expectedReason                                 pomonav1.ErrorReason
	}{
		"lost once":   {largeBytes, 1, 2, 2 * partsPerTry, 0},
		"always lost": {largeBytes, 100, maxStagingCount, maxStagingCount * partsPerTry, apierror.Stale},
		"no parts":    {100, 1, 1, 0, apierror.Stale},
	} {
		nodes := &prefixLosingNodes{lossCount: testCase.lossCount}
		client := nodes.newClient()
		client.httpClient.Transport = nodes
		_, err := client.CreateStudy(t.Context(), &pomonav1.CreateStudyRequest{InitialWeights: make([]byte, testCase.sizeBytes)})
		if apierror.GetReason(err) != testCase.expectedReason || nodes.createCount.Load() != testCase.expectedTryCount ||
			nodes.partCount.Load() != testCase.expectedPartCount {
			t.Errorf("%s: error is %v after %d tries and %d parts, expected %+v", name, err, nodes.createCount.Load(), nodes.partCount.Load(), testCase)
		}
	}
}
