package replication

import (
	"errors"
	"fmt"

	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

// CreateReplica is [InitGroups] for one empty group, while the host runs. It does nothing if the node has the replica. Every voter
// must be given the same voters, and the group must not have been used yet.
func (host *Host) CreateReplica(groupID uint32, voters []uint64) error {
	if err := checkNodeIDs("voters", voters); err != nil {
		return fmt.Errorf("create replica of group %d: %w", groupID, err)
	}
	var initErr error
	err := host.runLifecycle(func() {
		if _, err := host.getRunner(groupID); err != nil {
			initErr = host.directory.engine.InitGroups(map[uint32][]uint64{groupID: voters})
		}
	})
	if err != nil || errors.Is(initErr, storage.ErrAlreadyInitialized) {
		return err
	}
	return initErr
}
