package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"syscall"
	"time"
)

// The archive has two locations: bucketLocation, and this directory of the cluster.
const archiveDirectory, unmountedDirectory = "archive", "unmounted-archive"

func (cluster *cluster) unmountArchiveDirectory() error {
	log.Print("  the archive's directory is unmounted")
	return os.Rename(cluster.getPath(archiveDirectory), cluster.getPath(unmountedDirectory))
}

// repairLocations ends the faults of both locations. A write that raced with the rename may have created directories in
// the mount point, which the mount hides.
func (cluster *cluster) repairLocations() error {
	cluster.bucket.setFault(bucketWorks)
	if _, err := os.Stat(cluster.getPath(unmountedDirectory)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return errors.Join(os.RemoveAll(cluster.getPath(archiveDirectory)),
		os.Rename(cluster.getPath(unmountedDirectory), cluster.getPath(archiveDirectory)))
}

func (injector *injector) failBucket(faults ...bucketFault) {
	fault := drawElement(injector.random, faults)
	log.Printf("  the bucket %s", fault)
	injector.cluster.bucket.setFault(fault)
}

func (injector *injector) failRandomLocation() error {
	if injector.random.IntN(3) == 0 {
		return injector.cluster.unmountArchiveDirectory()
	}
	injector.failBucket(bucketRefuses, bucketHangs, bucketFailsRandomly)
	return nil
}

// injectLocationFault fails one location, and then a ledger node. Neither may stop a study.
func (injector *injector) injectLocationFault(ctx context.Context) error {
	if err := errors.Join(injector.failRandomLocation(), injector.waitForReleases(ctx)); err != nil {
		return err
	}
	return errors.Join(injector.injectRandomFaults(injector.activeNodes, 1, processActions), injector.waitForReleases(ctx))
}

// injectArchiveOutage fails both locations, and kills the aggregators during an attempt. Every reservation that was open
// then must end while the archive is still down.
func (injector *injector) injectArchiveOutage(ctx context.Context) error {
	run := injector.run
	waitForStage(ctx, run.admissions)
	injector.failBucket(bucketRefuses, bucketHangs)
	if err := injector.cluster.unmountArchiveDirectory(); err != nil {
		return err
	}
	stopServers(syscall.SIGKILL, injector.cluster.servers[roleAggregator]...)
	outage := ArchiveOutage{Interval: Interval{Start: run.getTime()}}
	err := waitUntil(ctx, func(ctx context.Context) error {
		outage.End = run.getTime()
		status, err := run.getStatus(ctx)
		for _, group := range status.GetGroups() {
			if age := time.Duration(group.OldestReservationAgeMs) * time.Millisecond; age >= run.getTime()-outage.Start {
				return fmt.Errorf("%s %d has a reservation that is %s old", group.Kind, group.Index, age)
			}
		}
		return err
	})
	outage.IsReported = waitUntil(ctx, func(ctx context.Context) error {
		if output, err := injector.cluster.newCommand(ctx, "status").CombinedOutput(); err == nil || !bytes.Contains(output, []byte("cannot write the archive")) {
			return errors.New("the status does not report the outage")
		}
		return nil
	}) == nil
	appendLocked(run, &run.record.ArchiveOutages, outage)
	return err
}

// ArchiveOutage lasts from the failure of both locations until the reservations of that time had ended.
type ArchiveOutage struct {
	Interval
	// IsReported means that `pomona status` named the cause.
	IsReported bool
}

// replaceLocation empties the directory, and declares it lost. The restores at the end read what the ledger then wrote to it.
func (injector *injector) replaceLocation(ctx context.Context) error {
	cluster := injector.cluster
	if err := errors.Join(cluster.unmountArchiveDirectory(), os.RemoveAll(cluster.getPath(unmountedDirectory)),
		injector.waitForReleases(ctx)); err != nil {
		return err
	}
	path := cluster.getPath(archiveDirectory)
	return errors.Join(os.MkdirAll(path, 0o700), cluster.runCommand(ctx, "archive", "remove", path, "--lost", "--replacement", path),
		injector.injectRandomFaults(injector.activeNodes, 1, processActions))
}

// waitForArchive waits until no node reports a failed location, a lag of over 5 s or an incomplete group.
func (run *run) waitForArchive(ctx context.Context) error {
	return waitUntil(ctx, func(ctx context.Context) error {
		status, err := run.getStatus(ctx)
		for _, node := range status.GetNodes() {
			isComplete := node.Archive.GetError() == "" && node.Archive.GetIncompleteGroupCount() == 0
			for _, location := range node.Archive.GetLocations() {
				isComplete = isComplete && location.Error == "" && location.LagMs < 5000
			}
			if !isComplete {
				return fmt.Errorf("node %d has the archive status %v", node.Id, node.Archive)
			}
		}
		return err
	})
}

func checkArchiveOutages(analysis *analysis, report reporter) {
	for _, outage := range analysis.ArchiveOutages {
		if outage.End-outage.Start > expiryLimit {
			report("reservations outlasted %+v", outage)
		}
		if !outage.IsReported {
			report("the status did not report %+v", outage)
		}
	}
}
