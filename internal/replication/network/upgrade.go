package network

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

const (
	dialTimeout = 5 * time.Second
	// acknowledgementInterval is the least time between two bytes that show the
	// dialing side that its frames arrive.
	acknowledgementInterval = keepaliveInterval / 2
	recipientHeader         = "Pomona-Recipient"
)

var protocolName = "pomona-raft/" + strconv.Itoa(wire.Version)

func formatRecipient(deploymentID string, nodeID uint64) string {
	return fmt.Sprintf("node %d of deployment %+q", nodeID, deploymentID)
}

func dialPeer(ctx context.Context, config *Config, nodeID uint64) (net.Conn, error) {
	address, found := config.ResolveAddress(nodeID)
	if !found {
		return nil, fmt.Errorf("node %d has no address", nodeID)
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	connection, err := config.Dial(ctx, nodeID, address)
	if err != nil {
		return nil, err
	}
	stopClosing := context.AfterFunc(ctx, func() { closeConnection(connection) })
	header := http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocolName}, recipientHeader: {formatRecipient(config.DeploymentID, nodeID)}}
	if config.AddHeaders != nil {
		config.AddHeaders(header)
	}
	err = requestUpgrade(connection, address, header)
	if !stopClosing() {
		err = ctx.Err()
	}
	if err != nil {
		closeConnection(connection)
		return nil, fmt.Errorf("upgrade the connection to %s: %w", address, err)
	}
	return connection, nil
}

// isRefusal reports whether a dial has failed because no process accepts it. A proxy shows that by closing the connection.
func isRefusal(err error) bool {
	return slices.ContainsFunc([]error{syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE, io.EOF, io.ErrUnexpectedEOF},
		func(target error) bool { return errors.Is(err, target) })
}

func requestUpgrade(connection net.Conn, address string, header http.Header) error {
	request, err := http.NewRequest(http.MethodGet, "https://"+address+Path, nil)
	if err != nil {
		return err
	}
	request.Header = header
	if err := request.Write(connection); err != nil {
		return err
	}
	// The peer sends nothing after its response until it has read a frame, so
	// the buffer can be discarded.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(connection, 16<<10)), request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		reason, _ := io.ReadAll(response.Body)
		return fmt.Errorf("status %d: %s", response.StatusCode, strings.TrimSpace(string(reason)))
	}
	return nil
}

// ServeHTTP upgrades a peer's connection, and reads it until it fails.
func (network *Network) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	from, err := network.config.AuthenticatePeer(request)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusForbidden)
		return
	}
	for _, header := range []struct{ name, expected string }{
		{"Upgrade", protocolName},
		{recipientHeader, formatRecipient(network.config.DeploymentID, network.config.NodeID)},
	} {
		if value := request.Header.Get(header.name); value != header.expected {
			http.Error(writer, fmt.Sprintf("header %s is %q, expected %q", header.name, value, header.expected), http.StatusBadRequest)
			return
		}
	}
	if !network.registerGoroutine() {
		http.Error(writer, "node is stopping", http.StatusServiceUnavailable)
		return
	}
	defer network.goroutines.Done()
	connection, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		http.Error(writer, fmt.Sprintf("cannot upgrade %s: %v", request.Proto, err), http.StatusHTTPVersionNotSupported)
		return
	}
	network.addInboundCount(from, 1)
	defer network.addInboundCount(from, -1)
	defer closeConnection(connection)
	defer context.AfterFunc(network.ctx, func() { closeConnection(connection) })()
	if err := network.readConnection(connection, from); errors.Is(err, wire.ErrMalformed) {
		network.config.Logger.Error("closed the connection from peer", "peer", from, "error", err)
	}
}

func (network *Network) registerGoroutine() bool {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if network.ctx.Err() != nil {
		return false
	}
	network.goroutines.Add(1)
	return true
}

func (network *Network) readConnection(connection net.Conn, from uint64) error {
	if err := connection.SetDeadline(time.Now().Add(2 * silenceTimeout)); err != nil {
		return err
	}
	response := "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + protocolName + "\r\n\r\n"
	if _, err := io.WriteString(connection, response); err != nil {
		return err
	}
	reader := bufio.NewReaderSize(&acknowledgingReader{connection: connection}, 16<<10)
	var messages []*wire.Message
	for {
		frame, err := readFrame(reader, from, network.config.NodeID)
		if err != nil {
			return err
		}
		switch frame.kind {
		case frameMessage:
			messages = append(messages, frame.message)
		case frameHeartbeats:
			messages = append(messages, frame.heartbeats...)
		case frameSteal:
			network.recordSteal(from, frame.stealPercent)
		case frameImpaired:
			network.recordImpairment(from, frame.requestedBytes)
		case frameSubstitute:
			network.recordSubstitute(from)
		case frameCatchingUp:
			network.recordCatchUp(from)
		case frameSpreadLevel:
			network.recordSpreadLevel(from, frame.spreadLevel)
		case framePing, framePong:
			network.handlePing(from, frame)
		}
		if len(messages) > 0 && !hasBufferedFrame(reader) {
			network.config.Deliver(messages)
			messages = make([]*wire.Message, 0, len(messages))
		}
	}
}

// acknowledgingReader answers progress with a byte and a later deadline.
type acknowledgingReader struct {
	connection net.Conn
	lastTime   time.Time
}

func (reader *acknowledgingReader) Read(buffer []byte) (int, error) {
	length, err := reader.connection.Read(buffer)
	if err == nil && time.Since(reader.lastTime) >= acknowledgementInterval {
		reader.lastTime = time.Now()
		if err = reader.connection.SetDeadline(reader.lastTime.Add(2 * silenceTimeout)); err == nil {
			_, err = reader.connection.Write([]byte{0})
		}
	}
	return length, err
}
