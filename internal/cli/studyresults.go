package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
)

type evaluationReportResult struct {
	Study         string                  `json:"study"`
	Version       uint64                  `json:"version"`
	Groups        []evaluationGroupResult `json:"groups"`
	ScoreBinEdges []float64               `json:"score_bin_edges,omitempty"`
	Note          string                  `json:"note"`
	figureNames   []string
}

// evaluationGroupResult has no attribute and no value for all patients.
type evaluationGroupResult struct {
	Attribute      string        `json:"attribute,omitempty"`
	Value          string        `json:"value,omitempty"`
	Figures        figureResults `json:"figures"`
	NegativeCounts []float32     `json:"negative_counts,omitempty"`
	PositiveCounts []float32     `json:"positive_counts,omitempty"`
}

func (app *application) newStudyResultsCommand() *cobra.Command {
	var version uint64
	command := &cobra.Command{
		Use:   "results NAME",
		Short: "Print an evaluation's figures with 95% intervals, for all patients and for each group",
		Long: `Print every figure of an evaluation round with its 95% interval, for all patients and for each group
of the study's group_by. With --json the result also has each label's score histogram. Reading costs nothing.

` + severalHospitalsNote,
		Example: `  pomona study results heart
  pomona study results heart --version 10 --json`,
		Args: requireArguments("NAME"),
	}
	command.RunE = app.runWithSession(func(ctx context.Context, session *session, arguments []string) (err error) {
		if !command.Flags().Changed("version") {
			if version, err = session.findLatestEvaluation(ctx, arguments[0]); err != nil {
				return err
			}
		}
		report, err := session.FetchEvaluationReport(ctx, arguments[0], version)
		if err != nil {
			return err
		}
		result := newEvaluationReportResult(arguments[0], version, report)
		return app.printResult(result, result.printText)
	})
	command.Flags().Uint64Var(&version, "version", 0, "`VERSION` that the evaluation round released (default: the latest such version)")
	return command
}

func (session *session) findLatestEvaluation(ctx context.Context, study string) (version uint64, err error) {
	response, err := session.ListModels(ctx, &pomonav1.ListModelsRequest{Study: study})
	if err != nil {
		return 0, err
	}
	for _, model := range slices.Backward(response.GetModels()) {
		if model.GetEvaluation().GetFigures() != nil {
			return model.GetVersion(), nil
		} else if model.GetEvaluation() != nil {
			return 0, fmt.Errorf("study %q has format_version 1, whose evaluations have no report: see 'pomona model list %[1]s'", study)
		}
	}
	return 0, fmt.Errorf("study %q has no evaluated version: it needs [evaluation] in its file, and a finished evaluation round", study)
}

func newEvaluationReportResult(study string, version uint64, report *pomonav1.EvaluationReport) evaluationReportResult {
	result := evaluationReportResult{Study: study, Version: version, ScoreBinEdges: report.GetScoreBinEdges(), Note: severalHospitalsNote}
	for _, group := range report.GetGroups() {
		result.Groups = append(result.Groups, evaluationGroupResult{
			group.GetAttribute(), group.GetValue(), newFigureResults(group.GetFigures()), group.GetNegativeCounts(), group.GetPositiveCounts(),
		})
		// Every group has the same figures.
		result.figureNames = convertAll(evaluation.ListFigures(group.GetFigures()), func(figure evaluation.Figure) string { return figure.Name })
	}
	return result
}

func (result evaluationReportResult) printText(writer io.Writer) {
	fmt.Fprintf(writer, "Evaluation of version %d of study %s.\n%s %s\n", result.Version, result.Study, intervalNote, severalHospitalsNote)
	for _, group := range result.Groups {
		if group.Attribute == "" {
			fmt.Fprintln(writer, "\nAll patients")
		} else {
			fmt.Fprintf(writer, "\n%s = %s\n", group.Attribute, group.Value)
		}
		for _, name := range result.figureNames {
			fmt.Fprintf(writer, "  %s\t%s\n", name, group.Figures[name].formatInterval())
		}
	}
}
