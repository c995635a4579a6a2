package receipt

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func writeDeclaration(t testing.TB) (directory, path string) {
	directory = t.TempDir()
	testutil.RequireNoError(t, WriteReceipt(directory, "north", Receipt{
		DeploymentID: "deployment", Digests: make([]byte, patient.DigestSize), PriorSpendUnits: []uint64{1<<63 + 1},
	}))
	return directory, testutil.Must(filepath.Glob(filepath.Join(directory, "north", "*.json")))[0]
}

func TestReadDirectoryReturnsOnlyIntactReceipts(t *testing.T) {
	directory, path := writeDeclaration(t)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "north", ".interrupted"), nil, 0o600))
	parties, receipts, err := ReadDirectory(directory, "deployment")
	if !slices.Equal(parties, []string{"north"}) || len(receipts) != 1 || receipts[0].PriorSpendUnits[0] != 1<<63+1 {
		t.Fatalf("result is %v, %v, %v; expected the one receipt of north", parties, receipts, err)
	}
	_, _, err = ReadDirectory(directory, "other")
	testutil.RequireErrorText(t, err, "deployment_id")
	_, _, err = ReadDirectory(filepath.Dir(path), "deployment")
	testutil.RequireErrorText(t, err, "one subdirectory for each hospital")
	damaged := bytes.Replace(testutil.Must(os.ReadFile(path)), []byte("AAAA"), []byte("AABA"), 1)
	testutil.RequireNoError(t, os.WriteFile(path, damaged, 0o600))
	_, _, err = ReadDirectory(directory, "deployment")
	testutil.RequireErrorText(t, err, "damaged")
}

func FuzzParseReceipt(f *testing.F) {
	_, path := writeDeclaration(f)
	f.Add(testutil.Must(os.ReadFile(path)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		receipt, err := parseReceipt(encoded)
		if err == nil && !receipt.IsWithdrawal && receipt.GetPatientCount() != len(receipt.PriorSpendUnits) {
			t.Errorf("accepted %d patients with %d values", receipt.GetPatientCount(), len(receipt.PriorSpendUnits))
		}
	})
}
