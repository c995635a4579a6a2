package secagg

import (
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// Study is the part of a study's specification that a context is bound to. It
// is comparable with ==.
type Study struct {
	Name              string
	SpecificationHash Hash
	Settings          quantization.Settings
}

// NewStudy returns the Study of spec.
func NewStudy(spec *studyspec.Spec) Study {
	return Study{Name: spec.GetName(), SpecificationHash: spec.Hash, Settings: spec.GetEncodingSettings()}
}

// ParseStudy returns the Study of a serialized specification, as the ledger serves it.
func ParseStudy(serializedSpec []byte) (Study, error) {
	spec, err := studyspec.Parse(serializedSpec)
	if err != nil {
		return Study{}, err
	}
	return NewStudy(spec), nil
}
