package admission

const (
	// A tenant is dominant while it has at least dominantShare of the recent cost, and another tenant has some.
	dominantShare = 0.8
	// dominantTargetDivisor divides the target delays while a tenant is dominant. A longer backlog makes longer
	// batches, which then gain throughput for that tenant alone, and cost latency for all others.
	dominantTargetDivisor = 6
	// usageDecay multiplies each recent cost at each update, which halves it in 1.4 s.
	usageDecay = 0.95
	// minRecentCost is the recent cost below which a tenant is inactive.
	minRecentCost = 0.1
)

// tenantUsage maps each active tenant to the decaying sum of the costs that it has offered.
type tenantUsage map[string]float64

func (usage tenantUsage) decayCosts() {
	for tenant := range usage {
		if usage[tenant] *= usageDecay; usage[tenant] < minRecentCost {
			delete(usage, tenant)
		}
	}
}

// findDominantTenant returns the empty name if no tenant is dominant.
func (usage tenantUsage) findDominantTenant() string {
	totalCost := usage.sumCosts()
	for tenant, cost := range usage {
		if len(usage) > 1 && cost >= dominantShare*totalCost {
			return tenant
		}
	}
	return ""
}

func (usage tenantUsage) sumCosts() (totalCost float64) {
	for _, cost := range usage {
		totalCost += cost
	}
	return totalCost
}

// recordUsage restarts the limit of request's pool from its minimum if a dominant tenant offers more cost between two
// updates than all tenants did in the seconds before. No measurement has tested the idle limit, and a burst that filled
// it would delay the other tenants for a second. The caller holds the mutex.
func (controller *Controller) recordUsage(request Request) {
	controller.usage[request.Tenant] += request.Cost
	if controller.burstAllowance -= request.Cost; controller.burstAllowance >= 0 || len(controller.usage) == 1 {
		return
	}
	if controller.dominantTenant = controller.usage.findDominantTenant(); controller.dominantTenant == request.Tenant {
		controller.selectPool(request).limit.restartValue(controller.backlog.MinRoundTrip)
	}
}
