package receipt

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func encodeDeclaration() []byte {
	receipt := Receipt{
		FormatVersion: formatVersion, DeploymentID: "deployment", Digests: make([]byte, patient.DigestSize), PriorSpendUnits: []uint64{1<<63 + 1},
		Details: Details{Enrollment: &Enrollment{Digests: make([]byte, patient.DigestSize), Indexes: []patient.Index{7}}},
	}
	receipt.setChecksums()
	return append(testutil.Must(json.Marshal(receipt)), '\n')
}

func writeDeclaration(t testing.TB) (directory, path string) {
	directory = t.TempDir()
	path = filepath.Join(directory, "north", "20270101-000000-AAAAAAAAAAAAAAAAAAAAAAAAAA.json")
	testutil.RequireNoError(t, errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, encodeDeclaration(), 0o600)))
	return directory, path
}

func TestKeyLogMayEndWithATornLine(t *testing.T) {
	line := encodeDeclaration()
	for _, tail := range [][]byte{nil, line[:20], make([]byte, 40)} {
		if receipts, err := parseSegment(slices.Concat(line, line, tail)); err != nil || len(receipts) != 2 {
			t.Errorf("a segment that ends with %q has %d receipts, %v; expected 2", tail, len(receipts), err)
		}
	}
	_, err := parseSegment(slices.Concat(line, line[20:], line))
	testutil.RequireErrorText(t, err, "line 2")
}

func FuzzParseSegment(f *testing.F) {
	f.Add(slices.Repeat(encodeDeclaration(), 2))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		lineCount := len(slices.Collect(bytes.Lines(encoded)))
		if receipts, err := parseSegment(encoded); err == nil && len(receipts) < lineCount-1 {
			t.Errorf("accepted %d lines with %d receipts, expected only the last line to be omitted", lineCount, len(receipts))
		}
	})
}

func TestReadDirectoryReturnsOnlyIntactReceipts(t *testing.T) {
	directory, path := writeDeclaration(t)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "north", ".interrupted"), nil, 0o600))
	var receipts []Receipt
	addReceipt := func(_ string, receipt Receipt) error {
		receipts = append(receipts, receipt)
		return nil
	}
	parties, err := ReadDirectory(directory, "deployment", addReceipt)
	if !slices.Equal(parties, []string{"north"}) || len(receipts) != 1 || receipts[0].PriorSpendUnits[0] != 1<<63+1 {
		t.Fatalf("result is %v, %v, %v; expected the one receipt of north", parties, receipts, err)
	}
	_, err = ReadDirectory(directory, "other", addReceipt)
	testutil.RequireErrorText(t, err, "deployment_id")
	_, err = ReadDirectory(filepath.Dir(path), "deployment", addReceipt)
	testutil.RequireErrorText(t, err, "one subdirectory for each hospital")
	intact := testutil.Must(os.ReadFile(path))
	for original, damaged := range map[string]string{"AAAA": "AABA", "[7]": "[8]", "details": "detaimx"} {
		testutil.RequireNoError(t, os.WriteFile(path, bytes.Replace(intact, []byte(original), []byte(damaged), 1), 0o600))
		_, err = ReadDirectory(directory, "deployment", addReceipt)
		testutil.RequireErrorText(t, err, "damaged")
	}
}

// The previous release computes crc32 from the keys that it knows, which are those before details.
func TestDetailsAreOutsideTheFirstChecksum(t *testing.T) {
	_, path := writeDeclaration(t)
	known, _, _ := bytes.Cut(testutil.Must(os.ReadFile(path)), []byte(`,"details"`))
	prefix, checksum, _ := bytes.Cut(known, []byte(`"crc32":`))
	if expected := fmt.Sprint(crc32.ChecksumIEEE(slices.Concat(prefix, []byte(`"crc32":0}`)))); string(checksum) != expected {
		t.Errorf("crc32 is %s, expected %s", checksum, expected)
	}
	testutil.Must(parseReceipt(append(known, '}')))
}

func FuzzParseReceipt(f *testing.F) {
	_, path := writeDeclaration(f)
	f.Add(testutil.Must(os.ReadFile(path)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		receipt, err := parseReceipt(encoded)
		if err == nil && !receipt.IsWithdrawal && !receipt.IsMerge && receipt.GetPatientCount() != len(receipt.PriorSpendUnits) {
			t.Errorf("accepted %d patients with %d values", receipt.GetPatientCount(), len(receipt.PriorSpendUnits))
		}
	})
}

func TestReadDirectoryIgnoresForeignEntries(t *testing.T) {
	directory, path := writeDeclaration(t)
	testutil.AddForeignEntries(t, filepath.Dir(path))
	testutil.AddForeignEntries(t, directory)
	receiptCount := 0
	parties, err := ReadDirectory(directory, "deployment", func(string, Receipt) error {
		receiptCount++
		return nil
	})
	if err != nil || receiptCount != 1 || !slices.Equal(parties, []string{"north"}) {
		t.Errorf("read %d receipts of parties %q, %v; expected one of north", receiptCount, parties, err)
	}
}
