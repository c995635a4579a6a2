package secagg

import (
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// Study is the part of a study's specification that the context of one round is
// bound to. It is comparable with ==.
type Study struct {
	Name              string
	SpecificationHash Hash
	Settings          quantization.Settings
}

// NewStudy returns the Study of a round of spec, numbered from 1.
func NewStudy(spec *studyspec.Spec, round uint64) Study {
	return Study{Name: spec.GetName(), SpecificationHash: spec.Hash, Settings: spec.GetMechanism(round).Settings}
}
