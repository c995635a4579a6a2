package aggregator

import (
	"context"
	"fmt"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// maxKeyTransferCount allows for a trustee that evicts keys between two calls.
const maxKeyTransferCount = 2

// startKeyTransfer has the trustees verify the roster's new keys while the clients train. Errors are
// ignored, because prepareWithKeys sends whatever a trustee still lacks.
func (clients *trusteeClients) startKeyTransfer(ctx context.Context, study string, trusteeIndexes []int, roster *secagg.Roster) {
	compactRoster := roster.EncodeCompact()
	callTrustees(clients, "keys", study, trusteeIndexes, func(_ int, process *trusteeProcess) (*pomonav1.AddClientKeysResponse, error) {
		return callWithKeys(ctx, roster, func(ctx context.Context, signedKeys [][]byte) (*pomonav1.AddClientKeysResponse, error) {
			return process.AddClientKeys(ctx, &pomonav1.AddClientKeysRequest{Roster: compactRoster, SignedKeys: signedKeys})
		})
	})
}

// prepareWithKeys calls PrepareRound, and sets request.SignedKeys to the keys that the trustee lacks.
func (process *trusteeProcess) prepareWithKeys(
	ctx context.Context, request *pomonav1.PrepareRoundRequest, roster *secagg.Roster,
) (*pomonav1.PrepareRoundResponse, error) {
	return callWithKeys(ctx, roster, func(ctx context.Context, signedKeys [][]byte) (*pomonav1.PrepareRoundResponse, error) {
		request.SignedKeys = signedKeys
		return process.PrepareRound(ctx, request)
	})
}

// missingKeyReport is a trustee's response that can list missing client keys by roster index.
type missingKeyReport interface{ GetMissingKeyIndexes() []uint32 }

// callWithKeys makes call without keys, and repeats it with those that its response lists as missing.
func callWithKeys[Response missingKeyReport](
	ctx context.Context, roster *secagg.Roster, call func(ctx context.Context, signedKeys [][]byte) (Response, error),
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, trusteeCallTimeout)
	defer cancel()
	var signedKeys [][]byte
	var noResponse Response
	for transferCount := 0; ; transferCount++ {
		response, err := transport.RetryValue(ctx, trusteeRetryPolicy,
			func(ctx context.Context) (Response, error) { return call(ctx, signedKeys) })
		missingIndexes := response.GetMissingKeyIndexes()
		if err != nil || len(missingIndexes) == 0 {
			return response, err
		}
		if transferCount == maxKeyTransferCount {
			return noResponse, fmt.Errorf("%d client keys are still missing after %d transfers", len(missingIndexes), transferCount)
		}
		if clientCount := roster.GetClientCount(); len(missingIndexes) > clientCount || int(slices.Max(missingIndexes)) >= clientCount {
			return noResponse, fmt.Errorf("missing_key_indexes has %d indexes up to %d, but the roster has %d clients",
				len(missingIndexes), slices.Max(missingIndexes), clientCount)
		}
		signedKeys = make([][]byte, len(missingIndexes))
		for position, clientIndex := range missingIndexes {
			signedKeys[position] = roster.GetEntry(int(clientIndex)).Key.Signed
		}
	}
}
