package checker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// settlementTime is how long a reservation counts as in effect after its decision was seen. It covers
// the decision's way to the shard, and a denial's way from the shard to the client.
const settlementTime = time.Second

// computeReservedUnits returns an upper bound on the hold for a cost of rho, which the ledger rounds up.
func computeReservedUnits(rho float64) uint64 {
	return uint64(math.Ceil(rho*workload.UnitsPerRho*(1+1e-9))) + 1
}

// attemptHold is the part of one attempt's reservation that falls in one block.
type attemptHold struct {
	// contributed and uncharged are disjoint, and contain every patient that the attempt may hold.
	contributed, uncharged *roaring.Bitmap
	// units is the hold on each patient. It is zero unless the hold is in effect.
	units uint64
	// charge is zero until the accounts include it. From then on, only the excess of units is held.
	charge history.Outcome
}

// listHoldEvents returns the begin and end of each attempt's hold. They must follow all other events
// of the same instant.
func (checker *checker) listHoldEvents() (events []event) {
	for _, model := range checker.models {
		record, units := &checker.history.Models[model.Index], computeReservedUnits(model.GetMaxRho())
		for index := range record.Attempts {
			attempt := &record.Attempts[index]
			begin, _ := attempt.GetTimeRange((*history.Client).GetJoinTime)
			end := cmp.Or(attempt.DecisionTime, checker.history.Final.Time) + settlementTime
			if len(attempt.Clients) == 0 || end < begin {
				continue
			}
			sets := listUnchargedSets(record, attempt)
			// The hold is in effect at both begin and end.
			events = append(events,
				event{begin - time.Nanosecond, func(accounts *accounts) { accounts.beginHold(attempt, sets, units) }},
				event{end, func(accounts *accounts) { accounts.endHold(attempt) }})
		}
	}
	return events
}

// listUnchargedSets returns sets that contain every patient that attempt may have held, other than
// its contributors.
func listUnchargedSets(record *history.Model, attempt *history.Attempt) []*roaring.Bitmap {
	sets, round := []*roaring.Bitmap{attempt.Unused}, record.Rounds[attempt.RoundIndex]
	if round.AdmittingAttempt != attempt.ID &&
		slices.ContainsFunc(attempt.Clients, func(client history.Client) bool { return client.AdmissionTime == 0 }) {
		// Replies were lost, so the attempt may have held any patient named in the round.
		sets = append(sets, round.Denied)
		if other := record.FindAttempt(round.AdmittingAttempt); other != nil {
			sets = append(sets, other.Contributed, other.Unused)
		}
	}
	return sets
}

func (accounts *accounts) getHold(attempt *history.Attempt) *attemptHold {
	hold := accounts.holds[attempt]
	if hold == nil {
		hold = &attemptHold{contributed: accounts.selectPatients(attempt.Contributed)}
		accounts.holds[attempt] = hold
	}
	return hold
}

func (accounts *accounts) beginHold(attempt *history.Attempt, unchargedSets []*roaring.Bitmap, units uint64) {
	hold := accounts.getHold(attempt)
	hold.uncharged = roaring.New()
	for _, set := range unchargedSets {
		hold.uncharged.Or(accounts.selectPatients(set))
	}
	hold.uncharged.AndNot(hold.contributed)
	accounts.setHoldUnits(hold, units)
}

// endHold also frees the hold's sets. A later event of the attempt needs only what getHold builds again.
func (accounts *accounts) endHold(attempt *history.Attempt) {
	accounts.setHoldUnits(accounts.getHold(attempt), 0)
	delete(accounts.holds, attempt)
}

// setHoldUnits changes hold.units, and accounts.heldUnits with it. A decrease adds modulo 2^64.
func (accounts *accounts) setHoldUnits(hold *attemptHold, units uint64) {
	var increases classUnits
	for class := range accounts.capacityUnits {
		costUnits := getCostUnits(hold.charge, class)
		increases[class] = max(units, costUnits) - max(hold.units, costUnits)
	}
	heldUnits, classes := accounts.heldUnits, accounts.classes
	for _, position := range accounts.listPositions(hold.contributed) {
		heldUnits[position%blockLength] += increases[classes[position%blockLength]]
	}
	for _, position := range accounts.listPositions(hold.uncharged) {
		heldUnits[position%blockLength] += units - hold.units
	}
	hold.units = units
}

func (accounts *accounts) chargeAttempt(attempt *history.Attempt) {
	hold := accounts.getHold(attempt)
	hold.charge = getCharge(attempt)
	accounts.chargePatients(accounts.listPositions(hold.contributed), hold.charge, hold.units)
}

// getHeldUnits returns the hold's share of accounts.heldUnits at position.
func (hold *attemptHold) getHeldUnits(position uint32, class int) uint64 {
	switch {
	case hold.units == 0 || hold.uncharged.Contains(position):
		return hold.units
	case hold.contributed.Contains(position):
		return hold.units - min(hold.units, getCostUnits(hold.charge, class))
	default:
		return 0
	}
}
