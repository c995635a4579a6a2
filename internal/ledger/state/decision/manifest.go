package decision

import (
	"encoding/binary"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// requiredManifestKey holds the sequence of the highest RequireManifest command in 8 bytes, and is absent before the first.
const requiredManifestKey = "#manifest"

func (group *Group) readRequiredManifest() uint64 {
	if encoded, found := group.store.Get([]byte(requiredManifestKey)); found {
		return binary.BigEndian.Uint64(encoded)
	}
	return 0
}

func (group *Group) requireManifest(command *statev1.RequireManifest) *statev1.DecisionResult {
	if command.Sequence > group.readRequiredManifest() {
		group.store.Set([]byte(requiredManifestKey), binary.BigEndian.AppendUint64(nil, command.Sequence))
	}
	return &statev1.DecisionResult{}
}

// checkRoundManifest rejects a round whose proposer checked the signers against an outdated committee. round is nil for a
// direct transaction.
func (group *Group) checkRoundManifest(round *statev1.RoundCommit) *statev1.DecisionResult {
	if round == nil {
		return nil
	}
	if required := group.readRequiredManifest(); round.ManifestSequence < required {
		return reject(apierror.Stale, "the commit was checked against the trustees of manifest %d, expected at least %d",
			max(round.ManifestSequence, 1), required)
	}
	return nil
}
