package hospital

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/statistics"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
	"github.com/pomona-consortium/pomona/internal/training/agent/daemon"
	"github.com/pomona-consortium/pomona/internal/training/table"
)

// review is what a hospital decides on. The hash covers all of it but the owner, the project and the policies.
type review struct {
	Study       string              `json:"study"`
	Hash        approval.Hash       `json:"hash"`
	Description string              `json:"description"`
	Owner       string              `json:"owner"`
	Project     string              `json:"project"`
	Table       string              `json:"table"`
	Columns     []string            `json:"columns"`
	Where       string              `json:"where,omitempty"`
	Statistics  []string            `json:"statistics,omitempty"`
	RoundCount  uint64              `json:"round_count"`
	Costs       []common.PolicyCost `json:"costs"`
	// ProjectBalances include this study's grant.
	ProjectBalances []common.ProjectBalance `json:"project_balances"`
	IsApproved      bool                    `json:"approved"`
	// StandingRefusals say why the project's standing approvals do not cover the study.
	StandingRefusals []string `json:"standing_refusals,omitempty"`
	// Problems would keep the agent from running the study.
	Problems []string    `json:"problems,omitempty"`
	Code     *codeReview `json:"code,omitempty"`

	// candidate is nil if no standing approval could cover the study.
	candidate *approval.Candidate
}

func (app *application) newAgentReviewCommand() *cobra.Command {
	var isFull bool
	var outputDirectory string
	command := &cobra.Command{
		Use:   "review STUDY",
		Short: "Show a study's purpose, columns, cost and code, before you approve it",
		Long: `Show a study's purpose, owner, columns and cost, its project's total, and its code. If this agent has approved a
similar bundle of the same project, the code is shown as the difference from that one. The command changes nothing.`,
		Example: "  pomona agent review heart",
		Args:    common.RequireArguments("STUDY"),
	}
	command.RunE = app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
		loaded, approvals, err := app.loadAgent()
		if err != nil {
			return err
		}
		result, spec, err := fetchReview(ctx, session, loaded, approvals, arguments[0])
		if err != nil {
			return err
		}
		if spec.GetCode() != nil {
			err = result.addCode(ctx, session, loaded, approvals, spec, isFull)
		} else if outputDirectory != "" {
			err = common.NewUsageError("--output is set, but study %q has no bundle", result.Study)
		}
		if err == nil && outputDirectory != "" {
			err = result.Code.bundle.Extract(outputDirectory)
		}
		if err != nil {
			return err
		}
		if err := app.PrintResult(result, result.printTerms); err != nil || app.IsJSON {
			return err
		}
		// PrintResult would take the code's tabs for columns.
		_, err = io.WriteString(app.Stdout, result.Code.formatText()+result.formatNextSteps())
		return err
	})
	command.Flags().BoolVar(&isFull, "full", false, "show all of the code, even if a similar bundle is approved")
	command.Flags().StringVar(&outputDirectory, "output", "", "also write the bundle's files to this new `DIRECTORY`")
	return command
}

func (app *application) loadAgent() (*config.Config, *approval.Store, error) {
	loaded, err := app.LoadConfig()
	if err != nil {
		return nil, nil, err
	}
	approvals, err := daemon.OpenApprovals(loaded)
	return loaded, approvals, err
}

// fetchReview leaves Code unset.
func fetchReview(
	ctx context.Context, session *common.Session, loaded *config.Config, approvals *approval.Store, name string,
) (*review, *studyspec.Spec, error) {
	response, err := session.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: name})
	if err != nil {
		return nil, nil, err
	}
	study := response.GetStudy()
	spec, err := studyspec.Parse(study.GetSpec())
	policies, policyErr := session.FetchPolicies(ctx)
	standing, standingErr := approvals.ListStanding()
	if err := cmp.Or(err, policyErr, standingErr); err != nil {
		return nil, nil, err
	}
	_, approvalErr := approvals.CheckApproval(name, spec.Hash)
	result := &review{
		Study: spec.GetName(), Hash: spec.Hash, Description: spec.GetDescription(), Owner: study.GetOwner(), Project: study.GetProject(),
		Table: spec.GetData().GetTable(), Columns: spec.GetData().GetColumns(), Where: spec.GetData().GetWhere(),
		Statistics: common.ConvertAll(spec.GetStatistics(), describeStatistic), RoundCount: spec.GetRoundCount(), IsApproved: approvalErr == nil,
	}
	if result.Costs, err = common.ComputeStudyCosts(policies, study, spec, spec.GetRoundCount()); err != nil {
		return nil, nil, err
	}
	// A study has no project before cluster version 4.
	if result.Project != "" {
		project, err := session.GetProject(ctx, &pomonav1.GetProjectRequest{Name: result.Project})
		if err != nil {
			return nil, nil, err
		}
		for _, policy := range policies {
			result.ProjectBalances = append(result.ProjectBalances, common.NewProjectBalance(project.GetProject(), policy))
		}
	}
	if candidate, err := approval.NewCandidate(spec, result.Project, policies); err == nil {
		if result.candidate = &candidate; !result.IsApproved {
			result.StandingRefusals = approval.ExplainRefusals(standing, candidate, time.Now())
		}
		result.addProblem(table.NewRegistry(loaded.Agent.DataDirectory).CheckStudy(spec.StudySpec))
	}
	return result, spec, nil
}

// describeStatistic has every expression that the statistic evaluates.
func describeStatistic(settings *pomonav1.Statistic) string {
	description := statistics.Describe(settings)
	for _, group := range settings.GetGroupBy() {
		description += fmt.Sprintf(", grouped by %s (%s)", group.GetAttribute(), strings.Join(group.GetValues(), ", "))
	}
	return strings.Map(replaceUnprintable, description)
}

func (result *review) addProblem(err error) {
	if err != nil {
		result.Problems = append(result.Problems, err.Error())
	}
}

// printField indents each further line, so that a researcher's text cannot pass for another field.
func printField(writer io.Writer, label, text string) {
	for line := range strings.Lines(text) {
		fmt.Fprintf(writer, "%s\t%s\n", label, strings.Map(replaceUnprintable, strings.TrimRight(line, "\r\n")))
		label = ""
	}
}

func replaceUnprintable(character rune) rune {
	if unicode.IsPrint(character) {
		return character
	}
	return ' '
}

func (result *review) printTerms(writer io.Writer) {
	fmt.Fprintf(writer, "Study:\t%s\nHash:\t%x\n", result.Study, result.Hash)
	printField(writer, "Purpose:", cmp.Or(result.Description, "not stated"))
	printField(writer, "Owner:", result.Owner)
	printField(writer, "Project:", result.Project)
	printField(writer, "Table:", result.Table)
	printField(writer, "Columns:", strings.Join(result.Columns, ", "))
	printField(writer, "Rows:", result.Where)
	printField(writer, "Statistics:", strings.Join(result.Statistics, "\n"))
	if code := result.Code; code != nil {
		fmt.Fprintf(writer, "Bundle:\t%x\nEntry point:\t%s\n", code.Digest, code.EntryPoint)
		for _, name := range slices.Sorted(maps.Keys(code.FrozenWeights)) {
			fmt.Fprintf(writer, "Frozen weights:\t%s, with SHA-256 %x\n", name, code.FrozenWeights[name])
		}
	} else if len(result.Statistics) == 0 {
		fmt.Fprintln(writer, "Bundle:\tnone, so the hash does not cover the program, and the hospital starts that itself")
	}
	fmt.Fprintf(writer, "Rounds:\t%d\n", result.RoundCount)
	printField(writer, "Needs a review:", strings.Join(result.StandingRefusals, "\n"))
	printField(writer, "Cannot run yet:", strings.Join(result.Problems, "\n"))
	common.PrintCosts(writer, result.Costs)
	if len(result.ProjectBalances) > 0 {
		fmt.Fprintln(writer, "\nPOLICY\tPROJECT'S TOTAL SHARE\tOF WHICH SPENT\tREMAINING")
	}
	for _, balance := range result.ProjectBalances {
		fmt.Fprintf(writer, "%s\t%s\t%s\t%s\n", balance.Policy, accounting.FormatShare(balance.SpentShare+balance.GrantedShare),
			accounting.FormatShare(balance.SpentShare), balance.FormatRemainder())
	}
}

func (result *review) formatNextSteps() string {
	if result.IsApproved {
		return "\nThis agent has approved the study.\n"
	}
	text := fmt.Sprintf("\nTo approve this study:\n  pomona agent approve %s --hash %x\n", result.Study, result.Hash)
	if candidate := result.candidate; candidate != nil {
		code := "--statistics"
		if result.Code != nil {
			code = fmt.Sprintf("--bundle %x", candidate.Bundle)
		}
		text += fmt.Sprintf("To approve it and the project's later studies like it:\n"+
			"  pomona agent standing approve NAME --project %s %s --table %s --columns %s --share SHARE --until YYYY-MM-DD\n",
			common.QuoteShellWord(strings.Map(replaceUnprintable, candidate.Project)), code, candidate.Table,
			common.QuoteShellWord(strings.Join(candidate.Columns, ",")))
	}
	return text
}
