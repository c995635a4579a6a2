package rotation_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/loopback"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var (
	shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")
	portPattern       = regexp.MustCompile(`(127\.0\.0\.1:|port = )(\d+)`)
)

// pageShell runs the shell blocks of a documentation page in one bash process, section by section.
// The only change to them is that each port is replaced by a reserved one.
type pageShell struct {
	t         *testing.T
	directory string
	// sections are those that have not run yet, each starting with its heading.
	sections []string
	stdin    io.Writer
	stdout   *bufio.Scanner
}

func startPageShell(t *testing.T, pagePath string) *pageShell {
	portsByOriginal := map[string]string{}
	page := portPattern.ReplaceAllStringFunc(string(testutil.Must(os.ReadFile(pagePath))), func(text string) string {
		match := portPattern.FindStringSubmatch(text)
		if portsByOriginal[match[2]] == "" {
			address, release, err := loopback.ReserveAddress()
			testutil.RequireNoError(t, err)
			t.Cleanup(release)
			_, portsByOriginal[match[2]], err = net.SplitHostPort(address)
			testutil.RequireNoError(t, err)
		}
		return match[1] + portsByOriginal[match[2]]
	})
	shell := &pageShell{t: t, directory: t.TempDir(), sections: strings.Split(page, "\n## ")[1:]}
	// The trap stops the servers when the input ends, also if the test process dies.
	command := exec.Command("bash", "-euo", "pipefail", "-c",
		`exec 2>&1; trap 'kill -KILL $(jobs -p); wait' EXIT; while read -r file; do . "$file" </dev/null; echo "end of $file"; done`)
	command.Dir, command.SysProcAttr = shell.directory, &syscall.SysProcAttr{Setpgid: true}
	command.Env = append(os.Environ(), clustertest.RaceEnvironment,
		"PATH="+filepath.Dir(clustertest.BuildBinary(t))+string(os.PathListSeparator)+os.Getenv("PATH"))
	stdin := testutil.Must(command.StdinPipe())
	shell.stdin, shell.stdout = stdin, bufio.NewScanner(testutil.Must(command.StdoutPipe()))
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = stdin.Close()
		_ = command.Wait() // runScript has reported a failed command.
		log, _ := os.ReadFile(shell.getPath("servers.log"))
		if t.Failed() || bytes.Contains(log, []byte("DATA RACE")) {
			t.Errorf("servers.log ends with:\n%s", log[max(0, len(log)-20_000):])
		}
	})
	return shell
}

func (shell *pageShell) getPath(name string) string { return filepath.Join(shell.directory, name) }

// runSection runs the next section, which must have this heading.
func (shell *pageShell) runSection(heading string) {
	shell.t.Helper()
	if len(shell.sections) == 0 || !strings.HasPrefix(shell.sections[0], heading+"\n") {
		shell.t.Fatalf("the page's next sections are %.40q, expected %q", shell.sections, heading)
	}
	for _, match := range shellBlockPattern.FindAllStringSubmatch(shell.sections[0], -1) {
		shell.runScript(match[1])
	}
	shell.sections = shell.sections[1:]
}

// runScript returns the script's output, and fails the test if a command fails.
func (shell *pageShell) runScript(script string) string {
	shell.t.Helper()
	path := shell.getPath("script.sh")
	testutil.RequireNoError(shell.t, os.WriteFile(path, []byte(script), 0o600))
	testutil.Must(fmt.Fprintln(shell.stdin, path))
	var output strings.Builder
	for shell.stdout.Scan() {
		if shell.stdout.Text() == "end of "+path {
			return output.String()
		}
		fmt.Fprintln(&output, shell.stdout.Text())
	}
	shell.t.Fatalf("script failed:\n%s\nits output is:\n%s", script, &output)
	return ""
}

// expectRefusal runs a command that must fail with expectedText.
func (shell *pageShell) expectRefusal(command, expectedText string) {
	shell.t.Helper()
	if output := shell.runScript("if " + command + "; then echo succeeded; false; fi"); !strings.Contains(output, expectedText) {
		shell.t.Errorf("%s: output is %q, expected %q", command, output, expectedText)
	}
}
