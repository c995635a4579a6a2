package history

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// A term is a number by which records are looked up. An index may name a child that has no matching record, and never
// omits one that has.
//
//	a patient's index                                   an access record admitted the patient
//	wideTerm                                            an access record has too many patients to list
//	keyTerms + 36 bits of a hash                        an audit record has the transaction's ID
//	attemptTerms + 32 bits of a hash, round / 16: 26    an audit record has an attempt of the study
//
// A posting is a term and a child's number: term * fanOut + child. The content of a part is a Zstandard frame with the
// differences between its ascending postings, as varints.
const (
	wideTerm     = 1 << 32
	keyTerms     = 1 << 58
	attemptTerms = 2 << 58

	keyHashBits     = 36
	roundBits       = 26
	roundsPerTerm   = 16
	fanOut          = 16
	minPartPostings = 1 << 16
)

// termRange includes both ends.
type termRange struct{ first, last uint64 }

func hashName(parts ...string) uint64 {
	input := make([]byte, 0, 128)
	for _, part := range parts {
		input = append(binary.AppendUvarint(input, uint64(len(part))), part...)
	}
	hash := sha256.Sum256(input)
	return binary.BigEndian.Uint64(hash[:])
}

func makeKeyTerm(id *pomonav1.TransactionID) uint64 {
	return keyTerms + hashName(id.GetHospital(), id.GetKey())>>(64-keyHashBits)
}

func makeAttemptTerm(study string, round uint64) uint64 {
	return attemptTerms + hashName(study)>>32<<roundBits + min(round/roundsPerTerm, 1<<roundBits-1)
}

func selectTerms(terms ...uint64) (ranges []termRange) {
	for _, term := range terms {
		ranges = append(ranges, termRange{term, term})
	}
	return ranges
}

func decodeRecord(encoded []byte) (*pomonav1.AuditRecord, error) {
	record := new(pomonav1.AuditRecord)
	return record, proto.Unmarshal(encoded, record)
}

// listTerms returns the segment's distinct terms in ascending order, and the latest time at which one of its subjects was opened.
func (segment *segment) listTerms() (terms []uint64, latestTimeUnixMs int64, err error) {
	for _, encoded := range segment.records {
		record, err := decodeRecord(encoded)
		if err != nil {
			return nil, 0, err
		}
		if attempt := record.Outcome.GetAttempt(); attempt != nil {
			terms = append(terms, makeAttemptTerm(attempt.Study, attempt.Round))
		} else if id := record.Outcome.GetTransaction(); id != nil {
			terms = append(terms, makeKeyTerm(id))
		}
		latestTimeUnixMs = max(latestTimeUnixMs, record.Outcome.GetOpenTimeUnixMs())
	}
	var members []patient.Index
	for _, encoded := range segment.accessRecords {
		var isListed bool
		if members, isListed = listMembers(members[:0], decision.FindAdmittedSet(encoded)); !isListed {
			terms = append(terms, wideTerm)
		}
		for _, member := range members {
			terms = append(terms, uint64(member))
		}
	}
	slices.Sort(terms)
	return slices.Clone(slices.Compact(terms)), latestTimeUnixMs, nil
}

func encodePart(postings []uint64) []byte {
	var differences []byte
	var previous uint64
	for _, posting := range postings {
		differences, previous = binary.AppendUvarint(differences, posting-previous), posting
	}
	return getEncoder().EncodeAll(differences, nil)
}

func decodePart(content []byte) ([]uint64, error) {
	differences, err := getDecoder().DecodeAll(content, nil)
	if err != nil {
		return nil, errMalformed
	}
	postings := make([]uint64, 0, min(len(differences), minPartPostings+fanOut))
	for posting := uint64(0); len(differences) > 0; {
		difference, length := binary.Uvarint(differences)
		if length <= 0 {
			return nil, errMalformed
		}
		posting, differences = posting+difference, differences[length:]
		postings = append(postings, posting)
	}
	return postings, nil
}

// termStream yields one child's distinct terms in ascending order.
type termStream struct {
	terms []uint64
	// readMore returns the next terms, or none at the end. It is nil if terms has all.
	readMore func() ([]uint64, error)
}

// mergeTerms passes the postings of children to writePart, in parts that never divide a term. It holds one part of each
// child, whatever the size of the index.
func mergeTerms(children []termStream, writePart func(postings []uint64) error) (err error) {
	var postings []uint64
	for {
		lowest := uint64(math.MaxUint64)
		for number := range children {
			child := &children[number]
			if len(child.terms) == 0 && child.readMore != nil {
				if child.terms, err = child.readMore(); err != nil {
					return err
				} else if len(child.terms) == 0 {
					child.readMore = nil
				}
			}
			if len(child.terms) > 0 {
				lowest = min(lowest, child.terms[0])
			}
		}
		isFinished := lowest == math.MaxUint64
		if len(postings) >= minPartPostings || isFinished && len(postings) > 0 {
			err, postings = writePart(postings), postings[:0]
		}
		if err != nil || isFinished {
			return err
		}
		for number := range children {
			if child := &children[number]; len(child.terms) > 0 && child.terms[0] == lowest {
				postings, child.terms = append(postings, lowest*fanOut+uint64(number)), child.terms[1:]
			}
		}
	}
}
