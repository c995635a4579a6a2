package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pomona-consortium/pomona/internal/cli/common"
)

func TestEveryFlagRefusesValuesThatWouldBeDropped(t *testing.T) {
	root := NewCommandTree()
	common.EnableStrictFlags(root)
	common.VisitCommands(root, func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			name, valueType := command.CommandPath()+" --"+flag.Name, flag.Value.Type()
			for _, text := range []string{"", " ", "--json"} {
				if flag.Value.Set(text) == nil {
					t.Errorf("%s accepted %q", name, text)
				}
			}
			if valueType == "stringSlice" && (flag.Value.Set("a,") == nil || flag.Value.Set("a\nb") == nil) {
				t.Errorf("%s accepted an empty element or a second line", name)
			}
			_ = flag.Value.Set("010")
			if strings.Contains(valueType, "int") && flag.Value.String() != "10" {
				t.Errorf("%s read 010 as %s, expected 10", name, flag.Value)
			}
			err := flag.Value.Set("1")
			if valueType == "stringSlice" || valueType == "stringArray" {
				if err != nil || flag.Value.String() != "[010,1]" {
					t.Errorf("%s is %s with error %v, expected both values", name, flag.Value, err)
				}
			} else if err == nil || !strings.Contains(err.Error(), "repeated") {
				t.Errorf("%s: error of a second value is %v, expected a refusal", name, err)
			}
		})
	})
}

func TestStrictFlagsKeepHelpText(t *testing.T) {
	formatHelp := func(root *cobra.Command) string {
		var text strings.Builder
		root.SetOut(&text)
		root.SetArgs([]string{"restore", "prepare", "--help"})
		if err := root.Execute(); err != nil {
			t.Fatal(err)
		}
		return text.String()
	}
	root := NewCommandTree()
	common.EnableStrictFlags(root)
	if text, expected := formatHelp(root), formatHelp(NewCommandTree()); text != expected {
		t.Errorf("help is %q, expected %q", text, expected)
	}
}
