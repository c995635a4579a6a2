// Package callerversion refuses the callers whose version is too low, and remembers the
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
	if role == identity.RoleLedger {
		return max(clusterVersion, clusterversion.MinCompatible)
	}
	return clusterversion.MinCompatible
}

func isServer(role identity.Role) bool {
	return role == identity.RoleLedger || role == identity.RoleAggregator || role == identity.RoleTrustee || role == identity.RoleRelay
}

// WrapHandler returns a handler that checks each request before it calls next.
func (gate *Gate) WrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		caller, version := transport.GetPrincipal(request.Context()), transport.GetCallerVersion(request.Context())
		gate.recordCall(caller, version)
		// A program that calls the API directly announces no version, just as the first release. Only a server must be a release.
		isAPICaller := version == clusterversion.First && !isServer(caller.Role)
		if minVersion := GetMinVersion(caller.Role, gate.getClusterVersion()); version < minVersion && !isAPICaller {
			// A server's error is retryable, so that it tries another node, and fails no round that has been charged.
			reason := apierror.InvalidArgument
			if isServer(caller.Role) {
				reason = apierror.Unavailable
			}
			err := apierror.New(reason,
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
	// The status asks the placement's nodes for their versions. It would not show a standby that they refuse.
	if !isServer(caller.Role) || caller.Role == identity.RoleLedger && version >= GetMinVersion(caller.Role, gate.getClusterVersion()) {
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

// ListServers returns the aggregators, trustees and relays that have called recently, refused ones included, and the refused ledger nodes.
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
