package replication

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/replica"
)

// ProposeStateHash makes every replica hash its key space at one log index,
// which it returns. It must be called on the leader.
func (host *Host) ProposeStateHash(ctx context.Context, groupID uint32) (index uint64, err error) {
	outcome, err := changeCore(ctx, host, groupID, (*replica.Replica).ProposeStateHash)
	return outcome.Index, cmp.Or(err, outcome.Err)
}

// GetStateHash waits for the local hash at index. It fails if the replica
// received that index in a snapshot, or has since computed a later hash.
func (host *Host) GetStateHash(ctx context.Context, groupID uint32, index uint64) ([32]byte, error) {
	for ; ; time.Sleep(5 * time.Millisecond) {
		hash, _, err := callCore(ctx, host, groupID, func(core *replica.Replica, done func(*replica.StateHash)) {
			if core.GetStateHash().Index < index && core.GetStatus().FirstIndex <= index {
				done(nil)
			} else {
				done(new(core.GetStateHash()))
			}
		})
		switch {
		case err != nil:
			return [32]byte{}, err
		case hash == nil:
		case hash.Index == index:
			return hash.Digest, nil
		default:
			return [32]byte{}, fmt.Errorf("the last state hash is at index %d, expected %d", hash.Index, index)
		}
	}
}

// PauseReplica blocks a replica's thread, as stopping the process would, until
// resume is called.
func (host *Host) PauseReplica(groupID uint32) (resume func()) {
	runner, err := host.getRunner(groupID)
	if err != nil {
		panic(err)
	}
	paused, resumed := make(chan struct{}), make(chan struct{})
	runner.post(nil, func() {
		close(paused)
		<-resumed
	})
	<-paused
	return func() { close(resumed) }
}

// SharesRetentionTotal reports whether the replica of groupID counts its retained log in the host's total.
func (host *Host) SharesRetentionTotal(groupID uint32) bool {
	runner, err := host.getRunner(groupID)
	return err == nil && reflect.ValueOf(runner.core).Elem().FieldByName("retentionTotal").Equal(reflect.ValueOf(&host.retentionTotal))
}
