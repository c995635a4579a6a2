package daemon

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/bundle"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
	"github.com/pomona-consortium/pomona/internal/training/sandbox"
	"github.com/pomona-consortium/pomona/internal/training/table"
)

// These paths are inside a sandbox.
const (
	codePath    = "/code"
	weightsPath = "/weights"
)

const (
	// A program that takes longer than slowStartTime to start no longer delays the others' starts.
	slowStartTime       = 10 * time.Second
	programStartTimeout = 15 * time.Minute
	// These bound the memory and the calls to the ledger that one program costs the agent.
	maxProgramConnectionCount = 2
	programAcceptInterval     = 50 * time.Millisecond
)

var errTableChanged = errors.New("the table has changed, so the program starts again")

// program is one run of a study's bundle in a sandbox. It is safe for concurrent use.
type program struct {
	approved  approval.Record
	tableName string
	cohort    *programCohort
	// load covers the wait for a start slot, the reading of the table, and the program until it asks for its first round.
	load *loadSchedule
	// encodedTable is nil once training has started, so that the agent does not keep a second copy of every program's data.
	encodedTable    atomic.Pointer[response]
	maxPayloadBytes uint32
	cores           *coreQueue
	// stop kills the program. markStarted may be repeated.
	stop        context.CancelCauseFunc
	markStarted func()
}

// runProgram starts a study's program, serves its socket, and returns why it has ended. An update that the program has finished
// is uploaded even if the program then exits, so its sessions have daemonCtx.
func (daemon *daemon) runProgram(ctx, daemonCtx context.Context, approved approval.Record, spec *studyspec.Spec, load *loadSchedule) error {
	runner, name := daemon.runner, approved.Study
	state, err := daemon.checkTable(spec.StudySpec)
	if err := cmp.Or(err, daemon.checkTablesHidden()); err != nil {
		return err
	}
	code, err := FetchBundle(ctx, daemon.ledger, spec)
	if err != nil {
		return err
	}
	// While this handle is open, the program's own "open" makes no call.
	study, err := daemon.agent.OpenStudy(ctx, client.Approval{Study: name, SpecHash: approved.Hash})
	if err != nil {
		return err
	}
	defer study.Close()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	daemon.watchTable(ctx, state, func() { stop(errTableChanged) })
	load.start(scaleLoadTime(state.registration.GetLoadTime(), spec))
	if runner.startSlots.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	releaseSlot := sync.OnceFunc(func() { runner.startSlots.Release(1) })
	defer releaseSlot()
	defer time.AfterFunc(slowStartTime, releaseSlot).Stop()

	startTimer := time.AfterFunc(programStartTimeout, func() {
		stop(fmt.Errorf("the program has not started to train after %v", programStartTimeout))
	})
	defer startTimer.Stop()
	program := &program{
		approved: approved, tableName: state.registration.Name, load: load, cores: runner.cores,
		stop: stop, markStarted: func() { releaseSlot(); startTimer.Stop() },
	}
	defer os.RemoveAll(runner.getCodeDirectory(name))
	description, err := daemon.prepareProgram(program, spec, code, state.registration)
	if err != nil {
		return err
	}
	log := &programLog{path: filepath.Join(runner.loaded.Agent.DataDirectory, logDirectoryName, name+".log")}
	defer log.close()
	description.Output = log
	server, err := runner.getServer(ctx)
	if err != nil {
		return err
	}
	process, err := server.StartProgram(ctx, description)
	if err != nil {
		return err
	}
	daemon.board.updateStatus(name, func(status *StudyStatus) {
		if status.LogPath, status.ProcessID, status.RetryTime = log.path, process.ID, (time.Time{}); status.FailureCount == 0 {
			status.State, status.Cause = StateStarting, ""
		}
	})
	daemon.goroutines.Go(func() {
		listener := netutil.LimitListener(process.Listener, maxProgramConnectionCount)
		for transport.Sleep(ctx, programAcceptInterval) == nil {
			conn, err := acceptConnection(ctx, listener)
			if err != nil {
				return
			}
			daemon.goroutines.Go(func() { daemon.serveSession(daemonCtx, conn, program) })
		}
	})
	lastLine, cause := process.Wait()
	fmt.Fprintf(log, "%s pomona: %v\n", time.Now().Format(time.DateTime), cause)
	if describeIdleState(cause) != "" || errors.Is(cause, sandbox.ErrServerExited) || errors.Is(cause, errTableChanged) {
		return cause
	}
	return &programFailure{cause, lastLine}
}

// prepareProgram gives program its records, and returns the description of its sandbox.
func (daemon *daemon) prepareProgram(program *program, spec *studyspec.Spec, code *bundle.Bundle, registration table.Registration) (sandbox.Program, error) {
	runner, name := daemon.runner, program.approved.Study
	sourcesByPath, weightsPathsByName, err := runner.extractCode(name, code)
	if err != nil {
		return sandbox.Program{}, err
	}
	rows, err := registration.ReadRows(spec.GetData(), daemon.tokenEncoding)
	if err != nil {
		return sandbox.Program{}, err
	}
	var encodedTable response
	program.cohort, encodedTable = encodeTable(rows)
	program.encodedTable.Store(&encodedTable)
	// A request has at most a sum of float64 values, and a key or some evaluated values for each row.
	program.maxPayloadBytes = uint32(min(64<<20+8*int64(spec.ParameterCount)+256*int64(len(rows.PatientOfRow)), maxPayloadBytes))
	encodedPaths, err := json.Marshal(weightsPathsByName)
	return sandbox.Program{
		SourcesByPath: sourcesByPath, WorkingDirectory: codePath, EntryPoint: code.EntryPoint,
		Environment: map[string]string{"POMONA_AGENT_SOCKET": sandbox.SocketPath, "POMONA_STUDY": name, "POMONA_FROZEN_WEIGHTS": string(encodedPaths)},
	}, err
}

// checkTablesHidden fails if a program could read the file of a registered table, and so its other columns.
func (daemon *daemon) checkTablesHidden() error {
	registrations, err := daemon.tables.List()
	for _, registration := range registrations {
		err = cmp.Or(err, daemon.runner.environment.CheckHidden(registration.Path))
	}
	return err
}

// FetchBundle returns the code that spec names, whatever the ledger sends.
func FetchBundle(ctx context.Context, ledger *client.Ledger, spec *studyspec.Spec) (*bundle.Bundle, error) {
	response, err := ledger.GetBundle(ctx, &pomonav1.GetBundleRequest{Study: spec.GetName()})
	if err != nil {
		return nil, err
	}
	return bundle.Parse(response.GetBundle(), spec.GetCode().GetBundleSha256())
}
