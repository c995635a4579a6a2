package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
)

func (cluster *cluster) loadKeyPair(name string) (tls.Certificate, error) {
	return tls.LoadX509KeyPair(cluster.getPath("keys", name+".crt"), cluster.getPath("keys", name+".key"))
}

// issueCertificate writes keys/NAME.crt and keys/NAME.key for the principal ROLE/HOSPITAL/NAME, as
// docs/operator/identity.md specifies them.
func (cluster *cluster) issueCertificate(role, hospital, name string) error {
	authority, authorityErr := cluster.loadKeyPair(hospital + "-ca")
	operator, operatorErr := cluster.loadKeyPair("admin")
	publicKey, privateKey, keyErr := ed25519.GenerateKey(nil)
	if err := errors.Join(authorityErr, operatorErr, keyErr); err != nil {
		return err
	}
	deploymentID := operator.Leaf.URIs[0].Host
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		NotBefore:   time.Now().Add(-time.Hour),
		NotAfter:    time.Now().AddDate(0, 0, 7),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
		URIs:        []*url.URL{{Scheme: "pomona", Host: deploymentID, Path: "/" + role + "/" + hospital + "/" + name}},
	}
	certificateDER, certificateErr := x509.CreateCertificate(rand.Reader, template, authority.Leaf, publicKey, authority.PrivateKey)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(privateKey)
	return errors.Join(certificateErr, keyErr, os.WriteFile(cluster.getPath("keys", name+".crt"),
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}), 0o600),
		os.WriteFile(cluster.getPath("keys", name+".key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600))
}

// connectToNodes returns a generated client of each ledger node, with the certificate keys/NAME.crt.
// These clients never retry, and bypass the proxies, so they also reach a partitioned node.
func (cluster *cluster) connectToNodes(name string) ([]pomonav1connect.LedgerServiceClient, error) {
	certificate, certificateErr := cluster.loadKeyPair(name)
	authority, authorityErr := cluster.loadKeyPair("operator-ca")
	if err := errors.Join(certificateErr, authorityErr); err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(authority.Leaf)
	httpClient := &http.Client{Transport: &http.Transport{
		ForceAttemptHTTP2:   true,
		TLSHandshakeTimeout: 5 * time.Second,
		TLSClientConfig:     &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: roots, ServerName: "127.0.0.1"},
	}}
	var nodes []pomonav1connect.LedgerServiceClient
	for _, node := range cluster.servers[roleLedger] {
		nodes = append(nodes, pomonav1connect.NewLedgerServiceClient(httpClient, "https://"+node.address))
	}
	return nodes, nil
}
