package bundle

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/rogpeppe/go-internal/diff"
)

// FormatDifference returns a unified diff from approved to bundle, which also covers their manifests.
func (bundle *Bundle) FormatDifference(approved *Bundle) []byte {
	difference := diff.Diff("approved/"+manifestPath, approved.formatManifest(), "new/"+manifestPath, bundle.formatManifest())
	paths := slices.Concat(approved.ListPaths(), bundle.ListPaths())
	slices.Sort(paths)
	for _, filePath := range slices.Compact(paths) {
		oldContent, wasPresent := approved.ContentsByPath[filePath]
		newContent, isPresent := bundle.ContentsByPath[filePath]
		// An empty file has no lines, and can still replace a module.
		if !wasPresent {
			difference = fmt.Appendf(difference, "new file %s\n", filePath)
		} else if !isPresent {
			difference = fmt.Appendf(difference, "deleted file %s\n", filePath)
		}
		difference = append(difference, diff.Diff("approved/"+filePath, oldContent, "new/"+filePath, newContent)...)
	}
	return difference
}

// FormatFiles returns every file under its path. Each line has its number, so that no content can pass for a heading.
func (bundle *Bundle) FormatFiles() []byte {
	var listing []byte
	for _, filePath := range bundle.ListPaths() {
		listing = fmt.Appendf(listing, "==> %s <==\n", filePath)
		lineNumber := 0
		for line := range bytes.Lines(bundle.ContentsByPath[filePath]) {
			lineNumber++
			listing = fmt.Appendf(listing, "%4d  %s\n", lineNumber, bytes.TrimRight(line, "\r\n"))
		}
	}
	return listing
}

func (bundle *Bundle) formatManifest() []byte {
	text := fmt.Appendf(nil, "entry_point %s\n", bundle.EntryPoint)
	for _, name := range slices.Sorted(maps.Keys(bundle.FrozenWeights)) {
		text = fmt.Appendf(text, "frozen_weights %s %x\n", name, bundle.FrozenWeights[name])
	}
	return text
}
