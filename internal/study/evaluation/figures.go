package evaluation

import (
	"math"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// Figure is one field of an EvaluationFigures message.
type Figure struct {
	// Name is the field's name, such as "auroc".
	Name string
	*pomonav1.Estimate
}

// IsUnknown reports whether the interval is the figure's whole range. The value is then only noise, and must not be shown.
func (figure Figure) IsUnknown() bool {
	return math.IsInf(figure.Upper, 1) || figure.Lower == 0 && figure.Upper == 1 || figure.Lower < 0 && figure.Lower == -figure.Upper
}

// ListFigures returns the figures that are set, in the message's order.
func ListFigures(figures *pomonav1.EvaluationFigures) (list []Figure) {
	message := figures.ProtoReflect()
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); message.Has(field) {
			list = append(list, Figure{string(field.Name()), message.Get(field).Message().Interface().(*pomonav1.Estimate)})
		}
	}
	return list
}
