package studyfile

import (
	"fmt"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

const tuningTable = "tuning"

func bindTuning(tuning *pomonav1.Tuning) []binding {
	return []binding{
		{"tuning.learning_rate", &tuning.LearningRate, nonzero},
		{"tuning.schedule", &tuning.Schedule, optional},
		{"tuning.warmup_round_count", &tuning.WarmupRoundCount, optional},
		{"tuning.weight_decay", &tuning.WeightDecay, optional},
		{"tuning.averaged_version_count", &tuning.AveragedVersionCount, nonzero},
	}
}

// validateTuning starts its error with the dotted key, because [optimizer] has a key of the same name.
func (file *File) validateTuning(spec *studyspec.Spec) error {
	err := spec.ValidateTuning(file.Tuning)
	if err == nil {
		return nil
	}
	message := strings.TrimPrefix(err.Error(), optimizerTable+" ")
	if name, _, _ := strings.Cut(message, " "); file.linesByKey[tuningTable+"."+name] != 0 {
		return fmt.Errorf("%s.%s", tuningTable, message)
	}
	return err
}

// ListTuning returns the keys of [tuning], without the table's name, in documented order. It returns nil for a nil tuning.
func ListTuning(tuning *pomonav1.Tuning) (settings []Setting) {
	if tuning == nil {
		return nil
	}
	for _, bound := range bindTuning(tuning) {
		_, name := splitKey(bound.key)
		settings = append(settings, Setting{name, loadValue(bound.target)})
	}
	return settings
}
