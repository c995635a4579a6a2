package rotation_test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ledger/service"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	modelCall  = "GET /v1/studies/heart/models/0"
	uploadCall = "POST /v1/uploads"
	raftCall   = "GET " + replication.PeerPath
)

// expectedRolesByServer lists the allowed roles of each method or path. The ledger's own tests
// compare its table with an independent one.
var expectedRolesByServer = map[identity.Role]map[string]string{
	identity.RoleAggregator: {
		"AwaitAttempt": "client relay", "AwaitModel": "client relay", "Join": "client", "JoinBatch": "relay",
		"GetClientKeys": "client relay", modelCall: "client relay", uploadCall: "client relay",
		"PostponeUpload": "client relay", "ReportOverdueClient": "relay",
	},
	identity.RoleRelay: {
		"AwaitAttempt": "client", "AwaitModel": "client",
		"Join": "client", "GetClientKeys": "client", "ConnectStudy": "client", "AwaitSum": "client",
		"PostponeUpload": "client", "ProbeRelay": "client hospital", modelCall: "client", uploadCall: "client",
		"POST /pomona.v1.RelayService/LocateStudies": "client",
	},
	identity.RoleTrustee: {
		"GetNonce":      "aggregator",
		"AddClientKeys": "aggregator",
		"PrepareRound":  "aggregator",
		"RevealShares":  "aggregator",
	},
}

// listCalls returns "METHOD PATH" of every call that any server has.
func listCalls() []string {
	calls := []string{modelCall, uploadCall, raftCall}
	for _, file := range []protoreflect.FileDescriptor{
		pomonav1.File_pomona_v1_ledger_proto, peerv1.File_pomona_peer_v1_peer_proto,
		pomonav1.File_pomona_v1_aggregator_proto, pomonav1.File_pomona_v1_relay_proto, pomonav1.File_pomona_v1_trustee_proto,
	} {
		for serviceIndex := range file.Services().Len() {
			descriptor := file.Services().Get(serviceIndex)
			for index := range descriptor.Methods().Len() {
				calls = append(calls, "POST /"+string(descriptor.FullName())+"/"+string(descriptor.Methods().Get(index).Name()))
			}
		}
	}
	return calls
}

func isAllowed(server identity.Role, call string, caller identity.Role) bool {
	if server != identity.RoleLedger {
		roles := expectedRolesByServer[server][call] + expectedRolesByServer[server][call[strings.LastIndex(call, "/")+1:]]
		return slices.Contains(strings.Fields(roles), string(caller))
	}
	if call == raftCall || strings.HasPrefix(call, "POST /pomona.peer.") {
		return caller == identity.RoleLedger
	}
	return slices.Contains(service.GetPermissions()[strings.TrimPrefix(call, "POST ")], caller)
}

// sendEmptyCall returns the HTTP status, or 0 if the server refused the connection.
func sendEmptyCall(t *testing.T, client *http.Client, address, call string) int {
	method, path, _ := strings.Cut(call, " ")
	request := testutil.Must(http.NewRequestWithContext(t.Context(), method, transport.FormatURL(address)+path, nil))
	request.Header.Set("Content-Type", "application/proto")
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

// Every caller keeps the first manifest, so each refusal is the server's.
func TestEveryCallAgainstEveryCertificate(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Topology: localcluster.Topology{
		LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1, AggregatorCount: 1, HospitalCount: 4, RelaysPerHospital: 1,
	}})
	deployment, foreign := cluster.Deployment, identitytest.NewDeployment(t, identity.DeploymentOptions{})
	addressesByServer := map[identity.Role]string{
		identity.RoleLedger: cluster.LedgerNodes[0].Address, identity.RoleAggregator: cluster.Aggregators[0].Address,
		identity.RoleRelay: cluster.Relays[0].Address, identity.RoleTrustee: cluster.Trustees[0].Address,
	}
	type clientKey struct {
		kind           string
		caller, server identity.Role
	}
	clients, draft := map[clientKey]*http.Client{}, deployment.GetManifest().DraftSuccessor(time.Now())
	for _, caller := range identity.ListRoles() {
		principal := identity.Principal{Role: caller, Name: "1"}
		if caller.IsHospitalRole() {
			principal.Hospital, principal.Name = "hospital-0", "trustee-0"
		}
		authority := deployment.Authorities[principal.Hospital]
		credentialsByKind := map[string]*identity.Credential{
			"valid":   testutil.Must(authority.IssueCredential(principal, identity.IssueOptions{})),
			"revoked": testutil.Must(authority.IssueCredential(principal, identity.IssueOptions{})),
			"expired": testutil.Must(authority.IssueCredential(principal, identity.IssueOptions{NotAfter: time.Now().Add(-time.Minute)})),
			"foreign": testutil.Must(foreign.IssueIdentity(principal)).GetCredential(),
		}
		revoked := testutil.Must(deployment.GetManifest().ParseRequest(credentialsByKind["revoked"].EncodeCertificatePEM()))
		draft.AddRevocation(identity.Revocation{Principal: principal.String(), Key: revoked.PublicKey})
		for kind, credential := range credentialsByKind {
			for server := range addressesByServer {
				client := transport.NewDialer(identity.NewIdentity(deployment.ManifestStore, credential),
					nil).NewControlClient(transport.Peer{Role: server}, transport.WithFailureTimeout(time.Minute))
				t.Cleanup(client.CloseIdleConnections)
				clients[clientKey{kind, caller, server}] = client
			}
		}
	}

	// The certificates that will be revoked have open connections.
	const probeCall = "GET /absent"
	for key, client := range clients {
		if key.kind == "revoked" && sendEmptyCall(t, client, addressesByServer[key.server], probeCall) != http.StatusForbidden {
			t.Fatalf("%+v cannot connect before its revocation", key)
		}
	}
	for _, keys := range deployment.TrusteeKeys {
		testutil.Must(draft.AddSignature(keys))
	}
	admin := testutil.Must(config.Load(cluster.GetAdminConfigPath()))
	ledger := ledgerclient.New(admin.NewDialer(), admin.LedgerAddresses)
	defer ledger.Close()
	testutil.Must(ledger.PublishManifest(t.Context(), &pomonav1.PublishManifestRequest{Manifest: draft.EncodeJSON()}))
	for key, client := range clients {
		if key.kind == "revoked" {
			testutil.WaitUntil(t, string(key.server)+" closes the connection of a revoked "+string(key.caller), func() bool {
				return sendEmptyCall(t, client, addressesByServer[key.server], probeCall) == 0
			})
		}
	}

	for key, client := range clients {
		for _, call := range listCalls() {
			allowed := isAllowed(key.server, call, key.caller)
			// A handshake for each call is costly, and a valid certificate shows that the role is denied.
			if key.kind != "valid" && !allowed {
				continue
			}
			status := sendEmptyCall(t, client, addressesByServer[key.server], call)
			if (status == 0) != (key.kind != "valid") || (status == http.StatusForbidden) == allowed {
				t.Errorf("%s, %+v: status is %d, and the role's permission is %t", call, key, status, allowed)
			}
		}
	}

	outsider := transport.NewDialer(identitytest.IssueIdentity(t, deployment, "client/hospital-1/agent"),
		nil).NewControlClient(transport.Peer{Role: identity.RoleRelay})
	defer outsider.CloseIdleConnections()
	for _, call := range listCalls() {
		if status := sendEmptyCall(t, outsider, addressesByServer[identity.RoleRelay], call); status != http.StatusForbidden {
			t.Errorf("%s at another hospital's relay: status is %d, expected 403", call, status)
		}
	}
}
