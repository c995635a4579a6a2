package evaluation

import (
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// Figure is one field of an EvaluationFigures message.
type Figure struct {
	// Name is the field's name, such as "auroc".
	Name string
	*pomonav1.Estimate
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
