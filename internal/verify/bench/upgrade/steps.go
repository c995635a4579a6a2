package upgrade

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
)

var steps = map[string]func(*stepRun){
	"together":    (*stepRun).upgradeTogether,
	"crash":       (*stepRun).upgradeAfterCrash,
	"hospitals":   (*stepRun).upgradeHospitals,
	"name-ledger": (*stepRun).nameLedger,

	"rolling-ledger":      (*stepRun).rollLedger,
	"rolling-aggregators": (*stepRun).rollAggregators,
	"rolling-back":        (*stepRun).rollLedgerBack,
	"rolling-back-late":   (*stepRun).rollLedgerBackAfterRise,
}

// upgradeTogether stops the operator's servers, and starts them all with the new binary.
func (run *stepRun) upgradeTogether() {
	run.stopProcesses((*localcluster.Process).Stop, run.Aggregators...)
	run.installBinary(run.newBinary, slices.Concat(run.LedgerNodes, run.Aggregators)...)
	run.waitForRounds()
}

// upgradeAfterCrash leaves open attempts and uncommitted log entries to the new release.
func (run *stepRun) upgradeAfterCrash() {
	run.stopProcesses((*localcluster.Process).Kill, slices.Concat(run.LedgerNodes, run.Aggregators)...)
	run.upgradeTogether()
}

func (run *stepRun) upgradeHospitals() {
	run.installBinary(run.newBinary, slices.Concat(run.Trustees, run.Relays)...)
	run.waitForRounds()
}

// nameLedger follows the upgrade of the ledger. Every server must adopt the manifest that names it, whatever its version.
func (run *stepRun) nameLedger() {
	run.runAction(func() error {
		response, err := run.ledger.GetManifest(run.ctx, &pomonav1.GetManifestRequest{})
		if err != nil {
			return err
		}
		draft := run.Deployment.GetManifest().DraftSuccessor(time.Now())
		draft.NameLedger(identity.LedgerID(response.LedgerId))
		for _, keys := range run.Deployment.TrusteeKeys {
			if _, err := draft.AddSignature(keys); err != nil {
				return err
			}
		}
		_, err = run.ledger.PublishManifest(run.ctx, &pomonav1.PublishManifestRequest{Manifest: draft.EncodeJSON()})
		return err
	})
	for _, process := range run.ListProcesses() {
		run.waitUntil(process.Name+" has adopted the manifest", func(context.Context) error {
			content, err := os.ReadFile(process.LogPath)
			if err == nil && !bytes.Contains(content, []byte("manifest adopted")) {
				return errors.New("its log has no such line")
			}
			return err
		})
	}
	run.waitForRounds()
}
