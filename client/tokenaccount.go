package client

import (
	"sync"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/training/account"
)

// tokenAccount is a Ledger's handle on its agent's account, which it opens on first use.
type tokenAccount struct {
	// path is empty if the caller keeps no account.
	path string

	mutex   sync.Mutex // guards account
	account *account.Account
}

func newTokenAccount(directory string, local *identity.Identity) *tokenAccount {
	principal := local.GetPrincipal()
	if directory == "" || principal.Hospital == "" {
		return &tokenAccount{}
	}
	return &tokenAccount{path: account.BuildPath(directory, local.GetManifest().DeploymentID, principal.Hospital)}
}

func (handle *tokenAccount) recordTokens(tokens []Token, indexes []PatientIndex) error {
	if handle.path == "" {
		return nil
	}
	handle.mutex.Lock()
	defer handle.mutex.Unlock()
	if handle.account == nil {
		opened, err := account.Open(account.Options{Path: handle.path})
		if err != nil {
			return err
		}
		handle.account = opened
	}
	return handle.account.RecordTokens(tokens, indexes)
}

func (handle *tokenAccount) closeAccount() {
	handle.mutex.Lock()
	defer handle.mutex.Unlock()
	if handle.account != nil {
		handle.account.Close()
	}
}
