package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

type memoryBootStore struct{ BootRecord }

func (store *memoryBootStore) Load() (BootRecord, bool) { return store.BootRecord, store.Term != 0 }
func (store *memoryBootStore) Save(record BootRecord)   { store.BootRecord = record }

// The disk has term 1, and its log ends at index 1. Node 3 is down.
func TestBootRecordEndsRecoveryOnlyIfTheDiskCoversIt(t *testing.T) {
	first := wire.Position{Index: 1, Term: 1}
	for name, testCase := range map[string]struct {
		record       BootRecord
		responderIDs []uint64
		isRecovered  bool
	}{
		"covered":       {BootRecord{1, first}, []uint64{2}, true},
		"no majority":   {BootRecord{1, first}, nil, false},
		"reboot":        {BootRecord{}, []uint64{2}, false},
		"a later vote":  {BootRecord{2, first}, []uint64{2}, false},
		"a later entry": {BootRecord{1, wire.Position{Index: 2, Term: 1}}, []uint64{2}, false},
	} {
		group, store := newScriptedGroup(t), &memoryBootStore{testCase.record}
		group.bootStore = store
		group.runTicks(2*ticksPerSecond, func() {
			if group.recovery != nil {
				// A recovering replica writes its log when it trims it.
				group.pendingWrite.isNeeded = true
				group.respond(nil, testCase.responderIDs...)
			}
		})
		if group.HasRecovered() != testCase.isRecovered || store.BootRecord != testCase.record {
			t.Errorf("%s: HasRecovered is %t with the record %+v, expected %t and %+v",
				name, group.HasRecovered(), store.BootRecord, testCase.isRecovered, testCase.record)
		}
	}
}

func TestBootRecordCoversEachAcknowledgementAndReplacesTheStopNotice(t *testing.T) {
	group, store := newScriptedGroup(t), &memoryBootStore{}
	group.bootStore = store
	group.respond(nil, 2, 3, 2, 3)
	group.deliver(2, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: new(uint64(4)), Index: new(uint64(1)), LogTerm: new(uint64(1)),
		Entries: []*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(3))}},
	})
	if expected := (BootRecord{4, wire.Position{Index: 2, Term: 3}}); store.BootRecord != expected {
		t.Errorf("the record is %+v, expected %+v", store.BootRecord, expected)
	}
	group.sent = nil
	if group.AnnounceStop(func() {}); len(group.sent) > 0 {
		t.Errorf("the replica sent %v, expected no stop notice", group.sent)
	}
}
