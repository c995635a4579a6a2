// Package tokenfile reads tables of patient tokens as hospitals export them. docs/hospital/token-files.md
// describes the format.
//
// Files are streamed. A caller that must not act on part of an invalid file calls [Validate], rewinds,
// and then calls [Scan]. No error contains a token.
package tokenfile

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// Limits of a file.
const (
	MaxLineCount = 200_000_000
	MaxRowBytes  = 4 << 20
)

const bufferBytes = 64 << 10

// ErrNoRows reports a file that has a header and nothing else.
var ErrNoRows = errors.New("the file has no token")

// Options say how to interpret a file.
type Options struct {
	// Encoding is the manifest's.
	Encoding identity.TokenEncoding
	// TokenColumn defaults to DefaultTokenColumn.
	TokenColumn string
	// CapacityUnits is the largest valid prior spend. It is set for an enrollment; if it is nil, only the token
	// column is read.
	CapacityUnits *uint64
	// PersonColumn, unless it is empty, names a column of an enrollment that identifies the person, such as a record number.
	PersonColumn string
	// IgnoredColumns names the other columns that may hold data in an enrollment. A name that the file lacks has no effect.
	IgnoredColumns []string
	// tokenColumnFlag is the flag that an error suggests, if that is not --column.
	tokenColumnFlag string
}

// Row is one row that is not blank. A repeated token yields one Row each time.
type Row struct {
	Token patient.Token
	// Line counts from 1, as an editor does.
	Line int
	// HasPriorSpend is the same in all rows of a file.
	HasPriorSpend   bool
	PriorSpendUnits uint64
	// person is the cell of Options.PersonColumn.
	person string
}

// Validate is like Scan, but also refuses an enrollment that repeats a token with a different prior spend, or a person
// with a different token. That takes memory for each row, and is known only after the last one.
func Validate(input io.Reader, options Options, visit func(Row) error) error {
	var spendsByToken, tokensByPerson repeatIndex
	err := Scan(input, options, func(row Row) error {
		if row.HasPriorSpend {
			spendsByToken.addEntry(row.Token.GetDigest(), row.Line, row.PriorSpendUnits)
		}
		if row.person != "" {
			personHash, tokenDigest := sha256.Sum256([]byte(row.person)), row.Token.GetDigest()
			tokensByPerson.addEntry(patient.Digest(personHash[:]), row.Line, binary.LittleEndian.Uint64(tokenDigest[:]))
		}
		return visit(row)
	})
	if err != nil {
		return err
	}
	if err := tokensByPerson.checkRepeats("person", "token"); err != nil {
		return fmt.Errorf("%w\nEach token gets an allowance of its own, so keep only the tokens of the consortium's agreed linkage rule", err)
	}
	return spendsByToken.checkRepeats("token", PriorSpendColumn)
}

// Scan calls visit for each row in order, and stops at visit's first error. After an invalid row or data in an undeclared
// column, it calls visit no more, and reads on to report the others. A file without rows is an error.
func Scan(input io.Reader, options Options, visit func(Row) error) error {
	return scanRows(input, options, readInOrder, func(*header) (rowVisitor, error) {
		return func(row Row, _ rawRow) error { return visit(row) }, nil
	})
}

type rowVisitor func(Row, rawRow) error

// scanRows is Scan with a visitor that depends on the header.
func scanRows(
	input io.Reader, options Options, iterateRows func(func() (rawRow, error)) iter.Seq2[rawRow, error], newVisitor func(*header) (rowVisitor, error),
) error {
	options.TokenColumn = cmp.Or(options.TokenColumn, DefaultTokenColumn)
	if normalizeName(options.TokenColumn) == "" {
		return fmt.Errorf("column name is %q, expected a letter or a digit", options.TokenColumn)
	}
	limiter := &rowLimiter{input: transform.NewReader(input, unicode.BOMOverride(transform.Nop))}
	buffered := bufio.NewReaderSize(transform.NewReader(limiter, lineEndNormalizer{}), bufferBytes)
	lines, err := readFirstLines(buffered, options)
	if err != nil {
		return err
	}
	header, err := findHeader(lines, options)
	if err != nil {
		return err
	}
	visit, err := newVisitor(header)
	if err != nil {
		return err
	}
	table := io.MultiReader(strings.NewReader(strings.Join(lines[header.firstLine-1:], "")), buffered)
	reader := rowReader{input: bufio.NewReader(table), delimiter: header.delimiter, lineCount: header.firstLine - 1}
	var problems Problems
	hasRow, hasDataByIndex, line := false, map[int]bool{}, header.firstLine
	readRow := func() (rawRow, error) {
		limiter.byteCount = 0
		return reader.readRow()
	}
	for raw, err := range iterateRows(readRow) {
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("after line %d: %w", line, err)
		}
		if line = raw.firstLine; line > MaxLineCount {
			return fmt.Errorf("the file has more than %d lines: split it", MaxLineCount)
		}
		raw.fields = header.joinQuotedCells(raw, options.Encoding)
		row, err := header.parseRow(raw, options)
		if err != nil {
			if !isBlankRow(raw.fields) && !header.isRepeatedBy(raw.fields) {
				problems.Add(line, err)
			}
			continue
		}
		for _, index := range header.undeclaredIndexes {
			if unwrapCell(getField(raw.fields, index)) != "" {
				hasDataByIndex[index] = true
			}
		}
		if row.Line, hasRow = line, true; problems.count == 0 && len(hasDataByIndex) == 0 {
			if err := visit(row, raw); err != nil {
				return err
			}
		}
	}
	switch {
	case len(hasDataByIndex) > 0:
		return errors.Join(problems.ToError(), header.newUndeclaredError(slices.Sorted(maps.Keys(hasDataByIndex))))
	case !hasRow && problems.count == 0:
		return fmt.Errorf("%w below its header on line %d", ErrNoRows, header.firstLine)
	}
	return problems.ToError()
}

func (header *header) parseRow(raw rawRow, options Options) (row Row, err error) {
	if err := header.checkRowBounds(raw, options.Encoding); err != nil {
		return Row{}, err
	}
	if row.Token, err = ParseToken(getField(raw.fields, header.tokenIndex), options.Encoding); err != nil {
		return Row{}, err
	}
	if err := cmp.Or(header.checkJoinedRows(raw, options.Encoding), header.checkTokenPosition(raw, options.Encoding)); err != nil {
		return Row{}, err
	}
	if header.personIndex >= 0 {
		if err := header.checkPersonPosition(raw); err != nil {
			return Row{}, err
		}
		row.person = unwrapCell(getField(raw.fields, header.personIndex))
	}
	if row.HasPriorSpend = header.priorSpendIndex >= 0; row.HasPriorSpend {
		if err := header.checkPriorSpendPosition(raw, *options.CapacityUnits); err != nil {
			return Row{}, err
		}
		row.PriorSpendUnits, err = parsePriorSpend(getField(raw.fields, header.priorSpendIndex), *options.CapacityUnits)
	}
	return row, err
}

// getField treats the cells that are missing at the end of a row as empty.
func getField(fields []string, index int) string {
	if index >= len(fields) {
		return ""
	}
	return fields[index]
}

func isBlankRow(fields []string) bool {
	return !slices.ContainsFunc(fields, func(field string) bool { return strings.TrimSpace(field) != "" })
}

// rowLimiter bounds the memory of rowReader, which buffers a whole row. Scan resets byteCount
// before each row.
type rowLimiter struct {
	input     io.Reader
	byteCount int
}

// Read implements [io.Reader].
func (limiter *rowLimiter) Read(buffer []byte) (int, error) {
	if limiter.byteCount > MaxRowBytes+bufferBytes {
		return 0, fmt.Errorf("a row is longer than the limit of %d bytes, or has an unclosed quote", MaxRowBytes)
	}
	length, err := limiter.input.Read(buffer)
	limiter.byteCount += length
	return length, err
}

// lineEndNormalizer replaces each CR that no LF follows with LF, the only line end of rowReader.
type lineEndNormalizer struct{ transform.NopResetter }

// Transform implements [transform.Transformer].
func (lineEndNormalizer) Transform(destination, source []byte, isAtEOF bool) (writtenCount, readCount int, err error) {
	if !isAtEOF && bytes.HasSuffix(source, []byte{'\r'}) {
		err = transform.ErrShortSrc
		readCount = copy(destination, source[:len(source)-1])
	} else {
		readCount = copy(destination, source)
	}
	if readCount == len(destination) && readCount < len(source) {
		err = transform.ErrShortDst
	}
	for index := 0; ; index++ {
		offset := bytes.IndexByte(source[index:readCount], '\r')
		if offset < 0 {
			return readCount, readCount, err
		}
		if index += offset; index+1 == len(source) || source[index+1] != '\n' {
			destination[index] = '\n'
		}
	}
}
