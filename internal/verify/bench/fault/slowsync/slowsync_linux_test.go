package slowsync

import (
	"bufio"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/pebbledisk"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const writerArgument = "run-writer"

func TestMain(m *testing.M) {
	RunWrapperIfRequested()
	if len(os.Args) == 3 && os.Args[1] == writerArgument {
		runWriter(os.Args[2])
		return
	}
	m.Run()
}

// runWriter makes one synced write to the ledger's store for each input line, and prints how many
// nanoseconds it took.
func runWriter(directory string) {
	disk, err := pebbledisk.Open(vfs.Default, directory, slog.Default(), func(err error) { panic(err) })
	if err != nil {
		panic(err)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		startTime := time.Now()
		disk.Write(storage.Batch{{Kind: storage.OperationSet, Key: []byte("key")}}, true)
		fmt.Println(time.Since(startTime).Nanoseconds())
	}
}

func TestDelayAppliesToPebbleWritesWhileSet(t *testing.T) {
	const delay = 200 * time.Millisecond
	supervisor, err := NewSupervisor()
	if err != nil {
		t.Fatal(err)
	}
	defer supervisor.Close()
	arguments := slices.Concat(supervisor.Wrapper, []string{supervisor.Wrapper[0], writerArgument, t.TempDir()})
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stderr = os.Stderr
	input, _ := command.StdinPipe()
	output, _ := command.StdoutPipe()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	measureWrite := func() (duration time.Duration) {
		fmt.Fprintln(input)
		if _, err := fmt.Fscanln(output, &duration); err != nil {
			t.Fatalf("read the writer's output: %v", err)
		}
		return duration
	}

	measureWrite()
	testutil.RequireNoError(t, supervisor.SetDelay(delay))
	if duration := measureWrite(); duration < delay {
		t.Errorf("a synced write took %v, expected at least %v", duration, delay)
	}
	testutil.RequireNoError(t, supervisor.SetDelay(0))
	measureWrite()
	if count := supervisor.GetDelayedCount(); count != 1 {
		t.Errorf("%d calls were delayed, expected 1", count)
	}
	input.Close()
	if err := command.Wait(); err != nil {
		t.Errorf("the writer failed: %v", err)
	}
}
