package client

import (
	"context"
	"maps"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const testShardCount = 4

// outageService lacks shards 0 to lastDownShard. A token's first byte is its index, and one with a second byte is unknown.
type outageService struct {
	pomonav1connect.LedgerServiceClient

	lastDownShard uint32
}

func isOnDownShard(token Token) bool { return token.GetDigest().GetShard(testShardCount) == 0 }

func (outageService) GetLayout(context.Context, *pomonav1.GetLayoutRequest) (*pomonav1.GetLayoutResponse, error) {
	return &pomonav1.GetLayoutResponse{ShardCount: testShardCount}, nil
}

func (service outageService) ResolvePatients(_ context.Context, request *pomonav1.ResolvePatientsRequest) (*pomonav1.ResolvePatientsResponse, error) {
	response := &pomonav1.ResolvePatientsResponse{}
	for token := range slices.Chunk(request.Tokens, len(Token{})) {
		if Token(token).GetDigest().GetShard(testShardCount) <= service.lastDownShard {
			return nil, apierror.New(apierror.Unavailable, "shards [0] did not answer")
		}
		if token[1] != 0 {
			response.UnknownPositions = append(response.UnknownPositions, uint32(len(response.PatientIndexes)))
		}
		response.PatientIndexes = append(response.PatientIndexes, uint32(token[0]))
	}
	return response, nil
}

func TestResolveAvailableTokensOmitsOnlyADownShard(t *testing.T) {
	ledger, expected := &Ledger{LedgerServiceClient: outageService{}, tokenAccount: &tokenAccount{}}, map[Token]PatientIndex{}
	var tokens, downTokens, unknownTokens []Token
	for index := byte(1); index <= 40; index++ {
		if tokens = append(tokens, Token{index}); isOnDownShard(Token{index}) {
			downTokens = append(downTokens, Token{index})
		} else {
			expected[Token{index}] = PatientIndex(index)
		}
		unknownTokens = append(unknownTokens, Token{index, 1})
	}
	if indexes, err := ledger.ResolveAvailableTokens(t.Context(), tokens); !maps.Equal(indexes, expected) {
		t.Errorf("the result has %d indexes with error %v, expected %d", len(indexes), err, len(expected))
	}
	if _, err := ledger.ResolveAvailableTokens(t.Context(), downTokens); !IsRetryable(err) {
		t.Errorf("error is %v, expected that of the shard", err)
	}
	_, err := ledger.ResolveAvailableTokens(t.Context(), append(tokens, slices.DeleteFunc(unknownTokens, isOnDownShard)[0]))
	testutil.RequireErrorText(t, err, "position 40 ")
	for lastDownShard, isMajorityDown := range map[uint32]bool{1: false, 2: true} {
		ledger.LedgerServiceClient = outageService{lastDownShard: lastDownShard}
		if indexes, err := ledger.ResolveAvailableTokens(t.Context(), tokens); IsRetryable(err) != isMajorityDown || len(indexes) == 0 {
			t.Errorf("lastDownShard %d: %d indexes with error %v, expected some, and an error only without half", lastDownShard, len(indexes), err)
		}
	}
}
