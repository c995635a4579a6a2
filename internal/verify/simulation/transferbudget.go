package simulation

import "fmt"

// transferBudget implements [replica.TransferBudget] for one replica. In every other run, it refuses a third of the reads.
type transferBudget struct {
	simulation *Simulation
	readCount  uint64
	// isHeldByID is true for a peer whose last chunk has not been released.
	isHeldByID map[uint64]bool
}

func (budget *transferBudget) RunRead(nodeID uint64, read func() int) (release func()) {
	simulation := budget.simulation
	if budget.isHeldByID[nodeID] {
		simulation.Fail(fmt.Errorf("a replica reads a chunk for node %d, and has not released the previous one", nodeID))
	}
	if budget.readCount++; simulation.config.Seed%2 == 0 && (budget.readCount+simulation.config.Seed)%3 == 0 {
		simulation.IncrementCounter("transfer/postponed")
		return nil
	}
	read()
	budget.isHeldByID[nodeID] = true
	return func() {
		if !budget.isHeldByID[nodeID] {
			simulation.Fail(fmt.Errorf("a replica releases a chunk for node %d twice", nodeID))
		}
		delete(budget.isHeldByID, nodeID)
	}
}
