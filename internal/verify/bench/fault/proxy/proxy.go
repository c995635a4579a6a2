// Package proxy is an HTTP CONNECT proxy that holds, delays or refuses the traffic between named
// endpoints. Each source has its own listener and each destination its own address, so the proxy
// knows both ends of a connection without reading its TLS. It connects only to the loopback
// addresses that were registered with [Proxy.AddDestination]. It also delays all traffic between two zones, and serves
// object stores under the same rules.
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

	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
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

// Zones is the delay that applies without any rule. A rule's Delay is added to it.
type Zones struct {
	ZonesByEndpoint map[string]string
	// OneWayDelay applies between two endpoints of different zones.
	OneWayDelay time.Duration
}

// Proxy is safe for concurrent use.
type Proxy struct {
	ctx     context.Context
	cancel  context.CancelFunc
	ruleSet atomic.Pointer[ruleSet]

	mutex                 sync.Mutex // guards the fields below, and stores to ruleSet
	urlsBySource          map[string]*url.URL
	destinationsByAddress map[string]string
	storesByBucket        map[string]objectstore.Store
	tunnels               map[*tunnel]struct{}
	zones                 Zones
}

// New returns a proxy with no endpoints. The caller must call Close.
func New() *Proxy {
	proxy := &Proxy{
		urlsBySource: map[string]*url.URL{}, destinationsByAddress: map[string]string{},
		storesByBucket: map[string]objectstore.Store{}, tunnels: map[*tunnel]struct{}{},
	}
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
		if request.Method == http.MethodConnect {
			proxy.serveConnect(name, writer, request)
		} else {
			proxy.serveBucket(name, writer, request)
		}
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

// SetZones applies zones to all later bytes. The caller must not modify its map afterwards.
func (proxy *Proxy) SetZones(zones Zones) {
	proxy.mutex.Lock()
	proxy.zones = zones
	proxy.mutex.Unlock()
	// A new rule set makes each link compute its delay again.
	proxy.updateRules(func(rules []*Rule) []*Rule { return rules })
}

func (proxy *Proxy) getZoneDelay(sender, receiver string) time.Duration {
	proxy.mutex.Lock()
	defer proxy.mutex.Unlock()
	if proxy.zones.ZonesByEndpoint[sender] == proxy.zones.ZonesByEndpoint[receiver] {
		return 0
	}
	return proxy.zones.OneWayDelay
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

// link is one direction between two endpoints. One goroutine uses it.
type link struct {
	proxy            *Proxy
	sender, receiver string
	// effect is the combination of the rules in set, with the zones' delay added.
	set    *ruleSet
	effect Rule
}

// waitUntilDeliverable waits while a rule holds the link's bytes, and returns their delay.
func (link *link) waitUntilDeliverable(ctx context.Context) (time.Duration, error) {
	for {
		if set := link.proxy.ruleSet.Load(); set != link.set {
			link.set, link.effect = set, set.combineRules(link.sender, link.receiver)
			link.effect.Delay += link.proxy.getZoneDelay(link.sender, link.receiver)
		}
		if !link.effect.IsHeld {
			return link.effect.Delay, ctx.Err()
		}
		select {
		case <-link.set.replaced:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// simulateDelivery returns when a message that sender sends now would reach receiver.
func (proxy *Proxy) simulateDelivery(ctx context.Context, sender, receiver string) error {
	delay, err := (&link{proxy: proxy, sender: sender, receiver: receiver}).waitUntilDeliverable(ctx)
	if err == nil && delay > 0 {
		err = transport.Sleep(ctx, delay)
	}
	return err
}

// simulateHandshake applies the rules to the SYN and the SYN-ACK of a new connection.
func (proxy *Proxy) simulateHandshake(ctx context.Context, source, destination string) error {
	if err := proxy.simulateDelivery(ctx, source, destination); err != nil {
		return err
	}
	return proxy.simulateDelivery(ctx, destination, source)
}

func (proxy *Proxy) serveConnect(source string, writer http.ResponseWriter, request *http.Request) {
	proxy.mutex.Lock()
	destination, found := proxy.destinationsByAddress[request.Host]
	proxy.mutex.Unlock()
	if !found {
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
