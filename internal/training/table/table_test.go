package table

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var tokenReplacer = strings.NewReplacer("$A", strings.Repeat("a1", 32), "$B", strings.Repeat("b2", 32), "$C", strings.Repeat("c3", 32))

// cleanTable is also what WriteCSV writes.
const cleanTable = `token,admitted,city,died,length_of_stay
$A,2030-01-31,Zürich,0,1234.5
$B,2030-02-01T06:30:00,"Basel, BS",1,-0.1
$A,,,,
$C,2030-12-03,None,0,7
`

func newRegistration() Registration {
	return Registration{Name: "visits", Path: "/visits", TokenColumn: "token", Columns: map[string]dataframe.Type{
		"admitted": dataframe.Date, "city": dataframe.Text, "died": dataframe.Boolean, "length_of_stay": dataframe.Number,
	}}
}

func decodeBytes(registration Registration, content []byte) (*Rows, error) {
	input := io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
	return registration.decodeTable(input, registration.ListColumns(), identity.TokenEncodingHex)
}

func formatRows(rows *Rows) string {
	var text strings.Builder
	_ = rows.WriteCSV(&text, identity.TokenEncodingHex)
	return text.String()
}

func expectCleanTable(t *testing.T, registration Registration, content []byte) {
	t.Helper()
	rows, err := decodeBytes(registration, content)
	if err != nil {
		t.Fatal(err)
	}
	if text, expected := formatRows(rows), tokenReplacer.Replace(cleanTable); text != expected || len(rows.Tokens) != 3 {
		t.Errorf("the table has %d patients and the rows\n%s\nexpected 3 and\n%s", len(rows.Tokens), text, expected)
	}
}

type export struct {
	text                   string
	decimalMark, dateOrder string
	missingValues          []string
}

var exports = map[string]export{
	"clean": {text: cleanTable},
	"delimiter after each row": {text: "token,admitted,city,died,length_of_stay\n$A,2030-01-31,Zürich,0,1234.5,\n" +
		"$B,2030-02-01 06:30,\"Basel, BS\",1,-0.1,\n$A,,,,,\n$C,2030-12-03,None,0,7,\n"},
	"German spreadsheet": {decimalMark: decimalComma, dateOrder: "dmy", text: "\ufeffsep=;\r\nStationäre Fälle;;;;\r\n;;;;\r\n" +
		"Token;Length of Stay;Admitted;CITY;Died;\r\n$A;1.234,50;31.01.2030;Zürich;0;\r\n$B;-0,1;01.02.2030 06:30;Basel, BS;1;\r\n" +
		";;;;;\r\n$A;;;;;\r\n$C;7;3.12.2030;None;0;\r\n;;;;;\r\n"},
	"US spreadsheet": {decimalMark: decimalPoint, dateOrder: "mdy", text: "token,admitted,city,died,length-of-stay,note\r\n" +
		"=\"$A\",1/31/2030,Zu\u0308rich,FALSE,\"1,234.50\",\"two\r\nlines\"\r\n$B,2/1/2030 6:30:00 AM,\"Basel, BS\",TRUE,\u22120.1,\r\n" +
		"$A,#N/A\r\n$C,12/3/2030, None ,FALSE,7.00E+00,"},
	"PostgreSQL": {text: "token\tadmitted\tcity\tdied\tlength_of_stay\n\\x$A\t2030-01-31 00:00:00+00\tZürich\tf\t1234.5\n" +
		"\\x$B\t2030-02-01 07:30:00+01\tBasel, BS\tt\t-0.1\n\\x$A\t\\N\t\\N\t\\N\t\\N\n\\x$C\t2030-12-03 00:00:00+00\tNone\tf\t7\n"},
	"SQL Server": {text: "token|admitted|city|died|length_of_stay\r\n0x$A|2030-01-31 00:00:00.000|Zürich    |0|1234.5000\r\n" +
		"0x$B|2030-02-01 06:30:00.000|Basel, BS |1|-.1000\r\n0x$A|NULL|NULL|NULL|NULL\r\n0x$C|2030-12-03 00:00:00.000|None      |0|7.0000\r\n"},
	"R": {missingValues: []string{"NA"}, text: `"","token","admitted","city","died","length_of_stay"
"1","$A",2030-01-31,"Zürich",FALSE,1234.5
"2","$B",2030-02-01 06:30:00,"Basel, BS",TRUE,-0.1
"3","$A",NA,NA,NA,NA
"4","$C",2030-12-03,"None",FALSE,7
`},
	"SAS with codes for missing values": {missingValues: []string{"-999", "?"}, text: "TOKEN,ADMITTED,CITY,DIED,LENGTH_OF_STAY\r" +
		"$A,31JAN2030,Zürich,N,1234.5\r$B,01FEB2030 06:30,\"Basel, BS\",Y,-0.1\r$A,.,?,-999.0,-999.0\r$C,03DEC2030,None,0.0,7\r"},
}

func (export export) newRegistration() Registration {
	registration := newRegistration()
	registration.DecimalMark, registration.DateOrder, registration.MissingValues = export.decimalMark, export.dateOrder, export.missingValues
	return registration
}

func TestExportsEqualTheCleanTable(t *testing.T) {
	for name, export := range exports {
		t.Run(name, func(t *testing.T) {
			expectCleanTable(t, export.newRegistration(), []byte(tokenReplacer.Replace(export.text)))
		})
	}
	clean := []byte(tokenReplacer.Replace(cleanTable))
	expectCleanTable(t, newRegistration(), testutil.Must(charmap.Windows1252.NewEncoder().Bytes(clean)))
	expectCleanTable(t, newRegistration(), testutil.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(clean)))
}

func TestInvalidTablesNameTheLineAndNoValue(t *testing.T) {
	const header = "token,admitted,city,died,length_of_stay\n$A,,,,\n"
	for text, expected := range map[string]string{
		"token,city,died,length_of_stay\n$A,,,\n":                             `line 1: the file has no column named "admitted"`,
		"token,admitted,city,City,died,length_of_stay\n$A\n":                  `columns 3 and 4 are both named "city"`,
		header + "$B,,,,\"1,234\"\n":                                          `line 3: column length_of_stay has a cell of the form "9,999", expected a number: state the file's decimal mark`,
		header + "$B,,,,(1.5)\n":                                              `form "(9.9)", expected a number: export it as a plain number`,
		"token;admitted;city;died;length_of_stay\n$A;;;;0.125\n$B;;;;1.234\n": `line 3: column length_of_stay has a cell of the form "9.999"`,
		"patient,city\n$A,Bern\n":                                             "name the column with --token-column",
		header + "$B,,,,long\n":                                               `line 3: column length_of_stay has a cell of the form "aaaa", expected a number: declare it with --missing`,
		header + "$B,,,,$C\n":                                                 `form "a9a9a9a9a9a9a9a9a9a9a9a9"`,
		header + "$B,01/02/2030,,,\n":                                         `form "99/99/9999", expected a date: write it as 2030-01-31, or with a year of four digits and --date-order`,
		header + "$B,2030-02-30,,,\n":                                         "expected a date",
		header + "$B,,,2,\n":                                                  "expected a boolean",
		header + "$B,,Basel, 1,0,\n":                                          "line 3: row has 6 columns, expected 5",
		"token,admitted,city,died,length_of_stay\n$A,,Basel, 1,0,\n$B,,,,\n":  "line 2: row has 6 columns, expected 5",
		header + "$B,,Bas":                                                    "line 3: the file ends after 3 of 5 columns",
		header + ",,Basel,,\n":                                                "line 3: token is empty",
		header + "1.23457E+63,,,,\n":                                          "line 3: token is a number in scientific notation",
		header + strings.Repeat("$B,,,,1\n", 20000) + "$B,x,,,":               "line 20003: column admitted",
		"token,admitted,city,died,length_of_stay\n":                           "the file has no token",
		"PAR1 is not followed by a footer":                                    "Parquet file is damaged",
	} {
		_, err := decodeBytes(newRegistration(), []byte(tokenReplacer.Replace(text)))
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "b2b2") || strings.Contains(err.Error(), "c3c3") {
			t.Errorf("table %.100q: error %v, expected %q and no token", text, err, expected)
		}
	}
}

func TestDeclaredDecimalCommaRefusesAPoint(t *testing.T) {
	registration := newRegistration()
	registration.DecimalMark = decimalComma
	if _, err := decodeBytes(registration, []byte(tokenReplacer.Replace(cleanTable))); err == nil || !strings.Contains(err.Error(), `"9999.9"`) {
		t.Errorf("error is %v, expected one about the first number", err)
	}
}

func TestWhereSelectsRowsAndKeepsEveryPatient(t *testing.T) {
	registration := newRegistration()
	registration.Path = filepath.Join(t.TempDir(), "visits.csv")
	testutil.RequireNoError(t, os.WriteFile(registration.Path, []byte(tokenReplacer.Replace(cleanTable)), 0o600))
	for where, expected := range map[string]string{
		"died":                           "token,died,length_of_stay\n$B,1,-0.1\n",
		"not died && length_of_stay < 9": "token,died,length_of_stay\n$C,0,7\n",
		"false":                          "token,died,length_of_stay\n",
	} {
		data := &pomonav1.DataSpec{Columns: []string{"died", "length_of_stay"}, Where: where}
		rows := testutil.Must(registration.ReadRows(data, identity.TokenEncodingHex))
		if text := formatRows(rows); text != tokenReplacer.Replace(expected) || len(rows.Tokens) != 3 {
			t.Errorf("where %q gives %d patients and %q, expected 3 and %q", where, len(rows.Tokens), text, expected)
		}
	}
}

func TestCheckDataOpensNoFile(t *testing.T) {
	for expected, data := range map[string]*pomonav1.DataSpec{
		`table "visits" has no registered column age, sex`:    {Columns: []string{"age", "city", "sex"}},
		"> does not apply to text column city and a number":   {Columns: []string{"city"}, Where: "city > 5"},
		`"length_of_stay" has type number, expected a condit`: {Columns: []string{"length_of_stay"}, Where: "length_of_stay"},
		`column "died" does not exist`:                        {Columns: []string{"city"}, Where: "died"},
		"<nil>":                                               {Columns: []string{"admitted"}, Where: "admitted > '2030-01-01'"},
	} {
		if err := newRegistration().CheckData(data); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("data %v: error %v, expected %q", data, err, expected)
		}
	}
}

func TestRegistryStoresRegistrations(t *testing.T) {
	registry, registration := NewRegistry(t.TempDir()), exports["German spreadsheet"].newRegistration()
	if listed, err := registry.List(); err != nil || len(listed) != 0 {
		t.Fatalf("an empty registry lists %v with error %v", listed, err)
	}
	testutil.RequireNoError(t, registry.Register("visits", registration))
	if listed := testutil.Must(registry.List()); len(listed) != 1 || fmt.Sprint(listed[0]) != fmt.Sprint(registration) {
		t.Errorf("the registry lists %v, expected %v", listed, registration)
	}
	testutil.RequireNoError(t, registry.Remove("visits"))
	if _, err := registry.Get("visits"); !errors.Is(err, ErrNotRegistered) || !errors.Is(registry.Remove("visits"), ErrNotRegistered) {
		t.Errorf("a removed table has error %v, expected ErrNotRegistered", err)
	}
	if _, err := registry.Get("../approvals/heart"); err == nil || errors.Is(err, ErrNotRegistered) {
		t.Errorf("a name with a path has error %v, expected an invalid name", err)
	}
	registration.Columns["to_ken"] = dataframe.Text
	if err := registry.Register("visits", registration); err == nil || !strings.Contains(err.Error(), "is the token column") {
		t.Errorf("registering the token as data has error %v", err)
	}
}

// checkRows verifies what package statistics assumes of a table.
func checkRows(t *testing.T, rows *Rows) {
	for name, column := range rows.Columns {
		if len(column.Values) != rows.RowCount {
			t.Fatalf("column %s has %d values, expected %d", name, len(column.Values), rows.RowCount)
		}
	}
	if len(rows.PatientOfRow) != rows.RowCount || int(slices.Max(rows.PatientOfRow)) != len(rows.Tokens)-1 {
		t.Fatalf("PatientOfRow is %v, expected %d rows of %d patients", rows.PatientOfRow, rows.RowCount, len(rows.Tokens))
	}
	formatRows(rows)
}

func FuzzDecodeDelimitedText(f *testing.F) {
	for _, export := range exports {
		f.Add(export.text, export.decimalMark, export.dateOrder)
	}
	f.Fuzz(func(t *testing.T, text, decimalMark, dateOrder string) {
		registration := export{decimalMark: decimalMark, dateOrder: dateOrder}.newRegistration()
		if registration.Validate() != nil {
			return
		}
		rows, err := decodeBytes(registration, []byte(tokenReplacer.Replace(text)))
		if err == nil {
			checkRows(t, rows)
		} else if strings.Contains(err.Error(), "a1a1a1a1") {
			t.Errorf("error %q has a token", err)
		}
	})
}

func FuzzParseRegistration(f *testing.F) {
	f.Add("format_version = 1\npath = '/a'\ntoken_column = 'token'\nmissing_values = ['?']\n[columns]\nage = 'number'\n")
	f.Fuzz(func(t *testing.T, text string) {
		if registration, err := parseRegistration([]byte(text)); err == nil {
			_, _ = decodeBytes(registration, []byte(tokenReplacer.Replace(cleanTable)))
		}
	})
}
