package replay

import (
	"fmt"
	"math"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

// restoreDelegations completes an addition of decision groups that the loss has interrupted, or that only some groups' logs
// have. It then sets groupsByStudy.
func (state *restoration) restoreDelegations() error {
	var groupCounts []uint32
	if state.layout.AddedGroupCount > 0 {
		groupCounts = append(groupCounts, uint32(state.layout.DecisionGroupCount))
	}
	requiredPolicies, requiredManifest := &statev1.RequirePolicies{}, &statev1.RequireManifest{}
	for _, restored := range state.decisionGroups {
		machine := restored.machine.StateMachine.(*decision.Group)
		groupCounts = append(groupCounts, machine.ListGroupCounts()...)
		policies, sequence := machine.GetRequirements()
		if requiredManifest.Sequence = max(requiredManifest.Sequence, sequence); policies.Version > requiredPolicies.Version {
			requiredPolicies = policies
		}
	}
	slices.Sort(groupCounts)
	if groupCounts = slices.Compact(groupCounts); len(groupCounts) > 0 && int(slices.Max(groupCounts)) > state.layout.DecisionGroupCount {
		return fmt.Errorf("the logs name %d decision groups, and the archive's record has %d: restore from a location that has the latest record",
			slices.Max(groupCounts), state.layout.DecisionGroupCount)
	}
	for _, restored := range state.decisionGroups {
		if err := restored.run(func(restored *group) error {
			apply := func(command *statev1.DecisionCommand) { restored.applyCommand(command, &statev1.DecisionResult{}) }
			if int(restored.id.GetIndex()) >= state.layout.GetFirstGroupCount() {
				apply(&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_RequirePolicies{RequirePolicies: requiredPolicies}})
				apply(&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_RequireManifest{RequireManifest: requiredManifest}})
			}
			for _, count := range groupCounts {
				delegation := &statev1.DelegateNames{DecisionGroupCount: count, PolicyVersion: math.MaxUint64, ManifestSequence: math.MaxUint64}
				apply(&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_DelegateNames{DelegateNames: delegation}})
			}
			return nil
		}); err != nil {
			return err
		}
	}
	state.groupsByStudy = map[string]sharding.GroupID{}
	for _, shard := range state.shards {
		for _, name := range shard.references.StudyNames {
			owner, err := state.findStudyGroup(name)
			if err != nil {
				return err
			}
			state.groupsByStudy[name] = owner
		}
	}
	return nil
}

func (state *restoration) findStudyGroup(name string) (sharding.GroupID, error) {
	query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_FindOwner{FindOwner: &statev1.FindOwner{Name: name}}}
	return state.layout.FindOwner(name, state.layout.GetFirstGroupCount(), func(id sharding.GroupID) (int, error) {
		answer := &statev1.DecisionResult{}
		err := state.decisionGroups[id.GetIndex()].run(func(asked *group) error {
			asked.runQuery(query, answer)
			return nil
		})
		return int(answer.DelegatedCount), err
	})
}
