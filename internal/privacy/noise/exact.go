package noise

import "math/big"

// acceptCellExactly is acceptCell in integer arithmetic. It draws U 64 bits at a
// time and tightens the bounds on the exponential until the intervals separate.
func (table *table) acceptCellExactly(magnitude, row uint64, heightShift int, stream *stream) bool {
	point := new(big.Int).SetUint64(row)
	for precision := uint(64); ; precision += 64 {
		// row + U is in [point, point+1) / 2^precision.
		point.Lsh(point, 64).Add(point, new(big.Int).SetUint64(stream.readUint64()))
		lower, upper := boundInverseCurve(magnitude, table.sigma, precision)
		scaledPeak := new(big.Int).SetUint64(table.peak)
		scaledPeak.Lsh(scaledPeak, uint(heightShift)+2*precision)

		if lower.Mul(lower, point).Cmp(scaledPeak) >= 0 {
			return false
		}
		if upper.Mul(upper, new(big.Int).Add(point, big.NewInt(1))).Cmp(scaledPeak) <= 0 {
			return true
		}
	}
}

// boundInverseCurve returns integers with
// lower <= 2^precision * exp(magnitude²/(2 sigma²)) <= upper,
// from the Taylor series with every term rounded down and rounded up.
func boundInverseCurve(magnitude uint64, sigma uint32, precision uint) (lower, upper *big.Int) {
	one := big.NewInt(1)
	numerator := new(big.Int).SetUint64(magnitude)
	numerator.Mul(numerator, numerator)
	twiceNumerator := new(big.Int).Lsh(numerator, 1)
	denominator := new(big.Int).SetUint64(2 * uint64(sigma) * uint64(sigma))

	lowerTerm, upperTerm := new(big.Int).Lsh(one, precision), new(big.Int).Lsh(one, precision)
	lower, upper = new(big.Int).Set(lowerTerm), new(big.Int).Set(upperTerm)
	// divisor is denominator times the index of the term.
	for divisor := new(big.Int).Set(denominator); ; divisor.Add(divisor, denominator) {
		lowerTerm.Mul(lowerTerm, numerator).Quo(lowerTerm, divisor)
		upperTerm.Mul(upperTerm, numerator).Quo(upperTerm, divisor).Add(upperTerm, one)
		lower.Add(lower, lowerTerm)
		upper.Add(upper, upperTerm)
		// Once each term is at most half of its predecessor, the rest sum to at most this one.
		if divisor.Cmp(twiceNumerator) >= 0 && upperTerm.Cmp(one) <= 0 {
			return lower, upper.Add(upper, upperTerm)
		}
	}
}
