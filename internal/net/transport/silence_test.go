package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// middlebox forwards TCP connections to a server. A dropped connection gets neither a FIN nor a reset.
type middlebox struct {
	address   string
	connCount atomic.Int64
	// droppedCount is the number of the last dropped connection. All earlier ones are dropped too.
	droppedCount atomic.Int64
	middleboxOptions
}

type middleboxOptions struct {
	// dropAfterBytes, unless zero, drops the first connection after that many bytes in either direction.
	dropAfterBytes int
	// isBlocking stops reading from a dropped connection, instead of discarding its bytes.
	isBlocking bool
	// chunkDelay precedes each chunk of 1 KiB.
	chunkDelay time.Duration
}

func startMiddlebox(t *testing.T, server *testServer, options middleboxOptions) *middlebox {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkError(t, err, "")
	t.Cleanup(func() { _ = listener.Close() })
	box := &middlebox{address: listener.Addr().String(), middleboxOptions: options}
	go func() {
		for {
			source, err := listener.Accept()
			if err != nil {
				return
			}
			target, err := net.Dial("tcp", server.GetAddress())
			if err != nil {
				return
			}
			context.AfterFunc(t.Context(), func() { _, _ = source.Close(), target.Close() })
			connNumber := box.connCount.Add(1)
			go box.forwardBytes(source, target, connNumber)
			go box.forwardBytes(target, source, connNumber)
		}
	}()
	return box
}

func (box *middlebox) forwardBytes(destination, source net.Conn, connNumber int64) {
	for buffer, totalBytes := make([]byte, 1024), 0; ; {
		byteCount, err := source.Read(buffer)
		if totalBytes += byteCount; box.dropAfterBytes > 0 && totalBytes > box.dropAfterBytes {
			box.droppedCount.Store(1)
		}
		isDropped := connNumber <= box.droppedCount.Load()
		if err != nil || isDropped && box.isBlocking {
			return
		}
		if !isDropped {
			time.Sleep(box.chunkDelay)
			_, _ = destination.Write(buffer[:byteCount])
		}
	}
}

// startTransferServer returns a server whose /public/transfer/N reads the request, and answers with N bytes.
func startTransferServer(t testing.TB) *testServer {
	server := startTestServer(t)
	server.mux.HandleFunc("/public/transfer/{size}", func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		size, _ := strconv.Atoi(request.PathValue("size"))
		_, _ = writer.Write(make([]byte, size))
	})
	return server
}

// postRequest uses the content type with which a control client selects callmux.
func postRequest(client *http.Client, address, path string, body []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), 40*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, FormatURL(address)+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/proto")
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := ReadError(response); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

func (box *middlebox) transferBytes(client *http.Client, uploadBytes, downloadBytes int) error {
	return postRequest(client, box.address, "/public/transfer/"+strconv.Itoa(downloadBytes), make([]byte, uploadBytes))
}

// runConcurrently runs subtests that mostly sleep, regardless of the limit on parallel tests.
func runConcurrently[TestCase any](t *testing.T, testCases map[string]TestCase, runCase func(*testing.T, TestCase)) {
	t.Parallel()
	var running sync.WaitGroup
	for name, testCase := range testCases {
		running.Go(func() { t.Run(name, func(t *testing.T) { runCase(t, testCase) }) })
	}
	running.Wait()
}

func TestVectorTransferFailsIfStalledAndNotIfSlow(t *testing.T) {
	type testCase struct {
		options                    middleboxOptions
		uploadBytes, downloadBytes int
		expectedError              string
	}
	slowLink := middleboxOptions{chunkDelay: (vectorSilenceTimeout + time.Second) / 256}
	runConcurrently(t, map[string]testCase{
		"discarded upload":   {middleboxOptions{dropAfterBytes: 1 << 20}, 4 << 20, 1, "silent"},
		"blocked upload":     {middleboxOptions{dropAfterBytes: 1 << 16, isBlocking: true}, 8 << 20, 1, "silent"},
		"discarded download": {middleboxOptions{dropAfterBytes: 1 << 20}, 1, 4 << 20, "silent"},
		"slow upload":        {slowLink, 256 << 10, 1, ""},
		"slow download":      {slowLink, 1, 256 << 10, ""},
		"slow upload that exceeds the socket's buffer": {middleboxOptions{chunkDelay: time.Millisecond}, 6 << 20, 1, ""},
	}, func(t *testing.T, testCase testCase) {
		server := startTransferServer(t)
		box := startMiddlebox(t, server, testCase.options)
		client := server.newDialer(t, "operator/admin", nil).NewVectorClient(ledgerPeer)
		checkError(t, box.transferBytes(client, testCase.uploadBytes, testCase.downloadBytes), testCase.expectedError)
		checkError(t, box.transferBytes(client, 1, 1), "")
	})
}

func TestSlowHandlerOrCallerIsNotSilence(t *testing.T) {
	const delay = vectorSilenceTimeout + time.Second
	type testCase struct {
		handlerDelay, callerDelay time.Duration
	}
	runConcurrently(t, map[string]testCase{
		"handler": {delay, 0}, "caller": {0, delay},
	}, func(t *testing.T, testCase testCase) {
		server, requestCount := startTestServer(t), atomic.Int64{}
		server.mux.HandleFunc("/public/slow", func(writer http.ResponseWriter, _ *http.Request) {
			if requestCount.Add(1) > 1 {
				time.Sleep(testCase.handlerDelay)
			}
			_, _ = writer.Write(make([]byte, 1<<20))
		})
		client := server.newDialer(t, "operator/admin", nil).NewVectorClient(ledgerPeer)
		checkError(t, postRequest(client, server.GetAddress(), "/public/slow", nil), "")
		response, err := client.Get(FormatURL(server.GetAddress()) + "/public/slow")
		checkError(t, err, "")
		defer response.Body.Close()
		time.Sleep(testCase.callerDelay)
		if _, err = io.Copy(io.Discard, response.Body); err != nil || requestCount.Load() != 2 {
			t.Errorf("error is %v after %d requests, expected none after 2", err, requestCount.Load())
		}
	})
}

func TestVectorRequestsSurviveAPoolOfDroppedConnections(t *testing.T) {
	t.Parallel()
	const poolSize = 8
	server := startTransferServer(t)
	var arrivals sync.WaitGroup
	arrivals.Add(poolSize)
	server.mux.HandleFunc("/public/barrier", func(http.ResponseWriter, *http.Request) {
		arrivals.Done()
		arrivals.Wait()
	})
	box, results := startMiddlebox(t, server, middleboxOptions{}), make(chan error)
	client := server.newDialer(t, "operator/admin", nil).NewVectorClient(ledgerPeer)
	for range poolSize {
		go func() { results <- postRequest(client, box.address, "/public/barrier", nil) }()
	}
	for range poolSize {
		checkError(t, <-results, "")
	}
	box.droppedCount.Store(box.connCount.Load())
	go func() { results <- box.transferBytes(client, 4<<20, 1) }()
	go func() { results <- box.transferBytes(client, 0, 4<<20) }()
	checkError(t, errors.Join(<-results, <-results), "")
}

func TestDroppedCallConnectionIsReplacedBeforeTheFailureTimeout(t *testing.T) {
	t.Parallel()
	server := startTransferServer(t)
	server.mux.HandleFunc("/public/slow", func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) })
	box := startMiddlebox(t, server, middleboxOptions{})
	client := server.newDialer(t, "operator/admin", nil).NewControlClient(ledgerPeer, WithFailureTimeout(time.Hour))
	checkError(t, box.transferBytes(client, 1, 1), "")
	time.Sleep(1100 * time.Millisecond)
	checkError(t, postRequest(client, box.address, "/public/slow", nil), "")

	box.droppedCount.Store(box.connCount.Load())
	time.Sleep(1100 * time.Millisecond)
	checkError(t, box.transferBytes(client, 1, 1), "unavailable: the network dropped the connection")
	checkError(t, box.transferBytes(client, 1, 1), "")
	if dialCount := box.connCount.Load() - box.droppedCount.Load(); dialCount != 1 {
		t.Errorf("the client dialed %d replacements, expected 1", dialCount)
	}
}

func TestSlowFrameDoesNotFailACall(t *testing.T) {
	t.Parallel()
	server := startTransferServer(t)
	box := startMiddlebox(t, server, middleboxOptions{chunkDelay: 2 * defaultFailureTimeout / 64})
	checkError(t, box.transferBytes(server.newDialer(t, "operator/admin", nil).NewControlClient(ledgerPeer), 1, 64<<10), "")
}

func BenchmarkVectorUpload(b *testing.B) {
	server, body := startTransferServer(b), make([]byte, 4<<20)
	client := server.newDialer(b, "operator/admin", nil).NewVectorClient(ledgerPeer)
	b.SetBytes(int64(len(body)))
	for b.Loop() {
		checkError(b, postRequest(client, server.GetAddress(), "/public/transfer/1", body), "")
	}
}
