package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

const (
	// failureVariable makes a fake server exit with this text as its error.
	failureVariable = "FAKE_FAILURE"
	// markerFileName is the file that the fake "ledger init" creates in the data directory.
	markerFileName  = "initialized"
	fakeMemoryBytes = 8 << 20
)

// TestMain lets the test binary stand in for pomona, so that these tests cover process management
// alone. The real binary's cluster is tested through "pomona dev".
func TestMain(m *testing.M) {
	var err error
	switch {
	case len(os.Args) == 5 && os.Args[3] == "--config":
		err = runFakeServer(identity.Role(os.Args[1]), os.Args[2], os.Args[4])
	case len(os.Args) == 3 && os.Args[1] == "parent":
		err = runParent(os.Args[2])
	case len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-"):
		// Any other command of pomona would run all tests again, whose clusters would do the same.
		err = fmt.Errorf("the fake binary has no command %q", os.Args[1])
	default:
		if err = os.Setenv("GORACE", "atexit_sleep_ms=0"); err == nil {
			os.Exit(m.Run())
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

type fakeLedger struct {
	pomonav1connect.UnimplementedLedgerServiceHandler
}

func (fakeLedger) GetStatus(context.Context, *pomonav1.GetStatusRequest) (*pomonav1.GetStatusResponse, error) {
	return &pomonav1.GetStatusResponse{Ready: true}, nil
}

func runFakeServer(role identity.Role, verb, configPath string) error {
	loaded, err := config.Load(configPath)
	if err != nil {
		return err
	}
	if err := loaded.CheckRole(role); err != nil {
		return err
	}
	if verb == "init" {
		return errors.Join(os.MkdirAll(loaded.Server.DataDirectory, 0o700),
			os.Mkdir(filepath.Join(loaded.Server.DataDirectory, markerFileName), 0o700))
	}
	if text := os.Getenv(failureVariable); text != "" {
		return errors.New(text)
	}
	memory := bytes.Repeat([]byte{1}, fakeMemoryBytes)
	defer runtime.KeepAlive(memory)
	fmt.Printf("cpu_count=%d proxy=%s wrapped=%s\n", runtime.NumCPU(), loaded.Proxy, os.Getenv("WRAPPED"))

	ctx, stopListening := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stopListening()
	mux := http.NewServeMux()
	mux.Handle(pomonav1connect.NewLedgerServiceHandler(fakeLedger{}))
	server, err := transport.Listen(loaded.Server.ListenAddress, transport.ServerOptions{
		Identity:    loaded.Identity,
		Handler:     mux,
		Permissions: transport.Permissions{pomonav1connect.LedgerServiceGetStatusProcedure: {identity.RoleOperator}},
	})
	if err != nil {
		return err
	}
	return server.Serve(ctx)
}

// runParent starts an attached cluster, records its processes for the test, and waits to be killed.
func runParent(directory string) error {
	cluster, err := Open(Options{Directory: directory, Topology: smallTopology})
	if err != nil {
		return err
	}
	if err := errors.Join(cluster.Start(context.Background()), cluster.Trustees[0].Pause(), cluster.recordProcesses()); err != nil {
		return err
	}
	fmt.Println("ready")
	time.Sleep(time.Minute)
	return cluster.Close()
}

func TestFakeBinaryRunsNoTestsForAnUnknownCommand(t *testing.T) {
	output, err := exec.CommandContext(newTestContext(t), os.Args[0], "version", "--json").CombinedOutput()
	if err == nil || !strings.Contains(string(output), `no command "version"`) {
		t.Errorf("error is %v with output %.200q, expected a refusal", err, output)
	}
}
