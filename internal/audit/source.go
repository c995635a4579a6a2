package audit

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

const (
	// maxLineBytes is above the largest record that the ledger accepts.
	maxLineBytes = 1 << 20
	// pageRecordCount is the ledger's limit. parallelPageCount pages of a group are in progress at a time.
	pageRecordCount   = 2000
	parallelPageCount = 8
)

// Ledger is the part of the LedgerService client that this package calls.
type Ledger interface {
	ListAuditRecords(context.Context, *pomonav1.ListAuditRecordsRequest) (*pomonav1.ListAuditRecordsResponse, error)
}

// VisitFunc receives the lines of a log in order. An error ends the traversal.
type VisitFunc func(*pomonav1.AuditLine) error

// FetchLog visits the cluster's log, each group's as of the first call to that group.
func FetchLog(ctx context.Context, ledger Ledger, visit VisitFunc) error {
	for group, groupCount := uint32(0), uint32(1); group < groupCount; group++ {
		head, err := fetchGroup(ctx, ledger, group, visit)
		if err != nil {
			return fmt.Errorf("decision group %d: %w", group, err)
		}
		// Group 0 knows of every group that had a record when its head was read.
		if group == 0 {
			groupCount = head.GetDecisionGroupCount()
		}
	}
	return nil
}

func fetchGroup(ctx context.Context, ledger Ledger, group uint32, visit VisitFunc) (*pomonav1.AuditHead, error) {
	head, err := fetchHead(ctx, ledger, group)
	if err == nil {
		err = visit(&pomonav1.AuditLine{FormatVersion: getFormatVersion(head), Content: &pomonav1.AuditLine_Head{Head: head}})
	}
	if err != nil {
		return nil, err
	}
	return head, fetchRecords(ctx, ledger, head, head.RestrictedCount, decodeLine, visit)
}

func decodeLine(encoded []byte) (*pomonav1.AuditLine, error) {
	record, hash := new(pomonav1.AuditRecord), sha256.Sum256(encoded)
	return &pomonav1.AuditLine{Content: &pomonav1.AuditLine_Record{Record: record}, Sha256: hash[:]}, proto.Unmarshal(encoded, record)
}

// fetchHead asks for a position after the log's end, so that it needs no sealed record.
func fetchHead(ctx context.Context, ledger Ledger, group uint32) (*pomonav1.AuditHead, error) {
	page, err := ledger.ListAuditRecords(ctx, &pomonav1.ListAuditRecordsRequest{DecisionGroup: group, FirstPosition: math.MaxInt64, SkipRestricted: true})
	if err == nil && page.Head == nil {
		err = errors.New("the ledger returned no head")
	}
	return page.GetHead(), err
}

// fetchRecords visits the records from first to the head, in order. It fetches and decodes the next pages meanwhile.
func fetchRecords[Record any](
	ctx context.Context, ledger Ledger, head *pomonav1.AuditHead, first uint64, decode func([]byte) (Record, error), visit func(Record) error,
) error {
	type fetchedPage struct {
		records []Record
		err     error
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var pending []chan fetchedPage
	for next := first; next < head.RecordCount || len(pending) > 0; pending = pending[1:] {
		for ; next < head.RecordCount && len(pending) < parallelPageCount; next += pageRecordCount {
			start, page := next, make(chan fetchedPage, 1)
			pending = append(pending, page)
			running.Go(func() {
				records, err := fetchRange(ctx, ledger, head.DecisionGroup, start, min(start+pageRecordCount, head.RecordCount), decode)
				page <- fetchedPage{records, err}
			})
		}
		page := <-pending[0]
		for _, record := range page.records {
			if err := visit(record); err != nil {
				return err
			}
		}
		if page.err != nil {
			return page.err
		}
	}
	return nil
}

// fetchRange returns the records in [first, end), or those before an error.
func fetchRange[Record any](
	ctx context.Context, ledger Ledger, group uint32, first, end uint64, decode func([]byte) (Record, error),
) (records []Record, err error) {
	for position := first; position < end; {
		page, err := ledger.ListAuditRecords(ctx,
			&pomonav1.ListAuditRecordsRequest{DecisionGroup: group, FirstPosition: position, Limit: uint32(end - position), SkipRestricted: true})
		if err != nil {
			return records, err
		} else if count := page.GetHead().GetRestrictedCount(); count > position {
			return records, fmt.Errorf("restricted_count rose to %d at position %d: repeat the command", count, position)
		} else if len(page.Records) == 0 {
			return records, fmt.Errorf("the ledger returned no record at position %d", position)
		}
		records = slices.Grow(records, len(page.Records))
		for _, encoded := range page.Records[:min(uint64(len(page.Records)), end-position)] {
			record, err := decode(encoded)
			if err != nil {
				return records, fmt.Errorf("record %d: %w", position, err)
			}
			records, position = append(records, record), position+1
		}
	}
	return records, nil
}

// ReadLog visits an exported log. Its errors give the line number.
func ReadLog(reader io.Reader, visit VisitFunc) error {
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(nil, maxLineBytes)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		line := new(pomonav1.AuditLine)
		err := protojson.Unmarshal(scanner.Bytes(), line)
		if err == nil {
			err = visit(line)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		return fmt.Errorf("line %d is longer than the limit of %d bytes", lineNumber, maxLineBytes)
	} else if err != nil {
		return fmt.Errorf("line %d: %w", lineNumber, err)
	}
	return nil
}

// WriteJSONLine writes an AuditLine or a Receipt as one line of JSON.
func WriteJSONLine(writer io.Writer, message proto.Message) error {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
	if err != nil {
		return err
	}
	// The encoder removes protojson's white space, which varies between builds.
	return json.NewEncoder(writer).Encode(json.RawMessage(encoded))
}
