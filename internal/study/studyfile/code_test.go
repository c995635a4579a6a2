package studyfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestHashCoversCodeAndFrozenWeightsButNotTheirPaths(t *testing.T) {
	directory := t.TempDir()
	writeFile := func(path, content string) string {
		path = filepath.Join(directory, path)
		testutil.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)))
		return path
	}
	writeFile("initial", string(testutil.Must(model.New([]model.Tensor{{Name: "weight", Shape: []int{4}}})).EncodeSafetensors()))
	for path, content := range map[string]string{
		"a/train.py": "1", "a/b/main.py": "", "copy/train.py": "1", "copy/b/main.py": "", "changed/train.py": "2", "changed/b/main.py": "",
		"encoder": "1", "encoder-copy": "1", "encoder-changed": "2",
	} {
		writeFile(path, content)
	}
	readFile := func(code string) (*File, error) {
		return Read(writeFile("study.toml", `name = "heart"
initial_weights = "initial"
round_count = 2
client_count = 4
noise_multiplier = 2
clip_norm = 1
data = { table = "visits", columns = ["age"] }
[code]
`+code))
	}
	computeHash := func(code string) [32]byte { return testutil.Must(testutil.Must(readFile(code)).BuildSpec()).Hash }
	expected := computeHash("directory = 'a'\nfrozen_weights.encoder = 'encoder'")
	for code, isEqual := range map[string]bool{
		"directory = './copy/'\nfrozen_weights.encoder = 'encoder-copy'\nentry_point = './train.py'": true,
		"directory = 'changed'\nfrozen_weights.encoder = 'encoder'":                                  false,
		"directory = 'a'\nfrozen_weights.encoder = 'encoder-changed'":                                false,
		"directory = 'a'\nfrozen_weights.encoder = 'encoder'\nentry_point = 'b\\main.py'":            false,
	} {
		if (computeHash(code) == expected) != isEqual {
			t.Errorf("with %q, the hashes' equality is %t, expected %t", code, !isEqual, isEqual)
		}
	}
	for code, expectedText := range map[string]string{
		"directory = 'absent'": "line 9: code.directory",
		"directory = '.'":      "move the file out of code.directory",
		"directory = 'a'\nentry_point = '../copy/train.py'":  "expected the path of a .py file in the bundle",
		"directory = 'a'\nfrozen_weights = 'encoder'":        "line 10: code.frozen_weights",
		"directory = 'a'\nfrozen_weights.encoder = 'absent'": "code.frozen_weights: open",
	} {
		_, err := readFile(code)
		testutil.RequireErrorText(t, err, expectedText)
	}
}
