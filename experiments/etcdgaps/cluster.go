package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/loopback"
	"github.com/pomona-consortium/pomona/internal/verify/bench/fault/proxy"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

const (
	memberCount    = 5
	clientEndpoint = "client"
	startTimeout   = time.Minute
)

// member advertises the address of a front, which passes each peer's connection through the proxy. etcd itself uses no proxy
// for a loopback address.
type member struct {
	name, clientAddress, peerAddress string
	front                            net.Listener
}

type cluster struct {
	proxy   *proxy.Proxy
	zones   map[string]string
	members []member
	client  http.Client
	// cleanups run in reverse order.
	cleanups []func()
}

func (cluster *cluster) close() {
	for _, cleanup := range slices.Backward(cluster.cleanups) {
		cleanup()
	}
}

// startCluster returns a cluster that the caller must close, even with an error.
func startCluster(etcdPath string, sites *workload.Sites) (*cluster, error) {
	started := &cluster{proxy: proxy.New(), zones: map[string]string{clientEndpoint: "0"}}
	directory, err := os.MkdirTemp("", "etcdgaps-")
	if err != nil {
		return started, err
	}
	started.cleanups = []func(){func() { _ = os.RemoveAll(directory) }, started.proxy.Close}
	started.client = http.Client{Timeout: history.TransactionRetryTime, Transport: &http.Transport{
		MaxIdleConnsPerHost: 100,
		DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			return started.dialProxy(clientEndpoint, address)
		},
	}}
	var initialMembers []string
	for index := range memberCount {
		added, err := started.addMember(fmt.Sprint("member-", index))
		if err != nil {
			return started, err
		}
		started.zones[added.name] = fmt.Sprint(index % sites.Count)
		initialMembers = append(initialMembers, fmt.Sprintf("%s=http://%s", added.name, added.front.Addr()))
	}
	started.proxy.SetZones(proxy.Zones{ZonesByEndpoint: started.zones, OneWayDelay: sites.GetOneWayDelay()})
	for _, member := range started.members {
		go started.serveFront(member)
		command := exec.Command(etcdPath, "--name", member.name, "--data-dir", filepath.Join(directory, member.name), "--pre-vote",
			"--listen-client-urls", "http://"+member.clientAddress, "--advertise-client-urls", "http://"+member.clientAddress,
			"--listen-peer-urls", "http://"+member.peerAddress, "--initial-advertise-peer-urls", "http://"+member.front.Addr().String(),
			"--initial-cluster", strings.Join(initialMembers, ","))
		if err := command.Start(); err != nil {
			return started, err
		}
		started.cleanups = append(started.cleanups, func() { _, _ = command.Process.Kill(), command.Wait() })
	}
	return started, started.moveLeaderToFirstMember()
}

func (cluster *cluster) addMember(name string) (added member, err error) {
	added.name = name
	for _, address := range []*string{&added.clientAddress, &added.peerAddress} {
		var release func()
		if *address, release, err = loopback.ReserveAddress(); err != nil {
			return added, err
		}
		cluster.cleanups = append(cluster.cleanups, release)
		if err := cluster.proxy.AddDestination(name, *address); err != nil {
			return added, err
		}
	}
	if added.front, err = net.Listen("tcp", "127.0.0.1:0"); err == nil {
		cluster.members, cluster.cleanups = append(cluster.members, added), append(cluster.cleanups, func() { _ = added.front.Close() })
	}
	return added, err
}

func (cluster *cluster) serveFront(destination member) {
	for conn, err := destination.front.Accept(); err == nil; conn, err = destination.front.Accept() {
		go cluster.forwardConnection(conn, destination)
	}
}

// forwardConnection takes the source from the header in which a Raft request names its sender's addresses. Any other request,
// such as a probe, counts as local.
func (cluster *cluster) forwardConnection(conn net.Conn, destination member) {
	defer conn.Close()
	var received bytes.Buffer
	request, err := http.ReadRequest(bufio.NewReader(io.TeeReader(conn, &received)))
	if err != nil {
		return
	}
	source := destination.name
	for _, member := range cluster.members {
		if request.Header.Get("X-PeerURLs") == "http://"+member.front.Addr().String() {
			source = member.name
		}
	}
	forwarded, err := cluster.dialProxy(source, destination.peerAddress)
	if err != nil {
		return
	}
	var directions sync.WaitGroup
	directions.Go(func() {
		_, _ = io.Copy(forwarded, io.MultiReader(&received, conn))
		_ = forwarded.Close()
	})
	_, _ = io.Copy(conn, forwarded)
	_ = conn.Close()
	directions.Wait()
}

func (cluster *cluster) dialProxy(source, address string) (net.Conn, error) {
	proxyURL, err := cluster.proxy.AddSource(source)
	if err != nil {
		return nil, err
	}
	conn, err := net.Dial("tcp", proxyURL.Host)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", address)
	// A member sends nothing before its first request, so the reader takes only the response.
	if status, err := bufio.NewReader(conn).ReadString('\n'); err != nil || !strings.Contains(status, " 200 ") {
		return nil, errors.Join(fmt.Errorf("CONNECT status is %q, expected 200", status), err, conn.Close())
	}
	return conn, nil
}

// callMember calls a method of etcd's JSON gateway, and decodes its response into result unless that is nil.
func (cluster *cluster) callMember(index int, method, body string, result any) error {
	response, err := cluster.client.Post("http://"+cluster.members[index].clientAddress+"/v3/"+method, "application/json", strings.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return errors.Join(fmt.Errorf("%s returned %s", method, text), err)
	} else if result == nil {
		return nil
	}
	return json.Unmarshal(text, result)
}

func (cluster *cluster) moveLeaderToFirstMember() error {
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	policy := transport.RetryPolicy{MaxDelay: 100 * time.Millisecond, IsRetryable: func(error) bool { return true }}
	return transport.Retry(ctx, policy, func(context.Context) error {
		var status struct {
			Header struct {
				MemberID uint64 `json:"member_id,string"`
			}
			Leader uint64 `json:",string"`
		}
		if err := cluster.callMember(0, "maintenance/status", "{}", &status); err != nil || status.Leader == status.Header.MemberID {
			return err
		}
		for index := 1; index < memberCount; index++ {
			// Only the leader accepts the call, and the next try shows whether it did.
			_ = cluster.callMember(index, "maintenance/transfer-leadership", `{"targetID": "`+strconv.FormatUint(status.Header.MemberID, 10)+`"}`, nil)
		}
		return fmt.Errorf("the leader is %x, expected %x", status.Leader, status.Header.MemberID)
	})
}
