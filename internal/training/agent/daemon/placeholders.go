package daemon

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
)

const resolveRetryDelay = 5 * time.Second

var errLateUnknownToken = errors.New(
	"a token whose shard was down is not enrolled by the caller's hospital: open the study again to get its position")

// tokenResolver is [client.Ledger.ResolveAvailableTokens].
type tokenResolver func(context.Context, []client.Token) (map[client.Token]client.PatientIndex, error)

// placeholderTable lets a session start while a shard is down. The program gets a placeholder instead of the index of each of
// that shard's tokens, and keeps it for the whole session. It is safe for concurrent use.
type placeholderTable struct {
	mutex sync.Mutex // guards the fields below
	// valuesByToken and usedValues have what the program received. They are nil once training has started.
	valuesByToken map[client.Token]client.PatientIndex
	usedValues    *patient.Set
	// lastPlaceholder counts down from 0, which wraps to the index that is least likely to exist.
	lastPlaceholder client.PatientIndex
	// A placeholder is a key of unresolvedTokens, and later of indexes. placeholders is the inverse of indexes.
	unresolvedTokens      map[client.PatientIndex]client.Token
	indexes, placeholders map[client.PatientIndex]client.PatientIndex
}

func newPlaceholderTable() *placeholderTable {
	return &placeholderTable{
		valuesByToken: map[client.Token]client.PatientIndex{}, usedValues: patient.NewSet(),
		unresolvedTokens: map[client.PatientIndex]client.Token{},
		indexes:          map[client.PatientIndex]client.PatientIndex{}, placeholders: map[client.PatientIndex]client.PatientIndex{},
	}
}

// assignValues returns the program's value for each of tokens. Two values are equal only if their tokens are.
func (table *placeholderTable) assignValues(tokens []client.Token, resolved map[client.Token]client.PatientIndex) []client.PatientIndex {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	values := make([]client.PatientIndex, len(tokens))
	for position, token := range tokens {
		value, found := table.valuesByToken[token]
		if !found {
			if value, found = resolved[token]; !found || !table.usedValues.CheckedAdd(value) {
				for table.lastPlaceholder--; !table.usedValues.CheckedAdd(table.lastPlaceholder); {
					table.lastPlaceholder--
				}
				value = table.lastPlaceholder
				table.unresolvedTokens[value] = token
			}
			table.valuesByToken[token] = value
		}
		values[position] = value
	}
	return values
}

// resolveRemaining calls resolveTokens until every placeholder has an index or ctx ends. assignValues must not follow it.
func (table *placeholderTable) resolveRemaining(ctx context.Context, resolveTokens tokenResolver) error {
	for tokens := table.recordIndexes(nil); len(tokens) > 0 && transport.Sleep(ctx, resolveRetryDelay) == nil; {
		resolved, err := resolveTokens(ctx, tokens)
		if apierror.GetReason(err) == apierror.UnknownPatient {
			return errLateUnknownToken
		}
		tokens = table.recordIndexes(resolved)
	}
	return nil
}

// recordIndexes returns the tokens that remain unresolved.
func (table *placeholderTable) recordIndexes(resolved map[client.Token]client.PatientIndex) []client.Token {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.valuesByToken, table.usedValues = nil, nil
	for placeholder, token := range table.unresolvedTokens {
		if index, found := resolved[token]; found {
			table.indexes[placeholder], table.placeholders[index] = index, placeholder
			delete(table.unresolvedTokens, placeholder)
		}
	}
	return slices.Collect(maps.Values(table.unresolvedTokens))
}

// convertToIndexes omits those of the program's values that have no index yet.
func (table *placeholderTable) convertToIndexes(values []client.PatientIndex) []client.PatientIndex {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if len(table.unresolvedTokens) > 0 {
		values = slices.DeleteFunc(slices.Clone(values), func(value client.PatientIndex) bool {
			_, isUnresolved := table.unresolvedTokens[value]
			return isUnresolved
		})
	}
	return replaceValues(values, table.indexes)
}

// convertToIndex returns value itself unless that is a resolved placeholder.
func (table *placeholderTable) convertToIndex(value client.PatientIndex) client.PatientIndex {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return replaceValues([]client.PatientIndex{value}, table.indexes)[0]
}

// convertToValues is the inverse of convertToIndexes.
func (table *placeholderTable) convertToValues(indexes []client.PatientIndex) []client.PatientIndex {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return replaceValues(indexes, table.placeholders)
}

// replaceValues does not modify values. It keeps their order.
func replaceValues(values []client.PatientIndex, replacements map[client.PatientIndex]client.PatientIndex) []client.PatientIndex {
	if len(replacements) == 0 {
		return values
	}
	values = slices.Clone(values)
	for position, value := range values {
		if replacement, found := replacements[value]; found {
			values[position] = replacement
		}
	}
	return values
}
