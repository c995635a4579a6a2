// Package accesslog builds one page of an access log. Budget shards and decision
// groups store their records differently, and share the filter and the bounds.
package accesslog

import (
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
)

const (
	// MaxSelectedCount bounds the records that one query returns.
	MaxSelectedCount = 1000
	// maxScannedBytes bounds what one query reads, because it holds the state machine's read lock also for the records
	// that its filter discards. Each record counts as its patient set and recordOverheadBytes.
	maxScannedBytes     = 1 << 20
	recordOverheadBytes = 128
)

// Page accumulates the response to one query.
type Page struct {
	Query    *statev1.ListAccessRecords
	Response pomonav1.ListAccessRecordsResponse

	selectedCount, scannedBytes int
}

// IsFull reports whether the next record belongs to the next page.
func (page *Page) IsFull() bool {
	return page.selectedCount >= MaxSelectedCount || page.scannedBytes >= maxScannedBytes
}

// HasFilter reports whether the query selects records by patient.
func (page *Page) HasFilter() bool {
	return len(page.Query.AnyPatientIndexes) > 0 || page.Query.PatientIndex != nil
}

// SelectRecord counts a record as scanned, and reports whether the query selects
// it. patientSet must be a valid encoding.
func (page *Page) SelectRecord(patientSet []byte) bool {
	page.scannedBytes += recordOverheadBytes + len(patientSet)
	isSelected := IsSelected(page.Query, patientSet)
	if isSelected {
		page.selectedCount++
	}
	return isSelected
}

// IsSelected reports whether query selects a record with patientSet, which must be a valid encoding.
func IsSelected(query *statev1.ListAccessRecords, patientSet []byte) bool {
	if indexes := query.AnyPatientIndexes; len(indexes) > 0 {
		return slices.ContainsFunc(indexes, patient.OpenPackedSet(patientSet).Contains)
	}
	return query.PatientIndex == nil || patient.OpenPackedSet(patientSet).Contains(*query.PatientIndex)
}
