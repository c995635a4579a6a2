package network

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	keepaliveInterval = 500 * time.Millisecond
	// silenceTimeout closes a connection whose other side shows no progress,
	// which TCP would take minutes to notice and seconds to resume.
	silenceTimeout = 4 * time.Second
	// The pause before a dial doubles with each failure.
	minRedialInterval = 50 * time.Millisecond
	maxRedialInterval = 400 * time.Millisecond
	// writeBytes is the size at which encoded frames are written out.
	writeBytes = 256 << 10
	// maxDirectBytes bounds what flush writes on its caller's goroutine.
	maxDirectBytes = 32 << 10
)

// nonBlockingConnection is a connection that spares the sender's goroutine a wake-up for each small write.
type nonBlockingConnection interface {
	// WriteWithoutWaiting reports whether it has sent all of data. If not, the next Write sends the rest first.
	WriteWithoutWaiting(data []byte) (isSent bool, err error)
}

// sender owns one outbound connection.
type sender struct {
	config         *Config
	nodeID         uint64
	maxQueuedBytes int
	wakeup         chan struct{}
	// redialsAtOnce makes the sender find out why a lasting connection has ended, without waiting for a message.
	redialsAtOnce bool
	// isRefused describes the last dial.
	isRefused atomic.Bool

	// mutex guards the fields below.
	mutex       sync.Mutex
	queue       []frame
	queuedBytes int
	// heartbeatIndex is that of the frameHeartbeats in queue, if it has one.
	heartbeatIndex int
	// idleConnection is set while the sender's goroutine waits, with nothing left to write.
	idleConnection nonBlockingConnection
	directBuffer   []byte
}

func newSender(config *Config, nodeID uint64, maxQueuedBytes int) *sender {
	return &sender{config: config, nodeID: nodeID, maxQueuedBytes: maxQueuedBytes, wakeup: make(chan struct{}, 1)}
}

func (sender *sender) enqueue(frame frame) {
	size := frame.estimateSize()
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	if sender.queuedBytes < sender.maxQueuedBytes {
		sender.queue = append(sender.queue, frame)
		sender.queuedBytes += size
	}
}

// flush starts to write the queued frames. It does not block.
func (sender *sender) flush() {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	if len(sender.queue) == 0 {
		return
	}
	if sender.idleConnection == nil || sender.queuedBytes > maxDirectBytes {
		sender.wake()
		return
	}
	sender.directBuffer = sender.directBuffer[:0]
	for _, frame := range sender.queue {
		sender.directBuffer = appendFrame(sender.directBuffer, frame)
	}
	clear(sender.queue)
	sender.queue, sender.queuedBytes = sender.queue[:0], 0
	if isSent, err := sender.idleConnection.WriteWithoutWaiting(sender.directBuffer); !isSent || err != nil {
		// Writing a keepalive sends the rest, or repeats the error.
		sender.idleConnection, sender.queue = nil, append(sender.queue, frame{kind: frameKeepalive})
		sender.wake()
	}
}

// setIdleConnection reports whether flush has written to the previous one.
func (sender *sender) setIdleConnection(connection net.Conn) (wasUsed bool) {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	sender.idleConnection, _ = connection.(nonBlockingConnection)
	wasUsed, sender.directBuffer = len(sender.directBuffer) > 0, sender.directBuffer[:0]
	return wasUsed
}

func (sender *sender) wake() {
	select {
	case sender.wakeup <- struct{}{}:
	default:
	}
}

func (sender *sender) takeQueue() []frame {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	frames := sender.queue
	sender.queue, sender.queuedBytes = nil, 0
	return frames
}

func (sender *sender) run(ctx context.Context) {
	redialInterval := minRedialInterval
	for {
		select {
		case <-ctx.Done():
			return
		case <-sender.wakeup:
		}
		connection, err := dialPeer(ctx, sender.config, sender.nodeID)
		if sender.isRefused.Store(isRefusal(err)); err == nil {
			redialInterval = minRedialInterval
			startTime := time.Now()
			if sender.serveConnection(ctx, connection); sender.redialsAtOnce && time.Since(startTime) > maxRedialInterval {
				sender.wake()
				continue
			}
			sender.wakeIfQueued()
		} else {
			sender.takeQueue()
			if redialInterval == minRedialInterval && ctx.Err() == nil {
				sender.config.Logger.Warn("cannot connect to peer", "peer", sender.nodeID, "error", err)
			}
			redialInterval = min(2*redialInterval, maxRedialInterval)
		}
		select {
		case <-ctx.Done():
		case <-time.After(redialInterval):
		}
	}
}

func (sender *sender) wakeIfQueued() {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	if len(sender.queue) > 0 {
		sender.wake()
	}
}

// serveConnection writes frames until the connection fails or is idle.
func (sender *sender) serveConnection(ctx context.Context, connection net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { closeConnection(connection) })
	go func() {
		defer cancel()
		var acknowledgements [64]byte
		for connection.SetReadDeadline(time.Now().Add(silenceTimeout)) == nil {
			if _, err := connection.Read(acknowledgements[:]); err != nil {
				return
			}
		}
	}()
	keepalive := time.NewTicker(keepaliveInterval)
	defer keepalive.Stop()
	defer sender.setIdleConnection(nil)
	var buffer []byte
	for frames, lastUseTime := sender.takeQueue(), time.Now(); time.Since(lastUseTime) < idleTimeout; {
		for index, frame := range frames {
			if buffer = appendFrame(buffer, frame); len(buffer) >= writeBytes || index == len(frames)-1 {
				if _, err := connection.Write(buffer); err != nil {
					return
				}
				buffer = buffer[:0]
			}
		}
		sender.setIdleConnection(connection)
		select {
		case <-ctx.Done():
			return
		case <-sender.wakeup:
		case <-keepalive.C:
		}
		wasUsed := sender.setIdleConnection(nil)
		if frames = sender.takeQueue(); wasUsed || len(frames) > 0 {
			lastUseTime = time.Now()
		} else {
			frames = []frame{{kind: frameKeepalive}}
		}
	}
}

// closeConnection does not wait for a peer to accept a TLS close notification.
func closeConnection(connection net.Conn) {
	if wrapper, isWrapper := connection.(interface{ NetConn() net.Conn }); isWrapper {
		connection = wrapper.NetConn()
	}
	connection.Close()
}
