// Package versioned gives each Raft group a version, and keeps every newer command out of its state machine.
//
// A group starts at version 1, and enters a later one by an EnterVersion command in its own log, so that all
// of its replicas change at the same index. A command's version is the highest among its fields. A proposer
// checks it with [GetRequiredVersion], and a replica that meets a newer command all the same stops.
package versioned

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

const (
	// versionKey holds the group's version in 4 big-endian bytes, and is absent at version 1. No state
	// machine uses its first byte.
	versionKey = "#version"
	// enterVersionNumber is the field number in VersionCommand, which every other command reserves.
	enterVersionNumber = 100
)

// ErrUnsupported reports a log entry or a stored state that this binary must not interpret.
var ErrUnsupported = errors.New("unsupported version")

// Machine is a [statestore.StateMachine] that passes the commands of its version to another. It has no lock
// of its own, because only Apply changes it.
type Machine struct {
	statestore.StateMachine

	store   statestore.Store
	command proto.Message
	schema  *Schema
	stop    func(error)
	version uint32
}

// Open checks the stored version, and then calls open. command is any message of the type that the state
// machine applies. stop receives an [ErrUnsupported], and must not return.
func Open(store statestore.Store, open statestore.OpenFunc, command proto.Message, stop func(error)) (*Machine, error) {
	machine := &Machine{store: store, command: command, schema: GetSchema(command), stop: stop}
	var err error
	if machine.version, err = ReadVersion(store); err == nil {
		machine.StateMachine, err = open(store)
	}
	return machine, err
}

// ReadVersion returns the version of a key space, and [ErrUnsupported] if it is above this binary's.
func ReadVersion(reader statestore.Reader) (uint32, error) {
	encoded, found := reader.Get([]byte(versionKey))
	if !found {
		return clusterversion.First, nil
	}
	if len(encoded) != 4 {
		return 0, fmt.Errorf("version record has %d bytes, expected 4", len(encoded))
	}
	version := binary.BigEndian.Uint32(encoded)
	return version, checkSupported(version)
}

// WriteVersion stores the version of a key space.
func WriteVersion(store statestore.Store, version uint32) {
	store.Set([]byte(versionKey), binary.BigEndian.AppendUint32(nil, version))
}

// HasEntered reports whether the group that owns a key space is at version or above. A state machine calls it
// to select its logic. The answer changes between two commands, so it must not be kept from the opening.
func HasEntered(reader statestore.Reader, version uint32) bool {
	// Open has refused a record that ReadVersion rejects.
	enteredVersion, _ := ReadVersion(reader)
	return enteredVersion >= version
}

// VersionCache spares a state machine's frequent commands the read of [HasEntered], which searches the disk. It is safe for
// concurrent use, and the zero value is ready.
type VersionCache struct{ highestVersion atomic.Uint32 }

// HasEntered is [HasEntered] for one key space. It reads only until the answer is true, because a group's version never falls.
func (cache *VersionCache) HasEntered(reader statestore.Reader, version uint32) bool {
	if cache.highestVersion.Load() >= version {
		return true
	}
	enteredVersion, _ := ReadVersion(reader)
	cache.highestVersion.Store(enteredVersion)
	return enteredVersion >= version
}

func checkSupported(version uint32) error {
	if version > clusterversion.Current {
		return fmt.Errorf("%w: the group is at version %d, and this binary has version %d",
			ErrUnsupported, version, clusterversion.Current)
	}
	return nil
}

// Unwrap returns the state machine inside machine, which must be a [Machine].
func Unwrap(machine statestore.StateMachine) statestore.StateMachine {
	return machine.(*Machine).StateMachine
}

// Apply executes a marshalled VersionCommand, whose result is empty, or a command of the inner state machine.
func (machine *Machine) Apply(encoded []byte) []byte {
	if number, _, _ := protowire.ConsumeTag(encoded); number == enterVersionNumber {
		var command statev1.VersionCommand
		if proto.Unmarshal(encoded, &command) == nil {
			machine.enterVersion(command.EnterVersion)
			return nil
		}
	}
	// The inner state machine rejects a malformed command, as every version does.
	if version, err := machine.schema.ScanVersion(encoded); version > machine.version || errors.Is(err, ErrUnknownField) {
		encoded = machine.convertOrStop(encoded, version, err)
	}
	return machine.StateMachine.Apply(encoded)
}

// convertOrStop handles a command that is newer than the group, or for which ScanVersion returned scanErr.
func (machine *Machine) convertOrStop(encoded []byte, version uint32, scanErr error) []byte {
	if machine.version == clusterversion.First {
		if converted, isValid := convertFirstVersionCommand(machine.command, encoded); isValid {
			return converted
		}
	}
	if scanErr == nil {
		scanErr = fmt.Errorf("a field of version %d", version)
	}
	machine.stop(fmt.Errorf("%w: a %s has %w; the group is at version %d, and this binary has version %d",
		ErrUnsupported, machine.schema.name.Name(), scanErr, machine.version, clusterversion.Current))
	panic("stop returned")
}

func (machine *Machine) enterVersion(version uint32) {
	if err := checkSupported(version); err != nil {
		machine.stop(err)
	}
	if version > machine.version {
		previous := machine.version
		machine.version = version
		WriteVersion(machine.store, version)
		if upgrader, found := machine.StateMachine.(Upgrader); found {
			upgrader.EnterVersion(previous, version)
		}
	}
}

// Upgrader is a state machine that changes its state in the command that raises its version.
type Upgrader interface {
	EnterVersion(previous, version uint32)
}

// ListCriticalTables implements [statestore.CriticalTableLister].
func (machine *Machine) ListCriticalTables() []byte {
	if lister, found := machine.StateMachine.(interface{ ListCriticalTables() []byte }); found {
		return lister.ListCriticalTables()
	}
	return nil
}
