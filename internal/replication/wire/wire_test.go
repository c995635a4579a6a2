package wire

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"
)

func listSampleMessages(t testing.TB) []*Message {
	membership := Membership{Index: 9, Voters: []uint64{1, 2, 300}, Learners: []uint64{4}, RemovedVoter: 5}
	change, err := proto.Marshal(&raftpb.ConfChange{NodeId: new(uint64(5)), Context: AppendMembership(nil, membership)})
	if err != nil {
		t.Fatal(err)
	}
	entries := []*raftpb.Entry{
		{Index: new(uint64(8)), Term: new(uint64(3)), Type: raftpb.EntryNormal.Enum(), Data: []byte("data")},
		{Index: new(uint64(9)), Term: new(uint64(4)), Type: raftpb.EntryConfChange.Enum(), Data: change},
	}
	var messages []*Message
	for _, body := range []any{
		nil,
		&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(uint64(4)), LogTerm: new(uint64(3)),
			Index: new(uint64(7)), Commit: new(uint64(6)), Reject: new(true), RejectHint: new(uint64(5)), Context: []byte("context"), Entries: entries,
		},
		&StateHash{Index: 3, Digest: [32]byte{1, 31: 2}},
		Datagram("call"),
		&StopNotice{Nonce: 1, Challenge: 2, Term: 3, Last: Position{Index: 4, Term: 5}, MembershipIndex: 6, Witnesses: []uint64{7, 8}},
		&UnrecoveredStop{Nonce: 1},
		&ProbeRequest{Suspects: []uint64{4, 5}},
		&ProbeResponse{Silent: []uint64{5}},
		&RecoveryResponse{Committed: Membership{Index: 2, Voters: []uint64{1, 2, 3}, RemovedVoter: 4, Absent: []uint64{3, 4}}},
		&StopReceipt{Nonce: 1, Challenge: 2, IsConfirmed: true},
		&RecoveryResponse{Nonce: 3, Latest: membership, StopNotice: &StopNotice{Nonce: 1, Witnesses: []uint64{2}}},
		&RecoveryRequest{Nonce: 1 << 63, Round: 2},
		&RecoveryResponse{
			Request: RecoveryRequest{Nonce: 1, Round: 2}, Nonce: 3, Term: 4, Last: Position{Index: 5, Term: 6},
			Committed: Membership{Index: 1, Voters: []uint64{1}}, Latest: membership, HasBarrier: true,
		},
		&TransferRequest{TransferID: 1, Sequence: 2, CommitIndex: 3, Last: Position{Index: 4, Term: 5}},
		&TransferRequest{TransferID: 1, Sequence: 2, Offset: 3},
		&Relayed{Message: &Message{GroupID: 7, From: 3, To: 4, IssuedToken: 5, Body: &RecoveryRequest{Nonce: 1, Round: 2}}},
		&TransferPart{TransferID: 1, Sequence: 2, Offset: 3, ChunkBytes: 9, Data: []byte("part")},
		&TransferChunk{
			TransferID: 1, Sequence: 2, Term: 5, CommitIndex: 6, Last: Position{Index: 9, Term: 4}, Previous: Position{Index: 7, Term: 3},
			SnapshotMembership: membership, Pairs: []Pair{{Key: []byte("key"), Value: []byte("value")}, {}}, Entries: entries, IsFinal: true,
		},
	} {
		messages = append(messages, &Message{
			GroupID: 1 << 31, From: 1, To: 2, IssuedToken: 3, EchoedToken: 4, AppliedIndex: 5, Latency: 6 * time.Millisecond, Body: body,
		})
	}
	return messages
}

func TestMessageRoundTripsAndRejectsOtherLengths(t *testing.T) {
	for _, message := range listSampleMessages(t) {
		data := AppendMessage(nil, message)
		decoded, err := DecodeMessage(data, 1, 2)
		if difference := cmp.Diff(message, decoded, protocmp.Transform()); err != nil || difference != "" {
			t.Errorf("%T: error %v, difference:\n%s", message.Body, err, difference)
		}
		for length := range len(data) + 2 {
			if _, err := DecodeMessage(append(data, 0)[:length], 1, 2); length != len(data) && !errors.Is(err, ErrMalformed) {
				t.Errorf("%T in %d of %d bytes: error is %v, expected ErrMalformed", message.Body, length, len(data), err)
			}
		}
	}
}

func TestDecodeMessageRejectsWhatRaftWouldTrust(t *testing.T) {
	for name, body := range map[string]*raftpb.Message{
		"local type":    {Type: raftpb.MsgStorageAppendResp.Enum(), Term: new(uint64(1))},
		"term zero":     {Type: raftpb.MsgApp.Enum()},
		"short context": {Type: raftpb.MsgHeartbeatResp.Enum(), Term: new(uint64(1)), Context: []byte{1}},
		"bad change":    {Type: raftpb.MsgApp.Enum(), Term: new(uint64(1)), Entries: []*raftpb.Entry{{Type: raftpb.EntryConfChange.Enum()}}},
	} {
		if _, err := DecodeMessage(AppendMessage(nil, &Message{Body: body}), 1, 2); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error is %v, expected ErrMalformed", name, err)
		}
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, message := range listSampleMessages(f) {
		f.Add(AppendMessage(nil, message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := DecodeMessage(data, 1, 2)
		if err != nil {
			return
		}
		encoded := AppendMessage(nil, message)
		decoded, err := DecodeMessage(encoded, 1, 2)
		if err != nil || !bytes.Equal(AppendMessage(nil, decoded), encoded) {
			t.Errorf("%x does not survive a second round trip: error %v", data, err)
		}
	})
}

func FuzzDecodePayload(f *testing.F) {
	f.Add(AppendPayload(nil, Payload{RequestsHash: true, Commands: [][]byte{[]byte("first"), nil, []byte("third")}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		payload, err := DecodePayload(data)
		if err != nil {
			return
		}
		decoded, err := DecodePayload(AppendPayload(nil, payload))
		if difference := cmp.Diff(payload, decoded); err != nil || difference != "" {
			t.Errorf("error %v, difference:\n%s", err, difference)
		}
	})
}
