package provision

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var extendedText = strings.Replace(sampleText, "{01..03}", "{00..03}", 1)

func readKeyFiles(t *testing.T, directory string) map[string]string {
	t.Helper()
	contentsByPath := map[string]string{}
	if err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if filepath.Base(filepath.Dir(path)) == KeyDirectoryName {
			contentsByPath[path] = string(testutil.Must(os.ReadFile(path)))
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return contentsByPath
}

func TestRepeatedInitKeepsKeysAndCertificates(t *testing.T) {
	directory := t.TempDir()
	testutil.Must(initFromText(directory, sampleText))
	movedKeyPath := filepath.Join(directory, KeyDirectoryName, "auditor.key")
	if err := os.Remove(movedKeyPath); err != nil {
		t.Fatal(err)
	}
	before := readKeyFiles(t, directory)
	testutil.Must(initFromText(directory, extendedText))
	after := readKeyFiles(t, directory)
	for path, content := range before {
		if after[path] != content {
			t.Errorf("%s has changed", path)
		}
	}
	if _, found := after[movedKeyPath]; found || len(after) != len(before)+5 {
		t.Errorf("%d key files were added, expected the 5 of the new ledger node and aggregator", len(after)-len(before))
	}
}

func TestRepeatedInitKeepsEditedSettings(t *testing.T) {
	directory := t.TempDir()
	testutil.Must(initFromText(directory, sampleText))
	editConfig := func(name, old, replacement string) string {
		path := GetConfigPath(directory, name)
		text := strings.Replace(string(testutil.Must(os.ReadFile(path))), old, replacement, 1)
		if err := os.WriteFile(path, []byte(text), privateFileMode); err != nil {
			t.Fatal(err)
		}
		return path
	}
	const addition = "# Replicated.\nreceipt_directory = '/receipts'\n"
	adminPath := editConfig("admin", initHeader, addition)
	auditorPath := editConfig("auditor", "ledger-01.north.example", "gateway.example")
	testutil.Must(initFromText(directory, strings.Replace(extendedText, `"relay-2"`, `"relay-3"`, 1)))

	if admin := testutil.Must(config.Load(adminPath)); len(admin.LedgerAddresses) != 10 ||
		!strings.HasPrefix(string(testutil.Must(os.ReadFile(adminPath))), addition) {
		t.Errorf("admin.toml has %+v, expected 10 ledger addresses, and the added setting and comment", admin.File)
	}
	if addresses := testutil.Must(config.Load(auditorPath)).LedgerAddresses; !slices.Contains(addresses, "gateway.example:7400") {
		t.Errorf("auditor.toml has the ledger addresses %q, expected the edited ones", addresses)
	}
	for name, expectedCount := range map[string]int{"agent-2": 0, "agent-3": 1} {
		if addresses := testutil.Must(config.Load(GetConfigPath(directory, name))).RelayAddresses; len(addresses) != expectedCount {
			t.Errorf("%s has the relays %q, expected %d", name, addresses, expectedCount)
		}
	}
}

func TestRepeatedInitPinsTheNewerManifestOnEveryMachine(t *testing.T) {
	directory := t.TempDir()
	testutil.Must(initFromText(directory, sampleText))
	deployment := testutil.Must(LoadDeployment(directory))
	testutil.Must(config.PinManifest(filepath.Join(directory, ManifestFileName),
		identitytest.SignSuccessor(t, deployment, func(draft *identity.Draft) {
			draft.Hospitals = append(draft.Hospitals, *testutil.Must(identity.NewAuthority(draft.DeploymentID, "lake")).ToEntry().Hospital)
		})))
	for name, loaded := range loadConfigs(directory, testutil.Must(initFromText(directory, sampleText))) {
		if sequence := loaded.Identity.GetManifest().Sequence; sequence != 2 {
			t.Errorf("%s has manifest %d, expected 2", name, sequence)
		}
	}
}

func TestRepeatedInitCreatesNoSecondKeyForMovedFiles(t *testing.T) {
	directory := t.TempDir()
	inventory := testutil.Must(initFromText(directory, sampleText))
	for _, path := range []string{
		filepath.Join(directory, KeyDirectoryName, "auditor.key"), filepath.Join(directory, KeyDirectoryName, "auditor.crt"),
		GetMachineDirectory(directory, inventory.ListServers(identity.RoleAggregator)[0].Host),
	} {
		testutil.RequireNoError(t, os.Rename(path, filepath.Join(t.TempDir(), "moved")))
	}
	before := readKeyFiles(t, directory)
	testutil.Must(initFromText(directory, sampleText))
	for path := range readKeyFiles(t, directory) {
		if _, found := before[path]; !found {
			t.Errorf("%s was created again", path)
		}
	}
}

func TestRepeatedInitGivesANewNodeTheRestoreID(t *testing.T) {
	directory := t.TempDir()
	getNodePath := func(node Server) string { return GetConfigPath(GetMachineDirectory(directory, node.Host), node.Name) }
	members := testutil.Must(initFromText(directory, sampleText)).ListServers(identity.RoleLedger)
	for index, restoreID := range []string{"second", "first"} {
		path := getNodePath(members[index])
		text := strings.Replace(string(testutil.Must(os.ReadFile(path))), "[ledger]\n", "[ledger]\nrestore_id = '"+restoreID+"'\n", 1)
		testutil.RequireNoError(t, os.WriteFile(path, []byte(text), privateFileMode))
	}
	nodes := testutil.Must(initFromText(directory, extendedText)).ListServers(identity.RoleLedger)
	added := nodes[slices.IndexFunc(nodes, func(node Server) bool { return node.IsStandby })]
	if restoreID := testutil.Must(config.Load(getNodePath(added))).Ledger.RestoreID; restoreID != "second" {
		t.Errorf("the new node has restore_id %q, expected the newest, which is second", restoreID)
	}
}

func TestRepeatedInitReportsCertificatesOfAReplacedAuthority(t *testing.T) {
	directory := t.TempDir()
	testutil.Must(initFromText(directory, sampleText))
	deployment := testutil.Must(LoadDeployment(directory))
	authority := testutil.Must(identity.NewAuthority(deployment.GetManifest().DeploymentID, ""))
	testutil.RequireNoError(t, deployment.AdoptManifest(
		identitytest.SignSuccessor(t, deployment, func(draft *identity.Draft) { draft.OperatorCA = authority.ToEntry().OperatorCA })))
	deployment.Authorities[""] = authority
	testutil.RequireNoError(t, SaveDeployment(directory, deployment))
	_, err := initFromText(directory, sampleText)
	testutil.RequireErrorText(t, err, "admin.crt")
	testutil.RequireErrorText(t, err, "ledger-1.crt")
	if strings.Contains(err.Error(), "hospital-0.crt") {
		t.Errorf("error is %v, expected no certificate of a hospital", err)
	}
}

func TestRepeatedInitOmitsALaterTrusteeWithoutKeys(t *testing.T) {
	directory := t.TempDir()
	testutil.Must(initFromText(directory, sampleText))
	testutil.Must(config.PinManifest(filepath.Join(directory, ManifestFileName),
		identitytest.SignSuccessor(t, testutil.Must(LoadDeployment(directory)), identitytest.ReplaceTrustee(0, "127.0.0.1:1"))))
	_, err := initFromText(directory, sampleText)
	testutil.RequireNoError(t, err)
}
