package service

import (
	"context"
	"io"
	"net/http"
	"path"
	"sync/atomic"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/ledger/admission"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// Limits on the message bytes of the calls in progress. Aggregators and trustees
// have their own, so that no other role can crowd out the rounds.
const (
	roundMemoryBytes = 1 << 30
	otherMemoryBytes = 512 << 20
	// callOverheadBytes stands for a call's stacks and small messages.
	callOverheadBytes = 32 << 10
	// budgetListBytes bounds an answer to ListBudgets.
	budgetListBytes = 4 << 20
)

// memoryLimiter refuses a call, before reading it, while the calls in progress
// hold too many bytes. Refusing instead of queueing bounds the waiting calls too.
//
// A ledger node uses it instead of transport.ServerOptions.MaxCallBytes, which shares one limit among tenants and
// counts only requests. This one has a separate limit for rounds, counts large responses, and exempts lease renewals.
//
// It is safe for concurrent use, and has no lock. A call adds its bytes to a pool first, and subtracts them again if
// the sum exceeds the limit, so the accounts of a pool never hold more than limitBytes together.
type memoryLimiter struct {
	next                 http.Handler
	admission            *admission.Controller
	roundPool, otherPool memoryPool
}

type memoryPool struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// memoryAccount is one call's share of a pool.
type memoryAccount struct {
	pool      *memoryPool
	isRefused atomic.Bool
	usedBytes atomic.Int64
}

type memoryAccountKey struct{}

func newMemoryLimiter(
	next http.Handler, controller *admission.Controller, roundLimitBytes, otherLimitBytes int64,
) *memoryLimiter {
	return &memoryLimiter{
		next: next, admission: controller,
		roundPool: memoryPool{limitBytes: roundLimitBytes}, otherPool: memoryPool{limitBytes: otherLimitBytes},
	}
}

func (limiter *memoryLimiter) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// Refusing a renewal would turn an overload into a takeover of every study.
	if request.URL.Path == pomonav1connect.LedgerServiceRenewLeaseProcedure && request.ContentLength >= 0 &&
		request.ContentLength < callOverheadBytes {
		limiter.next.ServeHTTP(writer, request)
		return
	}
	account := &memoryAccount{pool: &limiter.otherPool}
	if hasRole(request.Context(), aggregator, trustee) {
		account.pool = &limiter.roundPool
	}
	defer func() {
		account.pool.usedBytes.Add(-account.usedBytes.Load())
		if account.isRefused.Load() {
			method, tenant := path.Base(request.URL.Path), getTenant(request.Context())
			limiter.admission.RecordRefusal(method, tenant, pomonav1.Resource_RESOURCE_MEMORY)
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

func (account *memoryAccount) acquireBytes(byteCount int64) error {
	pool := account.pool
	if usedBytes := pool.usedBytes.Add(byteCount); usedBytes > pool.limitBytes {
		pool.usedBytes.Add(-byteCount)
		return apierror.FromDetail(apierror.NewOverloadDetail(pomonav1.Resource_RESOURCE_MEMORY, admission.RetryDelay,
			"the node's calls in progress would hold %d bytes, expected at most %d", usedBytes, pool.limitBytes))
	}
	account.usedBytes.Add(byteCount)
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
