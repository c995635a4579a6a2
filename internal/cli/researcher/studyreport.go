package researcher

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/cli/common"
)

type reportResult struct {
	Name              string  `json:"name"`
	Hash              string  `json:"hash"`
	Project           string  `json:"project,omitempty"`
	State             string  `json:"state"`
	Epsilon           float64 `json:"epsilon"`
	Delta             float64 `json:"delta"`
	Order             int     `json:"order"`
	PlannedEpsilon    float64 `json:"planned_epsilon"`
	ChargedRoundCount uint64  `json:"charged_round_count"`
	RoundCount        uint64  `json:"round_count"`
	// denial is of the charged round that denied the most.
	denial
	Assumptions  []string `json:"assumptions"`
	ModelVersion uint64   `json:"model_version"`
	ModelSHA256  string   `json:"model_sha256,omitempty"`
	// Receipt is as "audit receipt" prints it, and null for version 0.
	Receipt json.RawMessage `json:"receipt"`
}

func (app *application) newStudyReportCommand() *cobra.Command {
	var delta float64
	command := &cobra.Command{
		Use:   "report NAME",
		Short: "Print the (epsilon, delta) to cite, with its assumptions, the denied fraction and the model's receipt",
		Long: `Print one (epsilon, delta) that covers every round for which the study was charged, and so every model and
evaluation that it has released. The report also has the highest fraction of the cohort that a charged round
denied for lack of allowance, in steps of 5%, and the receipt of the latest model.`,
		Example: `  pomona study report heart
  pomona study report heart --delta 1e-7 --json`,
		Args: common.RequireArguments("NAME"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			if !(delta > 0 && delta < 1) {
				return common.NewUsageError("--delta is %v, expected more than 0 and less than 1", delta)
			}
			report, err := session.FetchStudyReport(ctx, arguments[0], delta)
			if err != nil {
				return err
			}
			result, err := newReportResult(report)
			if err != nil {
				return err
			}
			return app.PrintResult(result, result.printText)
		}),
	}
	command.Flags().Float64Var(&delta, "delta", common.DefaultStudyDelta, "delta `D` at which epsilon is stated")
	return command
}

func newReportResult(report *client.StudyReport) (*reportResult, error) {
	study, err := newStudyResult(report.Study)
	if err != nil {
		return nil, err
	}
	result := &reportResult{
		Name: study.Name, Hash: study.Hash, Project: study.Project, State: study.State,
		Epsilon: report.Epsilon, Delta: report.Delta, Order: report.Order, PlannedEpsilon: report.PlannedEpsilon,
		ChargedRoundCount: study.ChargedRoundCount, RoundCount: study.RoundCount, Assumptions: report.Assumptions,
		ModelVersion: study.LatestVersion,
		denial:       newDenial(report.Study.GetPeakDeniedPercent(), report.Study.GetMeasuredRoundCount() >= study.ChargedRoundCount),
	}
	// The model of a statistics study is a constant, whose hash identifies no result.
	if !report.IsStatistics {
		result.ModelSHA256 = hex.EncodeToString(report.Receipt.GetModelSha256())
	}
	if report.Receipt != nil {
		var line bytes.Buffer
		err = audit.WriteJSONLine(&line, report.Receipt)
		result.Receipt = bytes.TrimSpace(line.Bytes())
	}
	return result, err
}

func (result *reportResult) printText(writer io.Writer) {
	fmt.Fprintf(writer, "Study:\t%s\nHash:\t%s\nState:\t%s\nRounds:\t%d of %d\n",
		result.Name, result.Hash, result.State, result.ChargedRoundCount, result.RoundCount)
	fmt.Fprintf(writer, "Guarantee:\t(epsilon = %s, delta = %v)-differential privacy for each patient\n", common.FormatUpperBound(result.Epsilon), result.Delta)
	if result.deniedText != "" {
		fmt.Fprintf(writer, "Denied:\t%s for lack of allowance, in the round that denied the most\n", result.deniedText)
	} else {
		fmt.Fprintln(writer, "Denied:\tnot measured")
	}
	if result.ModelSHA256 != "" {
		fmt.Fprintf(writer, "Model:\tversion %d, with SHA-256 %s\n", result.ModelVersion, result.ModelSHA256)
	}
	fmt.Fprintln(writer, "\nAssumptions:")
	for _, assumption := range result.Assumptions {
		fmt.Fprintln(writer, "-", assumption)
	}
	if result.Receipt != nil {
		fmt.Fprintf(writer, "\nReceipt, for 'pomona audit verify-receipt':\n%s\n", result.Receipt)
	}
}
