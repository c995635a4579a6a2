package account_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestAgentKeepsAnAccountByDefault(t *testing.T) {
	consortium := startConsortium(t)
	added := consortium.addHospital(t, "hospital-0", 1, "large")
	t.Setenv("XDG_CONFIG_HOME", "")
	homeDirectory := t.TempDir()
	t.Setenv("HOME", homeDirectory)
	directory := filepath.Join(testutil.Must(os.UserConfigDir()), "pomona", "account")
	listAccounts := func() []string { return testutil.Must(filepath.Glob(filepath.Join(directory, "*.account"))) }
	tokens := []client.Token{sha256.Sum256(fmt.Append(nil, added.name, "large", 0))}

	config := added.config
	config.AccountDirectory, config.DiscardAccount = "", true
	testutil.Must(client.NewAgent(config)).Close()
	testutil.Must(openLedger(t, config).ResolveTokens(t.Context(), tokens))
	testutil.Must(openLedger(t, testutil.Must(client.LoadConfig(consortium.GetConfigPath(added.name)))).ResolveTokens(t.Context(), tokens))
	if paths := listAccounts(); len(paths) != 0 {
		t.Fatalf("accounts are %q, expected none with DiscardAccount or the role hospital", paths)
	}

	config.DiscardAccount = false
	testutil.Must(client.NewAgent(config)).Close()
	paths := listAccounts()
	if len(paths) != 1 {
		t.Fatalf("accounts are %q, expected one in %s", paths, directory)
	}
	emptyLength := len(testutil.Must(os.ReadFile(paths[0])))
	testutil.Must(openLedger(t, config).ResolveTokens(t.Context(), tokens))
	if len(testutil.Must(os.ReadFile(paths[0]))) <= emptyLength {
		t.Error("ResolveTokens did not record the token in the default account")
	}

	// No directory can be created below a file, even by root.
	t.Setenv("HOME", paths[0])
	testutil.Must(openLedger(t, config).ResolveTokens(t.Context(), tokens))
	if _, err := client.NewAgent(config); err == nil || !strings.Contains(err.Error(), "Config.AccountDirectory") {
		t.Errorf("error with an unwritable HOME is %v, expected one that names Config.AccountDirectory", err)
	}

	explicitConfig := config
	explicitConfig.AccountDirectory = filepath.Join(paths[0], "account")
	if _, err := openLedger(t, explicitConfig).ResolveTokens(t.Context(), tokens); !errors.Is(err, syscall.ENOTDIR) {
		t.Errorf("error with an unwritable Config.AccountDirectory is %v, expected ENOTDIR", err)
	}

	// A default account that exists may belong to an agent, so a failure to open it is an error.
	t.Setenv("HOME", homeDirectory)
	if err := errors.Join(os.Remove(paths[0]), os.Mkdir(paths[0], 0o700)); err != nil {
		t.Fatal(err)
	}
	if _, err := openLedger(t, config).ResolveTokens(t.Context(), tokens); !errors.Is(err, syscall.EISDIR) {
		t.Errorf("error with an unreadable default account is %v, expected EISDIR", err)
	}

	t.Setenv("HOME", "")
	if _, err := client.NewAgent(config); err == nil || !strings.Contains(err.Error(), "Config.AccountDirectory") {
		t.Errorf("error without HOME is %v, expected one that names Config.AccountDirectory", err)
	}
}
