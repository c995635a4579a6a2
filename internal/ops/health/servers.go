package health

import (
	"slices"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// ServerState says whether an aggregator or a trustee process can take part in rounds.
type ServerState string

// The server states.
const (
	ServerUp     ServerState = "up"
	ServerFailed ServerState = "failed"
	// ServerUnchecked is an aggregator that holds a lease, but that runs a release without health
	// probes, or whose decision group's leader does.
	ServerUnchecked ServerState = "unchecked"
)

// Aggregator is an aggregator that holds a lease.
type Aggregator struct {
	Name    string      `json:"name"`
	Address string      `json:"address"`
	State   ServerState `json:"state"`
}

// TrusteeProcess is one process of a trustee. It has failed if any aggregator cannot use it.
type TrusteeProcess struct {
	Name    string      `json:"name"`
	Address string      `json:"address"`
	State   ServerState `json:"state"`
}

func (report *Report) addAggregators(status *pomonav1.GetStatusResponse) {
	isListed := map[string]bool{}
	addAggregator := func(probed *pomonav1.AggregatorStatus) {
		aggregator := Aggregator{Name: probed.GetName(), Address: probed.GetAddress(), State: ServerUp}
		switch {
		case probed.GetError() != "":
			aggregator.State = ServerFailed
			report.addRoundProblem("aggregator %s holds a lease but does not answer", aggregator.Name)
			report.addWarning("Aggregator %s at %s has failed: %q", aggregator.Name, aggregator.Address, probed.Error)
		case probed.GetHealth() == nil:
			aggregator.State = ServerUnchecked
			report.addWarning("Aggregator %s is not checked until it and the ledger are upgraded.", aggregator.Name)
		}
		report.addShedWork("Aggregator "+aggregator.Name, probed.GetHealth().GetShedWork())
		isListed[aggregator.Name] = true
		report.Aggregators = append(report.Aggregators, aggregator)
	}
	for _, probed := range status.GetAggregators() {
		addAggregator(probed)
	}
	for _, group := range status.GetGroups() {
		for _, name := range group.GetAggregators() {
			if !isListed[name] {
				addAggregator(&pomonav1.AggregatorStatus{Name: name})
			}
		}
	}
}

// addTrustees merges the aggregators' views of the trustees. Each aggregator needs its own quorum,
// because its studies stay with it for as long as it renews its leases.
func (report *Report) addTrustees(aggregators []*pomonav1.AggregatorStatus) {
	var namesWithoutQuorum []string
	var quorum uint32
	for _, aggregator := range aggregators {
		view := aggregator.GetHealth()
		for _, process := range view.GetTrusteeProcesses() {
			report.addTrusteeProcess(process)
		}
		if view.GetAvailableTrusteeCount() < view.GetTrusteeQuorum() {
			namesWithoutQuorum, quorum = append(namesWithoutQuorum, aggregator.GetName()), view.GetTrusteeQuorum()
		}
	}
	if len(namesWithoutQuorum) > 0 {
		report.addRoundProblem("fewer than the required %d trustees are available to %s (failed: %s)",
			quorum, strings.Join(namesWithoutQuorum, ", "), strings.Join(report.ListFailedTrustees(), ", "))
	}
}

func (report *Report) addTrusteeProcess(probed *pomonav1.TrusteeProcessHealth) {
	index := slices.IndexFunc(report.Trustees, func(process TrusteeProcess) bool {
		return process.Name == probed.GetTrustee() && process.Address == probed.GetAddress()
	})
	if index < 0 {
		index = len(report.Trustees)
		process := TrusteeProcess{Name: probed.GetTrustee(), Address: probed.GetAddress(), State: ServerUp}
		report.Trustees = append(report.Trustees, process)
	}
	if process := &report.Trustees[index]; probed.GetError() != "" && process.State == ServerUp {
		process.State = ServerFailed
		// Quoting keeps another party's control characters from the terminal.
		report.addWarning("Trustee %s at %s has failed: %q", process.Name, process.Address, probed.GetError())
	}
}

// ListFailedTrustees returns the sorted names of the trustees that have a failed process.
func (report *Report) ListFailedTrustees() (names []string) {
	for _, process := range report.Trustees {
		if process.State == ServerFailed {
			names = append(names, process.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
