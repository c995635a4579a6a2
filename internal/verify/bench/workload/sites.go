package workload

import (
	"cmp"
	"encoding/json"
	"time"
)

const (
	// maxSiteCount is the most locations that an archive can have, since each site has one.
	maxSiteCount       = 8
	maxRoundTripMillis = 10_000
)

// Sites is the row [site_count, round_trip_ms]. Ledger nodes, aggregators, trustees, hospitals, transaction clients and
// archive locations are each dealt to the sites in turn, from site 0. The service knows each site as a zone.
type Sites struct {
	Count int
	// RoundTripMillis applies to all traffic between two sites.
	RoundTripMillis float64
}

// GetCount returns 0 if sites is nil.
func (sites *Sites) GetCount() int {
	if sites == nil {
		return 0
	}
	return sites.Count
}

// GetOneWayDelay returns half of the round trip, or 0 if sites is nil.
func (sites *Sites) GetOneWayDelay() time.Duration {
	if sites == nil {
		return 0
	}
	return Seconds(sites.RoundTripMillis / 2000).ToDuration()
}

func (sites *Sites) listColumns() []any { return []any{&sites.Count, &sites.RoundTripMillis} }

// UnmarshalJSON implements json.Unmarshaler.
func (sites *Sites) UnmarshalJSON(text []byte) error { return decodeRow(text, sites.listColumns()) }

// MarshalJSON implements json.Marshaler.
func (sites Sites) MarshalJSON() ([]byte, error) { return json.Marshal(sites.listColumns()) }

func (sites *Sites) validateFields() error {
	if sites == nil {
		return nil
	}
	return cmp.Or(
		checkRange("site_count", sites.Count, 1, maxSiteCount),
		checkRange("round_trip_ms", sites.RoundTripMillis, 0, maxRoundTripMillis),
	)
}
