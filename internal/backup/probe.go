package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// probeTimeout bounds the wait for a node of the lost ledger.
const probeTimeout = 3 * time.Second

// ProbeAddresses fails if a ledger node answers at one of addresses. It returns those whose handshake timed out.
func ProbeAddresses(ctx context.Context, configuration *config.Config, addresses []string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var probes errgroup.Group
	dialer, pausedAddresses := configuration.NewDialer(), make([]string, len(addresses))
	for position, address := range addresses {
		probes.Go(func() error {
			connection, err := dialer.DialTLS(ctx, address, transport.Peer{Role: identity.RoleLedger})
			if err == nil {
				_ = connection.Close()
				return fmt.Errorf("a ledger node is running at %s: stop every node before a restore", address)
			}
			if errors.Is(err, transport.ErrHandshake) && errors.Is(err, context.DeadlineExceeded) {
				pausedAddresses[position] = address
			}
			return nil
		})
	}
	err := probes.Wait()
	return slices.DeleteFunc(pausedAddresses, func(address string) bool { return address == "" }), err
}

// checkNodesStopped fails if a ledger node answers at an address of configuration, or at that of one of nodes.
func checkNodesStopped(ctx context.Context, configuration *config.Config, nodes []*pomonav1.LedgerNode) error {
	addresses := slices.Clone(configuration.LedgerAddresses)
	if configuration.Ledger != nil {
		for _, node := range configuration.Ledger.Nodes {
			addresses = append(addresses, node.Address)
		}
	}
	for _, node := range nodes {
		if node.State != placement.Removed {
			addresses = append(addresses, node.Address)
		}
	}
	slices.Sort(addresses)
	_, err := ProbeAddresses(ctx, configuration, slices.Compact(addresses))
	return err
}

// checkLedgerStopped refuses to end a ledger that still runs, unless the operator has asked for that. The fence makes it
// safe, but cannot be undone, so this check is against a restore of the wrong ledger. A location that cannot be fenced
// does not stop a running node, and then there is no such choice.
func checkLedgerStopped(ctx context.Context, view *epochView, configuration *config.Config, options Options) error {
	// A running ledger writes at least every second.
	const observationDuration, maxClockOffset = 2 * time.Second, time.Minute
	if len(options.LostLocations) == 0 && (options.FencesRunningLedger || view.isFenced[view.Epoch]) {
		return nil
	}
	const advice = "To try a restore beside it, pass --rehearsal. To end it for good, pass --fence-running-ledger, which needs every location"
	if err := checkNodesStopped(ctx, configuration, nil); err != nil {
		return fmt.Errorf("%w\n%s", err, advice)
	}
	firstTime, err := view.FindLatestWrite(ctx)
	if err != nil || time.Since(firstTime) > maxClockOffset {
		return err
	}
	if err := transport.Sleep(ctx, observationDuration); err != nil {
		return err
	}
	secondTime, err := view.FindLatestWrite(ctx)
	if err == nil && secondTime.After(firstTime) {
		return fmt.Errorf("the ledger is still writing to its archive: stop every node before a restore\n%s", advice)
	}
	return err
}
