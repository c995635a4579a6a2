// Package accesslog builds one page of an access log. Budget shards and decision
// groups store their records differently, and share the filter and the bounds.
package accesslog

import (
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// These bound what one query reads, not what it returns, because it holds the
// state machine's read lock also for the records that its filter discards.
const (
	MaxScannedCount = 1000
	maxScannedBytes = 1 << 20
)

// Page accumulates the response to one query.
type Page struct {
	Query    *statev1.ListAccessRecords
	Response pomonav1.ListAccessRecordsResponse

	scannedCount, scannedBytes int
}

// IsFull reports whether the next record belongs to the next page.
func (page *Page) IsFull() bool {
	return page.scannedCount >= MaxScannedCount || page.scannedBytes >= maxScannedBytes
}

// SelectRecord counts a record as scanned, and reports whether the query selects
// it. patientSet must be a valid encoding.
func (page *Page) SelectRecord(patientSet []byte) bool {
	page.scannedCount++
	page.scannedBytes += len(patientSet)
	if indexes := page.Query.AnyPatientIndexes; len(indexes) > 0 {
		return slices.ContainsFunc(indexes, patient.OpenPackedSet(patientSet).Contains)
	}
	return page.Query.PatientIndex == nil || patient.OpenPackedSet(patientSet).Contains(*page.Query.PatientIndex)
}
