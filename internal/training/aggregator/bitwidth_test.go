package aggregator

import (
	"bytes"
	"context"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// rereadingLedger reads each commit's masked sum back as an aggregator of this version and as one of version 3.
type rereadingLedger struct {
	pomonav1connect.LedgerServiceClient
	thirdVersion pomonav1connect.LedgerServiceClient
	sums         chan [2][]byte
}

func (ledger *rereadingLedger) CommitAttempt(
	ctx context.Context, request *pomonav1.CommitAttemptRequest,
) (*pomonav1.CommitAttemptResponse, error) {
	response, err := ledger.LedgerServiceClient.CommitAttempt(ctx, request)
	read := &pomonav1.GetCommittedRoundRequest{Study: request.GetAttempt().GetStudy(), Round: request.GetAttempt().GetRound()}
	current, _ := ledger.GetCommittedRound(ctx, read)
	third, _ := ledger.thirdVersion.GetCommittedRound(ctx, read)
	ledger.sums <- [2][]byte{current.GetSealedSum().GetMaskedSum(), third.GetSealedSum().GetMaskedSum()}
	return response, err
}

func TestSumIsStoredAtItsUploadsWidth(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	thirdDialer := transport.NewDialer(identitytest.IssueIdentity(t, cluster.Deployment, "aggregator/third"), nil)
	thirdVersion := ledgerclient.New(thirdDialer.WithVersion(clusterversion.Third), cluster.ListLedgerAddresses())
	defer thirdVersion.Close()
	ledger := &rereadingLedger{thirdVersion: thirdVersion, sums: make(chan [2][]byte, 1)}
	cluster.startAggregator(t, "first", func(started *aggregator) { ledger.LedgerServiceClient, started.ledger = started.ledger, ledger })

	const groupedParameterCount = 2*secagg.BlockAlignment + smallParameterCount
	for _, testCase := range []struct {
		name                              string
		parameterCount                    int
		maxCohortSize                     uint64
		earlierClientVersion              uint32
		expectedOffered, expectedSumWidth int
	}{
		{"short", smallParameterCount, 100, 0, 12, 16},
		{"narrow", groupedParameterCount, 100, 0, 12, 12},
		{"half", groupedParameterCount, 100_000, 0, 16, 16},
		{"third", groupedParameterCount, 100, clusterversion.Third, 12, 32},
		{"fourth", groupedParameterCount, 100, clusterversion.Fourth, 12, 32},
		{"three-bytes", smallParameterCount, 100_000, 0, 24, 24},
		{"whole", smallParameterCount, 20_000_000, 0, 32, 32},
	} {
		study := cluster.createStudy(t, testCase.name, threeHospitals, testCase.parameterCount,
			func(spec *pomonav1.StudySpec) { spec.MaxCohortSize = testCase.maxCohortSize })
		if client := study.clients[1]; testCase.earlierClientVersion != 0 {
			client.control = transport.NewDialer(client.local, nil).WithVersion(testCase.earlierClientVersion).
				NewControlClient(transport.Peer{Role: identity.RoleAggregator})
			t.Cleanup(client.control.CloseIdleConnections)
		}
		survivors := study.joinClients(study.waitForAttempt(nil), study.clients)
		if offered := survivors[0].bitWidth; offered != testCase.expectedOffered {
			t.Errorf("study %s: upload_bit_width is %d, expected %d", testCase.name, offered, testCase.expectedOffered)
		}
		if offered := survivors[1].bitWidth; testCase.earlierClientVersion == clusterversion.Fourth && offered != 16 {
			t.Errorf("upload_bit_width is %d for a client of version 4, expected 16", offered)
		}
		if tooNarrow := *survivors[0]; tooNarrow.bitWidth > 16 {
			tooNarrow.bitWidth = 16
			_, err := tooNarrow.sendUpload()
			checkError(t, err, apierror.InvalidArgument, "bit_width is 16, expected upload_bit_width")
		}
		study.uploadVectors(survivors)
		study.waitForRelease(survivors)

		sums := <-ledger.sums
		stored := requireValue(secagg.ParseVector(sums[0], survivors[0].assignment.Context.GetMaskedLength()))(t)
		if stored.BitWidth != testCase.expectedSumWidth || !bytes.Equal(sums[1], stored.Widen().Bytes) {
			t.Errorf("study %s: the sum is %x, and %x for version 3, expected %d bits and the same in 32",
				testCase.name, sums[0], sums[1], testCase.expectedSumWidth)
		}
	}
}
