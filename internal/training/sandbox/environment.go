package sandbox

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

const installationHint = "install bubblewrap 0.8 or later (apt install bubblewrap), on Linux 5.14 or later with unprivileged user namespaces"

// describeScript prints the interpreter's path, and then every directory that it reads.
const describeScript = `import importlib.util, json, sys
missing = [name for name in ("torch", "pomona", "pomona._forkserver") if not importlib.util.find_spec(name)]
sys.exit(f"No module named {missing[0]!r}") if missing else None
print(json.dumps([sys.executable, sys.prefix, sys.base_prefix, *sys.path]))`

// systemPaths have the programs and libraries that Python and its extensions load.
var systemPaths = []string{"/usr", "/bin", "/sbin", "/lib", "/lib64", "/etc/ld.so.cache", "/etc/alternatives"}

// Environment is the part of this machine that every program can read.
type Environment struct {
	options Options
	// visiblePaths exist, and none is inside another.
	visiblePaths []string
}

// FindEnvironment locates bubblewrap, Python and its packages. An error says what to install.
func FindEnvironment(ctx context.Context, options Options) (environment *Environment, err error) {
	if options.Bubblewrap, err = exec.LookPath(options.Bubblewrap); err != nil {
		return nil, fmt.Errorf("the runner has no sandbox: %w: %s", err, installationHint)
	}
	if options.Bubblewrap, err = filepath.EvalSymlinks(options.Bubblewrap); err != nil {
		return nil, err
	}
	environment = &Environment{options: options}
	var paths []string
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, options.Python, environment.listPythonArguments("-c", describeScript)...)
	// Python finds its packages from its first argument, and would look a bare name up in the sandbox's PATH.
	command.Args[0] = command.Path
	command.Env, command.Stderr = environment.listVariables(), &errorOutput
	output, err := command.Output()
	if err == nil {
		err = json.Unmarshal(output, &paths)
	}
	if err != nil || len(paths) == 0 {
		return nil, fmt.Errorf("runner.python is %s, which failed: %s (%w): set it to an interpreter that has this release's package 'pomona[torch]'",
			options.Python, getLastLine(errorOutput.String()), err)
	}
	environment.options.Python = paths[0]
	// A bubblewrap outside /usr loads libraries from beside its bin directory.
	paths = slices.Concat(paths[1:], systemPaths, []string{options.Bubblewrap, filepath.Join(options.Bubblewrap, "../../lib")})
	environment.visiblePaths = listOutermostPaths(paths)
	return environment, nil
}

// listOutermostPaths also has the target of each link, because a library's path may be resolved or not.
func listOutermostPaths(paths []string) (outermost []string) {
	var existing []string
	for _, path := range paths {
		if target, err := filepath.EvalSymlinks(path); err == nil && filepath.IsAbs(path) {
			existing = append(existing, filepath.Clean(path), target)
		}
	}
	slices.Sort(existing)
	for _, path := range existing {
		if !slices.ContainsFunc(outermost, func(directory string) bool { return isInside(path, directory) }) {
			outermost = append(outermost, path)
		}
	}
	return outermost
}

func isInside(path, directory string) bool {
	relativePath, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relativePath)
}

// CheckHidden returns an error if a program could read one of paths.
func (environment *Environment) CheckHidden(paths ...string) error {
	for _, path := range listOutermostPaths(paths) {
		for _, directory := range environment.visiblePaths {
			if isInside(path, directory) {
				return fmt.Errorf("%s is in %s, which every study's program can read: move one of them", path, directory)
			}
		}
	}
	return nil
}

// listPythonArguments omits the user's packages and the working directory from sys.path, and writes no bytecode.
func (*Environment) listPythonArguments(arguments ...string) []string {
	return append([]string{"-s", "-P", "-B", "-u"}, arguments...)
}

// listVariables has none of the agent's own variables. With one thread, a fork inherits no thread pool's locks.
func (environment *Environment) listVariables() []string {
	return []string{
		"PATH=/usr/bin:/bin", "HOME=/tmp", "USER=pomona", "LANG=C.UTF-8", "OMP_NUM_THREADS=1", "OPENBLAS_NUM_THREADS=1", "MKL_NUM_THREADS=1",
		"PYTHONPATH=" + strings.Join(environment.options.PythonPath, string(os.PathListSeparator)),
	}
}

// listCommonArguments starts the command of both the server's container and a sandbox.
func (environment *Environment) listCommonArguments() []string {
	return []string{
		environment.options.Bubblewrap, "--unshare-net", "--unshare-pid", "--unshare-ipc", "--unshare-uts", "--unshare-cgroup",
		"--as-pid-1", "--new-session", "--cap-drop", "ALL", "--proc", "/proc", "--dev", "/dev",
	}
}

func (environment *Environment) appendVisiblePaths(arguments []string) []string {
	for _, path := range environment.visiblePaths {
		// Without --dir, only the owner could enter the parents.
		arguments = append(arguments, "--dir", filepath.Dir(path), "--ro-bind", path, path)
	}
	return arguments
}

func (environment *Environment) buildServerCommand() []string {
	// Linux lets a sandbox mount its own /proc only if its parent has one without the mounts that bubblewrap puts over parts of it.
	arguments := append(environment.listCommonArguments(), "--bind", "/proc", "/host-proc",
		"--perms", "1777", "--tmpfs", "/tmp", "--ro-bind", environment.options.SharedDirectory, sharedMountPath, "--chdir", "/")
	if os.Getuid() == 0 {
		// The server becomes the user nobody.
		arguments = append(arguments, "--cap-add", "CAP_SETUID", "--cap-add", "CAP_SETGID")
	}
	return slices.Concat(environment.appendVisiblePaths(arguments), []string{environment.options.Python},
		environment.listPythonArguments("-m", "pomona._forkserver"))
}

// buildSandboxCommand lacks the program. /tmp, which is also /dev/shm, is the only writable file system.
func (environment *Environment) buildSandboxCommand(program Program) []string {
	arguments := environment.appendVisiblePaths(append(environment.listCommonArguments(), "--unshare-user", "--disable-userns",
		"--hostname", "pomona", "--size", strconv.FormatInt(environment.options.MaxMemoryBytes, 10), "--tmpfs", "/dev/shm",
		"--symlink", "dev/shm", "/tmp"))
	for path, source := range program.SourcesByPath {
		arguments = append(arguments, "--ro-bind", filepath.Join(sharedMountPath, source), path)
	}
	return append(arguments, "--remount-ro", "/dev", "--remount-ro", "/")
}

func getLastLine(text string) string {
	text = strings.TrimSpace(text)
	return text[strings.LastIndexByte(text, '\n')+1:]
}
