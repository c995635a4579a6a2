package catalog

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

func TestRepeatedPolicyUpdateHasNoEffectAfterManyOthers(t *testing.T) {
	store := statestore.MemoryStore{}
	versioned.WriteVersion(store, clusterversion.Third)
	catalog := openCatalog(t, store)
	catalog.Apply(encodeCreation("default", 0.1, 100))
	raise := &statev1.UpdatePolicy{Name: "default", MaxAllowanceShare: 1, RequestId: 1}
	catalog.updatePolicy(raise)
	for requestID := range uint64(300) {
		catalog.updatePolicy(&statev1.UpdatePolicy{Name: "default", MaxAllowanceShare: 0.2, RequestId: 2 + requestID})
	}
	if share := decodeResult(t, catalog.updatePolicy(raise)).Policies[0].MaxAllowanceShare; share != 0.2 {
		t.Errorf("max_allowance_share is %v, expected 0.2", share)
	}
}
