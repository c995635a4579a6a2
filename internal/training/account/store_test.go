package account

import (
	"errors"
	"os"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// writeTwoUploads returns a file whose last frame, from lastOffset on, is the second upload of patient 1.
func writeTwoUploads(t testing.TB) (options Options, content []byte, lastOffset int) {
	options = makeOptions(t, newMockLedger(10*worstCaseUnits))
	account := openAccount(t, options)
	joinAttempt(t, account, makeAttempt("first", 1, 1, nil), 1)
	lastOffset = len(testutil.Must(os.ReadFile(options.Path)))
	joinAttempt(t, account, makeAttempt("second", 1, 1, nil), 1)
	account.Close()
	return options, testutil.Must(os.ReadFile(options.Path)), lastOffset
}

func TestTornWriteLosesOnlyItsOwnRecord(t *testing.T) {
	options, content, lastOffset := writeTwoUploads(t)
	for length := lastOffset; length < len(content); length++ {
		// After a power loss, a file can end with zeros.
		torn := append(slices.Clone(content[:length]), make([]byte, length%2*500)...)
		testutil.RequireNoError(t, os.WriteFile(options.Path, torn, 0o600))
		// A torn frame was never synced, so no mark covers it.
		testutil.RequireNoError(t, os.Truncate(options.Path+".lock", 0))
		account := openAccount(t, options)
		joinAttempt(t, account, makeAttempt("c", 1, 1, nil), 1)
		account.Close()
		heldUnits := testutil.Must(readState(options.Path)).entries.findEntry(1).heldUnits
		if heldUnits != 2*worstCaseUnits {
			t.Errorf("length %d: heldUnits is %d, expected %d", length, heldUnits, 2*worstCaseUnits)
		}
	}
}

func TestEveryChangedByteIsCorruption(t *testing.T) {
	options, content, _ := writeTwoUploads(t)
	for offset := range content {
		damaged := slices.Clone(content)
		damaged[offset] ^= 0x10
		testutil.RequireNoError(t, os.WriteFile(options.Path, damaged, 0o600))
		if _, err := Open(options); !errors.Is(err, ErrCorrupt) {
			t.Errorf("offset %d: error is %v, expected ErrCorrupt", offset, err)
		}
	}
}

func TestLostFileIsAnError(t *testing.T) {
	truncateFile := func(path string) error { return os.Truncate(path, 20) }
	for name, damageFile := range map[string]func(string) error{"removed": os.Remove, "truncated": truncateFile} {
		options, _, _ := writeTwoUploads(t)
		account := openAccount(t, options)
		testutil.RequireNoError(t, damageFile(options.Path))
		for range 2 {
			if _, err := account.SelectPatients(t.Context(), makeAttempt("study", 1, 1, nil), nil); err == nil {
				t.Errorf("SelectPatients succeeded after the file was %s", name)
			}
		}
	}
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	frame := testutil.Must(encodeFrame(&statev1.AccountRecord{FormatVersion: formatVersion + 1}))
	testutil.RequireErrorText(t, (&replay{state: newState()}).applyFrames(frame), "format_version is 3, expected 2")
}

// FuzzApplyFrames tries data as a file, and as the record of a valid frame. A snapshot must preserve the result.
func FuzzApplyFrames(f *testing.F) {
	options, content, _ := writeTwoUploads(f)
	f.Add(content)
	f.Add(testutil.Must(proto.Marshal(testutil.Must(readState(options.Path)).buildSnapshot())))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record := (&statev1.AccountRecord{}); proto.Unmarshal(data, record) == nil {
			data = testutil.Must(encodeFrame(record))
		}
		loaded, reloaded := replay{state: newState()}, replay{state: newState()}
		if loaded.applyFrames(data) != nil {
			return
		}
		testutil.RequireNoError(t, reloaded.applyFrames(testutil.Must(encodeFrame(loaded.buildSnapshot()))))
		for _, expected := range loaded.entries.listEntries() {
			if actual := reloaded.entries.findEntry(expected.index); *actual != *expected {
				t.Errorf("entry is %+v after a snapshot, expected %+v", actual, expected)
			}
		}
	})
}
