package transport

import (
	"context"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// ReserveLongPoll moves the overhead of the call that ctx belongs to into a second pool of ServerOptions.MaxCallBytes, until
// releasePoll is called. So calls that only wait never displace those that work. method names the call in a refusal.
//
// idleTime is how long the awaited event is known not to happen. A poll with a positive idleTime may fill only half of the pool.
// Its refusal has that retry delay and costs the caller nothing, so it is not reported as overload.
func ReserveLongPoll(ctx context.Context, method string, idleTime time.Duration) (releasePoll func(), err error) {
	conn, found := ctx.Value(peerConnKey{}).(*peerConn)
	if !found || conn.entry.limiter.maxCallBytes == 0 {
		return func() {}, nil
	}
	limiter, tenant := conn.entry.limiter, conn.entry.tenant.Load()
	limit := limiter.maxCallBytes
	if idleTime > 0 {
		limit /= 2
	}
	totalBytes, tenantBytes := limiter.pollBytes.Add(callOverheadBytes), tenant.pollBytes.Add(callOverheadBytes)
	limiter.addBytes(conn, -callOverheadBytes)
	releasePoll = func() {
		limiter.pollBytes.Add(-callOverheadBytes)
		tenant.pollBytes.Add(-callOverheadBytes)
		limiter.addBytes(conn, callOverheadBytes)
	}
	if IsWithinShare(tenantBytes, limit-totalBytes) {
		return releasePoll, nil
	}
	releasePoll()
	const format = "the caller has its share of the server's %d bytes for long polls"
	if idleTime > 0 {
		return nil, apierror.FromDetail(apierror.NewOverloadDetail(pomonav1.Resource_RESOURCE_MEMORY, idleTime, format, limit))
	}
	return nil, limiter.refuseCall(conn, method, pomonav1.Resource_RESOURCE_MEMORY, format, limit)
}
