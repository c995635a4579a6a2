package service

import "testing"

func TestStagingUsesTheCallersTenant(t *testing.T) {
	if tenant, expected := newTenantStaging(t.Context()).Tenant, getTenant(t.Context()); tenant != expected || tenant == "" {
		t.Errorf("Tenant is %q, expected %q", tenant, expected)
	}
}
