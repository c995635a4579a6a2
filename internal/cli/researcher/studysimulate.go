package researcher

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"strconv"

	"github.com/spf13/cobra"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/studyplan"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/agent/daemon"
)

type simulateOptions struct {
	studyplan.SimulationSettings
	socketPath, outputPath, task string
}

type simulationResult struct {
	Name    string          `json:"name"`
	Seed    uint64          `json:"seed"`
	Epsilon float64         `json:"epsilon"`
	Delta   float64         `json:"delta"`
	Rows    []simulationRow `json:"rows"`
}

// simulationRow has no attribute and no group for all patients.
type simulationRow struct {
	Version   uint64  `json:"version"`
	Attribute string  `json:"attribute"`
	Group     string  `json:"group"`
	Figure    string  `json:"figure"`
	Exact     float64 `json:"exact"`
	// estimateResult is what the real round might release. It is nil if the study has no such round.
	*estimateResult
}

func (app *application) newStudySimulateCommand() *cobra.Command {
	var options simulateOptions
	command := &cobra.Command{
		Use:   "simulate FILE",
		Short: "Run a study file on public or synthetic data, without a cluster and without a charge",
		Long: `Take the place of a hospital's agent for one training program, which finds it through POMONA_AGENT_SOCKET. The
program's patients stand for a cohort of --cohort-size. The rounds have the study's clipping, sampling, noise and
optimizer, and the last version is evaluated. In Python, pomona.torch.simulate runs this command.

The results are not private. Give the program only data that needs no protection.`,
		Example: "  pomona study simulate heart.toml --cohort-size 50000 --task binary --socket simulation.sock",
		Args:    common.RequireArguments("FILE"),
		RunE: func(command *cobra.Command, arguments []string) error {
			if !command.Flags().Changed("seed") {
				// A JSON number holds 53 bits.
				options.Seed = rand.Uint64N(1 << 53)
			}
			return app.simulateStudy(command.Context(), arguments[0], options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.socketPath, "socket", "", "`PATH` of the socket to create for the program")
	flags.IntVar(&options.CohortSize, "cohort-size", 0, "`COUNT` of patients in a training round of the real study")
	flags.IntVar(&options.EvaluationCohortSize, "evaluation-cohort-size", 0,
		"`COUNT` of patients in an evaluation round (default: in the proportion of the program's patients)")
	flags.IntVar(&options.HospitalCount, "hospitals", 0, "`COUNT` of hospitals that share the clients (default: client_count)")
	flags.StringVar(&options.task, "task", "", "`TASK` of the last evaluation, which a file without [evaluation] needs: binary, multiclass or regression")
	flags.Uint64Var(&options.Seed, "seed", 0, "`NUMBER` that determines the noise and the sampling (default: random)")
	flags.StringVarP(&options.outputPath, "output", "o", "", "`FILE` for the last version, in the safetensors format")
	common.RequireFlags(command, "socket", "cohort-size")
	return command
}

func (options *simulateOptions) checkFlags(spec *studyspec.Spec) error {
	maxCohortSize, clientCount := int(spec.GetMaxCohortSize()), int(spec.GetClientCount())
	options.Task, options.HospitalCount = evaluation.ParseTask(options.task), cmp.Or(options.HospitalCount, clientCount)
	switch {
	case options.CohortSize < 1 || options.CohortSize > maxCohortSize:
		return common.NewUsageError("--cohort-size is %d, expected 1 to max_cohort_size %d", options.CohortSize, maxCohortSize)
	case options.EvaluationCohortSize < 0 || options.EvaluationCohortSize > maxCohortSize:
		return common.NewUsageError("--evaluation-cohort-size is %d, expected 1 to max_cohort_size %d", options.EvaluationCohortSize, maxCohortSize)
	case options.HospitalCount < studyspec.MinClientCount || options.HospitalCount > clientCount:
		return common.NewUsageError("--hospitals is %d, expected %d to client_count %d", options.HospitalCount, studyspec.MinClientCount, clientCount)
	case spec.Evaluation == nil && options.Task == pomonav1.EvaluationTask_EVALUATION_TASK_UNSPECIFIED:
		return common.NewUsageError("--task is %q, expected binary, multiclass or regression, because the file has no [evaluation]", options.task)
	case spec.Evaluation != nil && options.task != "" && options.Task != spec.Evaluation.GetTask():
		return common.NewUsageError("--task is %q, expected the file's evaluation.task %s", options.task, evaluation.FormatTask(spec.Evaluation.GetTask()))
	}
	return nil
}

func (app *application) simulateStudy(ctx context.Context, path string, options simulateOptions) error {
	file, spec, err := app.readStudyFile(ctx, path)
	if err != nil {
		return err
	}
	if len(spec.GetStatistics()) > 0 {
		return fmt.Errorf("%s has no model to train: 'pomona study plan' gives the intervals of its statistics", path)
	}
	if err := options.checkFlags(spec); err != nil {
		return err
	}
	options.Tuning, options.AllowNoisyRounds = file.Tuning, file.AllowNoisyRounds
	simulation, err := studyplan.NewSimulation(spec, file.InitialModel, options.SimulationSettings)
	if err != nil {
		return err
	}
	result := simulationResult{Name: spec.GetName(), Seed: options.Seed, Delta: common.DefaultStudyDelta}
	if result.Epsilon, _, err = studyplan.ListRounds(spec).ComputeEpsilon(result.Delta); err != nil {
		return err
	}
	saveWeights := func([]byte) error { return nil }
	if options.outputPath != "" {
		output, err := common.CreateOutputFile("--output", options.outputPath)
		if err != nil {
			return err
		}
		defer output.Discard()
		saveWeights = func(weights []byte) error {
			if _, err := output.Write(weights); err != nil {
				return err
			}
			return output.Commit()
		}
	}
	if err := app.serveProgram(ctx, options.socketPath, simulation); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	if err := saveWeights(simulation.GetModel().EncodeSafetensors()); err != nil {
		return err
	}
	for _, evaluated := range simulation.ListEvaluations() {
		result.addRows(evaluated)
	}
	return app.PrintResult(result, result.printText)
}

// serveProgram writes one line to stderr once a program can connect. pomona.torch.simulate waits for its first words.
func (app *application) serveProgram(ctx context.Context, socketPath string, simulation *studyplan.Simulation) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "unix", socketPath)
	if err != nil {
		return fmt.Errorf("--socket: %w", err)
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	fmt.Fprintf(app.Stderr, "Waiting for a program with POMONA_AGENT_SOCKET=%s\n", common.QuoteShellWord(socketPath))
	conn, err := listener.Accept()
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	return daemon.ServeSimulation(conn, simulation)
}

func (result *simulationResult) addRows(evaluated studyplan.SimulatedEvaluation) {
	for index, group := range evaluated.Exact.GetGroups() {
		var released figureResults
		if evaluated.Released != nil {
			released = newFigureResults(evaluated.Released.GetGroups()[index].GetFigures())
		}
		for _, figure := range evaluation.ListFigures(group.GetFigures()) {
			row := simulationRow{
				Version: evaluated.Version, Attribute: group.GetAttribute(), Group: group.GetValue(), Figure: figure.Name, Exact: figure.Value,
			}
			if estimate, found := released[figure.Name]; found {
				row.estimateResult = &estimate
			}
			result.Rows = append(result.Rows, row)
		}
	}
}

func (result simulationResult) printText(writer io.Writer) {
	fmt.Fprintf(writer, "Simulated study %s with seed %d. The real one has a study epsilon of at most %s at delta %v.\n",
		result.Name, result.Seed, common.FormatUpperBound(result.Epsilon), result.Delta)
	fmt.Fprintln(writer, "\nVERSION\tPATIENTS\tFIGURE\tEXACT\tAS RELEASED")
	for _, row := range result.Rows {
		patients, released := "all", "not evaluated"
		if row.Attribute != "" {
			patients = row.Attribute + " = " + row.Group
		}
		if row.estimateResult != nil {
			released = row.formatInterval()
		}
		fmt.Fprintf(writer, "%d\t%s\t%s\t%s\t%s\n", row.Version, patients, row.Figure, formatExact(row.Exact), released)
	}
}

// formatExact omits the digits that have the rounding error of the encoding.
func formatExact(value float64) string {
	if math.Abs(value) >= 1000 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(math.Round(value*1e4)/1e4, 'g', 4, 64)
}
