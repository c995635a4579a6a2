package common

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/ledger/service"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
)

const (
	// maxPipeBytes bounds a token file that cannot be read twice, and is therefore held in memory.
	maxPipeBytes = 1 << 30
	// ResolveBatchLength is 1 MiB of tokens.
	ResolveBatchLength = 1 << 15
)

func AddColumnFlag(command *cobra.Command, column *string) {
	command.Flags().StringVar(column, "column", tokenfile.DefaultTokenColumn, "`NAME` of the file's token column")
}

// TokenInput is a token file that has passed validation as a whole.
type TokenInput struct {
	Name          string
	file          *os.File
	reader        io.ReadSeeker
	options       tokenfile.Options
	RowCount      int
	HasPriorSpend bool
}

// OpenTokenInput opens and validates the file at path, or standard input for "-". It passes the number
// of rows so far to reportProgress.
func OpenTokenInput(
	ctx context.Context, path string, options tokenfile.Options, reportProgress func(rowCount int),
) (_ *TokenInput, err error) {
	input := &TokenInput{Name: "standard input", file: os.Stdin, options: options}
	if path != "-" {
		if input.file, err = os.Open(path); err != nil {
			return nil, err
		}
		input.Name = path
	}
	if input.reader, err = makeRewindable(ctx, input.file); err == nil {
		err = tokenfile.Validate(input.reader, options, func(row tokenfile.Row) error {
			input.HasPriorSpend = row.HasPriorSpend
			if input.RowCount++; input.RowCount%ResolveBatchLength != 0 {
				return nil
			}
			reportProgress(input.RowCount)
			return ctx.Err()
		})
	}
	if err != nil {
		input.CloseFile()
		return nil, fmt.Errorf("%s: %w", input.Name, err)
	}
	return input, nil
}

func makeRewindable(ctx context.Context, file *os.File) (io.ReadSeeker, error) {
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() && file != os.Stdin {
		return file, nil
	}
	content, err := readWithContext(ctx, func() ([]byte, error) { return io.ReadAll(io.LimitReader(file, maxPipeBytes+1)) })
	if len(content) > maxPipeBytes {
		return nil, fmt.Errorf("input is longer than the limit of %d bytes for a pipe: pass a file's path", maxPipeBytes)
	}
	return bytes.NewReader(content), err
}

func (input *TokenInput) CloseFile() { _ = input.file.Close() }

// ProcessBatches calls process for consecutive batches of rows, while it parses the next batch.
func (input *TokenInput) ProcessBatches(ctx context.Context, batchLength int, process func(context.Context, []tokenfile.Row) error) error {
	if _, err := input.reader.Seek(0, io.SeekStart); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	// With a limit of 1, Go waits for the previous batch, so the calls of process are in order.
	group.SetLimit(1)
	var batch []tokenfile.Row
	rowCount := 0
	scanErr := tokenfile.Scan(input.reader, input.options, func(row tokenfile.Row) error {
		if batch == nil {
			batch = make([]tokenfile.Row, 0, min(batchLength, input.RowCount))
		}
		batch, rowCount = append(batch, row), rowCount+1
		if len(batch) < batchLength && rowCount != input.RowCount {
			return nil
		}
		rows := batch
		batch = nil
		group.Go(func() error { return process(ctx, rows) })
		return ctx.Err()
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if scanErr == nil && rowCount != input.RowCount {
		return fmt.Errorf("%s changed while it was read: it has %d rows, and had %d", input.Name, rowCount, input.RowCount)
	}
	return scanErr
}

func GetRowToken(row tokenfile.Row) client.Token { return row.Token }

// ResolvedRow is a row of a token file. isRepeated is true if an earlier row has the same patient.
type ResolvedRow struct {
	Token      client.Token
	Index      client.PatientIndex
	IsRepeated bool
	Line       int
}

// OpenTokenColumn is openTokenInput for a command that reads no other column.
func (session *Session) OpenTokenColumn(ctx context.Context, path, column string) (*TokenInput, error) {
	return OpenTokenInput(ctx, path, tokenfile.Options{Encoding: session.Manifest.TokenEncoding, TokenColumn: column}, func(int) {})
}

// ResolveTokenFile is resolveTokenInput for the file at path.
func (session *Session) ResolveTokenFile(
	ctx context.Context, path, column string, visit func(ResolvedRow),
) (*patient.Set, error) {
	input, err := session.OpenTokenColumn(ctx, path, column)
	if err != nil {
		return nil, err
	}
	defer input.CloseFile()
	return session.ResolveTokenInput(ctx, input, visit)
}

// UnknownTokenError lists the lines of the tokens that the caller may not name.
type UnknownTokenError struct{ error }

func (session *Session) NewUnknownPatientError() error {
	if hospital := session.Principal.Hospital; hospital != "" {
		return fmt.Errorf("token names no patient enrolled by hospital %q", hospital)
	}
	return errors.New("token names no enrolled patient")
}

// ResolveTokenInput returns the patients of input, and calls visit for each row. It fails with an
// unknownTokenError if the caller may not name some of them.
func (session *Session) ResolveTokenInput(ctx context.Context, input *TokenInput, visit func(ResolvedRow)) (*patient.Set, error) {
	errUnknownPatient := session.NewUnknownPatientError()
	patients := patient.NewSet()
	var problems tokenfile.Problems
	err := input.ProcessBatches(ctx, ResolveBatchLength, func(ctx context.Context, rows []tokenfile.Row) error {
		response, err := session.ResolvePatients(ctx, &pomonav1.ResolvePatientsRequest{Tokens: JoinRowTokens(rows)})
		if err != nil {
			return err
		}
		for _, position := range response.GetUnknownPositions() {
			problems.Add(rows[position].Line, errUnknownPatient)
		}
		for position, index := range response.GetPatientIndexes() {
			visit(ResolvedRow{Token: rows[position].Token, Index: index, IsRepeated: !patients.CheckedAdd(index), Line: rows[position].Line})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := problems.ToError(); err != nil {
		return nil, UnknownTokenError{fmt.Errorf("%s: %w", input.Name, err)}
	}
	return patients, nil
}

func SelectPatientSet(patients *patient.Set) *pomonav1.PatientSelection {
	return &pomonav1.PatientSelection{Form: &pomonav1.PatientSelection_PatientSet{PatientSet: patient.EncodeSet(patients)}}
}

var ErrTooManyTokens = errors.New("the file has more distinct tokens than a request holds")

// CheckTokenCount fails with errTooManyTokens if the file has more than service.MaxTokenCount distinct tokens.
func (input *TokenInput) CheckTokenCount(ctx context.Context) error {
	if input.RowCount <= service.MaxTokenCount {
		return nil
	}
	tokens := map[client.Token]struct{}{}
	return input.ProcessBatches(ctx, ResolveBatchLength, func(_ context.Context, rows []tokenfile.Row) error {
		for _, row := range rows {
			if tokens[row.Token] = struct{}{}; len(tokens) > service.MaxTokenCount {
				return ErrTooManyTokens
			}
		}
		return nil
	})
}

const (
	// ImportBatchLength is several times the tokens that client.Ledger.EnrollTokens has in flight.
	ImportBatchLength      = 1 << 19
	MaxListedConflictCount = 1000
	MaxPrintedLineCount    = 20
	ProgressInterval       = time.Second
)

func JoinRowTokens(rows []tokenfile.Row) []byte {
	return patient.JoinTokens(ConvertAll(rows, GetRowToken))
}
