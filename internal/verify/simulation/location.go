package simulation

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"maps"
	"path"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/archive"
)

var errLocationDown = errors.New("the location is down")

// location is one location of the archive. As an object store it answers at once, whatever its faults.
type location struct {
	simulation *Simulation
	id         uint64
	// Each fault below lasts until its time, and affects the nodes in its mask.
	refusalEnd, hangEnd   time.Duration
	refusalMask, hangMask uint64

	// Package archive runs some operations in parallel, with a result that does not depend on their order.
	mutex               sync.Mutex
	objectsByCollection map[string]map[string][]byte
}

func (location *location) PutObject(_ context.Context, name string, data []byte) error {
	location.mutex.Lock()
	defer location.mutex.Unlock()
	if location.objectsByCollection[path.Dir(name)] == nil {
		location.objectsByCollection[path.Dir(name)] = map[string][]byte{}
	}
	location.objectsByCollection[path.Dir(name)][path.Base(name)] = data
	return nil
}

func (location *location) GetObject(_ context.Context, name string) ([]byte, error) {
	location.mutex.Lock()
	defer location.mutex.Unlock()
	if data, found := location.objectsByCollection[path.Dir(name)][path.Base(name)]; found {
		return data, nil
	}
	return nil, fs.ErrNotExist
}

func (location *location) ListObjects(_ context.Context, collection string, namePattern *regexp.Regexp) ([]string, error) {
	location.mutex.Lock()
	defer location.mutex.Unlock()
	names := slices.Sorted(maps.Keys(location.objectsByCollection[collection]))
	return slices.DeleteFunc(names, func(name string) bool { return !namePattern.MatchString(name) }), nil
}

func (location *location) DeleteObject(_ context.Context, name string) error {
	location.mutex.Lock()
	defer location.mutex.Unlock()
	delete(location.objectsByCollection[path.Dir(name)], path.Base(name))
	return nil
}

func (location *location) getName() string { return string(rune('a' + location.id)) }

func (location *location) open() archive.Location {
	return archive.Location{Name: location.getName(), Store: location}
}

// injectFault makes the location refuse or hang, for all nodes or for some.
func (location *location) injectFault() {
	simulation := location.simulation
	end := simulation.now + simulation.DrawDuration(0, drawElement(simulation, []time.Duration{300 * time.Millisecond, 2 * time.Second, 7 * time.Second}))
	mask := drawElement(simulation, []uint64{^uint64(0), simulation.Random.Uint64()})
	if simulation.DrawChance(0.5) {
		location.refusalEnd, location.refusalMask = end, mask
		simulation.IncrementCounter("fault/location_refuses")
	} else {
		location.hangEnd, location.hangMask = end, mask
		simulation.IncrementCounter("fault/location_hangs")
	}
	simulation.logger.Info("fault", "location", location.getName(), "refusal_end", location.refusalEnd, "hang_end", location.hangEnd)
}

func (location *location) hasFault(end time.Duration, mask, nodeID uint64) bool {
	return location.simulation.HasFaults() && location.simulation.now < end && mask>>nodeID&1 == 1
}

func (location *location) isRefusing(nodeID uint64) bool {
	return location.hasFault(location.refusalEnd, location.refusalMask, nodeID)
}

func (location *location) isHanging(nodeID uint64) bool {
	return location.hasFault(location.hangEnd, location.hangMask, nodeID)
}

// remoteLocation is a location as one node's coroutine uses it: each write and listing takes simulated time, and can fail.
type remoteLocation struct {
	*location
	nodeID uint64
	sleep  func(time.Duration) bool
}

func (remote remoteLocation) waitForTurn() error {
	simulation := remote.simulation
	delay := simulation.DrawDuration(0, 10*time.Millisecond)
	if simulation.HasFaults() && simulation.DrawChance(0.03) {
		delay = simulation.DrawDuration(0, 2*time.Second)
	}
	for ; remote.sleep(delay); delay = 100 * time.Millisecond {
		if remote.isRefusing(remote.nodeID) {
			break
		} else if !remote.isHanging(remote.nodeID) {
			return nil
		}
	}
	return errLocationDown
}

func (remote remoteLocation) PutObject(ctx context.Context, name string, data []byte) error {
	if err := remote.waitForTurn(); err != nil {
		return err
	}
	return remote.location.PutObject(ctx, name, data)
}

func (remote remoteLocation) ListObjects(ctx context.Context, collection string, namePattern *regexp.Regexp) ([]string, error) {
	if err := remote.waitForTurn(); err != nil {
		return nil, err
	}
	return remote.location.ListObjects(ctx, collection, namePattern)
}

// startOperation runs operate as a coroutine, and passes its result to done. It continues after a crash of the node, as a
// request that has been sent does.
func (location *location) startOperation(nodeID uint64, operate func(archive.Location) error, done func(error)) {
	simulation, stops := location.simulation, location.simulation.archive.operationStops
	var err error
	resume, stop := iter.Pull(func(sleep func(time.Duration) bool) {
		err = operate(archive.Location{Name: location.getName(), Store: remoteLocation{location, nodeID, sleep}})
	})
	stops[&err] = stop
	var step func()
	step = func() {
		if delay, isRunning := resume(); isRunning {
			simulation.Schedule(delay, step)
		} else {
			delete(stops, &err)
			done(err)
		}
	}
	simulation.Schedule(0, step)
}
