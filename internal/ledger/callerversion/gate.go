// Package callerversion refuses the ledger nodes and aggregators whose version is too low, and remembers the
// version of each server that calls this node.
package callerversion

import (
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// retention is how long a server is listed after its last call. Every server polls the manifest more often.
const retention = 15 * time.Second

// warningInterval separates two log lines about one refused caller.
const warningInterval = 30 * time.Second

// Gate is safe for concurrent use. It takes no lock for a known caller: a reader can see the version of one
// call with the time of another, which only a status report shows.
type Gate struct {
	getClusterVersion func() uint32
	logger            *slog.Logger
	startTime         time.Time
	// warningTimes maps an [identity.Principal] to the [time.Time] at which its refusal was last logged.
	warningTimes sync.Map
	// lastCalls maps an [identity.Principal] to its *lastCall.
	lastCalls sync.Map
}

type lastCall struct {
	version atomic.Uint32
	// timeMs counts from the gate's startTime.
	timeMs atomic.Int64
}

// NewGate returns a gate that calls getClusterVersion for each request.
func NewGate(getClusterVersion func() uint32, logger *slog.Logger) *Gate {
	return &Gate{getClusterVersion: getClusterVersion, logger: logger, startTime: time.Now()}
}

// GetMinVersion returns the lowest version of role that a cluster at clusterVersion serves.
func GetMinVersion(role identity.Role, clusterVersion uint32) uint32 {
	switch role {
	case identity.RoleLedger:
		return max(clusterVersion, clusterversion.MinCompatible)
	case identity.RoleAggregator:
		return clusterversion.MinCompatible
	default:
		return clusterversion.First
	}
}

// WrapHandler returns a handler that checks each request before it calls next.
func (gate *Gate) WrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		caller, version := transport.GetPrincipal(request.Context()), transport.GetCallerVersion(request.Context())
		gate.recordCall(caller, version)
		if minVersion := GetMinVersion(caller.Role, gate.getClusterVersion()); version < minVersion {
			// The error is retryable, so that an aggregator tries a node of its own version, and does not
			// fail a round that it has charged.
			err := apierror.New(apierror.Unavailable,
				"%s has version %d, but this ledger node has version %d and requires at least version %d: upgrade %[1]s",
				caller, version, clusterversion.Current, minVersion)
			gate.logRefusal(caller, err)
			transport.WriteError(writer, request, err)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func (gate *Gate) logRefusal(caller identity.Principal, err error) {
	if lastTime, found := gate.warningTimes.Load(caller); !found || time.Since(lastTime.(time.Time)) > warningInterval {
		gate.warningTimes.Store(caller, time.Now())
		gate.logger.Warn("refused a caller", "error", err)
	}
}

func (gate *Gate) recordCall(caller identity.Principal, version uint32) {
	if role := caller.Role; role != identity.RoleAggregator && role != identity.RoleTrustee && role != identity.RoleRelay {
		return
	}
	value, found := gate.lastCalls.Load(caller)
	if !found {
		value, _ = gate.lastCalls.LoadOrStore(caller, &lastCall{})
	}
	call := value.(*lastCall)
	call.timeMs.Store(time.Since(gate.startTime).Milliseconds())
	call.version.Store(version)
}

// ListServers returns the aggregators, trustees and relays that have called recently, refused ones included.
func (gate *Gate) ListServers() (servers []*pomonav1.ServerVersion) {
	for caller, value := range gate.lastCalls.Range {
		call := value.(*lastCall)
		version, timeMs := call.version.Load(), call.timeMs.Load()
		if ageMs := time.Since(gate.startTime).Milliseconds() - timeMs; version != 0 && ageMs < retention.Milliseconds() {
			name := caller.(identity.Principal).String()
			servers = append(servers, &pomonav1.ServerVersion{Principal: name, Version: version, AgeMs: uint64(ageMs)})
		}
	}
	return servers
}
