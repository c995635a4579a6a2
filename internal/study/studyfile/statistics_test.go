package studyfile

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/studyplan"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const statisticsHeader = `kind = "statistics"
name = "baseline"
client_count = 4
noise_multiplier = 20
[data]
table = "Encounters"
where = "Age >= 65"
`

const statisticsFile = statisticsHeader + `[[statistics]]
function = "mean"
column = "stay"
per_patient = "max"
bounds = [0, 30]
group_by = { sex = ["F", "M"], died = [false, true] }
[[statistics]]
function = "count"
[[statistics]]
function = "count"
[[statistics]]
function = "histogram"
column = "ward"
categories = [1, 2.5]
[[statistics]]
function = "quantile"
column = "stay"
bounds = [0, 30]
[[statistics]]
function = "kaplan_meier"
column = "days"
event = "died"
bounds = [0, 365]
[[statistics]]
function = "covariance"
columns = ["age", "log(stay)"]
bounds = [[0, 100], [0, 4]]
centers = [70, 0]
max_norm = 3
`

func TestStatisticsFileGetsDefaults(t *testing.T) {
	spec := requireSpec(t, statisticsFile)
	const expected = `[{kind statistics} {name baseline} {round_count 1} {client_count 4} {min_client_count 4} {noise_multiplier 20} ` +
		`{max_allowance_share 0.1} {max_cohort_size 100000} {max_dropout 0} {period 0s} {join_timeout 3s} {upload_timeout 18s} ` +
		`{retained_version_count 3} {data.table encounters} {data.columns [age days died sex stay ward]} {data.where Age >= 65} ` +
		`{statistics.1 { function = "mean", name = "mean(max(stay))", group_by = { "died" = ["false", "true"], "sex" = ["F", "M"] }, weight = 2, ` +
		`column = "stay", per_patient = "max", bounds = [0, 30] }} ` +
		`{statistics.2 { function = "count", name = "count", weight = 1 }} {statistics.3 { function = "count", name = "count #3", weight = 1 }} ` +
		`{statistics.4 { function = "histogram", name = "histogram(ward)", weight = 1, column = "ward", per_patient = "first", categories = ["1", "2.5"] }} ` +
		`{statistics.5 { function = "quantile", name = "quantile(stay)", weight = 2, column = "stay", per_patient = "first", bounds = [0, 30], ` +
		`step = 0.05, quantiles = [0.25, 0.5, 0.75] }} ` +
		`{statistics.6 { function = "kaplan_meier", name = "kaplan_meier(days, died)", weight = 4, column = "days", event = "died", bounds = [0, 365], step = 5 }} ` +
		`{statistics.7 { function = "covariance", name = "covariance(age, log(stay))", weight = 4, columns = ["age", "log(stay)"], ` +
		`per_patient = "first", bounds = [[0, 100], [0, 4]], centers = [70, 0], scales = [50, 2], max_norm = 3 }}]`
	if settings := fmt.Sprint(ListSettings(spec.StudySpec)); settings != expected || spec.GetFormatVersion() != 3 {
		t.Errorf("format_version %d, settings\n%s\nexpected 3,\n%s", spec.GetFormatVersion(), settings, expected)
	}
	// The command line sends the completed specification, to which the ledger applies the defaults again.
	if testutil.Must(studyspec.New(spec.StudySpec)).Hash != spec.Hash {
		t.Error("applying the defaults twice changes the hash")
	}
}

func TestListedStatisticsRestateTheFile(t *testing.T) {
	spec := requireSpec(t, statisticsFile)
	restated := "statistics = [\n"
	for _, statistic := range spec.Statistics {
		restated += ListStatisticSettings(statistic).String() + ",\n"
	}
	if requireSpec(t, restated+"]\n"+statisticsHeader).Hash != spec.Hash {
		t.Errorf("the restated file %s has another hash", restated)
	}
}

func TestHashCoversDescriptionAndData(t *testing.T) {
	const data = "[data]\ntable = \"visits\"\ncolumns = [\"age\", \"sex\"]\n"
	textsByHash := map[[32]byte]string{}
	for _, text := range []string{
		minimalFile, minimalFile + `description = "A"`, minimalFile + `description = "B"`, minimalFile + "min_client_count = 4",
		minimalFile + data, minimalFile + data + `where = "age > 1"`, minimalFile + strings.Replace(data, "sex", "race", 1),
		statisticsFile, statisticsFile + "weight = 5", strings.Replace(statisticsFile, "65", "66", 1),
	} {
		hash := requireSpec(t, text).Hash
		if other, found := textsByHash[hash]; found {
			t.Errorf("%q and %q have one hash", text, other)
		}
		textsByHash[hash] = text
	}
	text := minimalFile + "description = '''\nA\nB'''\n" + data
	equivalent := strings.NewReplacer("\n", "\r\n", `["age", "sex"]`, `["Sex", "age"]`).Replace(text)
	if requireSpec(t, text).Hash != requireSpec(t, equivalent).Hash {
		t.Errorf("%q and %q have different hashes", text, equivalent)
	}
}

func TestInvalidStatisticsNameTheLineAndCause(t *testing.T) {
	// The second statistic starts in line 10.
	const first = statisticsHeader + "[[statistics]]\nfunction = \"count\"\n[[statistics]]\n"
	const mean, histogram = first + "function = \"mean\"\ncolumn = \"age\"\n", first + "function = \"histogram\"\ncolumn = \"age\"\n"
	const quantile = first + "function = \"quantile\"\ncolumn = \"age\"\nbounds = [0, 100]\n"
	const covariance = first + "function = \"covariance\"\ncolumns = [\"age\", \"stay\"]\n"
	for text, expected := range map[string]string{
		statisticsHeader: `line 1: kind is "statistics", expected at least one table [[statistics]]`,
		statisticsHeader + "[statistics]\nfunction = \"count\"":                     "line 8: expected a table [[statistics]], with two pairs of brackets",
		minimalFile + "[[statistics]]\nfunction = \"count\"":                        `line 7: [[statistics]] needs kind = "statistics"`,
		"clip_norm = 1\n" + statisticsFile:                                          `line 1: unknown key "clip_norm"`,
		"allowance_share = 0.01\n" + statisticsFile:                                 "line 1: allowance_share determines noise_multiplier",
		"min_client_count = 5\n" + statisticsFile:                                   "line 1: min_client_count is 5, expected 3 to 4",
		"description = \"\\u001b[2K\"\n" + statisticsFile:                           "line 1: description has a control character",
		statisticsFile + "[evaluation]":                                             `[evaluation] does not apply to a study of kind "statistics"`,
		minimalFile + "[data]\ntable = \"visits\"":                                  "data.columns has 0 names",
		minimalFile + "[data]\ntable = \"../a\"\ncolumns = ['a']":                   `line 8: data.table is "../a"`,
		strings.Replace(statisticsFile, ">=", "=>", 1):                              `line 7: data.where: "Age => 65", at character`,
		strings.Replace(statisticsFile, "[data]", "[data]\ncolumns = [\"age\"]", 1): `line 6: data.columns lacks "days"`,
		first + `column = "age"`:                                                    "line 10: the statistic has no function",
		first + `function = "median"`:                                               `line 11: function is "median", expected count, mean, histogram`,
		first + "function = \"count\"\nname = \"a\\tb\"":                            "line 12: statistic 2: name is",
		first + "function = \"count\"\nwhere = \"age >\"":                           `line 10: statistic 2: "age >", at character`,
		first + "function = \"mean\"\nbounds = [0, 1]":                              "statistic 2: column is missing",
		first + "function = \"kaplan_meier\"\ncolumn = \"a\"\nbounds = [0, 9]":      "line 10: statistic 2: event is missing",
		mean:                       "line 10: statistic 2: bounds is missing",
		mean + "bounds = [30, 0]":  "line 13: statistic 2: bounds is [30, 0], expected ascending numbers",
		mean + "bounds = [0, inf]": "bounds is [0, +Inf]",
		mean + "bounds = [0, nan]": "bounds is [0, NaN]",
		mean + "bounds = [0]":      "line 13: bounds is an array, expected a lower and an upper bound",
		mean + "bins = [0, 1]":     `line 13: unknown key "bins": with function "mean", expected one of function, name`,
		mean + "bounds = [0, 1]\nper_patient = \"median\"": `line 14: per_patient is "median", expected first, last`,
		mean + "bounds = [0, 1]\nweight = 0":               "line 14: weight is 0, expected more than 0",
		mean + "bounds = [0, 1]\nweight = -1":              "line 14: statistic 2: weight is -1",
		mean + "bounds = [0, 1]\ngroup_by = { sex = [] }":  "line 14: statistic 2: group_by has values []",
		histogram:                                                  "expected either bins",
		histogram + "bins = [1, 1]":                                "line 13: statistic 2: bins must have at least two edges, in ascending order",
		histogram + `categories = ["(other)"]`:                     `an element of categories is "(other)"`,
		quantile + "quantiles = [25, 50]":                          "line 14: statistic 2: quantiles must have 1 to 100 ascending values",
		quantile + "step = 0.01":                                   "line 14: statistic 2: step is 0.01, which puts 10000 steps",
		covariance + "bounds = [0, 1]":                             "line 13: bounds has 1 elements, expected one for each of the 2 columns",
		covariance + "bounds = [[0, 1], [0, 1]]\ncenters = [0, 2]": `line 14: statistic 2: centers has 2 for "stay"`,
		statisticsHeader + strings.Repeat("[[statistics]]\nfunction = \"count\"\n", 257):                                                "the study has 257 statistics",
		statisticsHeader + strings.Repeat("[[statistics]]\nfunction = \"count\"\nwhere = \"0 < "+strings.Repeat("a+", 100)+"1\"\n", 41): "more than 8192 operators",
		statisticsHeader + strings.Repeat(quantile[len(first)-15:]+"group_by = { a = [1, 2, 3] }\n", 70):                                "the statistics need 280592 sums",
	} {
		if _, err := buildSpec(t, text); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("file %.400q: error %v, expected %q", text, err, expected)
		}
	}
}

// The API has no file to check the keys, so the specification refuses what it would ignore.
func TestSpecificationRefusesUnusedSettings(t *testing.T) {
	valid := requireSpec(t, statisticsFile).StudySpec
	for expected, modify := range map[string]func(*pomonav1.StudySpec){
		"step does not apply to function mean": func(spec *pomonav1.StudySpec) { spec.Statistics[0].Step = 1 },
		"takes no initial weights, clip_norm":  func(spec *pomonav1.StudySpec) { spec.ClipNorm = 0.5 },
		"sampling_rate, optimizer":             func(spec *pomonav1.StudySpec) { spec.SamplingRate = 0.5 },
		"statistics need [data]":               func(spec *pomonav1.StudySpec) { spec.Data = nil },
		"format_version is 1, expected 3":      func(spec *pomonav1.StudySpec) { spec.FormatVersion = 1 },
		"function is 9":                        func(spec *pomonav1.StudySpec) { spec.Statistics[1].Function = 9 },
		"statistics.columns has 2 bytes": func(spec *pomonav1.StudySpec) {
			spec.Statistics[0].Columns[0].ProtoReflect().SetUnknown([]byte{120, 1})
		},
	} {
		spec := proto.CloneOf(valid)
		modify(spec)
		_, err := studyspec.New(spec)
		testutil.RequireErrorText(t, err, expected)
	}
}

func TestAllowanceShareFitsTheStrictestPolicy(t *testing.T) {
	file := testutil.Must(parseDocument([]byte(strings.Replace(statisticsFile, "noise_multiplier = 20", "allowance_share = 0.2", 1))))
	file.InitialModel = studyspec.GetPlaceholderModel()
	_, err := file.BuildSpec()
	testutil.RequireErrorText(t, err, "allowance_share needs the cluster's policies")
	var policies []*pomonav1.Policy
	for _, epsilon := range []float64{8, 3} {
		order := testutil.Must(accounting.ComputeDefaultOrder(epsilon, 1e-8))
		policies = append(policies, &pomonav1.Policy{Order: uint32(order), Delta: 1e-8, CapacityUnits: testutil.Must(accounting.ComputeCapacityUnits(epsilon, 1e-8, order))})
	}
	testutil.RequireNoError(t, file.ResolveAllowanceShare(policies))
	spec := testutil.Must(file.BuildSpec())
	if plan := testutil.Must(studyplan.PlanPolicy(spec, policies[1], spec.GetMaxAllowanceShare())); plan.AllowanceShare < 0.199 || plan.AllowedRoundCount != 1 {
		t.Errorf("the study costs a share of %v, and %d rounds fit; expected just below 0.2, and 1", plan.AllowanceShare, plan.AllowedRoundCount)
	}
}
