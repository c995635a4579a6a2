package table

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/pomona-consortium/pomona/internal/study/dataframe"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// readParquetExports returns the files of testdata/write_parquet.py.
func readParquetExports() map[string][]byte {
	contentsByName := map[string][]byte{}
	for _, name := range []string{"arrow", "duckdb", "pandas", "spark"} {
		contentsByName[name] = testutil.Must(os.ReadFile(filepath.Join("testdata", name+".parquet")))
	}
	return contentsByName
}

func TestParquetExportsEqualTheCleanTable(t *testing.T) {
	for name, content := range readParquetExports() {
		// The declarations for text must not change a typed value.
		t.Run(name, func(t *testing.T) { expectCleanTable(t, exports["German spreadsheet"].newRegistration(), content) })
	}
}

func encodeParquet[Row any](t testing.TB, rows []Row) []byte {
	var content bytes.Buffer
	testutil.RequireNoError(t, parquet.Write(&content, rows))
	return content.Bytes()
}

func TestParquetValuesTakeTheDeclaredType(t *testing.T) {
	type row struct {
		Token string
		Day   int32 `parquet:"day,date"`
		Code  int64
		Flag  bool
		Score float64
	}
	content := encodeParquet(t, []row{{tokenReplacer.Replace("$A"), 21915, 250, true, -999}})
	registration := Registration{TokenColumn: "token", MissingValues: []string{"-999"}, Columns: map[string]dataframe.Type{
		"day": dataframe.Date, "code": dataframe.Text, "flag": dataframe.Boolean, "score": dataframe.Number,
	}}
	if text := formatRows(testutil.Must(decodeBytes(registration, content))); !strings.HasSuffix(text, ",250,2030-01-01,1,\n") {
		t.Errorf("the table is %q, expected the code 250, a date, 1 and a missing score", text)
	}
	registration.Columns["day"] = dataframe.Number
	_, err := decodeBytes(registration, content)
	testutil.RequireErrorText(t, err, `row 1: column day has a cell of the form "9999-99-99", expected a number`)
}

func TestInvalidParquetFilesNameTheCause(t *testing.T) {
	content := readParquetExports()["pandas"]
	for expected, modify := range map[string]func(*Registration){
		`column "unused" has lists or structures`:   func(registration *Registration) { registration.Columns["unused"] = dataframe.Number },
		`the file has no column named "age"`:        func(registration *Registration) { registration.Columns["age"] = dataframe.Number },
		"row 1: the token column has type DOUBLE":   func(registration *Registration) { registration.TokenColumn, registration.Columns = "died", nil },
		"row 1: token has 6 characters, expected 6": func(registration *Registration) { registration.TokenColumn, registration.Columns = "city", nil },
	} {
		registration := newRegistration()
		modify(&registration)
		_, err := decodeBytes(registration, content)
		testutil.RequireErrorText(t, err, expected)
	}
	_, err := decodeBytes(newRegistration(), content[:len(content)-1])
	testutil.RequireErrorText(t, err, "damaged, incomplete or encrypted")
	_, err = decodeBytes(Registration{TokenColumn: "token"}, encodeParquet(t, []struct{ Token string }{{strings.Repeat("ab", 16)}}))
	testutil.RequireErrorText(t, err, "token has 32 characters")
}

func FuzzDecodeParquet(f *testing.F) {
	for _, content := range readParquetExports() {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		if rows, err := decodeBytes(newRegistration(), content); err == nil {
			checkRows(t, rows)
		}
	})
}

func TestUnreadableParquetPageNamesItsColumn(t *testing.T) {
	for name, expected := range map[string]string{
		"admitted": `column "admitted" has INT96 timestamps that are damaged, or padded as fastparquet writes them: export it with INT64 timestamps`,
		"city":     `column "city": the Parquet file is damaged`,
	} {
		content := readParquetExports()["spark"]
		file := testutil.Must(parquet.OpenFile(bytes.NewReader(content), int64(len(content))))
		content[file.Metadata().RowGroups[0].Columns[file.Root().Column(name).Index()].MetaData.DataPageOffset] = 0xff
		_, err := decodeBytes(newRegistration(), content)
		testutil.RequireErrorText(t, err, expected)
	}
}
