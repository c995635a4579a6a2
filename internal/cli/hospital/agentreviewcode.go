package hospital

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/study/bundle"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/training/agent/approval"
	"github.com/pomona-consortium/pomona/internal/training/agent/daemon"
)

type codeReview struct {
	Digest bundle.Digest `json:"bundle"`
	bundle.Manifest
	Files map[string]string `json:"files"`
	// ComparedStudy is the approved study whose bundle is the most similar, if Difference from it is shorter than the files.
	ComparedStudy string `json:"compared_study,omitempty"`
	Difference    string `json:"difference,omitempty"`

	bundle *bundle.Bundle
}

// addCode requires a study with a bundle. With isFull it compares none.
func (result *review) addCode(
	ctx context.Context, session *common.Session, loaded *config.Config, approvals *approval.Store, spec *studyspec.Spec, isFull bool,
) error {
	code, err := daemon.FetchBundle(ctx, session.Ledger, spec)
	if err != nil {
		return err
	}
	result.Code = &codeReview{Digest: code.Digest, Manifest: code.Manifest, Files: map[string]string{}, bundle: code}
	for path, content := range code.ContentsByPath {
		result.Code.Files[path] = string(content)
	}
	if loaded.Runner == nil {
		result.addProblem(errors.New("the agent's configuration has no table [runner]"))
	}
	for _, name := range slices.Sorted(maps.Keys(code.FrozenWeights)) {
		result.addProblem(daemon.CheckWeights(loaded, code.FrozenWeights[name]))
	}
	if isFull {
		return nil
	}
	approvedSpecs, err := fetchApprovedSpecs(ctx, session, approvals, result)
	shortestLength := len(code.FormatFiles())
	for _, approvedSpec := range approvedSpecs {
		approved, err := daemon.FetchBundle(ctx, session.Ledger, approvedSpec)
		if err != nil {
			return err
		}
		if difference := code.FormatDifference(approved); len(difference) < shortestLength {
			result.Code.ComparedStudy, result.Code.Difference, shortestLength = approvedSpec.GetName(), string(difference), len(difference)
		}
	}
	return err
}

// fetchApprovedSpecs returns one other study of the reviewed project for each bundle that this agent has approved and not revoked.
func fetchApprovedSpecs(ctx context.Context, session *common.Session, approvals *approval.Store, reviewed *review) ([]*studyspec.Spec, error) {
	records, err := approvals.ListRecords()
	if err != nil {
		return nil, err
	}
	var specs []*studyspec.Spec
	isListed := map[string]bool{"": true}
	for _, record := range records {
		if record.IsRevoked || record.IsSuspended || record.Study == reviewed.Study {
			continue
		}
		response, err := session.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: record.Study})
		if err != nil && apierror.GetReason(err) != apierror.NotFound {
			return nil, fmt.Errorf("read the approved study %q: %w: pass --full to compare with none", record.Study, err)
		}
		spec, err := studyspec.Parse(response.GetStudy().GetSpec())
		if err != nil || spec.Hash != record.Hash || response.GetStudy().GetProject() != reviewed.Project {
			continue
		}
		if digest := string(spec.GetCode().GetBundleSha256()); !isListed[digest] {
			specs, isListed[digest] = append(specs, spec), true
		}
	}
	return specs, nil
}

// formatText accepts a nil review.
func (code *codeReview) formatText() string {
	switch {
	case code == nil:
		return ""
	case code.ComparedStudy == "":
		return "\n" + string(code.bundle.FormatFiles())
	case code.Difference == "":
		return fmt.Sprintf("\nThe bundle is the same as that of the approved study %s. --full shows it.\n", code.ComparedStudy)
	default:
		return fmt.Sprintf("\nThe difference from the bundle of the approved study %s (--full shows all code):\n%s", code.ComparedStudy, code.Difference)
	}
}
