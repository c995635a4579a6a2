package network

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// startReceiver serves node 2, and returns a configuration that dials it as node 1.
func startReceiver(t *testing.T, authenticationErr error, deliver func(*wire.Message)) Config {
	logger := slog.New(slog.DiscardHandler)
	receiver := New(Config{
		NodeID: 2, DeploymentID: "test", Logger: logger,
		Deliver: func(messages []*wire.Message) {
			for _, message := range messages {
				deliver(message)
			}
		},
		AuthenticatePeer: func(*http.Request) (uint64, error) { return 1, authenticationErr },
	})
	server := httptest.NewServer(receiver)
	t.Cleanup(server.Close)
	t.Cleanup(receiver.Close)
	return Config{
		NodeID: 1, DeploymentID: "test", Logger: logger,
		ResolveAddress: func(uint64) (string, bool) { return server.Listener.Addr().String(), true },
		Dial: func(ctx context.Context, _ uint64, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	}
}

func makeRaftMessage(groupID uint32, messageType raftpb.MessageType) *wire.Message {
	return &wire.Message{GroupID: groupID, To: 2, Body: &raftpb.Message{Type: messageType.Enum(), Term: new(uint64(1))}}
}

func TestUpgradeIsRefusedWithReason(t *testing.T) {
	for _, testCase := range []struct {
		authenticationErr error
		deploymentID      string
		nodeID            uint64
		expected          string
	}{
		{errors.New("not a ledger node"), "test", 2, "status 403: not a ledger node"},
		{nil, "other", 2, `deployment \"other\"", expected`},
		{nil, "test", 3, `is "node 3 of`},
	} {
		config := startReceiver(t, testCase.authenticationErr, nil)
		config.DeploymentID = testCase.deploymentID
		if _, err := dialPeer(t.Context(), &config, testCase.nodeID); err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("error is %v, expected it to contain %q", err, testCase.expected)
		}
	}
}

type countingConnection struct {
	net.Conn
	writeCount *atomic.Int64
}

func (connection countingConnection) Write(data []byte) (int, error) {
	connection.writeCount.Add(1)
	return connection.Conn.Write(data)
}

func TestHeartbeatsShareWritesAndBypassBlockedAppends(t *testing.T) {
	const groupCount = 1000
	heartbeats, appendStarted := make(chan uint32, groupCount), make(chan struct{})
	config := startReceiver(t, nil, func(message *wire.Message) {
		if message.Body.(*raftpb.Message).GetType() == raftpb.MsgHeartbeat {
			heartbeats <- message.GroupID
		} else {
			close(appendStarted)
			<-t.Context().Done()
		}
	})
	var writeCount atomic.Int64
	dial := config.Dial
	config.Dial = func(ctx context.Context, nodeID uint64, address string) (net.Conn, error) {
		connection, err := dial(ctx, nodeID, address)
		return countingConnection{connection, &writeCount}, err
	}
	network := New(config)
	defer network.Close()
	bulkAppend := makeRaftMessage(0, raftpb.MsgApp)
	bulkAppend.IsBulk = true
	network.Send(bulkAppend)
	network.Flush()
	<-appendStarted
	for groupID := range uint32(groupCount) {
		network.Send(makeRaftMessage(groupID, raftpb.MsgHeartbeat))
	}
	network.Flush()
	for expected := range uint32(groupCount) {
		if groupID := <-heartbeats; groupID != expected {
			t.Fatalf("heartbeat is for group %d, expected %d", groupID, expected)
		}
	}
	if count := writeCount.Load(); count > groupCount/10 {
		t.Errorf("%d heartbeats took %d writes", groupCount, count)
	}
}

func TestPeerIsStoppedOnlyIfItRefusesAndHasNoConnection(t *testing.T) {
	var dialErr atomic.Pointer[error]
	var dialCount atomic.Int64
	config := startReceiver(t, nil, func(*wire.Message) {})
	config.Dial = func(context.Context, uint64, string) (net.Conn, error) {
		dialCount.Add(1)
		return nil, *dialErr.Load()
	}
	network := New(config)
	defer network.Close()
	for _, step := range []struct {
		err             error
		inboundCount    int
		expectedStopped bool
	}{{syscall.ECONNREFUSED, 0, true}, {syscall.ECONNREFUSED, 1, false}, {context.DeadlineExceeded, 0, false}} {
		dialErr.Store(&step.err)
		network.addInboundCount(2, step.inboundCount)
		for endCount := dialCount.Load() + 2; dialCount.Load() < endCount; time.Sleep(time.Millisecond) {
			network.Send(makeRaftMessage(0, raftpb.MsgHeartbeat))
			network.Flush()
		}
		if network.IsStopped(2) != step.expectedStopped {
			t.Errorf("%+v: IsStopped returned %t", step, !step.expectedStopped)
		}
		network.addInboundCount(2, -step.inboundCount)
	}
}

func TestHeartbeatsOfAllGroupsAreOneMessageFromVersion4(t *testing.T) {
	const groupCount = 20
	for version, expectedCount := range map[uint32]uint64{3: groupCount, 4: 1} {
		groupIDs := make(chan uint32, groupCount)
		config := startReceiver(t, nil, func(message *wire.Message) { groupIDs <- message.GroupID })
		config.GetClusterVersion = func() uint32 { return version }
		network := New(config)
		for groupID := range uint32(groupCount) {
			network.Send(makeRaftMessage(groupID, raftpb.MsgHeartbeat))
		}
		network.Flush()
		for expected := range uint32(groupCount) {
			if groupID := <-groupIDs; groupID != expected {
				t.Errorf("version %d: heartbeat is for group %d, expected %d", version, groupID, expected)
			}
		}
		if network.Close(); network.GetSentMessageCount() != expectedCount {
			t.Errorf("version %d: %d messages were sent, expected %d", version, network.GetSentMessageCount(), expectedCount)
		}
	}
}

func TestSpreadLevelReachesThePeer(t *testing.T) {
	config := startReceiver(t, nil, nil)
	config.GetClusterVersion = func() uint32 { return 5 }
	receiver := New(Config{NodeID: 2, DeploymentID: "test", AuthenticatePeer: func(*http.Request) (uint64, error) { return 1, nil },
		ResolveAddress: func(uint64) (string, bool) { return "", false }, Logger: config.Logger})
	server := httptest.NewServer(receiver)
	defer server.Close()
	defer receiver.Close()
	config.ResolveAddress = func(uint64) (string, bool) { return server.Listener.Addr().String(), true }
	sender := New(config)
	defer sender.Close()
	// A node knows only the peers that it has used.
	sender.GetRoundTrip(2)
	receiver.GetRoundTrip(1)
	for deadline := time.Now().Add(time.Minute); receiver.GetSpreadLevel(1) != 2 || receiver.GetHighestSpreadLevel() != 2 ||
		!receiver.IsCatchingUp(1) || receiver.GetStealPercent(1) != 40 || !receiver.IsImpaired(1) || receiver.GetRequestedBytes() != 5000; {
		if time.Now().After(deadline) {
			t.Fatalf("the level of node 1 is %d, expected 2", receiver.GetSpreadLevel(1))
		}
		sender.SendPings(Load{SpreadLevel: 2, IsCatchingUp: true, StealPercent: 40, IsImpaired: true, RequestedBytes: 5000})
		sender.Flush()
		time.Sleep(10 * time.Millisecond)
	}
}

func TestSendQueueIsBounded(t *testing.T) {
	sender := newSender(&Config{}, 2, 1000)
	for range 100 {
		sender.enqueue(frame{kind: frameMessage, message: makeRaftMessage(0, raftpb.MsgApp)})
	}
	if frameCount := len(sender.takeQueue()); frameCount == 0 || frameCount > 10 {
		t.Errorf("queue has %d frames, expected 1 to 10", frameCount)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(appendFrame(nil, frame{kind: frameKeepalive}))
	f.Add(appendFrame(nil, frame{kind: framePing, timestamp: time.Hour}))
	f.Add(appendFrame(nil, frame{kind: frameMessage, message: makeRaftMessage(3, raftpb.MsgVote)}))
	f.Add(appendFrame(nil, frame{kind: frameHeartbeats, heartbeats: []*wire.Message{makeRaftMessage(3, raftpb.MsgHeartbeat)}}))
	f.Add(appendFrame(nil, frame{kind: frameSteal, stealPercent: 40}))
	f.Add(appendFrame(nil, frame{kind: frameSpreadLevel, spreadLevel: 2}))
	f.Add([]byte{byte(frameMessage), 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := readFrame(bytes.NewReader(data), 1, 2)
		if err != nil {
			return
		}
		encoded := appendFrame(nil, decoded)
		decoded, err = readFrame(bytes.NewReader(encoded), 1, 2)
		if err != nil || !bytes.Equal(appendFrame(nil, decoded), encoded) {
			t.Errorf("%x does not survive a second round trip: error %v", data, err)
		}
	})
}
