package researcher

import (
	"fmt"
	"math"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
)

// This file formats an evaluation's figures, for every command that prints them.

const (
	severalHospitalsNote = "A patient of several hospitals contributes one hospital's rows."
	intervalNote         = "Brackets are 95% intervals for the evaluated patients."
)

type estimateResult struct {
	Value float64 `json:"value"`
	Lower float64 `json:"lower"`
	// Upper is null if the figure has no upper bound.
	Upper     *float64 `json:"upper"`
	isUnknown bool
}

// figureResults maps the name of a field of EvaluationFigures to its estimate.
type figureResults map[string]estimateResult

func newFigureResults(figures *pomonav1.EvaluationFigures) figureResults {
	results := figureResults{}
	for _, figure := range evaluation.ListFigures(figures) {
		result := estimateResult{Value: figure.Value, Lower: figure.Lower, isUnknown: figure.IsUnknown()}
		if !math.IsInf(figure.Upper, 1) {
			result.Upper = new(figure.Upper)
		}
		results[figure.Name] = result
	}
	return results
}

func (estimate estimateResult) formatInterval() string {
	if estimate.isUnknown {
		return "unknown"
	}
	return estimate.formatBrackets()
}

// formatBrackets requires Upper. It prints two significant digits of the interval's width, and at most six decimals.
func (estimate estimateResult) formatBrackets() string {
	decimalCount := int(min(max(1-math.Floor(math.Log10(*estimate.Upper-estimate.Lower)), 0), 6))
	return fmt.Sprintf("%.[1]*[2]f [%.[1]*[3]f, %.[1]*[4]f]", decimalCount, estimate.Value, estimate.Lower, *estimate.Upper)
}

type evaluationResult struct {
	Loss         float64  `json:"loss"`
	Accuracy     *float64 `json:"accuracy,omitempty"`
	AUROC        *float64 `json:"auroc,omitempty"`
	PatientCount float64  `json:"patient_count"`
	// A study of format_version 1 has no Figures.
	Noise   float64       `json:"noise,omitempty"`
	Figures figureResults `json:"figures,omitempty"`
}

func newEvaluationResult(metrics *pomonav1.Evaluation) *evaluationResult {
	if metrics == nil {
		return nil
	}
	return &evaluationResult{metrics.Loss, metrics.Accuracy, metrics.Auroc, metrics.PatientCount, metrics.Noise, newFigureResults(metrics.Figures)}
}

// formatMetrics returns the main figures on one line.
func (result *evaluationResult) formatMetrics() string {
	if len(result.Figures) == 0 {
		return result.formatFirstFormat()
	}
	text := "loss " + result.Figures["loss"].formatInterval()
	for _, figure := range [][2]string{
		{"accuracy", "accuracy"}, {"auroc", "AUROC"}, {"calibration", "calibration"}, {"clipped_fraction", "clipped fraction"},
	} {
		if estimate, found := result.Figures[figure[0]]; found {
			text += ", " + figure[1] + " " + estimate.formatInterval()
		}
	}
	// Noise alone gives a positive lower bound in one evaluation of 40, but rarely one as large as the rest of the interval.
	if clamped := result.Figures["clamped_loss_fraction"]; clamped.Lower > clamped.Value/2 {
		text += ", loss clamped at max_loss for a fraction " + clamped.formatInterval()
	}
	return text
}

func (result *evaluationResult) formatFirstFormat() string {
	text := fmt.Sprintf("loss %.4g", result.Loss)
	if result.Accuracy != nil {
		text += fmt.Sprintf(", accuracy %.3f ± %.3f", *result.Accuracy, result.Noise)
	}
	if result.AUROC != nil {
		text += fmt.Sprintf(", AUROC %.3f", *result.AUROC)
	}
	return text
}

// formatNote returns what a reader of formatMetrics must know.
func (result *evaluationResult) formatNote() string {
	if len(result.Figures) == 0 {
		return "The ± is a standard deviation, if each hospital has one client. " + severalHospitalsNote
	}
	return intervalNote + " " + severalHospitalsNote
}
