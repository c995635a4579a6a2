package tokenfile

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/patient"
)

var (
	tokenA, tokenB = patient.Token(sha256.Sum256([]byte("a"))), patient.Token(sha256.Sum256([]byte("b")))
	hexA, hexB     = FormatToken(tokenA, identity.TokenEncodingHex), FormatToken(tokenB, identity.TokenEncodingHex)
	// expandTokens fills the placeholders of a test file.
	expandTokens = strings.NewReplacer("$A", hexA, "$B", hexB, "$U", strings.ToUpper(hexB)).Replace
	// hexOptions ignores the columns that the tests of rows use.
	hexOptions = Options{
		Encoding: identity.TokenEncodingHex, CapacityUnits: new(uint64(2e15)),
		IgnoredColumns: strings.Fields("id name score note hash address site year visits comment ward"),
	}
)

func readRows(text string, options Options) (rows []Row, err error) {
	err = Validate(strings.NewReader(text), options, func(row Row) error {
		rows = append(rows, row)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return rows, nil
}

func TestScanAcceptsExportVariants(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(expandTokens("id\ttoken\r\n1\t$A\r\n2\t$B\r\n"))
	for name, testCase := range map[string]struct {
		text         string
		lineA, lineB int
	}{
		"clean":               {"token\n$A\n$B\n", 2, 3},
		"no final line end":   {"token\n$A\n$B", 2, 3},
		"CR":                  {"token\r$A\r\r$B\r", 2, 4},
		"CRLF across buffers": {"token\r\n$A" + strings.Repeat("\r\n \r\n", 10_000) + "$B", 2, 20_002},
		"no header":           {"\n$A\n$B\n", 2, 3},
		"BOM and CRLF":        {"\ufeff\"token\"\r\n$A\r\n$B\r\n", 2, 3},
		"UTF-16":              {utf16, 2, 3},
		"letter case":         {" TOKEN \n$A\n$U\n", 2, 3},
		"semicolons":          {"name;Token;score\nDoe, J;$A;1,5\nM\xfcller;$B;2\n", 2, 3},
		"tabs":                {"id\tnote\ttoken\n\t5'11\"\t$A\n2\t\t$B\n", 2, 3},
		"pipes":               {"token|id\n$A|1\n$B|2\n", 2, 3},
		"quotes":              {"\"note\", \"token\"\n\"two\nlines, \"\"quoted\"\"\", \"$A\"\nx,\"$B\"\n", 2, 4},
		"unescaped quotes":    {"note\ttoken\n\"no research\" by phone\t$A\nwrote \"stop\"\t$B\n", 2, 3},
		"second hash column":  {"id,token,note,hash\n1,$A,\"a,\nb\",$B\n2,$B,,$A\n", 2, 4},
		"hash and address":    {"token,hash,address\n$A,$B,\"1 Main St, Apt 2\nSpringfield, IL\"\n$B,$A,\n", 2, 4},
		"address and hash":    {"token,address,hash\n$A,\"1 Main St, Apt 2\nSpringfield, IL\",$B\n$B,,$A\n", 2, 4},
		"hash in a note":      {"token,note\n$A,\"scan, $B\nsigned\"\n$B,\n", 2, 4},
		"hash and delimiter":  {"token,hash\n$A,$B,\n$B,$A,\n", 2, 3},
		"backslash escapes":   {"token,note\n\"$A\",\"5'11\\\" tall, heavy\"\n\"$B\",\"C:\\\"\n", 2, 3},
		"inner quotes":        {"note,token\n\"Doe, \\\"Bob\\\" Jr\",$A\n\"5'11\" tall\",$B\n", 2, 3},
		"blank rows":          {"id,token\n\n1,$A\n,\n \n2,$B\n,,\n", 3, 6},
		"title":               {"sep=;\n\"Token export, May;;\n;;\nid;token;\n1;$A;\n2;$B;\n", 5, 6},
		"trailing delimiter":  {"token;\n$A;\n$B;\n", 2, 3},
		"concatenated":        {"id,token\n1,$A\n\ufeffid,token\n2,$B\n", 2, 4},
		"text markers":        {"token\n=\"$A\"\n'$B\n", 2, 3},
		"binary prefixes":     {"token\n0x$A\n\\x$B\n", 2, 3},
	} {
		rows, err := readRows(expandTokens(testCase.text), hexOptions)
		if expected := []Row{
			{Token: tokenA, Line: testCase.lineA},
			{Token: tokenB, Line: testCase.lineB},
		}; err != nil ||
			!slices.Equal(rows, expected) {
			t.Errorf("%s: rows %v, error %v; expected %v", name, rows, err, expected)
		}
	}
}

func TestValidateRefusesInvalidFiles(t *testing.T) {
	for _, testCase := range []struct{ text, expected string }{
		{"", "the file is empty"},
		{"token\n\n", "no token below its header on line 1"},
		{"id,pseudonym\n1,$A\n", `line 2 has a token, but no header above it has a column named "token"`},
		{"1,$A\nid,token\n2,$B\n", "line 1 has a token"},
		{"id\n1\n", "no header in the first 100 lines"},
		{"token,Token\n$A,$B\n", "line 1: columns 1 and 2 are both the token column"},
		{"token,prior_epsilon\n$A,1\n", "--ignore-columns 'prior_epsilon'"},
		{"PK\x03\x04\x14", "line 1 is binary data"},
		{"id,token\n1,$A\n2,\n3\n", "2 rows are invalid:\n  line 3: token is empty\n  line 4: token is empty"},
		{"token\n" + strings.Repeat("0", 64), "line 2: token is all zeros"},
		{"token\n" + hexA[1:], "line 2: token has 63 characters, expected 64 in hex"},
		{"token\n$A0", "line 2: token has 65 characters"},
		{"token\n" + hexA[1:] + "O", "line 2: token has a character that is not valid in hex"},
		{"token\n1.23457E+63", "line 2: token is a number in scientific notation"},
		{"id;token\n1;1,23457E+63", "line 2: token is a number in scientific notation"},
		{"token\n123456789012345" + strings.Repeat("0", 49), "line 2: token is a number that a spreadsheet has rounded"},
		{"token\n4711", "a spreadsheet may have removed leading zeros"},
		{"token\n#NAME?", "line 2: token is a spreadsheet's error value"},
		{"token\n" + FormatToken(tokenA, identity.TokenEncodingBase64), "token is in base64, but the manifest's token_encoding is hex"},
		{"token,note\n$A,\"open\n$B,x\n", "line 2: column 2 extends over rows with other tokens"},
		{"note\ttoken\n\"open\t$A\n5'11\"\t$B\n", "line 2: column 1 extends over rows with other tokens"},
		{"token,note\n$A,\"open\n", "line 2: column 2 extends to the end of the file"},
		{"a,token,b,c,d\n,$A,\"open,,\nx\",$B,,,\n", "line 2: column 3 extends over rows with other tokens"},
		{"a,token,b,c,d\n,$A,\"open,,\nx\",$B,\"y,,z\"\n", "line 2: column 3 extends over rows with other tokens"},
		{"token,note\n$A,x$B,\n", "line 2: row has 3 columns, expected 2"},
		{"token,note\n$A,x\n$A,$B,\n", "line 3: row has 3 columns, expected 2"},
		{"token,note\n$A,$B,\n$A,x\n", "line 3: row has fewer columns than line 2"},
		{"token,site,prior_spend,visits\n$A,0.5,0\n", "line 2: row has 3 columns, expected 4"},
		{"token,prior_spend,name,note\n$A,0,5,\"Bob,5'11\" tall\n", "line 2: prior_spend may be split at a decimal comma"},
		{"name,note,token,hash\n\"Bob,5'11\" tall,$A,$B\n", "line 2: the token is ambiguous"},
		{"name,hash,token,note\nDoe, J,$B,$A,\n", "line 2: row has 5 columns, expected 4"},
		{"token,prior_spend,comment\n$A,0,75,\n", "line 2: row has 4 columns, expected 3"},
		{"token,name,site,prior_spend,comment\n$A,Doe, J,,0.5,\n", "line 2: row has 6 columns, expected 5"},
		{"token,site,prior_spend\n$A,0.5\n", "line 2: row has 2 columns, expected 3"},
		{"token,site,prior_spend\n$A,nor", "line 2: row has 2 columns, expected 3"},
		{"token\n$A,$B\n", "line 2: row has 2 columns, expected 1"},
		{"token,prior_spend\n$A,0,5\n", "line 2: row has 3 columns, expected 2"},
		{"token;prior_spend\n$A;1,234\n", `line 2: prior_spend is "1,234", in which the comma may separate`},
		{"token,prior_spend\n$A,NaN\n", `line 2: prior_spend is "NaN", expected a number from 0 to the policy's capacity 2`},
		{"token,prior_spend\n$A,-1\n", `prior_spend is "-1"`},
		{"token,prior_spend\n$A,2.00000001\n", `prior_spend is "2.00000001"`},
		{"token,prior_spend\n$A,$B\n", "prior_spend has 64 characters"},
		{"token,prior_spend\n$B,\n$A,1\n$U,0.5\n", "line 4: token repeats line 2 with a different prior_spend"},
		{"token\n" + strings.Repeat("x\n", 25), "line 21: token has 1 characters, expected 64 in hex\n  and 5 more"},
		{"token\n$A\n" + strings.Repeat("x", 2*MaxRowBytes), "after line 2: a row is longer than the limit"},
		{strings.Repeat("x", 2*MaxRowBytes), "line 1: a row is longer than the limit"},
	} {
		_, err := readRows(expandTokens(testCase.text), hexOptions)
		if err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("file %.80q: error %v, expected %q", testCase.text, err, testCase.expected)
		} else if message := strings.ToLower(err.Error()); strings.Contains(message, hexA[4:20]) || strings.Contains(message, hexB[4:20]) {
			t.Errorf("file %.80q: error %q contains a token", testCase.text, err)
		}
	}
}

func TestScanReadsPriorSpend(t *testing.T) {
	rows, err := readRows(
		expandTokens("Prior Spend;token\n0,5;$A\n;$B\n5E-1;$A\n2;"+strings.Repeat("1", 64)+"\n1e-20;"+strings.Repeat("2", 64)), hexOptions,
	)
	var units []uint64
	for _, row := range rows {
		units = append(units, row.PriorSpendUnits)
	}
	if expected := []uint64{5e14, 0, 5e14, 2e15, 1}; err != nil || !slices.Equal(units, expected) || !rows[1].HasPriorSpend {
		t.Errorf("units %v, error %v; expected %v", units, err, expected)
	}
}

func TestScanReadsPriorSpendOfUnambiguousRaggedRows(t *testing.T) {
	for _, text := range []string{
		"token,site,prior_spend,note\n$A,north,0.5\n$B,north\n", "token,prior_spend\n$A,0.5,\n$B\n",
		"token,site,prior_spend,\n$A,7,0.5,\n$B,7,\n", "token,year,prior_spend,note\n$A,1954,0.5\n$B,1954,0\n",
		"token,prior_spend,visits,name\n$A,0.5,1,\n$B,0,5,\"Doe, J\"\n",
	} {
		if rows, err := readRows(expandTokens(text), hexOptions); err != nil || rows[0].PriorSpendUnits != 5e14 || rows[1].PriorSpendUnits != 0 {
			t.Errorf("file %q: rows %v, error %v; expected prior spends 0.5 and 0", text, rows, err)
		}
	}
}

func TestScanRefusesUnpaddedTokenAboveHeader(t *testing.T) {
	options, token := Options{Encoding: identity.TokenEncodingBase64}, base64.RawURLEncoding.EncodeToString(tokenA[:])
	table := "\nid,token\n2," + token
	if _, err := readRows("1,"+token+table, options); err == nil || !strings.Contains(err.Error(), "line 1 has a token") {
		t.Errorf("error %v, expected a refusal of line 1", err)
	}
	if _, err := readRows(strings.Repeat("-", len(token))+table, options); err != nil {
		t.Errorf("title of dashes: %v", err)
	}
}

func TestScanVisitsNoRowAfterAnInvalidOne(t *testing.T) {
	var lines []int
	err := Scan(strings.NewReader(expandTokens("mrn\n$A\nx\n$B\n")), Options{TokenColumn: "MRN"}, func(row Row) error {
		lines = append(lines, row.Line)
		return nil
	})
	if err == nil || !slices.Equal(lines, []int{2}) {
		t.Errorf("visited lines %v, error %v; expected [2] and an error", lines, err)
	}
}

func TestValidateStopsAtProgressError(t *testing.T) {
	err := Validate(strings.NewReader(expandTokens("token\n$A\n")), hexOptions, func(Row) error { return io.ErrClosedPipe })
	if !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("error %v, expected %v", err, io.ErrClosedPipe)
	}
}

func TestParseTokenInvertsEachEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		token := patient.Token(sha256.Sum256(rapid.SliceOf(rapid.Byte()).Draw(t, "seed")))
		for _, encoding := range []*base64.Encoding{base64.StdEncoding, base64.RawStdEncoding, base64.URLEncoding, base64.RawURLEncoding} {
			if parsed, err := ParseToken(encoding.EncodeToString(token[:]), identity.TokenEncodingBase64); err != nil || parsed != token {
				t.Fatalf("base64 does not round-trip: %v", err)
			}
		}
		text := FormatToken(token, identity.TokenEncodingHex)
		if parsed, err := ParseToken(text, identity.TokenEncodingHex); err != nil || parsed != token {
			t.Fatalf("hex does not round-trip: %v", err)
		}
		if _, err := ParseToken(text, identity.TokenEncodingBase64); err == nil || !strings.Contains(err.Error(), "token is in hex") {
			t.Fatalf("hex as base64: error %v, expected the name of the other encoding", err)
		}
	})
}

// FuzzScan checks that no file panics, invents a token, leaks one into an error, or silently skips one
// that stands alone on its line.
func FuzzScan(f *testing.F) {
	for _, text := range []string{"token\n$A\n$B\n", "Title\n\nid;token;prior_spend\r\n\"1\";$A;0,5\r\n", "\ufeffa\ttoken\n\"x\n$A\n", "$A\n", "token\n" + FormatToken(tokenA, identity.TokenEncodingBase64)} {
		f.Add(expandTokens(text), false)
		f.Add(expandTokens(text), true)
	}
	f.Fuzz(func(t *testing.T, text string, isBase64 bool) {
		options := hexOptions
		if isBase64 {
			options.Encoding = identity.TokenEncodingBase64
		}
		rows, err := readRows(text, options)
		if err != nil {
			if strings.Contains(err.Error(), hexA[:32]) {
				t.Fatalf("error %q contains a token", err)
			}
			return
		}
		if isBase64 || strings.HasPrefix(text, "\xff\xfe") || strings.HasPrefix(text, "\xfe\xff") {
			return
		}
		for _, row := range rows {
			if row.Token.IsZero() || !strings.Contains(strings.ToLower(text), FormatToken(row.Token, options.Encoding)) {
				t.Fatalf("line %d gave a token that is zero or not in the file", row.Line)
			}
		}
		for index, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n") {
			if line == hexA && !slices.ContainsFunc(rows, func(row Row) bool { return row.Line == index+1 }) {
				t.Fatalf("line %d was skipped", index+1)
			}
		}
	})
}

func BenchmarkValidate(b *testing.B) {
	var text strings.Builder
	text.WriteString("id,token,site\n")
	const rowCount = 100_000
	for index := range rowCount {
		fmt.Fprintf(&text, "%d,%x,north\n", index, sha256.Sum256(fmt.Append(nil, index)))
	}
	b.SetBytes(int64(text.Len()))
	for b.Loop() {
		if err := Validate(strings.NewReader(text.String()), hexOptions, func(Row) error { return nil }); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/row")
}

func TestScanAcceptsDelimiterBetweenUnescapedInnerQuotes(t *testing.T) {
	const note = `"said "no, never" today"`
	for _, text := range []string{
		"token,note,prior_spend\n$A," + note + ",0.5\n",
		"note,token,prior_spend\n" + note + ",$A,0.5\n",
		"token,prior_spend,note\n$A,0.5," + `"said "no, never, ever""` + "\n",
	} {
		rows, err := readRows(expandTokens(text), hexOptions)
		if err != nil || len(rows) != 1 || rows[0].PriorSpendUnits != 5e14 {
			t.Errorf("%q gives rows %+v and error %v, expected one with a prior spend of 0.5", text, rows, err)
		}
	}
	// The join would hide a token, or the surplus cell of a decimal comma.
	for _, text := range []string{
		"token,note\n$A," + `"said "no,$B,never" today"` + "\n",
		"token,prior_spend,name,note\n$A,0,5," + note + "\n",
	} {
		if rows, err := readRows(expandTokens(text), hexOptions); err == nil {
			t.Errorf("%q gives rows %+v, expected an error", text, rows)
		}
	}
}

func TestScanRefusesQuotesThatHideASurplusCell(t *testing.T) {
	for _, text := range []string{
		"prior_spend,hash,token,note,name,comment\n" + `0,5,$B,$A,",,"`,
		"note,name,token,hash,comment\n" + `"no research" by phone,Robert "Bob",$A,$B,called, no answer`,
	} {
		if rows, err := readRows(expandTokens(text+"\n"), Options{Encoding: hexOptions.Encoding}); err == nil {
			t.Errorf("%q gives rows %+v, expected an error", text, rows)
		}
	}
	for _, cells := range []string{"0.5,", ",1"} {
		text := "token,note,name,prior_spend,ward,comment\n" + `$A,"no research" by phone,Robert "Bob",` + cells + ",called, no answer\n"
		if rows, err := readRows(expandTokens(text), hexOptions); err == nil {
			t.Errorf("%q gives rows %+v, expected an error", text, rows)
		}
	}
}
