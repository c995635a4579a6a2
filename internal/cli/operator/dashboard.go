package operator

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/tools/dashboard"
)

func (app *application) newDashboardCommand() *cobra.Command {
	var port uint16
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve a web page of studies, projects, allowance and cluster health",
		Long: `Serve a read-only web page on 127.0.0.1 until SIGINT or SIGTERM, and print its URL. The page shows what
the configuration's role may see. Anyone on this machine who has the full URL sees the same.`,
		Example: "  pomona dashboard\n  ssh -t -L 8400:127.0.0.1:8400 HOST pomona dashboard --port 8400",
		Args:    common.RequireArguments(),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, _ []string) error {
			switch session.Principal.Role {
			case identity.RoleOperator, identity.RoleAuditor, identity.RoleResearcher, identity.RoleHospital:
			default:
				return fmt.Errorf("certificate is for %s, expected role operator, auditor, researcher or hospital", session.Principal)
			}
			follower := &addressFollower{app: app, principal: session.Principal, addresses: session.LedgerAddresses}
			defer follower.closeSession()
			server, err := dashboard.Listen(port, session.Ledger, session.Principal, follower.reconnectLedger)
			if err != nil {
				return fmt.Errorf("--port %d: %w", port, err)
			}
			// Starting a browser would put the token in a command line, which other users can read.
			if err := app.PrintResult(map[string]string{"url": server.GetURL()}, func(writer io.Writer) {
				fmt.Fprintf(writer, "Open %s\nPress Ctrl-C to stop.\n", server.GetURL())
			}); err != nil {
				return err
			}
			return server.Serve(ctx)
		}),
	}
	command.Flags().Uint16Var(&port, "port", 0, "loopback `PORT` to listen on (default: a free one)")
	return command
}

// addressFollower follows the configuration's ledger addresses, which "pomona dev up" rewrites at every start.
type addressFollower struct {
	app       *application
	principal identity.Principal

	mutex     sync.Mutex // guards the fields below
	addresses []string
	// session is nil until the addresses have changed.
	session *common.Session
}

// reconnectLedger is a dashboard.Reconnect. It ignores a configuration that is being rewritten, and one for another
// principal, whose view the URL's holders were never given.
func (follower *addressFollower) reconnectLedger(ctx context.Context) pomonav1connect.LedgerServiceClient {
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	if loaded, err := follower.app.LoadConfig(); err != nil || slices.Equal(loaded.LedgerAddresses, follower.addresses) {
		return nil
	}
	opened, err := follower.app.OpenSession(ctx)
	if err != nil {
		return nil
	}
	if opened.Principal != follower.principal {
		opened.Close()
		return nil
	}
	if follower.session != nil {
		follower.session.Close()
	}
	follower.session, follower.addresses = opened, opened.LedgerAddresses
	return opened.Ledger
}

func (follower *addressFollower) closeSession() {
	follower.mutex.Lock()
	defer follower.mutex.Unlock()
	if follower.session != nil {
		follower.session.Close()
	}
}
