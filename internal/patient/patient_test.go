package patient

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func drawIndexes(t *rapid.T) []Index {
	boundaries := rapid.SampledFrom([]Index{0, 65535, 65536, MaxSlotCount - 1, MaxSlotCount, math.MaxUint32})
	indexes := rapid.SliceOf(rapid.OneOf(rapid.Uint32(), boundaries)).Draw(t, "indexes")
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func TestListRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		indexes := drawIndexes(t)
		encoded, err := EncodeList(indexes)
		if err != nil {
			t.Fatal(err)
		}
		if decoded, err := DecodeList(nil, encoded); err != nil || !slices.Equal(decoded, indexes) {
			t.Fatalf("decoded %v, %v; expected %v", decoded, err, indexes)
		}
	})
}

func TestEncodeListRejectsRepeatedIndex(t *testing.T) {
	if _, err := EncodeList([]Index{3, 7, 7}); err == nil || !strings.Contains(err.Error(), "position 2") {
		t.Errorf("error is %v, expected one that names position 2", err)
	}
}

func TestSplitSetPartitionsByShard(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		indexes := drawIndexes(t)
		set, err := DecodeSet(EncodeSet(NewSet(indexes...)))
		if err != nil {
			t.Fatal(err)
		}
		var rejoined []Index
		for shard, members := range SplitSet(set) {
			if members.IsEmpty() || GetShard(members.Minimum()) != shard || GetShard(members.Maximum()) != shard {
				t.Fatalf("shard %d has members %v", shard, members)
			}
			for batch := range IterateBatches(members) {
				rejoined = append(rejoined, batch...)
			}
		}
		if !slices.Equal(rejoined, indexes) {
			t.Fatalf("the shards hold %v, expected %v", rejoined, indexes)
		}

		shard := rapid.Uint32Range(0, MaxShardCount-1).Draw(t, "shard")
		expected := slices.DeleteFunc(indexes, func(index Index) bool { return GetShard(index) != shard })
		if selected := SelectShard(set, shard).ToArray(); !slices.Equal(selected, expected) {
			t.Fatalf("shard %d has %v, expected %v", shard, selected, expected)
		}
	})
}

func TestModifyingDecodedSetLeavesEncodingUnchanged(t *testing.T) {
	dense := NewSet()
	for index := range Index(20_000) {
		dense.Add(2 * index)
	}
	dense.AddMany([]Index{1 << 20, 1<<20 + 5})
	encoded := EncodeSet(dense)
	original := slices.Clone(encoded)
	decoded, err := DecodeSet(encoded)
	if err != nil {
		t.Fatal(err)
	}
	decoded.AndNot(NewSet(2, 1<<20))
	decoded.AddMany([]Index{1, 1<<20 + 1})
	if !bytes.Equal(encoded, original) {
		t.Error("modifying the set changed the bytes that it was decoded from")
	}
}

func TestSplitTokensRejectsBadInput(t *testing.T) {
	valid := bytes.Repeat([]byte{0xab}, TokenSize)
	for expectedText, concatenated := range map[string][]byte{
		"length is 33 bytes":        append(slices.Clone(valid), 1),
		"position 1 is all zeros":   append(slices.Clone(valid), make([]byte, TokenSize)...),
		"expected a multiple of 32": valid[:31],
	} {
		if _, err := SplitTokens(concatenated); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected it to contain %q", err, expectedText)
		}
	}
}

func TestTokenIsNeverPrinted(t *testing.T) {
	token := Token(bytes.Repeat([]byte{0xab}, TokenSize))
	var output bytes.Buffer
	fmt.Fprintf(&output, "%v %x %s %#v %d", token, token, token, []Token{token}, &token)
	// The record has no time, whose nanoseconds could contain 171.
	var record slog.Record
	record.Add("token", token)
	if err := slog.NewJSONHandler(&output, nil).Handle(t.Context(), record); err != nil {
		t.Fatal(err)
	}
	text := output.String()
	if count := strings.Count(text, tokenPlaceholder); count != 6 {
		t.Errorf("the output has %d placeholders, expected 6: %s", count, text)
	}
	if strings.Contains(text, "abab") || strings.Contains(text, "171") || strings.Contains(text, "0xab") {
		t.Errorf("the output contains the token: %s", text)
	}
}

func FuzzDecodeSet(f *testing.F) {
	ranged := NewSet(7)
	ranged.AddRange(1<<24, 1<<24+100_000)
	f.Add(EncodeSet(NewSet(1, 2, 1<<24)))
	f.Add(EncodeSet(ranged))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		set, err := DecodeSet(encoded)
		if err != nil || set.GetCardinality() > 1<<20 {
			return
		}
		// A shard debits once for each yielded index, so a repeat would charge twice.
		var indexes []Index
		for _, members := range SplitSet(set) {
			for batch := range IterateBatches(members) {
				indexes = append(indexes, batch...)
			}
		}
		if _, err := EncodeList(indexes); err != nil || uint64(len(indexes)) != set.GetCardinality() {
			t.Errorf("a set of %d members yields %d indexes: %v", set.GetCardinality(), len(indexes), err)
		}
	})
}
