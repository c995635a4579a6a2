package hospital

import (
	"fmt"
	"io"
	"math"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/agent/daemon"
	"github.com/pomona-consortium/pomona/internal/training/table"
)

func (app *application) newAgentTableCommand() *cobra.Command {
	return common.NewGroupCommand("table", "Declare the tables that approved studies can read",
		app.newTableRegisterCommand(), app.newTableListCommand(), app.newTableRemoveCommand())
}

func (app *application) openTables() (*table.Registry, identity.TokenEncoding, error) {
	loaded, err := app.LoadConfig()
	if err == nil {
		// This checks that the configuration is an agent's, and creates its data directory.
		_, err = daemon.OpenApprovals(loaded)
	}
	if err != nil {
		return nil, "", err
	}
	return table.NewRegistry(loaded.Agent.DataDirectory), loaded.Identity.GetManifest().TokenEncoding, nil
}

// checkStudyTable refuses a study that the agent would have to serve from a table that cannot serve it.
func (app *application) checkStudyTable(spec *studyspec.Spec) error {
	if !spec.IsStatistics() && spec.GetCode() == nil {
		return nil
	}
	registry, _, err := app.openTables()
	if err != nil {
		return err
	}
	return registry.CheckStudy(spec.StudySpec)
}

type tableColumnResult struct {
	Name         string         `json:"name"`
	Type         dataframe.Type `json:"type"`
	MissingCount int            `json:"missing_count"`
}

type tableResult struct {
	Name         string              `json:"name"`
	Path         string              `json:"path"`
	RowCount     int                 `json:"row_count"`
	PatientCount int                 `json:"patient_count"`
	Columns      []tableColumnResult `json:"columns"`
}

func (app *application) newTableRegisterCommand() *cobra.Command {
	var registration table.Registration
	var loadTime time.Duration
	namesByType := map[dataframe.Type]*[]string{}
	command := &cobra.Command{
		Use:   "register NAME FILE",
		Short: "Check a CSV or Parquet file, and register it with its column types",
		Long: `Register a CSV or Parquet file under the NAME that studies use. A study can read only the columns that you
declare, and only after you approve it. The whole file is checked first, and never leaves this machine.

The agent reads the file again when it has changed. Repeat the command to replace the declaration.`,
		Example: `  pomona agent table register encounters visits.csv --number age,length_of_stay --text sex --boolean died
  pomona agent table register labs labs.parquet --token-column patient --number hba1c --date taken --missing -999`,
		Args: common.RequireArguments("NAME", "FILE"),
		RunE: func(_ *cobra.Command, arguments []string) error {
			registry, encoding, err := app.openTables()
			if err != nil {
				return err
			}
			registration.Name, registration.LoadSeconds = strings.ToLower(arguments[0]), loadTime.Seconds()
			if registration.Path, err = config.MakeAbsolute(arguments[1]); err != nil {
				return err
			}
			if err := declareColumns(&registration, namesByType); err != nil {
				return common.NewUsageError("%v", err)
			}
			rows, err := registration.ReadColumns(registration.ListColumns(), encoding)
			if err != nil {
				return err
			}
			if err := registry.Register(registration.Name, registration); err != nil {
				return err
			}
			result := newTableResult(registration, rows)
			return app.PrintResult(result, result.printText)
		},
	}
	flags := command.Flags()
	flags.StringVar(&registration.TokenColumn, "token-column", tokenfile.DefaultTokenColumn, "`COLUMN` that has the patients' tokens")
	for _, columnType := range dataframe.Types {
		namesByType[columnType] = flags.StringSlice(string(columnType), nil, fmt.Sprintf("`COLUMNS` of type %s, separated by commas", columnType))
	}
	flags.StringArrayVar(&registration.MissingValues, "missing", nil, "a `CELL` that means a missing value, such as ? or -999; can be repeated")
	flags.StringVar(&registration.DecimalMark, "decimal", "", "the decimal `MARK`, comma or point; with it, thousands may be separated")
	flags.StringVar(&registration.DateOrder, "date-order", "", "the `ORDER` of dates that do not start with the year: dmy or mdy")
	flags.DurationVar(&loadTime, "load-time", table.DefaultLoadTime, "`DURATION` for which a study's first join waits, to hide how long the table takes to load")
	return command
}

// declareColumns sets the columns, and validates registration. A heading such as "Length of stay" becomes length_of_stay.
func declareColumns(registration *table.Registration, namesByType map[dataframe.Type]*[]string) error {
	registration.Columns, registration.Headings = map[string]dataframe.Type{}, map[string]string{}
	for _, columnType := range dataframe.Types {
		for _, heading := range *namesByType[columnType] {
			heading = tokenfile.DecodeText(heading)
			name := strings.Join(strings.FieldsFunc(strings.ReplaceAll(strings.ToLower(heading), "%", " percent "), func(character rune) bool {
				return !unicode.IsLetter(character) && !unicode.IsDigit(character) && character != '_'
			}), "_")
			if _, found := registration.Columns[name]; found {
				return fmt.Errorf("column %s is declared twice", name)
			}
			registration.Columns[name] = columnType
			if _, err := tokenfile.FindColumns([]string{heading}, []string{name}); err != nil {
				registration.Headings[name] = heading
			}
		}
	}
	if err := dataframe.ValidateName("NAME", registration.Name); err != nil {
		return err
	}
	return registration.Validate()
}

func newTableResult(registration table.Registration, rows *table.Rows) tableResult {
	result := tableResult{registration.Name, registration.Path, rows.RowCount, len(rows.Tokens), []tableColumnResult{}}
	for _, name := range registration.ListColumns() {
		column := tableColumnResult{Name: name, Type: registration.Columns[name]}
		for _, value := range rows.Columns[name].Values {
			if math.IsNaN(value) {
				column.MissingCount++
			}
		}
		result.Columns = append(result.Columns, column)
	}
	return result
}

func (result tableResult) printText(writer io.Writer) {
	fmt.Fprintf(writer, "Registered table %s, with %s of %s.\n\nCOLUMN\tTYPE\tMISSING\n",
		result.Name, common.FormatCount(result.RowCount, "row"), common.FormatCount(result.PatientCount, "patient"))
	for _, column := range result.Columns {
		fmt.Fprintf(writer, "%s\t%s\t%d\n", column.Name, column.Type, column.MissingCount)
	}
}

func (app *application) newTableListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the registered tables and their columns",
		Args:  common.RequireArguments(),
		RunE: func(*cobra.Command, []string) error {
			registry, _, err := app.openTables()
			if err != nil {
				return err
			}
			registrations, err := registry.List()
			if err != nil {
				return err
			}
			return app.PrintResult(map[string]any{"tables": registrations}, func(writer io.Writer) {
				fmt.Fprintln(writer, "TABLE\tFILE\tCOLUMNS")
				for _, registration := range registrations {
					var columns []string
					for _, name := range registration.ListColumns() {
						columns = append(columns, fmt.Sprintf("%s (%s)", name, registration.Columns[name]))
					}
					fmt.Fprintf(writer, "%s\t%s\t%s\n", registration.Name, registration.Path, strings.Join(columns, ", "))
				}
			})
		},
	}
}

func (app *application) newTableRemoveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a table's registration, and keep its file",
		Args:  common.RequireArguments("NAME"),
		RunE: func(_ *cobra.Command, arguments []string) error {
			registry, _, err := app.openTables()
			if err != nil {
				return err
			}
			name := strings.ToLower(arguments[0])
			if err := registry.Remove(name); err != nil {
				return err
			}
			return app.PrintResult(map[string]string{"name": name}, func(writer io.Writer) { fmt.Fprintf(writer, "Removed table %s.\n", name) })
		},
	}
}
