package aggregator

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// largeValueLedger records how sums and versions reach the ledger.
type largeValueLedger struct {
	pomonav1connect.LedgerServiceClient

	mutex sync.Mutex // guards the fields below
	// editStaging, unless it is nil, precedes the next StageRoundValue.
	editStaging func(*pomonav1.StageRoundValueRequest) error
	// stagedBytes has the staged prefix of each commit call.
	stagedBytes []uint64
	wholeRounds []uint64
}

func (ledger *largeValueLedger) StageRoundValue(
	ctx context.Context, request *pomonav1.StageRoundValueRequest,
) (*pomonav1.StageRoundValueResponse, error) {
	var err error
	ledger.mutex.Lock()
	if ledger.editStaging != nil {
		err, ledger.editStaging = ledger.editStaging(request), nil
	}
	if ledger.mutex.Unlock(); err != nil {
		return nil, err
	}
	return ledger.LedgerServiceClient.StageRoundValue(ctx, request)
}

func (ledger *largeValueLedger) CommitAttempt(
	ctx context.Context, request *pomonav1.CommitAttemptRequest,
) (*pomonav1.CommitAttemptResponse, error) {
	ledger.mutex.Lock()
	ledger.stagedBytes = append(ledger.stagedBytes, request.GetStagedSum().GetSizeBytes())
	ledger.mutex.Unlock()
	response, err := ledger.LedgerServiceClient.CommitAttempt(ctx, request)
	if err != nil {
		return nil, err
	}
	// A successor would unmask what the ledger has stored.
	read := &pomonav1.GetCommittedRoundRequest{Study: request.GetAttempt().GetStudy(), Round: request.GetAttempt().GetRound()}
	committed, err := ledger.GetCommittedRound(ctx, read)
	if err == nil && !bytes.Equal(committed.GetSealedSum().GetMaskedSum()[request.GetStagedSum().GetSizeBytes():], request.SealedSum.MaskedSum) {
		panic("the stored sum does not end with the commit's bytes")
	}
	if err == nil && request.StagedSum != nil {
		// The lost answer makes the runner release the round from the stored sum.
		return nil, apierror.New(apierror.InvalidArgument, "the answer is lost")
	}
	return response, err
}

func (ledger *largeValueLedger) ReleaseModel(
	ctx context.Context, request *pomonav1.ReleaseModelRequest,
) (*pomonav1.ReleaseModelResponse, error) {
	ledger.mutex.Lock()
	if len(request.Step) == 0 {
		ledger.wholeRounds = append(ledger.wholeRounds, request.GetAttempt().GetRound())
	}
	ledger.mutex.Unlock()
	return ledger.LedgerServiceClient.ReleaseModel(ctx, request)
}

func (ledger *largeValueLedger) wrapAggregator(started *aggregator) {
	ledger.LedgerServiceClient, started.ledger = started.ledger, ledger
}

func TestVersionsOfAdamAreStepsAcrossATakeover(t *testing.T) {
	t.Parallel()
	const parameterCount, roundCount = 2 * model.MaxExactParameterCount, wholeVersionInterval + 2
	cluster := startCluster(t)
	ledgers := [2]largeValueLedger{}
	stopFirst := cluster.startAggregator(t, "first", ledgers[0].wrapAggregator)
	study := cluster.createStudy(t, "steps", threeHospitals, parameterCount, func(spec *pomonav1.StudySpec) {
		spec.RoundCount, spec.NoiseMultiplier, spec.Optimizer.Algorithm = roundCount, 50, &pomonav1.OptimizerSpec_Adam{Adam: &pomonav1.AdamSpec{}}
	})
	var rounds [][]*participation
	var previous *pomonav1.AttemptID
	var file *roundwire.ModelFile
	for round := 1; round <= roundCount; round++ {
		if round == 3 {
			// The second aggregator reads every version back from the ledger.
			stopFirst()
			cluster.startAggregator(t, "second", func(started *aggregator) {
				ledgers[1].wrapAggregator(started)
				started.modelMemory = semaphore.NewWeighted(0)
			})
		}
		announced := study.waitForAttempt(previous)
		download := &roundwire.ModelDownload{Study: "steps", Version: announced.GetModel(), Base: file}
		file = requireValue(download.FetchFile(t.Context(), study.clients[0].vectors, announced.address))(t)
		if isStep := file.Step != nil; isStep != (round > 1 && round != wholeVersionInterval+1) {
			t.Errorf("round %d: the download has %d bytes of a file of %d", round, download.BodyBytes.Load(), len(file.Bytes))
		}
		survivors := study.joinClients(announced, study.clients)
		study.uploadVectors(survivors)
		study.waitForRelease(survivors)
		rounds, previous = append(rounds, survivors), announced.GetAttempt()
		study.checkWeights(rounds...)
	}
	ledgers[1].mutex.Lock()
	defer ledgers[1].mutex.Unlock()
	if wholeRounds := append(ledgers[0].wholeRounds, ledgers[1].wholeRounds...); !slices.Equal(wholeRounds, []uint64{wholeVersionInterval}) {
		t.Errorf("rounds %v released whole files, expected only round %d", wholeRounds, wholeVersionInterval)
	}

	thirdDialer := transport.NewDialer(identitytest.IssueIdentity(t, cluster.Deployment, "aggregator/third"), nil)
	readState := func(version uint32) []byte {
		ledger := ledgerclient.New(thirdDialer.WithVersion(version), cluster.ListLedgerAddresses())
		defer ledger.Close()
		request := &pomonav1.GetModelRequest{Study: "steps", MetadataOnly: true, IncludeOptimizerState: true, MaxBytes: 50_000}
		first, next := requireValue(ledger.GetModel(t.Context(), request))(t).GetOptimizerState(), proto.CloneOf(request)
		next.OffsetBytes = uint64(len(first))
		return append(first, requireValue(ledger.GetModel(t.Context(), next))(t).GetOptimizerState()...)
	}
	rounded, exact := readState(clusterversion.Current), readState(clusterversion.Third)
	if len(rounded) > len(exact)/2 || !bytes.Equal(requireValue(model.ExpandState(rounded, parameterCount))(t), exact) {
		t.Errorf("the optimizer state has %d bytes, and %d for version 3, expected the same values in under half", len(rounded), len(exact))
	}
}

func TestCommitContinuesAStagedSumOrSendsAllOfIt(t *testing.T) {
	t.Parallel()
	const chunkBytes = ledgerclient.ChunkBytes
	cluster, ledger := startCluster(t), &largeValueLedger{}
	cluster.startAggregator(t, "first", ledger.wrapAggregator)
	study := cluster.createStudy(t, "staged", threeHospitals, chunkBytes*2/3+1000, func(spec *pomonav1.StudySpec) { spec.RoundCount = 3 })
	var rounds [][]*participation
	var previous *pomonav1.AttemptID
	for _, testCase := range []struct {
		name          string
		editStaging   func(*pomonav1.StageRoundValueRequest) error
		expectedBytes []uint64
	}{
		{"staged", nil, []uint64{chunkBytes}},
		{"refused", func(*pomonav1.StageRoundValueRequest) error { return apierror.New(apierror.Overloaded, "refused") }, []uint64{0}},
		{"expired", func(request *pomonav1.StageRoundValueRequest) error { request.Part.Id++; return nil }, []uint64{chunkBytes, chunkBytes}},
	} {
		ledger.mutex.Lock()
		ledger.editStaging, ledger.stagedBytes = testCase.editStaging, nil
		ledger.mutex.Unlock()
		announced, survivors := study.runAttempt(previous)
		study.waitForRelease(survivors)
		rounds, previous = append(rounds, survivors), announced.GetAttempt()
		ledger.mutex.Lock()
		if !slices.Equal(ledger.stagedBytes, testCase.expectedBytes) {
			t.Errorf("%s: the commits had staged prefixes of %v bytes, expected %v", testCase.name, ledger.stagedBytes, testCase.expectedBytes)
		}
		ledger.mutex.Unlock()
	}
	study.checkWeights(rounds...)
}
