package ledgerclient

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// pagingRehearsal is a rehearsal that answers ListProjects by after_name. It refuses paged if it has the key fourthVersionKey.
type pagingRehearsal map[string]*pomonav1.ListProjectsResponse

const fourthVersionKey = "version 4"

func (pages pagingRehearsal) RoundTrip(httpRequest *http.Request) (*http.Response, error) {
	request, recorder := &pomonav1.ListProjectsRequest{}, httptest.NewRecorder()
	if err := proto.Unmarshal(testutil.Must(io.ReadAll(httpRequest.Body)), request); err != nil {
		return nil, err
	}
	if request.Paged && pages[fourthVersionKey] != nil {
		err := connect.NewErrorWriter().Write(recorder, httpRequest, apierror.New(apierror.InvalidArgument, "unknown field 1"))
		return recorder.Result(), err
	}
	MarkRehearsal(recorder.Header())
	recorder.Header().Set("Content-Type", "application/proto")
	_, err := recorder.Write(testutil.Must(proto.Marshal(pages[request.AfterName])))
	return recorder.Result(), err
}

func (pages pagingRehearsal) newClient() *Client {
	return &Client{httpClient: &http.Client{Transport: pages}, getLedgerID: getNoLedgerID, nodes: newNodeSelector([]string{"a"})}
}

func TestProjectListJoinsPages(t *testing.T) {
	projects, grants := []*pomonav1.Project{{Name: "heart"}, {Name: "lung"}}, []*pomonav1.Grant{{Study: "asthma"}, {Study: "valve"}}
	expected := &pomonav1.ListProjectsResponse{Projects: projects, Grants: grants}
	for _, node := range []pagingRehearsal{
		{"": {Projects: projects[:1], Grants: grants[1:], NextAfterName: "heart"}, "heart": {Projects: projects[1:], Grants: grants[:1]}},
		{"": expected, fourthVersionKey: {}},
	} {
		if actual := testutil.Must(node.newClient().ListProjects(t.Context(), &pomonav1.ListProjectsRequest{})); !proto.Equal(actual, expected) {
			t.Errorf("the list is %v, expected %v", actual, expected)
		}
	}
}

func TestClientWarnsOfARehearsal(t *testing.T) {
	client := pagingRehearsal{"": {}}.newClient()
	testutil.Must(client.ListProjects(t.Context(), &pomonav1.ListProjectsRequest{}))
	if !client.hasRehearsalWarning.Load() {
		t.Error("the client has logged no warning, expected one for the header")
	}
}
