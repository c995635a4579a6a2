package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func (app *application) newModelCommand() *cobra.Command {
	return newGroupCommand("model", "List, download and keep a study's model versions",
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
		Args:    requireArguments("STUDY"),
		RunE: app.runWithSession(func(ctx context.Context, session *session, arguments []string) error {
			response, err := session.ListModels(ctx, &pomonav1.ListModelsRequest{Study: arguments[0]})
			if err != nil {
				return err
			}
			models := convertAll(response.GetModels(), newModelResult)
			return app.printResult(map[string]any{"models": models}, func(writer io.Writer) {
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
		Args: requireArguments("STUDY"),
	}
	command.RunE = app.runWithSession(func(ctx context.Context, session *session, arguments []string) error {
		request := &pomonav1.GetModelRequest{Study: arguments[0]}
		if command.Flags().Changed("version") {
			request.Version = &version
		}
		response, err := session.DownloadModel(ctx, request.Study, request.Version)
		if err != nil {
			return err
		}
		result := newModelResult(response.GetModel())
		result.Path = cmp.Or(path, fmt.Sprintf("%s-%d.safetensors", request.Study, result.Version))
		if err := saveModel(response, result.Path); err != nil {
			return err
		}
		return app.printResult(result, func(writer io.Writer) {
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

func saveModel(response *pomonav1.GetModelResponse, path string) error {
	if hash, expected := sha256.Sum256(response.GetWeights()), response.GetModel().GetSha256(); !bytes.Equal(hash[:], expected) {
		return fmt.Errorf("downloaded version %d has SHA-256 %x, expected %x", response.GetModel().GetVersion(), hash, expected)
	}
	output, err := createOutputFile("--output", path)
	if err != nil {
		return err
	}
	defer output.Discard()
	if _, err := output.Write(response.GetWeights()); err != nil {
		return err
	}
	return output.Commit()
}

func (app *application) newModelPinCommand(name, summary string, isPinned bool) *cobra.Command {
	return &cobra.Command{
		Use:     name + " STUDY VERSION",
		Short:   summary,
		Example: "  pomona model " + name + " heart 12",
		Args:    requireArguments("STUDY", "VERSION"),
		RunE: app.runWithSession(func(ctx context.Context, session *session, arguments []string) error {
			version, err := parseVersionArgument(arguments[1])
			if err != nil {
				return err
			}
			if _, err := session.PinModel(
				ctx, &pomonav1.PinModelRequest{Study: arguments[0], Version: version, Pinned: isPinned},
			); err != nil {
				return err
			}
			return app.printResult(map[string]any{"study": arguments[0], "version": version, "pinned": isPinned}, func(writer io.Writer) {
				fmt.Fprintf(writer, "Version %d of %s is %sned.\n", version, arguments[0], name)
			})
		}),
	}
}

func parseVersionArgument(text string) (uint64, error) {
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newUsageError("argument VERSION is %q, expected a number that 'model list' shows", text)
	}
	return version, nil
}
