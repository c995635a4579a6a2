package provision

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var sampleText = string(testutil.Must(os.ReadFile("testdata/cluster.toml")))

func initFromText(directory, text string) (*Inventory, error) {
	description, err := ParseDescription([]byte(text))
	if err != nil {
		return nil, err
	}
	description.AllowsTestKeys = true
	return Init(directory, description)
}

func loadConfigs(directory string, inventory *Inventory) map[string]*config.Config {
	configs := map[string]*config.Config{}
	for _, server := range inventory.Servers {
		configs[server.Name] = testutil.Must(config.Load(GetConfigPath(GetMachineDirectory(directory, server.Host), server.Name)))
	}
	return configs
}

func TestInitWritesEachMachineItsOwnValidFiles(t *testing.T) {
	directory := t.TempDir()
	testutil.AddForeignEntries(t, directory)
	inventory := testutil.Must(initFromText(directory, sampleText))
	configs := loadConfigs(directory, inventory)
	if len(configs) != 21 || inventory.ReplicaCount != 5 || inventory.TrusteeCount != 7 {
		t.Errorf("inventory has %d servers and sizes %+v, expected 21, 5 replicas and 7 trustees", len(configs), inventory.Sizes)
	}
	expectedServer := config.Server{
		ListenAddress:     "0.0.0.0:8400",
		AdvertisedAddress: "ledger-07.east.example:8400",
		DataDirectory:     "/var/lib/pomona/ledger-7",
	}
	if server := *configs["ledger-7"].Server; server != expectedServer {
		t.Errorf("ledger-7 has %+v, expected %+v", server, expectedServer)
	}
	if difference := cmp.Diff(
		[]string{"second.hospital2.example:7400"}, configs["aggregator-0"].Aggregator.TrusteeAddresses["trustee-2"][1:],
	); difference != "" {
		t.Errorf("further addresses of trustee-2 differ (-expected +actual):\n%s", difference)
	}
	if host := inventory.ListServers(identity.RoleTrustee)[3]; host.Name != "trustee-3" || host.Host != "trustee.hospital3.example" {
		t.Errorf("the fourth trustee process is %+v, expected trustee-3 at hospital 3", host)
	}
	if addresses := testutil.Must(config.Load(GetConfigPath(directory, "agent-2"))).RelayAddresses; !slices.Equal(
		addresses, []string{configs["relay-2"].Server.AdvertisedAddress},
	) {
		t.Errorf("agent-2 has the relays %q, expected relay-2", addresses)
	}
	keyPaths := testutil.Must(
		filepath.Glob(filepath.Join(GetMachineDirectory(directory, "ledger-04.south.example"), KeyDirectoryName, "*.key")))
	if len(keyPaths) != 2 || filepath.Base(keyPaths[0]) != ArchiveKeyFileName || filepath.Base(keyPaths[1]) != "ledger-4.key" {
		t.Errorf("a ledger machine has the keys %q, expected only the archive's and its own", keyPaths)
	}
	ledger := configs["ledger-1"].Ledger
	placement := ledger.GetInitialPlacement()
	for _, nodeIDs := range slices.Concat(placement.Shards, placement.DecisionGroups, [][]uint64{placement.Catalog}) {
		zoneCounts := map[string]int{}
		for _, nodeID := range nodeIDs {
			node, _ := ledger.FindNode(nodeID)
			if zoneCounts[node.Zone]++; zoneCounts[node.Zone] > 2 {
				t.Errorf("a group has nodes %v, expected at most 2 in zone %q", nodeIDs, node.Zone)
			}
		}
	}
	if zone, found := inventory.FindZoneWithQuorum(); found {
		t.Errorf("zone %q has a quorum, expected none", zone)
	}
	if _, found := testutil.Must(
		initFromText(t.TempDir(), strings.ReplaceAll(sampleText, `"east"`, `" South"`)),
	).FindZoneWithQuorum(); !found {
		t.Error("neither of two zones has a quorum, expected one")
	}
	issued := testutil.Must(testutil.Must(LoadDeployment(directory)).
		IssueIdentity(identity.Principal{Role: identity.RoleClient, Name: "late", Hospital: "hospital-7"}))
	if issued.GetManifest().DeploymentID != testutil.Must(
		config.Load(GetConfigPath(directory, "admin")),
	).Identity.GetManifest().DeploymentID {
		t.Error("a later identity belongs to another deployment")
	}
}

func TestInitExtendsADeployment(t *testing.T) {
	directory := t.TempDir()
	before := loadConfigs(directory, testutil.Must(initFromText(directory, sampleText)))
	oldText := testutil.Must(os.ReadFile(before["ledger-4"].Path))
	inventory := testutil.Must(initFromText(directory, strings.Replace(sampleText, "{01..03}", "{00..02}", 1)))
	after := loadConfigs(directory, inventory)
	if added, _ := after["ledger-10"].Ledger.FindNode(10); !added.IsStandby || added.Address != "ledger-00.north.example:7400" ||
		after["ledger-3"] != nil {
		t.Errorf("node 10 is %+v, expected the new standby, and no node 3", added)
	}
	if !bytes.Equal(oldText, testutil.Must(os.ReadFile(after["ledger-4"].Path))) ||
		after["ledger-10"].Identity.GetManifest().DeploymentID != before["ledger-4"].Identity.GetManifest().DeploymentID {
		t.Error("an existing node's configuration or the deployment has changed")
	}
	if _, err := initFromText(directory, strings.Replace(sampleText, "= 16", "= 32", 1)); err == nil ||
		!strings.Contains(err.Error(), "shard_count is 32, but the deployment was created with 16") {
		t.Errorf("error is %v, expected a refusal of another shard_count", err)
	}
	if _, err := initFromText(filepath.Join(directory, KeyDirectoryName), sampleText); err == nil ||
		!strings.Contains(err.Error(), "expected an empty directory") {
		t.Errorf("error is %v, expected a refusal of a directory with other files", err)
	}
}

func TestInitRefusesInvalidDescriptionsAndWritesNothing(t *testing.T) {
	for _, testCase := range []struct{ old, new, expected string }{
		{"shard_count = 16", "shards = 16", `line 1: unknown key "shards"`},
		{"shard_count = 16", "shard_count = 257", "shard_count is 257"},
		{"shard_count = 16", "replica_count = 11", "9 machines have the role ledger"},
		{"shard_count = 16", "trustee_count = 5", "3f+1"},
		{"hospital_count = 8", "hospital_count = 6", "hospital count is 6"},
		{"{0..6}", "{0..3}", "has no machine"},
		{"{01..03}", "{03..01}", "range from 3 to 1"},
		{"{01..03}", "{1..999999999}", "range from 1 to 999999999"},
		{"second.hospital2.example", "../keys", "is not a host name"},
		{"second.hospital2.example", "second:7400", "a port goes in the key port"},
		{"second.hospital2.example", "Trustee.Hospital2.example", "set another port"},
		{`"trustee-2"`, `"trustee-7"`, "expected trustee-0 to trustee-6"},
		{`, "aggregator"`, "", "no machine has the role aggregator"},
		{`"aggregator"`, `"agregator"`, `table 1: roles has "agregator"`},
		{`zone = "south"`, "", "expected a zone for every ledger node or for none"},
		{`"south"`, `"south pole"`, "table 2: zone"},
		{"8400", "65536", "port is 65536"},
	} {
		directory := t.TempDir()
		_, err := initFromText(directory, strings.Replace(sampleText, testCase.old, testCase.new, 1))
		if entries := testutil.Must(os.ReadDir(directory)); err == nil || !strings.Contains(err.Error(), testCase.expected) ||
			len(entries) > 0 {
			t.Errorf("with %q: error is %v and the directory has %d entries, expected %q and none",
				testCase.new, err, len(entries), testCase.expected)
		}
	}
}

func FuzzDescription(f *testing.F) {
	f.Add([]byte(sampleText))
	f.Fuzz(func(t *testing.T, data []byte) {
		description, err := ParseDescription(data)
		if err != nil {
			return
		}
		inventory, err := newInventory(description, nil)
		if err != nil {
			return
		}
		isUsed := map[string]bool{}
		for _, server := range inventory.Servers {
			if isUsed[server.Name] || !filepath.IsLocal(server.Host) || strings.Contains(server.Host, "/") {
				t.Fatalf("server %+v repeats a name, or its host is not one path element", server)
			}
			isUsed[server.Name] = true
		}
	})
}
