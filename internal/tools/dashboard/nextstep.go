package dashboard

import "slices"

// nextStep is what a cluster that has not released a model lacks first.
type nextStep struct {
	Text    string `json:"text"`
	Command string `json:"command"`
}

// findNextStep returns nil once some study has released a model. It skips what the viewer could not read.
func (collector *collector) findNextStep(histories []*history) *nextStep {
	scan := &collector.allowance
	isScanComplete := !scan.time.IsZero() && scan.warning == ""
	switch {
	case slices.ContainsFunc(histories, func(history *history) bool { return history.study.GetLatestVersion() > 0 }):
		return nil
	case isScanComplete && scan.policyCount == 0:
		return &nextStep{
			"No policy exists. The operator creates one, which sets each patient's lifetime allowance.",
			"pomona policy create NAME --epsilon EPSILON --delta DELTA",
		}
	case isScanComplete && len(scan.policies) == 0:
		return &nextStep{
			"No patient is enrolled. Each hospital imports its patients' tokens.",
			"pomona patients import FILE --policy NAME",
		}
	case len(histories) == 0:
		return &nextStep{"No study exists. A researcher creates one from a study file.", "pomona study create FILE"}
	default:
		return &nextStep{
			"No model is released yet. Rounds start once three hospitals have approved a study and run their trainers.",
			"pomona agent approve STUDY --hash HASH",
		}
	}
}
