package table

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestOrderOfTokensIsIndependentOfTheFile(t *testing.T) {
	tokenGenerator := rapid.Custom(func(t *rapid.T) patient.Token {
		return patient.Token{0: rapid.SampledFrom([]byte{0, 7, 255}).Draw(t, "first"), 31: rapid.ByteRange(1, 5).Draw(t, "last")}
	})
	rapid.Check(t, func(t *rapid.T) {
		tokenOfRow, content := rapid.SliceOfN(tokenGenerator, 1, 40).Draw(t, "tokens"), []byte("token\n")
		for _, token := range tokenOfRow {
			content = fmt.Appendf(content, "%x\n", token[:])
		}
		rows := testutil.Must(decodeBytes(Registration{TokenColumn: "token"}, content))
		expected := slices.Compact(slices.SortedFunc(slices.Values(tokenOfRow), func(left, right patient.Token) int { return bytes.Compare(left[:], right[:]) }))
		if !slices.Equal(rows.Tokens, expected) {
			t.Fatal("Tokens is not the ascending list of the file's tokens")
		}
		for row, token := range tokenOfRow {
			if rows.Tokens[rows.PatientOfRow[row]] != token {
				t.Fatalf("row %d has another patient's token", row)
			}
		}
	})
}
