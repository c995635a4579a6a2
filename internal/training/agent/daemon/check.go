package daemon

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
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
	// readinessTimeout allows for the ledger's own timeouts on servers that do not answer.
	readinessTimeout = 15 * time.Second
	// runnerAnswerTimeout allows for a daemon that is importing PyTorch.
	runnerAnswerTimeout = time.Minute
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

// CheckSetup tests whether the agent whose configuration is at path can take part in rounds: its files,
// its daemon, each ledger node and relay, the cluster's readiness, and each approved study.
func CheckSetup(ctx context.Context, path string) []Finding {
	loaded, err := config.Load(path)
	if err != nil {
		return []Finding{
			{
				"configuration",
				SeverityFailed,
				err.Error(),
				"correct the file that is named, check this machine's clock, or get a new certificate with 'pomona agent init'",
			},
		}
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
	daemonFinding, status := checkDaemon(ctx, loaded)
	findings = append(
		findings, newFinding("manifest", fmt.Sprintf("sequence %d, %d hospitals, digest %s",
			manifest.Sequence, len(manifest.Hospitals), manifest.GetDigest()), nil), checkCertificate(loaded),
		newFinding("private key", "only this user can read it", config.CheckPrivatePath(loaded.PrivateKeyPath)),
		checkDataDirectory(loaded.Agent.DataDirectory), daemonFinding,
	)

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
	findings = append(findings, checkInParallel(ctx, loaded.RelayAddresses,
		func(ctx context.Context, address string) Finding { return checkRelay(ctx, dialer, address) })...)
	findings = append(findings, checkCluster(ctx, ledger)...)
	return append(findings, checkStudies(ctx, dialer, ledger, records, status)...)
}

func checkInParallel[Item, Result any](
	ctx context.Context, items []Item, checkItem func(context.Context, Item) Result,
) []Result {
	findings := make([]Result, len(items))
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
	finding := newFinding("certificate", fmt.Sprintf("%s, valid until %s",
		certificate.Principal, certificate.NotAfter.Format(time.DateOnly)), nil)
	if time.Until(certificate.NotAfter) < expiryWarningPeriod {
		finding.Severity, finding.Remedy = SeverityWarning, "renew it with 'pomona agent init', and restart the agent"
	}
	return finding
}

// checkDataDirectory writes a file, because the agent joins a round only after recording its use.
func checkDataDirectory(directory string) Finding {
	file, err := os.CreateTemp(directory, "check-*")
	if err == nil {
		_, err = file.WriteString("check")
		err = errors.Join(err, file.Sync(), file.Close(), os.Remove(file.Name()))
	}
	if err != nil {
		return Finding{"data directory", SeverityFailed, err.Error(), "free disk space, or correct its permissions"}
	}
	return newFinding("data directory", directory+" is writable", nil)
}

// checkDaemon waits up to checkTimeout for a daemon that is starting.
func checkDaemon(ctx context.Context, loaded *config.Config) (Finding, daemonStatus) {
	answerTimeout := checkTimeout
	if loaded.Runner != nil {
		answerTimeout = runnerAnswerTimeout
	}
	return checkSocket(ctx, loaded.Agent.SocketPath, loaded.Identity.GetPrincipal(), answerTimeout)
}

func checkSocket(ctx context.Context, path string, expected identity.Principal, answerTimeout time.Duration) (_ Finding, status daemonStatus) {
	if err := checkSocketPath(path); err != nil {
		return newFinding("daemon", "", err), status
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	policy := transport.RetryPolicy{IsRetryable: func(error) bool { return true }}
	conn, err := transport.RetryValue(ctx, policy, func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", path)
	})
	if err != nil {
		return Finding{"daemon", SeverityFailed, "not listening on " + path, "start it with 'pomona agent'"}, status
	}
	defer conn.Close()
	// The kernel accepts connections for a suspended process. A running one answers an empty request.
	err = errors.Join(conn.SetDeadline(time.Now().Add(answerTimeout)), writeFrame(conn, nil, nil))
	if err == nil {
		err = binary.Read(conn, binary.LittleEndian, new([2]uint32))
	}
	if err == nil {
		err = json.NewDecoder(conn).Decode(&status)
	}
	if err != nil {
		return Finding{"daemon", SeverityFailed, "does not answer: " + err.Error(), "restart 'pomona agent', and read its log"}, status
	}
	if status.Principal != "" && status.Principal != expected.String() {
		return Finding{"daemon", SeverityFailed, fmt.Sprintf("runs as %s, expected %s", status.Principal, expected), "restart 'pomona agent'"}, status
	}
	return newFinding("daemon", "listening on "+path, nil), status
}

func checkRelay(ctx context.Context, dialer *transport.Dialer, address string) Finding {
	err := dialPeer(ctx, dialer, address, identity.RoleRelay)
	finding := newConnectionFinding("relay "+address, "is reachable", err)
	if err != nil {
		finding.Severity, finding.Detail = SeverityWarning, "is bypassed: "+finding.Detail
	}
	return finding
}

func checkCluster(ctx context.Context, ledger *ledgerclient.Client) []Finding {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	const remedy = "tell the operator, who sees the details in 'pomona status'"
	readiness, err := ledger.GetReadiness(ctx, &pomonav1.GetReadinessRequest{})
	if code := connect.CodeOf(err); code == connect.CodePermissionDenied || code == connect.CodeUnimplemented {
		return []Finding{{"cluster", SeverityWarning, "not checked, because the ledger runs an older release", ""}}
	} else if err != nil {
		return []Finding{{"cluster", SeverityFailed, err.Error(), remedy}}
	}
	finding := newFinding("cluster", "can run rounds", nil)
	if problems := readiness.GetProblems(); len(problems) > 0 {
		finding = Finding{"cluster", SeverityFailed, strings.Join(problems, "; "), remedy}
	}
	return []Finding{finding, checkClock(time.Now(), time.UnixMilli(readiness.GetTimeUnixMs()))}
}

// checkClock applies the rule by which an agent refuses an attempt's epoch.
func checkClock(localTime, ledgerTime time.Time) Finding {
	detail := fmt.Sprintf("differs from the ledger's by %v", localTime.Sub(ledgerTime).Abs().Round(time.Second))
	localEpoch, ledgerEpoch := identity.GetEpoch(localTime), identity.GetEpoch(ledgerTime)
	if max(localEpoch, ledgerEpoch)-min(localEpoch, ledgerEpoch) > 1 {
		return Finding{"clock", SeverityFailed, detail, "set this machine's clock"}
	}
	return newFinding("clock", detail, nil)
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
