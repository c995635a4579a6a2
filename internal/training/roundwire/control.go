package roundwire

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const (
	// AwaitTimeout is how long a server holds AwaitAttempt or ProbeRelay.
	AwaitTimeout = 60 * time.Second
	// MaxRequestBytes bounds a control message. It holds a list of several million patients.
	MaxRequestBytes = 16 << 20
	// MaxJoinBatchLength bounds the joins of one JoinBatch.
	MaxJoinBatchLength = 1024

	maxKeyIDCount = 1024
)

// FormatAttemptID returns id as text for an error or a log.
func FormatAttemptID(id *pomonav1.AttemptID) string {
	return fmt.Sprintf("study %.80q, round %d, attempt %d", id.GetStudy(), id.GetRound(), id.GetAttempt())
}

// CompareAttempts orders the attempts of one study. nil precedes all.
func CompareAttempts(first, second *pomonav1.AttemptID) int {
	return cmp.Or(cmp.Compare(first.GetRound(), second.GetRound()), cmp.Compare(first.GetAttempt(), second.GetAttempt()))
}

// ComputeTimeLeft returns the wire form of a local deadline.
func ComputeTimeLeft(deadline time.Time) *durationpb.Duration {
	return durationpb.New(max(0, time.Until(deadline)))
}

// ParseKeyID checks the length of the named field of a request.
func ParseKeyID(field string, encoded []byte) (identity.KeyID, error) {
	if len(encoded) != len(identity.KeyID{}) {
		return identity.KeyID{}, apierror.New(apierror.InvalidArgument, "%s has %d bytes, expected %d",
			field, len(encoded), len(identity.KeyID{}))
	}
	return identity.KeyID(encoded), nil
}

// ParseKeyIDs checks the key_ids of a GetClientKeysRequest.
func ParseKeyIDs(encodedIDs [][]byte) (ids []identity.KeyID, err error) {
	if len(encodedIDs) > maxKeyIDCount {
		return nil, apierror.New(apierror.InvalidArgument, "key_ids has %d elements, expected at most %d", len(encodedIDs), maxKeyIDCount)
	}
	ids = make([]identity.KeyID, len(encodedIDs))
	for position, encoded := range encodedIDs {
		if ids[position], err = ParseKeyID("an element of key_ids", encoded); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// OpenConnections makes each of clients connect to the aggregator or relay at host:port.
func OpenConnections(ctx context.Context, address, study string, clients ...*http.Client) error {
	// An HTTP client dials only for a request. This one names no attempt, so it is refused at once.
	request := &pomonav1.GetClientKeysRequest{Attempt: &pomonav1.AttemptID{Study: study}}
	var group errgroup.Group
	for _, client := range clients {
		group.Go(func() error {
			service := pomonav1connect.NewAggregatorServiceClient(client, transport.FormatURL(address), transport.NewClientOptions())
			if _, err := service.GetClientKeys(ctx, request); err != nil && apierror.GetDetail(err) == nil {
				return fmt.Errorf("connect to %s for study %q: %w", address, study, err)
			}
			return nil
		})
	}
	return group.Wait()
}
