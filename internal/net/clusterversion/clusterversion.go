// Package clusterversion numbers the releases that differ in what the ledger's replicas or callers must understand.
//
//   - 1: the first release, which announces no version and ignores unknown fields.
//   - 2: log commands are the ledger's own messages, and a replica stops at an unknown field.
//   - 3: the state machines' logic depends on the version that their group has entered.
//   - 4: prior spend has IDs, and committed entries are archived.
//   - 5: decision groups can be added, and a study can have statistics, a bundle and a tuning.
//
// docs/formats.md says how to add a version.
package clusterversion

const (
	// First is the version of a process, cluster or group that states none.
	First uint32 = 1
	// Third is the version at which a group changes from the logic of version 2.
	Third uint32 = 3
	// Fourth is the version at which a group changes from the logic of version 3.
	Fourth uint32 = 4
	// Fifth is the version at which a group changes from the logic of version 4.
	Fifth uint32 = 5
	// Current is the version of this binary, and the highest that it supports.
	Current = Fifth
	// MinCompatible is the lowest version of a process that this binary works with, and of a group to which it
	// proposes anything but maintenance. The data of every version still opens.
	MinCompatible = Third
)

// Normalize returns the version that a message's field denotes. The first release leaves the field zero.
func Normalize(version uint32) uint32 { return max(version, First) }
