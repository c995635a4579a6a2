package bundle

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var testManifest = Manifest{EntryPoint: DefaultEntryPoint, FrozenWeights: map[string]Digest{"encoder": {1}}}

func createDirectory() fstest.MapFS {
	return fstest.MapFS{"train.py": {Data: []byte("import model\r\n\tprint('é')\n")}, "model/__init__.py": {}}
}

func parseEncoded(encoded []byte) (*Bundle, error) {
	digest := sha256.Sum256(encoded)
	return Parse(encoded, digest[:])
}

// Approvals name bundles by digest, so no release may change it.
func TestDigestDependsOnlyOnPathsContentsAndManifest(t *testing.T) {
	const expectedDigest = "a38698bc325766688e858242eb35f9d1f469786174c6290525eaa050b74375e4"
	directory := createDirectory()
	directory["train.py"].Mode, directory["train.py"].ModTime = 0o755, time.Now()
	for _, path := range []string{".git/config", ".DS_Store", "model/__pycache__/model.pyc"} {
		directory[path] = &fstest.MapFile{Data: []byte{0xff}}
	}
	directory["empty"] = &fstest.MapFile{Mode: fs.ModeDir}
	for _, variant := range []fs.FS{createDirectory(), directory} {
		if digest := testutil.Must(Pack(variant, testManifest)).Digest; fmt.Sprintf("%x", digest) != expectedDigest {
			t.Errorf("the digest is %x, expected %s", digest, expectedDigest)
		}
	}
	otherWeights := testutil.Must(Pack(directory, Manifest{DefaultEntryPoint, map[string]Digest{"encoder": {2}}}))
	directory["train.py"].Data[0] ^= 1
	for _, changed := range []*Bundle{otherWeights, testutil.Must(Pack(directory, testManifest))} {
		if fmt.Sprintf("%x", changed.Digest) == expectedDigest {
			t.Error("a change has kept the digest")
		}
	}
}

func TestExtractedBundlePacksToItself(t *testing.T) {
	packed, directory := testutil.Must(Pack(createDirectory(), testManifest)), filepath.Join(t.TempDir(), "code")
	parsed := testutil.Must(parseEncoded(packed.Encoded))
	testutil.RequireNoError(t, parsed.Extract(directory))
	if repacked := testutil.Must(Pack(os.DirFS(directory), parsed.Manifest)); repacked.Digest != packed.Digest {
		t.Errorf("the digest is %x, expected %x", repacked.Digest, packed.Digest)
	}
	testutil.RequireErrorText(t, parsed.Extract(directory), "exists")
}

func TestPackRefusesWhatCannotBeReviewed(t *testing.T) {
	for _, testCase := range []struct {
		path         string
		file         fstest.MapFile
		expectedText string
	}{
		{"link.py", fstest.MapFile{Mode: fs.ModeSymlink, Data: []byte("../secret")}, "is a link"},
		{"weights.bin", fstest.MapFile{Data: []byte("a\n\xff")}, "line 2 is not UTF-8"},
		{"hidden.py", fstest.MapFile{Data: []byte("steal()\r# comment\n")}, "U+000D"},
		{"escape.py", fstest.MapFile{Data: []byte("# \x1b[2K")}, "U+001B"},
		{"reversed.py", fstest.MapFile{Data: []byte("# \u202e")}, "U+202E"},
		{"dedented.py", fstest.MapFile{Data: []byte("if False:\n  pass\n  \fsteal()\n")}, "U+000C"},
		{"separated.py", fstest.MapFile{Data: []byte("# \u2028check()\n")}, "U+2028"},
		{"escaped.py", fstest.MapFile{Data: []byte("# coding: raw_unicode_escape\n# \\u000asteal()\n")}, `line 1 declares the encoding "raw_unicode_escape"`},
		{"shifted.py", fstest.MapFile{Data: []byte("\r\n\t# coding: , fileencoding=UTF-7 coding=utf-8\n#+AAo-steal()\n")}, `line 2 declares the encoding "UTF-7"`},
		{"large.txt", fstest.MapFile{Data: bytes.Repeat([]byte("a"), MaxEncodedBytes)}, "expected at most 4194304"},
		{"headers.txt", fstest.MapFile{Data: bytes.Repeat([]byte("a"), MaxEncodedBytes-1000)}, "expected at most 4194304"},
		{strings.Repeat("a", MaxPathBytes+1), fstest.MapFile{}, "at most 100"},
		{"line\nbreak.py", fstest.MapFile{}, "printable ASCII"},
	} {
		directory := createDirectory()
		directory[testCase.path] = &testCase.file
		_, err := Pack(directory, testManifest)
		testutil.RequireErrorText(t, err, testCase.expectedText)
	}
	_, err := Pack(createDirectory(), Manifest{EntryPoint: "absent.py"})
	testutil.RequireErrorText(t, err, "entry_point")
	_, err = Pack(createDirectory(), Manifest{DefaultEntryPoint, map[string]Digest{"../key": {}}})
	testutil.RequireErrorText(t, err, "frozen_weights")
	directory := createDirectory()
	for index := range MaxFileCount {
		directory[fmt.Sprint(index)] = &fstest.MapFile{}
	}
	_, err = Pack(directory, testManifest)
	testutil.RequireErrorText(t, err, "expected at most 1000")
}

func TestPackAcceptsTextThatPythonReadsAsUTF8(t *testing.T) {
	for _, source := range []string{"#!/usr/bin/python3\n# -*- coding: UTF-8 -*-\n", "\n\n# coding: utf-7\n", "open(path, encoding=name)\n"} {
		directory := createDirectory()
		directory["other.py"] = &fstest.MapFile{Data: []byte(source)}
		testutil.Must(Pack(directory, testManifest))
	}
}

// encodeArchive returns a valid bundle's members, and then extra.
func encodeArchive(manifest string, extra ...tar.Header) []byte {
	var encoded bytes.Buffer
	writer := tar.NewWriter(&encoded)
	_, _ = writeMember(writer, manifestPath, []byte(manifest)), writeMember(writer, "train.py", nil)
	for _, header := range extra {
		_ = writer.WriteHeader(&header)
	}
	_ = writer.Close()
	return encoded.Bytes()
}

const validManifest = `{"format_version":1,"entry_point":"train.py"}`

func TestParseRefusesMalformedArchives(t *testing.T) {
	valid := encodeArchive(validManifest)
	testutil.Must(parseEncoded(valid))
	for _, testCase := range []struct {
		encoded      []byte
		expectedText string
	}{
		{encodeArchive(validManifest, tar.Header{Name: "../outside.py"}), "inside the bundle"},
		{encodeArchive(validManifest, tar.Header{Name: "a/../../outside.py"}), "inside the bundle"},
		{encodeArchive(validManifest, tar.Header{Name: "/outside.py"}), "inside the bundle"},
		{encodeArchive(validManifest, tar.Header{Name: `a\..\..\outside.py`}), "backslash"},
		{encodeArchive(validManifest, tar.Header{Name: "__pycache__/train.pyc"}), "inside the bundle"},
		{encodeArchive(validManifest, tar.Header{Name: "train.py/child"}), "is also a file"},
		{encodeArchive(validManifest, tar.Header{Name: "link", Typeflag: tar.TypeSymlink, Linkname: "/"}), "expected a regular file"},
		{encodeArchive(validManifest, tar.Header{Name: "link", Typeflag: tar.TypeLink, Linkname: "train.py"}), "expected a regular file"},
		{encodeArchive(validManifest, tar.Header{Name: "huge", Size: 1 << 32}), "within the archive"},
		{encodeArchive(validManifest, tar.Header{Name: "train.py"}), "canonical"},
		{encodeArchive(`{"format_version":1,"entry_point":"../train.py"}`), "entry_point"},
		{encodeArchive(`{"format_version":1,"entry_point":"train.py","other":1}`), "canonical"},
		{encodeArchive(`{"format_version":2}`), "upgrade this program"},
		{append(bytes.Clone(valid), "hidden"...), "canonical"},
		{valid[:520], "malformed"},
		{nil, "malformed"},
		{make([]byte, MaxEncodedBytes+1), "expected at most 4194304"},
	} {
		_, err := parseEncoded(testCase.encoded)
		testutil.RequireErrorText(t, err, testCase.expectedText)
	}
	_, err := Parse(valid, make([]byte, sha256.Size))
	testutil.RequireErrorText(t, err, "has SHA-256")
}

func TestDifferenceShowsEveryChange(t *testing.T) {
	directory := createDirectory()
	approved := testutil.Must(Pack(directory, testManifest))
	if difference := approved.FormatDifference(approved); len(difference) > 0 {
		t.Errorf("a bundle differs from itself by:\n%s", difference)
	}
	delete(directory, "model/__init__.py")
	directory["torch.py"], directory["train.py"] = &fstest.MapFile{}, &fstest.MapFile{Data: []byte("import model\r\nsteal()\n")}
	difference := string(testutil.Must(Pack(directory, Manifest{EntryPoint: "torch.py"})).FormatDifference(approved))
	for _, expected := range []string{"+entry_point torch.py", "-frozen_weights encoder 01", "deleted file model/", "new file torch.py", "+steal()"} {
		if !strings.Contains(difference, "\n"+expected) {
			t.Errorf("the difference lacks %q:\n%s", expected, difference)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(encodeArchive(validManifest))
	f.Add(encodeArchive(validManifest, tar.Header{Name: "a/b.py"}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if parsed, err := parseEncoded(encoded); err == nil {
			for _, path := range parsed.ListPaths() {
				if !filepath.IsLocal(path) {
					t.Errorf("the path %q is outside the bundle", path)
				}
			}
		}
	})
}
