package ledger_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// restoreSoleNode replaces the node's data directory by a restore of its backup, and returns the restore's ID.
func (f *fixture) restoreSoleNode(configPath string) string {
	repository, key := f.t.TempDir(), filepath.Join(f.t.TempDir(), "backup.key")
	runCommand := func(arguments ...string) []byte {
		command := exec.CommandContext(f.ctx, clustertest.BuildBinary(f.t), arguments...)
		command.Stderr = f.t.Output()
		return testutil.Must(command.Output())
	}
	runCommand("backup", "keygen", key)
	runCommand("backup", "create", "--config", configPath, "--repository", repository, "--key", key)
	f.StopNodes(1)
	var report struct {
		RestoreID string `json:"restore_id"`
	}
	parties := []string{"_operator"}
	for _, hospital := range f.Configs[0].Identity.GetManifest().Hospitals {
		parties = append(parties, hospital.Name)
	}
	testutil.RequireNoError(f.t, json.Unmarshal(runCommand("restore", "prepare", "--json",
		"--config", filepath.Join(filepath.Dir(configPath), "admin.toml"), "--repository", repository, "--key", key,
		"--no-receipts-from", strings.Join(parties, ","), "--unrecorded-share", "0.01", "--unrecorded-patients", "0"), &report))
	text := strings.Replace(string(testutil.Must(os.ReadFile(configPath))), "[ledger]\n", fmt.Sprintf("[ledger]\nrestore_id = %q\n", report.RestoreID), 1)
	testutil.RequireNoError(f.t, os.WriteFile(configPath, []byte(text), 0o600))
	testutil.RequireNoError(f.t, os.RemoveAll(f.Configs[0].Server.DataDirectory))
	runCommand("restore", "apply", "--config", configPath, "--repository", repository, "--key", key)
	f.Configs[0] = testutil.Must(config.Load(configPath))
	f.StartNodes(1)
	f.WaitForLeaders()
	return report.RestoreID
}

// recordPersonHistory declares prior spend, merges and withdraws, for the four patients from firstPosition.
func (f *fixture) recordPersonHistory(firstPosition int) {
	tokens, otherHospital := f.tokens[firstPosition:][:4], f.NewClient("hospital/hospital-1/admin")
	declare := func(client *ledgerclient.Client, token patient.Token, units uint64, isShared bool) {
		testutil.Must(client.EnrollPatients(f.ctx, &pomonav1.EnrollPatientsRequest{
			Policy: "standard", Tokens: token[:], PriorSpendUnits: []uint64{units}, SharesPriorSpend: &isShared,
		}))
	}
	declare(f.hospital, tokens[0], 100, false)
	declare(otherHospital, tokens[0], 100, false)
	declare(otherHospital, tokens[1], 30, true)
	declare(f.hospital, tokens[2], capacityUnits, false)
	declare(otherHospital, tokens[2], 9, false)
	f.chargeTokens(fmt.Sprint("shared-", firstPosition), 1, tokens[0], tokens[1])
	f.mergeTokens(tokens[0], tokens[1])
	declare(f.hospital, tokens[1], 50, false)
	f.mergeTokens(tokens[2], tokens[3])
	testutil.Must(f.hospital.WithdrawConsent(f.ctx, &pomonav1.WithdrawConsentRequest{Token: tokens[3][:]}))
}
