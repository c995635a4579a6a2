package operator

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/tools/provision"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

func (app *application) newDeploymentInitCommand() *cobra.Command {
	var directory, manifestPath, authorityKeyPath string
	var allowsTestKeys bool
	command := &cobra.Command{
		Use:   "init FILE --dir DIRECTORY",
		Short: "Turn a description of machines and zones into keys and configurations",
		Long: `Turn a TOML description of machines and zones into keys and configurations.

DIRECTORY/machines/HOST holds what to copy to each machine, and the rest of DIRECTORY the operator's users'
configurations. The smallest description with five replicas is:

  archive_locations = ["/mnt/pomona-archive", "s3://pomona-archive/production"]

  [[machines]]
  hosts = ["node{1..5}.example"]
  roles = ["ledger", "aggregator"]

Run the command again with more machines to extend the deployment. That keeps every key, certificate and
edited setting, and creates no second key for files that were moved away. A later --manifest than the
directory's must pass the checks of 'pomona manifest pin'.

Without --manifest, it also creates the hospitals and trustees, and DIRECTORY holds their private keys. That
suits only tests, so it needs --insecure-test-keys unless every host is a loopback address.`,
		Example: "  pomona init cluster.toml --dir cluster --manifest manifest.json --ca-key ca.key",
		Args:    common.RequireArguments("FILE"),
		RunE: func(_ *cobra.Command, arguments []string) error {
			data, err := config.ReadBoundedFile(arguments[0], provision.MaxDescriptionBytes)
			if err != nil {
				return err
			}
			description, err := provision.ParseDescription(data)
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			description.AllowsTestKeys = allowsTestKeys
			if manifestPath != "" {
				if description.Operator, err = readOperator(manifestPath, authorityKeyPath); err != nil {
					return err
				}
				// provision.Init reports a file that cannot be read.
				pinnedPath := filepath.Join(directory, provision.ManifestFileName)
				if existing, err := config.ReadManifest(pinnedPath); err == nil {
					if err := checkPin(pinnedPath, existing, description.Operator.GetManifest()); err != nil {
						return fmt.Errorf("--manifest: %w; or if the consortium already uses it, first run "+
							"'pomona manifest pin %s --manifest %s --in-force'", err, common.QuoteShellWord(manifestPath), common.QuoteShellWord(pinnedPath))
					}
				}
			}
			inventory, err := provision.Init(directory, description)
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			if allowsTestKeys {
				slog.Warn("the directory has every party's private keys, which unmask any client; use it only for tests", "dir", directory)
			}
			if locations := inventory.ArchiveLocations; len(locations) == 1 && (allowsTestKeys || len(description.ArchiveLocations) == 1) {
				slog.Warn("every round will depend on one archive location, which all ledger nodes must share; list two in archive_locations",
					"location", locations[0])
			}
			if err := warnOfZones(directory, inventory); err != nil {
				return err
			}
			return app.PrintResult(inventory, func(writer io.Writer) { printInventory(writer, directory, inventory) })
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "`DIRECTORY` for keys and configurations")
	command.Flags().StringVar(&manifestPath, "manifest", "", "the consortium's signed manifest `FILE`")
	common.AddAuthorityFlag(command, &authorityKeyPath)
	command.MarkFlagsRequiredTogether("manifest", "ca-key")
	command.Flags().BoolVar(&allowsTestKeys, "insecure-test-keys", false, "create every party's keys, for a test on several machines")
	command.MarkFlagsMutuallyExclusive("manifest", "insecure-test-keys")
	common.RequireFlags(command, "dir")
	return command
}

// readOperator returns a deployment that has only the operator's authority.
func readOperator(manifestPath, authorityKeyPath string) (*identity.Deployment, error) {
	manifest, err := config.ReadManifest(manifestPath)
	if err != nil {
		return nil, err
	}
	authority, err := common.ReadAuthority(manifest, authorityKeyPath)
	if err != nil {
		return nil, err
	}
	if hospital := authority.GetHospital(); hospital != "" {
		return nil, fmt.Errorf("--ca-key %s is the key of hospital %q, expected the operator's", authorityKeyPath, hospital)
	}
	return &identity.Deployment{
		ManifestStore: identity.NewManifestStore(manifest),
		Authorities:   map[string]*identity.Authority{"": authority},
	}, nil
}

// warnOfZones says which zone's loss would stop the deployment. Only a test deployment's inventory has the trustees.
func warnOfZones(directory string, inventory *provision.Inventory) error {
	if zone, found := inventory.FindZoneWithQuorum(); found {
		slog.Warn("losing one zone can stop the ledger; spread the ledger nodes over at least three zones", "zone", zone)
	}
	manifest, err := config.ReadManifest(filepath.Join(directory, provision.ManifestFileName))
	if err != nil {
		return err
	}
	committee, err := secagg.NewCommittee(manifest)
	if err != nil {
		return err
	}
	zonesByTrustee := map[string][]string{}
	for _, server := range inventory.ListServers(identity.RoleTrustee) {
		zonesByTrustee[server.Hospital] = append(zonesByTrustee[server.Hospital], server.Zone)
	}
	locations := common.ConvertAll(inventory.ArchiveLocations, func(name string) health.ArchiveLocation {
		return health.ArchiveLocation{Name: name, Zone: inventory.ArchiveZones[name]}
	})
	for _, warning := range slices.Concat(health.CheckTrusteeZones(zonesByTrustee, committee.GetQuorum()), health.CheckArchiveZones(locations)) {
		slog.Warn(warning)
	}
	return nil
}

func printInventory(writer io.Writer, directory string, inventory *provision.Inventory) {
	fmt.Fprintln(writer, "NAME\tADDRESS\tZONE\tSTART IT WITH")
	for _, server := range inventory.Servers {
		commands := fmt.Sprintf("pomona %s run", server.Role)
		if server.IsStandby {
			commands += fmt.Sprintf(", and once, as the operator: pomona node add %d=%s", server.NodeID, server.Address)
			if server.Zone != "" {
				commands += "@" + server.Zone
			}
		} else if server.NodeID != 0 {
			commands = "pomona ledger init (once), " + commands
		}
		fmt.Fprintf(writer, "%s\t%s\t%s\t%s\n", server.Name, server.Address, cmp.Or(server.Zone, "-"), commands)
	}
	fmt.Fprintf(writer, "\n%s, %s, %s of each, and %s.\n",
		common.FormatCount(inventory.ShardCount, "shard"), common.FormatCount(inventory.DecisionGroupCount, "decision group"),
		common.FormatCount(inventory.ReplicaCount, "replica"), common.FormatCount(inventory.TrusteeCount, "trustee"))
	fmt.Fprintf(writer, "Copy %s to each machine, and start each server with --config NAME.toml.\n",
		provision.GetMachineDirectory(directory, "HOST"))
	if slices.ContainsFunc(inventory.Servers, func(server provision.Server) bool { return server.IsStandby }) {
		fmt.Fprintln(writer, "For a node that replaces another, run 'pomona node replace' instead of 'pomona node add'.")
	}
	// The directory has no key if an earlier release created it, or if the operator has moved the key away.
	if keyPath := filepath.Join(directory, provision.ArchiveKeyFileName); !config.IsMissingFile(keyPath) {
		fmt.Fprintf(writer, "Keep a copy of %s outside the cluster: a restore needs it.\n", keyPath)
	}
	fmt.Fprintf(writer, "The operator's configuration is %s.\n", provision.GetConfigPath(directory, provision.AdminPrincipal.Name))
}
