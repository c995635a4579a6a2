package common

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// leadingZerosPattern matches the prefix that pflag reads as octal.
var leadingZerosPattern = regexp.MustCompile(`^([+-]?)0[0_]*(\d)`)

// strictValue refuses the flag values that pflag would silently drop, and reads integers as decimal.
type strictValue struct {
	pflag.Value
	// previousText is empty until the flag is set.
	previousText string
}

// Set implements [pflag.Value].
func (value *strictValue) Set(text string) error {
	_, isRepeatable := value.Value.(pflag.SliceValue)
	isList := value.Type() == "stringSlice"
	switch {
	case IsBlank(text) || isList && slices.ContainsFunc(strings.Split(text, ","), IsBlank):
		return errors.New("a value is empty, as from an unset shell variable")
	case strings.HasPrefix(text, "--"):
		return errors.New("the value is missing, because the next argument is a flag")
	case isList && strings.Contains(strings.TrimSpace(text), "\n"):
		return errors.New("the value has several lines, expected a list with commas")
	case !isRepeatable && value.previousText != "" && text != value.previousText:
		return errors.New("the flag is repeated, but takes one value")
	}
	value.previousText = text
	if strings.HasPrefix(strings.TrimPrefix(value.Type(), "u"), "int") {
		text = leadingZerosPattern.ReplaceAllString(text, "$1$2")
	}
	return value.Value.Set(text)
}

func IsBlank(text string) bool { return strings.TrimSpace(text) == "" }

// EnableStrictFlags wraps the value of every flag of every command in a strictValue.
func EnableStrictFlags(root *cobra.Command) {
	originalValues := map[*pflag.Flag]pflag.Value{}
	VisitCommands(root, func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) { originalValues[flag] = flag.Value })
	})
	for flag, value := range originalValues {
		flag.Value = &strictValue{Value: value}
	}
	// pflag formats a flag's default by the concrete type of its value.
	printHelp := root.HelpFunc()
	root.SetHelpFunc(func(command *cobra.Command, arguments []string) {
		for flag, value := range originalValues {
			flag.Value = value
		}
		printHelp(command, arguments)
	})
}
