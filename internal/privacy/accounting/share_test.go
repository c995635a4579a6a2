package accounting

import (
	"math/big"
	"testing"

	"pgregory.net/rapid"
)

func TestComputeShareUnitsIsTheExactProductRoundedDown(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacityUnits, share := rapid.Uint64().Draw(t, "capacityUnits"), rapid.Float64Range(0, 1).Draw(t, "share")
		product := new(big.Float).SetPrec(128).SetUint64(capacityUnits)
		expected, _ := product.Mul(product, big.NewFloat(share)).Uint64()
		if units := ComputeShareUnits(capacityUnits, share); units != expected {
			t.Fatalf("units are %d, expected %d", units, expected)
		}
	})
}
