package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

// hintHeader holds "SHARD_COUNT DECISION_GROUP_COUNT HOST:PORT".
const hintHeader = "Pomona-Leader"

// Hint tells a client where to send its next call for the same group.
type Hint struct {
	// Layout is one in which the request's study or key hashes to its group.
	Layout sharding.Layout
	// LeaderAddress is the leader of the request's group, as the ledger nodes dial it.
	LeaderAddress string
}

// WriteHeader adds the hint to a response's header.
func (hint Hint) WriteHeader(header http.Header) {
	header.Set(hintHeader, fmt.Sprintf("%d %d %s", hint.Layout.ShardCount, hint.Layout.DecisionGroupCount, hint.LeaderAddress))
}

// readHint is the inverse of [Hint.WriteHeader].
func readHint(header http.Header) (hint Hint, found bool) {
	_, err := fmt.Sscan(header.Get(hintHeader), &hint.Layout.ShardCount, &hint.Layout.DecisionGroupCount, &hint.LeaderAddress)
	return hint, err == nil
}

// nearHeader holds the HOST:PORT of a node that is nearer to the leaders than the one that answered.
const nearHeader = "Pomona-Near"

// WriteNearNode tells the client where to send its next calls that have no group.
func WriteNearNode(header http.Header, address string) { header.Set(nearHeader, address) }

const groupDownHeader = "Pomona-Group-Down"

// MarkGroupDown returns an error like err, which tells the client that the
// request's own group has no reachable leader, so that its other calls would fail too.
func MarkGroupDown(err error) error {
	original, found := errors.AsType[*connect.Error](err)
	if !found {
		return err
	}
	// Concurrent calls can share err, so it is not modified.
	marked := connect.NewError(original.Code(), original.Unwrap())
	for _, detail := range original.Details() {
		marked.AddDetail(detail)
	}
	marked.Meta().Set(groupDownHeader, "true")
	return marked
}

// isGroupDown reports whether header is of a response with an error from [MarkGroupDown].
func isGroupDown(header http.Header) bool { return header.Get(groupDownHeader) != "" }

const isolatedHeader = "Pomona-Isolated"

// Isolation is why a node may have missed a manifest, or empty.
type Isolation string

const (
	// IsolatedFromAllGroups is for a node that reaches no group's leader, or whose manifest is unverified.
	IsolatedFromAllGroups Isolation = "true"
	// IsolatedFromCatalog is for a node that reaches some group's leader, but not the catalog's, which may be down.
	IsolatedFromCatalog Isolation = "catalog"
)

// MarkIsolated adds to a response's header that the node may have missed a manifest.
// The client's next call then starts at another node.
// The first mark of a response stays.
func MarkIsolated(header http.Header, isolation Isolation) {
	if header.Get(isolatedHeader) == "" {
		header.Set(isolatedHeader, string(isolation))
	}
}

type isolationFlagKey struct{}

// WithIsolationFlag returns a context for sequential calls, each of which stores in isolation its answer's
// header of [MarkIsolated].
func WithIsolationFlag(ctx context.Context, isolation *Isolation) context.Context {
	return context.WithValue(ctx, isolationFlagKey{}, isolation)
}

// recordIsolation reports whether header has the mark of [MarkIsolated], and stores that in the flag of ctx, if any.
func recordIsolation(ctx context.Context, header http.Header) bool {
	isolation := Isolation(header.Get(isolatedHeader))
	if flag, found := ctx.Value(isolationFlagKey{}).(*Isolation); found {
		*flag = isolation
	}
	return isolation != ""
}
