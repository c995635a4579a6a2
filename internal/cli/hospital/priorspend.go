package hospital

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/cli/common"
)

// maxPrintedPersonCount bounds the text of a review. Its JSON lists every person.
const maxPrintedPersonCount = 20

func (app *application) newPatientsPriorSpendCommand() *cobra.Command {
	return common.NewGroupCommand("prior-spend", "List and correct the entries of prior spend",
		app.newPriorSpendShowCommand(), app.newPriorSpendCorrectCommand(), app.newPriorSpendReviewCommand(), app.newPriorSpendConfirmCommand())
}

// personPriorSpend is pomonav1.PersonPriorSpend.
type personPriorSpend struct {
	PatientIndex   uint32            `json:"patient_index"`
	Policy         string            `json:"policy"`
	Order          uint32            `json:"order"`
	Entries        []priorSpendEntry `json:"entries"`
	Total          common.RenyiValue `json:"total"`
	IsMergePending bool              `json:"merge_pending"`
	// UnrestatedHospitals has the empty name for the operator.
	UnrestatedHospitals []string `json:"unrestated_hospitals,omitempty"`
}

type priorSpendEntry struct {
	ID             string              `json:"id"`
	Value          common.RenyiValue   `json:"value"`
	IsUnbounded    bool                `json:"unbounded"`
	MayRepeat      bool                `json:"may_repeat"`
	IsUncounted    bool                `json:"uncounted"`
	ReplacedValues []common.RenyiValue `json:"replaced_values"`
}

func newPersonPriorSpend(person *pomonav1.PersonPriorSpend) personPriorSpend {
	return personPriorSpend{
		PatientIndex: person.GetPatientIndex(), Policy: person.GetPolicy().GetName(), Order: person.GetPolicy().GetOrder(),
		Total: common.RenyiValue(person.GetTotalUnits()), IsMergePending: person.GetMergePending(), UnrestatedHospitals: person.GetUnrestatedHospitals(),
		Entries: common.ConvertAll(person.GetEntries(), func(entry *pomonav1.PriorSpendEntry) priorSpendEntry {
			return priorSpendEntry{
				ID: entry.Id, Value: common.RenyiValue(entry.Units), IsUnbounded: entry.Unbounded, MayRepeat: entry.MayRepeat, IsUncounted: entry.Uncounted,
				ReplacedValues: common.ConvertAll(entry.ReplacedUnits, func(units uint64) common.RenyiValue { return common.RenyiValue(units) }),
			}
		}),
	}
}

func (person personPriorSpend) printText(writer io.Writer) {
	fmt.Fprintf(writer, "Patient %d, policy %s (order %d)\n", person.PatientIndex, person.Policy, person.Order)
	for _, entry := range person.Entries {
		fmt.Fprintf(writer, "  %s\t%s%s\n", entry.ID, entry.Value.FormatAsEntry(), entry.formatNotes())
	}
	fmt.Fprintf(writer, "  total\t%s\n", person.Total.FormatAsTotal())
	if person.IsMergePending {
		fmt.Fprintln(writer, "The person's merge is unfinished, so entries may be missing.")
	}
	if len(person.UnrestatedHospitals) > 0 {
		fmt.Fprintf(writer, "The person is denied until these have restated their imports of version 1: %s.\n",
			strings.Join(common.ConvertAll(person.UnrestatedHospitals, formatImporter), ", "))
	}
}

// formatImporter takes a hospital's name, which is empty for the operator.
func formatImporter(hospital string) string { return cmp.Or(hospital, "the operator") }

func (entry priorSpendEntry) formatNotes() (text string) {
	for _, note := range []struct {
		isShown bool
		text    string
	}{
		{entry.IsUnbounded, "unbounded: the person is denied until it is restated or corrected"},
		{entry.MayRepeat, "may repeat another entry"},
		{entry.IsUncounted, "shared with an equal entry, and not counted"},
		{len(entry.ReplacedValues) > 0, "corrected from " + strings.Join(common.ConvertAll(entry.ReplacedValues, common.RenyiValue.FormatAsEntry), ", ")},
	} {
		if note.isShown {
			text += "  (" + note.text + ")"
		}
	}
	return text
}

// parsePatientArgument accepts a patient index, which has fewer digits than any token, or a token.
func parsePatientArgument(ctx context.Context, session *common.Session, text string) (*pomonav1.PatientReference, error) {
	if index, err := strconv.ParseUint(text, 10, 32); err == nil && len(text) <= len(strconv.Itoa(math.MaxUint32)) {
		return client.ReferToPatient(client.PatientIndex(index)), nil
	}
	tokens, err := session.ParseTokenArguments(ctx, []string{text}, "PATIENT")
	if err != nil {
		return nil, err
	}
	return client.ReferToToken(client.Token(tokens[0])), nil
}

func (app *application) newPriorSpendShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "show PATIENT",
		Short: "Print the entries of one person's prior spend, for the operator and auditors",
		Long: `Print the ID and the Rényi value of each entry of a person's prior spend. PATIENT is any token of the person,
- to read that from standard input, or a patient index, as 'pomona patients prior-spend review' prints it.`,
		Example: `  pomona patients prior-spend show "$TOKEN"
  pomona patients prior-spend show 16777218 --json`,
		Args: common.RequireArguments("PATIENT"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			reference, err := parsePatientArgument(ctx, session, arguments[0])
			if err != nil {
				return err
			}
			response, err := session.GetPriorSpend(ctx, &pomonav1.GetPriorSpendRequest{Patient: reference})
			if err != nil {
				return err
			}
			result := newPersonPriorSpend(response.PriorSpend)
			return app.PrintResult(result, result.printText)
		}),
	}
}

func (app *application) newPriorSpendCorrectCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "correct PATIENT ENTRY VALUE",
		Short: "Correct or void one entry of prior spend, for the operator",
		Long: `Set the entry with the ID ENTRY to VALUE, a Rényi value at the order of the person's policy. 0 voids the entry.
PATIENT is as for 'pomona patients prior-spend show', which prints the IDs. The correction is recorded in the
access log, and confirms that the person's other entries are separate spends.

A lower value returns allowance to the person. An import that repeats the replaced value then changes
nothing, and says so. Any other higher value raises the entry again.`,
		Example: `  pomona patients prior-spend correct "$TOKEN" hospital:north:16777218 0.35
  pomona patients prior-spend correct 16777218 version-1:16777218 0`,
		Args: common.RequireArguments("PATIENT", "ENTRY", "VALUE"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			reference, err := parsePatientArgument(ctx, session, arguments[0])
			if err != nil {
				return err
			}
			request := &pomonav1.CorrectPriorSpendRequest{Patient: reference, EntryId: arguments[1]}
			if request.Units, err = common.ParseEntryValue(arguments[2]); err != nil {
				return common.NewUsageError("argument VALUE is not a number of at least 0, expected one such as 0.35")
			}
			response, err := session.CorrectPriorSpend(ctx, request)
			if err != nil {
				return err
			}
			result := newPersonPriorSpend(response.PriorSpend)
			return app.PrintResult(result, result.printText)
		}),
	}
}

type priorSpendReview struct {
	UnboundedCount  int                `json:"unbounded_count"`
	MayRepeatCount  int                `json:"may_repeat_count"`
	UnmigratedCount int                `json:"unmigrated_count"`
	Persons         []personPriorSpend `json:"persons"`

	UnrestatedCount            int            `json:"unrestated_count"`
	UnrestatedCountsByHospital map[string]int `json:"unrestated_counts_by_hospital"`
}

func (app *application) newPriorSpendReviewCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "review",
		Short: "List the persons whose prior spend may need a correction, for the operator and auditors",
		Long: `Count and list the persons who are denied because an entry has no upper bound, and those who may have one spend
counted twice. Text shows the first 20, and --json all of them. A person leaves the list when a hospital restates
the value, or with 'pomona patients prior-spend correct'.

In a ledger that began at version 1, also count the persons who are denied until a hospital restates its imports of that time.

The command exits with code 1 while an upgrade is still converting prior spend, because the list is then incomplete.`,
		Example: `  pomona patients prior-spend review`,
		Args:    common.RequireArguments(),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, _ []string) error {
			maxPersonCount := maxPrintedPersonCount
			if app.IsJSON {
				maxPersonCount = math.MaxInt
			}
			review, err := session.ReviewPriorSpend(ctx, maxPersonCount)
			if err != nil {
				return err
			}
			result := priorSpendReview{
				review.UnboundedCount, review.MayRepeatCount, review.UnmigratedCount, common.ConvertAll(review.Persons, newPersonPriorSpend),
				review.UnrestatedCount, review.UnrestatedCountsByHospital,
			}
			if err := app.PrintResult(result, result.printText); err != nil || result.UnmigratedCount == 0 {
				return err
			}
			return fmt.Errorf("the upgrade has yet to convert the prior spend of %s, so repeat the command. If that number stops falling "+
				"while 'pomona status' is healthy, an earlier restore has lost a merged token: have the hospitals repeat their imports",
				common.FormatCount(result.UnmigratedCount, "patient"))
		}),
	}
}

func (review priorSpendReview) printText(writer io.Writer) {
	fmt.Fprintf(writer, "Denied until restated or corrected:\t%d\nPossibly counted twice:\t%d\n", review.UnboundedCount, review.MayRepeatCount)
	if review.UnrestatedCount > 0 {
		fmt.Fprintf(writer, "Denied until imports of version 1 are restated or confirmed:\t%d\n", review.UnrestatedCount)
		for _, hospital := range slices.Sorted(maps.Keys(review.UnrestatedCountsByHospital)) {
			fmt.Fprintf(writer, "  awaiting %s\t%d\n", formatImporter(hospital), review.UnrestatedCountsByHospital[hospital])
		}
	}
	for _, person := range review.Persons {
		fmt.Fprintln(writer)
		person.printText(writer)
	}
	if omittedCount := review.UnboundedCount + review.MayRepeatCount - len(review.Persons); omittedCount > 0 {
		fmt.Fprintf(writer, "\n--json also lists the other %d.\n", omittedCount)
	}
}

func (app *application) newPriorSpendConfirmCommand() *cobra.Command {
	request := &pomonav1.ConfirmPriorSpendRequest{}
	command := &cobra.Command{
		Use:   "confirm {--hospital NAME | --all}",
		Short: "Confirm that imports of version 1 need no restatement, for the operator",
		Long: `Version 1 dropped every value of prior spend after a patient's first enrollment, so its patients are denied until each of their
hospitals has imported them again with a prior_spend column. Confirm only a hospital that imported no prior spend at version 1.
A wrong confirmation lets patients overspend. It is recorded in the access log.

--hospital leaves a patient denied who has prior spend and another hospital, because the value may be either's. --all frees those too.`,
		Example: `  pomona patients prior-spend confirm --hospital north`,
		Args:    common.RequireArguments(),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, _ []string) error {
			if request.All == (request.Hospital != "") {
				return common.NewUsageError("pass exactly one of --hospital and --all")
			}
			before, err := session.ReviewPriorSpend(ctx, 0)
			if err != nil {
				return err
			}
			if _, err := session.ConfirmPriorSpend(ctx, request); err != nil {
				return err
			}
			after, err := session.ReviewPriorSpend(ctx, 0)
			if err != nil {
				return err
			}
			result := struct {
				ConfirmedCount  int `json:"confirmed_count"`
				UnrestatedCount int `json:"unrestated_count"`
			}{before.UnrestatedCountsByHospital[request.Hospital] - after.UnrestatedCountsByHospital[request.Hospital], after.UnrestatedCount}
			if request.All {
				result.ConfirmedCount = before.UnrestatedCount
			}
			return app.PrintResult(result, func(writer io.Writer) {
				fmt.Fprintf(writer, "Confirmed:\t%d\nStill denied until restated or confirmed:\t%d\n", result.ConfirmedCount, result.UnrestatedCount)
			})
		}),
	}
	command.Flags().StringVar(&request.Hospital, "hospital", "", "confirm the imports of the hospital `NAME`")
	command.Flags().BoolVar(&request.All, "all", false, "confirm the imports of every hospital, and the operator's")
	return command
}
