package config

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestParentOfSymbolicLinkIsThatOfItsTarget(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	target, link := filepath.Join(root, "real", "agent"), filepath.Join(root, "link")
	if err := errors.Join(err, os.MkdirAll(target, 0o700), os.Symlink(target, link)); err != nil {
		t.Fatal(err)
	}
	t.Chdir(link)
	absolute, err := MakeAbsolute("../account")
	loaded := &Config{Path: filepath.Join(link, "agent.toml")}
	for _, path := range []string{absolute, loaded.resolvePath("../account"), loaded.resolvePath(link + "/../account")} {
		if expected := filepath.Join(root, "real", "account"); path != expected || err != nil {
			t.Errorf("path is %s with error %v, expected %s", path, err, expected)
		}
	}
	if path, expected := loaded.resolvePath("./data"), filepath.Join(link, "data"); path != expected {
		t.Errorf("path is %s, expected %s", path, expected)
	}
}
