package sharding

import (
	"fmt"
	"slices"
	"testing"
)

func TestEveryEarlierGroupOfANameIsFoundAgain(t *testing.T) {
	groupCounts := []int{2, 6, 12}
	layout := Layout{DecisionGroupCount: 2}.AddGroups(10)
	for number := range 200 {
		name := fmt.Sprint("name-", number)
		for _, createdCount := range groupCounts {
			expected := hashAmong(name, createdCount)
			owner, err := layout.FindOwner(name, layout.GetFirstGroupCount(), func(id GroupID) (int, error) {
				if id == expected {
					return 0, nil
				}
				return groupCounts[slices.IndexFunc(groupCounts, func(count int) bool { return hashAmong(name, count) > id })], nil
			})
			if err != nil || owner != expected || !slices.Contains(layout.ListPossibleOwners(name), expected) ||
				layout.RewindTo(name, expected).HashName(name) != expected {
				t.Fatalf("%s is in %s: the owner is %s with error %v, the possible owners are %v, and the hint has layout %+v",
					name, expected, owner, err, layout.ListPossibleOwners(name), layout.RewindTo(name, expected))
			}
		}
	}
}
