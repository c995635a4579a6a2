// Package replication replicates state machines with Raft, many groups to a
// process. It knows nothing of what they hold: they plug in through package
// statestore.
//
// A [Host] supplies goroutines, a clock, one Pebble store and the network to the
// deterministic cores in package replica. Its caller must:
//
//  1. call [InitGroups] once for each new group, on each of its first voters;
//  2. [Open] the host, and serve it at [PeerPath];
//  3. call [Host.StartReplica] for each group that the node should hold;
//  4. exit when [Host.GetFatalErrors] delivers an error.
package replication

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/network"
	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

// PeerPath is where a node must serve its [Host], over HTTP/1.1.
const PeerPath = network.Path

// MaxCommandBytes is the size limit of one command.
const MaxCommandBytes = 16 << 20

// Types that a [Host] takes or returns.
type (
	NotLeaderError = replica.NotLeaderError
	Leadership     = replica.Leadership
	Outcome        = replica.Outcome
	Status         = replica.Status
	FollowerStatus = replica.FollowerStatus
	Role           = replica.Role
	Limits         = replica.Limits
)

// The values of [Role].
const (
	RoleRecovering = replica.RoleRecovering
	RoleLearner    = replica.RoleLearner
	RoleFollower   = replica.RoleFollower
	RoleCandidate  = replica.RoleCandidate
	RoleLeader     = replica.RoleLeader
	RoleRemoved    = replica.RoleRemoved
	RoleDiverged   = replica.RoleDiverged
)

// Errors that a [Host] returns, wrapped.
var (
	ErrOverloaded       = replica.ErrOverloaded
	ErrOutcomeUnknown   = replica.ErrOutcomeUnknown
	ErrMembershipChange = replica.ErrMembershipChange
	// ErrNoReplica reports a group that has no running replica on this host,
	// which includes every group of a closed host. The request had no effect.
	ErrNoReplica = errors.New("no running replica on this node")
	// ErrRecovering reports a local read before the replica has recovered.
	ErrRecovering = errors.New("replica is recovering")
	// ErrCorrupt reports a damaged file in the data directory.
	ErrCorrupt = storage.ErrCorrupt
	// ErrAlreadyInitialized reports an [InitGroups] of a group that is already on disk.
	ErrAlreadyInitialized = storage.ErrAlreadyInitialized
)

// StorageConfig names a data directory and its owner. A directory that belongs
// to another node or deployment, or that another process has open, is refused.
type StorageConfig struct {
	DataDirectory string
	DeploymentID  string
	NodeID        uint64
	// FileSystem is the operating system's if nil.
	FileSystem vfs.FS
}

// Config configures a [Host]. It needs StorageConfig, GetOpenFunc, ResolveAddress, Dial and AuthenticatePeer.
type Config struct {
	StorageConfig
	// GetOpenFunc returns the constructor of a group's state machine. The host
	// calls that again after it installs a snapshot.
	GetOpenFunc func(groupID uint32) statestore.OpenFunc
	// GetBarrierFunc returns a group's [replica.Config.IsBarrier].
	GetBarrierFunc func(groupID uint32) func(command []byte) bool
	// ResolveAddress returns a node's host:port.
	ResolveAddress func(nodeID uint64) (address string, found bool)
	// Dial returns a connection on which the peer is authenticated as nodeID
	// and expects HTTP/1.1.
	Dial func(ctx context.Context, nodeID uint64, address string) (net.Conn, error)
	// AuthenticatePeer returns the ledger node that sent request.
	AuthenticatePeer func(request *http.Request) (nodeID uint64, err error)
	// AddHeaders extends the header of each request that opens a connection to a peer.
	AddHeaders func(header http.Header)
	// GetClusterVersion returns a version that every node supports. If it is nil, that is this binary's.
	GetClusterVersion func() uint32
	// HasRefusedSince reports whether the node has refused a call for overload since a time. It may be nil.
	HasRefusedSince func(time.Time) bool
	// IsQuorumDistant reports whether the node's quorums are at other sites. It may be nil.
	IsQuorumDistant func() bool
	// SameBootDirectory, if set, holds the replicas' boot records. See [replica.BootStore] for what the operator thereby declares.
	SameBootDirectory string
	// Limits applies to each replica. A zero field takes its default.
	Limits Limits
	Logger *slog.Logger
}
