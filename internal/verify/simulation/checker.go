package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// proposalIDBytes is the length of the ID that precedes each command in the log.
const proposalIDBytes = 8

// countKey holds a checkedMachine's command count. No state machine may use it.
var countKey = []byte("\xff\xff\xffsimulation/command_count")

// checker holds one group's history: its commands in the order in which any
// replica first applied them. It checks that:
//
//   - every replica applies that sequence, with the results of a reference state
//     machine that never restarts;
//   - every flushed key space, and every one that is opened after a restart or a
//     snapshot, is the same for the same number of commands;
//   - an acknowledged proposal is in the history once, and a refused one never;
//   - a read sees every command that was applied anywhere before it started.
type checker struct {
	simulation     *Simulation
	groupID        uint32
	open           statestore.OpenFunc
	reference      statestore.StateMachine
	referenceStore statestore.MemoryStore
	history        []*proposal
	// proposals is indexed by proposal ID.
	proposals        []*proposal
	checksumsByCount map[uint64]uint32
}

type proposal struct {
	id                   uint64
	command, result      []byte
	isApplied, isRefused bool
}

func newChecker(simulation *Simulation, groupID uint32, open statestore.OpenFunc) *checker {
	checker := &checker{
		simulation: simulation, groupID: groupID, open: open,
		referenceStore: statestore.MemoryStore{}, checksumsByCount: map[uint64]uint32{},
	}
	var err error
	if checker.reference, err = open(checker.referenceStore); err != nil {
		checker.fail("open the reference state machine: %w", err)
	}
	return checker
}

func (checker *checker) fail(format string, arguments ...any) {
	checker.simulation.Fail(fmt.Errorf("group %d: %w", checker.groupID, fmt.Errorf(format, arguments...)))
}

// addProposal returns the record of a new proposal, and what to replicate.
func (checker *checker) addProposal(command []byte) (*proposal, []byte) {
	added := &proposal{id: uint64(len(checker.proposals)), command: command}
	checker.proposals = append(checker.proposals, added)
	return added, append(binary.BigEndian.AppendUint64(nil, added.id), command...)
}

func (checker *checker) appendHistory(committed *proposal) {
	if committed.isApplied || committed.isRefused {
		checker.fail("proposal %d was applied twice, or after it was refused", committed.id)
	}
	committed.isApplied, committed.result = true, checker.reference.Apply(committed.command)
	checker.history = append(checker.history, committed)
	checker.simulation.IncrementCounter("command/committed")
	if err := checker.simulation.config.Workload.CheckCommand(
		checker.groupID, committed.command, committed.result, checker.reference,
	); err != nil {
		checker.fail("command %d: %w", len(checker.history), err)
	}
}

func (checker *checker) checkAcknowledgement(acknowledged *proposal, result []byte) {
	if !acknowledged.isApplied || !bytes.Equal(result, acknowledged.result) {
		checker.fail("proposal %d was acknowledged with result %x, but the history has %x (applied: %t)",
			acknowledged.id, result, acknowledged.result, acknowledged.isApplied)
	}
}

func (checker *checker) checkRefusal(refused *proposal, err error) {
	if refused.isRefused = true; refused.isApplied {
		checker.fail("proposal %d was applied, and then refused: %w", refused.id, err)
	}
}

func (checker *checker) checkKeySpace(commandCount uint64, reader statestore.Reader, event string) {
	var checksum uint32
	var buffer []byte
	reader.Scan(nil, nil, func(key, value []byte) bool {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer[:0], key), value)
		checksum = crc32.Update(checksum, crc32.IEEETable, buffer)
		return true
	})
	if expected, found := checker.checksumsByCount[commandCount]; found && checksum != expected {
		checker.fail("key space after %d commands has checksum %08x %s, but had %08x before", commandCount, checksum, event, expected)
	}
	checker.checksumsByCount[commandCount] = checksum
}

// checkReference reports whether machine has applied the whole history, and if
// so compares its key space with the reference's.
func (checker *checker) checkReference(machine *checkedMachine) bool {
	if machine.commandCount != uint64(len(checker.history)) {
		return false
	}
	machine.Flush()
	checker.reference.Flush()
	checker.checkKeySpace(machine.commandCount, checker.referenceStore, "in the reference")
	return true
}

// checkedMachine wraps the state machine of a replica.
type checkedMachine struct {
	statestore.StateMachine
	checker      *checker
	store        statestore.Store
	commandCount uint64
}

// hiddenCountStore hides countKey, and the replica's archive mark, from a state machine that scans everything.
type hiddenCountStore struct{ statestore.Store }

func (store hiddenCountStore) Scan(start, end []byte, visit func(key, value []byte) bool) {
	store.Store.Scan(start, end, func(key, value []byte) bool {
		return bytes.Equal(key, countKey) || string(key) == replica.ArchiveMarkKey || visit(key, value)
	})
}

func (checker *checker) openMachine(store statestore.Store) (statestore.StateMachine, error) {
	machine := &checkedMachine{checker: checker, store: store}
	if value, found := store.Get(countKey); found {
		machine.commandCount = binary.BigEndian.Uint64(value)
		checker.checkKeySpace(machine.commandCount, hiddenCountStore{store}, "when opened")
	}
	var err error
	machine.StateMachine, err = checker.open(hiddenCountStore{store})
	return machine, err
}

func (machine *checkedMachine) Apply(data []byte) []byte {
	checker := machine.checker
	applied := checker.proposals[binary.BigEndian.Uint64(data)]
	if machine.commandCount == uint64(len(checker.history)) {
		checker.appendHistory(applied)
	}
	expected := checker.history[machine.commandCount]
	machine.commandCount++
	result := machine.StateMachine.Apply(data[proposalIDBytes:])
	if applied != expected {
		checker.fail("command %d is proposal %d on one replica and proposal %d on another", machine.commandCount, expected.id, applied.id)
	} else if !bytes.Equal(result, expected.result) {
		checker.fail("command %d has result %x on a replica and %x in the reference", machine.commandCount, result, expected.result)
	}
	return result
}

func (machine *checkedMachine) Flush() {
	machine.StateMachine.Flush()
	machine.store.Set(slices.Clone(countKey), binary.BigEndian.AppendUint64(nil, machine.commandCount))
	machine.checker.checkKeySpace(machine.commandCount, hiddenCountStore{machine.store}, "when flushed")
}
