package ledgerclient

import (
	"log/slog"
	"net/http"
)

// rehearsalHeader is "true" in every answer of the rehearsal of a restore.
const rehearsalHeader = "Pomona-Rehearsal"

// MarkRehearsal adds to a response's header that it is not from the production ledger.
func MarkRehearsal(header http.Header) { header.Set(rehearsalHeader, "true") }

// warnOfRehearsal logs the client's first response whose header has the mark of [MarkRehearsal].
func (client *Client) warnOfRehearsal(header http.Header) {
	if len(header[rehearsalHeader]) > 0 && !client.hasRehearsalWarning.Swap(true) {
		slog.Warn("this ledger is the rehearsal of a restore, and its answers are not production's")
	}
}
