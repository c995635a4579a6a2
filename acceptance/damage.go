package main

import (
	"bytes"
	"context"
	"errors"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// damagedRunDuration lets a node with a damaged file lead its groups again, and compare its replicas.
const damagedRunDuration = 15 * time.Second

// damagedFileKinds has a pattern for each kind of file in a ledger node's data directory.
var damagedFileKinds = []string{"MANIFEST-*", "*.log", "*.sst", "*.blob", "*.raftlog", "values.dat", "*.cache", "init.record", "layout.toml"}

// injectDamagedFile inverts one bit of a stopped node's file, and starts the node. It may exit with code 1, and the
// checks show whether it answers wrongly. Its directory is then emptied, because it could meet the damage at any later time.
func (injector *injector) injectDamagedFile(ctx context.Context) error {
	node := drawElement(injector.random, injector.activeNodes)
	stopServers(syscall.SIGKILL, node)
	dataDirectory := injector.cluster.getPath("data", node.name)
	if err := errors.Join(injector.invertRandomBit(dataDirectory), injector.cluster.startServer(node)); err != nil {
		return err
	}
	node.exitExpected.Store(true)
	select {
	case <-node.exited:
		log.Printf("  %s: %v", node.name, node.exitErr)
		if exit, found := errors.AsType[*exec.ExitError](node.exitErr); !found || exit.ExitCode() != 1 {
			injector.run.reportIncident("%s ended with %v after its file was damaged, expected exit code 1", node.name, node.exitErr)
		}
	case <-time.After(damagedRunDuration):
	case <-ctx.Done():
	}
	return injector.injectFault(node, actionEmptyDisk)
}

// invertRandomBit damages the start, the middle or the end of the used part of a file, whose kind it draws first.
func (injector *injector) invertRandomBit(dataDirectory string) error {
	for {
		paths, err := filepath.Glob(filepath.Join(dataDirectory, drawElement(injector.random, damagedFileKinds)))
		if err != nil {
			return err
		} else if len(paths) == 0 {
			continue
		}
		path := drawElement(injector.random, paths)
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if length := len(bytes.TrimRight(content, "\x00")); length > 0 {
			offset := drawElement(injector.random, []int{0, length / 2, length - 1})
			log.Printf("  %s: inverted bit at offset %d", path, offset)
			content[offset] ^= 1
			return os.WriteFile(path, content, 0o600)
		}
	}
}
