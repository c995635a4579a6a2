package history

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func readWholeSegment(f *twins) *segment {
	page := testutil.Must(f.sealer.readPage(f.t.Context(), &statev1.ReadHistory{EndPosition: math.MaxUint64, EndSequence: math.MaxUint64}))
	return &segment{records: page.Records, accessRecords: page.AccessRecords, sequences: page.Sequences}
}

// FuzzSegment checks that no content makes a decoder panic, and that a segment keeps records of any bytes.
func FuzzSegment(fuzzer *testing.F) {
	f := newTwins(fuzzer, 1, 0, smallWindow).start()
	f.runRandomCommands(30)
	sample := readWholeSegment(f)
	for _, seed := range slices.Concat([][]byte{sample.encode(), encodePart([]uint64{1, 1 << 62})}, sample.records, sample.accessRecords) {
		fuzzer.Add(seed)
	}
	fuzzer.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeSegment(data); err == nil {
			_, _, _ = decoded.listTerms()
		}
		_, _ = decodeVerbatimRecords(data)
		_, _ = decodePart(data)
		_, _ = decodeIndex(data)
		expected := &segment{
			records:       [][]byte{data, append(appendChainFields(nil, 1, hashContent(data)), data...)},
			accessRecords: [][]byte{data, data}, sequences: []uint64{3, math.MaxUint64},
		}
		if actual, err := decodeSegment(expected.encode()); err != nil || !actual.isEqual(expected) {
			t.Errorf("the decoded segment is %v with the error %v, expected %v", actual, err, expected)
		}
	})
}

func TestListedSetHasTheLibrarysEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		set := patient.NewSet(rapid.SliceOf(rapid.Uint32()).Draw(t, "members")...)
		if actual, expected := patient.AppendMembers([]byte{1}, set.ToArray())[1:], patient.EncodeSet(set); !slices.Equal(actual, expected) {
			t.Fatalf("the encoding is %x, expected %x", actual, expected)
		}
	})
}

func TestIndexPartsNeverDivideATerm(t *testing.T) {
	children, expectedCount := make([]termStream, fanOut), 0
	for number := range children {
		var terms []uint64
		for term := uint64(0); term < 60_000; term += uint64(number + 1) {
			terms, expectedCount = append(terms, term), expectedCount+1
		}
		children[number].readMore = func() (next []uint64, _ error) {
			next, terms = terms[:min(len(terms), 1000)], terms[min(len(terms), 1000):]
			return next, nil
		}
	}
	var all []uint64
	partCount := 0
	testutil.RequireNoError(t, mergeTerms(children, func(postings []uint64) error {
		if partCount++; len(all) > 0 && all[len(all)-1]/fanOut >= postings[0]/fanOut {
			t.Errorf("part %d starts within a term", partCount)
		}
		all = append(all, testutil.Must(decodePart(encodePart(postings)))...)
		return nil
	}))
	if partCount != 4 || len(all) != expectedCount || slices.ContainsFunc(all, func(posting uint64) bool { return posting/fanOut%(posting%fanOut+1) != 0 }) {
		t.Errorf("%d parts have %d postings, expected 4 with the children's %d", partCount, len(all), expectedCount)
	}
}
