// Package proxy is an HTTP CONNECT proxy that holds, delays or refuses the traffic between named
// endpoints. Each source has its own listener and each destination its own address, so the proxy
// knows both ends of a connection without reading its TLS. It connects only to the loopback
// addresses that were registered with [Proxy.AddDestination].
package proxy

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// Rule changes the traffic that Matches selects.
type Rule struct {
	// Matches reports whether the rule applies to the bytes that sender sends to receiver,
	// whichever of them dialed.
	Matches func(sender, receiver string) bool
	// IsHeld stops delivery without a reset. As with TCP, the bytes arrive once the rule is removed.
	IsHeld bool
	// IsRefused closes the connections, discards their undelivered bytes, and refuses new ones.
	IsRefused bool
	// Delay is added to the latency. It does not limit the throughput.
	Delay time.Duration
}

// ruleSet is immutable, so forwarding takes no lock.
type ruleSet struct {
	rules []*Rule
	// replaced is closed when a newer set is published.
	replaced chan struct{}
}

func (set *ruleSet) combineRules(sender, receiver string) (combined Rule) {
	for _, rule := range set.rules {
		if rule.Matches(sender, receiver) {
			combined.IsHeld = combined.IsHeld || rule.IsHeld
			combined.IsRefused = combined.IsRefused || rule.IsRefused
			combined.Delay = max(combined.Delay, rule.Delay)
		}
	}
	return combined
}

func (set *ruleSet) isRefused(source, destination string) bool {
	return set.combineRules(source, destination).IsRefused || set.combineRules(destination, source).IsRefused
}

// Proxy is safe for concurrent use.
type Proxy struct {
	ctx     context.Context
	cancel  context.CancelFunc
	ruleSet atomic.Pointer[ruleSet]

	mutex                 sync.Mutex // guards the fields below, and stores to ruleSet
	urlsBySource          map[string]*url.URL
	destinationsByAddress map[string]string
	tunnels               map[*tunnel]struct{}
}

// New returns a proxy with no endpoints. The caller must call Close.
func New() *Proxy {
	proxy := &Proxy{urlsBySource: map[string]*url.URL{}, destinationsByAddress: map[string]string{}, tunnels: map[*tunnel]struct{}{}}
	proxy.ctx, proxy.cancel = context.WithCancel(context.Background())
	proxy.ruleSet.Store(&ruleSet{replaced: make(chan struct{})})
	return proxy
}

// Close closes every listener and connection.
func (proxy *Proxy) Close() { proxy.cancel() }

// AddSource returns the proxy URL through which the endpoint name must dial.
func (proxy *Proxy) AddSource(name string) (*url.URL, error) {
	proxy.mutex.Lock()
	defer proxy.mutex.Unlock()
	if proxyURL, found := proxy.urlsBySource[name]; found {
		return proxyURL, nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, fmt.Errorf("listen for source %s: %w", name, err)
	}
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		proxy.serveConnect(name, writer, request)
	})}
	context.AfterFunc(proxy.ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }()
	proxy.urlsBySource[name] = &url.URL{Scheme: "http", Host: listener.Addr().String()}
	return proxy.urlsBySource[name], nil
}

// AddDestination lets every source connect to address, a loopback IP:PORT of the endpoint name.
func (proxy *Proxy) AddDestination(name, address string) error {
	if parsed, err := netip.ParseAddrPort(address); err != nil || !parsed.Addr().IsLoopback() {
		return fmt.Errorf("address of destination %s is %q, expected a loopback IP:PORT", name, address)
	}
	proxy.mutex.Lock()
	defer proxy.mutex.Unlock()
	proxy.destinationsByAddress[address] = name
	return nil
}

// AddRule applies rule to all later bytes, until removeRule is called.
func (proxy *Proxy) AddRule(rule Rule) (removeRule func()) {
	proxy.updateRules(func(rules []*Rule) []*Rule { return append(rules, &rule) })
	return func() {
		proxy.updateRules(func(rules []*Rule) []*Rule {
			return slices.DeleteFunc(rules, func(other *Rule) bool { return other == &rule })
		})
	}
}

func (proxy *Proxy) updateRules(update func([]*Rule) []*Rule) {
	proxy.mutex.Lock()
	defer proxy.mutex.Unlock()
	previous := proxy.ruleSet.Load()
	next := &ruleSet{update(slices.Clone(previous.rules)), make(chan struct{})}
	for tunnel := range proxy.tunnels {
		if next.isRefused(tunnel.source, tunnel.destination) {
			tunnel.cancel()
		}
	}
	proxy.ruleSet.Store(next)
	close(previous.replaced)
}

// waitUntilDeliverable waits while a rule holds sender's bytes to receiver, and returns their delay.
func (proxy *Proxy) waitUntilDeliverable(ctx context.Context, sender, receiver string) (time.Duration, error) {
	for {
		set := proxy.ruleSet.Load()
		if rule := set.combineRules(sender, receiver); !rule.IsHeld {
			return rule.Delay, ctx.Err()
		}
		select {
		case <-set.replaced:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// simulateHandshake applies the rules to the SYN and the SYN-ACK of a new connection.
func (proxy *Proxy) simulateHandshake(ctx context.Context, source, destination string) error {
	for _, direction := range [][2]string{{source, destination}, {destination, source}} {
		delay, err := proxy.waitUntilDeliverable(ctx, direction[0], direction[1])
		if err == nil && delay > 0 {
			err = transport.Sleep(ctx, delay)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (proxy *Proxy) serveConnect(source string, writer http.ResponseWriter, request *http.Request) {
	proxy.mutex.Lock()
	destination, found := proxy.destinationsByAddress[request.Host]
	proxy.mutex.Unlock()
	if request.Method != http.MethodConnect || !found {
		http.Error(writer, fmt.Sprintf("request is %s %s, expected CONNECT to a registered destination", request.Method, request.Host),
			http.StatusForbidden)
		return
	}
	// The request's context ends when the source closes its connection.
	if proxy.simulateHandshake(request.Context(), source, destination) != nil {
		panic(http.ErrAbortHandler)
	}
	ctx, cancel := context.WithCancel(proxy.ctx)
	defer cancel()
	tunnel := &tunnel{proxy, source, destination, cancel}
	defer proxy.unregisterTunnel(tunnel)
	proxy.registerTunnel(tunnel)

	destinationConn, err := new(net.Dialer).DialContext(ctx, "tcp", request.Host)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadGateway)
		return
	}
	defer destinationConn.Close()
	// A source sends nothing before the response, so the server's read buffer is empty.
	sourceConn, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer sourceConn.Close()
	if _, err := sourceConn.Write([]byte("HTTP/1.1 200 OK\r\n\r\n")); err == nil {
		tunnel.forwardBothWays(ctx, sourceConn.(*net.TCPConn), destinationConn.(*net.TCPConn))
	}
}

// registerTunnel cancels tunnel if a rule refuses it, now or later.
func (proxy *Proxy) registerTunnel(tunnel *tunnel) {
	proxy.mutex.Lock()
	defer proxy.mutex.Unlock()
	proxy.tunnels[tunnel] = struct{}{}
	if proxy.ruleSet.Load().isRefused(tunnel.source, tunnel.destination) {
		tunnel.cancel()
	}
}

func (proxy *Proxy) unregisterTunnel(tunnel *tunnel) {
	proxy.mutex.Lock()
	defer proxy.mutex.Unlock()
	delete(proxy.tunnels, tunnel)
}
