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

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// maxLineBytes is above the largest record that the ledger accepts.
const maxLineBytes = 1 << 20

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
		groupCount = head.GetDecisionGroupCount()
	}
	return nil
}

func fetchGroup(ctx context.Context, ledger Ledger, group uint32, visit VisitFunc) (head *pomonav1.AuditHead, err error) {
	for position := uint64(0); head == nil || position < head.RecordCount; {
		request := &pomonav1.ListAuditRecordsRequest{DecisionGroup: group, FirstPosition: position, SkipRestricted: true}
		page, err := ledger.ListAuditRecords(ctx, request)
		if err != nil {
			return nil, err
		}
		if page.Head == nil {
			return nil, fmt.Errorf("the ledger returned no head at position %d", position)
		}
		if head == nil {
			head, position = page.Head, min(page.Head.RestrictedCount, page.Head.RecordCount)
			line := &pomonav1.AuditLine{FormatVersion: getFormatVersion(head), Content: &pomonav1.AuditLine_Head{Head: head}}
			if err := visit(line); err != nil {
				return nil, err
			}
		}
		if count := page.Head.RestrictedCount; count > position {
			return nil, fmt.Errorf("restricted_count rose to %d at position %d: repeat the command", count, position)
		}
		if len(page.Records) == 0 && position < head.RecordCount {
			return nil, fmt.Errorf("the ledger returned no record at position %d", position)
		}
		for _, encoded := range page.Records[:min(uint64(len(page.Records)), head.RecordCount-position)] {
			record, hash := new(pomonav1.AuditRecord), sha256.Sum256(encoded)
			if err := proto.Unmarshal(encoded, record); err != nil {
				return nil, fmt.Errorf("record %d: %w", position, err)
			}
			if err := visit(&pomonav1.AuditLine{Content: &pomonav1.AuditLine_Record{Record: record}, Sha256: hash[:]}); err != nil {
				return nil, err
			}
			position++
		}
	}
	return head, nil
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
