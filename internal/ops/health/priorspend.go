package health

import pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"

// addUnrestatedPatients warns of the patients whom every reservation denies after an upgrade from version 1.
func (report *Report) addUnrestatedPatients(groups []*pomonav1.GroupStatus) {
	var patientCount uint64
	for _, group := range groups {
		patientCount += group.GetUnrestatedCount()
	}
	if patientCount > 0 {
		report.addWarning("Patients who are denied until their prior spend of version 1 is restated or confirmed: %d. "+
			"See 'pomona patients prior-spend review'.", patientCount)
	}
}
