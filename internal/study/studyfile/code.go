package studyfile

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/bundle"
)

const (
	codeTable        = "code"
	codeDirectoryKey = "code.directory"
	frozenWeightsKey = "code.frozen_weights"
)

// codeSettings has the values of [code], as the file has them.
type codeSettings struct {
	directory, entryPoint string
	weightsPathsByName    map[string]string
}

// bindCode returns the keys of [code], which the file has if code is not nil.
func (file *File) bindCode(code *pomonav1.CodeSpec) []binding {
	if code == nil {
		return nil
	}
	return []binding{
		{codeDirectoryKey, &file.code.directory, required},
		{"code.entry_point", &file.code.entryPoint, optional},
		{frozenWeightsKey, &file.code.weightsPathsByName, optional},
	}
}

// assignPaths is assignValue for a table of paths.
func assignPaths(target *map[string]string, value any) (expected string) {
	table, isValid := value.(map[string]any)
	*target = map[string]string{}
	for name, element := range table {
		text, isText := element.(string)
		(*target)[name], isValid = text, isValid && isText
	}
	if !isValid {
		return `a table of paths, such as { encoder = "encoder.safetensors" }`
	}
	return ""
}

// packCode sets Bundle and its digest, if the file has [code].
func (file *File) packCode() (err error) {
	if file.Settings.Code == nil {
		return nil
	}
	manifest := bundle.Manifest{
		EntryPoint:    path.Clean(strings.ReplaceAll(cmp.Or(file.code.entryPoint, bundle.DefaultEntryPoint), `\`, "/")),
		FrozenWeights: map[string]bundle.Digest{},
	}
	for _, name := range slices.Sorted(maps.Keys(file.code.weightsPathsByName)) {
		if manifest.FrozenWeights[name], err = bundle.ComputeFileDigest(file.resolvePath(file.code.weightsPathsByName[name])); err != nil {
			return fmt.Errorf("line %d: %s: %w", file.linesByKey[frozenWeightsKey], frozenWeightsKey, err)
		}
	}
	root, err := os.OpenRoot(file.resolvePath(file.code.directory))
	if err == nil {
		defer root.Close()
		file.Bundle, err = bundle.Pack(root.FS(), manifest)
	}
	if err != nil {
		return fmt.Errorf("line %d: %s: %w", file.linesByKey[codeDirectoryKey], codeDirectoryKey, err)
	}
	file.Settings.Code.BundleSha256 = file.Bundle.Digest[:]
	return nil
}

// GetEncodedBundle returns nil for a file without [code].
func (file *File) GetEncodedBundle() []byte {
	if file.Bundle == nil {
		return nil
	}
	return file.Bundle.Encoded
}
