package identity

import (
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func newTestDeployment(t testing.TB) *Deployment {
	t.Helper()
	deployment, err := NewDeployment(DeploymentOptions{HospitalCount: 5})
	testutil.RequireErrorText(t, err, "")
	return deployment
}

func issueCredential(t testing.TB, deployment *Deployment, principalText string, options IssueOptions) *Credential {
	t.Helper()
	principal, err := ParsePrincipal(principalText)
	testutil.RequireErrorText(t, err, "")
	credential, err := deployment.Authorities[principal.Hospital].IssueCredential(principal, options)
	testutil.RequireErrorText(t, err, "")
	return credential
}
