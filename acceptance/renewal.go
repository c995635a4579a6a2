package main

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const shortCertificateLifetime = 12 * time.Second

// renewCertificates restarts every server and daemon with a certificate that is about to expire, so
// that all their connections use one. It renews them as docs/operator/deployment.md does, and waits beyond
// the expiry. No process restarts after the renewal.
func (injector *injector) renewCertificates(ctx context.Context) error {
	cluster := injector.cluster
	targets := slices.DeleteFunc(cluster.listServers(),
		func(target *server) bool { return target.process == nil || target.role == rolePython })
	stopServers(syscall.SIGKILL, targets...)
	expiry, pathsByAuthority := time.Now().Add(shortCertificateLifetime).Truncate(time.Second), map[string][]string{}
	for _, target := range targets {
		authority, err := cluster.shortenCertificate(target.name, expiry)
		if err := errors.Join(err, cluster.startServer(target)); err != nil {
			return err
		}
		pathsByAuthority[authority] = append(pathsByAuthority[authority], cluster.getPath("keys", target.name+".crt"))
	}
	sleepFor(ctx, shortCertificateLifetime/2)
	for authority, paths := range pathsByAuthority {
		options := []string{"--ca-key", cluster.getPath("keys", authority+".key"), "--manifest", cluster.getPath("manifest.json")}
		if err := cluster.runCommand(ctx, slices.Concat([]string{"certificate", "issue"}, paths, options)...); err != nil {
			return err
		}
	}
	sleepFor(ctx, max(time.Until(expiry)+time.Second, 4*time.Second))
	for _, target := range targets {
		issued, issuedErr := cluster.loadKeyPair(target.name) // fails if the renewal changed the key
		served, servedErr := cluster.getCertificateExpiry(ctx, target)
		if err := errors.Join(issuedErr, servedErr); err != nil {
			return fmt.Errorf("%s after its renewal: %w", target.name, err)
		}
		appendLocked(injector.run, &injector.run.record.Renewals, Renewal{target.name, expiry.Unix(), issued.Leaf.NotAfter.Unix(), served})
	}
	return nil
}

// shortenCertificate issues keys/NAME.crt again with another expiry, and returns its authority's name.
func (cluster *cluster) shortenCertificate(name string, expiry time.Time) (string, error) {
	pair, err := cluster.loadKeyPair(name)
	if err != nil {
		return "", err
	}
	authorityName := "operator-ca"
	if principal := strings.Split(pair.Leaf.URIs[0].Path, "/")[1:]; len(principal) == 3 {
		authorityName = principal[1] + "-ca"
	}
	authority, err := cluster.loadKeyPair(authorityName)
	if err != nil {
		return "", err
	}
	pair.Leaf.NotAfter, pair.Leaf.SerialNumber = expiry, nil
	encoded, err := x509.CreateCertificate(rand.Reader, pair.Leaf, authority.Leaf, pair.Leaf.PublicKey, authority.PrivateKey)
	if err != nil {
		return "", err
	}
	return authorityName, os.WriteFile(cluster.getPath("keys", name+".crt"),
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600)
}

// getCertificateExpiry returns the Unix time at which the certificate in use expires: from a new
// handshake with a server, and from the metrics of a daemon, which accepts no TLS connection.
func (cluster *cluster) getCertificateExpiry(ctx context.Context, target *server) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	if target.role == roleAgent {
		metrics, err := fetchMetrics(ctx, target)
		if err != nil {
			return 0, err
		}
		_, rest, _ := strings.Cut(metrics, "\npomona_certificate_expiry_timestamp_seconds ")
		text, _, _ := strings.Cut(rest, "\n")
		seconds, err := strconv.ParseFloat(text, 64)
		return int64(seconds), err
	}
	operator, err := cluster.loadKeyPair("admin")
	if err != nil {
		return 0, err
	}
	// The connection only reads the certificate, and sends no request.
	dialer := tls.Dialer{Config: &tls.Config{Certificates: []tls.Certificate{operator}, InsecureSkipVerify: true}}
	connection, err := dialer.DialContext(ctx, "tcp", target.address)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	return connection.(*tls.Conn).ConnectionState().PeerCertificates[0].NotAfter.Unix(), nil
}

func fetchMetrics(ctx context.Context, target *server) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+target.metricsAddress+"/metrics", nil)
	if err != nil {
		return "", err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("/metrics of %s has status %d", target.name, response.StatusCode)
	}
	return string(content), err
}

// saveMetrics writes each running process's metrics beside its log, where findTokenLeaks reads them.
func (cluster *cluster) saveMetrics(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	for _, target := range cluster.listServers() {
		if target.process == nil || target.role == rolePython {
			continue
		}
		metrics, err := fetchMetrics(ctx, target)
		if err := errors.Join(err, os.WriteFile(cluster.getPath("logs", target.name+".metrics"), []byte(metrics), 0o600)); err != nil {
			return err
		}
	}
	return nil
}
