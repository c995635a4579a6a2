package memory

import (
	"slices"
	"sync"
	"time"
)

// trimInterval is how long a free value stays in a FreeList at least. It stays at most twice as long.
const trimInterval = 5 * time.Second

// scheduledLists maps each FreeList whose trim is scheduled to its removeAll method.
var scheduledLists sync.Map

// FreeList recycles large buffers. A sync.Pool keeps one for each processor out of the others' reach, and drops
// the rest within two collections, so it keeps allocating. A FreeList returns the value that was freed last, which
// is also the most likely to be in the CPU's cache. The zero value is empty, and is safe for concurrent use.
type FreeList[Value any] struct {
	mutex  sync.Mutex // guards the fields below
	values []Value
	// The first unusedCount values have been free since the last trim.
	unusedCount     int
	isTrimScheduled bool
}

// TakeValue removes and returns a free value, if there is one.
func (list *FreeList[Value]) TakeValue() (value Value, found bool) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	lastIndex := len(list.values) - 1
	if lastIndex < 0 {
		return value, false
	}
	value = list.values[lastIndex]
	list.values, list.unusedCount = slices.Delete(list.values, lastIndex, lastIndex+1), min(list.unusedCount, lastIndex)
	return value, true
}

// FreeValue adds value, which the caller must no longer use.
func (list *FreeList[Value]) FreeValue(value Value) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	list.values = append(list.values, value)
	if !list.isTrimScheduled {
		list.isTrimScheduled = true
		scheduledLists.Store(list, list.removeAll)
		time.AfterFunc(trimInterval, list.trimUnused)
	}
}

func (list *FreeList[Value]) trimUnused() {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	list.discardLocked(list.unusedCount)
	list.unusedCount = len(list.values)
	if list.isTrimScheduled = len(list.values) > 0; list.isTrimScheduled {
		time.AfterFunc(trimInterval, list.trimUnused)
	} else {
		scheduledLists.Delete(list)
	}
}

func (list *FreeList[Value]) removeAll() {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	list.discardLocked(len(list.values))
	list.values, list.unusedCount = nil, 0
}

// discardLocked removes the count values that were freed first.
func (list *FreeList[Value]) discardLocked(count int) {
	for _, value := range list.values[:count] {
		if tasks, isGoroutine := any(value).(idleGoroutine); isGoroutine {
			close(tasks)
		}
	}
	list.values = slices.Delete(list.values, 0, count)
}
