package client

import (
	"context"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// ReferToToken names a person, for [Ledger.GetPriorSpend] and [Ledger.CorrectPriorSpend], by one of the person's tokens.
func ReferToToken(token Token) *pomonav1.PatientReference {
	return &pomonav1.PatientReference{Form: &pomonav1.PatientReference_Token{Token: token[:]}}
}

// ReferToPatient is [ReferToToken] for an index.
func ReferToPatient(index PatientIndex) *pomonav1.PatientReference {
	return &pomonav1.PatientReference{Form: &pomonav1.PatientReference_PatientIndex{PatientIndex: index}}
}

// PriorSpendReview is the result of [Ledger.ReviewPriorSpend].
type PriorSpendReview struct {
	// Persons are the first of those that the next two fields count, in order of index.
	Persons []*pomonav1.PersonPriorSpend
	// UnboundedCount is the number of persons who are denied until an entry is restated or corrected.
	UnboundedCount int
	// MayRepeatCount is the number of other persons who may have one spend counted twice.
	MayRepeatCount int
	// UnmigratedCount is the number of patients that the upgrade to cluster version 4 has yet to convert. The other fields
	// are complete only if it is zero.
	UnmigratedCount int
	// UnrestatedCount is the number of persons who are denied until their prior spend of version 1 is restated, or confirmed
	// with [Ledger.ConfirmPriorSpend]. UnrestatedCountsByHospital says whom they await. The empty name is the operator.
	UnrestatedCount            int
	UnrestatedCountsByHospital map[string]int
}

// ReviewPriorSpend counts the persons whose prior spend may need a correction, and lists at most maxPersonCount of them.
// It is for the operator and auditors.
func (ledger *Ledger) ReviewPriorSpend(ctx context.Context, maxPersonCount int) (*PriorSpendReview, error) {
	layout, err := ledger.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
	if err != nil {
		return nil, err
	}
	review := &PriorSpendReview{UnrestatedCountsByHospital: map[string]int{}}
	for shard := range layout.GetShardCount() {
		for request := (&pomonav1.ListPriorSpendReviewsRequest{Shard: shard}); ; {
			page, err := ledger.ListPriorSpendReviews(ctx, request)
			if err != nil {
				return nil, err
			}
			review.Persons = append(review.Persons, page.Persons[:max(0, min(len(page.Persons), maxPersonCount-len(review.Persons)))]...)
			if page.NextSlot > request.FirstSlot && len(review.Persons) < maxPersonCount {
				request.FirstSlot = page.NextSlot
				continue
			}
			review.UnboundedCount += int(page.UnboundedCount)
			review.MayRepeatCount += int(page.MayRepeatCount)
			review.UnmigratedCount += int(page.UnmigratedCount)
			review.UnrestatedCount += int(page.UnrestatedCount)
			for _, count := range page.UnrestatedCounts {
				review.UnrestatedCountsByHospital[count.Hospital] += int(count.PatientCount)
			}
			break
		}
	}
	return review, nil
}
