package audit

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

func encodeDirectCharge() []byte {
	hash := sha256.Sum256(nil)
	return statestore.Marshal(&pomonav1.AuditRecord{
		Position: 300, PreviousSha256: hash[:], RequestDigest: hash[:16], CommitDigest: hash[16:],
		Outcome: &pomonav1.Outcome{
			Subject: &pomonav1.Outcome_Transaction{Transaction: &pomonav1.TransactionID{Hospital: "north", Key: "analysis-1"}},
			State:   pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED, OpenTimeUnixMs: 1_800_000_000_000,
			NamedCount: 8, AdmittedCount: 7, ChargedCount: 6, CostUnits: []uint64{0, 1_000_000}, ChargesSha256: hash[:],
		},
	})
}

// checkScan compares an accepted record with the library's decoding and encoding.
func checkScan(t *testing.T, encoded []byte) {
	position, previousSHA256, isDirectCharge := scanDirectCharge(encoded)
	if !isDirectCharge {
		return
	}
	record := new(pomonav1.AuditRecord)
	if err := proto.Unmarshal(encoded, record); err != nil || !bytes.Equal(statestore.Marshal(record), encoded) ||
		record.Position != position || !bytes.Equal(record.PreviousSha256, previousSHA256) ||
		record.Outcome.GetTransaction() == nil || record.Outcome.State != directCharge.State {
		t.Fatalf("%x was accepted with position %d and previous hash %x, but decodes to %v with error %v", encoded, position, previousSHA256, record, err)
	}
}

func TestScanAcceptsOnlyCanonicalDirectCharges(t *testing.T) {
	encoded := encodeDirectCharge()
	if _, _, isDirectCharge := scanDirectCharge(encoded); !isDirectCharge {
		t.Fatalf("%x was rejected", encoded)
	}
	for offset := range encoded {
		checkScan(t, encoded[:offset])
		for value := range 256 {
			checkScan(t, slices.Concat(encoded[:offset], []byte{byte(value)}, encoded[offset+1:]))
			checkScan(t, slices.Concat(encoded[:offset], []byte{byte(value)}, encoded[offset:]))
		}
	}
}

func FuzzScanDirectCharge(f *testing.F) {
	f.Add(encodeDirectCharge())
	f.Fuzz(checkScan)
}
