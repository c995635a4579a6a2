package transport

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/shedding"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
)

// StreamContentType marks a body whose handler bounds its own memory. Connect handlers refuse it unread.
const StreamContentType = "application/octet-stream"

const (
	// callOverheadBytes stands for a call's stack and small messages.
	callOverheadBytes = 32 << 10
	// A tenant's calls may hold tenantShareFactor times the bytes that are still free. So one tenant can use
	// 4/5 of the limit, and n busy ones converge to equal shares that leave 1/(4n + 1) for the others.
	tenantShareFactor = 4
	refusalRetryDelay = 500 * time.Millisecond
	// recoveryDelay is how long after the last refusal the process returns its free memory.
	recoveryDelay = 5 * time.Second
)

// IsWithinShare reports whether one tenant may hold tenantBytes of a limit of which freeBytes then remain.
func IsWithinShare(tenantBytes, freeBytes int64) bool {
	return tenantBytes <= tenantShareFactor*freeBytes
}

// GetDefaultCallBytes returns a value for ServerOptions.MaxCallBytes. Decoding and garbage collection multiply it.
func GetDefaultCallBytes() int64 { return memory.GetLimitBytes() / 8 }

// loadLimiter refuses an authorized request, before its body is read, if the server has too many connections or
// its calls hold too many bytes. It is safe for concurrent use.
type loadLimiter struct {
	conns        connTable
	maxCallBytes int64
	callBytes    atomic.Int64
	// pollBytes is the pool of ReserveLongPoll.
	pollBytes atomic.Int64
	refusals  *shedding.Log
	logger    *slog.Logger
	// recoveryTimer is stopped until the first refusal.
	recoveryTimer *time.Timer
}

func newLoadLimiter(options ServerOptions, logger *slog.Logger) *loadLimiter {
	limiter := &loadLimiter{
		conns: connTable{
			maxCount: cmp.Or(options.MaxConnectionCount, computeConnectionLimit()), tenantsByName: map[string]*tenant{},
		},
		maxCallBytes:  options.MaxCallBytes,
		refusals:      cmp.Or(options.Refusals, new(shedding.Log)),
		logger:        logger,
		recoveryTimer: time.AfterFunc(recoveryDelay, memory.ReturnFreeMemory),
	}
	limiter.recoveryTimer.Stop()
	return limiter
}

// getTenantName separates a trustee from its hospital, because every study depends on it.
func getTenantName(principal identity.Principal) string {
	if principal.Hospital == "" || principal.Role == identity.RoleTrustee {
		return principal.String()
	}
	return principal.Hospital
}

// serveRequest passes request to next unless it is refused. pattern is its key in Permissions, and bodyBytes
// bounds its body.
func (limiter *loadLimiter) serveRequest(
	writer http.ResponseWriter, request *http.Request, pattern string, bodyBytes int64, next http.Handler,
) {
	conn := request.Context().Value(peerConnKey{}).(*peerConn)
	conn.entry.callCount.Add(1)
	defer conn.entry.callCount.Add(-1)
	if conn.entry.tenant.Load() == nil && !limiter.conns.admitConn(conn, getTenantName(conn.peer.Principal)) {
		if limiter.conns.isRemoved(conn) {
			// The connection was closed before its first request was served, which is no overload.
			WriteError(writer, request, apierror.New(apierror.Unavailable, "the connection is closed"))
			return
		}
		WriteError(writer, request, limiter.refuseCall(conn, pattern, pomonav1.Resource_RESOURCE_CONNECTIONS,
			"the caller has its share of the server's %d connections", int64(limiter.conns.maxCount)))
		return
	}
	if request.Header.Get("Content-Type") == StreamContentType {
		bodyBytes = 0
	}
	if err := limiter.acquireBytes(conn, pattern, callOverheadBytes+bodyBytes); err != nil {
		WriteError(writer, request, err)
		return
	}
	defer limiter.addBytes(conn, -callOverheadBytes-bodyBytes)
	next.ServeHTTP(writer, request)
}

// ReserveCallBytes counts byteCount toward ServerOptions.MaxCallBytes until releaseBytes is called. It is for
// the handler of a body with StreamContentType.
func ReserveCallBytes(request *http.Request, byteCount int64) (releaseBytes func(), err error) {
	conn := request.Context().Value(peerConnKey{}).(*peerConn)
	limiter := conn.entry.limiter
	if err := limiter.acquireBytes(conn, request.Pattern, byteCount); err != nil {
		return nil, err
	}
	return func() { limiter.addBytes(conn, -byteCount) }, nil
}

// GetMemoryLoad returns the fraction of MaxCallBytes that is in use at the server of the request that ctx belongs to.
func GetMemoryLoad(ctx context.Context) float64 {
	conn, found := ctx.Value(peerConnKey{}).(*peerConn)
	if !found {
		return 0
	}
	return float64(conn.entry.limiter.callBytes.Load()) / float64(max(1, conn.entry.limiter.maxCallBytes))
}

func (limiter *loadLimiter) addBytes(conn *peerConn, byteCount int64) (totalBytes, tenantBytes int64) {
	if limiter.maxCallBytes == 0 {
		return 0, 0
	}
	return limiter.callBytes.Add(byteCount), conn.entry.tenant.Load().callBytes.Add(byteCount)
}

func (limiter *loadLimiter) acquireBytes(conn *peerConn, pattern string, byteCount int64) error {
	totalBytes, tenantBytes := limiter.addBytes(conn, byteCount)
	if IsWithinShare(tenantBytes, limiter.maxCallBytes-totalBytes) {
		return nil
	}
	limiter.addBytes(conn, -byteCount)
	return limiter.refuseCall(conn, pattern, pomonav1.Resource_RESOURCE_MEMORY,
		"the caller has its share of the server's %d bytes for calls in progress", limiter.maxCallBytes)
}

func (limiter *loadLimiter) refuseCall(
	conn *peerConn, pattern string, resource pomonav1.Resource, format string, limit int64,
) error {
	method, tenantName := pattern, getTenantName(conn.peer.Principal)
	if _, procedure, isConnect := strings.Cut(pattern, "Service/"); isConnect && procedure != "" {
		method = procedure
	}
	limiter.refusals.RecordRefusal(method, tenantName, resource)
	limiter.logger.Warn("call is refused because of overload",
		"method", method, "tenant", tenantName, "resource", apierror.FormatResource(resource))
	limiter.recoveryTimer.Reset(recoveryDelay)
	return apierror.FromDetail(apierror.NewOverloadDetail(resource, refusalRetryDelay, format, limit))
}

// httpErrorHandler gives net/http's log lines, which contain addresses, constant messages that loglimit can count.
type httpErrorHandler struct{ slog.Handler }

func (handler httpErrorHandler) Handle(ctx context.Context, record slog.Record) error {
	message := "HTTP server error"
	if strings.HasPrefix(record.Message, "http: TLS handshake error") {
		message = "TLS handshake failed"
	}
	constant := slog.NewRecord(record.Time, record.Level, message, record.PC)
	constant.Add("error", record.Message)
	return handler.Handler.Handle(ctx, constant)
}
