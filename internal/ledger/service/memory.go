package service

import (
	"context"
	"io"
	"net/http"
	"path"
	"sync"
	"sync/atomic"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/ledger/admission"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// Limits on the message bytes of the calls in progress. Aggregators and trustees
// have their own, so that no other role can crowd out the rounds. So have the calls
// that commit, release, withdraw or report the status.
const (
	roundMemoryBytes     = 1 << 30
	finishingMemoryBytes = 256 << 20
	otherMemoryBytes     = 512 << 20
	// callOverheadBytes stands for a call's stacks and small messages.
	callOverheadBytes = 32 << 10
	// budgetListBytes bounds an answer to ListBudgets.
	budgetListBytes = 4 << 20
)

// memoryLimiter refuses a call, before reading it, while the calls in progress
// hold too many bytes. Refusing instead of queueing bounds the waiting calls too.
//
// A ledger node uses it instead of transport.ServerOptions.MaxCallBytes, which has one limit and counts only requests.
// This one gives tenants the same shares of three limits, counts large responses, and exempts lease renewals.
//
// It is safe for concurrent use, and has no lock. A call adds its bytes to a pool first, and subtracts them again if
// its tenant exceeds its share, so the accounts of a pool never hold more than limitBytes together.
type memoryLimiter struct {
	next                                http.Handler
	admission                           *admission.Controller
	roundPool, finishingPool, otherPool memoryPool
}

type memoryPool struct {
	limitBytes int64
	usedBytes  atomic.Int64
	// usedBytesByTenant maps the name of each tenant that has called to its *atomic.Int64.
	usedBytesByTenant sync.Map
}

func (pool *memoryPool) openAccount(tenant string) *memoryAccount {
	tenantBytes, found := pool.usedBytesByTenant.Load(tenant)
	if !found {
		tenantBytes, _ = pool.usedBytesByTenant.LoadOrStore(tenant, new(atomic.Int64))
	}
	return &memoryAccount{pool: pool, tenantBytes: tenantBytes.(*atomic.Int64)}
}

// memoryAccount is one call's share of a pool.
type memoryAccount struct {
	pool        *memoryPool
	tenantBytes *atomic.Int64
	isRefused   atomic.Bool
	usedBytes   atomic.Int64
}

type memoryAccountKey struct{}

func newMemoryLimiter(
	next http.Handler, controller *admission.Controller, roundLimitBytes, finishingLimitBytes, otherLimitBytes int64,
) *memoryLimiter {
	return &memoryLimiter{
		next: next, admission: controller,
		roundPool: memoryPool{limitBytes: roundLimitBytes}, finishingPool: memoryPool{limitBytes: finishingLimitBytes},
		otherPool: memoryPool{limitBytes: otherLimitBytes},
	}
}

func (limiter *memoryLimiter) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// Refusing a renewal would turn an overload into a takeover of every study.
	if request.URL.Path == pomonav1connect.LedgerServiceRenewLeaseProcedure && request.ContentLength >= 0 &&
		request.ContentLength < callOverheadBytes {
		limiter.next.ServeHTTP(writer, request)
		return
	}
	method := path.Base(request.URL.Path)
	account := limiter.openAccount(request.Context(), method)
	defer func() {
		account.addBytes(-account.usedBytes.Load())
		if account.isRefused.Load() {
			limiter.admission.RecordRefusal(method, getTenant(request.Context()), pomonav1.Resource_RESOURCE_MEMORY)
		}
	}()
	if err := account.acquireBytes(callOverheadBytes + max(request.ContentLength, 0)); err != nil {
		transport.WriteError(writer, request, err)
		return
	}
	request = request.WithContext(context.WithValue(request.Context(), memoryAccountKey{}, account))
	if request.ContentLength < 0 {
		request.Body = accountedBody{request.Body, account}
	}
	limiter.next.ServeHTTP(writer, request)
}

// openAccount gives each aggregator and trustee a share of its own, so that a paused one blocks no other.
func (limiter *memoryLimiter) openAccount(ctx context.Context, method string) *memoryAccount {
	if hasRole(ctx, aggregator, trustee) {
		return limiter.roundPool.openAccount(transport.GetPrincipal(ctx).String())
	}
	if class := findMethodClass(ctx, method); class.isExempt || class.priority == admission.PriorityFinishing {
		return limiter.finishingPool.openAccount(getTenant(ctx))
	}
	return limiter.otherPool.openAccount(getTenant(ctx))
}

func (account *memoryAccount) addBytes(byteCount int64) (poolBytes, tenantBytes int64) {
	account.usedBytes.Add(byteCount)
	return account.pool.usedBytes.Add(byteCount), account.tenantBytes.Add(byteCount)
}

func (account *memoryAccount) acquireBytes(byteCount int64) error {
	poolBytes, tenantBytes := account.addBytes(byteCount)
	if limitBytes := account.pool.limitBytes; !transport.IsWithinShare(tenantBytes, limitBytes-poolBytes) {
		account.addBytes(-byteCount)
		account.isRefused.Store(true)
		return apierror.FromDetail(apierror.NewOverloadDetail(pomonav1.Resource_RESOURCE_MEMORY, admission.RetryDelay,
			"the caller's calls in progress would hold %d bytes, which exceeds its share of the node's %d", tenantBytes, limitBytes))
	}
	return nil
}

// acquireResponseBytes accounts for a large response until the call ends.
func acquireResponseBytes(ctx context.Context, byteCount int) error {
	return ctx.Value(memoryAccountKey{}).(*memoryAccount).acquireBytes(int64(byteCount))
}

// accountedBody accounts for a body of unknown length as it is read.
type accountedBody struct {
	io.ReadCloser
	account *memoryAccount
}

func (body accountedBody) Read(buffer []byte) (int, error) {
	byteCount, err := body.ReadCloser.Read(buffer)
	if overloaded := body.account.acquireBytes(int64(byteCount)); overloaded != nil {
		return 0, overloaded
	}
	return byteCount, err
}
