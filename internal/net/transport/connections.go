package transport

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/ops/memory"
)

const (
	// reservedDescriptorCount is left for files and outbound connections, up to half of the descriptors.
	reservedDescriptorCount = 2048
	// connectionBytes estimates a connection's stacks and buffers. Connections get a quarter of the memory.
	connectionBytes = 64 << 10
	// Pending connections may always number minPendingCount, up to a quarter of the limit, and never exceed
	// maxPendingCount. Further ones wait in the kernel's backlog, where they cost no CPU.
	minPendingCount = 512
	maxPendingCount = 4096
	// While another connection waits, a pending one is closed after one of these: if it has sent nothing, if it
	// has not finished its handshake and sent a request, or if its request was refused.
	silentGracePeriod    = time.Second
	handshakeGracePeriod = 5 * time.Second
	refusalGracePeriod   = 50 * time.Millisecond
	acceptPollInterval   = 5 * time.Millisecond
	// maxScanLength bounds the search for an idle connection.
	maxScanLength = 64
)

func computeConnectionLimit() int {
	descriptorCount := getDescriptorLimit()
	descriptorCount -= min(reservedDescriptorCount, descriptorCount/2)
	return int(min(int64(descriptorCount), memory.GetLimitBytes()/4/connectionBytes))
}

// tenant is a hospital, or a principal that belongs to none. Tenants share a server's limits fairly.
type tenant struct {
	name string
	// conns holds *peerConn values. The connTable's mutex guards it.
	conns list.List
	// These are the tenant's parts of loadLimiter's fields.
	callBytes, pollBytes atomic.Int64
}

// connTable bounds the connections of a server. It is safe for concurrent use.
//
// A connection is pending until a request on it is admitted, because only a finished handshake proves its
// tenant. Each open connection is in exactly one list: pending, or its tenant's. Admitted connections never
// fill the table, so a tenant with few connections can always identify itself and displace one with many.
type connTable struct {
	maxCount int

	mutex sync.Mutex // guards the fields below
	// pending holds *peerConn values.
	pending       list.List
	tenantsByName map[string]*tenant
	admittedCount int
}

// connEntry is the state of a server's connection in its connTable.
type connEntry struct {
	limiter *loadLimiter
	// tenant is nil while the connection is pending.
	tenant    atomic.Pointer[tenant]
	callCount atomic.Int32

	// The table's mutex guards the fields below. element is nil once the connection is removed.
	element                 *list.Element
	acceptTime, refusalTime time.Time
}

// addConn waits until conn fits. That takes at most handshakeGracePeriod.
func (table *connTable) addConn(conn *peerConn) {
	for !table.tryAddConn(conn) {
		time.Sleep(acceptPollInterval)
	}
}

func (table *connTable) tryAddConn(conn *peerConn) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.pending.Len() >= min(maxPendingCount, table.maxCount-table.admittedCount) {
		expired := findConn(&table.pending, hasGracePeriodEnded)
		if expired == nil {
			return false
		}
		table.evictLocked(expired)
	}
	conn.entry.element, conn.entry.acceptTime = table.pending.PushBack(conn), time.Now()
	return true
}

func hasGracePeriodEnded(conn *peerConn) bool {
	switch entry := &conn.entry; {
	case !entry.refusalTime.IsZero():
		return time.Since(entry.refusalTime) >= refusalGracePeriod
	case conn.readCount.Load() == 0:
		return time.Since(entry.acceptTime) >= silentGracePeriod
	default:
		return time.Since(entry.acceptTime) >= handshakeGracePeriod
	}
}

// findConn rotates conns, so that successive searches cover all of it.
func findConn(conns *list.List, isMatch func(*peerConn) bool) *peerConn {
	for range min(conns.Len(), maxScanLength) {
		conn := conns.Front().Value.(*peerConn)
		if conns.MoveToBack(conns.Front()); isMatch(conn) {
			return conn
		}
	}
	return nil
}

// admitConn moves a pending connection to the named tenant, and reports whether it is admitted.
func (table *connTable) admitConn(conn *peerConn, tenantName string) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	entry := &conn.entry
	if entry.tenant.Load() != nil || entry.element == nil {
		return entry.tenant.Load() != nil
	}
	owner := table.tenantsByName[tenantName]
	if owner == nil {
		owner = &tenant{name: tenantName}
		table.tenantsByName[tenantName] = owner
	}
	if table.admittedCount >= table.maxCount-min(minPendingCount, table.maxCount/4) {
		victim := table.selectVictimLocked(owner)
		if victim == nil {
			if entry.refusalTime.IsZero() {
				entry.refusalTime = time.Now()
			}
			return false
		}
		table.evictLocked(victim)
	}
	table.pending.Remove(entry.element)
	entry.element = owner.conns.PushBack(conn)
	entry.tenant.Store(owner)
	table.admittedCount++
	return true
}

// selectVictimLocked returns the connection that a new one of owner replaces, or nil. It prefers an idle one,
// and takes a busy one only from a tenant that would still have at least as many as owner.
func (table *connTable) selectVictimLocked(owner *tenant) *peerConn {
	largest := owner
	for _, other := range table.tenantsByName {
		if other.conns.Len() > largest.conns.Len() {
			largest = other
		}
	}
	isIdle := func(conn *peerConn) bool { return conn.entry.callCount.Load() == 0 }
	for _, candidate := range [...]*tenant{largest, owner} {
		if idle := findConn(&candidate.conns, isIdle); idle != nil {
			return idle
		}
	}
	if largest.conns.Len() > owner.conns.Len()+1 {
		return largest.conns.Front().Value.(*peerConn)
	}
	return nil
}

func (table *connTable) evictLocked(conn *peerConn) {
	table.removeLocked(conn)
	// The connection's goroutine then fails, and does the rest of peerConn.Close.
	_ = conn.Conn.Close()
}

func (table *connTable) removeConn(conn *peerConn) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.removeLocked(conn)
}

func (table *connTable) isRemoved(conn *peerConn) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return conn.entry.element == nil
}

func (table *connTable) removeLocked(conn *peerConn) {
	entry := &conn.entry
	if entry.element == nil {
		return
	}
	if owner := entry.tenant.Load(); owner != nil {
		owner.conns.Remove(entry.element)
		table.admittedCount--
	} else {
		table.pending.Remove(entry.element)
	}
	entry.element = nil
}
