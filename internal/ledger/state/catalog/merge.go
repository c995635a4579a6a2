package catalog

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// The catalog decides which tokens are one person, so that concurrent merges cannot form a cycle.
//
//	"m" duplicate's digest:16   the kept token's digest
//	"p" kept token's digest:16  PersonRecord
//	"u" duplicate's digest:16   RecordMerge, until its tokens are known to be suspended (cluster version 3)
//	"#ceilings"                the digest of the latest AdvanceCeilingCursor (cluster version 3)
const (
	duplicatePrefix   = "m"
	personPrefix      = "p"
	unconfirmedPrefix = "u"
	ceilingCursorKey  = "#ceilings"

	// MaxPersonTokenCount bounds the calls of one merge.
	MaxPersonTokenCount = 64
	// maxListedMergeCount bounds one answer to ListUnconfirmedMerges.
	maxListedMergeCount = 1000
	// maxListedPersonCount bounds one answer to ListUncheckedPersons.
	maxListedPersonCount = 64
)

// ReadPerson returns the person that has digest. A token that was never merged is a person by itself.
func (catalog *Catalog) ReadPerson(digest []byte) *statev1.PersonRecord {
	if keptDigest, found := catalog.store.Get(append([]byte(duplicatePrefix), digest...)); found {
		digest = keptDigest
	}
	if encoded, found := catalog.store.Get(append([]byte(personPrefix), digest...)); found {
		return decodePerson(encoded)
	}
	return &statev1.PersonRecord{TokenDigests: [][]byte{digest}}
}

// ListPersons returns every person that has several tokens.
func (catalog *Catalog) ListPersons() (persons []*statev1.PersonRecord) {
	catalog.store.Scan([]byte(personPrefix), statestore.GetPrefixEnd([]byte(personPrefix)), func(_, encoded []byte) bool {
		persons = append(persons, decodePerson(encoded))
		return true
	})
	return persons
}

func (catalog *Catalog) listUncheckedPersons() (persons []*statev1.PersonRecord) {
	cursor, _ := catalog.store.Get([]byte(ceilingCursorKey))
	start := slices.Concat([]byte(personPrefix), cursor, []byte{0})
	catalog.store.Scan(start, statestore.GetPrefixEnd([]byte(personPrefix)), func(_, encoded []byte) bool {
		persons = append(persons, decodePerson(encoded))
		return len(persons) < maxListedPersonCount
	})
	return persons
}

func (catalog *Catalog) advanceCeilingCursor(command *statev1.AdvanceCeilingCursor) []byte {
	if cursor, _ := catalog.store.Get([]byte(ceilingCursorKey)); bytes.Compare(command.KeptDigest, cursor) > 0 {
		catalog.store.Set([]byte(ceilingCursorKey), command.KeptDigest)
	}
	return statestore.Marshal(&statev1.CatalogResult{})
}

func decodePerson(encoded []byte) *statev1.PersonRecord {
	person := new(statev1.PersonRecord)
	if proto.Unmarshal(encoded, person) != nil {
		panic("a person's record in the catalog is corrupt")
	}
	return person
}

func (catalog *Catalog) recordMerge(command *statev1.RecordMerge) []byte {
	if len(command.KeptDigest) != patient.DigestSize || len(command.DuplicateDigest) != patient.DigestSize ||
		bytes.Equal(command.KeptDigest, command.DuplicateDigest) {
		return reject(apierror.InvalidArgument, "kept_token and duplicate_token must be two different tokens")
	}
	kept, duplicate := catalog.ReadPerson(command.KeptDigest), catalog.ReadPerson(command.DuplicateDigest)
	isSamePerson := bytes.Equal(kept.TokenDigests[0], duplicate.TokenDigests[0])
	isDuplicateInUse := bytes.Equal(duplicate.TokenDigests[0], command.DuplicateDigest)
	switch tokenCount := len(kept.TokenDigests) + len(duplicate.TokenDigests); {
	case isSamePerson && isDuplicateInUse:
		return reject(apierror.Conflict, "an earlier merge of these tokens kept duplicate_token: swap the two tokens")
	case isSamePerson:
	case !isDuplicateInUse:
		return reject(apierror.Conflict, "duplicate_token is already merged into a third token: name that token instead")
	case !bytes.Equal(kept.TokenDigests[0], command.KeptDigest):
		return reject(apierror.Conflict, "kept_token is already merged into a third token: name that token instead")
	case tokenCount > MaxPersonTokenCount:
		return reject(apierror.InvalidArgument,
			"the person would have %d tokens, expected at most %d", tokenCount, MaxPersonTokenCount)
	}
	if !isSamePerson && command.Caller != nil {
		catalog.store.Set(append([]byte(unconfirmedPrefix), command.DuplicateDigest...), statestore.Marshal(command))
	}
	return statestore.Marshal(&statev1.CatalogResult{
		Person: catalog.JoinPersons(command), UnconfirmedMerges: catalog.listUnconfirmedMerges(command.DuplicateDigest),
	})
}

func (catalog *Catalog) confirmMerge(command *statev1.ConfirmMerge) []byte {
	catalog.store.Delete(append([]byte(unconfirmedPrefix), command.DuplicateDigest...))
	return statestore.Marshal(&statev1.CatalogResult{})
}

// listUnconfirmedMerges selects the merge of duplicateDigest, or all of them if it is nil.
func (catalog *Catalog) listUnconfirmedMerges(duplicateDigest []byte) (merges []*statev1.RecordMerge) {
	prefix := append([]byte(unconfirmedPrefix), duplicateDigest...)
	catalog.store.Scan(prefix, statestore.GetPrefixEnd(prefix), func(_, encoded []byte) bool {
		merge := new(statev1.RecordMerge)
		if proto.Unmarshal(encoded, merge) != nil {
			panic("an unconfirmed merge's record in the catalog is corrupt")
		}
		merges = append(merges, merge)
		return len(merges) < maxListedMergeCount
	})
	return merges
}

// JoinPersons makes the two tokens one person, and returns it. A restore calls it for receipts, in any order.
func (catalog *Catalog) JoinPersons(merge *statev1.RecordMerge) *statev1.PersonRecord {
	kept, duplicate := catalog.ReadPerson(merge.KeptDigest), catalog.ReadPerson(merge.DuplicateDigest)
	keptDigest := slices.Clone(kept.TokenDigests[0])
	if bytes.Equal(keptDigest, duplicate.TokenDigests[0]) {
		return kept
	}
	for _, digest := range duplicate.TokenDigests {
		catalog.store.Set(append([]byte(duplicatePrefix), digest...), keptDigest)
	}
	kept.TokenDigests = append(kept.TokenDigests, duplicate.TokenDigests...)
	catalog.store.Delete(append([]byte(personPrefix), duplicate.TokenDigests[0]...))
	catalog.store.Set(append([]byte(personPrefix), keptDigest...), statestore.Marshal(kept))
	return kept
}
