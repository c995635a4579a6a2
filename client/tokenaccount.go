package client

import (
	"context"
	"os"

	"golang.org/x/sync/semaphore"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/training/account"
)

// tokenAccount is a Ledger's handle on its agent's account, which it opens on first use.
type tokenAccount struct {
	// path is empty if the caller keeps no account.
	path string
	// isDefault means that Config.AccountDirectory is empty, so the program may have no agent.
	isDefault bool

	lock    *semaphore.Weighted // guards account
	account *account.Account
}

func newTokenAccount(directory string, isDefault bool, local *identity.Identity) *tokenAccount {
	principal := local.GetPrincipal()
	if directory == "" || principal.Hospital == "" {
		return &tokenAccount{lock: semaphore.NewWeighted(1)}
	}
	path := account.BuildPath(directory, local.GetManifest().DeploymentID, principal.Hospital)
	return &tokenAccount{path: path, isDefault: isDefault, lock: semaphore.NewWeighted(1)}
}

func (handle *tokenAccount) recordTokens(ctx context.Context, tokens []Token, indexes []PatientIndex) error {
	if handle.path == "" {
		return nil
	}
	if err := handle.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer handle.lock.Release(1)
	if handle.account == nil {
		opened, err := account.OpenContext(ctx, account.Options{Path: handle.path})
		if err != nil {
			if _, statErr := os.Stat(handle.path); handle.isDefault && statErr != nil && ctx.Err() == nil {
				// The account cannot be created, so no agent has it.
				return nil
			}
			return err
		}
		handle.account = opened
	}
	return handle.account.RecordTokens(ctx, tokens, indexes)
}

func (handle *tokenAccount) closeAccount() {
	_ = handle.lock.Acquire(context.Background(), 1)
	defer handle.lock.Release(1)
	if handle.account != nil {
		handle.account.Close()
	}
}
