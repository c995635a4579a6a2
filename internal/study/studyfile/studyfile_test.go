package studyfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const fileWithoutClipNorm = `name = "heart"
initial_weights = "weights/initial.safetensors"
round_count = 20
client_count = 4
noise_multiplier = 30
`

const minimalFile = fileWithoutClipNorm + "clip_norm = 1\n"

func newTestModel(t testing.TB) *model.Model {
	weights, err := model.New([]model.Tensor{{Name: "weight", Shape: []int{1, 13}}, {Name: "bias", Shape: []int{1}}})
	if err != nil {
		t.Fatal(err)
	}
	return weights
}

func buildSpec(t *testing.T, text string) (*studyspec.Spec, error) {
	directory := t.TempDir()
	path := filepath.Join(directory, "study.toml")
	for _, err := range []error{
		os.Mkdir(filepath.Join(directory, "weights"), 0o700),
		os.WriteFile(filepath.Join(directory, "weights", "initial.safetensors"), newTestModel(t).EncodeSafetensors(), 0o600),
		os.WriteFile(path, []byte(text), 0o600),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	file, err := Read(path)
	if err != nil {
		return nil, err
	}
	return file.BuildSpec()
}

func requireSpec(t *testing.T, text string) *studyspec.Spec {
	t.Helper()
	spec, err := buildSpec(t, text)
	if err != nil {
		t.Fatalf("file %q: %v", text, err)
	}
	return spec
}

func TestMinimalFileGetsDefaults(t *testing.T) {
	spec := requireSpec(t, minimalFile)
	const expected = "[{name heart} {round_count 20} {client_count 4} {noise_multiplier 30} {clip_norm 1} {sampling_rate 1} " +
		"{max_allowance_share 0.1} {max_cohort_size 100000} {max_dropout 0.3} {period 0s} {join_timeout 3s} {upload_timeout 18s} " +
		"{retained_version_count 3} {optimizer.algorithm sgd} {optimizer.learning_rate 0.1} {optimizer.divisor 0} {optimizer.momentum 0}]"
	if settings := fmt.Sprint(ListSettings(spec.StudySpec)); settings != expected || spec.ParameterCount != 14 {
		t.Errorf("ParameterCount %d, settings %s; expected 14, %s", spec.ParameterCount, settings, expected)
	}
}

func TestEquivalentFilesHaveOneHash(t *testing.T) {
	expected := requireSpec(t, minimalFile).Hash
	for _, text := range []string{
		"\ufeff# Comment\r\n\r\n" + strings.ReplaceAll(minimalFile, "\n", " # note\r\n"),
		strings.NewReplacer("= 20", "= 2e1", "= 30", "= 30.0", `"weights/initial.safetensors"`, `'.\weights\initial.safetensors'`).Replace(minimalFile),
		minimalFile + "period = \"0s\"\nmax_dropout = 0.3\nupload_timeout = \"18000ms\"\n[optimizer]\nalgorithm = \"SGD\"\nmomentum = -0.0\n",
		minimalFile + "optimizer = {learning_rate = 0.1}\n",
	} {
		if hash := requireSpec(t, text).Hash; hash != expected {
			t.Errorf("file %q: hash %x, expected %x", text, hash, expected)
		}
	}
}

func TestEverySettingIsRead(t *testing.T) {
	for key, value := range map[string]any{
		"sampling_rate": 0.5, "max_allowance_share": 1.0, "max_cohort_size": 900, "max_dropout": 0.0,
		"period": "1m0s", "start_time": "2030-01-31T09:00:00Z", "join_timeout": "1s", "upload_timeout": "5s", "retained_version_count": 7,
		"optimizer.learning_rate": 2.0, "optimizer.divisor": 100.0, "optimizer.beta1": 0.0, "optimizer.beta2": 0.5, "optimizer.epsilon": 0.25,
		"evaluation.interval": 5, "evaluation.task": "multiclass", "evaluation.max_loss": 2.5, "evaluation.score_bin_count": 4,
		"evaluation.score_scale": "probability", "evaluation.noise_multiplier": 2.5,
	} {
		spec := requireSpec(t, fmt.Sprintf("%soptimizer.algorithm = \"adam\"\n%s = %#v\n", minimalFile, key, value))
		if settings := fmt.Sprint(ListSettings(spec.StudySpec)); !strings.Contains(settings, fmt.Sprint(Setting{key, value})) {
			t.Errorf("%s = %v gave %s", key, value, settings)
		}
	}
}

func TestOnlyAnEvaluationNeedsTheNewFormat(t *testing.T) {
	if version := requireSpec(t, minimalFile).GetFormatVersion(); version != 0 {
		t.Errorf("format_version is %d without an evaluation, expected 0, which earlier agents accept", version)
	}
	spec := requireSpec(t, minimalFile+"[evaluation.group_by]\nsex = [\"F\", \"M\"]\nage = [\"old\"]\n")
	const expected = `{evaluation.interval 20} {evaluation.task binary} {evaluation.max_loss 4} {evaluation.score_bin_count 512} ` +
		`{evaluation.score_scale logit} {evaluation.noise_multiplier 9.733} {evaluation.group_by { "age" = ["old"], "sex" = ["F", "M"] }}]`
	if settings := fmt.Sprint(ListSettings(spec.StudySpec)); !strings.HasSuffix(settings, expected) || spec.GetFormatVersion() != 2 {
		t.Errorf("format_version %d, settings %s; expected 2, and the suffix %s", spec.GetFormatVersion(), settings, expected)
	}
}

func TestZeroMaxDropoutAllowsNoDropout(t *testing.T) {
	parameters, err := quantization.DeriveParameters(requireSpec(t, minimalFile+"max_dropout = 0\n").GetTrainingMechanism().Settings, 20_000, 1)
	if err != nil || parameters.MinHonestSurvivors != 19_999 {
		t.Errorf("MinHonestSurvivors %d, error %v; expected 19999", parameters.MinHonestSurvivors, err)
	}
}

func TestInvalidFilesNameTheLineKeyAndValue(t *testing.T) {
	replaceText := func(old, replacement string) string { return strings.Replace(minimalFile, old, replacement, 1) }
	for _, testCase := range []struct{ text, expected string }{
		{"", "required keys are missing: name, round_count, client_count, clip_norm, initial_weights"},
		{fileWithoutClipNorm, "clip_norm is missing"},
		{replaceText("noise_multiplier = 30", ""), "noise_multiplier is missing"},
		{replaceText("30", "nan"), "line 5: noise_multiplier is NaN"},
		{replaceText("30", `"30"`), `line 5: noise_multiplier is "30", expected a number without quotes`},
		{replaceText("20", "-1"), "line 3: round_count is -1, expected a positive integer"},
		{replaceText("20", "1.5"), "line 3: round_count is 1.5"},
		{replaceText("= 4", "= 2"), "line 4: client_count is 2, expected 3 to"},
		{replaceText("= 4", "= 4294967300"), "line 4: client_count is 4294967300"},
		{replaceText("heart", "a/b"), `line 1: study name is "a/b"`},
		{replaceText("initial.safe", "absent.safe"), "line 2: initial_weights: open "},
		{replaceText("weights/initial.safetensors", "study.toml"), "the file is truncated or in another format"},
		{minimalFile + "round_count = 3", "line 7: "},
		{minimalFile + "[evaluation]\ninterval = 21", "line 8: evaluation.interval is 21"},
		{minimalFile + "[evaluation]\ntask = \"ranking\"", `line 8: evaluation.task is "ranking", expected "binary"`},
		{minimalFile + "[evaluation]\nclip_norm = 2", "write clip_norm above [evaluation]"},
		{minimalFile + "[evaluation]\nnoise_multiplier = -1", "line 8: evaluation.noise_multiplier is -1"},
		{minimalFile + "[evaluation]\nNoise-Multiplier = 1", "write noise_multiplier below [evaluation]"},
		{minimalFile + "[evaluation]\nscore_bin_count = 15", "line 8: evaluation.score_bin_count is 15, expected an even number"},
		{minimalFile + "[evaluation]\ngroup_by = [\"sex\"]", "line 8: evaluation.group_by is an array, expected a table of arrays"},
		{minimalFile + "[evaluation]\ngroup_by = { site = [[1], 2] }", "expected a table of arrays"},
		{minimalFile + "[evaluation.group_by]\nsex = [\"F\", \"F\"]", "line 7: evaluation.group_by has values"},
		{minimalFile + "evaluation = true", "line 7: evaluation is true, expected a table"},
		{minimalFile + "clip_norm =\u00a02", "line 7: character U+00A0"},
		{minimalFile + "period = “30s”", "line 7: character U+201C"},
		{fileWithoutClipNorm + "clip_norm = inf", "line 6: clip_norm is +Inf"},
		{minimalFile + "sampling_rate = 0", "line 7: sampling_rate is 0, expected more than 0"},
		{minimalFile + "max_allowance_share = 0.0", "line 7: max_allowance_share is 0, expected more than 0"},
		{minimalFile + "max_allowance_share = 10", "line 7: max_allowance_share is 10"},
		{minimalFile + "period = 30", "line 7: period is 30, expected a duration in quotes"},
		{minimalFile + "start_time = 2030-01-31T09:00:00", "line 7: start_time is 2030-01-31T09:00:00 in an unknown time zone"},
		{minimalFile + "Clip-Norm = 1", `line 7: unknown key "Clip-Norm": write clip_norm`},
		{minimalFile + "rounds = 1", `line 7: unknown key "rounds": expected one of name, description, round_count`},
		{minimalFile + "learning_rate = 1", "write learning_rate below [optimizer]"},
		{minimalFile + `optimizer = "adam"`, `line 7: optimizer is "adam", expected a table`},
		{minimalFile + "[optimizer]\nclip_norm = 1", `line 8: unknown key "optimizer.clip_norm": write clip_norm above [optimizer]`},
		{minimalFile + "[optimizer]\nbeta1 = 0.5", `line 8: unknown key "optimizer.beta1": with algorithm "sgd", expected one of`},
		{minimalFile + "[optimizer]\nalgorithm = \"lion\"", `line 8: optimizer.algorithm is "lion", expected "sgd" or "adam"`},
		{minimalFile + "[optimizer]\n\nmomentum = 1", "line 9: optimizer momentum is 1"},
		{strings.Repeat("#", MaxFileBytes+1), "larger than the limit"},
	} {
		if _, err := buildSpec(t, testCase.text); err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("file %.200q: error %v, expected %q", testCase.text, err, testCase.expected)
		}
	}
}

// FuzzParseDocument checks that no file panics, and that a valid file's listed settings restate it.
func FuzzParseDocument(f *testing.F) {
	f.Add(minimalFile)
	f.Add(minimalFile + "period = \"30s\"\nstart_time = 2030-01-31T09:00:00+01:00\n[optimizer]\nalgorithm = \"adam\"\nbeta1 = 0\n")
	f.Add(minimalFile + "optimizer = {momentum = 0.5, a = {b = [1]}}\n[[c.d]]\n")
	f.Add(minimalFile + "[evaluation]\ngroup_by = { sex = [\"F\", \"M\"], \"age band\" = [\"<65\", \"≥65\"] }\n")
	f.Add(statisticsFile)
	f.Add(minimalFile + "description = '''\n\"A\"\n\tB\\'''\n[data]\ntable = \"visits\"\ncolumns = [\"age\", \"sex\"]\nwhere = \"sex == 'F'\"\n")
	initialModel := newTestModel(f)
	parseSpec := func(text string) (*studyspec.Spec, error) {
		file, err := parseDocument([]byte(text))
		if err != nil {
			return nil, err
		}
		if file.InitialModel = initialModel; len(file.Settings.Statistics) > 0 {
			file.InitialModel = studyspec.GetPlaceholderModel()
		}
		return file.BuildSpec()
	}
	f.Fuzz(func(t *testing.T, text string) {
		spec, err := parseSpec(text)
		// TestListedStatisticsRestateTheFile covers statistics, whose settings have other keys than their file.
		if err != nil || spec.IsStatistics() {
			return
		}
		restated := "initial_weights = \"w\"\n"
		for _, setting := range ListSettings(spec.StudySpec) {
			switch setting.Value.(type) {
			case string, []any:
				restated += setting.Key + strings.TrimPrefix(string(testutil.Must(toml.Marshal(map[string]any{"key": setting.Value}))), "key")
			default:
				restated += fmt.Sprintf("%s = %v\n", setting.Key, setting.Value)
			}
		}
		if second, err := parseSpec(restated); err != nil || second.Hash != spec.Hash {
			t.Fatalf("restated file %q has another hash, or error %v", restated, err)
		}
	})
}
