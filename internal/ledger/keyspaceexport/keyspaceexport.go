// Package keyspaceexport streams a group's key space from its leader to a backup.
//
// Only a ledger node's certificate may ask for it. That role already receives the same data in snapshots, and every
// other role is denied some of it. The response is size-delimited KeySpacePage messages. An empty page with the log index ends it,
// so a truncated response is never mistaken for a short key space.
package keyspaceexport

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// Path follows [router.GetPeerPathPrefix].
const Path = "/key-space"

const (
	// pageTimeout bounds each side's wait for the other. Until an export ends, the node keeps the values that it began with.
	pageTimeout  = 2 * time.Minute
	maxPageBytes = 128 << 20
)

// Handler serves the groups that Host leads.
type Handler struct {
	Host   *replication.Host
	Router *router.Router
	Logger *slog.Logger
}

// ensureSaltKey keeps a decision group from drawing its key after the backup, with which a restore would lose it.
func (handler Handler) ensureSaltKey(ctx context.Context, id sharding.GroupID) error {
	if id.GetKind() != pomonav1.GroupKind_GROUP_KIND_DECISION {
		return nil
	}
	// The read fails at once unless this node leads the group.
	if err := handler.Host.Read(ctx, uint32(id), func(statestore.StateMachine) {}); err != nil {
		return err
	}
	// A cluster at version 1 refuses the command, and must still be backed up.
	if err := coordinator.ProposeSaltKey(ctx, handler.Router.ProposeDecision, id); err != nil {
		handler.Logger.Warn("exporting a decision group that may have no salt key", "group", id, "error", err)
	}
	return nil
}

// ServeHTTP implements [http.Handler].
func (handler Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	groupID, err := strconv.ParseUint(request.URL.Query().Get("group"), 10, 32)
	if err != nil {
		transport.WriteError(writer, request, apierror.New(apierror.InvalidArgument, "group is not a group ID"))
		return
	}
	hasStarted := false
	var logIndex uint64
	writePage := func(pairs []replication.Pair) error {
		hasStarted = true
		page := &statev1.KeySpacePage{Pairs: make([]*statev1.KeyValuePair, len(pairs))}
		if len(pairs) == 0 {
			// A replica that has stopped reports no mark, like a node before version 5.
			mark, _, _ := handler.Host.GetArchiveState(uint32(groupID))
			page.LogIndex, page.ArchivedIndex = logIndex, mark.Index
		}
		for index, pair := range pairs {
			page.Pairs[index] = &statev1.KeyValuePair{Key: pair.Key, Value: pair.Value}
		}
		if err := http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(pageTimeout)); err != nil {
			return err
		}
		_, err := protodelim.MarshalTo(writer, page)
		return err
	}
	if err = handler.ensureSaltKey(request.Context(), sharding.GroupID(groupID)); err == nil {
		err = handler.Host.RunExport(request.Context(), uint32(groupID), func(index uint64, scan func(func([]replication.Pair) error) error) error {
			logIndex = index
			return scan(writePage)
		})
	}
	if err == nil {
		err = writePage(nil)
	}
	if !hasStarted {
		transport.WriteError(writer, request, apierror.New(apierror.Unavailable, "%v", err))
		return
	}
	caller := transport.GetPrincipal(request.Context())
	handler.Logger.Info("key space export ended", "group", sharding.GroupID(groupID), "caller", caller, "error", err)
}

// Client fetches key spaces from the cluster with RestoreID.
type Client struct {
	Dialer    *transport.Dialer
	RestoreID string
	// ReportNodeTime receives the clock of each node that starts an export, to the second.
	ReportNodeTime func(time.Time)
}

// FetchKeySpace passes each pair of a group that node leads to visit, in ascending order of key. It returns the
// empty page that ends the export.
func (client Client) FetchKeySpace(
	ctx context.Context, node *pomonav1.LedgerNode, id sharding.GroupID, visit func(*statev1.KeyValuePair) error,
) (lastPage *statev1.KeySpacePage, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(pageTimeout, func() { cancel(fmt.Errorf("no progress in %v", pageTimeout)) })
	defer idleTimer.Stop()
	url := transport.FormatURL(node.Address) + router.GetPeerPathPrefix(client.RestoreID) + Path
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s?group=%d", url, id), nil)
	if err != nil {
		return nil, err
	}
	httpClient := client.Dialer.NewVectorClient(transport.ExpectLedgerNode(node.Id))
	defer httpClient.CloseIdleConnections()
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, transport.ReadError(response)
	}
	if nodeTime, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		client.ReportNodeTime(nodeTime)
	}
	return readPages(response.Body, func() { idleTimer.Reset(pageTimeout) }, visit)
}

func readPages(body io.Reader, reportPage func(), visit func(*statev1.KeyValuePair) error) (lastPage *statev1.KeySpacePage, err error) {
	reader := bufio.NewReader(body)
	var previousKey []byte
	for {
		var page statev1.KeySpacePage
		if err := (protodelim.UnmarshalOptions{MaxSize: maxPageBytes}).UnmarshalFrom(reader, &page); err != nil {
			return nil, fmt.Errorf("the export ended before its last page: %w", err)
		}
		if len(page.Pairs) == 0 {
			return &page, nil
		}
		reportPage()
		for _, pair := range page.Pairs {
			if bytes.Compare(pair.Key, previousKey) <= 0 {
				return nil, errors.New("the export has a key that is empty or out of order")
			}
			previousKey = pair.Key
			if err := visit(pair); err != nil {
				return nil, err
			}
		}
	}
}
