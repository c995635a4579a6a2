// Package client is the Go library of Pomona. A [Ledger] manages policies, patients, budgets and
// studies, and an [Agent] is one of a hospital's training clients. Both are created from a [Config],
// whose certificate decides what they may do. docs/reference/go-library.md is the guide.
package client

import (
	"context"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// Ledger has every call of the ledger's API, and adds those that take several requests. It is safe
// for concurrent use.
//
// Each call goes to the best node, and is retried on the others until its context ends, or for 30 s
// if that has no deadline. Do not modify a request after the call.
type Ledger struct {
	pomonav1connect.LedgerServiceClient

	tokenAccount     *tokenAccount
	closeConnections func()
}

// NewLedger returns a client of the ledger. It makes no connection yet. Until Close, it asks for a
// new manifest every two seconds, unless an Agent of the same Deployment and hospital does.
func NewLedger(config Config) (*Ledger, error) {
	local, err := config.parseIdentity()
	if err != nil {
		return nil, err
	}
	dialer := transport.NewDialer(local, config.Proxy)
	service := ledgerclient.New(dialer, config.LedgerAddresses)
	ctx, stopFollowing := context.WithCancel(context.Background())
	hasAgent := func(uint64) bool { return config.Deployment.shared.HasAgent(local.GetPrincipal().Hospital) }
	go config.followIdentity(ctx, local, dialer, hasAgent)
	// This error also fails NewAgent, so there is then no account in which to record tokens.
	accountDirectory, _ := config.getAccountDirectory(local.GetPrincipal().Role)
	tokenAccount := newTokenAccount(accountDirectory, config.AccountDirectory == "", local)
	return &Ledger{service, tokenAccount, func() {
		tokenAccount.closeAccount()
		stopFollowing()
		config.storeManifest()
		service.Close()
	}}, nil
}

// Close stops following the manifest, and closes the connections that no call is using.
func (ledger *Ledger) Close() { ledger.closeConnections() }

// GetErrorReason returns why the service refused a call of a Ledger or an Agent. It is
// ERROR_REASON_UNSPECIFIED for nil, and for an error that did not come from the service.
func GetErrorReason(err error) pomonav1.ErrorReason { return apierror.GetReason(err) }

// IsRetryable reports whether the same call may succeed later, because the service was
// unreachable, too slow or overloaded. The call may have taken effect, and is safe to repeat.
func IsRetryable(err error) bool { return apierror.IsRetryable(err) }
