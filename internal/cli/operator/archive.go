package operator

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/ops/health"
)

func (app *application) newArchiveCommand() *cobra.Command {
	return common.NewGroupCommand("archive", "Change the archive's locations and its unarchived share",
		app.newArchiveAddCommand(), app.newArchiveRemoveCommand(), app.newArchiveSetShareCommand())
}

func (app *application) newArchiveAddCommand() *cobra.Command {
	return app.completeArchiveCommand(&cobra.Command{
		Use:   "add LOCATION",
		Short: "Add a directory that all ledger nodes share, or s3://BUCKET/PREFIX",
		Long: `Add a directory that all ledger nodes share, or s3://BUCKET/PREFIX.

Every present location must work. The ledger then copies the archive to the new one, and 'pomona status'
shows its lag until it has everything.`,
		Example: "  pomona archive add s3://pomona-archive/production",
		Args:    common.RequireArguments("LOCATION"),
	}, func(_ *pomonav1.ArchiveSettings, arguments []string) (*pomonav1.UpdateArchiveRequest, error) {
		location, err := parseArchiveLocation(arguments[0])
		return &pomonav1.UpdateArchiveRequest{AddedLocation: location}, err
	})
}

func (app *application) newArchiveRemoveCommand() *cobra.Command {
	var isLost bool
	var replacement string
	command := app.completeArchiveCommand(&cobra.Command{
		Use:   "remove LOCATION...",
		Short: "Stop using locations, after copying what only they have",
		Long: `Stop using locations, after copying what only they have to the others. Their objects are not deleted.

The ledger finishes the removal even if this command is interrupted. Repeat the command to wait for it.

Pass --lost only for locations that no ledger node can ever write again, and name all of them at once. The
ledger then takes new snapshots, and 'pomona status' calls the archive incomplete until it has them.`,
		Example: "  pomona archive remove /mnt/old\n  pomona archive remove /mnt/archive --lost --replacement /mnt/new",
		Args: func(command *cobra.Command, arguments []string) error {
			return common.RequireArguments("LOCATION")(command, arguments[:min(1, len(arguments))])
		},
	}, func(settings *pomonav1.ArchiveSettings, arguments []string) (*pomonav1.UpdateArchiveRequest, error) {
		names := make([]string, len(arguments))
		var err error
		for index, argument := range arguments {
			if names[index], err = findRemovedName(settings, argument); err != nil {
				return nil, err
			}
		}
		request := &pomonav1.UpdateArchiveRequest{RemovedLocation: names[0], FurtherRemovedLocations: names[1:], IsLost: isLost}
		isKept := func(listed *pomonav1.ArchiveLocation) bool {
			return listed.Removal == nil && !slices.Contains(names, listed.Name)
		}
		if replacement != "" {
			request.AddedLocation, err = parseArchiveLocation(replacement)
		} else if !slices.ContainsFunc(settings.Locations, isKept) {
			err = common.NewUsageError("%s is the only location that would remain: name its successor with --replacement", arguments[len(arguments)-1])
		}
		return request, err
	})
	command.Flags().BoolVar(&isLost, "lost", false, "the locations are destroyed, so copy nothing from them")
	command.Flags().StringVar(&replacement, "replacement", "", "add this `LOCATION` in the same change")
	return command
}

func (app *application) newArchiveSetShareCommand() *cobra.Command {
	return app.completeArchiveCommand(&cobra.Command{
		Use:   "set-share SHARE",
		Short: "Set max_unarchived_share, which a restore charges to every patient",
		Long: `Set max_unarchived_share, from 0 to 0.01. The default is 0.001.

A shard answers small transactions before they are archived, as long as their costs sum to at most this
share of an allowance. A restore therefore charges it to every patient. At 0, every transaction waits for
the archive, and a restore charges only the holds that were open.`,
		Example: "  pomona archive set-share 0",
		Args:    common.RequireArguments("SHARE"),
	}, func(_ *pomonav1.ArchiveSettings, arguments []string) (*pomonav1.UpdateArchiveRequest, error) {
		share, err := strconv.ParseFloat(arguments[0], 64)
		if err != nil {
			return nil, common.NewUsageError("SHARE is %.40q, expected a number such as 0.001", arguments[0])
		}
		return &pomonav1.UpdateArchiveRequest{MaxUnarchivedShare: &share}, nil
	})
}

// findRemovedName returns the name of a present location, or else of a former one, whose removal a command repeats.
func findRemovedName(settings *pomonav1.ArchiveSettings, argument string) (string, error) {
	parsed, err := parseArchiveLocation(argument)
	if err != nil {
		return "", err
	}
	for _, locations := range [][]*pomonav1.ArchiveLocation{settings.Locations, settings.FormerLocations} {
		for _, name := range []string{argument, parsed} {
			if archive.FindLocation(&pomonav1.ArchiveSettings{Locations: locations}, name) != nil {
				return name, nil
			}
		}
	}
	return "", fmt.Errorf("the archive has no location %s, expected one that 'pomona status' lists", parsed)
}

// parseArchiveLocation returns the name under which the ledger lists a location.
func parseArchiveLocation(argument string) (string, error) {
	if err := config.ValidateArchiveLocations("LOCATION", []string{argument}); err != nil {
		return "", common.NewUsageError("%v", err)
	} else if strings.Contains(argument, "://") {
		return strings.TrimRight(argument, "/"), nil
	}
	return config.MakeAbsolute(argument)
}

// completeArchiveCommand makes command send the request that newRequest builds from the settings and its arguments.
func (app *application) completeArchiveCommand(
	command *cobra.Command, newRequest func(settings *pomonav1.ArchiveSettings, arguments []string) (*pomonav1.UpdateArchiveRequest, error),
) *cobra.Command {
	command.RunE = app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
		current, err := session.UpdateArchive(ctx, &pomonav1.UpdateArchiveRequest{})
		if err != nil {
			return err
		}
		request, err := newRequest(current.Settings, arguments)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, archive.UpdateTimeout)
		defer cancel()
		response, err := session.UpdateArchive(ctx, request)
		if err != nil {
			return err
		}
		result := struct {
			Locations          []string `json:"locations"`
			MaxUnarchivedShare float64  `json:"max_unarchived_share"`
		}{
			common.ConvertAll(response.Settings.Locations, (*pomonav1.ArchiveLocation).GetName),
			float64(response.Settings.MaxUnarchivedBillionths) / archive.BillionthsPerShare,
		}
		return app.PrintResult(result, func(writer io.Writer) {
			fmt.Fprintf(writer, "Locations:\t%s\nmax_unarchived_share:\t%v\n", strings.Join(result.Locations, " "), result.MaxUnarchivedShare)
		})
	})
	return command
}

func printArchive(writer io.Writer, status health.Archive) {
	if len(status.Locations) > 0 {
		fmt.Fprintln(writer, "\nARCHIVE LOCATION\tSTATE\tLAG")
	}
	for _, location := range status.Locations {
		state := "up"
		if location.IsRemoving {
			state = "removing"
		} else if location.Error != "" {
			state = "failed"
		}
		fmt.Fprintf(writer, "%s\t%s\t%.1fs\n", location.Name, state, float64(location.LagMs)/1000)
	}
}
