package hospital

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
)

func (app *application) newPatientsCommand() *cobra.Command {
	return common.NewGroupCommand(
		"patients",
		"Enroll patients, and record withdrawals of consent",
		app.newPatientsImportCommand(),
		app.newPatientsWithdrawCommand(),
		app.newPatientsMergeCommand(),
		app.newPatientsPriorSpendCommand(),
		app.newPatientsReconcileCommand(),
	)
}

type importOptions struct {
	policy, hospital, column, personColumn, spendID string
	ignoredColumns, literalIgnoredColumns           []string
	isDryRun                                        bool
}

type importResult struct {
	RowCount int `json:"row_count"`
	// EnrolledCount, ExistingCount and RepeatedCount add up to RowCount.
	EnrolledCount int  `json:"enrolled_count"`
	ExistingCount int  `json:"existing_count"`
	RepeatedCount int  `json:"repeated_count"`
	HasPriorSpend bool `json:"has_prior_spend"`
	ConflictCount int  `json:"conflict_count"`
	// RaisedPriorSpendCount is part of ExistingCount, and UnboundedCount and ReplacedCount of ConflictCount.
	RaisedPriorSpendCount int `json:"raised_prior_spend_count"`
	UnboundedCount        int `json:"unbounded_count"`
	ReplacedCount         int `json:"replaced_count"`
	// ConflictLines and ReplacedLines have the first maxListedConflictCount.
	ConflictLines []int `json:"conflict_lines"`
	ReplacedLines []int `json:"replaced_lines,omitempty"`
}

func (app *application) newPatientsImportCommand() *cobra.Command {
	var options importOptions
	command := &cobra.Command{
		Use:   "import FILE --policy NAME",
		Short: "Enroll the patients of a token file",
		Long: `Enroll the patients of a CSV or TSV file that has a "token" column. FILE may be - for standard input.

An optional "prior_spend" column gives what each patient has already spent, as a Rényi value at the
policy's order. Every other column that holds data must be named in --person-column or --ignore-columns.
The whole file is checked before anyone is enrolled, and the command is safe to repeat.

Each prior spend has an ID: --spend-id, or else your hospital and the token. The highest value of an ID
stands, and a person's prior spend is the sum over IDs. So repeat a file with the same --spend-id, or none,
as before.

A patient keeps the policy of the first enrollment. A row that states another policy or prior spend than
the ledger has, or prior spend for an overspent patient, is a conflict: it is imported, and the command
lists its line and exits with code 1.`,
		Example: `  pomona patients import patients.csv --policy standard
  pomona patients import export.tsv --policy standard --column "Patient Token" --person-column MRN --ignore-columns age,site
  pomona patients import trial.csv --policy standard --hospital hospital-2 --spend-id heart-trial-2024`,
		Args: common.RequireArguments("FILE"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			return app.importPatients(ctx, session, arguments[0], options)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&options.policy, "policy", "", "`NAME` of the policy of the patients who are new to the ledger")
	flags.StringVar(&options.hospital, "hospital", "", "for the operator: `NAME` of the hospital that may then use these patients")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "check the file, and enroll nobody")
	flags.StringVar(&options.spendID, "spend-id", "",
		"`ID` of the file's prior spend, such as a joint study; hospitals that use the same ID have it counted once")
	flags.StringVar(&options.personColumn, "person-column", "",
		"`NAME` of a column that identifies the person, such as a record number; a person with two tokens is then refused")
	flags.StringSliceVar(&options.ignoredColumns, "ignore-columns", nil, "`NAMES` of the columns that hold data but state no privacy spend")
	flags.StringArrayVar(&options.literalIgnoredColumns, "ignore-column", nil, "one `NAME` for --ignore-columns, which may contain a comma; repeatable")
	common.AddColumnFlag(command, &options.column)
	common.RequireFlags(command, "policy")
	return command
}

func (app *application) importPatients(ctx context.Context, session *common.Session, path string, options importOptions) error {
	if _, found := session.Manifest.FindHospital(options.hospital); options.hospital != "" && !found {
		return common.NewUsageError("--hospital is %q, expected the name of a hospital in the manifest", options.hospital)
	}
	if err := patient.CheckSpendID(options.spendID); options.spendID != "" && err != nil {
		return common.NewUsageError("--spend-id: %v", err)
	}
	policy, err := session.FindPolicy(ctx, options.policy)
	if err != nil {
		return err
	}
	progress := &progressPrinter{writer: app.Stderr, lastTime: time.Now()}
	fileOptions := tokenfile.Options{
		Encoding: session.Manifest.TokenEncoding, TokenColumn: options.column, PersonColumn: options.personColumn,
		CapacityUnits: &policy.CapacityUnits, IgnoredColumns: slices.Concat(options.ignoredColumns, options.literalIgnoredColumns),
	}
	input, err := common.OpenTokenInput(ctx, path, fileOptions, func(rowCount int) { progress.printIfDue("Checked %d rows.", rowCount) })
	if err != nil {
		return fmt.Errorf("no patient was enrolled: %w", err)
	}
	defer input.CloseFile()
	if options.spendID != "" && !input.HasPriorSpend {
		return common.NewUsageError("--spend-id is set, but %s has no column %s", input.Name, tokenfile.PriorSpendColumn)
	}
	if options.isDryRun {
		return app.PrintResult(map[string]int{"row_count": input.RowCount}, func(writer io.Writer) {
			fmt.Fprintf(writer, "The file is valid, and has %s.\n", common.FormatCount(input.RowCount, "row"))
		})
	}

	result, err := enrollRows(ctx, session, input, options, progress)
	if client.IsRetryable(err) {
		return fmt.Errorf("part of the file may be enrolled, so repeat the command to finish: %w", err)
	} else if err != nil {
		return err
	}
	if err := app.PrintResult(result, func(writer io.Writer) {
		fmt.Fprintf(
			writer,
			"Rows:\t%d\nNewly enrolled:\t%d\nAlready enrolled:\t%d\nRepeated rows:\t%d\n",
			result.RowCount,
			result.EnrolledCount,
			result.ExistingCount,
			result.RepeatedCount,
		)
		if result.RaisedPriorSpendCount > 0 {
			fmt.Fprintf(writer, "Prior spend raised:\t%d\n", result.RaisedPriorSpendCount)
		}
	}); err != nil || result.ConflictCount == 0 {
		return err
	}
	err = fmt.Errorf("%s: conflict in %s: the ledger had another policy or prior spend for the patient, or the patient is overspent; "+
		"the whole file is imported, and the patient keeps the policy",
		input.Name, formatRows(result.ConflictCount, result.ConflictLines))
	if result.HasPriorSpend {
		err = fmt.Errorf("%w\nThe highest value of each ID stands, and different IDs are added. If a value was wrong or now counts twice, "+
			"the operator sees it with 'pomona patients prior-spend show TOKEN' and corrects it with 'pomona patients prior-spend correct'", err)
	}
	if result.ReplacedCount > 0 {
		err = fmt.Errorf("%w\nThe prior spend of %s does not count, because the operator has corrected that value to a lower one. "+
			"If the file is right, the operator must correct the entry again", err, formatRows(result.ReplacedCount, result.ReplacedLines))
	}
	if result.UnboundedCount > 0 {
		return fmt.Errorf("%w\nIn %s the prior spend is at a lower Rényi order than the patient's policy has: "+
			"the patient has no allowance until you import at least that value at that order, under the policy that 'pomona budget show' names",
			err, common.FormatCount(result.UnboundedCount, "such row"))
	}
	return err
}

// formatRows returns rowCount and the first of lines, as in "2 rows (line 4, 9)".
func formatRows(rowCount int, lines []int) string {
	texts := common.ConvertAll(lines[:min(rowCount, common.MaxPrintedLineCount)], strconv.Itoa)
	if rowCount > len(texts) {
		texts = append(texts, "...")
	}
	return fmt.Sprintf("%s (line %s)", common.FormatCount(rowCount, "row"), strings.Join(texts, ", "))
}

// appendLines appends the lines of the rows at positions, until lines has maxListedConflictCount.
func appendLines(lines []int, rows []tokenfile.Row, positions []int) []int {
	for _, position := range positions[:min(len(positions), common.MaxListedConflictCount-len(lines))] {
		lines = append(lines, rows[position].Line)
	}
	return lines
}

func enrollRows(
	ctx context.Context, session *common.Session,
	input *common.TokenInput,
	options importOptions,
	progress *progressPrinter,
) (*importResult, error) {
	result := &importResult{ConflictLines: []int{}}
	patients := patient.NewSet()
	err := input.ProcessBatches(ctx, common.ImportBatchLength, func(ctx context.Context, rows []tokenfile.Row) error {
		enrollment := client.Enrollment{
			Policy: options.policy, Hospital: options.hospital, SpendID: options.spendID, Tokens: common.ConvertAll(rows, common.GetRowToken),
		}
		enrollment.ReportProgress = func(doneCount int) {
			doneCount += result.RowCount
			progress.printIfDue("Imported %d of %d rows (%d%%).", doneCount, input.RowCount, 100*doneCount/input.RowCount)
		}
		if result.HasPriorSpend = rows[0].HasPriorSpend; result.HasPriorSpend {
			enrollment.PriorSpendUnits = common.ConvertAll(rows, func(row tokenfile.Row) uint64 { return row.PriorSpendUnits })
		}
		enrolled, err := session.EnrollTokens(ctx, enrollment)
		if err != nil {
			return err
		}
		patients.AddMany(enrolled.Patients)
		result.RowCount += len(rows)
		result.EnrolledCount += enrolled.EnrolledCount
		result.RaisedPriorSpendCount += enrolled.RaisedPriorSpendCount
		result.UnboundedCount += len(enrolled.UnboundedPositions)
		result.ConflictCount += len(enrolled.ConflictPositions)
		result.ConflictLines = appendLines(result.ConflictLines, rows, enrolled.ConflictPositions)
		result.ReplacedCount += len(enrolled.ReplacedPositions)
		result.ReplacedLines = appendLines(result.ReplacedLines, rows, enrolled.ReplacedPositions)
		return nil
	})
	patientCount := int(patients.GetCardinality())
	result.ExistingCount, result.RepeatedCount = patientCount-result.EnrolledCount, result.RowCount-patientCount
	return result, err
}

// progressPrinter prints at most one line per progressInterval, so a quick command prints none.
type progressPrinter struct {
	writer   io.Writer
	lastTime time.Time
}

func (printer *progressPrinter) printIfDue(format string, arguments ...any) {
	if now := time.Now(); now.Sub(printer.lastTime) >= common.ProgressInterval {
		printer.lastTime = now
		fmt.Fprintf(printer.writer, format+"\n", arguments...)
	}
}
