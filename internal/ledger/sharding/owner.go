package sharding

// AddGroups returns layout with count more decision groups.
func (layout Layout) AddGroups(count int) Layout {
	layout.DecisionGroupCount, layout.AddedGroupCount = layout.DecisionGroupCount+count, layout.AddedGroupCount+count
	return layout
}

// GetFirstGroupCount returns the number of decision groups with which the ledger was initialized.
func (layout Layout) GetFirstGroupCount() int {
	return layout.DecisionGroupCount - layout.AddedGroupCount
}

func hashAmong(name string, groupCount int) GroupID {
	return Layout{DecisionGroupCount: groupCount}.HashName(name)
}

// FindOwner returns the decision group that has name, or that may create it. layout may be stale: that group then refuses
// any operation on the name with a retryable error.
//
// The search starts at the name's hash among startCount groups. That is [Layout.GetFirstGroupCount], or a count that askGroup has
// returned for the name. askGroup returns DecisionResult.delegated_count, and is never called in a ledger without added groups.
func (layout Layout) FindOwner(name string, startCount int, askGroup func(GroupID) (delegatedCount int, err error)) (GroupID, error) {
	for count, newest := startCount, layout.HashName(name); ; {
		id := hashAmong(name, count)
		if id == newest || count >= layout.DecisionGroupCount {
			return id, nil
		}
		var err error
		if count, err = askGroup(id); err != nil || count == 0 {
			return id, err
		}
	}
}

// ListPossibleOwners returns, newest first, each group that can have owned name under some count of groups.
func (layout Layout) ListPossibleOwners(name string) (ids []GroupID) {
	isListed := map[GroupID]bool{}
	for count := layout.DecisionGroupCount; count > 0; count -= layout.GetFirstGroupCount() {
		if id := hashAmong(name, count); layout.DecisionGroupCount%count == 0 && !isListed[id] {
			ids, isListed[id] = append(ids, id), true
		}
	}
	return ids
}

// RewindTo returns the latest layout, among this one and those that can precede it, in which name hashes to owner. Without
// one, it returns this layout.
func (layout Layout) RewindTo(name string, owner GroupID) Layout {
	for earlier := layout; earlier.AddedGroupCount >= 0 && earlier.DecisionGroupCount > 0; earlier = earlier.AddGroups(-layout.GetFirstGroupCount()) {
		if earlier.HashName(name) == owner {
			return earlier
		}
	}
	return layout
}
