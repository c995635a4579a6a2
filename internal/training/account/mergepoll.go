package account

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// An agent polls each shard for its hospital's duplicates, and reads the kept token of only those that have changed.
// The polls are in the background and at random times, so that a round's clients send no burst.
const (
	// The mean interval of one shard's polls is mergePollSpacing times the number of shards, and at least minMergePollInterval.
	mergePollSpacing     = 2 * time.Second
	minMergePollInterval = 20 * time.Second
	// mergeRetryDelay replaces that interval after a failure.
	mergeRetryDelay = 10 * time.Second
	// mergeQueryInterval is how often an unchanged duplicate's kept token is read, because a restore can change its index.
	mergeQueryInterval = time.Hour
)

type mergePoller struct {
	mutex sync.Mutex // guards the fields below
	// isPolled has the shards whose goroutine has started.
	isPolled map[uint32]bool
	// maxEntryCount includes the patients whom a join was registering.
	maxEntryCount int
	reads         map[patient.Index]keptTokenRead
}

// keptTokenRead describes the latest read of a duplicate's kept token.
type keptTokenRead struct {
	tokenCount uint8
	expiryTime time.Time
}

// scheduleMergePolls returns the shards that a join must poll itself. It does so if it is the agent's first, or names a
// new patient, who may be the kept token of a merge.
func (account *Account) scheduleMergePolls(state *state, unknown []patient.Index) (shards []uint32) {
	account.merges.mutex.Lock()
	entryCount := state.entryCount + len(unknown)
	isDue := entryCount > account.merges.maxEntryCount
	account.merges.maxEntryCount = max(account.merges.maxEntryCount, entryCount)
	account.merges.mutex.Unlock()
	for shard, pages := range &state.entries {
		if len(pages) > 0 {
			if account.startPolling(uint32(shard)); isDue {
				shards = append(shards, uint32(shard))
			}
		}
	}
	return shards
}

// startPolling polls shard until the account is closed. A repeated call does nothing.
func (account *Account) startPolling(shard uint32) {
	account.merges.mutex.Lock()
	defer account.merges.mutex.Unlock()
	if account.merges.isPolled[shard] {
		return
	}
	account.merges.isPolled[shard] = true
	go func() {
		for delay := account.merges.drawDelay(); transport.Sleep(account.lifetime, delay) == nil; {
			delay = account.merges.drawDelay()
			if <-account.startTask(func(ctx context.Context) error { return account.pollShard(ctx, shard) }) != nil {
				delay = mergeRetryDelay
			}
		}
	}()
}

func (poller *mergePoller) drawDelay() time.Duration {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	interval := max(minMergePollInterval, mergePollSpacing*time.Duration(len(poller.isPolled)))
	return interval/2 + rand.N(interval)
}

func (account *Account) pollShards(ctx context.Context, shards []uint32) error {
	var group errgroup.Group
	for _, shard := range shards {
		group.Go(func() error { return account.pollShard(ctx, shard) })
	}
	return group.Wait()
}

// pollShard records the merges whose duplicate is on shard.
func (account *Account) pollShard(ctx context.Context, shard uint32) error {
	request := &pomonav1.GetPatientPoliciesRequest{Shard: shard, PatientSet: patient.EncodeSet(patient.NewSet())}
	listing, err := account.options.Ledger.GetPatientPolicies(ctx, request)
	if err != nil {
		return err
	}
	tokenCounts := account.merges.selectUnread(listing)
	if len(tokenCounts) == 0 {
		return nil
	}
	var duplicates []patient.Index
	err = account.store.runTransactionContext(ctx, func(state *state) (*statev1.AccountRecord, error) {
		for index := range tokenCounts {
			if stored := state.entries.findEntry(index); stored != nil && !stored.isRetired {
				duplicates = append(duplicates, index)
			}
		}
		return nil, nil
	})
	if err != nil {
		return err
	}
	return account.readPatientPolicies(ctx, duplicates, func(_ []patient.Index, response *pomonav1.GetPatientPoliciesResponse) error {
		err := account.recordMerges(response)
		if err == nil {
			// The response omits a duplicate whose kept token's shard is down, so the next poll repeats it.
			account.merges.markRead(response, tokenCounts)
		}
		return err
	})
}

// selectUnread returns the token count of each duplicate of listing that has no current keptTokenRead.
func (poller *mergePoller) selectUnread(listing *pomonav1.GetPatientPoliciesResponse) map[patient.Index]uint8 {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	duplicates, tokenCounts := listing.GetEnrolledDuplicateIndexes(), listing.GetTokenCounts()
	unread, now := map[patient.Index]uint8{}, time.Now()
	for position := range min(len(duplicates), len(tokenCounts)) {
		if read := poller.reads[duplicates[position]]; read.tokenCount != tokenCounts[position] || now.After(read.expiryTime) {
			unread[duplicates[position]] = tokenCounts[position]
		}
	}
	return unread
}

// markRead omits the duplicates without a bounded overlap, which changes when their merge finishes or is repeated.
func (poller *mergePoller) markRead(response *pomonav1.GetPatientPoliciesResponse, tokenCounts map[patient.Index]uint8) {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	expiryTime := time.Now().Add(mergeQueryInterval)
	for position, index := range response.GetDuplicateIndexes() {
		if position >= len(response.OverlapUnits) || response.OverlapUnits[position] != math.MaxUint64 {
			poller.reads[index] = keptTokenRead{tokenCounts[index], expiryTime}
		}
	}
}

func (account *Account) recordMerges(response *pomonav1.GetPatientPoliciesResponse) error {
	return account.store.runTransaction(func(state *state) (*statev1.AccountRecord, error) {
		record := &statev1.AccountRecord{}
		if state.addNewMerges(record, response); len(record.DuplicateIndexes) == 0 {
			return nil, nil
		}
		return record, nil
	})
}
