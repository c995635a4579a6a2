package hospital

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
)

// fileSelection names the patients of a token file in a direct transaction. It has their tokens, for which the ledger
// needs only some of the shards. A file of more distinct tokens than a request holds is resolved first; see largeselection.go.
//
// The message does not depend on the rows' order, so a repeated command is the same request. Only that of a resolved
// file depends on the available shards.
type fileSelection struct {
	message *pomonav1.PatientSelection
	// If message has tokens, a row's index is its token's position in them.
	rows  []common.ResolvedRow
	input *common.TokenInput
	// omitted describes the rows of a resolved file that are in neither message nor rows.
	omitted omittedRows
}

// selectTokenFile reads the file at path. The caller closes the result's input.
func selectTokenFile(ctx context.Context, session *common.Session, path, column string) (*fileSelection, error) {
	input, err := session.OpenTokenColumn(ctx, path, column)
	if err != nil {
		return nil, err
	}
	selection := &fileSelection{input: input}
	if err = input.CheckTokenCount(ctx); err == nil {
		err = selection.addTokens(ctx)
	} else if errors.Is(err, common.ErrTooManyTokens) {
		err = addResolvedRows(ctx, session, selection)
	}
	if err != nil {
		input.CloseFile()
		return nil, err
	}
	return selection, nil
}

func (selection *fileSelection) addTokens(ctx context.Context) error {
	return selection.input.ProcessBatches(ctx, selection.input.RowCount, func(_ context.Context, rows []tokenfile.Row) error {
		compareTokens := func(first, second client.Token) int { return bytes.Compare(first[:], second[:]) }
		tokens := common.ConvertAll(rows, common.GetRowToken)
		slices.SortFunc(tokens, compareTokens)
		tokens = slices.Compact(tokens)
		hasRow := make([]bool, len(tokens))
		for _, row := range rows {
			position, _ := slices.BinarySearchFunc(tokens, row.Token, compareTokens)
			selection.rows = append(selection.rows,
				common.ResolvedRow{Token: row.Token, Index: client.PatientIndex(position), IsRepeated: hasRow[position], Line: row.Line})
			hasRow[position] = true
		}
		selection.message = client.SelectTokens(tokens)
		return nil
	})
}

// decodeAdmitted returns the indexes of the rows that response admits.
func (selection *fileSelection) decodeAdmitted(response *pomonav1.ReserveBudgetResponse) (*patient.Set, error) {
	tokenCount := len(selection.message.GetTokens()) / patient.TokenSize
	if tokenCount == 0 {
		return patient.DecodeSet(response.GetAdmittedPatientSet())
	}
	admitted := patient.NewSet()
	admitted.AddRange(0, uint64(tokenCount))
	for _, position := range response.GetDeniedPositions() {
		admitted.Remove(position)
	}
	return admitted, nil
}

// addUnknownLines replaces the ledger's error about an unknown token, which has a position in the request, with one
// that has lines of the file. It returns any other err unchanged.
func addUnknownLines(ctx context.Context, session *common.Session, selection *fileSelection, err error) error {
	if selection == nil || client.GetErrorReason(err) != pomonav1.ErrorReason_ERROR_REASON_UNKNOWN_PATIENT {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*coordinator.TransactionShardTimeout)
	defer cancel()
	_, resolveErr := session.ResolveTokenInput(ctx, selection.input, func(common.ResolvedRow) {})
	if _, hasLines := errors.AsType[common.UnknownTokenError](resolveErr); hasLines || resolveErr == nil {
		return cmp.Or(resolveErr, err)
	}
	return fmt.Errorf("%s: a token is not enrolled, and finding its line needs every shard: %w", selection.input.Name, resolveErr)
}
