package cli

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
)

// requireArguments accepts exactly the named positional arguments. Its errors do not repeat the
// arguments, which may be patient tokens.
func requireArguments(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, arguments []string) error {
		switch {
		case len(arguments) < len(names):
			return fmt.Errorf("argument %s is missing", names[len(arguments)])
		case len(arguments) > len(names):
			return fmt.Errorf("argument count is %d, expected %d", len(arguments), len(names))
		}
		return nil
	}
}

// allowArgument accepts the named positional argument, or none.
func allowArgument(name string) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 0 {
			return nil
		}
		return requireArguments(name)(command, arguments)
	}
}

// tokenArgumentPattern captures a token in hex or base64, also one that lost or gained characters.
var tokenArgumentPattern = regexp.MustCompile(`([[:xdigit:]]{40,})|(?:^|=)-*([\w+/-]{36,48}=|[\w+/-]{41,43})$`)

// redactTokens removes from message each part of arguments that could be a patient token. A token in
// the wrong position is repeated by the errors of cobra, the file system and the ledger.
func redactTokens(message string, arguments []string) string {
	for _, argument := range arguments {
		for _, match := range tokenArgumentPattern.FindAllStringSubmatch(argument, -1) {
			// An error may quote only the start of an argument, or cut it at an equals sign.
			for candidate := match[1] + match[2]; len(candidate) >= 32; candidate = candidate[:len(candidate)-1] {
				message = strings.ReplaceAll(message, candidate, "[patient token]")
			}
		}
	}
	return message
}

// flagNamePattern matches a validation error that starts with a field's name.
var flagNamePattern = regexp.MustCompile(`^(\w+) is `)

// newFlagError makes a usage error of a validation error whose field, such as sampling_rate, was set
// by the flag of the same name.
func newFlagError(err error) error {
	if err == nil {
		return nil
	}
	return newUsageError("%s", flagNamePattern.ReplaceAllStringFunc(err.Error(), func(prefix string) string {
		return "--" + strings.ReplaceAll(prefix, "_", "-")
	}))
}
