package aggregator

// prefetchEnrollment starts to fetch the sets of every hospital, because any of them may join a study.
func (aggregator *aggregator) prefetchEnrollment() {
	var names []string
	for _, hospital := range aggregator.identity.GetManifest().Hospitals {
		names = append(names, hospital.Name)
	}
	aggregator.enrollment.Prefetch(names)
}
