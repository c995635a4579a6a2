package researcher

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

type evaluationReportResult struct {
	Study         string                  `json:"study"`
	Kind          string                  `json:"kind"`
	Version       uint64                  `json:"version"`
	Groups        []evaluationGroupResult `json:"groups"`
	ScoreBinEdges []float64               `json:"score_bin_edges,omitempty"`
	Note          string                  `json:"note"`
	Rows          []resultRow             `json:"rows"`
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
	var isCSV bool
	command := &cobra.Command{
		Use:   "results NAME",
		Short: "Print a study's statistics or an evaluation's figures, with 95% intervals",
		Long: `Print every value of a statistics round or an evaluation round with its 95% interval, for all patients and
for each group of group_by. Reading costs nothing. --csv, and "rows" of --json, have one row for each value.
With --json an evaluation also has each label's score histogram.

` + severalHospitalsNote,
		Example: `  pomona study results baseline
  pomona study results baseline --csv > baseline.csv
  pomona study results heart --version 10 --json`,
		Args: common.RequireArguments("NAME"),
	}
	printResults := func(result any, rows []resultRow, printText func(io.Writer)) error {
		if isCSV {
			return writeResultsCSV(app.Stdout, rows)
		}
		return app.PrintResult(result, printText)
	}
	command.RunE = app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
		if isCSV && app.IsJSON {
			return common.NewUsageError("--csv and --json are both set, expected one")
		} else if version == 0 && command.Flags().Changed("version") {
			return common.NewUsageError("--version is 0, expected the number of a round, from 1")
		}
		response, err := session.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: arguments[0]})
		if err != nil {
			return err
		}
		if spec, err := studyspec.Parse(response.GetStudy().GetSpec()); err != nil {
			return err
		} else if spec.IsStatistics() {
			result, err := fetchStatisticsResult(ctx, session, response.GetStudy(), version)
			if err != nil {
				return err
			}
			if isCSV {
				result.printOmissions(app.Stderr)
			}
			return printResults(result, result.Rows, result.printText)
		}
		if version == 0 {
			if version, err = findLatestEvaluation(ctx, session, arguments[0]); err != nil {
				return err
			}
		}
		report, err := session.FetchEvaluationReport(ctx, arguments[0], version)
		if err != nil {
			return err
		}
		result := newEvaluationReportResult(arguments[0], version, report)
		return printResults(result, result.Rows, result.printText)
	})
	command.Flags().Uint64Var(&version, "version", 0, "`VERSION` that the round released, which is its number (default: the latest with results)")
	command.Flags().BoolVar(&isCSV, "csv", false, "print CSV with one row for each value")
	return command
}

func findLatestEvaluation(ctx context.Context, session *common.Session, study string) (version uint64, err error) {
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
	result := evaluationReportResult{Study: study, Kind: "evaluation", Version: version, ScoreBinEdges: report.GetScoreBinEdges(), Note: severalHospitalsNote}
	for _, group := range report.GetGroups() {
		result.Groups = append(result.Groups, evaluationGroupResult{
			group.GetAttribute(), group.GetValue(), newFigureResults(group.GetFigures()), group.GetNegativeCounts(), group.GetPositiveCounts(),
		})
		// Every group has the same figures.
		result.figureNames = common.ConvertAll(evaluation.ListFigures(group.GetFigures()), func(figure evaluation.Figure) string { return figure.Name })
		for _, name := range result.figureNames {
			key := resultKey{Statistic: result.Kind, Function: result.Kind, Attribute: group.GetAttribute(), Group: group.GetValue(), Figure: name}
			result.Rows = append(result.Rows, resultRow{key, result.Groups[len(result.Groups)-1].Figures[name]})
		}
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
