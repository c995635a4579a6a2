package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/tools/dashboard"
)

func (app *application) newDashboardCommand() *cobra.Command {
	var port uint16
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve a web page of studies, allowance and cluster health",
		Long: `Serve a read-only web page on 127.0.0.1 until SIGINT or SIGTERM, and print its URL. The page shows what
the configuration's role may see. Anyone on this machine who has the full URL sees the same.`,
		Example: "  pomona dashboard\n  ssh -t -L 8400:127.0.0.1:8400 HOST pomona dashboard --port 8400",
		Args:    requireArguments(),
		RunE: app.runWithSession(func(ctx context.Context, session *session, _ []string) error {
			switch session.principal.Role {
			case identity.RoleOperator, identity.RoleAuditor, identity.RoleResearcher, identity.RoleHospital:
			default:
				return fmt.Errorf("certificate is for %s, expected role operator, auditor, researcher or hospital", session.principal)
			}
			server, err := dashboard.Listen(port, session.Ledger, session.principal)
			if err != nil {
				return fmt.Errorf("--port %d: %w", port, err)
			}
			// Starting a browser would put the token in a command line, which other users can read.
			if err := app.printResult(map[string]string{"url": server.GetURL()}, func(writer io.Writer) {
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
