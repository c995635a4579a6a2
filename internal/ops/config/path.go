package config

import (
	"os"
	"path/filepath"
	"strings"
)

// ResolvePath returns path as an absolute one. A relative path starts from directory, which must be absolute. Unlike
// filepath.Join, it follows a symbolic link that precedes "..", as the kernel does.
func ResolvePath(directory, path string) string {
	if filepath.IsAbs(path) {
		directory = string(filepath.Separator)
	}
	for element := range strings.SplitSeq(path, string(filepath.Separator)) {
		if element == ".." {
			// A directory that does not exist is no link.
			if target, err := filepath.EvalSymlinks(directory); err == nil {
				directory = target
			}
		}
		directory = filepath.Join(directory, element)
	}
	return directory
}

// MakeAbsolute is ResolvePath from the working directory.
func MakeAbsolute(path string) (string, error) {
	if filepath.IsAbs(path) {
		return ResolvePath("", path), nil
	}
	directory, err := os.Getwd()
	return ResolvePath(directory, path), err
}
