package officer

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// accessTimeLayout is RFC 3339 with milliseconds, at a fixed width.
const accessTimeLayout = "2006-01-02T15:04:05.000Z07:00"

func (app *application) newAuditAccessCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "access [TOKEN]",
		Short: "Print who enrolled, withdrew, read or charged patients, for auditors",
		Long: `Print each enrollment, withdrawal of consent, merge, correction of prior spend, statement read and
direct transaction with its actor and time, oldest first. TOKEN selects one patient's records. With --json,
each record is one line, and lists its patients by index. Only an auditor may run this command.`,
		Example: `  pomona audit access "$TOKEN"
  pomona audit access -   # reads the token from standard input, so that no process list shows it
  pomona audit access --json > access.jsonl`,
		Args: common.AllowArgument("TOKEN"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) (err error) {
			var token []byte
			if len(arguments) == 1 {
				tokens, err := session.ParseTokenArguments(ctx, arguments, "TOKEN")
				if err != nil {
					return err
				}
				token = tokens[0]
			}
			writer := bufio.NewWriter(app.Stdout)
			err = audit.FetchAccessLog(ctx, session, token, func(record *pomonav1.AccessRecord) error {
				result, err := newAccessLine(record)
				if err != nil {
					return err
				}
				if app.IsJSON {
					return json.NewEncoder(writer).Encode(result)
				}
				_, err = fmt.Fprintln(writer, formatAccessLine(result))
				return err
			})
			return cmp.Or(err, writer.Flush())
		}),
	}
}

func newAccessLine(record *pomonav1.AccessRecord) (audit.AccessLine, error) {
	patients, patientsError := patient.DecodeSet(record.GetPatientSet())
	uncharged, unchargedError := patient.DecodeSet(record.GetUnchargedPatientSet())
	if err := cmp.Or(patientsError, unchargedError); err != nil {
		return audit.AccessLine{}, fmt.Errorf("decode the patients of an access record: %w", err)
	}
	formatTime := func(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(accessTimeLayout) }
	result := audit.AccessLine{
		Time:                    formatTime(record.GetTimeUnixMs()),
		Kind:                    health.FormatEnum(record.GetKind(), "ACCESS_KIND_"),
		Actor:                   record.GetActor(),
		PatientIndexes:          patients.ToArray(),
		Hospital:                record.GetHospital(),
		UnchargedPatientIndexes: uncharged.ToArray(),
		IsSampled:               record.GetSampled(),
	}
	if outcome := record.GetTransaction(); outcome != nil {
		result.Key, result.State = outcome.GetTransaction().GetKey(), common.FormatOutcomeState(outcome.GetState())
	}
	if correction := record.GetCorrection(); correction != nil {
		result.EntryID = correction.EntryId
		result.PreviousValue, result.Value = common.RenyiValue(correction.PreviousUnits).FormatExactly(), common.RenyiValue(correction.Units).FormatExactly()
	}
	if record.GetEndActor() != "" {
		result.EndActor, result.EndTime = record.GetEndActor(), formatTime(record.GetEndTimeUnixMs())
	}
	return result, nil
}

func formatAccessLine(result audit.AccessLine) string {
	// A transaction that was opened before the access log existed has only an EndActor.
	actor, patientCount := cmp.Or(result.Actor, "unknown"), common.FormatCount(len(result.PatientIndexes), "patient")
	line := fmt.Sprintf("%s  %-22s  %s  %s", result.Time, result.Kind, actor, patientCount)
	if result.Hospital != "" {
		line += " for " + result.Hospital
	}
	if result.Key != "" {
		line += fmt.Sprintf(", key %q, %s", result.Key, result.State)
	}
	if result.EntryID != "" {
		line += fmt.Sprintf(", entry %s from %s to %s", result.EntryID, result.PreviousValue, result.Value)
	}
	if result.EndActor != "" {
		line += fmt.Sprintf(" by %s at %s", result.EndActor, result.EndTime)
	}
	if unchargedCount := len(result.UnchargedPatientIndexes); unchargedCount > 0 {
		line += fmt.Sprintf(", %d not charged", unchargedCount)
	}
	return line
}
