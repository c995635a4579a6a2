// Command roleoverload starts a local cluster, overloads one process of each server role, and prints that
// process's descriptors, memory and log lines. Its argument is the pomona executable. It needs Linux.
package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"net"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	descriptorLimit = "1024"
	memoryLimit     = "1GiB"
	// Each caller sends all but the last byte of a request, holds it for holdDuration, disconnects, and repeats.
	callerCount      = 3000
	requestBytes     = 2 << 20
	holdDuration     = 8 * time.Second
	overloadDuration = 15 * time.Second
	recoveryDuration = 10 * time.Second
)

// target is a process, a procedure of it, and two principals that may call that.
type target struct {
	process                      *localcluster.Process
	procedure, caller, bystander string
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: roleoverload POMONA_EXECUTABLE")
	}
	directory := testutil.Must(os.MkdirTemp("", "roleoverload-"))
	defer func() { _ = os.RemoveAll(directory) }()
	cluster := testutil.Must(localcluster.Open(localcluster.Options{
		Directory: directory, BinaryPath: os.Args[1],
		Topology: localcluster.Topology{LedgerNodeCount: 1, AggregatorCount: 1, HospitalCount: 4, RelaysPerHospital: 1},
		ConfigureProcess: func(*localcluster.Process) localcluster.ProcessOptions {
			return localcluster.ProcessOptions{
				Wrapper:     []string{"prlimit", "--nofile=" + descriptorLimit},
				Environment: []string{"GOMEMLIMIT=" + memoryLimit, "GOMAXPROCS=2"},
			}
		},
	}))
	defer cluster.Close()
	if err := cluster.Start(context.Background()); err != nil {
		log.Panic(err)
	}
	fmt.Println("| Process | Descriptors | MiB before, at peak, after | Log lines | Bystander's calls served |")
	const client, otherClient = "client/hospital-0/a", "client/hospital-1/a"
	for _, overloaded := range []target{
		{cluster.Aggregators[0], pomonav1connect.AggregatorServiceJoinProcedure, client, otherClient},
		{cluster.Trustees[0], pomonav1connect.TrusteeServicePrepareRoundProcedure, "aggregator/a", "aggregator/b"},
		{cluster.Relays[0], pomonav1connect.RelayServiceProbeRelayProcedure, client, "client/hospital-0/b"},
		{cluster.LedgerNodes[0], pomonav1connect.LedgerServiceResolvePatientsProcedure, client, otherClient},
	} {
		overloaded.measureOverload(cluster.Deployment)
	}
}

func newDialer(deployment *identity.Deployment, principalText string) *transport.Dialer {
	principal := testutil.Must(identity.ParsePrincipal(principalText))
	return transport.NewDialer(testutil.Must(deployment.IssueIdentity(principal)), nil)
}

func (target target) measureOverload(deployment *identity.Deployment) {
	pid, _ := target.process.GetPID()
	process := testutil.Must(procfs.NewProc(pid))
	getResidentMiB := func() int { return testutil.Must(process.Stat()).ResidentMemory() >> 20 }
	countLogLines := func() int { return bytes.Count(testutil.Must(os.ReadFile(target.process.LogPath)), []byte("\n")) }
	initialMiB, initialLineCount := getResidentMiB(), countLogLines()

	ctx, cancel := context.WithTimeout(context.Background(), overloadDuration)
	defer cancel()
	request := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: server\r\nContent-Type: application/proto\r\n"+
		"Content-Length: %d\r\n\r\n%s", target.procedure, requestBytes, make([]byte, requestBytes-1))
	dialer := newDialer(deployment, target.caller)
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for ctx.Err() == nil {
				target.holdRequest(ctx, dialer, request)
			}
		})
	}
	var callCount, servedCount, peakMiB, peakDescriptorCount int
	callers.Go(func() {
		bystander := newDialer(deployment, target.bystander)
		for ; transport.Sleep(ctx, 100*time.Millisecond) == nil; callCount++ {
			if !apierror.IsRetryable(target.callOnNewConnection(bystander)) {
				servedCount++
			}
		}
	})
	for transport.Sleep(ctx, 50*time.Millisecond) == nil {
		peakMiB = max(peakMiB, getResidentMiB())
		peakDescriptorCount = max(peakDescriptorCount, testutil.Must(process.FileDescriptorsLen()))
	}
	callers.Wait()
	time.Sleep(recoveryDuration)
	fmt.Printf("| %s | %d | %d, %d, %d | %d | %d of %d |\n", target.process.Principal.Role, peakDescriptorCount,
		initialMiB, peakMiB, getResidentMiB(), countLogLines()-initialLineCount, servedCount, callCount)
}

// holdRequest also aborts one handshake, as a caller does that times out in the backlog.
func (target target) holdRequest(ctx context.Context, dialer *transport.Dialer, request []byte) {
	ctx, cancel := context.WithTimeout(ctx, holdDuration)
	defer cancel()
	if aborted, err := new(net.Dialer).DialContext(ctx, "tcp", target.process.Address); err == nil {
		_ = aborted.Close()
	}
	conn, err := dialer.DialBulk(ctx, target.process.Address, transport.Peer{Role: target.process.Principal.Role})
	if err == nil {
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		_, _ = conn.Write(request)
	}
	<-ctx.Done()
}

func (target target) callOnNewConnection(dialer *transport.Dialer) error {
	client := dialer.NewControlClient(transport.Peer{Role: target.process.Principal.Role})
	defer client.CloseIdleConnections()
	response, err := client.Post(transport.FormatURL(target.process.Address)+target.procedure, "application/proto", nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return transport.ReadError(response)
}
