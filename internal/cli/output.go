package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"text/tabwriter"

	"connectrpc.com/connect"

	"github.com/pomona-consortium/pomona/internal/ops/loglimit"
)

// printResult writes value as JSON under --json, and otherwise calls printText. Tabs in the text
// separate aligned columns. printText may ignore write errors, which printResult returns.
func (app *application) printResult(value any, printText func(writer io.Writer)) error {
	if app.isJSON {
		encoder := json.NewEncoder(app.stdout)
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return encoder.Encode(value)
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	printText(table)
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := io.WriteString(app.stdout, text.String())
	return err
}

// usageError is a mistake in the command line, and gives exit code 2.
type usageError struct{ error }

func (err usageError) Unwrap() error { return err.error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// formatError returns err's text without the code names, such as "invalid_argument: ", that Connect
// puts before its errors' messages.
func formatError(err error) string {
	text := err.Error()
	for {
		connectError, found := errors.AsType[*connect.Error](err)
		if !found || connectError.Message() == "" {
			return text
		}
		text = strings.Replace(text, connectError.Error(), connectError.Message(), 1)
		err = connectError.Unwrap()
	}
}

func (app *application) newLogger() *slog.Logger {
	output, options := loglimit.NewWriter(app.stderr), &slog.HandlerOptions{Level: app.logLevel.Level}
	if app.isJSON {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// logLevelFlag implements pflag.Value.
type logLevelFlag struct{ slog.Level }

func (flag *logLevelFlag) Set(text string) error { return flag.UnmarshalText([]byte(text)) }
func (flag *logLevelFlag) Type() string          { return "level" }
