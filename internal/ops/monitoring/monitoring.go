// Package monitoring serves a process's Prometheus metrics and health endpoints.
// docs/operator/monitoring.md lists them.
//
// [Run] passes a role a context that carries the process's monitor. With any other context this
// package's functions do nothing, so a process without metrics_address pays nothing, and a test may
// run several roles in one process.
//
// The endpoints have no authentication. So no metric may hold a patient token, a patient count, a
// budget or a study's name, and every label has a fixed set of values.
package monitoring

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

const (
	maxConnectionCount = 64
	maxScrapeCount     = 4
	maxHeaderBytes     = 8 << 10
	scrapeTimeout      = 10 * time.Second
)

// DurationBuckets are the bounds of every histogram of durations, in seconds.
var DurationBuckets = []float64{0.001, 0.005, 0.025, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60}

type monitor struct {
	registry *prometheus.Registry
	// lifetime ends when shutdown begins.
	lifetime context.Context
	// checkRole is nil until the role has started.
	checkRole atomic.Pointer[func() error]
}

type monitorKey struct{}

// Run calls runRole, and serves configuration's metrics_address, if it has one, until that returns.
func Run(ctx context.Context, configuration *config.Config, version string, runRole func(context.Context, *config.Config) error) error {
	if configuration.MetricsAddress == "" {
		return runRole(ctx, configuration)
	}
	listener, err := net.Listen("tcp", configuration.MetricsAddress)
	if err != nil {
		return fmt.Errorf("metrics_address: %w", err)
	}
	monitor := &monitor{registry: prometheus.NewRegistry(), lifetime: ctx}
	monitor.registerProcessMetrics(configuration.Identity, version)
	errorLog := slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn)
	mux := http.NewServeMux()
	mux.Handle(
		"GET /metrics",
		promhttp.HandlerFor(
			monitor.registry,
			promhttp.HandlerOpts{
				ErrorLog:            errorLog,
				ErrorHandling:       promhttp.ContinueOnError,
				MaxRequestsInFlight: maxScrapeCount,
				Timeout:             scrapeTimeout,
			},
		),
	)
	mux.HandleFunc("GET /health/live", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "live") })
	mux.HandleFunc("GET /health/ready", monitor.serveReadiness)
	server := &http.Server{
		Handler:        mux,
		ReadTimeout:    scrapeTimeout,
		WriteTimeout:   2 * scrapeTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       errorLog,
	}
	defer server.Close()
	go func() {
		if err := server.Serve(netutil.LimitListener(listener, maxConnectionCount)); !errors.Is(err, http.ErrServerClosed) {
			slog.Error("metrics server failed", "error", err)
		}
	}()
	slog.Info("serving metrics", "metrics_address", listener.Addr().String())
	return runRole(context.WithValue(ctx, monitorKey{}, monitor), configuration)
}

func (monitor *monitor) registerProcessMetrics(local *identity.Identity, version string) {
	role := local.GetPrincipal().Role
	monitor.registry.MustRegister(
		prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{
				Name:        "pomona_build_info",
				Help:        "Always 1.",
				ConstLabels: prometheus.Labels{"role": string(role), "version": version},
			},
			func() float64 { return 1 },
		),
		NewGauge("pomona_ready", "1 if /health/ready succeeds.", func() float64 { return ConvertBool(monitor.checkReadiness() == nil) }),
		NewGauge("pomona_manifest_sequence", "The sequence number of the manifest in use.",
			func() float64 { return float64(local.GetManifest().Sequence) }),
		NewGauge(
			"pomona_certificate_expiry_timestamp_seconds",
			"When the certificate in use, or its CA's, expires. 0 if it is no longer valid.",
			func() float64 {
				certificate, err := local.GetManifest().VerifyCertificate(local.GetCredential().ToTLSCertificate().Certificate[0],
					time.Now())
				if err != nil {
					return 0
				}
				return float64(certificate.NotAfter.Unix())
			},
		),
	)
	// An agent's CPU time and allocations depend on the size of its secret sample.
	if role != identity.RoleClient {
		monitor.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		monitor.registry.MustRegister(fanOutHistogram, fanOutLastCounter)
	}
}

func (monitor *monitor) checkReadiness() error {
	checkRole := monitor.checkRole.Load()
	switch {
	case monitor.lifetime.Err() != nil:
		return errors.New("stopping")
	case checkRole == nil:
		return errors.New("starting")
	}
	return (*checkRole)()
}

func (monitor *monitor) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if err := monitor.checkReadiness(); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ready")
}

func findMonitor(ctx context.Context) (*monitor, bool) {
	monitor, found := ctx.Value(monitorKey{}).(*monitor)
	return monitor, found
}

// Register exports metrics. It panics if one of them is already exported.
func Register(ctx context.Context, metrics ...prometheus.Collector) {
	if monitor, found := findMonitor(ctx); found {
		monitor.registry.MustRegister(metrics...)
	}
}

// SetReadinessCheck makes the process ready whenever check returns nil, until shutdown begins. The
// text of check's error is public.
func SetReadinessCheck(ctx context.Context, check func() error) {
	if monitor, found := findMonitor(ctx); found {
		monitor.checkRole.Store(&check)
	}
}

// MarkReady makes the process ready until shutdown begins.
func MarkReady(ctx context.Context) { SetReadinessCheck(ctx, func() error { return nil }) }

// NewGauge returns a gauge that calls getValue at each scrape.
func NewGauge(name, help string, getValue func() float64) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
}

// ConvertBool returns 1 for true and 0 for false.
func ConvertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
