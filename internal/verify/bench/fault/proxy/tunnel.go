package proxy

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	chunkBytes = 256 << 10
	// maxCopiedBytes is the largest read that is copied out of its buffer, so that a small message does not occupy one.
	maxCopiedBytes = 16 << 10
	// maxDelayedBytes bounds the memory of one direction of one connection. At a delay of 400 ms it allows 160 MB/s.
	maxDelayedBytes = 64 << 20
)

var bufferPool = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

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
	rawSender, err := senderConn.SyscallConn()
	if err != nil {
		return
	}
	queue := delayQueue{conn: receiverConn, capacity: semaphore.NewWeighted(maxDelayedBytes)}
	defer queue.writer.Wait()
	direction := link{proxy: tunnel.proxy, sender: sender, receiver: receiver}
	for {
		received := readChunk(rawSender)
		delay, err := direction.waitUntilDeliverable(ctx)
		if err != nil || queue.sendChunk(ctx, received, delay) != nil || len(received.data) == 0 {
			return
		}
	}
}

// chunk is the result of one read. Empty data stands for the end of the stream, or an error.
type chunk struct {
	data []byte
	// buffer holds data, and is nil if data is a copy.
	buffer  *[chunkBytes]byte
	dueTime time.Time
}

// readChunk takes a buffer only while conn is readable, so thousands of idle connections hold none.
func readChunk(conn syscall.RawConn) (received chunk) {
	_ = conn.Read(func(descriptor uintptr) (isDone bool) {
		buffer := bufferPool.Get().(*[chunkBytes]byte)
		length, err := syscall.Read(int(descriptor), buffer[:])
		for errors.Is(err, syscall.EINTR) {
			length, err = syscall.Read(int(descriptor), buffer[:])
		}
		if length > maxCopiedBytes {
			received = chunk{data: buffer[:length], buffer: buffer}
			return true
		}
		received.data = bytes.Clone(buffer[:max(length, 0)])
		bufferPool.Put(buffer)
		return !errors.Is(err, syscall.EAGAIN)
	})
	return received
}

// getMemoryBytes returns what the chunk occupies while it is queued.
func (queued chunk) getMemoryBytes() int64 {
	const overheadBytes = 64
	return int64(cap(queued.data)) + overheadBytes
}

// delayQueue writes chunks in order, each no earlier than its delay allows. One goroutine calls sendChunk. Another runs
// writeQueuedChunks exactly while chunks is not empty, and removes a chunk only after its write.
type delayQueue struct {
	conn     *net.TCPConn
	capacity *semaphore.Weighted
	writer   sync.WaitGroup

	mutex  sync.Mutex // guards the fields below
	chunks []chunk
	// err is the first failure of a delayed write.
	err error
}

func (queue *delayQueue) sendChunk(ctx context.Context, sent chunk, delay time.Duration) error {
	queue.mutex.Lock()
	isEmpty, err := len(queue.chunks) == 0, queue.err
	queue.mutex.Unlock()
	if err != nil {
		return err
	}
	if delay == 0 && isEmpty {
		return queue.writeChunk(sent)
	}
	sent.dueTime = time.Now().Add(delay)
	if err := queue.capacity.Acquire(ctx, sent.getMemoryBytes()); err != nil {
		return err
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.chunks = append(queue.chunks, sent); len(queue.chunks) == 1 {
		queue.writer.Go(func() { queue.writeQueuedChunks(sent) })
	}
	return nil
}

// writeQueuedChunks starts with next, which is the queue's first chunk. After a failure it discards the rest.
func (queue *delayQueue) writeQueuedChunks(next chunk) {
	var err error
	for hasNext := true; hasNext; {
		if err == nil {
			time.Sleep(time.Until(next.dueTime))
			err = queue.writeChunk(next)
		}
		queue.capacity.Release(next.getMemoryBytes())
		queue.mutex.Lock()
		queue.chunks[0] = chunk{}
		if queue.chunks = queue.chunks[1:]; queue.err == nil {
			queue.err = err
		}
		if hasNext = len(queue.chunks) > 0; hasNext {
			next = queue.chunks[0]
		}
		queue.mutex.Unlock()
	}
}

func (queue *delayQueue) writeChunk(written chunk) error {
	if len(written.data) == 0 {
		return queue.conn.CloseWrite()
	}
	_, err := queue.conn.Write(written.data)
	if written.buffer != nil {
		bufferPool.Put(written.buffer)
	}
	return err
}
