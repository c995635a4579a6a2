package demo

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/pomona-consortium/pomona/client"
)

const (
	// diagnosisSignal and hospitalBias are the standard deviations, in each feature, of a
	// diagnosis's mean and of a hospital's instruments. The variation between records is 1.
	diagnosisSignal = 0.15
	hospitalBias    = 0.1

	// extraHospitalProbability is the chance of each hospital after a patient's first.
	extraHospitalProbability = 0.2
	// priorSpendProbability is the chance that earlier studies have used between
	// minPriorSpendShare and all of a patient's allowance.
	priorSpendProbability = 0.25
	minPriorSpendShare    = 0.85

	heldOutRecordCount = 1000
)

// record is one labelled example.
type record struct {
	features  []float32
	diagnosis int
}

// person is a synthetic patient.
type person struct {
	token           client.Token
	priorSpendShare float64
	// recordsByHospital has one record for each hospital that treated the patient.
	recordsByHospital map[int]record
}

// population is the demo's data. It depends only on the arguments of generatePopulation.
type population struct {
	people []person
	// heldOut belongs to no patient, so evaluating on it costs no allowance.
	heldOut []record
}

func generatePopulation(random *rand.Rand, patientCount int) *population {
	diagnosisMeans := make([][]float32, diagnosisCount)
	for diagnosis := range diagnosisMeans {
		diagnosisMeans[diagnosis] = drawNormalVector(random, featureCount, diagnosisSignal)
	}
	hospitalOffsets := make([][]float32, hospitalCount)
	for hospital := range hospitalOffsets {
		hospitalOffsets[hospital] = drawNormalVector(random, featureCount, hospitalBias)
	}
	drawRecord := func(diagnosis, hospital int) record {
		features := drawNormalVector(random, featureCount, 1)
		addScaled(features, diagnosisMeans[diagnosis], 1)
		addScaled(features, hospitalOffsets[hospital], 1)
		return record{features, diagnosis}
	}

	generated := &population{}
	for number := range patientCount {
		person := person{token: sha256.Sum256(fmt.Appendf(nil, "demo patient %d", number)), recordsByHospital: map[int]record{}}
		if random.Float64() < priorSpendProbability {
			person.priorSpendShare = minPriorSpendShare + (1-minPriorSpendShare)*random.Float64()
		}
		diagnosis := random.IntN(diagnosisCount)
		for _, hospital := range random.Perm(hospitalCount) {
			person.recordsByHospital[hospital] = drawRecord(diagnosis, hospital)
			if random.Float64() >= extraHospitalProbability {
				break
			}
		}
		generated.people = append(generated.people, person)
	}
	for number := range heldOutRecordCount {
		generated.heldOut = append(generated.heldOut, drawRecord(number%diagnosisCount, random.IntN(hospitalCount)))
	}
	return generated
}

// selectPeople returns the patients of one hospital.
func (population *population) selectPeople(hospital int) []person {
	return slices.DeleteFunc(slices.Clone(population.people), func(person person) bool {
		_, isTreated := person.recordsByHospital[hospital]
		return !isTreated
	})
}

func (population *population) countMultiHospitalPeople() int {
	count := 0
	for _, person := range population.people {
		if len(person.recordsByHospital) > 1 {
			count++
		}
	}
	return count
}

func drawNormalVector(random *rand.Rand, length int, standardDeviation float64) []float32 {
	vector := make([]float32, length)
	for index := range vector {
		vector[index] = float32(random.NormFloat64() * standardDeviation)
	}
	return vector
}
