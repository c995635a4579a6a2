// Package studyfile reads the TOML file that defines a study. docs/researcher/study-files.md describes every key.
//
// Files that differ only in layout, in stating a default, or in how their weights were serialized give
// the same specification, and so the same hash. The exception is start_time: stating the Unix epoch gives another hash,
// which existing studies and approvals have.
package studyfile

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// Limits of the files.
const (
	MaxFileBytes = 64 << 10
	// maxWeightsBytes holds studyspec.MaxParameterCount float32 values and the largest header.
	maxWeightsBytes = 4*studyspec.MaxParameterCount + 8<<20 + 8
)

// File is a study file whose keys and types are valid. [File.BuildSpec] checks the values.
type File struct {
	// Settings has the file's values and this package's defaults. The caller may change it.
	Settings     *pomonav1.StudySpec
	InitialModel *model.Model
	// These are outside the specification and its hash. MaxDeniedFraction is 0 unless the file states it.
	AllowNoisyRounds  bool
	Project           string
	MaxDeniedFraction float64

	path        string
	weightsPath string
	linesByKey  map[string]int
}

// Read reads a study file and the initial weights that it names.
func Read(path string) (*File, error) {
	document, err := config.ReadBoundedFile(path, MaxFileBytes)
	if err != nil {
		return nil, err
	}
	file, err := parseDocument(document)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	file.path = path
	if err := file.readInitialModel(); err != nil {
		return nil, fmt.Errorf("%s: line %d: %s: %w", path, file.linesByKey[initialWeightsKey], initialWeightsKey, err)
	}
	return file, nil
}

func (file *File) readInitialModel() error {
	// Both separators work everywhere, because researchers and hospitals exchange the file.
	path := filepath.FromSlash(strings.ReplaceAll(file.weightsPath, `\`, "/"))
	if !filepath.IsAbs(path) {
		// filepath.Join would remove ".." without following a symbolic link before it.
		directory, _ := filepath.Split(file.path)
		path = directory + path
	}
	weights, err := config.ReadBoundedFile(path, maxWeightsBytes)
	if err != nil {
		return err
	}
	if file.InitialModel, err = model.DecodeSafetensors(weights); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// BuildSpec returns the specification that the ledger will store for this file.
func (file *File) BuildSpec() (*studyspec.Spec, error) {
	if file.Settings.GetNoiseMultiplier() == 0 {
		return nil, fmt.Errorf("%s: noise_multiplier is missing: 'pomona study plan --target-epsilon' computes one", file.path)
	}
	message := proto.CloneOf(file.Settings)
	hash := sha256.Sum256(file.InitialModel.EncodeSafetensors())
	message.Tensors, message.InitialWeightsSha256 = studyspec.ListTensors(file.InitialModel), hash[:]
	if studyspec.IsDefaultStartTime(message.GetStartTime()) {
		message.StartTime = nil
	}
	spec, err := studyspec.New(message)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.path, file.addLine(err))
	}
	return spec, nil
}

var wordPattern = regexp.MustCompile(`\w+(\.\w+)?`)

// addLine prefixes a validation error with the line of the first key that it names and the file sets.
func (file *File) addLine(err error) error {
	for _, word := range wordPattern.FindAllString(err.Error(), -1) {
		_, name := splitKey(word)
		line := cmp.Or(file.linesByKey[word], file.linesByKey[name],
			file.linesByKey[optimizerTable+"."+name], file.linesByKey[evaluationTable+"."+name])
		if line != 0 && word != optimizerTable && word != evaluationTable {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
	return err
}

func parseDocument(document []byte) (*File, error) {
	document, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), document)
	if err != nil {
		return nil, err
	}
	// A map, unlike a struct, matches keys exactly and lets errors describe types in the file's terms.
	var root map[string]any
	if err := config.DecodeTOML(document, &root); err != nil {
		return nil, err
	}
	file := &File{linesByKey: indexKeyLines(document), Settings: &pomonav1.StudySpec{
		MaxCohortSize:     DefaultMaxCohortSize,
		MaxAllowanceShare: studyspec.DefaultMaxAllowanceShare,
		Optimizer:         &pomonav1.OptimizerSpec{LearningRate: DefaultLearningRate},
	}}
	values := map[string]any{}
	for key, value := range root {
		table, isTable := value.(map[string]any)
		switch {
		case isTable && (key == optimizerTable || key == evaluationTable):
			if key == evaluationTable {
				file.Settings.Evaluation = &pomonav1.EvaluationSpec{}
			}
			for name, value := range table {
				values[key+"."+name] = value
			}
		case key == evaluationTable:
			return nil, file.newValueError(key, value, "a table, [evaluation]")
		case key == optimizerTable:
			return nil, file.newValueError(key, value, "a table, [optimizer], with the key algorithm")
		case strings.Contains(key, "."):
			return nil, fmt.Errorf("line %d: unknown key %.64q: remove its quotes", file.linesByKey[key], key)
		default:
			values[key] = value
		}
	}
	if err := file.assignValues(values); err != nil {
		return nil, err
	}
	if _, err := studyspec.ConvertDeniedFraction(file.MaxDeniedFraction); err != nil {
		return nil, file.addLine(err)
	}
	studyspec.SelectFormatVersion(file.Settings)
	if file.Settings.GetPeriod().AsDuration() == 0 {
		file.Settings.Period = nil
	}
	return file, nil
}

func (file *File) assignValues(values map[string]any) error {
	algorithm := algorithmSGD
	if value, found := values[algorithmKey]; found {
		algorithm, _ = value.(string)
	}
	switch algorithm = strings.ToLower(algorithm); algorithm {
	case algorithmSGD:
		file.Settings.Optimizer.Algorithm = &pomonav1.OptimizerSpec_Sgd{Sgd: &pomonav1.SGDSpec{}}
	case algorithmAdam:
		file.Settings.Optimizer.Algorithm = &pomonav1.OptimizerSpec_Adam{Adam: &pomonav1.AdamSpec{}}
	default:
		return file.newValueError(algorithmKey, values[algorithmKey], `"sgd" or "adam"`)
	}
	bindings := append(bindSettings(file.Settings, new(string)),
		binding{initialWeightsKey, &file.weightsPath, required},
		binding{"allow_noisy_rounds", &file.AllowNoisyRounds, optional},
		binding{"project", &file.Project, optional},
		binding{"max_denied_fraction", &file.MaxDeniedFraction, nonzero})

	keys := slices.SortedFunc(maps.Keys(values), func(a, b string) int {
		return cmp.Or(cmp.Compare(file.linesByKey[a], file.linesByKey[b]), cmp.Compare(a, b))
	})
	for _, key := range keys {
		index := slices.IndexFunc(bindings, func(bound binding) bool { return bound.key == key })
		if index < 0 {
			return fmt.Errorf("line %d: unknown key %.64q: %s", file.linesByKey[key], key, suggestKey(key, bindings, algorithm))
		}
		value := values[key]
		if expected := assignValue(bindings[index].target, value); expected != "" {
			return file.newValueError(key, value, expected)
		}
		if bindings[index].constraint == nonzero && (value == int64(0) || value == 0.0) {
			return file.newValueError(key, value, "more than 0")
		}
	}
	var missingKeys []string
	for _, bound := range bindings {
		if _, found := values[bound.key]; !found && bound.constraint == required {
			missingKeys = append(missingKeys, bound.key)
		}
	}
	if slices.Equal(missingKeys, []string{"clip_norm"}) {
		return errors.New("clip_norm is missing: state the L2 bound on one patient's gradient. " +
			"A bound below most gradients biases the model, and an evaluation shows the fraction that is clipped")
	}
	if len(missingKeys) > 0 {
		return errors.New("required keys are missing: " + strings.Join(missingKeys, ", "))
	}
	return nil
}

// suggestKey names the valid key that differs from key only in its table, letter case or punctuation,
// and otherwise lists the valid keys of its table.
func suggestKey(key string, bindings []binding, algorithm string) string {
	normalizeKey := func(key string) string {
		return strings.NewReplacer("_", "", "-", "", " ", "").Replace(strings.ToLower(key[strings.LastIndex(key, ".")+1:]))
	}
	table, _ := splitKey(key)
	var names []string
	for _, bound := range bindings {
		boundTable, name := splitKey(bound.key)
		switch isSimilar := normalizeKey(bound.key) == normalizeKey(key); {
		case isSimilar && boundTable != table && hasKey(bindings, table+"."+name):
			// Both tables have the name, and a later binding suggests the key's own.
		case isSimilar && boundTable != "":
			return fmt.Sprintf("write %s below [%s]", name, boundTable)
		case isSimilar && table != "":
			return fmt.Sprintf("write %s above [%s]", name, table)
		case isSimilar:
			return "write " + name
		case boundTable == table:
			names = append(names, name)
		}
	}
	switch table {
	case optimizerTable:
		return fmt.Sprintf("with algorithm %q, expected one of %s", algorithm, strings.Join(names, ", "))
	case "":
		names = append(names, "[optimizer]", "[evaluation]")
	}
	return "expected one of " + strings.Join(names, ", ")
}

func hasKey(bindings []binding, key string) bool {
	return slices.ContainsFunc(bindings, func(bound binding) bool { return bound.key == key })
}

// splitKey returns an empty table for a key outside the tables.
func splitKey(key string) (table, name string) {
	if table, name, isDotted := strings.Cut(key, "."); isDotted {
		return table, name
	}
	return "", key
}

func (file *File) newValueError(key string, value any, expected string) error {
	return fmt.Errorf("line %d: %s is %s, expected %s", file.linesByKey[key], key, formatValue(value), expected)
}
