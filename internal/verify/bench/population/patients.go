// Package population derives a workload's patients, cohorts, schedules and dropouts from its seed.
// It knows nothing of the service.
package population

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/bench/draw"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

const (
	minHotHospitalCount        = 3
	furtherHospitalProbability = 0.2
	// maxRedrawCount bounds the draws of a hospital that the patient does not have yet.
	maxRedrawCount = 64
)

// Patients computes any patient's attributes from its index, and stores none of them.
type Patients struct {
	workload                           *workload.Workload
	hospitals, classes                 draw.Distribution
	hospitalSeed, classSeed, priorSeed draw.Value
}

// NewPatients returns the patients of a workload.
func NewPatients(definition *workload.Workload) *Patients {
	var classFractions []float64
	for _, class := range definition.AllowanceClasses {
		classFractions = append(classFractions, class.Fraction)
	}
	return &Patients{
		workload:     definition,
		hospitals:    draw.NewDistribution(draw.ListZipfWeights(definition.HospitalCount, definition.HospitalZipfExponent)),
		classes:      draw.NewDistribution(classFractions),
		hospitalSeed: draw.NewValue(definition.Seed, "patient hospitals"),
		classSeed:    draw.NewValue(definition.Seed, "patient class"),
		priorSeed:    draw.NewValue(definition.Seed, "prior spend"),
	}
}

// AppendHospitals appends the distinct hospitals of a patient, its first hospital first.
func (patients *Patients) AppendHospitals(hospitals []uint16, patientIndex int) []uint16 {
	seed := patients.hospitalSeed.Derive(patientIndex)
	count, probability := 1, patients.workload.MultiHospitalFraction
	if patientIndex < patients.workload.HotPatientCount {
		count, probability = minHotHospitalCount, furtherHospitalProbability
	}
	for count < min(workload.MaxHospitalsPerPatient, patients.workload.HospitalCount) && seed.Derive(-count).ToFraction() < probability {
		count, probability = count+1, furtherHospitalProbability
	}
	start := len(hospitals)
	for drawCount := 0; len(hospitals) < start+count; drawCount++ {
		hospital := uint16(patients.hospitals.DrawIndex(seed.Derive(drawCount)))
		if drawCount >= maxRedrawCount {
			// A steep exponent leaves the other hospitals almost no weight; take the next largest.
			hospital = uint16(drawCount - maxRedrawCount)
		}
		if !slices.Contains(hospitals[start:], hospital) {
			hospitals = append(hospitals, hospital)
		}
	}
	return hospitals
}

// GetClass returns the index of a patient's allowance class.
func (patients *Patients) GetClass(patientIndex int) int {
	return patients.classes.DrawIndex(patients.classSeed.Derive(patientIndex))
}

// optOutUnits is both the capacity and the prior spend of an opt-out, since a policy's capacity must
// be positive.
const optOutUnits = 1

// GetCapacityUnits returns the allowance of a class.
func (patients *Patients) GetCapacityUnits(classIndex int) uint64 {
	return max(optOutUnits, convertToUnits(patients.workload.AllowanceClasses[classIndex].Allowance))
}

// GetPriorSpendUnits returns what a patient of the given class has spent before the run.
func (patients *Patients) GetPriorSpendUnits(patientIndex, classIndex int) uint64 {
	class := patients.workload.AllowanceClasses[classIndex]
	if class.Allowance == 0 {
		return optOutUnits
	}
	return convertToUnits(min(class.Allowance, patients.priorSeed.Derive(patientIndex).ToRange(class.MinPriorSpend, class.MaxPriorSpend)))
}

func convertToUnits(rho float64) uint64 { return uint64(math.Round(rho * workload.UnitsPerRho)) }

// Tokens maps patient indexes to the tokens that the service sees.
type Tokens struct {
	layout      workload.Layout
	seed        draw.Value
	permutation draw.Permutation
	// identifiers is set for the layout by_hospital, which no formula gives.
	identifiers []uint32
}

// NewTokens returns the tokens of the workload's patient_id_layout.
func NewTokens(patients *Patients) *Tokens {
	definition := patients.workload
	seed := draw.NewValue(definition.Seed, "patient identifier")
	tokens := &Tokens{layout: definition.PatientIDLayout, seed: seed, permutation: draw.NewPermutation(seed, definition.PatientCount)}
	if tokens.layout != workload.LayoutByHospital {
		return tokens
	}
	// A counting sort by key, which is 0 for a hot patient and otherwise 1 plus the first hospital.
	tokens.identifiers = make([]uint32, definition.PatientCount)
	nextIdentifiers := make([]uint32, definition.HospitalCount+2)
	var hospitals []uint16
	for patientIndex := range tokens.identifiers {
		if patientIndex >= definition.HotPatientCount {
			hospitals = patients.AppendHospitals(hospitals[:0], patientIndex)
			tokens.identifiers[patientIndex] = 1 + uint32(hospitals[0])
		}
		nextIdentifiers[1+tokens.identifiers[patientIndex]]++
	}
	for key := 1; key < len(nextIdentifiers); key++ {
		nextIdentifiers[key] += nextIdentifiers[key-1]
	}
	for patientIndex, key := range tokens.identifiers {
		tokens.identifiers[patientIndex] = nextIdentifiers[key]
		nextIdentifiers[key]++
	}
	return tokens
}

// GetIdentifier returns a patient's identifier, which no other patient has.
func (tokens *Tokens) GetIdentifier(patientIndex int) uint64 {
	switch tokens.layout {
	case workload.LayoutByHospital:
		return uint64(tokens.identifiers[patientIndex])
	case workload.LayoutShuffled:
		return uint64(tokens.permutation.GetElement(patientIndex))
	default:
		return uint64(tokens.seed.Derive(patientIndex))
	}
}

// tokenPrefix precedes the identifier, so that identifier 0 is not the all-zero token.
const tokenPrefix = "pomona-bench patient id "

// GetToken returns a patient's token: tokenPrefix, then the identifier in big-endian order.
func (tokens *Tokens) GetToken(patientIndex int) (token patient.Token) {
	binary.BigEndian.PutUint64(token[copy(token[:], tokenPrefix):], tokens.GetIdentifier(patientIndex))
	return token
}
