package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

func TestServerAuthorizesByRoleOnBothProtocols(t *testing.T) {
	server := startTestServer(t)
	for _, testCase := range []struct{ principal, path, expectedError string }{
		{"researcher/ada", "/public/anything", ""},
		{"operator/admin", "/public/admin", ""},
		{"researcher/ada", "/public/admin", "permission_denied: researcher/ada may not call /public/admin"},
		{"researcher/ada", "/public/x/../admin", "permission_denied"},
		{"researcher/ada", "/public/%61dmin", "permission_denied"},
		{"client/hospital-1/agent", "/uploads/7", ""},
		{"operator/admin", "/uploads/7", "permission_denied: operator/admin may not call POST /uploads/{id}"},
		{"operator/admin", "/unlisted", "which no role may call"},
	} {
		for protocol, client := range newClientsByProtocol(server.newDialer(t, testCase.principal, nil), ledgerPeer) {
			previousCount := server.requestCount.Load()
			text, err := server.postBody(client, testCase.path, nil)
			checkError(t, err, testCase.expectedError)
			if expected := protocol + " " + testCase.principal; err == nil && text != expected {
				t.Errorf("response is %q, expected %q", text, expected)
			}
			if err != nil && server.requestCount.Load() != previousCount {
				t.Errorf("%s: denied request for %s reached the handler", protocol, testCase.path)
			}
		}
	}
}

func TestServerDeniesBeforeReadingTheBody(t *testing.T) {
	server := startTestServer(t)
	endlessBody, bodyWriter := io.Pipe()
	defer bodyWriter.Close()
	_, err := server.postBody(server.newDialer(t, "researcher/ada", nil).NewControlClient(ledgerPeer), "/uploads/7", endlessBody)
	checkError(t, err, "permission_denied")
}

func TestServerBoundsTheBody(t *testing.T) {
	server := startTestServer(t)
	client := server.newDialer(t, "operator/admin", nil).NewControlClient(ledgerPeer)
	body := make([]byte, testMaxBodyBytes+1)
	_, err := server.postBody(client, "/public/", bytes.NewReader(body[1:]))
	checkError(t, err, "")
	_, err = server.postBody(client, "/public/", bytes.NewReader(body))
	checkError(t, err, "resource_exhausted: request body has 8388609 bytes")
	unknownLengthBody := io.MultiReader(bytes.NewReader(body))
	_, err = server.postBody(client, "/public/", unknownLengthBody)
	checkError(t, err, "request body too large")
}

func TestServerRefusesInvalidClients(t *testing.T) {
	server := startTestServer(t)
	valid := identitytest.IssueIdentity(t, server.deployment, "operator/admin").GetCredential()
	foreign := identitytest.IssueIdentity(t, identitytest.NewDeployment(t, identity.DeploymentOptions{}), "operator/admin").GetCredential()
	expired, err := server.deployment.Authorities[""].IssueCredential(valid.GetPrincipal(),
		identity.IssueOptions{NotAfter: time.Now().Add(-time.Minute)})
	checkError(t, err, "")
	wrongKey := valid.ToTLSCertificate()
	wrongKey.PrivateKey = foreign.ToTLSCertificate().PrivateKey
	for name, testCase := range map[string]struct {
		certificate *tls.Certificate
		maxVersion  uint16
	}{
		"valid":          {valid.ToTLSCertificate(), tls.VersionTLS13},
		"no certificate": {&tls.Certificate{}, tls.VersionTLS13},
		"foreign":        {foreign.ToTLSCertificate(), tls.VersionTLS13},
		"expired":        {expired.ToTLSCertificate(), tls.VersionTLS13},
		"wrong key":      {wrongKey, tls.VersionTLS13},
		"TLS 1.2":        {valid.ToTLSCertificate(), tls.VersionTLS12},
	} {
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{
			InsecureSkipVerify:   true,
			MaxVersion:           testCase.maxVersion,
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return testCase.certificate, nil },
		}}}
		if _, err := server.postBody(client, "/public/", nil); (err == nil) != (name == "valid") {
			t.Errorf("%s: error is %v", name, err)
		}
	}
	if requestCount := server.requestCount.Load(); requestCount != 1 {
		t.Errorf("request count is %d, expected 1", requestCount)
	}
}

func TestConnectionClosesWhenTheCertificateExpires(t *testing.T) {
	t.Parallel()
	server, notAfter := startTestServer(t), time.Now().Add(4*time.Second).Truncate(time.Second)
	server.mux.HandleFunc("/public/stream", func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	credential, err := server.deployment.Authorities[""].IssueCredential(identity.NewLedgerPrincipal(2),
		identity.IssueOptions{NotAfter: notAfter})
	checkError(t, err, "")
	client := NewDialer(identity.NewIdentity(server.deployment.ManifestStore, credential), nil).NewVectorClient(ledgerPeer)
	_, err = server.postBody(client, "/public/stream", nil)
	checkError(t, err, "unavailable")
	if time.Now().Before(notAfter) {
		t.Errorf("request failed before the expiry at %s: %v", notAfter, err)
	}
}

func TestAuthorizerChecksExpiryOnEveryRequest(t *testing.T) {
	peer := &identity.Certificate{Principal: identity.NewLedgerPrincipal(2), NotAfter: time.Now().Add(-time.Second)}
	authorizer := newAuthorizer(Permissions{"/": identity.ListRoles()}, "", 1, http.NotFoundHandler())
	checkError(t, authorizer.checkRequest(peer, httptest.NewRequest(http.MethodGet, "/", nil), ""), "unauthenticated")
}

func TestShutdownFinishesShortRequestsAndCancelsLongOnes(t *testing.T) {
	t.Parallel()
	server := startTestServer(t)
	entered, released := make(chan struct{}), make(chan struct{})
	server.mux.HandleFunc("/public/short", func(http.ResponseWriter, *http.Request) { entered <- struct{}{}; <-released })
	server.mux.HandleFunc("/public/long",
		func(_ http.ResponseWriter, request *http.Request) { entered <- struct{}{}; <-request.Context().Done() })
	client := server.newDialer(t, "operator/admin", nil).NewVectorClient(ledgerPeer)
	startRequest := func(path string) <-chan error {
		result := make(chan error, 1)
		go func() {
			_, err := server.postBody(client, path, nil)
			result <- err
		}()
		<-entered
		return result
	}
	shortResult, longResult := startRequest("/public/short"), startRequest("/public/long")
	server.httpServer.RegisterOnShutdown(func() { close(released) })
	checkError(t, server.shutDown(), "")
	checkError(t, <-shortResult, "")
	checkError(t, <-longResult, "unavailable")
}

func TestConnectCallsAreUncompressedAndAuthorized(t *testing.T) {
	server := startTestServer(t)
	const procedure = "/public/admin"
	server.mux.Handle(
		procedure,
		connect.NewUnaryHandlerSimple(
			procedure,
			func(ctx context.Context, request *wrapperspb.StringValue) (*wrapperspb.StringValue, error) {
				callInfo, _ := connect.CallInfoForHandlerContext(ctx)
				if header := fmt.Sprint(callInfo.RequestHeader()); strings.Contains(header, "gzip") {
					return nil, fmt.Errorf("header offers compression: %s", header)
				}
				return wrapperspb.String(request.Value + GetPrincipal(ctx).Name), nil
			},
			NewHandlerOptions(),
		),
	)
	for _, protocol := range []connect.ClientOption{connect.WithClientOptions(), connect.WithGRPC()} {
		callProcedure := func(principal string) (*connect.Response[wrapperspb.StringValue], error) {
			httpClient := server.newDialer(t, principal, nil).NewControlClient(ledgerPeer)
			client := connect.NewClient[wrapperspb.StringValue, wrapperspb.StringValue](httpClient,
				FormatURL(server.GetAddress())+procedure, NewClientOptions(), protocol)
			return client.CallUnary(t.Context(), connect.NewRequest(wrapperspb.String("name ")))
		}
		response, err := callProcedure("operator/admin")
		checkError(t, err, "")
		if response.Msg.Value != "name admin" {
			t.Errorf("response is %q, expected %q", response.Msg.Value, "name admin")
		}
		_, err = callProcedure("auditor/eve")
		checkError(t, err, "permission_denied: auditor/eve may not call")
		if reason := apierror.GetReason(err); reason != apierror.PermissionDenied {
			t.Errorf("reason is %v, expected %v", reason, apierror.PermissionDenied)
		}
	}
}
