package service

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/pomona-consortium/pomona/internal/ledger/membership"
	"github.com/pomona-consortium/pomona/internal/ledger/placementcache"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

func TestStagingHasATenantFromTheThirdVersion(t *testing.T) {
	for version, expected := range map[uint32]string{clusterversion.Third - 1: "", clusterversion.Third: getTenant(t.Context())} {
		service := &Service{members: &membership.Manager{}}
		service.members.Placements = placementcache.Open(filepath.Join(t.TempDir(), "placement"), sharding.Layout{}, nil, slog.Default())
		service.members.Placements.GetPlacement().ClusterVersion = version
		if tenant := service.newTenantStaging(t.Context()).Tenant; tenant != expected || (tenant != "") != (version == clusterversion.Third) {
			t.Errorf("cluster version %d: Tenant is %q, expected %q, which is empty only before version 3", version, tenant, expected)
		}
	}
}
