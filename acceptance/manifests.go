package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// replaceTrustees replaces two trustees by two manifests, and publishes both in one file while clients upload and a ledger node
// fails. Each successor then takes over its predecessor's address and configuration.
func (injector *injector) replaceTrustees(ctx context.Context) error {
	cluster := injector.cluster
	directory, err := os.MkdirTemp(cluster.directory, "manifests-")
	if err != nil {
		return err
	}
	manifestPath := filepath.Join(directory, "manifest.json")
	content, err := os.ReadFile(cluster.getPath("manifest.json"))
	if err := errors.Join(err, os.WriteFile(manifestPath, content, 0o600)); err != nil {
		return err
	}
	var keyPaths []string
	for _, trustee := range cluster.servers[roleTrustee] {
		keyPaths = append(keyPaths, cluster.getPath("keys", trustee.name+"-manifest.key"))
	}
	principalsByIndex := map[int]string{}
	for _, index := range injector.random.Perm(trusteeCount)[:2] {
		if principalsByIndex[index], err = cluster.signReplacement(ctx, manifestPath, index, keyPaths); err != nil {
			return err
		}
	}
	if err := injector.injectRandomFaults(injector.activeNodes, 1, processActions); err != nil {
		return err
	}
	waitForStage(ctx, injector.run.uploads)
	// The ledger refuses the second manifest while a charged round needs both trustees.
	if err := waitUntil(ctx, func(ctx context.Context) error { return cluster.runCommand(ctx, "manifest", "publish", manifestPath) }); err != nil {
		return err
	}
	for index, principal := range principalsByIndex {
		trustee := cluster.servers[roleTrustee][index]
		log.Printf("  %s is now %s", trustee.name, principal)
		stopServers(syscall.SIGKILL, trustee)
		stem := cluster.getPath("keys", trustee.name)
		if err := errors.Join(
			os.Rename(keyPaths[index], stem+"-manifest.key"),
			cluster.runCommand(ctx, "certificate", "request", principal, "--out", stem, "--replace-key"),
			cluster.runCommand(ctx, "certificate", "issue", stem+".csr", "--ca-key", cluster.getPath("keys", formatHospitalName(index)+"-ca.key")),
		); err != nil {
			return err
		}
	}
	return nil
}

// signReplacement extends the chain at manifestPath by a manifest that replaces the trustee at index. It sets keyPaths[index] to
// the successor's key, and returns its principal.
func (cluster *cluster) signReplacement(ctx context.Context, manifestPath string, index int, keyPaths []string) (string, error) {
	trustee := cluster.servers[roleTrustee][index]
	pair, err := cluster.loadKeyPair(trustee.name)
	if err != nil {
		return "", err
	}
	name := fmt.Sprintf("%s-%s", trustee.name, filepath.Base(filepath.Dir(manifestPath)))
	principal, directory := fmt.Sprintf("trustee/%s/%s", formatHospitalName(index), name), filepath.Join(filepath.Dir(manifestPath), name)
	if err := cluster.runCommand(ctx, "key", "create", principal, "--address", trustee.address, "--dir", directory); err != nil {
		return "", err
	}
	keyPaths[index] = filepath.Join(directory, "trustee-manifest.key")
	draftPath, manifestFlag := filepath.Join(directory, "draft.json"), []string{"--manifest", manifestPath}
	output, err := cluster.readCommandOutput(ctx, slices.Concat([]string{
		"manifest", "draft", filepath.Join(directory, "trustee-manifest.json"), "--remove", pair.Leaf.URIs[0].Path[1:], "--out", draftPath, "--json",
	}, manifestFlag)...)
	var draft struct{ Digest string }
	if err := errors.Join(err, json.Unmarshal(output, &draft)); err != nil {
		return "", err
	}
	for _, keyPath := range keyPaths {
		arguments := []string{"manifest", "sign", draftPath, "--key", keyPath, "--digest", draft.Digest}
		if err := cluster.runCommand(ctx, slices.Concat(arguments, manifestFlag)...); err != nil {
			return "", err
		}
	}
	return principal, cluster.runCommand(ctx, slices.Concat([]string{"manifest", "pin", draftPath}, manifestFlag)...)
}
