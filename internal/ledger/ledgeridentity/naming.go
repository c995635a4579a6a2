package ledgeridentity

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// At most one ledger of a deployment charges patients: the one that the manifest names. The nodes enforce that themselves,
// so it holds for every caller. A new ledger's ID is random, so no earlier manifest names it, and an outdated manifest
// file cannot make it serve.

const (
	servicePath  = "/" + pomonav1connect.LedgerServiceName + "/"
	namingAdvice = "run 'pomona manifest draft --name-ledger --out draft.json', have the trustees sign the draft, and publish it"
)

var errNoPlacement = errors.New("it has not learned from its peers which ledger it belongs to")

// CheckManifest returns nil if the ledger of placement may serve under manifest.
func CheckManifest(placement *statev1.Placement, manifest *identity.Manifest) error {
	switch ledgerID, namedID := identity.LedgerID(placement.LedgerId), manifest.GetLedgerID(); {
	case placement.Version == 0:
		return errNoPlacement
	case namedID != 0 && namedID != ledgerID:
		return fmt.Errorf("this is ledger %s, but manifest %d names ledger %s, which has the patients' charges. "+
			"Use that ledger's nodes or, if it is lost, restore it", ledgerID, manifest.Sequence, namedID)
	case namedID == 0 && placement.RequiresNaming:
		return fmt.Errorf("ledger %s is new, and manifest %d does not name it. If the consortium has never had another ledger, %s",
			ledgerID, manifest.Sequence, namingAdvice)
	}
	return nil
}

// DescribeLedger returns the ledger's part of the status.
func DescribeLedger(placement *statev1.Placement, manifest *identity.Manifest, restoreID string) *pomonav1.LedgerIdentity {
	description := &pomonav1.LedgerIdentity{Id: placement.LedgerId}
	ledgerID := identity.LedgerID(placement.LedgerId)
	switch err := CheckManifest(placement, manifest); {
	case IsRehearsal(restoreID):
		description.IsRehearsal, description.Warning = true, "This ledger is the rehearsal of a restore: "+rehearsalLimits+"."
	case errors.Is(err, errNoPlacement):
		description.Refusal = "the node that answered serves nobody: " + err.Error()
	case err != nil:
		description.Refusal = "the ledger serves nobody: " + err.Error()
	case manifest.GetLedgerID() == 0 && ledgerID != 0:
		description.Warning = fmt.Sprintf("The manifest does not name this ledger, %s: %s.", ledgerID, namingAdvice)
	}
	return description
}

// checkCall returns an error unless the node may answer request.
func (guard *Guard) checkCall(request *http.Request, responseHeader http.Header) error {
	if !strings.HasPrefix(request.URL.Path, servicePath) {
		// Peers work together before the manifest names their ledger, because its publication needs the catalog.
		return guard.placements.CheckLedgerHeader(request.Header)
	}
	if IsRehearsal(guard.configuration.Ledger.RestoreID) {
		return checkRehearsalCall(request, responseHeader)
	}
	// The header has the ledger that the caller's manifest names, which may be later than the node's.
	callerErr := guard.placements.CheckLedgerHeader(request.Header)
	err := cmp.Or(CheckManifest(guard.placements.GetPlacement(), guard.configuration.Identity.GetManifest()), callerErr)
	if err == nil {
		return nil
	}
	switch request.URL.Path {
	case pomonav1connect.LedgerServiceGetManifestProcedure:
		// The caller may need a later manifest. The mark keeps a server from taking this ledger's for the one in force.
		ledgerclient.MarkIsolated(responseHeader, ledgerclient.IsolatedFromAllGroups)
		return nil
	case pomonav1connect.LedgerServicePublishManifestProcedure:
		// The handler accepts only a manifest that passes CheckManifest.
		if !errors.Is(err, errNoPlacement) {
			return nil
		}
	case pomonav1connect.LedgerServiceGetStatusProcedure, pomonav1connect.LedgerServiceExcuseNodeProcedure:
		// The publication needs the catalog, which the operator may have to repair. An earlier release would not show the refusal.
		if callerErr == nil && hasRole(request, identity.RoleOperator) && transport.GetCallerVersion(request.Context()) >= clusterversion.Fourth {
			return nil
		}
	}
	return err
}

func hasRole(request *http.Request, roles ...identity.Role) bool {
	return slices.Contains(roles, transport.GetPrincipal(request.Context()).Role)
}
