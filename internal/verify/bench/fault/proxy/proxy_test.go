package proxy

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"testing"
	"time"
)

// silenceDuration is how long a test observes that nothing arrives.
const silenceDuration = 150 * time.Millisecond

// controller is what Proxy and Process have in common.
type controller interface {
	AddSource(name string) (*url.URL, error)
	AddDestination(name, address string) error
	AddRule(rule Rule) (removeRule func())
	Close()
}

// fixture is a proxy whose one destination, "server", echoes what it receives.
type fixture struct {
	controller
	t             *testing.T
	serverAddress string
}

func startEchoServer(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
	return listener
}

func newFixture(t *testing.T) fixture { return newFixtureWithProxy(t, New()) }

func newFixtureWithProxy(t *testing.T, proxy controller) fixture {
	created := fixture{proxy, t, startEchoServer(t).Addr().String()}
	t.Cleanup(created.Close)
	if err := created.AddDestination("server", created.serverAddress); err != nil {
		t.Fatal(err)
	}
	return created
}

func (fixture fixture) sendConnect(source, address string) *net.TCPConn {
	fixture.t.Helper()
	proxyURL, err := fixture.AddSource(source)
	if err != nil {
		fixture.t.Fatal(err)
	}
	conn, err := net.Dial("tcp", proxyURL.Host)
	if err != nil {
		fixture.t.Fatal(err)
	}
	fixture.t.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\nHost: %s\r\n\r\n", address, address)
	return conn.(*net.TCPConn)
}

func (fixture fixture) expectStatus(conn *net.TCPConn, expected int) *net.TCPConn {
	fixture.t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // The body is the tunnel.
	if err != nil || response.StatusCode != expected {
		fixture.t.Fatalf("CONNECT returned %v, %v; expected status %d", response, err, expected)
	}
	return conn
}

func (fixture fixture) openTunnel(source string) *net.TCPConn {
	fixture.t.Helper()
	return fixture.expectStatus(fixture.sendConnect(source, fixture.serverAddress), http.StatusOK)
}

func expectText(t *testing.T, conn net.Conn, expected string) {
	t.Helper()
	received := make([]byte, len(expected))
	if _, err := io.ReadFull(conn, received); err != nil || string(received) != expected {
		t.Fatalf("received %q, %v; expected %q", received, err, expected)
	}
}

func expectSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(silenceDuration))
	if length, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read returned %d, %v; expected a timeout", length, err)
	}
	_ = conn.SetReadDeadline(time.Time{})
}

func matchSender(name string) func(sender, receiver string) bool {
	return func(sender, _ string) bool { return sender == name }
}

func TestHoldIsSilentAndDeliversAfterRemoval(t *testing.T) {
	fixture := newFixture(t)
	held, other := fixture.openTunnel("held"), fixture.openTunnel("other")
	removeRule := fixture.AddRule(Rule{Matches: matchSender("held"), IsHeld: true})
	fmt.Fprint(held, "first")
	_ = held.CloseWrite()
	pending := fixture.sendConnect("held", fixture.serverAddress)
	fmt.Fprint(other, "second")
	expectText(t, other, "second")
	expectSilence(t, held)
	expectSilence(t, pending)

	removeRule()
	if received, err := io.ReadAll(held); err != nil || string(received) != "first" {
		t.Errorf("received %q, %v; expected \"first\" and the end of the stream", received, err)
	}
	fixture.expectStatus(pending, http.StatusOK)
}

func TestRefusalDiscardsHeldBytes(t *testing.T) {
	fixture := newFixture(t)
	conn := fixture.openTunnel("client")
	removeHold := fixture.AddRule(Rule{Matches: matchSender("server"), IsHeld: true})
	fmt.Fprint(conn, "held")
	expectSilence(t, conn)
	removeRefusal := fixture.AddRule(Rule{Matches: matchSender("client"), IsRefused: true})
	removeHold()
	if received, _ := io.ReadAll(conn); len(received) != 0 {
		t.Errorf("received %q, expected nothing", received)
	}
	fixture.expectStatus(fixture.sendConnect("client", fixture.serverAddress), http.StatusBadGateway)
	removeRefusal()
	fixture.openTunnel("client")
}

// A delay applied to each chunk in turn would take at least 250 times the delay, and time the test out.
func TestDelayAddsLatencyAndKeepsOrder(t *testing.T) {
	const delay = time.Second
	fixture := newFixture(t)
	conn := fixture.openTunnel("client")
	expected := make([]byte, 250*chunkBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	removeRule := fixture.AddRule(Rule{Matches: matchSender("server"), Delay: delay})
	startTime := time.Now()
	go func() {
		_, _ = conn.Write(expected)
		_ = conn.CloseWrite()
	}()
	expectText(t, conn, string(expected[:len(expected)/2]))
	if elapsed := time.Since(startTime); elapsed < delay {
		t.Errorf("the echo took %v, expected at least %v", elapsed, delay)
	}
	removeRule()
	if received, err := io.ReadAll(conn); err != nil || !bytes.Equal(received, expected[len(expected)/2:]) {
		t.Errorf("the second half has %d bytes and error %v, expected the %d bytes sent", len(received), err, len(expected)/2)
	}
}

func TestOnlyRegisteredLoopbackDestinationsAreReachable(t *testing.T) {
	fixture := newFixture(t)
	listener := startEchoServer(t)
	address := listener.Addr().String()
	fixture.expectStatus(fixture.sendConnect("client", address), http.StatusForbidden)

	// Registration only parses the address.
	for _, invalid := range []string{"192.0.2.1:443", "localhost:443", "127.0.0.1", ""} {
		if err := fixture.AddDestination("invalid", invalid); err == nil {
			t.Errorf("AddDestination(%q) succeeded, expected an error", invalid)
		}
	}
	if err := fixture.AddDestination("second", address); err != nil {
		t.Fatal(err)
	}
	fixture.expectStatus(fixture.sendConnect("client", address), http.StatusOK)
}

func TestZoneDelayAppliesOnlyBetweenZonesAndAddsToRules(t *testing.T) {
	const delay = 50 * time.Millisecond
	proxy := New()
	t.Cleanup(proxy.Close)
	proxy.SetZones(Zones{ZonesByEndpoint: map[string]string{"server": "a", "near": "a", "far": "b"}, OneWayDelay: delay})
	proxy.AddRule(Rule{Matches: matchSender("server"), Delay: time.Second})
	for endpoints, expected := range map[[2]string]time.Duration{
		{"near", "server"}: 0, {"far", "server"}: delay, {"server", "near"}: time.Second, {"server", "far"}: time.Second + delay,
	} {
		direction := link{proxy: proxy, sender: endpoints[0], receiver: endpoints[1]}
		if actual, err := direction.waitUntilDeliverable(t.Context()); actual != expected || err != nil {
			t.Errorf("link %v has delay %v and error %v, expected %v", endpoints, actual, err, expected)
		}
	}
}
