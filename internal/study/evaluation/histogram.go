package evaluation

import (
	"math"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// maxLogit bounds the equal bins of the logit scale. It is a probability of 1 in 22,000.
const maxLogit = 10

// findScoreBin returns the bin of a probability from 0 to 1.
func findScoreBin(settings *pomonav1.EvaluationSpec, probability float64) int {
	position, binCount := probability, int(settings.GetScoreBinCount())
	if settings.GetScoreScale() == logitScale {
		position = (math.Log(probability/(1-probability)) + maxLogit) / (2 * maxLogit)
	}
	return min(int(clampToUnit(position)*float64(binCount)), binCount-1)
}

// listScoreBinEdges returns the probabilities that bound the bins, from 0 to 1.
func listScoreBinEdges(settings *pomonav1.EvaluationSpec) []float64 {
	binCount := int(settings.GetScoreBinCount())
	if binCount == 0 {
		return nil
	}
	edges := make([]float64, binCount+1)
	for index := range edges {
		edges[index] = float64(index) / float64(binCount)
		if settings.GetScoreScale() == logitScale && index > 0 && index < binCount {
			edges[index] = 1 / (1 + math.Exp(maxLogit*(1-2*edges[index])))
		}
	}
	return edges
}
