package researcher

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/study/statistics"
)

// This file has what 'study results' and 'study plan' print for a statistics study.

const statisticsNote = "A patient of several hospitals contributes one hospital's rows, so a count of what ever happened to a patient is too low."

type statisticsResult struct {
	Study   string `json:"study"`
	Kind    string `json:"kind"`
	Version uint64 `json:"version"`
	// denial is the highest of any round.
	denial
	Note string      `json:"note"`
	Rows []resultRow `json:"rows"`
}

// fetchStatisticsResult selects the latest round if version is 0.
func fetchStatisticsResult(ctx context.Context, session *common.Session, study *pomonav1.Study, version uint64) (statisticsResult, error) {
	if study.GetLatestVersion() == 0 {
		return statisticsResult{}, newNoResultsError(study)
	}
	version = cmp.Or(version, study.GetLatestVersion())
	results, err := session.FetchStatistics(ctx, study.GetName(), version)
	return statisticsResult{
		Study: study.GetName(), Kind: "statistics", Version: version, Note: statisticsNote, Rows: common.ConvertAll(results, newResultRow),
		denial: newDenial(study.GetPeakDeniedPercent(), study.GetMeasuredRoundCount() >= study.GetLatestVersion()),
	}, err
}

func newNoResultsError(study *pomonav1.Study) error {
	described, err := newStudyResult(study)
	if err != nil {
		return err
	}
	state := study.GetState()
	if (state == pomonav1.StudyState_STUDY_STATE_COMPLETE || state == pomonav1.StudyState_STUDY_STATE_STOPPED) && !study.GetReleasePending() {
		return fmt.Errorf("study %q has ended without results, and is %s", study.GetName(), described.formatState())
	}
	return fmt.Errorf("study %q has no results yet: %s", study.GetName(),
		cmp.Or(study.GetStateReason(), study.GetFailureReason(), "'pomona study watch' follows its round"))
}

func (result statisticsResult) printText(writer io.Writer) {
	fmt.Fprintf(writer, "Statistics of study %s, round %d. Brackets are 95%% intervals for the admitted patients.\n", result.Study, result.Version)
	result.printOmissions(writer)
	printStatisticTables(writer, result.Rows)
}

// printOmissions says which rows and patients the values lack.
func (result statisticsResult) printOmissions(writer io.Writer) {
	fmt.Fprintln(writer, result.Note)
	if result.deniedText != "" {
		fmt.Fprintf(writer, "Left out for lack of allowance: %s.\n", result.deniedText)
	}
}

// plannedInterval is the expected interval of one value.
type plannedInterval struct {
	resultKey
	HalfWidth float64 `json:"half_width"`
}

func newPlannedInterval(result statistics.Result) plannedInterval {
	return plannedInterval{newResultKey(result), result.GetHalfWidth()}
}

// printPlannedIntervals has a line for each figure, for all patients and for the groups of each attribute.
func printPlannedIntervals(writer io.Writer, intervals []plannedInterval, cohortSize int) {
	fmt.Fprintf(writer, "\nThe 95%% intervals, if %s match where and spread evenly over the groups, bins and bounds:\n",
		common.FormatCount(cohortSize, "patient"))
	fmt.Fprintln(writer, "STATISTIC\tFIGURE\tPATIENTS\tINTERVAL")
	var lines []resultKey
	widthsByLine := map[resultKey][]float64{}
	for _, interval := range intervals {
		line := resultKey{Statistic: interval.Statistic, Attribute: interval.Attribute, Figure: interval.Figure}
		if widthsByLine[line] = append(widthsByLine[line], interval.HalfWidth); len(widthsByLine[line]) == 1 {
			lines = append(lines, line)
		}
	}
	for _, line := range lines {
		patients := "all"
		if line.Attribute != "" {
			patients = "by " + line.Attribute
		}
		widths := slices.Compact([]string{formatHalfWidth(slices.Min(widthsByLine[line])), formatHalfWidth(slices.Max(widthsByLine[line]))})
		fmt.Fprintf(writer, "%s\t%s\t%s\t± %s\n", line.Statistic, line.Figure, patients, strings.Join(widths, " to "))
	}
}

func formatHalfWidth(halfWidth float64) string {
	if halfWidth >= 10 {
		return fmt.Sprintf("%.0f", halfWidth)
	}
	return fmt.Sprintf("%.2g", halfWidth)
}
