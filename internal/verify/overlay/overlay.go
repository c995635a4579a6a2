// Package overlay turns source substitutions into a file for "go build -overlay",
// which compiles the changed program and leaves the source tree unchanged.
package overlay

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Substitution replaces every occurrence of Old, which must occur, with New.
type Substitution struct {
	// Path is relative to the module root.
	Path     string
	Old, New string
}

// WriteFiles applies substitutions in order, and writes the changed files and
// overlay.json to outputDirectory. It returns the absolute path of overlay.json.
func WriteFiles(moduleRoot, outputDirectory string, substitutions []Substitution) (overlayPath string, err error) {
	if moduleRoot, err = filepath.Abs(moduleRoot); err != nil {
		return "", err
	}
	if outputDirectory, err = filepath.Abs(outputDirectory); err != nil {
		return "", err
	}
	outputPathsBySource := map[string]string{}
	for _, substitution := range substitutions {
		// The suffix keeps the copy out of "./..." when outputDirectory is inside the module.
		sourcePath, outputPath := filepath.Join(moduleRoot, substitution.Path), filepath.Join(outputDirectory, substitution.Path+".overlay")
		inputPath, isChanged := outputPathsBySource[sourcePath]
		if !isChanged {
			inputPath = sourcePath
		}
		source, err := os.ReadFile(inputPath)
		if err != nil {
			return "", err
		}
		if !strings.Contains(string(source), substitution.Old) {
			return "", fmt.Errorf("%s does not contain %q; update the substitution", substitution.Path, substitution.Old)
		}
		if err := writeFile(outputPath, []byte(strings.ReplaceAll(string(source), substitution.Old, substitution.New))); err != nil {
			return "", err
		}
		outputPathsBySource[sourcePath] = outputPath
	}
	encoded, err := json.Marshal(map[string]any{"Replace": outputPathsBySource})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, writeFile(overlayPath, encoded)
}

func writeFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}
