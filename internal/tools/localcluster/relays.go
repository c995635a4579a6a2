package localcluster

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/loopback"
	"github.com/pomona-consortium/pomona/internal/tools/provision"
)

// FormatRelayThreadLimit returns the environment entry that gives each of relayCount relays four
// times its share of the machine's CPUs. Dozens of Go runtimes that each schedule over all of them
// use a quarter more CPU time; see journal/relays.md.
func FormatRelayThreadLimit(relayCount int) string {
	cpuCount := runtime.GOMAXPROCS(0)
	return fmt.Sprintf("GOMAXPROCS=%d", min(cpuCount, max(2, 4*cpuCount/relayCount)))
}

// StartRelays returns a cluster of only relays, one for each of hospitals, for a deployment whose
// ledger runs elsewhere. It does not wait until they listen. The caller must call Close.
func StartRelays(options Options, deployment *identity.Deployment, ledgerAddresses, hospitals []string) (*Cluster, error) {
	cluster := &Cluster{Directory: options.Directory, Deployment: deployment, options: options}
	err := errors.Join(os.MkdirAll(cluster.getPath(logDirectoryName), privateDirectoryMode),
		os.MkdirAll(cluster.getPath(provision.KeyDirectoryName), privateDirectoryMode))
	if err != nil {
		return nil, err
	}
	if cluster.lock, err = lockDirectory(cluster.Directory); err != nil {
		return nil, err
	}
	err = os.WriteFile(cluster.getPath(provision.ManifestFileName), deployment.GetManifest().EncodeJSON(), privateFileMode)
	for index := 0; err == nil && index < len(hospitals); index++ {
		err = cluster.startRelay(
			provision.Writer{Deployment: deployment, LedgerAddresses: ledgerAddresses, ListRelayAddresses: cluster.ListRelayAddresses},
			hospitals[index], len(hospitals),
		)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func (cluster *Cluster) startRelay(writer provision.Writer, hospital string, relayCount int) (err error) {
	name := "relay-" + hospital
	relay := cluster.newProcess(name, len(cluster.Relays), identity.Principal{Role: identity.RoleRelay, Hospital: hospital, Name: name})
	if relay.port, err = loopback.ReservePort(); err != nil {
		return err
	}
	relay.Address, cluster.Relays = relay.port.Address, append(cluster.Relays, relay)
	relay.options.Environment = []string{FormatRelayThreadLimit(relayCount)}
	if err := writer.WriteConfig(cluster.Directory, name, relay.Principal, cluster.newProcessConfig(relay), loopback.Host); err != nil {
		return err
	}
	return relay.Start()
}
