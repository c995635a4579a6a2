// Package daemon is "pomona agent": a hospital's training client, which takes gradients from programs
// on a local socket. Keys, sampling, noise, masks and approvals stay in this process.
//
// Each connection is a session for one study. The session's participant joins an attempt once the program has asked for one, unless the
// time of that request could reveal a patient's lateness or a sampling coin. The participant then keeps its own schedule.
//
// The daemon also starts work itself. standing.go approves the studies that a standing approval covers. supervisor.go follows each
// approved study, and with a [runner] has program.go run its bundle in a sandbox, whose socket serves the sessions of programsession.go.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/semaphore"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
	"github.com/pomona-consortium/pomona/internal/training/table"
)

const (
	maxSessionCount = 2048
	// shutdownTimeout is how long the participants have to release their holds.
	shutdownTimeout = 2 * time.Second
	// maxSocketPathBytes fits sockaddr_un on Linux and macOS.
	maxSocketPathBytes = 103
)

type daemon struct {
	agent         *client.Agent
	ledger        *client.Ledger
	approvals     *approval.Store
	tables        *table.Registry
	tokenEncoding identity.TokenEncoding
	principal     identity.Principal
	board         statusBoard
	// runner is nil without the table [runner].
	runner *runner
	// goroutines counts the sessions, the participants and the supervisors.
	goroutines sync.WaitGroup

	mutex               sync.Mutex // guards participantsByStudy
	participantsByStudy map[string]*participant
}

// OpenApprovals returns the store of an agent's configuration.
func OpenApprovals(loaded *config.Config) (*approval.Store, error) {
	if err := loaded.CheckRole(identity.RoleClient); err != nil {
		return nil, fmt.Errorf("%w: 'pomona agent init' writes an agent's configuration", err)
	}
	if loaded.Agent == nil {
		return nil, fmt.Errorf("%s: table [agent] is missing: add it, with a data_directory", loaded.Path)
	}
	store := approval.NewStore(loaded)
	return store, store.CreateDirectory()
}

// Run serves the socket until ctx ends. It starts whether or not the cluster is reachable.
func Run(ctx context.Context, loaded *config.Config) error {
	approvals, err := OpenApprovals(loaded)
	if err != nil {
		return err
	}
	clientConfig, err := client.LoadConfig(loaded.Path)
	if err != nil {
		return err
	}
	daemon := &daemon{
		approvals:           approvals,
		tables:              table.NewRegistry(loaded.Agent.DataDirectory),
		principal:           loaded.Identity.GetPrincipal(),
		tokenEncoding:       loaded.Identity.GetManifest().TokenEncoding,
		participantsByStudy: map[string]*participant{},
		board:               statusBoard{statusesByStudy: map[string]StudyStatus{}},
	}
	if daemon.ledger, err = client.NewLedger(clientConfig); err != nil {
		return err
	}
	defer daemon.ledger.Close()
	if daemon.agent, err = client.NewAgent(clientConfig); err != nil {
		return err
	}
	defer daemon.agent.Close()
	// Only Close ends a participant's wait for the lock of a shared account.
	defer context.AfterFunc(ctx, func() { time.AfterFunc(shutdownTimeout, daemon.agent.Close) })()

	// The first lock keeps two daemons from one certificate's approvals, and the second from one socket.
	for _, path := range []string{filepath.Join(loaded.Agent.DataDirectory, "agent.lock"), loaded.Agent.SocketPath + ".lock"} {
		if err := config.CreatePrivateDirectory(filepath.Dir(path)); err != nil {
			return err
		}
		lock := flock.New(path)
		if isLocked, err := lock.TryLock(); !isLocked {
			return errors.Join(fmt.Errorf("cannot lock %s: another agent may be running", path), err)
		}
		defer lock.Close()
	}
	// A record that cannot be read or written fails the sessions of its own study.
	if err := approvals.UpgradeRecords(); err != nil {
		slog.Warn("cannot upgrade the approvals", "error", err)
	}
	listener, err := listenOnSocket(loaded.Agent.SocketPath)
	if err != nil {
		return err
	}
	// A caller that connects meanwhile is answered once the sandbox has worked.
	if loaded.Runner != nil {
		if daemon.runner, err = startRunner(ctx, loaded); err != nil {
			if _ = listener.Close(); ctx.Err() != nil {
				return nil
			}
			return err
		}
		defer daemon.runner.close()
	}
	daemon.registerMonitoring(ctx)
	slog.Info("listening", "socket", loaded.Agent.SocketPath)
	return daemon.serveSessions(ctx, listener, daemon.admitStudies, daemon.superviseStudies)
}

// checkSocketPath requires a private directory, which protects the socket from the moment that it is
// bound, and keeps another user from putting their own at its path.
func checkSocketPath(path string) error {
	if len(path) > maxSocketPathBytes {
		return fmt.Errorf("agent.socket is %s, which has %d bytes, expected at most %d: set a shorter one",
			path, len(path), maxSocketPathBytes)
	}
	if err := config.CreatePrivateDirectory(filepath.Dir(path)); err != nil {
		return fmt.Errorf("directory of agent.socket: %w", err)
	}
	return nil
}

func listenOnSocket(path string) (net.Listener, error) {
	if err := checkSocketPath(path); err != nil {
		return nil, err
	}
	// A daemon that was killed leaves its socket.
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// serveSessions also runs each of loops, until it returns.
func (daemon *daemon) serveSessions(ctx context.Context, listener net.Listener, loops ...func(context.Context)) error {
	defer daemon.goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	daemon.goroutines.Go(func() {
		<-ctx.Done()
		_ = listener.Close()
	})
	for _, loop := range loops {
		daemon.goroutines.Go(func() { loop(ctx) })
	}
	sessionSemaphore := semaphore.NewWeighted(getSessionLimit())
	for sessionSemaphore.Acquire(ctx, 1) == nil {
		conn, err := acceptConnection(ctx, listener)
		if err != nil && ctx.Err() == nil {
			return err
		}
		if err == nil {
			daemon.goroutines.Go(func() {
				defer sessionSemaphore.Release(1)
				daemon.serveSession(ctx, conn, nil)
			})
		}
	}
	return nil
}

// daemonStatus is the answer to a request without an operation, which 'pomona agent check' sends.
type daemonStatus struct {
	// Principal is empty before version 3.
	Principal string `json:"principal"`
	// TrainedStudies has each study for which a connected program has sent "start". It is nil before version 4.
	TrainedStudies []string `json:"trained_studies"`
	// StatusesByStudy is nil before version 4.
	StatusesByStudy map[string]StudyStatus `json:"statuses"`
}

func (daemon *daemon) getStatus() daemonStatus {
	daemon.mutex.Lock()
	defer daemon.mutex.Unlock()
	status := daemonStatus{Principal: daemon.principal.String(), TrainedStudies: []string{}, StatusesByStudy: daemon.board.copyStatuses()}
	for name, participant := range daemon.participantsByStudy {
		if participant.sessionCtx.Err() == nil {
			status.TrainedStudies = append(status.TrainedStudies, name)
		}
	}
	return status
}

// startParticipant runs at most one participant for each study. The participant of a closed session may still be
// finishing an attempt, and is waited for.
func (daemon *daemon) startParticipant(daemonCtx context.Context, next *participant) error {
	name := next.approved.Study
	for {
		daemon.mutex.Lock()
		previous, found := daemon.participantsByStudy[name]
		if !found {
			daemon.participantsByStudy[name] = next
		}
		daemon.mutex.Unlock()
		if !found {
			break
		}
		if previous.sessionCtx.Err() == nil {
			return fmt.Errorf("another program already trains study %q through this agent", name)
		}
		select {
		case <-previous.stopped:
		case <-next.sessionCtx.Done():
			return next.sessionCtx.Err()
		}
	}
	daemon.goroutines.Go(func() {
		next.logger.Info("session started")
		next.reportStart()
		next.result = next.runAttempts(daemonCtx, daemon.recountStudy)
		next.logger.Info("session ended", "reason", next.result)
		next.reportEnd()
		daemon.mutex.Lock()
		delete(daemon.participantsByStudy, name)
		daemon.mutex.Unlock()
		close(next.stopped)
	})
	return nil
}
