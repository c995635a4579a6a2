package disaster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// locationState is how a location appears to one site.
type locationState int32

const (
	locationUp locationState = iota
	locationRefusing
	// locationSilent is a bucket that answers no request until it is up again, or an empty directory in place of a mount.
	locationSilent
)

// location is one location of the archive. A site reaches a directory through a symbolic link, and a bucket through a proxy.
type location struct {
	// name is relative to the site's directory, or s3://BUCKET/PREFIX.
	name string
	// directory is empty for a bucket.
	directory string
}

// site is one set of machines of the deployment.
type site struct {
	*localcluster.Cluster
	t                  *testing.T
	locations          []location
	states             []atomic.Int32
	proxy              *httptest.Server
	operator, hospital *client.Ledger
	agents             []*client.Agent
	// requestDurations has the time that the S3 server took for each request.
	requestDurations []time.Duration
	requestMutex     sync.Mutex
	isClosed         bool
}

// openSite starts no process. It has the keys of earlier, or new ones if that is nil.
func openSite(t *testing.T, locations []location, earlier *site) *site {
	opened := &site{t: t, locations: locations, states: make([]atomic.Int32, len(locations))}
	opened.proxy = httptest.NewServer(opened.newProxy())
	options := localcluster.Options{
		Directory: t.TempDir(), BinaryPath: getBinaryPath(t), SnapshotIntervalS: 2,
		Topology: localcluster.Topology{HospitalCount: hospitalCount},
		ConfigureProcess: func(*localcluster.Process) localcluster.ProcessOptions {
			return localcluster.ProcessOptions{Environment: opened.listEnvironment()}
		},
	}
	for _, added := range locations {
		options.ArchiveLocations = append(options.ArchiveLocations, added.name)
	}
	if earlier != nil {
		testutil.RequireNoError(t, exec.Command("sh", "-c", `cd "$0" && cp -pR keys cluster.toml manifest.json backup.key "$1"`,
			earlier.Directory, options.Directory).Run())
	}
	opened.Cluster = testutil.Must(localcluster.Open(options))
	t.Cleanup(opened.closeSite)
	opened.setAllLocations(locationUp)
	opened.operator, opened.hospital = opened.openLedger("admin"), opened.openLedger("hospital-0")
	return opened
}

func (site *site) listEnvironment() []string {
	return []string{clustertest.RaceEnvironment, "AWS_ENDPOINT_URL=" + site.proxy.URL, "GOMAXPROCS=4"}
}

func (site *site) openLedger(name string) *client.Ledger {
	return testutil.Must(client.NewLedger(testutil.Must(client.LoadConfig(site.GetConfigPath(name)))))
}

// closeSite fails the test if a process has exited by itself, unless a fence has stopped it.
func (site *site) closeSite() {
	if site.isClosed {
		return
	}
	site.isClosed = true
	site.operator.Close()
	site.hospital.Close()
	for _, agent := range site.agents {
		agent.Close()
	}
	site.killProcesses(site.ListProcesses())
	clustertest.LogTailsOnFailure(site.t, site.Cluster)
	// killProcesses has reported the same failures.
	_ = site.Close()
	site.proxy.CloseClientConnections()
	site.proxy.Close()
	testutil.RequireNoError(site.t, os.RemoveAll(site.Directory))
}

func (site *site) killProcesses(processes []*localcluster.Process) {
	var kills errgroup.Group
	for _, process := range processes {
		kills.Go(func() error {
			if err := process.Kill(); err != nil && !hasSeenFence(process) {
				site.t.Error(err)
			}
			return nil
		})
	}
	_ = kills.Wait()
}

func hasSeenFence(process *localcluster.Process) bool {
	_, isRunning := process.GetPID()
	return !isRunning && strings.Contains(process.ReadLogTail(), "a restore has fenced this ledger")
}

func (site *site) startProcesses(processes []*localcluster.Process) {
	for _, process := range processes {
		testutil.RequireNoError(site.t, process.Start())
	}
}

// runCommand runs pomona with the configuration of configName, and returns its standard output.
func (site *site) runCommand(configName string, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(site.t.Context(), stepTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, site.LedgerNodes[0].GetBinaryPath(), slices.Concat(arguments, []string{"--config", site.GetConfigPath(configName)})...)
	var stderr bytes.Buffer
	command.Dir, command.Stderr, command.Env = site.Directory, &stderr, append(os.Environ(), site.listEnvironment()...)
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("pomona %s: %w: %s%s", strings.Join(arguments, " "), err, output, &stderr)
	}
	return output, nil
}

// restoreLedger follows the operator's manual, and starts the ledger nodes.
func (site *site) restoreLedger(prepareFlags ...string) {
	_, err := site.runCommand("ledger-1", append([]string{"restore", "prepare"}, prepareFlags...)...)
	requireGuarantee(site.t, err)
	var applications errgroup.Group
	for _, node := range site.LedgerNodes {
		applications.Go(func() error {
			_, err := site.runCommand(node.Name, "restore", "apply")
			return err
		})
	}
	requireGuarantee(site.t, applications.Wait())
	site.startProcesses(site.LedgerNodes)
}

// moveDisks gives the disks of the stopped ledger nodes to a new site, which cannot reach the archive, and starts its nodes.
func (site *site) moveDisks() *site {
	target := openSite(site.t, site.locations, site)
	target.setAllLocations(locationRefusing)
	for index, node := range site.LedgerNodes {
		targetPath := target.LedgerNodes[index].DataDirectory
		testutil.RequireNoError(site.t, cmp.Or(os.MkdirAll(filepath.Dir(targetPath), 0o700), os.Rename(node.DataDirectory, targetPath)))
	}
	target.startProcesses(target.LedgerNodes)
	return target
}

func (site *site) setAllLocations(state locationState) {
	for index := range site.locations {
		site.setLocation(index, state)
	}
}

func (site *site) setLocation(index int, state locationState) {
	changed := site.locations[index]
	if site.states[index].Store(int32(state)); changed.directory == "" {
		return
	}
	linkPath, targetPath := filepath.Join(site.Directory, changed.name), changed.directory
	switch state {
	case locationRefusing:
		// A path below a regular file fails with ENOTDIR.
		targetPath = filepath.Join(site.Directory, "cluster.toml")
	case locationSilent:
		targetPath = testutil.Must(os.MkdirTemp(site.Directory, "unmounted"))
	}
	testutil.RequireNoError(site.t, cmp.Or(os.Symlink(targetPath, linkPath+".new"), os.Rename(linkPath+".new", linkPath)))
}

// newProxy forwards to the test's S3 server the requests of the locations that are up.
func (site *site) newProxy() http.Handler {
	forwarder := &httputil.ReverseProxy{ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(testutil.Must(url.Parse(os.Getenv("AWS_ENDPOINT_URL"))))
		// The signature covers the host.
		request.Out.Host = request.In.Host
	}}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		index := slices.IndexFunc(site.locations, func(requested location) bool {
			return strings.Contains(request.URL.Path+request.URL.Query().Get("prefix"), path.Base(requested.name)+"/")
		})
		body, err := io.ReadAll(request.Body)
		for index >= 0 && locationState(site.states[index].Load()) == locationSilent && request.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		if err != nil || index >= 0 && locationState(site.states[index].Load()) != locationUp {
			http.Error(response, "the location is down", http.StatusServiceUnavailable)
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		startTime := time.Now()
		forwarder.ServeHTTP(response, request)
		site.requestMutex.Lock()
		defer site.requestMutex.Unlock()
		site.requestDurations = append(site.requestDurations, time.Since(startTime))
	})
}

// describeServerLatency tells a slow S3 server from a slow ledger. A round waits for two writes and two listings.
func (site *site) describeServerLatency() string {
	site.requestMutex.Lock()
	defer site.requestMutex.Unlock()
	latest := slices.Sorted(slices.Values(site.requestDurations[max(0, len(site.requestDurations)-500):]))
	if len(latest) == 0 {
		return "no S3 request"
	}
	return fmt.Sprintf("a median of %v for the latest %d S3 requests", latest[len(latest)/2], len(latest))
}
