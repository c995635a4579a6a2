package catalog

import (
	"bytes"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var listQuery = statestore.Marshal(
	&statev1.CatalogQuery{Operation: &statev1.CatalogQuery_ListPolicies{ListPolicies: &pomonav1.ListPoliciesRequest{}}})

func encodeCreation(name string, delta float64, capacityUnits uint64) []byte {
	return statestore.Marshal(&statev1.CatalogCommand{Operation: &statev1.CatalogCommand_CreatePolicy{CreatePolicy: &statev1.CreatePolicy{
		Request: &statev1.PolicyParameters{Name: name, Delta: delta},
		Policy:  &pomonav1.Policy{Name: name, Delta: delta, CapacityUnits: capacityUnits},
	}}})
}

func openCatalog(t *testing.T, store statestore.Store) *Catalog {
	t.Helper()
	catalog, err := Open(store)
	if err != nil {
		t.Fatal(err)
	}
	return catalog
}

func decodeResult(t *testing.T, encoded []byte) *statev1.CatalogResult {
	t.Helper()
	result := &statev1.CatalogResult{}
	if err := proto.Unmarshal(encoded, result); err != nil {
		t.Fatal(err)
	}
	return result
}

func TestCreatePolicyAppendsEachNameOnce(t *testing.T) {
	store := statestore.MemoryStore{}
	catalog := openCatalog(t, store)
	for id := range budget.MaxPolicyCount {
		if policies := decodeResult(t, catalog.Apply(encodeCreation(fmt.Sprint(id), 0.1, 100))).Policies; len(policies) != id+1 ||
			policies[id].Id != uint32(id) {
			t.Fatalf("creating policy %d returned %v", id, policies)
		}
	}
	expected := catalog.Query(listQuery)
	catalog = openCatalog(t, store)
	for _, testCase := range []struct {
		command        []byte
		expectedReason pomonav1.ErrorReason
	}{
		// A retry whose capacity was derived on another processor.
		{encodeCreation("0", 0.1, 101), 0},
		{encodeCreation("0", 0.2, 100), apierror.Conflict},
		{encodeCreation("another", 0.1, 100), apierror.InvalidArgument},
	} {
		if result := decodeResult(t, catalog.Apply(testCase.command)); result.Error.GetReason() != testCase.expectedReason {
			t.Errorf("error is %v, expected reason %v", result.Error, testCase.expectedReason)
		}
	}
	if !bytes.Equal(catalog.Query(listQuery), expected) {
		t.Error("the policies changed")
	}
}

func TestOpenRefusesAnUnknownFormat(t *testing.T) {
	if _, err := Open(
		statestore.MemoryStore{recordKey: statestore.Marshal(&statev1.CatalogRecord{FormatVersion: formatVersion + 1})},
	); err == nil {
		t.Error("Open succeeded, expected an error")
	}
}

func FuzzApply(f *testing.F) {
	f.Add(encodeCreation("name", 0.1, 100))
	f.Add([]byte{0x0a, 0})
	unknownReturn := &statev1.ProjectCommand{Operation: &statev1.ProjectCommand_ReturnGrant{ReturnGrant: &statev1.ReturnGrant{Id: 1}}}
	f.Add(statestore.Marshal(&statev1.CatalogCommand{Operation: &statev1.CatalogCommand_Project{Project: unknownReturn}}))
	f.Fuzz(func(t *testing.T, command []byte) {
		store := statestore.MemoryStore{}
		catalog := openCatalog(t, store)
		if result := decodeResult(t, catalog.Apply(command)); result.Error != nil && len(store) > 0 {
			t.Errorf("a command that was rejected with %v wrote to the store", result.Error)
		}
		if !bytes.Equal(openCatalog(t, store).Query(listQuery), catalog.Query(listQuery)) {
			t.Error("the stored catalog differs from the one in memory")
		}
	})
}

func TestOnlyOneChainOfManifestsIsRecorded(t *testing.T) {
	store := statestore.MemoryStore{}
	// Each letter stands for a digest.
	for _, step := range []struct {
		chain      string
		isConflict bool
	}{{"ab", false}, {"ab", false}, {"ac", true}, {"a", false}, {"acd", true}, {"abd", false}, {"abe", true}} {
		reopened, err := Open(store)
		if err != nil {
			t.Fatal(err)
		}
		command := &statev1.CatalogCommand{
			Operation: &statev1.CatalogCommand_RecordManifest{
				RecordManifest: &statev1.RecordManifest{Digests: bytes.Split([]byte(step.chain), nil)},
			},
		}
		var result statev1.CatalogResult
		if err := proto.Unmarshal(reopened.Apply(statestore.Marshal(command)), &result); err != nil ||
			(result.Error.GetReason() == apierror.Conflict) != step.isConflict {
			t.Errorf("chain %q: result is %v with error %v, expected a conflict: %t", step.chain, &result, err, step.isConflict)
		}
	}
}

func TestCreationOfAPolicyIsAudited(t *testing.T) {
	store := statestore.MemoryStore{}
	command := &statev1.CatalogCommand{}
	testutil.RequireNoError(t, proto.Unmarshal(encodeCreation("standard", 1e-6, 100), command))
	command.GetCreatePolicy().Caller = &statev1.Caller{Actor: "operator/admin", TimeUnixNs: 5 * nsPerMs}
	// A retry follows a restart.
	for range 2 {
		testutil.RequireNoError(t, apierror.FromDetail(decodeResult(t, openCatalog(t, store).Apply(statestore.Marshal(command))).Error))
	}
	// A command of version 4 has no caller.
	openCatalog(t, store).Apply(encodeCreation("earlier", 1e-6, 100))
	changes := openCatalog(t, store).getGrantWork(&statev1.GetGrantWork{}).Changes
	if len(changes) != 1 || changes[0].Actor != "operator/admin" || changes[0].TimeUnixMs != 5 || changes[0].GetPolicy().GetName() != "standard" {
		t.Errorf("the audit log gets the changes %v, expected one creation", changes)
	}
}
