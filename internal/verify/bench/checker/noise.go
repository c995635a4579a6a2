package checker

import (
	"math"
	"math/bits"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

// tailExponent sets every statistical test's chance of a false alarm to about e^-30, or 1e-13. A run
// makes fewer than 1e8 tests.
const tailExponent = 30

// maxRoundingShare is the documented bound on the variance that rounding an upload adds, relative to the privacy noise.
const maxRoundingShare = 0.002

// maxPatientNorm is the norm of (gradient, count coordinate) for one patient, in clip norms. It is
// what the encoding scales to G.
var maxPatientNorm = math.Sqrt(1 + 1.0/64)

// squareSum is a sum of squares of values that should be independent standard normal.
type squareSum struct{ sum, sampleCount float64 }

func (squares *squareSum) addSum(other squareSum) {
	squares.sum += other.sum
	squares.sampleCount += other.sampleCount
}

func (squares squareSum) getVariance() float64 { return squares.sum / squares.sampleCount }

// getBounds returns the Laurent-Massart tail bounds of a chi-squared variable. They bound σ to 1%
// from 300,000 samples on.
func (squares squareSum) getBounds() (low, high float64) {
	deviation := 2 * math.Sqrt(squares.sampleCount*tailExponent)
	return max(0, squares.sampleCount-deviation), squares.sampleCount + deviation + 2*tailExponent
}

func (squares squareSum) hasUnitVariance() bool {
	low, high := squares.getBounds()
	return low <= squares.sum && squares.sum <= high
}

// checkVectors checks each vector that a client built: its scale, its noise and its masks.
func (checker modelChecker) checkVectors(attempt *history.Attempt) {
	length := float64(checker.getVectorLength())
	var pooled squareSum
	for index := range attempt.Clients {
		client := &attempt.Clients[index]
		if client.Upload == history.UploadNotSent {
			continue
		}
		noise := squareSum{client.NoiseSquaredNorm / (float64(client.Sigma) * float64(client.Sigma)), length}
		pooled.addSum(noise)
		if !noise.hasUnitVariance() {
			checker.addAttemptViolation(CheckCharge, attempt.ID, "client %d/%d added %.4f times the variance of sigma %d",
				client.Hospital, client.Index, noise.getVariance(), client.Sigma)
		}
		// An error that is uniform within half a unit has a square of at most three times its variance, so the squares
		// vary less than those of normal values.
		rounding := squareSum{client.RoundingSquaredNorm / (maxRoundingShare * float64(client.Sigma) * float64(client.Sigma)), length}
		if _, high := rounding.getBounds(); rounding.sum > high {
			checker.addAttemptViolation(CheckSum, attempt.ID, "rounding the upload of client %d/%d added %.4f times the variance of sigma %d",
				client.Hospital, client.Index, rounding.getVariance()*maxRoundingShare, client.Sigma)
		}
		// The sensitivity rests on the scale G, so a client must not have used a larger one.
		maxNorm := math.Sqrt(client.InputSquaredNorm)*float64(attempt.Parameters.Scale)/maxPatientNorm*(1+1e-9) + math.Sqrt(length)/2
		if norm := math.Sqrt(client.EncodedSquaredNorm); norm > maxNorm {
			checker.addAttemptViolation(
				CheckCharge, attempt.ID, "client %d/%d encoded a vector of norm %.1f, expected at most %.1f at scale %d",
				client.Hospital, client.Index, norm, maxNorm, attempt.Parameters.Scale,
			)
		}
		// A uniform mask leaves a coordinate unchanged with probability 2^-32.
		if maxUnmaskedCount := 3 + length/1e6; float64(client.UnmaskedCount) > maxUnmaskedCount {
			checker.addAttemptViolation(
				CheckSecrecy, attempt.ID, "the upload of client %d/%d equals its plaintext in %d of %.0f coordinates",
				client.Hospital, client.Index, client.UnmaskedCount, length,
			)
		}
	}
	if !pooled.hasUnitVariance() {
		checker.addAttemptViolation(CheckCharge, attempt.ID, "the clients added %.4f times the assigned variance, over %.0f samples",
			pooled.getVariance(), pooled.sampleCount)
	}
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	checker.pooledNoise.addSum(pooled)
}

type noiseSigns = [history.NoiseSignCount / 64]uint64

// signAgreement counts the equal signs in pairs of noise vectors.
type signAgreement struct{ equalCount, signCount float64 }

func compareSigns(a, b noiseSigns, signCount int) signAgreement {
	differentCount := 0
	for word := range a {
		differentCount += bits.OnesCount64(a[word] ^ b[word])
	}
	return signAgreement{float64(signCount - differentCount), float64(signCount)}
}

// isIndependent applies Hoeffding's bound. A noise value of 0 counts as positive, which at the
// smallest sigma biases the agreement by 0.0003.
func (agreement signAgreement) isIndependent() bool {
	const maxBias = 0.001
	return math.Abs(agreement.equalCount-agreement.signCount/2) <= math.Sqrt(agreement.signCount*tailExponent/2)+maxBias*agreement.signCount
}

// checkNoiseIndependence looks for any two vectors with the same noise signs, and for correlation
// between a vector and the previous one of its attempt or of its client. checkSums bounds the mean
// correlation between all survivors.
func (checker *checker) checkNoiseIndependence() {
	seenSigns := map[noiseSigns]bool{}
	var acrossClients, acrossAttempts signAgreement
	for _, modelIndex := range checker.scope.ModelIndexes {
		modelChecker := modelChecker{checker, checker.models[modelIndex], &checker.history.Models[modelIndex]}
		signCount := min(history.NoiseSignCount, modelChecker.getVectorLength())
		previousByClient := map[[2]uint16]*history.Client{}
		for index := range modelChecker.record.Attempts {
			attempt := &modelChecker.record.Attempts[index]
			compareClients := func(pooled *signAgreement, client, previous *history.Client) {
				if previous == nil {
					return
				}
				agreement := compareSigns(client.NoiseSigns, previous.NoiseSigns, signCount)
				pooled.equalCount += agreement.equalCount
				pooled.signCount += agreement.signCount
				if !agreement.isIndependent() {
					modelChecker.addAttemptViolation(CheckCharge, attempt.ID,
						"the noise of client %d/%d agrees with an earlier vector of client %d/%d in %.0f of %d signs",
						client.Hospital, client.Index, previous.Hospital, previous.Index, agreement.equalCount, signCount)
				}
			}
			var previous *history.Client
			for index := range attempt.Clients {
				client := &attempt.Clients[index]
				if client.Upload == history.UploadNotSent {
					continue
				}
				if seenSigns[client.NoiseSigns] {
					modelChecker.addAttemptViolation(CheckCharge, attempt.ID, "client %d/%d repeated the noise of another vector",
						client.Hospital, client.Index)
				}
				id := [2]uint16{client.Hospital, client.Index}
				compareClients(&acrossClients, client, previous)
				compareClients(&acrossAttempts, client, previousByClient[id])
				seenSigns[client.NoiseSigns], previous, previousByClient[id] = true, client, client
			}
		}
	}
	for name, agreement := range map[string]signAgreement{"clients": acrossClients, "rounds and attempts": acrossAttempts} {
		if !agreement.isIndependent() {
			checker.addViolation(CheckCharge, "noise is correlated across %s: %.0f of %.0f signs agree",
				name, agreement.equalCount, agreement.signCount)
		}
	}
}
