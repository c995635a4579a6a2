package common

import (
	"fmt"
	"io"
	"math"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// ProjectBalance has shares of one policy's allowance.
type ProjectBalance struct {
	Policy       string  `json:"policy"`
	SpentShare   float64 `json:"spent_share"`
	GrantedShare float64 `json:"granted_share"`
	// RemainingShare is null if the project has no limit.
	RemainingShare *float64 `json:"remaining_share"`
}

func ComputeShare(unitsByPolicy []uint64, policy *pomonav1.Policy) float64 {
	return accounting.ComputeShare(accounting.GetUnits(unitsByPolicy, int(policy.GetId())), policy.GetCapacityUnits())
}

func NewProjectBalance(project *pomonav1.Project, policy *pomonav1.Policy) ProjectBalance {
	balance := ProjectBalance{
		Policy: policy.GetName(), SpentShare: ComputeShare(project.GetSpentUnits(), policy), GrantedShare: ComputeShare(project.GetGrantedUnits(), policy),
	}
	if accounting.GetUnits(project.GetRemainingUnits(), int(policy.GetId())) < math.MaxUint64 {
		balance.RemainingShare = new(ComputeShare(project.GetRemainingUnits(), policy))
	}
	return balance
}

func (balance ProjectBalance) FormatRemainder() string {
	if balance.RemainingShare == nil {
		return "no limit"
	}
	return accounting.FormatShare(*balance.RemainingShare)
}

type grantResult struct {
	Study   string `json:"study"`
	Project string `json:"project"`
	Owner   string `json:"owner"`
	State   string `json:"state"`
	// These are by the name of the policy. SpentShares is absent until the grant has returned.
	GrantedShares map[string]float64 `json:"granted_shares"`
	SpentShares   map[string]float64 `json:"spent_shares,omitempty"`
	QueueEntry
}

// QueueEntry is empty unless a grant is queued.
type QueueEntry struct {
	QueuePosition uint32    `json:"queue_position,omitempty"`
	ExpectedStart time.Time `json:"expected_start,omitzero"`
}

func NewQueueEntry(grant *pomonav1.Grant) QueueEntry {
	if grant.GetQueuePosition() == 0 {
		return QueueEntry{}
	}
	return QueueEntry{grant.GetQueuePosition(), time.UnixMilli(grant.GetExpectedStartUnixMs())}
}

func (entry QueueEntry) FormatStart() string {
	if entry.QueuePosition == 0 {
		return "-"
	}
	return fmt.Sprintf("%s, at position %d of the queue", entry.ExpectedStart.Format(time.DateTime), entry.QueuePosition)
}

// AllowanceResult is what "project list" and "project show" print after the projects.
type AllowanceResult struct {
	Grants []grantResult `json:"grants"`
	// PoolShares has, by name, the policies with an unlock_per_year.
	PoolShares map[string]float64 `json:"pool_shares"`
	policies   []*pomonav1.Policy
}

func NewAllowanceResult(grants []*pomonav1.Grant, pools []*pomonav1.Pool, policies []*pomonav1.Policy) AllowanceResult {
	computeShares := func(units []uint64) map[string]float64 {
		shares := map[string]float64{}
		for _, policy := range policies {
			shares[policy.GetName()] = ComputeShare(units, policy)
		}
		return shares
	}
	result := AllowanceResult{PoolShares: map[string]float64{}, policies: policies}
	result.Grants = ConvertAll(grants, func(grant *pomonav1.Grant) grantResult {
		converted := grantResult{
			Study: grant.GetStudy(), Project: grant.GetProject(), Owner: grant.GetOwner(), State: health.FormatEnum(grant.GetState(), "GRANT_STATE_"),
			GrantedShares: computeShares(grant.GetUnits()), QueueEntry: NewQueueEntry(grant),
		}
		if grant.GetState() == pomonav1.GrantState_GRANT_STATE_RETURNED {
			converted.SpentShares = computeShares(grant.GetSpentUnits())
		}
		return converted
	})
	for _, pool := range pools {
		if id := int(pool.GetPolicyId()); id < len(policies) {
			result.PoolShares[policies[id].GetName()] = accounting.ComputeShare(pool.GetAvailableUnits(), policies[id].GetCapacityUnits())
		}
	}
	return result
}

func (result AllowanceResult) PrintText(writer io.Writer) {
	if len(result.Grants) > 0 {
		fmt.Fprintln(writer, "\nSTUDY\tPROJECT\tGRANT\tPOLICY\tGRANTED\tSPENT\tEXPECTED START")
	}
	for _, grant := range result.Grants {
		for _, policy := range result.policies {
			spent := "-"
			if share, found := grant.SpentShares[policy.GetName()]; found {
				spent = accounting.FormatShare(share)
			}
			fmt.Fprintf(writer, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", grant.Study, grant.Project, grant.State, policy.GetName(),
				accounting.FormatShare(grant.GrantedShares[policy.GetName()]), spent, grant.FormatStart())
		}
	}
	if len(result.PoolShares) > 0 {
		fmt.Fprintln(writer, "\nPOLICY\tUNLOCK PER YEAR\tIN THE POOL")
	}
	for _, policy := range result.policies {
		if share, found := result.PoolShares[policy.GetName()]; found {
			fmt.Fprintf(writer, "%s\t%v\t%s\n", policy.GetName(), policy.GetUnlockPerYear(), accounting.FormatShare(share))
		}
	}
}
