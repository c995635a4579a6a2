package catalog

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// A policy with an unlock_per_year has a pool, which fills at that rate. A grant starts when it is first in the queue and
// every pool covers it. The first grant blocks the others, so that a large one is not starved by a pool that never fills.
//
// Floating-point values are only multiplied and divided here. A product that is added to may be fused on some processors,
// and the replicas would then differ.

const (
	nsPerMs   = 1_000_000
	msPerYear = 365.25 * 24 * 60 * 60 * 1000

	// The queue is in order of request time plus agingFactor times the time that the pools need to unlock the grant. So a
	// grant that needs one day more than another lets it pass only if that one arrives within a year. The order of two
	// grants never changes, so the expected starts are one pass over the queue. journal/projects.md compares other factors.
	agingFactor = 365
	// maxDurationMs is about 280 years. It keeps every time and rank within an int64.
	maxDurationMs = 1 << 43
)

func computeUnitsPerMs(policy *pomonav1.Policy) float64 {
	return float64(policy.CapacityUnits) * policy.UnlockPerYear / msPerYear
}

func (catalog *Catalog) savePools() {
	catalog.store.Set([]byte(poolKey), statestore.Marshal(catalog.pools))
}

// computeAvailableUnits returns the content of the pools at timeUnixMs, or at the latest command's time if that is later.
func (catalog *Catalog) computeAvailableUnits(timeUnixMs int64) []uint64 {
	elapsedMs := max(timeUnixMs, catalog.pools.TimeUnixMs) - catalog.pools.TimeUnixMs
	availableUnits := make([]uint64, len(catalog.record.Policies))
	for id, created := range catalog.record.Policies {
		if created.Policy.UnlockPerYear > 0 {
			unlockedUnits := uint64(min(computeUnitsPerMs(created.Policy)*float64(elapsedMs), math.MaxInt64))
			availableUnits[id] = accounting.AddUnits(accounting.GetUnits(catalog.pools.AvailableUnits, id), unlockedUnits)
		}
	}
	return availableUnits
}

// advancePools never moves the time back, so a slow clock unlocks nothing twice. Like the other changes of the pools, it is
// stored by the savePools that ends its command.
func (catalog *Catalog) advancePools(caller *statev1.Caller) {
	timeUnixMs := caller.GetTimeUnixNs() / nsPerMs
	catalog.pools.AvailableUnits, catalog.pools.TimeUnixMs = catalog.computeAvailableUnits(timeUnixMs), max(timeUnixMs, catalog.pools.TimeUnixMs)
}

func (catalog *Catalog) describePools(timeUnixMs int64) (pools []*pomonav1.Pool) {
	for id, units := range catalog.computeAvailableUnits(timeUnixMs) {
		if catalog.record.Policies[id].Policy.UnlockPerYear > 0 {
			pools = append(pools, &pomonav1.Pool{PolicyId: uint32(id), AvailableUnits: units})
		}
	}
	return pools
}

// computeUnlockDurationMs returns the time until pools that have availableUnits cover units. It is zero only if they do.
func (catalog *Catalog) computeUnlockDurationMs(units, availableUnits []uint64) (durationMs int64) {
	for id, missingUnits := range accounting.SubtractUnitLists(units, availableUnits) {
		if policies := catalog.record.Policies; missingUnits > 0 && id < len(policies) && policies[id].Policy.UnlockPerYear > 0 {
			durationMs = max(durationMs, int64(min(math.Ceil(float64(missingUnits)/computeUnitsPerMs(policies[id].Policy)), maxDurationMs)))
		}
	}
	return durationMs
}

// takeFromPools requires that they cover units.
func (catalog *Catalog) takeFromPools(record *statev1.GrantRecord, units []uint64) {
	remainingUnits := accounting.SubtractUnitLists(catalog.pools.AvailableUnits, units)
	record.PooledUnits = accounting.AddUnitLists(record.PooledUnits, accounting.SubtractUnitLists(catalog.pools.AvailableUnits, remainingUnits))
	catalog.pools.AvailableUnits = remainingUnits
}

// returnToPools discards the units of a policy that no longer has a pool.
func (catalog *Catalog) returnToPools(units []uint64) {
	catalog.pools.AvailableUnits = accounting.AddUnitLists(catalog.pools.AvailableUnits, units)
	catalog.advancePools(nil)
}

func (catalog *Catalog) listQueue() []*statev1.GrantRecord {
	queue := catalog.grants.Select(func(record *statev1.GrantRecord) bool { return record.Grant.State == grantQueued })
	ranks := make(map[*statev1.GrantRecord]int64, len(queue))
	for _, record := range queue {
		ranks[record] = record.Grant.RequestTimeUnixMs + agingFactor*catalog.computeUnlockDurationMs(record.Grant.Units, nil)
	}
	slices.SortStableFunc(queue, func(a, b *statev1.GrantRecord) int { return cmp.Compare(ranks[a], ranks[b]) })
	return queue
}

func (catalog *Catalog) startQueuedGrants() {
	for _, record := range catalog.listQueue() {
		if catalog.computeUnlockDurationMs(record.Grant.Units, catalog.pools.AvailableUnits) > 0 {
			return
		}
		catalog.takeFromPools(record, record.Grant.Units)
		record.Grant.State = grantActive
		catalog.saveGrant(record, &pomonav1.ProjectChange{})
	}
}

// describeOpenGrants returns the pools, and the grants that are not returned.
func (catalog *Catalog) describeOpenGrants(timeUnixMs int64) *statev1.ProjectResult {
	result := &statev1.ProjectResult{Pools: catalog.describePools(timeUnixMs)}
	for record := range catalog.grants.IterateUnordered() {
		if record.Grant.State == grantActive {
			result.Grants = append(result.Grants, record.Grant)
		}
	}
	availableUnits, neededUnits := catalog.computeAvailableUnits(timeUnixMs), []uint64(nil)
	for index, record := range catalog.listQueue() {
		grant := proto.CloneOf(record.Grant)
		neededUnits, grant.QueuePosition = accounting.AddUnitLists(neededUnits, grant.Units), uint32(index+1)
		grant.ExpectedStartUnixMs = timeUnixMs
		if durationMs := catalog.computeUnlockDurationMs(neededUnits, availableUnits); durationMs > 0 {
			grant.ExpectedStartUnixMs = max(timeUnixMs, catalog.pools.TimeUnixMs) + durationMs
		}
		result.Grants = append(result.Grants, grant)
	}
	sortByStudy(result.Grants)
	return result
}
