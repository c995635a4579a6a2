package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// researcherFieldsByMessage lists all that a researcher may read about a study. None of it is a
// roster, an exact count or a budget. An Evaluation comes from the noised sum.
var researcherFieldsByMessage = map[protoreflect.Name]string{
	"GetStudyResponse":     "study",
	"ListStudiesResponse":  "studies",
	"ListAttemptsResponse": "attempts",
	"GetModelResponse":     "model weights",
	"ListModelsResponse":   "models",
	"GetReceiptResponse":   "receipt",
	"Study":                "name spec owner state state_reason current_round release_pending latest_version aggregator_name aggregator_address charged_slot latest_attempt undecided_state ceiling_shares allow_noisy_rounds project grant_units is_queued denied_percent peak_denied_percent max_denied_percent failure_reason is_denied_percent_complete measured_round_count",
	"Outcome":              "attempt state reason open_time_unix_ms model_sha256 evaluation",
	"AttemptID":            "study round attempt",
	"ModelVersion":         "version sha256 size_bytes pinned evaluation",
	"Evaluation":           "loss accuracy auroc patient_count noise",
	"Receipt":              "format_version attempt study_sha256 model_sha256 certificate decision_group position record_sha256 attestation",
	"SurvivorCertificate":  "digest signatures record_hash",
	"TrusteeSignature":     "trustee signature",
	"Attestation":          "certificate time_unix_ms signature",
}

func TestResearcherReadsOnlyListedFields(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Topology{LedgerNodeCount: 1, ShardCount: 1, DecisionGroupCount: 1})
	f.startStudy(newStudyRequest("study", 10))
	f.runRound("study", 1)
	f.reserveAttempt(f.openAttempt("study", 2), f.indexes...)

	getReceipt := &pomonav1.GetReceiptRequest{Study: "study", Version: 1}
	for _, response := range []proto.Message{
		testutil.Must(f.researcher.GetStudy(f.ctx, &pomonav1.GetStudyRequest{Study: "study"})),
		testutil.Must(f.researcher.ListStudies(f.ctx, &pomonav1.ListStudiesRequest{})),
		testutil.Must(f.researcher.ListAttempts(f.ctx, &pomonav1.ListAttemptsRequest{Study: "study"})),
		testutil.Must(f.researcher.GetModel(f.ctx, &pomonav1.GetModelRequest{Study: "study"})),
		testutil.Must(f.researcher.ListModels(f.ctx, &pomonav1.ListModelsRequest{Study: "study"})),
		testutil.Must(f.researcher.GetReceipt(f.ctx, getReceipt)),
	} {
		err := protorange.Range(response.ProtoReflect(), func(values protopath.Values) error {
			field := values.Index(-1).Step.FieldDescriptor()
			if field != nil && !slices.Contains(strings.Fields(researcherFieldsByMessage[field.Parent().Name()]), string(field.Name())) {
				t.Errorf("a researcher reads %s, which researcherFieldsByMessage does not list", values.Path)
			}
			return nil
		})
		if err != nil || proto.Size(response) == 0 {
			t.Errorf("%T is empty, or has the error %v", response, err)
		}
	}
	checkError(t, getError(f.NewClient("researcher/bob").GetReceipt(f.ctx, getReceipt)), apierror.PermissionDenied, "researcher/alice")
}
