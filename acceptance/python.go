package main

import (
	"context"
	_ "embed"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	pythonStudy = "python"
	// pythonMaxDropout makes h of docs/privacy-officer/privacy.md equal pythonHonestCount, for three clients and for four.
	pythonMaxDropout  = 0.4
	pythonHonestCount = 1
	// emptyAttemptPosition is the patient index that trainer.py records for an attempt without patients.
	emptyAttemptPosition = -1
)

//go:embed trainer.py
var trainerScript []byte

// findPython returns an error if interpreter cannot run trainer.py.
func findPython(ctx context.Context, interpreter string) error {
	if interpreter == "" {
		return errors.New("-python is empty")
	}
	if err := exec.CommandContext(ctx, interpreter, "-c", "import pomona.torch").Run(); err != nil {
		return fmt.Errorf("-python %s cannot import pomona.torch (%w); 'make python-environment' installs its dependencies",
			interpreter, err)
	}
	return nil
}

func formatDaemonClient(index int) string {
	return fmt.Sprintf("%s/agent-%d", formatHospitalName(index), index)
}

// listPythonPatients returns the hot patients, and cohort patients of whom most are at two hospitals.
func (run *run) listPythonPatients(index int) []uint32 {
	patients := slices.Clone(run.population.hot)
	for position, patient := range run.population.cohort {
		if position%hospitalCount == index || position/hospitalCount%hospitalCount == index {
			patients = append(patients, patient)
		}
	}
	return patients
}

func (run *run) approvePythonStudy(ctx context.Context, daemon *server) error {
	hash := run.approvals[pythonStudy].SpecHash
	return run.cluster.runCommand(ctx, "agent", "approve", pythonStudy, "--hash", hex.EncodeToString(hash[:]),
		"--config", run.cluster.getPath(daemon.name+".toml"))
}

// startPythonClients starts one program for each daemon. Together they use each interface of the package.
func (run *run) startPythonClients(ctx context.Context) error {
	cluster := run.cluster
	for index, daemon := range cluster.servers[roleAgent] {
		name := fmt.Sprintf("%s-%d", rolePython, index)
		var tokens strings.Builder
		for _, patient := range run.listPythonPatients(index) {
			token := run.population.tokens[patient]
			tokens.WriteString(hex.EncodeToString(token[:]) + "\n")
		}
		program := &server{
			name: name,
			role: rolePython,
			command: []string{
				cluster.python,
				cluster.getPath("trainer.py"),
				[hospitalCount]string{"loop", "torch", "loop", "vectorized"}[index],
				pythonStudy,
				strconv.Itoa(index),
				cluster.getPath(name + ".tokens"),
				cluster.getPath(name + ".events"),
			},
			environment: []string{
				"OMP_NUM_THREADS=1",
				"OPENBLAS_NUM_THREADS=1",
				"POMONA_AGENT_SOCKET=" + cluster.getPath("data", daemon.name, "agent.sock"),
			},
		}
		if err := errors.Join(
			os.WriteFile(cluster.getPath(name+".tokens"), []byte(tokens.String()), 0o600), run.approvePythonStudy(ctx, daemon),
		); err != nil {
			return err
		}
		cluster.servers[rolePython] = append(cluster.servers[rolePython], program)
		if err := cluster.startServer(program); err != nil {
			return err
		}
	}
	return nil
}

// stopPythonClients kills the programs and daemons for good, and records their events and approvals.
func (run *run) stopPythonClients(ctx context.Context) error {
	programs := run.cluster.servers[rolePython]
	stopServers(syscall.SIGKILL, slices.Concat(programs, run.cluster.servers[roleAgent])...)
	delete(run.cluster.servers, rolePython)
	delete(run.cluster.servers, roleAgent)
	for index, program := range programs {
		content, err := os.ReadFile(run.cluster.getPath(program.name + ".events"))
		if err != nil {
			return err
		}
		if run.record.UsedRoundCounts[formatDaemonClient(index)], err = run.cluster.readUsedRoundCount(ctx, index); err != nil {
			return err
		}
		patients := run.listPythonPatients(index)
		var current *PythonAttempt
		for line := range strings.Lines(string(content)) {
			if line == "\n" {
				current = nil
				continue
			}
			var (
				observed time.Duration
				digest   string
				position int
			)
			if _, err := fmt.Sscan(line, &observed, &digest, &position); err != nil {
				return fmt.Errorf("%s.events has the line %q: %w", program.name, line, err)
			}
			observed -= run.monotonicStart
			if current == nil || current.WeightsSHA256 != digest {
				current = &PythonAttempt{
					Interval:      Interval{Start: observed},
					Client:        formatDaemonClient(index),
					Coordinate:    index,
					WeightsSHA256: digest,
				}
				run.record.PythonAttempts = append(run.record.PythonAttempts, current)
			}
			if current.End = observed; position != emptyAttemptPosition {
				current.Patients = append(current.Patients, patients[position])
			}
		}
	}
	return nil
}

func (cluster *cluster) readUsedRoundCount(ctx context.Context, index int) (int, error) {
	output, err := exec.CommandContext(ctx, cluster.binary,
		"agent", "approvals", "--json", "--config", cluster.getPath(fmt.Sprintf("agent-%d.toml", index))).Output()
	var result struct {
		Approvals []struct {
			Study          string
			UsedRoundCount int `json:"used_round_count"`
		}
	}
	if err := errors.Join(err, json.Unmarshal(output, &result)); err != nil {
		return 0, fmt.Errorf("the approvals of agent-%d: %w", index, err)
	}
	for _, approval := range result.Approvals {
		if approval.Study == pythonStudy && len(result.Approvals) == 2 {
			return approval.UsedRoundCount, nil
		}
	}
	return 0, fmt.Errorf("agent-%d has the approvals %+v, expected those of %s and %s", index, result.Approvals, pythonStudy, statisticsStudy)
}

// waitForPythonClients waits until each daemon is a survivor of a new version.
func (injector *injector) waitForPythonClients(ctx context.Context) error {
	run := injector.run
	run.mutex.Lock()
	firstIndex := len(run.record.Versions)
	run.mutex.Unlock()
	return waitUntil(ctx, func(context.Context) error {
		run.mutex.Lock()
		defer run.mutex.Unlock()
		for index := range run.cluster.servers[roleAgent] {
			name := formatDaemonClient(index)
			if !slices.ContainsFunc(
				run.record.Versions[firstIndex:], func(version Version) bool { return slices.Contains(version.Survivors, name) },
			) {
				return fmt.Errorf("%s is a survivor of no new version", name)
			}
		}
		return nil
	})
}

// injectPythonFaults fails one hospital's daemon or program, which must stop no study, and then one more of each.
func (injector *injector) injectPythonFaults(ctx context.Context) error {
	daemons, programs := injector.cluster.servers[roleAgent], injector.cluster.servers[rolePython]
	if len(programs) == 0 {
		log.Print("  skipped: the run has no Python clients")
		return nil
	}
	defer injector.sleepDuringFault(ctx)
	programActions := []string{actionKill, actionKill, actionPause}
	order := injector.random.Perm(hospitalCount)
	first := drawElement(injector.random, [][]*server{daemons, programs})[order[0]]
	sleepFor(ctx, drawDuration(injector.random, 0, 400*time.Millisecond))
	return errors.Join(injector.injectFault(first, drawElement(injector.random, programActions)), injector.waitForReleases(ctx),
		injector.injectFault(daemons[order[1]], drawElement(injector.random, append(slices.Clone(processActions), actionKill))),
		injector.injectFault(programs[order[2]], drawElement(injector.random, programActions)))
}

// revokeApproval revokes one daemon's approval until the other three have trained two versions.
func (injector *injector) revokeApproval(ctx context.Context) error {
	run, daemons := injector.run, injector.cluster.servers[roleAgent]
	if len(daemons) == 0 {
		log.Print("  skipped: the run has no Python clients")
		return nil
	}
	index := injector.random.IntN(len(daemons))
	sleepFor(ctx, drawDuration(injector.random, 0, 400*time.Millisecond))
	if err := run.cluster.runCommand(
		ctx, "agent", "revoke", pythonStudy, "--config", run.cluster.getPath(daemons[index].name+".toml"),
	); err != nil {
		return err
	}
	start := run.getTime()
	err := errors.Join(injector.waitForReleases(ctx), injector.waitForReleases(ctx))
	appendLocked(run, &run.record.Revocations, Revocation{Interval{start, run.getTime()}, formatDaemonClient(index)})
	return errors.Join(err, run.approvePythonStudy(ctx, daemons[index]))
}
