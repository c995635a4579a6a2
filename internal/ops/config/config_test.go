package config

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
)

const commonText = `manifest = "manifest.json"
certificate = "ROLE.crt"
private_key = "ROLE.key"
ledger_addresses = ["a:1", "[::1]:2"]
`

var textsByRole = map[string]string{
	"operator": commonText,
	"ledger": commonText + `[server]
listen_address = ":1"
data_directory = "data"
[ledger]
node_id = 1
shard_count = 2
decision_group_count = 1
replica_count = 2
nodes = [{id = 1, address = "a:1", zone = "x"}, {id = 2, address = "b:1"}]
[ledger.placement]
shards = [[1], [2, 1]]
`,
	"aggregator": commonText + `[server]
listen_address = "a:3"
[aggregator.trustee_addresses]
trustee-0 = ["t:1", "t:2"]
trustee-1 = ["t:3"]
trustee-2 = ["t:4"]
trustee-3 = ["t:5"]
`,
	"trustee": commonText + `[server]
listen_address = "0.0.0.0:4"
advertised_address = "t:1"
[trustee]
key_file = "trustee-0.pem"
`,
}

func writeFile(t testing.TB, path string, data []byte) {
	t.Helper()
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
}

// createKeyDirectory writes every file that textsByRole names.
func createKeyDirectory(t testing.TB) string {
	directory, deployment := t.TempDir(), identitytest.NewDeployment(t, identity.DeploymentOptions{})
	writeFile(t, filepath.Join(directory, "manifest.json"), deployment.GetManifest().EncodeJSON())
	for _, principal := range []string{"operator/admin", "ledger/1", "aggregator/a", "trustee/hospital-0/trustee-0"} {
		credential := identitytest.IssueIdentity(t, deployment, principal).GetCredential()
		prefix := filepath.Join(directory, string(credential.GetPrincipal().Role))
		writeFile(t, prefix+".crt", credential.EncodeCertificatePEM())
		writeFile(t, prefix+".key", credential.EncodePrivateKeyPEM())
	}
	for index, keys := range deployment.TrusteeKeys {
		writeFile(t, filepath.Join(directory, fmt.Sprintf("trustee-%d.pem", index)), keys.EncodePEM())
	}
	return directory
}

func loadText(t testing.TB, directory, role, text string) (*Config, error) {
	path := filepath.Join(directory, "pomona.toml")
	writeFile(t, path, []byte(strings.ReplaceAll(text, "ROLE", role)))
	return Load(path)
}

func TestLoadAcceptsEveryRoleAndLineEnding(t *testing.T) {
	directory := createKeyDirectory(t)
	for role, expectedServer := range map[string]*Server{
		"operator":   nil,
		"ledger":     {":1", "a:1", filepath.Join(directory, "data")},
		"aggregator": {"a:3", "a:3", ""},
		"trustee":    {"0.0.0.0:4", "t:1", ""},
	} {
		clean, err := loadText(t, directory, role, textsByRole[role])
		if err != nil {
			t.Fatalf("%s: %v", role, err)
		}
		if difference := cmp.Diff(expectedServer, clean.Server); difference != "" {
			t.Errorf("%s: server differs (-expected +actual):\n%s", role, difference)
		}
		if clean.CheckRole(identity.Role(role)) != nil || clean.CheckRole(identity.RoleRelay) == nil ||
			(clean.TrusteeKeys != nil) != (role == "trustee") {
			t.Errorf("%s: principal is %s and trustee keys are %v", role, clean.Identity.GetPrincipal(), clean.TrusteeKeys)
		}
		encoded, err := clean.EncodeTOML()
		if err != nil {
			t.Fatal(err)
		}
		for _, text := range []string{"\ufeff" + strings.ReplaceAll(textsByRole[role], "\n", "\r\n"), string(encoded)} {
			variant, err := loadText(t, directory, role, text)
			if err != nil {
				t.Fatalf("%s: %v", role, err)
			}
			if difference := cmp.Diff(clean.File, variant.File); difference != "" {
				t.Errorf("%s: variant differs (-expected +actual):\n%s", role, difference)
			}
		}
	}
}

func TestLoadNamesTheInvalidKey(t *testing.T) {
	directory := createKeyDirectory(t)
	for _, testCase := range []struct{ role, oldText, newText, expectedError string }{
		{"operator", "ledger_addresses", "ledger_address", `line 4: unknown key "ledger_address"`},
		{"operator", "ledger_addresses", "format_version = 2\nledger_address", "format_version is 2, expected 1"},
		{"ledger", "shard_count", "shards", `line 10: unknown key "ledger.shards"`},
		{"ledger", "shard_count = 2", `shard_count = "2"`, "line 10: ledger.shard_count: "},
		{"operator", `"ROLE.key"`, `"ROLE.key`, "line 3: "},
		{"operator", `manifest = "manifest.json"`, "", "manifest is missing"},
		{"operator", "ROLE.crt", "absent.crt", "certificate: open " + filepath.Join(directory, "absent.crt")},
		{"operator", "ROLE.key", "ledger.key", "private key does not match"},
		{"operator", `"a:1", "[::1]:2"`, "", "ledger_addresses is missing or empty"},
		{"operator", "a:1", "https://a:1", `ledger_addresses[0] is "https://a:1", expected HOST:PORT`},
		{"operator", "a:1", "a:65536", `ledger_addresses[0] is "a:65536"`},
		{"operator", "manifest =", "proxy = 'proxy:3128'\nmanifest =", "proxy is not a URL"},
		{"operator", "ROLE", "ledger", "table [server] is missing"},
		{"ledger", "ROLE", "aggregator", "table [ledger] does not apply"},
		{"ledger", `data_directory = "data"`, "", "server.data_directory is missing"},
		{"ledger", "node_id = 1", "node_id = 2", "ledger.node_id is 2, but the certificate is for ledger/1"},
		{"ledger", "{id = 1", "{id = 3", "ledger.node_id 1 is not in ledger.nodes"},
		{"ledger", "{id = 2", "{id = 1", "ledger.nodes[1] (id 1"},
		{"ledger", "shard_count = 2", "shard_count = 257", "ledger.shard_count is 257, expected 1 to 256"},
		{"ledger", "replica_count = 2", "replica_count = 3", "ledger.replica_count is 3, expected 1 to 2"},
		{"ledger", "[[1], [2, 1]]", "[[1]]", "ledger.placement.shards has 1 groups, expected 2"},
		{"ledger", "[[1], [2, 1]]", "[[1], []]", "ledger.placement.shards[1] is empty"},
		{"ledger", "[2, 1]", "[2, 2]", "ledger.placement.shards[1] has node 2 twice"},
		{"ledger", "[2, 1]", "[2, 9]", "has node 9, which is not in ledger.nodes"},
		{"aggregator", "trustee-3", "trustee-9", `trustee "trustee-9", which is not in the manifest`},
		{"aggregator", `trustee-3 = ["t:5"]`, "", "aggregator.trustee_addresses.trustee-3 is missing"},
		{"trustee", `advertised_address = "t:1"`, "", `is "0.0.0.0:4", expected a host that can be dialed`},
		{"trustee", "trustee-0.pem", "trustee-1.pem", `does not match the manifest's keys of trustee "trustee-0"`},
		{"operator", "manifest =", strings.Repeat(" ", maxFileBytes), "larger than the limit of 1048576 bytes"},
	} {
		_, err := loadText(t, directory, testCase.role, strings.ReplaceAll(textsByRole[testCase.role], testCase.oldText, testCase.newText))
		if err == nil || !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("error is %v, expected %q", err, testCase.expectedError)
		}
	}
}

func TestLoadFallsBackToTheEnvironment(t *testing.T) {
	t.Setenv(EnvironmentVariable, "")
	if _, err := Load(""); !errors.Is(err, ErrNoPath) {
		t.Errorf("error is %v, expected ErrNoPath", err)
	}
	t.Setenv(EnvironmentVariable, "absent.toml")
	explicit, err := loadText(t, createKeyDirectory(t), "operator", commonText)
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv(EnvironmentVariable, explicit.Path)
	if loaded, err := Load(""); err != nil || loaded.Path != explicit.Path {
		t.Errorf("Load returned %v, %v; expected the file %s", loaded, err, explicit.Path)
	}
}

func TestDefaultPlacementSpreadsZonesAndLoad(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneCount, nodesPerZone := rapid.IntRange(1, 5).Draw(t, "zoneCount"), rapid.IntRange(1, 4).Draw(t, "nodesPerZone")
		ledger := Ledger{
			NodeID:             1,
			ShardCount:         rapid.IntRange(1, 40).Draw(t, "shardCount"),
			DecisionGroupCount: rapid.IntRange(1, 8).Draw(t, "decisionGroupCount"),
		}
		replicaCounts := map[uint64]int{}
		for index := range zoneCount * nodesPerZone {
			ledger.Nodes = append(ledger.Nodes,
				LedgerNode{uint64(index + 1), fmt.Sprintf("a:%d", index+1), fmt.Sprint(index % zoneCount), false})
			replicaCounts[uint64(index+1)] = 0
		}
		ledger.ReplicaCount = rapid.IntRange(1, min(5, len(ledger.Nodes))).Draw(t, "replicaCount")
		placement := ledger.GetInitialPlacement()
		ledger.Nodes = rapid.Permutation(ledger.Nodes).Draw(t, "nodes")
		if difference := cmp.Diff(placement, ledger.GetInitialPlacement()); difference != "" {
			t.Fatalf("placement depends on the order of the nodes:\n%s", difference)
		}
		ledger.Placement = &placement
		if err := ledger.Validate(); err != nil {
			t.Fatal(err)
		}
		for _, nodeIDs := range slices.Concat(placement.Shards, placement.DecisionGroups, [][]uint64{placement.Catalog}) {
			zones := map[string]bool{}
			for _, nodeID := range nodeIDs {
				node, _ := ledger.FindNode(nodeID)
				zones[node.Zone] = true
				replicaCounts[nodeID]++
			}
			if len(nodeIDs) != ledger.ReplicaCount || len(zones) != min(zoneCount, ledger.ReplicaCount) {
				t.Fatalf("group %v spans %d zones, expected %d replicas in as many of %d zones as possible",
					nodeIDs, len(zones), ledger.ReplicaCount, zoneCount)
			}
		}
		if counts := slices.Collect(maps.Values(replicaCounts)); slices.Max(counts)-slices.Min(counts) > 1 {
			t.Fatalf("replica counts are %v, expected them to differ by at most 1", replicaCounts)
		}
	})
}

func FuzzDecodeTOML(f *testing.F) {
	for _, text := range textsByRole {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var file File
		if DecodeTOML(data, &file) != nil || file.Ledger == nil || file.Ledger.Validate() != nil {
			return
		}
		file.Ledger.Placement = new(file.Ledger.GetInitialPlacement())
		if err := file.Ledger.Validate(); err != nil {
			t.Errorf("a valid table has the invalid placement %v: %v", file.Ledger.Placement, err)
		}
	})
}
