// Package soak samples the service's memory and disk use during a run, and judges whether they stay flat.
package soak

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

const (
	sampleInterval = time.Second
	// MinRoundCount is the number of released rounds below which a run proves too little.
	MinRoundCount = 1000
	// maxGrowthFraction allows for the cycles of garbage collection, checkpoints and compaction, which
	// nearly cancel in the mean of a third.
	maxGrowthFraction = 0.03
	// These bound the outcome that each replica keeps for good, of an attempt and of a transaction.
	attemptOutcomeBytes, transactionOutcomeBytes = 1024, 256
)

// SampleResources samples every process of cluster for duration from startTime. Memory is read only on Linux.
func SampleResources(
	ctx context.Context, cluster *localcluster.Cluster, startTime time.Time, duration time.Duration,
) (samples []history.ResourceSample) {
	for transport.Sleep(ctx, sampleInterval) == nil && time.Since(startTime) < duration {
		sample := history.ResourceSample{Time: time.Since(startTime)}
		for _, process := range cluster.ListProcesses() {
			sample.MemoryBytes += readResidentBytes(process)
			sample.DiskBytes += sumFileSizes(process.DataDirectory)
		}
		for _, node := range cluster.LedgerNodes {
			sample.LedgerCPUTime += node.GetUsage().CPUTime
		}
		samples = append(samples, sample)
	}
	return samples
}

// readResidentBytes returns 0 for a process that is not running.
func readResidentBytes(process *localcluster.Process) uint64 {
	pid, _ := process.GetPID()
	entry, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := entry.NewStatus()
	return status.VmRSS
}

// sumFileSizes skips the files that are deleted meanwhile.
func sumFileSizes(directory string) (byteCount uint64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				byteCount += uint64(info.Size())
			}
		}
		return nil
	})
	return byteCount
}

// Result holds the mean use in each third of a run. The first third is the warm-up of caches and logs.
type Result struct {
	MemoryBytes [3]uint64 `json:"memory_bytes"`
	DiskBytes   [3]uint64 `json:"disk_bytes"`
}

// ComputePermanentBytes returns a bound on the outcome records of a soak run, on all replicas.
func ComputePermanentBytes(record *history.History) uint64 {
	byteCount := len(record.Transactions) * transactionOutcomeBytes
	for index := range record.Models {
		byteCount += len(record.Models[index].Attempts) * attemptOutcomeBytes
	}
	return uint64(byteCount * record.Soak.ReplicaCount)
}

// Evaluate compares the last third of a run with the middle third, and returns what is not flat.
// permanentBytes is what the whole run may add to the disks for good.
func Evaluate(
	samples []history.ResourceSample, duration time.Duration, releasedRoundCount int, permanentBytes uint64,
) (result Result, failures []string) {
	if releasedRoundCount < MinRoundCount {
		failures = append(failures,
			fmt.Sprintf("soak: released_round_count is %d, expected at least %d", releasedRoundCount, MinRoundCount))
	}
	var sampleCounts [3]uint64
	for _, sample := range samples {
		if third := 3 * sample.Time / duration; third >= 0 && third < 3 {
			sampleCounts[third]++
			result.MemoryBytes[third] += sample.MemoryBytes
			result.DiskBytes[third] += sample.DiskBytes
		}
	}
	for third, sampleCount := range sampleCounts {
		result.MemoryBytes[third] /= max(sampleCount, 1)
		result.DiskBytes[third] /= max(sampleCount, 1)
	}
	checkGrowth := func(key string, means [3]uint64, allowedBytes uint64) {
		if limit := uint64(float64(means[1])*(1+maxGrowthFraction)) + allowedBytes; means[2] == 0 || means[2] > limit {
			failures = append(failures,
				fmt.Sprintf("soak: %s is %d in the middle third and %d in the last, expected 1 to %d", key, means[1], means[2], limit))
		}
	}
	checkGrowth("memory_bytes", result.MemoryBytes, 0)
	checkGrowth("disk_bytes", result.DiskBytes, permanentBytes/3)
	return result, failures
}
