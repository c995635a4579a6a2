package backup_test

import (
	"flag"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var lostDirectory = flag.String("lost-directory", "", "`DIRECTORY` of a stopped cluster, whose data TestMeasureRestore destroys")

// TestMeasureRestore times the manual's steps on the directory that "pomona-bench run --dir" has left.
func TestMeasureRestore(t *testing.T) {
	if *lostDirectory == "" {
		t.Skip("-lost-directory is not set")
	}
	cluster := openStopped(t, *lostDirectory)
	cluster.eraseDisks(cluster.LedgerNodes...)
	prepare := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "restore", "prepare", "--config", cluster.LedgerNodes[0].ConfigPath)
	prepare.Stdout, prepare.Stderr = t.Output(), t.Output()
	startTime := time.Now()
	testutil.RequireNoError(t, prepare.Run())
	usage := prepare.ProcessState.SysUsage().(*syscall.Rusage)
	t.Logf("prepare took %v, with %v of CPU and at most %d MB of memory",
		time.Since(startTime), prepare.ProcessState.UserTime()+prepare.ProcessState.SystemTime(), usage.Maxrss/1000)
	cluster.restoreNodes(cluster.LedgerNodes)
	t.Logf("every replica has recovered after %v", time.Since(startTime))
}
