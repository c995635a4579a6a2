package fleet

import (
	"errors"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestReadFromDeadMemberNamesItsAddress(t *testing.T) {
	deployment, address := identitytest.NewDeployment(t, identity.DeploymentOptions{HospitalCount: 4}), findFreeAddress()
	reader := testutil.Must(openExchange(deployment, "127.0.0.1:0", 0))
	defer reader.closeExchange(nil)
	reader.unreachableTimeout = 0
	_, err := fetchItem[verdict](t.Context(), reader, address, itemVerdict)
	if !errors.Is(err, errMemberUnreachable) || !strings.Contains(err.Error(), address) || !strings.Contains(err.Error(), "exhausted the memory") {
		t.Errorf("the error is %q, expected one that names %s and its possible causes", err, address)
	}
}
