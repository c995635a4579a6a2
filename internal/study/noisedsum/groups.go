package noisedsum

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// Limits of a group_by.
const (
	// MaxGroupCount bounds the values of all attributes together.
	MaxGroupCount = 64
	// MaxGroupNameBytes bounds an attribute's name and each of its values.
	MaxGroupNameBytes = 64
)

// SortGroups puts attributes in the order of their blocks, so that the order in a study file does not change the hash.
func SortGroups(attributes []*pomonav1.GroupAttribute) {
	slices.SortStableFunc(attributes, func(a, b *pomonav1.GroupAttribute) int { return cmp.Compare(a.GetAttribute(), b.GetAttribute()) })
}

// ValidateGroups checks the attributes of a group_by, which SortGroups has sorted.
func ValidateGroups(attributes []*pomonav1.GroupAttribute) error {
	groupCount := 0
	for index, attribute := range attributes {
		name, values := attribute.GetAttribute(), attribute.GetValues()
		if groupCount += len(values); groupCount > MaxGroupCount {
			return fmt.Errorf("group_by has more than %d values", MaxGroupCount)
		}
		if position := slices.IndexFunc(append([]string{name}, values...), isInvalidGroupName); position >= 0 {
			return fmt.Errorf("group_by has the name or value %.64q, expected 1 to %d bytes of printable text",
				append([]string{name}, values...)[position], MaxGroupNameBytes)
		}
		if index > 0 && name <= attributes[index-1].GetAttribute() {
			return fmt.Errorf("group_by has attribute %q, expected distinct attributes in ascending order", name)
		}
		if len(values) == 0 || len(slices.Compact(slices.Sorted(slices.Values(values)))) != len(values) {
			return fmt.Errorf("group_by has values %q for attribute %q, expected at least one and no duplicate", values, name)
		}
	}
	return nil
}

func isInvalidGroupName(name string) bool {
	return name == "" || len(name) > MaxGroupNameBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl)
}
