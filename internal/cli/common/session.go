package common

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/rotation"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// Session is a user's connection to the ledger, for the duration of one command.
type Session struct {
	*client.Ledger
	Principal       identity.Principal
	Manifest        *identity.Manifest
	LedgerAddresses []string
}

// ManifestFetchTimeout is short, because the command's own call reports an unreachable ledger. A test raises it.
var ManifestFetchTimeout = 2 * time.Second

// OpenSession also brings the pinned manifest up to date.
func (app *Application) OpenSession(ctx context.Context) (*Session, error) {
	loaded, err := app.LoadConfig()
	if err != nil {
		return nil, err
	}
	clientConfig, err := client.LoadConfig(loaded.Path)
	if err != nil {
		return nil, err
	}
	ledger, err := client.NewLedger(clientConfig)
	if err != nil {
		return nil, err
	}
	updateManifest(ctx, loaded, ledger)
	return &Session{ledger, loaded.Identity.GetPrincipal(), loaded.Identity.GetManifest(), clientConfig.LedgerAddresses}, nil
}

// updateManifest adopts the ledger's manifest, if the ledger answers within manifestFetchTimeout.
func updateManifest(ctx context.Context, loaded *config.Config, ledger rotation.Ledger) {
	ctx, cancel := context.WithTimeout(ctx, ManifestFetchTimeout)
	defer cancel()
	err := rotation.NewFollower(loaded, nil).FetchManifest(ctx, ledger)
	if err != nil && !errors.Is(err, rotation.ErrUnreachable) {
		slog.Warn("cannot adopt the ledger's manifest", "error", err)
	}
}

// RunWithSession adapts a command that calls the ledger to cobra's RunE.
func (app *Application) RunWithSession(
	run func(ctx context.Context, session *Session, arguments []string) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		session, err := app.OpenSession(command.Context())
		if err != nil {
			return err
		}
		defer session.Close()
		return run(command.Context(), session, arguments)
	}
}

func (session *Session) FetchPolicies(ctx context.Context) ([]*pomonav1.Policy, error) {
	response, err := session.ListPolicies(ctx, &pomonav1.ListPoliciesRequest{})
	for _, policy := range response.GetPolicies() {
		// A ledger that reports no ceiling predates them, and enforces none.
		if policy.MaxAllowanceShare == 0 {
			policy.MaxAllowanceShare = 1
		}
	}
	return response.GetPolicies(), err
}

// FindPolicy returns the policy that --policy names.
func (session *Session) FindPolicy(ctx context.Context, name string) (*pomonav1.Policy, error) {
	policies, err := session.FetchPolicies(ctx)
	if err != nil {
		return nil, err
	}
	names := make([]string, len(policies))
	for index, policy := range policies {
		if names[index] = policy.GetName(); names[index] == name {
			return policy, nil
		}
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("--policy is %q, but no policy exists: the operator runs 'pomona policy create' first", name)
	}
	return nil, fmt.Errorf("--policy is %q, expected one of: %s", name, strings.Join(names, ", "))
}
