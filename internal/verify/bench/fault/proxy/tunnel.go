package proxy

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const (
	chunkBytes = 64 << 10
	// maxDelayedBytes bounds one direction of one connection. At a delay of 400 ms it allows 160 MB/s.
	maxDelayedBytes = 64 << 20
)

// tunnel is one connection through the proxy.
type tunnel struct {
	proxy               *Proxy
	source, destination string
	cancel              context.CancelFunc
}

// forwardBothWays returns when both directions have ended, or ctx has.
func (tunnel *tunnel) forwardBothWays(ctx context.Context, sourceConn, destinationConn *net.TCPConn) {
	defer context.AfterFunc(ctx, func() {
		_ = sourceConn.Close()
		_ = destinationConn.Close()
	})()
	var directions sync.WaitGroup
	directions.Go(func() { tunnel.forwardBytes(ctx, tunnel.destination, tunnel.source, destinationConn, sourceConn) })
	tunnel.forwardBytes(ctx, tunnel.source, tunnel.destination, sourceConn, destinationConn)
	directions.Wait()
}

// forwardBytes copies one direction. The rules apply to its end too, so a crash behind a partition
// is not observable. A failed write leaves the other direction running, which may yet deliver a reply.
func (tunnel *tunnel) forwardBytes(ctx context.Context, sender, receiver string, senderConn, receiverConn *net.TCPConn) {
	queue := delayQueue{conn: receiverConn, capacity: semaphore.NewWeighted(maxDelayedBytes)}
	buffer := make([]byte, chunkBytes)
	for {
		// A TCP read returns either bytes or an error, and an empty chunk stands for the latter.
		length, _ := senderConn.Read(buffer)
		delay, err := tunnel.proxy.waitUntilDeliverable(ctx, sender, receiver)
		if err != nil || queue.sendChunk(ctx, buffer[:length], delay) != nil || length == 0 {
			_ = queue.waitUntilEmpty()
			return
		}
	}
}

// delayQueue writes chunks in order, each no earlier than its delay allows. One goroutine uses it.
type delayQueue struct {
	conn     *net.TCPConn
	capacity *semaphore.Weighted
	// lastResult receives the result of the last delayed write. It is nil if there is none.
	lastResult chan error
}

func (queue *delayQueue) sendChunk(ctx context.Context, chunk []byte, delay time.Duration) error {
	if len(queue.lastResult) > 0 {
		if err := queue.waitUntilEmpty(); err != nil {
			return err
		}
	}
	if delay == 0 && queue.lastResult == nil {
		return queue.writeChunk(chunk)
	}
	// The weight includes the goroutine's stack.
	weight, dueTime := int64(len(chunk))+4<<10, time.Now().Add(delay)
	if err := queue.capacity.Acquire(ctx, weight); err != nil {
		return err
	}
	previousResult, result := queue.lastResult, make(chan error, 1)
	queue.lastResult = result
	go func(chunk []byte) {
		defer queue.capacity.Release(weight)
		err := transport.Sleep(ctx, time.Until(dueTime))
		if previousResult != nil {
			if previousErr := <-previousResult; err == nil {
				err = previousErr
			}
		}
		if err == nil {
			err = queue.writeChunk(chunk)
		}
		result <- err
	}(bytes.Clone(chunk))
	return nil
}

func (queue *delayQueue) writeChunk(chunk []byte) error {
	if len(chunk) == 0 {
		return queue.conn.CloseWrite()
	}
	_, err := queue.conn.Write(chunk)
	return err
}

// waitUntilEmpty returns the first error among the delayed writes.
func (queue *delayQueue) waitUntilEmpty() error {
	if queue.lastResult == nil {
		return nil
	}
	err := <-queue.lastResult
	queue.lastResult = nil
	return err
}
