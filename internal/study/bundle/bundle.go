// Package bundle packs and parses a study's training code. A bundle has exactly one encoding, so its SHA-256 identifies the
// code, and is part of the study's specification.
//
// The encoding is a USTAR archive of regular files with mode 0444, no owner and the time 0:
//
//	.bundle.json   format_version, entry_point, and frozen_weights: the SHA-256 of each named file, in hex
//	PATH...        the files, in order of path
//
// Every file is text that a terminal shows as Python reads it, because a person reviews it.
package bundle

import (
	"archive/tar"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/pomona-consortium/pomona/internal/identity"
)

// Limits of a bundle.
const (
	MaxEncodedBytes = 4 << 20
	MaxFileCount    = 1000
	// MaxPathBytes is the length of a USTAR header's name.
	MaxPathBytes          = 100
	MaxFrozenWeightsCount = 16
)

// DefaultEntryPoint is the entry point of a study file that names none.
const DefaultEntryPoint = "train.py"

const (
	formatVersion = 1
	manifestPath  = ".bundle.json"
)

// Digest is a SHA-256. Its text is hex.
type Digest [sha256.Size]byte

// MarshalText implements [encoding.TextMarshaler].
func (digest Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, digest[:]), nil }

// UnmarshalText accepts either letter case.
func (digest *Digest) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(digest) {
		return fmt.Errorf("hash has %d characters, expected 64 hexadecimal digits", len(text))
	}
	*digest = Digest(decoded)
	return nil
}

// Manifest is what a bundle declares besides its files.
type Manifest struct {
	// EntryPoint is the path of the Python file that the runner starts.
	EntryPoint string `json:"entry_point"`
	// FrozenWeights names the files that the program reads and the bundle does not contain.
	FrozenWeights map[string]Digest `json:"frozen_weights,omitempty"`
}

type manifestFile struct {
	FormatVersion int `json:"format_version"`
	Manifest
}

// Bundle is valid code. It must not be modified.
type Bundle struct {
	Manifest
	// ContentsByPath has slash-separated relative paths.
	ContentsByPath map[string][]byte

	Encoded []byte
	Digest  Digest
}

// New validates and encodes a bundle, and retains its arguments.
func New(manifest Manifest, contentsByPath map[string][]byte) (*Bundle, error) {
	bundle := &Bundle{Manifest: manifest, ContentsByPath: contentsByPath}
	if err := bundle.validate(); err != nil {
		return nil, err
	}
	encodedManifest, err := json.Marshal(manifestFile{formatVersion, manifest})
	var encoded bytes.Buffer
	writer := tar.NewWriter(&encoded)
	err = cmp.Or(err, writeMember(writer, manifestPath, encodedManifest))
	for _, filePath := range bundle.ListPaths() {
		err = cmp.Or(err, writeMember(writer, filePath, contentsByPath[filePath]))
	}
	if err := cmp.Or(err, writer.Close(), checkEncodedSize(encoded.Len())); err != nil {
		return nil, err
	}
	bundle.Encoded, bundle.Digest = encoded.Bytes(), sha256.Sum256(encoded.Bytes())
	return bundle, nil
}

func writeMember(writer *tar.Writer, name string, content []byte) error {
	err := writer.WriteHeader(&tar.Header{
		Format: tar.FormatUSTAR, Typeflag: tar.TypeReg, Name: name, Size: int64(len(content)), Mode: 0o444, ModTime: time.Unix(0, 0),
	})
	if err == nil {
		_, err = writer.Write(content)
	}
	return err
}

// Parse decodes the bundle whose SHA-256 is expectedDigest. It accepts only what [New] encodes, so no other reader of the
// archive finds other code in it.
func Parse(encoded, expectedDigest []byte) (*Bundle, error) {
	if err := checkEncodedSize(len(encoded)); err != nil {
		return nil, err
	}
	if digest := sha256.Sum256(encoded); !bytes.Equal(digest[:], expectedDigest) {
		return nil, fmt.Errorf("the bundle of %d bytes has SHA-256 %x, expected %x", len(encoded), digest, expectedDigest)
	}
	contentsByPath, err := readMembers(encoded)
	if err != nil {
		return nil, fmt.Errorf("the bundle is malformed: %w", err)
	}
	var manifest manifestFile
	err = json.Unmarshal(contentsByPath[manifestPath], &manifest)
	if manifest.FormatVersion > formatVersion {
		return nil, fmt.Errorf("the bundle has format_version %d, expected %d: upgrade this program", manifest.FormatVersion, formatVersion)
	} else if err != nil {
		return nil, fmt.Errorf("the bundle is malformed: %s: %w", manifestPath, err)
	}
	delete(contentsByPath, manifestPath)
	bundle, err := New(manifest.Manifest, contentsByPath)
	if err == nil && !bytes.Equal(bundle.Encoded, encoded) {
		return nil, errors.New("the bundle is not in its canonical encoding: let 'pomona study create' pack it")
	}
	return bundle, err
}

func readMembers(encoded []byte) (map[string][]byte, error) {
	// A sparse member expands, so the sum of the sizes has its own bound.
	contentsByPath, remainingBytes := map[string][]byte{}, int64(len(encoded))
	for reader := tar.NewReader(bytes.NewReader(encoded)); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return contentsByPath, nil
		} else if err != nil {
			return nil, err
		}
		if remainingBytes -= header.Size; header.Typeflag != tar.TypeReg || remainingBytes < 0 {
			return nil, fmt.Errorf("%.100q has type %q and %d bytes, expected a regular file within the archive",
				header.Name, header.Typeflag, header.Size)
		}
		if contentsByPath[header.Name], err = io.ReadAll(reader); err != nil {
			return nil, err
		}
	}
}

// ListPaths returns the files' paths in order.
func (bundle *Bundle) ListPaths() []string { return slices.Sorted(maps.Keys(bundle.ContentsByPath)) }

func checkEncodedSize(sizeBytes int) error {
	if sizeBytes > MaxEncodedBytes {
		return fmt.Errorf("the bundle has at least %d bytes, expected at most %d: name large files in code.frozen_weights", sizeBytes, MaxEncodedBytes)
	}
	return nil
}

func checkFileCount(fileCount int) error {
	if fileCount > MaxFileCount {
		return fmt.Errorf("the bundle has at least %d files, expected at most %d", fileCount, MaxFileCount)
	}
	return nil
}

func (bundle *Bundle) validate() error {
	if err := checkFileCount(len(bundle.ContentsByPath)); err != nil {
		return err
	}
	for _, filePath := range bundle.ListPaths() {
		if err := cmp.Or(bundle.checkPath(filePath), checkText(bundle.ContentsByPath[filePath])); err != nil {
			return fmt.Errorf("the bundle's file %.200q: %w", filePath, err)
		}
	}
	if _, found := bundle.ContentsByPath[bundle.EntryPoint]; !found || path.Ext(bundle.EntryPoint) != ".py" {
		return fmt.Errorf("entry_point is %.100q, expected the path of a .py file in the bundle", bundle.EntryPoint)
	}
	if count := len(bundle.FrozenWeights); count > MaxFrozenWeightsCount {
		return fmt.Errorf("frozen_weights has %d files, expected at most %d", count, MaxFrozenWeightsCount)
	}
	for _, name := range slices.Sorted(maps.Keys(bundle.FrozenWeights)) {
		if err := identity.ValidateName("a name in frozen_weights", name); err != nil {
			return err
		}
	}
	return nil
}

// pathPattern matches printable ASCII without a backslash, which separates directories on Windows.
var pathPattern = regexp.MustCompile(`^[ -\[\]-~]+$`)

func (bundle *Bundle) checkPath(filePath string) error {
	if !fs.ValidPath(filePath) || slices.ContainsFunc(strings.Split(filePath, "/"), isOmittedName) {
		return errors.New("expected a relative path inside the bundle, without an element that starts with a period")
	}
	if !pathPattern.MatchString(filePath) || len(filePath) > MaxPathBytes {
		return fmt.Errorf("expected a path of at most %d printable ASCII characters, without a backslash", MaxPathBytes)
	}
	for parent := path.Dir(filePath); parent != "."; parent = path.Dir(parent) {
		if _, isFile := bundle.ContentsByPath[parent]; isFile {
			return fmt.Errorf("its directory %q is also a file", parent)
		}
	}
	return nil
}

var (
	// encodingPattern matches a declaration of a source encoding, which Python looks for in the first two lines (PEP 263).
	encodingPattern = regexp.MustCompile(`^[ \t]*#.*?coding[:=][ \t]*([-\w.]+)`)
	// utf8NamePattern matches the encodings in which Python reads the characters that a terminal shows.
	utf8NamePattern = regexp.MustCompile(`(?i)^(utf[-_]?8|ascii)$`)
)

// checkText refuses the characters that can hide code from a reviewer. For example, a terminal overwrites a line after a
// carriage return, at which Python ends a comment. In an encoding such as UTF-7, printable characters can end one too.
func checkText(content []byte) error {
	lineNumber := 0
	for line := range bytes.Lines(content) {
		lineNumber++
		if !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0 {
			return fmt.Errorf("line %d is not UTF-8 text: move the file out of code.directory, or name it in code.frozen_weights", lineNumber)
		}
		if lineNumber <= 2 {
			if match := encodingPattern.FindSubmatch(line); match != nil && !utf8NamePattern.Match(match[1]) {
				return fmt.Errorf("line %d declares the encoding %.32q, expected utf-8: remove the declaration", lineNumber, match[1])
			}
		}
		for _, character := range string(bytes.TrimSuffix(line, []byte("\r\n"))) {
			if character != '\t' && character != '\n' && unicode.In(character, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control) {
				return fmt.Errorf("line %d has the control character %U, expected text that a reviewer can read", lineNumber, character)
			}
		}
	}
	return nil
}
