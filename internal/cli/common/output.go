package common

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

// PrintResult writes value as JSON under --json, and otherwise calls printText. Tabs in the text
// separate aligned columns. printText may ignore write errors, which printResult returns.
func (app *Application) PrintResult(value any, printText func(writer io.Writer)) error {
	if app.IsJSON {
		encoder := json.NewEncoder(app.Stdout)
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
	_, err := io.WriteString(app.Stdout, text.String())
	return err
}

// UsageError is a mistake in the command line, and gives exit code 2.
type UsageError struct{ error }

func (err UsageError) Unwrap() error { return err.error }

func NewUsageError(format string, arguments ...any) error {
	return UsageError{fmt.Errorf(format, arguments...)}
}

// FormatError returns err's text without the code names, such as "invalid_argument: ", that Connect
// puts before its errors' messages.
func FormatError(err error) string {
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

func (app *Application) NewLogger() *slog.Logger {
	output, options := loglimit.NewWriter(app.Stderr), &slog.HandlerOptions{Level: app.LogLevel.Level}
	if app.IsJSON {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// logLevelFlag implements pflag.Value.
type logLevelFlag struct{ slog.Level }

func (flag *logLevelFlag) Set(text string) error { return flag.UnmarshalText([]byte(text)) }
func (flag *logLevelFlag) Type() string          { return "level" }
