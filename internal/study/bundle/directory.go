package bundle

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
)

// isOmittedName matches what editors, version control and Python leave in a directory. It differs between two copies of the same code.
func isOmittedName(name string) bool { return strings.HasPrefix(name, ".") || name == "__pycache__" }

// Pack returns the bundle of a directory. It depends only on the files' paths and contents.
func Pack(directory fs.FS, manifest Manifest) (*Bundle, error) {
	contentsByPath, totalBytes := map[string][]byte{}, 0
	err := fs.WalkDir(directory, ".", func(filePath string, entry fs.DirEntry, err error) error {
		isOmitted := filePath != "." && isOmittedName(path.Base(filePath))
		switch {
		case err != nil:
			return err
		case isOmitted && entry.IsDir():
			return fs.SkipDir
		case isOmitted || entry.IsDir():
			return nil
		case !entry.Type().IsRegular():
			return fmt.Errorf("%q is a link or a special file, expected a regular file: copy its content into the directory", filePath)
		}
		file, err := directory.Open(filePath)
		if err != nil {
			return err
		}
		defer file.Close()
		contentsByPath[filePath], err = io.ReadAll(io.LimitReader(file, MaxEncodedBytes+1))
		totalBytes += len(contentsByPath[filePath])
		if err := cmp.Or(err, checkEncodedSize(totalBytes), checkFileCount(len(contentsByPath))); err != nil {
			return fmt.Errorf("at %q: %w", filePath, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return New(manifest, contentsByPath)
}

// Extract creates directory with the bundle's files. Every user may read them, whatever the umask, because a sandbox can
// have another user than the agent.
func (bundle *Bundle) Extract(directory string) error {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for filePath, content := range bundle.ContentsByPath {
		err = cmp.Or(err, root.MkdirAll(path.Dir(filePath), 0o700), root.WriteFile(filePath, content, 0o600), root.Chmod(filePath, 0o644))
		for parent := filePath; parent != "."; {
			parent = path.Dir(parent)
			err = cmp.Or(err, root.Chmod(parent, 0o755))
		}
	}
	return err
}

// ComputeFileDigest returns the digest by which a manifest names the frozen weights at filePath.
func ComputeFileDigest(filePath string) (Digest, error) {
	file, err := os.Open(filePath)
	if err != nil {
		return Digest{}, err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return Digest(hash.Sum(nil)), err
}
