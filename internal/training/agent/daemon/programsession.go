package daemon

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/bundle"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
	"github.com/pomona-consortium/pomona/internal/training/account"
	"github.com/pomona-consortium/pomona/internal/training/table"
)

// A sandboxed program's session differs from that of a hospital's own program in four ways.
//
//  1. It serves one study, and says nothing of the others.
//  2. The program gets no token. It names a patient by a key, and only a patient who has a row for the study.
//  3. The agent names every patient of the table, whomever the program trains on. The operator sees a cohort without noise,
//     so it must not depend on a record.
//  4. No request before its first round causes a call to the service, whose time would show how long the program has worked on the
//     records. So the program gets only placeholders, and finishLoading looks the patients up.

// patientKeyPrefix separates the keys from every other hash of a token.
const patientKeyPrefix = "pomona patient key 1\x00"

// programCohort has the patients of a program's table. It does not change.
type programCohort struct {
	tokens []client.Token
	// positionsByKey has the position in tokens of each patient who has a row.
	positionsByKey map[bundle.Digest]int
}

// encodeTable returns the answer to "read_table", whose payload is:
//
//	32 bytes   for each patient who has a row: the key
//	int32      for each row: the patient's index among the keys
//	float64    for each column, for each row: the value, as in dataframe.Column
//	JSON       by column, the texts to which its values are indexes
func encodeTable(rows *table.Rows) (*programCohort, response) {
	cohort, indexesByPosition := &programCohort{rows.Tokens, map[bundle.Digest]int{}}, map[int32]int32{}
	var payload []byte
	rowOwners := make([]int32, len(rows.PatientOfRow))
	for row, position := range rows.PatientOfRow {
		if _, found := indexesByPosition[position]; !found {
			key := sha256.Sum256(append([]byte(patientKeyPrefix), rows.Tokens[position][:]...))
			indexesByPosition[position], cohort.positionsByKey[key] = int32(len(indexesByPosition)), int(position)
			payload = append(payload, key[:]...)
		}
		rowOwners[row] = indexesByPosition[position]
	}
	payload = appendValues(payload, rowOwners)
	columns, textsByColumn := [][2]string{}, map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(rows.Columns)) {
		column := rows.Columns[name]
		values := column.Values
		if column.Type == dataframe.Text {
			values, textsByColumn[name] = compactTexts(column)
		}
		columns, payload = append(columns, [2]string{name, string(column.Type)}), appendValues(payload, values)
	}
	encodedTexts, err := json.Marshal(textsByColumn)
	if err != nil {
		panic(err) // Strings always marshal.
	}
	header := map[string]any{"patient_count": len(indexesByPosition), "row_count": len(rowOwners), "columns": columns}
	return cohort, response{header, append(payload, encodedTexts...)}
}

// compactTexts returns a column of text without the texts that only rows outside the study have.
func compactTexts(column *dataframe.Column) (values []float64, texts []string) {
	values, texts = slices.Clone(column.Values), []string{}
	indexesByText := map[string]int{}
	for row, value := range values {
		if math.IsNaN(value) {
			continue
		}
		text := column.Texts[int(value)]
		if _, found := indexesByText[text]; !found {
			indexesByText[text], texts = len(texts), append(texts, text)
		}
		values[row] = float64(indexesByText[text])
	}
	return values, texts
}

// checkRequest refuses what only a hospital's own program may do.
func (program *program) checkRequest(request *request) error {
	switch {
	case request.Operation == "":
		return errors.New("operation is missing")
	case request.Operation == "open" && request.Study != program.approved.Study:
		return fmt.Errorf("study is %.64q, and this socket serves only %q: pass pomona.bundle.get_study_name()", request.Study, program.approved.Study)
	case request.SkipUnsampled:
		// The patients are charged for the failures of a program that sees the sample.
		return errors.New("a bundle's program must compute the unsampled patients too: do not set skip_unsampled")
	default:
		return nil
	}
}

func (program *program) readTable() (response, error) {
	if encoded := program.encodedTable.Load(); encoded != nil {
		return *encoded, nil
	}
	return response{}, errors.New("the table is read after training has started, expected before")
}

// assignCohortValues sets session.cohortValues.
func (session *session) assignCohortValues() {
	if session.cohortValues == nil {
		session.cohortValues = session.placeholders.assignValues(session.program.cohort.tokens, nil)
	}
}

// finishLoading waits for the program's first request and for the end of its load time, and then resolves the placeholders.
func (participant *participant) finishLoading(ctx context.Context, resolveTokens tokenResolver) error {
	program := participant.program
	if err := participant.waitForRequest(ctx); err != nil {
		return err
	}
	for err := program.load.waitForEnd(ctx, participant.logger); err == nil; err = transport.Sleep(ctx, resolveRetryDelay) {
		switch resolved, err := resolveTokens(ctx, program.cohort.tokens); {
		case err == nil:
			participant.placeholders.recordIndexes(resolved)
			return nil
		case ctx.Err() == nil && !client.IsRetryable(err) && !errors.Is(err, account.ErrLocked) && !errors.Is(err, context.DeadlineExceeded):
			return explainLookupError(program.tableName, err)
		case ctx.Err() == nil:
			participant.logger.Warn("cannot look up the patients yet", "error", err)
		}
	}
	return context.Cause(ctx)
}

// resolveKeys answers one key on each line with one patient index or placeholder for each.
func (session *session) resolveKeys(request *request) (response, error) {
	session.assignCohortValues()
	var values []client.PatientIndex
	for line := range bytes.Lines(request.payload) {
		var key bundle.Digest
		err := key.UnmarshalText(bytes.TrimSpace(line))
		position, found := session.program.cohort.positionsByKey[key]
		if err != nil || !found {
			return response{}, fmt.Errorf("position %d is not a patient's key, expected one from pomona.bundle.read_patients or read_table", len(values))
		}
		values = append(values, session.cohortValues[position])
	}
	return response{payload: appendValues(nil, values)}, nil
}

// selectTrainingTime gives a program that declares none the whole window if the study has a period. That delays no round, and
// leaves the most time to wait for cores.
func (session *session) selectTrainingTime(declaredTime time.Duration) time.Duration {
	if declaredTime == 0 && session.program != nil && session.study.GetSpec().GetPeriod().AsDuration() > 0 {
		_, longest := session.study.GetTrainingWindow()
		return longest
	}
	return declaredTime
}

// omitUnlistedPatients takes the admitted patients whom the program has not listed out of an update, and returns the others.
func omitUnlistedPatients(update *client.Update, listed []client.PatientIndex) (remaining []client.PatientIndex, coins []bool, err error) {
	listed = slices.Sorted(slices.Values(listed))
	var omitted []client.PatientIndex
	allCoins := update.GetSamplingCoins()
	for position, index := range update.GetPatients() {
		if _, isListed := slices.BinarySearch(listed, index); isListed {
			remaining, coins = append(remaining, index), append(coins, allCoins[position])
		} else {
			omitted = append(omitted, index)
		}
	}
	return remaining, coins, update.OmitPatients(omitted)
}
