package budget

import (
	"bytes"
	"fmt"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// A ReserveBatch is only an encoding of speculative Reserve commands with equal terms. It lets each replica decode one
// command with a few allocations, and return nothing for the transactions that hold all of their patients.

// HaveEqualTerms reports whether two speculative Reserve commands can share a batch.
func HaveEqualTerms(first, second *statev1.Reserve) bool {
	return slices.Equal(first.CostUnits, second.CostUnits) && slices.Equal(first.FloorUnits, second.FloorUnits) &&
		slices.Equal(first.FloorBillionths, second.FloorBillionths)
}

func copyTerms(destination, source *statev1.Reserve) {
	destination.CostUnits, destination.FloorUnits, destination.FloorBillionths = source.GetCostUnits(), source.GetFloorUnits(), source.GetFloorBillionths()
}

// AppendToBatch adds a speculative Reserve command to batch, whose other commands must have equal terms.
func AppendToBatch(batch *statev1.ReserveBatch, command *statev1.Reserve) {
	if batch.Terms == nil {
		batch.Terms = &statev1.Reserve{}
		copyTerms(batch.Terms, command)
	}
	batch.DecisionGroups = append(batch.DecisionGroups, command.Id.DecisionGroup)
	batch.Sequences = append(batch.Sequences, command.Id.Sequence)
	batch.TransactionDigests = append(batch.TransactionDigests, command.TransactionDigest...)
	batch.PatientSetSizes = append(batch.PatientSetSizes, uint32(len(command.PatientSet)))
	batch.PatientSets = append(batch.PatientSets, command.PatientSet...)
}

// ExpandBatch is the inverse of [AppendToBatch]. The commands share memory with batch.
func ExpandBatch(batch *statev1.ReserveBatch) ([]statev1.Reserve, error) {
	count, setBytes := len(batch.Sequences), uint64(0)
	for _, size := range batch.PatientSetSizes {
		setBytes += uint64(size)
	}
	if len(batch.DecisionGroups) != count || len(batch.PatientSetSizes) != count ||
		len(batch.TransactionDigests) != count*TransactionDigestSize || uint64(len(batch.PatientSets)) != setBytes {
		return nil, fmt.Errorf("the columns of the batch do not all describe %d transactions", count)
	}
	commands, ids, sets := make([]statev1.Reserve, count), make([]statev1.HoldID, count), batch.PatientSets
	for position, size := range batch.PatientSetSizes {
		command, id := &commands[position], &ids[position]
		copyTerms(command, batch.Terms)
		id.DecisionGroup, id.Sequence = batch.DecisionGroups[position], batch.Sequences[position]
		command.Id, command.Speculative = id, true
		command.TransactionDigest = batch.TransactionDigests[position*TransactionDigestSize:][:TransactionDigestSize]
		command.PatientSet, sets = sets[:size:size], sets[size:]
	}
	return commands, nil
}

func (shard *Shard) reserveBatch(batch *statev1.ReserveBatch) *statev1.ShardResult {
	commands, err := ExpandBatch(batch)
	if err != nil {
		return reject(apierror.InvalidArgument, "%v", err)
	}
	result := &statev1.ShardResult{}
	for position := range commands {
		named := commands[position].PatientSet
		if held, rejection := shard.addHold(&commands[position]); held == nil {
			result.BatchExceptions = append(result.BatchExceptions, &statev1.BatchException{Position: uint32(position), Error: rejection.Error})
		} else if admitted := held.record.PatientSet; !bytes.Equal(admitted, named) {
			result.BatchExceptions = append(result.BatchExceptions, &statev1.BatchException{Position: uint32(position), AdmittedPatientSet: admitted})
		}
	}
	return result
}
