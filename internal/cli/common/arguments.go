package common

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
)

// RequireArguments accepts exactly the named positional arguments. Its errors do not repeat the
// arguments, which may be patient tokens.
func RequireArguments(names ...string) cobra.PositionalArgs {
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

// AllowArgument accepts the named positional argument, or none.
func AllowArgument(name string) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 0 {
			return nil
		}
		return RequireArguments(name)(command, arguments)
	}
}

// tokenArgumentPattern captures a token in hex or base64, also one that lost or gained characters.
var tokenArgumentPattern = regexp.MustCompile(`([[:xdigit:]]{40,})|(?:^|=)-*([\w+/-]{36,48}=|[\w+/-]{41,43})$`)

// RedactTokens removes from message each part of arguments that could be a patient token. A token in
// the wrong position is repeated by the errors of cobra, the file system and the ledger.
func RedactTokens(message string, arguments []string) string {
	for _, argument := range arguments {
		for _, match := range tokenArgumentPattern.FindAllStringSubmatch(argument, -1) {
			if isLocalPath(match[2]) {
				continue
			}
			// An error may quote only the start of an argument, or cut it at an equals sign.
			for candidate := match[1] + match[2]; len(candidate) >= 32; candidate = candidate[:len(candidate)-1] {
				message = strings.ReplaceAll(message, candidate, "[patient token]")
			}
		}
	}
	return message
}

// lowercasePathPattern captures the first directory of a path without uppercase letters. Fewer than one token in 10^9
// lacks those in base64.
var lowercasePathPattern = regexp.MustCompile(`^(/?[a-z\d_-]+)/[a-z\d_/-]*$`)

// tokenComponentPattern matches a component of a path that is long enough to be most of a token.
var tokenComponentPattern = regexp.MustCompile(`[^/]{32,}|=$`)

// isLocalPath reports whether text, which has the length and alphabet of a token in base64, is a path in the home or
// temporary directory, or a lowercase one whose first directory exists. Existence alone is insufficient, because an
// earlier command may have created a directory from a misplaced token.
func isLocalPath(text string) bool {
	if tokenComponentPattern.MatchString(text) {
		return false
	}
	homeDirectory, _ := os.UserHomeDir()
	for _, directory := range []string{homeDirectory, os.TempDir()} {
		if directory = filepath.Clean(directory); len(directory) >= len("/tmp") && strings.HasPrefix(text, directory+"/") {
			return true
		}
	}
	match := lowercasePathPattern.FindStringSubmatch(text)
	if match == nil {
		return false
	}
	info, err := os.Stat(match[1])
	return err == nil && info.IsDir()
}

// flagNamePattern matches a validation error that starts with a field's name.
var flagNamePattern = regexp.MustCompile(`^(\w+) is `)

// NewFlagError makes a usage error of a validation error whose field, such as sampling_rate, was set
// by the flag of the same name.
func NewFlagError(err error) error {
	if err == nil {
		return nil
	}
	return NewUsageError("%s", flagNamePattern.ReplaceAllStringFunc(err.Error(), func(prefix string) string {
		return "--" + strings.ReplaceAll(prefix, "_", "-")
	}))
}

func ParseVersionArgument(text string) (uint64, error) {
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, NewUsageError("argument VERSION is %q, expected a number that 'model list' shows", text)
	}
	return version, nil
}
