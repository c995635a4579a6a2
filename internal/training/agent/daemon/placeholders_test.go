package daemon

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

type indexesByToken = map[client.Token]client.PatientIndex

func TestPlaceholdersStandForTokensOfADownShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checkValues := func(name string, actual []client.PatientIndex, expected ...client.PatientIndex) {
			t.Helper()
			if !slices.Equal(actual, expected) {
				t.Errorf("%s are %v, expected %v", name, actual, expected)
			}
		}
		table, tokens := newPlaceholderTable(), []client.Token{{1}, {2}, {3}}
		// The index of the third token equals the second one's placeholder.
		all := indexesByToken{{1}: 10, {2}: 20, {3}: math.MaxUint32}
		table.assignValues(tokens[:2], indexesByToken{{1}: 10})
		values := table.assignValues(tokens, indexesByToken{{2}: 20, {3}: math.MaxUint32})
		checkValues("values", values, 10, math.MaxUint32, math.MaxUint32-1)
		checkValues("indexes during the outage", table.convertToIndexes(values), 10)

		callCount := 0
		testutil.RequireNoError(t, table.resolveRemaining(t.Context(), func(context.Context, []client.Token) (indexesByToken, error) {
			if callCount++; callCount < 3 {
				return nil, apierror.New(apierror.Unavailable, "the shard is down")
			}
			return all, nil
		}))
		checkValues("indexes", table.convertToIndexes(values), 10, 20, math.MaxUint32)
		for position, token := range tokens {
			checkValues("sampled values", table.convertToValues([]client.PatientIndex{all[token]}), values[position])
			checkValues("indexes of a gradient", []client.PatientIndex{table.convertToIndex(values[position])}, all[token])
		}
	})
}

func TestUnknownTokenOfAReturnedShardEndsTheSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newPlaceholderTable()
		table.assignValues([]client.Token{{1}}, nil)
		err := table.resolveRemaining(t.Context(), func(context.Context, []client.Token) (indexesByToken, error) {
			return nil, apierror.New(apierror.UnknownPatient, "unknown")
		})
		if !errors.Is(err, errLateUnknownToken) {
			t.Errorf("error is %v, expected errLateUnknownToken", err)
		}
	})
}
