package roundwire

import (
	"net/http"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/net/transport/transporttest"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

func TestUploadHoldsItsOwnersSharesUntilItEnds(t *testing.T) {
	pool, deployment := NewBufferPool(1<<20), identitytest.NewDeployment(t, identity.DeploymentOptions{})
	checkShares := func(isHeld bool) {
		for index, share := range pool.listOwnerShares("north", "sepsis", 1000) {
			isFree := share.TryAcquire(share.capacityBytes)
			if isFree {
				share.Release(share.capacityBytes)
			}
			if isFree == isHeld {
				t.Errorf("share %d: isFree is %t, expected %t", index, isFree, !isHeld)
			}
		}
	}
	tracker := NewUploadTracker(time.Time{}, GracePeriod, nil)
	tracker.AddClient(0)
	authorizeUpload := func(identity.Principal, *pomonav1.UploadHeader) (*UploadTarget, error) {
		return &UploadTarget{
			WordCount: 2, Hospital: "north", Lock: make(chan struct{}, 1), Tracker: tracker, ClientIndexes: []uint32{0},
			AddVector: func(secagg.Vector) (*pomonav1.UploadResponse, error) {
				checkShares(true)
				if uploadCount := tracker.clientsByIndex[0].uploadCount; uploadCount != 1 {
					t.Errorf("the tracker has %d uploads in progress, expected 1", uploadCount)
				}
				return &pomonav1.UploadResponse{Added: true}, nil
			},
		}, nil
	}
	mux := http.NewServeMux()
	mux.HandleFunc(UploadPattern, func(writer http.ResponseWriter, request *http.Request) {
		ServeUpload(writer, request, pool, authorizeUpload)
	})
	server := transporttest.StartServer(t, transport.ServerOptions{
		Identity:    identitytest.IssueIdentity(t, deployment, "aggregator/a"),
		Handler:     mux,
		Permissions: transport.Permissions{UploadPattern: {identity.RoleClient}},
	})
	client := transport.NewDialer(identitytest.IssueIdentity(t, deployment, "client/hospital-0/c"),
		nil).NewVectorClient(transport.Peer{Role: identity.RoleAggregator})
	defer client.CloseIdleConnections()

	header := &pomonav1.UploadHeader{Attempt: &pomonav1.AttemptID{Study: "sepsis"}}
	request, err := NewUploadRequest(t.Context(), server.GetAddress(), header, secagg.PackVector([]uint32{1, 2}, secagg.WholeBitWidth))
	if err != nil {
		t.Fatal(err)
	}
	if response, err := SendUpload(client, request); !response.GetAdded() {
		t.Fatalf("response is %v with error %v, expected the vector to be added", response, err)
	}
	checkShares(false)
}
