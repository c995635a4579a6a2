// Command acceptance is a black-box check of Pomona's promises. It runs a local cluster under load
// and faults, records what its clients send and receive, and checks the record with its own
// arithmetic. It uses only the pomona binary, the client library and the generated API.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"
)

type options struct {
	binary, python, scenarioPattern string
	duration                        time.Duration
	seed                            uint64
	replicaCount, lossCount         int
}

func main() {
	var options options
	flag.StringVar(&options.binary, "binary", "bin/pomona", "path of the pomona binary")
	flag.StringVar(&options.python, "python", "",
		"Python interpreter that can import pomona.torch; without one, the Python clients are skipped")
	flag.DurationVar(&options.duration, "duration", 3*time.Minute, "how long to inject faults")
	flag.Uint64Var(&options.seed, "seed", 0, "seed of the faults and the load; 0 draws one")
	flag.IntVar(&options.replicaCount, "replicas", 3, "replicas of each group: 3 or 5")
	flag.IntVar(&options.lossCount, "losses", 2, "how often to destroy and restore the ledger under load, after the faults")
	flag.StringVar(&options.scenarioPattern, "scenario", "", "regular expression that selects fault scenarios by name")
	recordPath := flag.String("check", "", "check this saved record.json instead of running a cluster")
	flag.Parse()
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	if options.seed == 0 {
		options.seed = 1 + rand.Uint64N(1e9)
	}
	var err error
	if *recordPath != "" {
		err = checkSavedRecord(*recordPath)
	} else {
		err = runAndCheck(options)
	}
	if err != nil {
		log.Fatal("FAILED: ", err)
	}
	log.Print("PASSED")
}

func checkSavedRecord(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var record Record
	if err := json.Unmarshal(content, &record); err != nil {
		return err
	}
	if record.FormatVersion != recordFormatVersion {
		return fmt.Errorf("%s has FormatVersion %d, expected %d", path, record.FormatVersion, recordFormatVersion)
	}
	if record.AbortReason != "" || len(record.FinalBudgets) == 0 {
		return fmt.Errorf("%s is the record of an aborted run, and cannot be checked: %s",
			path, cmp.Or(record.AbortReason, "FinalBudgets is empty"))
	}
	return printReport(&record)
}

// runAndCheck deletes its directory only if the run passes.
func runAndCheck(options options) error {
	if options.replicaCount != 3 && options.replicaCount != 5 || options.duration < time.Second || options.lossCount < 1 {
		return fmt.Errorf("-replicas is %d, -duration is %s and -losses is %d, expected 3 or 5, at least 1s and at least 1",
			options.replicaCount, options.duration, options.lossCount)
	}
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	selected, err := selectScenarios(options.scenarioPattern)
	if err != nil {
		return err
	}
	if err := findPython(ctx, options.python); err != nil {
		options.python = ""
		log.Print("SKIPPED the Python clients and agent daemons: ", err)
		defer log.Print("SKIPPED the Python clients and agent daemons: ", err)
	}
	directory, err := os.MkdirTemp("", "pomona-acceptance-")
	if err != nil {
		return err
	}
	log.Printf("seed %d, duration %s, %d replicas, directory %s", options.seed, options.duration, options.replicaCount, directory)
	run := newRun(options, directory)
	runErr := run.executePhases(ctx, selected, options.lossCount)
	if runErr != nil {
		run.record.AbortReason = runErr.Error()
	}
	content, err := json.Marshal(run.record)
	err = errors.Join(runErr, err, os.WriteFile(filepath.Join(directory, "record.json"), content, 0o600))
	if err == nil {
		err = printReport(run.record)
	}
	if err != nil {
		return fmt.Errorf("seed %d: %w; the logs and record.json are in %s", options.seed, err, directory)
	}
	return os.RemoveAll(directory)
}
