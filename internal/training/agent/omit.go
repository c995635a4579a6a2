package agent

import "github.com/pomona-consortium/pomona/internal/patient"

// OmitPatients takes some of GetPatients out of the trainer's work. They stay admitted and charged, and add nothing, so the
// service cannot tell them from the others. The rules for lateness and failure then apply to the remaining patients.
func (update *Update) OmitPatients(patients []patient.Index) error {
	return update.finishPatients(patients, 0, func() error {
		update.progress.patientCount -= len(patients)
		for _, index := range patients {
			if update.isSampled(index) {
				update.omittedSampledCount++
			}
		}
		return nil
	})
}
