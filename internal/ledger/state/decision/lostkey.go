package decision

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// A shard's archived log can have a direct transaction's hold, or its charge, although the group's log ends before its
// opening. A restore keeps that charge, so the key must never open a second transaction. The shard has only the key's
// digest, which is too little for an audit record. The group therefore stores the digest, and refuses the key.
//
//	"#lost/" digest   the group's count of decision groups at the restore:4
const lostKeyPrefix = "#lost/"

type transactionDigest [budget.TransactionDigestSize]byte

// HashTransactionID returns the transaction_digest of a transaction's holds, or nil for a nil id.
func HashTransactionID(id *pomonav1.TransactionID) []byte {
	if id == nil {
		return nil
	}
	input := binary.AppendUvarint(make([]byte, 0, 128), uint64(len(id.Hospital)))
	hash := sha256.Sum256(append(append(input, id.Hospital...), id.Key...))
	return hash[:budget.TransactionDigestSize]
}

func (group *Group) loadLostKeys() (err error) {
	group.groupCountsByLostKey = map[transactionDigest]uint32{}
	prefix := []byte(lostKeyPrefix)
	group.store.Scan(prefix, statestore.GetPrefixEnd(prefix), func(key, value []byte) bool {
		if len(key) != len(prefix)+budget.TransactionDigestSize || len(value) != 4 {
			err = fmt.Errorf("the record at key %q is corrupt", key)
			return false
		}
		group.groupCountsByLostKey[transactionDigest(key[len(prefix):])] = binary.BigEndian.Uint32(value)
		return true
	})
	return err
}

// addLostKeys takes digests of [budget.TransactionDigestSize] bytes.
func (group *Group) addLostKeys(digests [][]byte) {
	for _, digest := range digests {
		if _, found := group.groupCountsByLostKey[transactionDigest(digest)]; !found {
			group.groupCountsByLostKey[transactionDigest(digest)] = group.getGroupCount()
			group.store.Set(append([]byte(lostKeyPrefix), digest...), binary.BigEndian.AppendUint32(nil, group.getGroupCount()))
		}
	}
}

// checkLostKey rejects a key without a record if a restore has charged it. The group keeps such a key through later
// delegations, because an added group lacks the digest. A key that it had delegated by then belongs to a group that has it.
func (group *Group) checkLostKey(id *pomonav1.TransactionID) *statev1.DecisionResult {
	if len(group.groupCountsByLostKey) == 0 {
		return nil
	}
	groupCount, found := group.groupCountsByLostKey[transactionDigest(HashTransactionID(id))]
	if delegatedCount := group.findDelegatedCount(id.Key); !found || delegatedCount > 0 && delegatedCount <= groupCount {
		return nil
	}
	return reject(apierror.Stale, "%s; reserve under a new key", DescribeEnd(&pomonav1.Outcome{
		Subject: &pomonav1.Outcome_Transaction{Transaction: id}, State: stateExpired, Reason: restorerecord.UnknownOutcomeReason,
	}))
}
