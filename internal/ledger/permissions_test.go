package ledger_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgertest"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var expectedRolesByMethod = map[protoreflect.Name]string{
	"GetAllowanceHistogram": "operator auditor",
	"ListHospitalBudgets":   "hospital",
	"GetPatientPolicies":    "client",
	"GetUploadCharge":       "hospital client",

	"GetLayout":             "operator auditor researcher aggregator ledger hospital client relay trustee",
	"GetReadiness":          "operator auditor researcher hospital client",
	"GetStatus":             "operator auditor",
	"UpdateArchive":         "operator",
	"UpdateNodes":           "operator",
	"AddDecisionGroups":     "operator",
	"ExcuseNode":            "operator",
	"GetManifest":           "operator auditor researcher aggregator ledger hospital client relay trustee",
	"PublishManifest":       "operator hospital",
	"ExchangeManifest":      "ledger",
	"CreatePolicy":          "operator",
	"UpdatePolicy":          "operator",
	"ListPolicies":          "operator auditor hospital researcher client",
	"EnrollPatients":        "operator hospital",
	"ResolvePatients":       "operator hospital client",
	"WithdrawConsent":       "operator hospital",
	"WithdrawPatients":      "operator hospital",
	"MergePatients":         "operator",
	"GetPriorSpend":         "operator auditor",
	"CorrectPriorSpend":     "operator",
	"ConfirmPriorSpend":     "operator",
	"ListPriorSpendReviews": "operator auditor",
	"GetBudget":             "operator auditor hospital",
	"ListBudgets":           "operator auditor",
	"GetEnrollment":         "aggregator",
	"ReserveBudget":         "operator hospital",
	"CommitBudget":          "operator hospital",
	"BatchTransactions":     "operator hospital",
	"ReleaseBudget":         "operator hospital",
	"GetTransaction":        "operator hospital",
	"CreateProject":         "operator",
	"UpdateProject":         "operator",
	"ListProjects":          "operator auditor hospital researcher",
	"GetProject":            "operator auditor hospital researcher client",
	"GetBundle":             "operator auditor hospital researcher client",
	"CreateStudy":           "operator researcher",
	"GetStudy":              "operator auditor researcher aggregator hospital client relay trustee",
	"LocateStudies":         "client relay",
	"ListStudies":           "operator auditor hospital researcher",
	"SetStudyState":         "operator researcher",
	"ListAttempts":          "operator auditor researcher",
	"BatchReads":            "operator auditor hospital aggregator researcher",
	"GetModel":              "operator auditor hospital aggregator researcher",
	"ListModels":            "operator auditor hospital researcher",
	"UpdateStudy":           "operator researcher",
	"PinModel":              "operator researcher",
	"ListAuditRecords":      "operator auditor hospital",
	"ListAccessRecords":     "auditor",
	"GetReceipt":            "operator auditor hospital researcher",
	"RenewLease":            "aggregator",
	"OpenAttempt":           "aggregator",
	"ReserveAttempt":        "aggregator",
	"AbortAttempt":          "aggregator",
	"StageInitialWeights":   "operator researcher",
	"StageRoundValue":       "aggregator",
	"CommitAttempt":         "aggregator",
	"GetCommittedRound":     "aggregator trustee",
	"ReleaseModel":          "aggregator",
	"FailRound":             "aggregator",
	"WatchCatalog":          "ledger",
	"ExcusePeer":            "ledger",
	"ExecuteCall":           "ledger",
	"ListReplicas":          "ledger",
	"ExchangePolicies":      "ledger",
}

func startSingleNode(t *testing.T) *ledgertest.Cluster {
	return ledgertest.Start(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
}

func newHTTPClient(t *testing.T, cluster *ledgertest.Cluster, principal string) *http.Client {
	client := transport.NewDialer(identitytest.IssueIdentity(t, cluster.Deployment, principal),
		nil).NewControlClient(transport.ExpectLedgerNode(1))
	t.Cleanup(client.CloseIdleConnections)
	return client
}

// postMessage does not retry, so it fails if the node gets no CPU time for the client's failure timeout. Its tests are
// therefore not parallel: the other tests' clusters share this process's scheduler and garbage collector.
func postMessage(cluster *ledgertest.Cluster, client *http.Client, procedure string, message []byte) (statusCode int, body string) {
	//nolint:bodyclose // The linter does not see through Must.
	response := testutil.Must(client.Post(transport.FormatURL(cluster.Addresses[0])+procedure, "application/proto",
		bytes.NewReader(message)))
	defer response.Body.Close()
	return response.StatusCode, string(testutil.Must(io.ReadAll(response.Body)))
}

// An empty request also shows that no handler fails on unset fields.
func TestEveryCallAgainstEveryRole(t *testing.T) {
	cluster := startSingleNode(t)
	for _, role := range identity.ListRoles() {
		principal := identity.Principal{Role: role, Name: "1"}
		if role.IsHospitalRole() {
			principal.Hospital, principal.Name = "hospital-0", "trustee-0"
		}
		client := newHTTPClient(t, cluster, principal.String())
		for _, service := range []protoreflect.ServiceDescriptor{pomonav1.File_pomona_v1_ledger_proto.Services().Get(0), peerv1.File_pomona_peer_v1_peer_proto.Services().Get(0)} {
			for index := range service.Methods().Len() {
				method := service.Methods().Get(index).Name()
				expectedRoles, found := expectedRolesByMethod[method]
				if !found {
					t.Fatalf("expectedRolesByMethod lacks %s", method)
				}
				statusCode, body := postMessage(cluster, client, "/"+string(service.FullName())+"/"+string(method), nil)
				expectedCodes := []int{http.StatusForbidden}
				if slices.Contains(strings.Fields(expectedRoles), string(role)) {
					expectedCodes = []int{http.StatusOK, http.StatusBadRequest, http.StatusNotFound}
				}
				if !slices.Contains(expectedCodes, statusCode) {
					t.Errorf("%s as %s: status is %d with body %q, expected one of %v", method, role, statusCode, body, expectedCodes)
				}
			}
		}
	}
}

func TestOversizedRequestIsRefused(t *testing.T) {
	cluster := startSingleNode(t)
	_, body := postMessage(cluster, newHTTPClient(t, cluster, "operator/admin"), "/pomona.v1.LedgerService/EnrollPatients",
		make([]byte, transport.MaxMessageBytes+2048))
	if !strings.Contains(body, "67110912 bytes") {
		t.Errorf("body is %q, expected the request's size", body)
	}
}
