package ledgerclient

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/pomona-consortium/pomona/internal/identity"
)

// A client learns leaders only from its own calls, so an idle one would not notice that all its nodes are replaced.
// Every process polls the manifest, though, and the answer announces some current nodes to all of its clients.
const (
	// announcementHeader holds addresses, separated by spaces.
	announcementHeader = "Pomona-Nodes"
	// MaxAnnouncedCount bounds the addresses of one announcement.
	MaxAnnouncedCount = 5
)

// WriteAnnouncement adds the addresses of some ledger nodes to a response's header.
func WriteAnnouncement(header http.Header, addresses []string) {
	header.Set(announcementHeader, strings.Join(addresses, " "))
}

// announcement has the latest addresses for the clients that started with the same ones. It is safe for concurrent use.
type announcement struct{ addresses atomic.Pointer[[]string] }

type announcementKey struct {
	deploymentID        identity.DeploymentID
	configuredAddresses string
}

// announcements maps an announcementKey to its *announcement.
var announcements sync.Map

func getSharedAnnouncement(deploymentID identity.DeploymentID, configuredAddresses []string) *announcement {
	shared, _ := announcements.LoadOrStore(announcementKey{deploymentID, strings.Join(configuredAddresses, " ")}, &announcement{})
	return shared.(*announcement)
}

// readHeader ignores a response without an announcement.
func (latest *announcement) readHeader(header http.Header) {
	addresses := strings.Fields(header.Get(announcementHeader))
	addresses = addresses[:min(len(addresses), MaxAnnouncedCount)]
	if previous := latest.addresses.Load(); len(addresses) > 0 && (previous == nil || !slices.Equal(*previous, addresses)) {
		latest.addresses.Store(&addresses)
	}
}
