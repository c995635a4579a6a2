package operator

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/kernel"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

func (app *application) newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			result := struct {
				Version        string `json:"version"`
				GoVersion      string `json:"go_version"`
				Platform       string `json:"platform"`
				Kernels        string `json:"kernels"`
				ClusterVersion uint32 `json:"cluster_version"`
			}{
				common.GetVersion(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH,
				kernel.GetImplementationName(), clusterversion.Current,
			}
			return app.PrintResult(result, func(writer io.Writer) {
				fmt.Fprintln(writer, "pomona", result.Version, result.GoVersion, result.Platform, "kernels="+result.Kernels)
			})
		},
	}
}
