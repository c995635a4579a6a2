package ledger_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// restoreSoleNode replaces the node's data directory by a restore of its archive, and returns the restore's ID.
func (f *fixture) restoreSoleNode(configPath string) string {
	runRestore := func(step string) []byte {
		command := exec.CommandContext(f.ctx, clustertest.BuildBinary(f.t), "restore", step, "--json", "--config", configPath)
		command.Stderr = f.t.Output()
		return testutil.Must(command.Output())
	}
	f.StopNodes(1)
	testutil.RequireNoError(f.t, os.RemoveAll(f.Configs[0].Server.DataDirectory))
	var report struct {
		RestoreID string `json:"restore_id"`
	}
	testutil.RequireNoError(f.t, json.Unmarshal(runRestore("prepare"), &report))
	runRestore("apply")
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
	// Two hospitals share one value, and a third does so later.
	declare(f.hospital, f.tokens[firstPosition+4], 20, true)
	declare(otherHospital, f.tokens[firstPosition+4], 20, true)
	declare(f.hospital, f.tokens[firstPosition+5], 21, true)
	declare(f.NewClient("hospital/hospital-2/admin"), f.tokens[104], 20, true)
	f.chargeTokens(fmt.Sprint("shared-", firstPosition), 1, tokens[0], tokens[1])
	f.mergeTokens(tokens[0], tokens[1])
	declare(f.hospital, tokens[1], 50, false)
	f.mergeTokens(tokens[2], tokens[3])
	testutil.Must(f.hospital.WithdrawConsent(f.ctx, &pomonav1.WithdrawConsentRequest{Token: tokens[3][:]}))
}
