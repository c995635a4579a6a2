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
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/bundle"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/statistics"
	"github.com/pomona-consortium/pomona/internal/study/studyplan"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// Limits of the files.
const (
	MaxFileBytes = 64 << 10
)

// File is a study file whose keys and types are valid. [File.BuildSpec] checks the values.
type File struct {
	// Settings has the file's values and this package's defaults. The caller may change it.
	Settings     *pomonav1.StudySpec
	InitialModel *model.Model
	// Bundle is nil unless the file has [code].
	Bundle *bundle.Bundle
	// These are outside the specification and its hash. MaxDeniedFraction is 0 unless the file states it.
	AllowNoisyRounds  bool
	Project           string
	MaxDeniedFraction float64
	// AllowanceShare is 0 unless the file states it instead of noise_multiplier. See [File.ResolveAllowanceShare].
	AllowanceShare float64
	// Tuning is outside them too. It is nil unless the file has that table.
	Tuning *pomonav1.Tuning

	path        string
	weightsPath string
	code        codeSettings
	linesByKey  map[string]int
}

// Read reads a study file and the initial weights and code that it names.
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
	if len(file.Settings.Statistics) > 0 {
		file.InitialModel = studyspec.GetPlaceholderModel()
		return file, nil
	}
	if err := file.readInitialModel(); err != nil {
		return nil, fmt.Errorf("%s: line %d: %s: %w", path, file.linesByKey[initialWeightsKey], initialWeightsKey, err)
	}
	if err := file.packCode(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// resolvePath interprets a path that the file states.
func (file *File) resolvePath(path string) string {
	// Both separators work everywhere, because researchers and hospitals exchange the file.
	if path = filepath.FromSlash(strings.ReplaceAll(path, `\`, "/")); filepath.IsAbs(path) {
		return path
	}
	// filepath.Join would remove ".." without following a symbolic link before it.
	directory, _ := filepath.Split(file.path)
	return directory + path
}

func (file *File) readInitialModel() error {
	path := file.resolvePath(file.weightsPath)
	weights, err := config.ReadBoundedFile(path, studyspec.MaxWeightsBytes)
	if err != nil {
		return err
	}
	if file.InitialModel, err = model.ViewSafetensors(weights); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// ResolveAllowanceShare sets the noise multiplier at which the study costs AllowanceShare under the strictest of policies.
func (file *File) ResolveAllowanceShare(policies []*pomonav1.Policy) error {
	if err := file.CheckSettings(); err != nil {
		return err
	}
	noiseMultiplier, err := studyplan.FindShareNoiseMultiplier(file.Settings, policies, file.AllowanceShare)
	if err != nil {
		return fmt.Errorf("%s: %w", file.path, file.addLine(fmt.Errorf("allowance_share %w", err)))
	}
	file.Settings.NoiseMultiplier = noiseMultiplier
	return nil
}

// CheckSettings is BuildSpec for a file whose noise multiplier is still to be found.
func (file *File) CheckSettings() error {
	provisional := *file
	provisional.Settings = proto.CloneOf(file.Settings)
	provisional.Settings.NoiseMultiplier = cmp.Or(file.Settings.NoiseMultiplier, 1)
	_, err := provisional.BuildSpec()
	return err
}

// BuildSpec returns the specification that the ledger will store for this file.
func (file *File) BuildSpec() (*studyspec.Spec, error) {
	if file.Settings.GetNoiseMultiplier() == 0 && file.AllowanceShare != 0 {
		return nil, fmt.Errorf("%s: allowance_share needs the cluster's policies: without a cluster, state noise_multiplier", file.path)
	} else if file.Settings.GetNoiseMultiplier() == 0 {
		return nil, fmt.Errorf("%s: noise_multiplier is missing: state it or allowance_share, or 'pomona study plan --target-epsilon' computes one",
			file.path)
	}
	message := proto.CloneOf(file.Settings)
	hash := sha256.Sum256(file.InitialModel.EncodeSafetensors())
	message.Tensors, message.InitialWeightsSha256 = studyspec.ListTensors(file.InitialModel), hash[:]
	if studyspec.IsDefaultStartTime(message.GetStartTime()) {
		message.StartTime = nil
	}
	spec, err := studyspec.New(message)
	if err == nil && file.Tuning != nil {
		err = file.validateTuning(spec)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.path, file.addLine(err))
	}
	return spec, nil
}

var tableNames = []string{dataTable, codeTable, optimizerTable, tuningTable, evaluationTable}

var wordPattern = regexp.MustCompile(`\w+(\.\w+)?`)

// addLine prefixes a validation error with the line of the first key that it names and the file sets.
func (file *File) addLine(err error) error {
	if invalid, isStatistic := errors.AsType[*statistics.SettingError](err); isStatistic {
		return fmt.Errorf("line %d: %w", file.findStatisticLine(invalid.Index, wordPattern.FindString(invalid.Cause.Error())), err)
	}
	for _, word := range wordPattern.FindAllString(err.Error(), -1) {
		_, name := splitKey(word)
		line := cmp.Or(file.linesByKey[word], file.linesByKey[name],
			file.linesByKey[optimizerTable+"."+name], file.linesByKey[evaluationTable+"."+name])
		if line != 0 && !slices.Contains(tableNames, word) {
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
	}}
	if err := file.parseKind(root); err != nil {
		return nil, err
	}
	values := map[string]any{}
	for key, value := range root {
		table, isTable := value.(map[string]any)
		switch {
		case key == kindKey || key == statisticsKey:
		case len(file.Settings.Statistics) > 0 && slices.Contains(tableNames, key) && key != dataTable:
			return nil, fmt.Errorf("line %d: [%s] does not apply to a study of kind %q", file.linesByKey[key], key, kindStatistics)
		case isTable && slices.Contains(tableNames, key):
			switch key {
			case evaluationTable:
				file.Settings.Evaluation = &pomonav1.EvaluationSpec{}
			case dataTable:
				file.Settings.Data = &pomonav1.DataSpec{}
			case codeTable:
				file.Settings.Code = &pomonav1.CodeSpec{}
			case tuningTable:
				file.Tuning = &pomonav1.Tuning{}
			}
			for name, value := range table {
				values[key+"."+name] = value
			}
		case key == optimizerTable:
			return nil, file.newValueError(key, value, "a table, [optimizer], with the key algorithm")
		case slices.Contains(tableNames, key):
			return nil, file.newValueError(key, value, "a table, ["+key+"]")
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
	if err := file.checkAllowanceShare(); err != nil {
		return nil, file.addLine(err)
	}
	studyspec.SelectFormatVersion(file.Settings)
	if file.Settings.GetPeriod().AsDuration() == 0 {
		file.Settings.Period = nil
	}
	return file, nil
}

// parseKind reads kind, and the statistics that it requires or forbids.
func (file *File) parseKind(root map[string]any) error {
	kind := kindTraining
	if value, found := root[kindKey]; found {
		kind, _ = value.(string)
	}
	switch value, hasStatistics := root[statisticsKey]; strings.ToLower(kind) {
	case kindStatistics:
		if !hasStatistics {
			return fmt.Errorf("line %d: kind is %q, expected at least one table [[statistics]]", file.linesByKey[kindKey], kind)
		}
		return file.parseStatistics(value)
	case kindTraining:
		if hasStatistics {
			return fmt.Errorf("line %d: [[statistics]] needs kind = %q at the top of the file", file.linesByKey[statisticsKey], kindStatistics)
		}
		return nil
	default:
		return file.newValueError(kindKey, root[kindKey], `"training" or "statistics"`)
	}
}

// checkAllowanceShare also raises the default of max_allowance_share to the stated share.
func (file *File) checkAllowanceShare() error {
	_, hasMaxShare := file.linesByKey["max_allowance_share"]
	switch share := file.AllowanceShare; {
	case share == 0:
	case file.Settings.NoiseMultiplier != 0:
		return errors.New("allowance_share determines noise_multiplier: remove one of them")
	case accounting.ValidateAllowanceShare(share) != nil:
		return fmt.Errorf("allowance_share is %v, expected more than 0 and at most 1", share)
	case !hasMaxShare:
		file.Settings.MaxAllowanceShare = max(file.Settings.MaxAllowanceShare, share)
	}
	return nil
}

// selectAlgorithm creates the optimizer, whose algorithm decides which other keys are valid.
func (file *File) selectAlgorithm(values map[string]any) (string, error) {
	file.Settings.Optimizer = &pomonav1.OptimizerSpec{LearningRate: DefaultLearningRate}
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
		return "", file.newValueError(algorithmKey, values[algorithmKey], `"sgd" or "adam"`)
	}
	return algorithm, nil
}

func (file *File) assignValues(values map[string]any) (err error) {
	var algorithm string
	var bindings []binding
	if len(file.Settings.Statistics) == 0 {
		if algorithm, err = file.selectAlgorithm(values); err != nil {
			return err
		}
		bindings = slices.Concat(file.bindCode(file.Settings.Code), bindTuning(cmp.Or(file.Tuning, &pomonav1.Tuning{})), []binding{
			{initialWeightsKey, &file.weightsPath, required},
			{"allow_noisy_rounds", &file.AllowNoisyRounds, optional},
		})
	}
	bindings = append(append(bindSettings(file.Settings, new(string)), bindings...),
		binding{kindKey, new(string), optional},
		binding{"allowance_share", &file.AllowanceShare, nonzero},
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
		if expected := bindings[index].assign(values[key]); expected != "" {
			return file.newValueError(key, values[key], expected)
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
// and otherwise lists the valid keys of its table. algorithm is empty for a statistics study.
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
		if names = append(names, "[data]"); algorithm == "" {
			names = append(names, "[[statistics]]")
		} else {
			names = append(names, "[code]", "[optimizer]", "[tuning]", "[evaluation]")
		}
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
