package proxy

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/subprocess"
)

const processName = "fault-proxy"

// Process is a [Proxy] in a [subprocess.Process], which starts with the first source. The main
// function must first call [ServeIfRequested]. It is safe for concurrent use.
type Process struct {
	reportFailure func(error)

	mutex     sync.Mutex // guards the fields below
	child     *subprocess.Process
	isClosed  bool
	state     State
	endpoints []string
	rules     []*Rule
}

// State is all that the parent sends to the child.
type State struct {
	DestinationsByAddress, LocationsByBucket map[string]string
	Zones                                    Zones
	// RulesByLink has the combined rule of each sender and receiver that any rule matches.
	RulesByLink map[[2]string]Rule
}

// NewProcess returns a proxy without sources, with oneWayDelay between zones. reportFailure receives each failure to
// change the rules.
func NewProcess(oneWayDelay time.Duration, reportFailure func(error)) *Process {
	return &Process{reportFailure: reportFailure, state: State{
		DestinationsByAddress: map[string]string{},
		LocationsByBucket:     map[string]string{},
		Zones:                 Zones{ZonesByEndpoint: map[string]string{}, OneWayDelay: oneWayDelay},
	}}
}

// sendState returns once the child applies the current destinations and rules. The caller holds the mutex.
func (process *Process) sendState() error {
	if process.child == nil {
		return nil
	}
	process.state.RulesByLink = map[[2]string]Rule{}
	if set := (ruleSet{rules: process.rules}); len(set.rules) > 0 {
		for _, sender := range process.endpoints {
			for _, receiver := range process.endpoints {
				if rule := set.combineRules(sender, receiver); rule.IsHeld || rule.IsRefused || rule.Delay > 0 {
					process.state.RulesByLink[[2]string{sender, receiver}] = rule
				}
			}
		}
	}
	return process.child.CallMethod("SetState", process.state, nil)
}

func (process *Process) addEndpoint(name string) error {
	if !slices.Contains(process.endpoints, name) {
		process.endpoints = append(process.endpoints, name)
	}
	return process.sendState()
}

// AddSource is [Proxy.AddSource].
func (process *Process) AddSource(name string) (*url.URL, error) {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	if process.isClosed {
		return nil, errors.New("the proxy is closed")
	}
	if process.child == nil {
		var err error
		if process.child, err = subprocess.Start(processName); err != nil {
			return nil, err
		}
	}
	if err := process.addEndpoint(name); err != nil {
		return nil, err
	}
	var proxyURL string
	if err := process.child.CallMethod("AddSource", name, &proxyURL); err != nil {
		return nil, err
	}
	return url.Parse(proxyURL)
}

// AddDestination is [Proxy.AddDestination].
func (process *Process) AddDestination(name, address string) error {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.state.DestinationsByAddress[address] = name
	return process.addEndpoint(name)
}

// AddBucket is [Proxy.AddBucket].
func (process *Process) AddBucket(name, location string) error {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.state.LocationsByBucket[name] = location
	return process.addEndpoint(name)
}

// PlaceEndpoint sets the zone of the endpoint name. The default is the empty zone.
func (process *Process) PlaceEndpoint(name, zone string) error {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	if process.state.Zones.ZonesByEndpoint[name] == zone {
		return nil
	}
	process.state.Zones.ZonesByEndpoint[name] = zone
	return process.sendState()
}

// AddRule is [Proxy.AddRule].
func (process *Process) AddRule(rule Rule) (removeRule func()) {
	updateRules := func(update func([]*Rule) []*Rule) {
		process.mutex.Lock()
		process.rules = update(process.rules)
		err := process.sendState()
		process.mutex.Unlock()
		if err != nil {
			process.reportFailure(fmt.Errorf("change the proxy's rules: %w", err))
		}
	}
	updateRules(func(rules []*Rule) []*Rule { return append(rules, &rule) })
	return func() {
		updateRules(func(rules []*Rule) []*Rule {
			return slices.DeleteFunc(rules, func(other *Rule) bool { return other == &rule })
		})
	}
}

// GetCPUTime returns the child's CPU time, which is 0 without a child. It fails if the child has exited.
func (process *Process) GetCPUTime() (cpuTime time.Duration, err error) {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	return process.child.GetCPUTime()
}

// Close ends the child, and with it every connection.
func (process *Process) Close() {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.child.Close()
	process.child, process.isClosed = nil, true
}

// Child is the child's side of a [Process].
type Child struct{ proxy *Proxy }

// AddSource serves [Process.AddSource].
func (child Child) AddSource(name string, proxyURL *string) error {
	added, err := child.proxy.AddSource(name)
	if err == nil {
		*proxyURL = added.String()
	}
	return err
}

// SetState adds the destinations and buckets, sets the zones, and replaces all rules at once.
func (child Child) SetState(state State, _ *bool) error {
	for address, name := range state.DestinationsByAddress {
		if err := child.proxy.AddDestination(name, address); err != nil {
			return err
		}
	}
	for name, location := range state.LocationsByBucket {
		if err := child.proxy.AddBucket(name, location); err != nil {
			return err
		}
	}
	child.proxy.SetZones(state.Zones)
	// Links with the same effect share one rule, so that a lookup visits only a few.
	var rules []*Rule
	for _, effect := range state.RulesByLink {
		hasEffect := func(other *Rule) bool {
			return other.IsHeld == effect.IsHeld && other.IsRefused == effect.IsRefused && other.Delay == effect.Delay
		}
		if !slices.ContainsFunc(rules, hasEffect) {
			rule := effect
			rule.Matches = func(sender, receiver string) bool {
				return hasEffect(new(state.RulesByLink[[2]string{sender, receiver}]))
			}
			rules = append(rules, &rule)
		}
	}
	child.proxy.updateRules(func([]*Rule) []*Rule { return rules })
	return nil
}

// ServeIfRequested does not return if this process was started by a [Process].
func ServeIfRequested() {
	subprocess.ServeIfRequested(processName, func() any { return Child{New()} })
}
