package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
)

const (
	// maxPipeBytes bounds a token file that cannot be read twice, and is therefore held in memory.
	maxPipeBytes = 1 << 30
	// resolveBatchLength is 1 MiB of tokens.
	resolveBatchLength = 1 << 15
)

func addColumnFlag(command *cobra.Command, column *string) {
	command.Flags().StringVar(column, "column", tokenfile.DefaultTokenColumn, "`NAME` of the file's token column")
}

// tokenInput is a token file that has passed validation as a whole.
type tokenInput struct {
	name          string
	file          *os.File
	reader        io.ReadSeeker
	options       tokenfile.Options
	rowCount      int
	hasPriorSpend bool
}

// openTokenInput opens and validates the file at path, or standard input for "-". It passes the number
// of rows so far to reportProgress.
func openTokenInput(
	ctx context.Context, path string, options tokenfile.Options, reportProgress func(rowCount int),
) (_ *tokenInput, err error) {
	input := &tokenInput{name: "standard input", file: os.Stdin, options: options}
	if path != "-" {
		if input.file, err = os.Open(path); err != nil {
			return nil, err
		}
		input.name = path
	}
	if input.reader, err = makeRewindable(ctx, input.file); err == nil {
		err = tokenfile.Validate(input.reader, options, func(row tokenfile.Row) error {
			input.hasPriorSpend = row.HasPriorSpend
			if input.rowCount++; input.rowCount%resolveBatchLength != 0 {
				return nil
			}
			reportProgress(input.rowCount)
			return ctx.Err()
		})
	}
	if err != nil {
		input.closeFile()
		return nil, fmt.Errorf("%s: %w", input.name, err)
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

func (input *tokenInput) closeFile() { _ = input.file.Close() }

// processBatches calls process for consecutive batches of rows, while it parses the next batch.
func (input *tokenInput) processBatches(ctx context.Context, batchLength int, process func(context.Context, []tokenfile.Row) error) error {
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
			batch = make([]tokenfile.Row, 0, min(batchLength, input.rowCount))
		}
		batch, rowCount = append(batch, row), rowCount+1
		if len(batch) < batchLength && rowCount != input.rowCount {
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
	if scanErr == nil && rowCount != input.rowCount {
		return fmt.Errorf("%s changed while it was read: it has %d rows, and had %d", input.name, rowCount, input.rowCount)
	}
	return scanErr
}

func getRowToken(row tokenfile.Row) client.Token { return row.Token }

// resolvedRow is a row of a token file. isRepeated is true if an earlier row has the same patient.
type resolvedRow struct {
	token      client.Token
	index      client.PatientIndex
	isRepeated bool
	line       int
}

// openTokenColumn is openTokenInput for a command that reads no other column.
func (session *session) openTokenColumn(ctx context.Context, path, column string) (*tokenInput, error) {
	return openTokenInput(ctx, path, tokenfile.Options{Encoding: session.manifest.TokenEncoding, TokenColumn: column}, func(int) {})
}

// resolveTokenFile is resolveTokenInput for the file at path.
func (session *session) resolveTokenFile(
	ctx context.Context, path, column string, visit func(resolvedRow),
) (*patient.Set, error) {
	input, err := session.openTokenColumn(ctx, path, column)
	if err != nil {
		return nil, err
	}
	defer input.closeFile()
	return session.resolveTokenInput(ctx, input, visit)
}

// unknownTokenError lists the lines of the tokens that the caller may not name.
type unknownTokenError struct{ error }

func (session *session) newUnknownPatientError() error {
	if hospital := session.principal.Hospital; hospital != "" {
		return fmt.Errorf("token names no patient enrolled by hospital %q", hospital)
	}
	return errors.New("token names no enrolled patient")
}

// resolveTokenInput returns the patients of input, and calls visit for each row. It fails with an
// unknownTokenError if the caller may not name some of them.
func (session *session) resolveTokenInput(ctx context.Context, input *tokenInput, visit func(resolvedRow)) (*patient.Set, error) {
	errUnknownPatient := session.newUnknownPatientError()
	patients := patient.NewSet()
	var problems tokenfile.Problems
	err := input.processBatches(ctx, resolveBatchLength, func(ctx context.Context, rows []tokenfile.Row) error {
		response, err := session.ResolvePatients(ctx, &pomonav1.ResolvePatientsRequest{Tokens: joinRowTokens(rows)})
		if err != nil {
			return err
		}
		for _, position := range response.GetUnknownPositions() {
			problems.Add(rows[position].Line, errUnknownPatient)
		}
		for position, index := range response.GetPatientIndexes() {
			visit(resolvedRow{token: rows[position].Token, index: index, isRepeated: !patients.CheckedAdd(index), line: rows[position].Line})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := problems.ToError(); err != nil {
		return nil, unknownTokenError{fmt.Errorf("%s: %w", input.name, err)}
	}
	return patients, nil
}

func selectPatientSet(patients *patient.Set) *pomonav1.PatientSelection {
	return &pomonav1.PatientSelection{Form: &pomonav1.PatientSelection_PatientSet{PatientSet: patient.EncodeSet(patients)}}
}
