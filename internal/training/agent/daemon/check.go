package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
)

const (
	checkTimeout        = 5 * time.Second
	parallelCheckCount  = 32
	expiryWarningPeriod = 30 * 24 * time.Hour
)

// Severity says whether a finding keeps the agent from training.
type Severity string

// The severities.
const (
	SeverityOK      Severity = "ok"
	SeverityWarning Severity = "warning"
	SeverityFailed  Severity = "failed"
)

// Finding is the result of one check.
type Finding struct {
	Subject  string   `json:"subject"`
	Severity Severity `json:"severity"`
	Detail   string   `json:"detail"`
	// Remedy is empty if Detail states it, or if nothing is wrong.
	Remedy string `json:"remedy,omitempty"`
}

func newFinding(subject, detail string, err error) Finding {
	if err != nil {
		return Finding{Subject: subject, Severity: SeverityFailed, Detail: err.Error()}
	}
	return Finding{Subject: subject, Severity: SeverityOK, Detail: detail}
}

// CheckSetup tests the agent whose configuration is at path: its files, each ledger node, and the
// aggregator of each approved study.
func CheckSetup(ctx context.Context, path string) []Finding {
	loaded, err := config.Load(path)
	if err != nil {
		return []Finding{{"configuration", SeverityFailed, err.Error(), "correct the file that is named, check this machine's clock, or get a new certificate with 'pomona agent init'"}}
	}
	var records []approval.Record
	approvals, err := OpenApprovals(loaded)
	if err == nil {
		records, err = approvals.ListRecords()
	}
	findings := []Finding{newFinding("configuration", loaded.Path, err)}
	if err != nil {
		return findings
	}
	manifest := loaded.Identity.GetManifest()
	findings = append(findings,
		newFinding("manifest", fmt.Sprintf("sequence %d, %d hospitals, digest %s", manifest.Sequence, len(manifest.Hospitals), manifest.GetDigest()), nil),
		checkCertificate(loaded),
		newFinding("private key", "only this user can read it", config.CheckPrivatePath(loaded.PrivateKeyPath)),
		checkSocket(loaded.Agent.SocketPath))

	dialer := loaded.NewDialer()
	nodeFindings := checkInParallel(ctx, loaded.LedgerAddresses, func(ctx context.Context, address string) Finding {
		ledger := ledgerclient.New(dialer, []string{address})
		defer ledger.Close()
		// The client would retry a failed dial until its timeout. And in TLS 1.3, only a call shows
		// whether the server has accepted the certificate.
		err := dialPeer(ctx, dialer, address, identity.RoleLedger)
		if err == nil {
			_, err = ledger.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
		}
		return newConnectionFinding("ledger node "+address, "accepts this certificate", err)
	})
	isLedgerReachable := false
	for _, finding := range nodeFindings {
		isLedgerReachable = isLedgerReachable || finding.Severity == SeverityOK
	}
	for _, finding := range nodeFindings {
		if finding.Severity == SeverityFailed && isLedgerReachable {
			finding.Severity = SeverityWarning
		}
		findings = append(findings, finding)
	}
	if !isLedgerReachable {
		return findings
	}
	ledger := ledgerclient.New(dialer, loaded.LedgerAddresses)
	defer ledger.Close()
	return append(findings, checkInParallel(ctx, records, func(ctx context.Context, record approval.Record) Finding {
		return checkStudy(ctx, dialer, ledger, record)
	})...)
}

func checkInParallel[Item any](ctx context.Context, items []Item, checkItem func(context.Context, Item) Finding) []Finding {
	findings := make([]Finding, len(items))
	var group errgroup.Group
	group.SetLimit(parallelCheckCount)
	for index, item := range items {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, checkTimeout)
			defer cancel()
			findings[index] = checkItem(ctx, item)
			return nil
		})
	}
	_ = group.Wait()
	return findings
}

func checkCertificate(loaded *config.Config) Finding {
	der := loaded.Identity.GetCredential().ToTLSCertificate().Certificate[0]
	certificate, err := loaded.Identity.GetManifest().VerifyCertificate(der, time.Now())
	if err != nil {
		return newFinding("certificate", "", err)
	}
	finding := newFinding("certificate", fmt.Sprintf("%s, valid until %s", certificate.Principal, certificate.NotAfter.Format(time.DateOnly)), nil)
	if time.Until(certificate.NotAfter) < expiryWarningPeriod {
		finding.Severity, finding.Remedy = SeverityWarning, "renew it with 'pomona agent init', and restart the agent"
	}
	return finding
}

func checkSocket(path string) Finding {
	if err := checkSocketPath(path); err != nil {
		return newFinding("daemon", "", err)
	}
	conn, err := net.DialTimeout("unix", path, checkTimeout)
	if err != nil {
		return Finding{"daemon", SeverityWarning, "not listening on " + path, "start it with 'pomona agent'"}
	}
	return newFinding("daemon", "listening on "+path, conn.Close())
}

func dialPeer(ctx context.Context, dialer *transport.Dialer, address string, role identity.Role) error {
	conn, err := dialer.DialTLS(ctx, address, transport.Peer{Role: role})
	if err == nil {
		_ = conn.Close()
	}
	return err
}

// newConnectionFinding goes by the error's text where package transport has no error type.
func newConnectionFinding(subject, detail string, err error) Finding {
	finding := newFinding(subject, detail, err)
	_, isDNSError := errors.AsType[*net.DNSError](err)
	switch {
	case err == nil:
	case strings.Contains(finding.Detail, "through proxy"):
		finding.Remedy = "check the proxy's URL and password in 'proxy' or HTTPS_PROXY, and that it allows CONNECT to this port"
	case isDNSError:
		finding.Remedy = "check the host's name, or set HTTPS_PROXY if this network requires a proxy"
	case strings.Contains(finding.Detail, "TLS handshake") || strings.Contains(finding.Detail, "tls:"):
		finding.Remedy = "check that the manifest is this cluster's, that the clock is right, and that no firewall intercepts TLS to this address"
	default:
		finding.Remedy = "check the address with the operator, and allow outbound TCP to it or set HTTPS_PROXY"
	}
	return finding
}

func checkStudy(ctx context.Context, dialer *transport.Dialer, ledger *ledgerclient.Client, record approval.Record) Finding {
	subject := "study " + record.Study
	if record.IsRevoked {
		return newFinding(subject, "revoked", nil)
	}
	response, err := ledger.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: record.Study})
	if err != nil {
		return Finding{subject, SeverityFailed, err.Error(), "ask the operator about the study, or revoke it"}
	}
	study, detail := response.GetStudy(), fmt.Sprintf("%d of %d approved rounds used", record.UsedRoundCount, record.RoundLimit)
	switch {
	case client.ComputeSpecHash(study) != record.Hash:
		return Finding{subject, SeverityFailed, "the ledger's study differs from the approved one", "review it with 'pomona study show', and approve or revoke it"}
	case study.GetAggregatorAddress() == "":
		return newFinding(subject, detail+"; no aggregator runs it now", nil)
	default:
		address := study.GetAggregatorAddress()
		return newConnectionFinding(subject, detail+"; aggregator "+address+" is reachable", dialPeer(ctx, dialer, address, identity.RoleAggregator))
	}
}
