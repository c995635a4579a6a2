package agent

import (
	"io"
	"net/http"
	"sync"
)

// bodyGuard ends a transport's access to the memory behind a request's body. A server can respond
// before it has read the body, and the transport then keeps reading. Once the vector is recycled,
// that memory holds another upload, which may be of another study or hospital.
type bodyGuard struct {
	mutex         sync.Mutex // guards isRevoked and readByteCount, and is held during each read
	isRevoked     bool
	readByteCount int64
	// recordProgress is called after each read that returns bytes.
	recordProgress func()
}

// guardBody wraps the body of request, and each one that its GetBody returns.
func guardBody(request *http.Request, recordProgress func()) *bodyGuard {
	guard, getBody := &bodyGuard{recordProgress: recordProgress}, request.GetBody
	request.Body = guardedBody{request.Body, guard}
	request.GetBody = func() (io.ReadCloser, error) {
		body, err := getBody()
		return guardedBody{body, guard}, err
	}
	return guard
}

// revokeAccess waits for a read in progress, and makes every later one return io.EOF. It returns the number of bytes
// that were read from all bodies.
func (guard *bodyGuard) revokeAccess() (readByteCount int64) {
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	guard.isRevoked = true
	return guard.readByteCount
}

type guardedBody struct {
	io.ReadCloser
	guard *bodyGuard
}

func (body guardedBody) Read(buffer []byte) (int, error) {
	body.guard.mutex.Lock()
	defer body.guard.mutex.Unlock()
	if body.guard.isRevoked {
		// A transport reads once more after the last byte, and any other error would cost it the connection.
		return 0, io.EOF
	}
	byteCount, err := body.ReadCloser.Read(buffer)
	if byteCount > 0 {
		body.guard.readByteCount += int64(byteCount)
		body.guard.recordProgress()
	}
	return byteCount, err
}
