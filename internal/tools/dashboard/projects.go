package dashboard

import (
	"cmp"
	"context"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// Every share in this file is of one policy's allowance, and every list of them is in the order of the snapshot's Policies.

type policyRow struct {
	Name          string  `json:"name"`
	UnlockPerYear float64 `json:"unlock_per_year,omitempty"`
	// PoolShare is nil unless the policy has an unlock_per_year.
	PoolShare *float64 `json:"pool_share,omitempty"`
}

type projectRow struct {
	Name   string   `json:"name"`
	Owners []string `json:"owners"`
	// OpenStudyCount is the studies whose grants have not returned.
	OpenStudyCount int                     `json:"open_study_count"`
	Balances       []common.ProjectBalance `json:"balances"`
}

type queueRow struct {
	Position            uint32    `json:"position"`
	Study               string    `json:"study"`
	Project             string    `json:"project"`
	GrantShares         []float64 `json:"grant_shares"`
	ExpectedStartUnixMs int64     `json:"expected_start_unix_ms"`
}

// catalogView has the catalog's latest answers, which outlast its outages.
type catalogView struct {
	hasPolicies bool
	policies    []*pomonav1.Policy
	// listed is nil until the catalog has answered, which needs cluster version 4.
	listed *pomonav1.ListProjectsResponse
}

func (view *catalogView) fetchCatalog(ctx context.Context, ledger pomonav1connect.LedgerServiceClient) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	policies, err := ledger.ListPolicies(ctx, &pomonav1.ListPoliciesRequest{})
	if err != nil {
		return err
	}
	view.hasPolicies, view.policies = true, policies.GetPolicies()
	listed, err := ledger.ListProjects(ctx, &pomonav1.ListProjectsRequest{})
	if err == nil {
		view.listed = listed
	}
	return err
}

// addProjects sets the policies, projects and queue of result.
func (view *catalogView) addProjects(result *snapshot) {
	for _, policy := range view.policies {
		row := policyRow{Name: policy.GetName(), UnlockPerYear: policy.GetUnlockPerYear()}
		for _, pool := range view.listed.GetPools() {
			if pool.GetPolicyId() == policy.GetId() {
				row.PoolShare = new(accounting.ComputeShare(pool.GetAvailableUnits(), policy.GetCapacityUnits()))
			}
		}
		result.Policies = append(result.Policies, row)
	}
	if view.listed == nil {
		return
	}
	openCountsByProject := map[string]int{}
	result.Projects, result.Queue = []projectRow{}, []queueRow{}
	for _, grant := range view.listed.GetGrants() {
		if openCountsByProject[grant.GetProject()]++; grant.GetQueuePosition() > 0 {
			result.Queue = append(result.Queue, view.buildQueueRow(grant))
		}
	}
	slices.SortFunc(result.Queue, func(a, b queueRow) int { return cmp.Compare(a.Position, b.Position) })
	for _, project := range view.listed.GetProjects() {
		result.Projects = append(result.Projects, view.buildProjectRow(project, openCountsByProject[project.GetName()]))
	}
}

func (view *catalogView) buildQueueRow(grant *pomonav1.Grant) queueRow {
	row := queueRow{grant.GetQueuePosition(), grant.GetStudy(), grant.GetProject(), []float64{}, grant.GetExpectedStartUnixMs()}
	for _, policy := range view.policies {
		row.GrantShares = append(row.GrantShares, common.ComputeShare(grant.GetUnits(), policy))
	}
	return row
}

func (view *catalogView) buildProjectRow(project *pomonav1.Project, openStudyCount int) projectRow {
	row := projectRow{project.GetName(), project.GetOwners(), openStudyCount, []common.ProjectBalance{}}
	for _, policy := range view.policies {
		row.Balances = append(row.Balances, common.NewProjectBalance(project, policy))
	}
	return row
}
