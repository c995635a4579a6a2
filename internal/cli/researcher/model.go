package researcher

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

func (app *application) newModelCommand() *cobra.Command {
	return common.NewGroupCommand("model", "List, download and keep a study's model versions",
		app.newModelListCommand(), app.newModelDownloadCommand(),
		app.newModelPinCommand("pin", "Keep a version, whatever the study's retained_version_count", true),
		app.newModelPinCommand("unpin", "Return a version to the study's retention rule, which may delete it at once", false))
}

type modelResult struct {
	Version    uint64            `json:"version"`
	SHA256     string            `json:"sha256"`
	SizeBytes  uint64            `json:"size_bytes"`
	IsPinned   bool              `json:"pinned"`
	Path       string            `json:"path,omitempty"`
	Evaluation *evaluationResult `json:"evaluation,omitempty"`
}

func newModelResult(model *pomonav1.ModelVersion) modelResult {
	return modelResult{
		Version:    model.GetVersion(),
		SHA256:     hex.EncodeToString(model.GetSha256()),
		SizeBytes:  model.GetSizeBytes(),
		IsPinned:   model.GetPinned(),
		Evaluation: newEvaluationResult(model.GetEvaluation()),
	}
}

func (app *application) newModelListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list STUDY",
		Short:   "List the retained versions; version 0 is the initial weights",
		Example: "  pomona model list heart",
		Args:    common.RequireArguments("STUDY"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			response, err := session.ListModels(ctx, &pomonav1.ListModelsRequest{Study: arguments[0]})
			if err != nil {
				return err
			}
			models := common.ConvertAll(response.GetModels(), newModelResult)
			return app.PrintResult(map[string]any{"models": models}, func(writer io.Writer) {
				fmt.Fprintln(writer, "VERSION\tBYTES\tPINNED\tSHA-256")
				note := ""
				for _, model := range models {
					fmt.Fprintf(writer, "%d\t%d\t%t\t%s", model.Version, model.SizeBytes, model.IsPinned, model.SHA256)
					if model.Evaluation != nil {
						fmt.Fprint(writer, "\t", model.Evaluation.formatMetrics())
						note = "\n" + model.Evaluation.formatNote() + "\n"
					}
					fmt.Fprintln(writer)
				}
				fmt.Fprint(writer, note)
			})
		}),
	}
}

func (app *application) newModelDownloadCommand() *cobra.Command {
	var version uint64
	var path string
	command := &cobra.Command{
		Use:   "download STUDY",
		Short: "Save a version as a safetensors file",
		Long:  "Save a version as a safetensors file. The file appears only once it is complete and has the ledger's SHA-256.",
		Example: `  pomona model download heart
  pomona model download heart --version 12 --output heart.safetensors`,
		Args: common.RequireArguments("STUDY"),
	}
	command.RunE = app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
		var selected *uint64
		if command.Flags().Changed("version") {
			selected = &version
		}
		result, err := saveModel(ctx, session, arguments[0], selected, path)
		if err != nil {
			return err
		}
		return app.PrintResult(result, func(writer io.Writer) {
			fmt.Fprintf(writer, "Saved version %d to %s (%d bytes, SHA-256 %s).\n",
				result.Version, result.Path, result.SizeBytes, result.SHA256)
			if result.Evaluation != nil {
				fmt.Fprintf(writer, "Its evaluation gave %s.\n%s\n", result.Evaluation.formatMetrics(), result.Evaluation.formatNote())
			}
		})
	})
	command.Flags().Uint64Var(&version, "version", 0, "`VERSION` to download (default: the latest)")
	command.Flags().StringVarP(&path, "output", "o", "", "`FILE` to write (default STUDY-VERSION.safetensors)")
	return command
}

// saveModel selects the latest version if version is nil, and a name for the file if path is empty.
func saveModel(ctx context.Context, session *common.Session, study string, version *uint64, path string) (result modelResult, err error) {
	var output *config.PendingFile
	discardOutput := func() {
		if output != nil {
			output.Discard()
		}
	}
	defer discardOutput()
	if _, err := session.CopyModel(ctx, study, version, func(metadata *pomonav1.ModelVersion) (_ io.Writer, err error) {
		discardOutput()
		result = newModelResult(metadata)
		result.Path = cmp.Or(path, fmt.Sprintf("%s-%d.safetensors", study, result.Version))
		output, err = common.CreateOutputFile("--output", result.Path)
		return output, err
	}); err != nil {
		return result, err
	}
	return result, output.Commit()
}

func (app *application) newModelPinCommand(name, summary string, isPinned bool) *cobra.Command {
	return &cobra.Command{
		Use:     name + " STUDY VERSION",
		Short:   summary,
		Example: "  pomona model " + name + " heart 12",
		Args:    common.RequireArguments("STUDY", "VERSION"),
		RunE: app.RunWithSession(func(ctx context.Context, session *common.Session, arguments []string) error {
			version, err := common.ParseVersionArgument(arguments[1])
			if err != nil {
				return err
			}
			if _, err := session.PinModel(
				ctx, &pomonav1.PinModelRequest{Study: arguments[0], Version: version, Pinned: isPinned},
			); err != nil {
				return err
			}
			return app.PrintResult(map[string]any{"study": arguments[0], "version": version, "pinned": isPinned}, func(writer io.Writer) {
				fmt.Fprintf(writer, "Version %d of %s is %sned.\n", version, arguments[0], name)
			})
		}),
	}
}
