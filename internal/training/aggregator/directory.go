package aggregator

import (
	"fmt"
	"net/http"
	"sync"

	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// trusteeDirectory gives the clients of any committee in the manifest's chain. A new attempt uses the
// current committee, and a committed round the one that signed it. It is safe for concurrent use.
type trusteeDirectory struct {
	dialer    *transport.Dialer
	manifests *identity.ManifestStore
	// configuredAddresses override the manifest's.
	configuredAddresses map[string][]string

	mutex sync.Mutex // guards the fields below
	// current is built from manifest.
	manifest *identity.Manifest
	current  *trusteeClients
	// httpClientsByName outlive a manifest, so that a change closes no connection to a trustee that stays.
	httpClientsByName map[string]*http.Client
}

func newTrusteeDirectory(
	dialer *transport.Dialer, manifests *identity.ManifestStore, configuredAddresses map[string][]string,
) (*trusteeDirectory, error) {
	directory := &trusteeDirectory{
		dialer:              dialer,
		manifests:           manifests,
		configuredAddresses: configuredAddresses,
		httpClientsByName:   map[string]*http.Client{},
	}
	_, err := directory.getCurrentClients()
	return directory, err
}

func (directory *trusteeDirectory) getCurrentClients() (*trusteeClients, error) {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	manifest := directory.manifests.GetManifest()
	if manifest == directory.manifest {
		return directory.current, nil
	}
	committee, err := secagg.NewCommittee(manifest)
	if err != nil {
		return nil, err
	}
	clients := &trusteeClients{committee: committee}
	for _, trustee := range manifest.Trustees {
		processes := directory.buildProcessesLocked(trustee)
		if len(processes) == 0 {
			return nil, fmt.Errorf("aggregator.trustee_addresses has no address for trustee %q", trustee.Name)
		}
		clients.processes = append(clients.processes, processes)
	}
	directory.manifest, directory.current = manifest, clients
	return clients, nil
}

func (directory *trusteeDirectory) buildProcessesLocked(trustee identity.Trustee) (processes []*trusteeProcess) {
	httpClient := directory.httpClientsByName[trustee.Name]
	if httpClient == nil {
		httpClient = directory.dialer.NewControlClient(transport.Peer{Role: identity.RoleTrustee, Name: trustee.Name})
		directory.httpClientsByName[trustee.Name] = httpClient
	}
	addresses := directory.configuredAddresses[trustee.Name]
	if len(addresses) == 0 {
		addresses = trustee.Addresses
	}
	for _, address := range addresses {
		url := transport.FormatURL(address)
		stub := pomonav1connect.NewTrusteeServiceClient(httpClient, url, transport.NewClientOptions())
		processes = append(processes, &trusteeProcess{TrusteeServiceClient: stub, address: address})
	}
	return processes
}

// findClients returns the committee that roundContext names, with those of its members that remain.
func (directory *trusteeDirectory) findClients(roundContext *secagg.Context) (*trusteeClients, error) {
	current, err := directory.getCurrentClients()
	if err != nil || current.committee.IsNamedBy(roundContext) {
		return current, err
	}
	committee, err := secagg.FindCommittee(directory.manifests.GetManifest(), roundContext)
	if err != nil {
		return nil, err
	}
	clients := &trusteeClients{committee: committee, processes: make([][]*trusteeProcess, committee.GetSize())}
	for index := range clients.processes {
		for currentIndex, processes := range current.processes {
			if current.committee.GetName(currentIndex) == committee.GetName(index) {
				clients.processes[index] = processes
			}
		}
	}
	return clients, nil
}

func (directory *trusteeDirectory) closeConnections() {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	for _, httpClient := range directory.httpClientsByName {
		httpClient.CloseIdleConnections()
	}
}
