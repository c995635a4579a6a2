package frozen

import (
	"slices"
	"testing"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/backup"
	"github.com/pomona-consortium/pomona/internal/backup/frozen/receipt"
	"github.com/pomona-consortium/pomona/internal/backup/objectstore"
	"github.com/pomona-consortium/pomona/internal/backup/repository"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// writeSecondVersionMerge returns the backup of one shard, in which north has declared 15 for each of two merged tokens. The
// duplicate also has a charge of 2, and the merge an overlap of 1.
func writeSecondVersionMerge(t *testing.T, policy *pomonav1.Policy, kept, duplicate patient.Digest) backup.Snapshot {
	source := repository.Repository{
		Store: testutil.Must(objectstore.Open(t.TempDir())), Key: testutil.Must(repository.ParseKey(testutil.Must(repository.GenerateKey()))),
	}
	space := source.OpenKeySpace(t.Context(), &statev1.GroupBackup{})
	versioned.WriteVersion(space, clusterversion.Third-1)
	shard := testutil.Must(budget.Open(0, space))
	applyCommand := func(command *statev1.ShardCommand) { shard.Apply(statestore.Marshal(command)) }
	applyCommand(&statev1.ShardCommand{Operation: &statev1.ShardCommand_Enroll{Enroll: &statev1.Enroll{
		Hospital: "north", Policy: policy, TokenDigests: slices.Concat(kept[:], duplicate[:]), PriorSpendUnits: []uint64{15, 15}, MergesPriorSpend: true,
	}}})
	testutil.RequireNoError(t, shard.CoverGap(budget.Gap{FirstPolicy: policy, EndSlot: 2, Record: &statev1.GapRecord{}, Charges: []budget.AttributedCharge{
		{Patients: patient.PackSet(patient.NewSet(patient.MakeIndex(0, 1))), CostUnits: []uint64{2}},
	}}))
	for _, update := range []*statev1.UpdateMerge{
		{TokenDigest: duplicate[:], State: &statev1.MergeState{TokenCount: 2, KeptDigest: kept[:]}},
		{TokenDigest: kept[:], State: &statev1.MergeState{TokenCount: 2, Finished: true, SpendUnits: 15 + 2, OverlapUnits: 1}},
	} {
		applyCommand(&statev1.ShardCommand{Operation: &statev1.ShardCommand_UpdateMerge{UpdateMerge: update}})
	}
	shard.Flush()
	index := &statev1.BackupIndex{Id: "backup"}
	testutil.RequireNoError(t, source.NewWriter(index, nil).WriteGroup(t.Context(), uint32(sharding.MakeShardID(0)), space.CopyPairs))
	return backup.Snapshot{Source: source, Index: index}
}

func TestReplayedValueConvertsAMergeOfSecondVersion(t *testing.T) {
	policy, kept, duplicate := &pomonav1.Policy{Name: "standard", Order: 8, CapacityUnits: 100}, patient.Digest{1}, patient.Digest{2}
	backup := writeSecondVersionMerge(t, policy, kept, duplicate)
	interrupted := budget.Declaration{Digest: kept, Hospital: "north", Units: 19, Order: 8, IsSeparate: true}
	interruptedShared := budget.Declaration{Digest: kept, Hospital: "south", Units: 19, Order: 8, IsSeparate: true, IsShared: true}
	for name, testCase := range map[string]struct {
		declarations       []budget.Declaration
		expectedPriorUnits uint64
	}{
		"earlier receipt":     {[]budget.Declaration{{Digest: kept, Hospital: "north", Units: 15, Order: 8}}, 30},
		"restated":            {[]budget.Declaration{{Digest: kept, Hospital: "north", Units: 30, Order: 8, DuplicateCount: 1}}, 30},
		"raised, no response": {[]budget.Declaration{{Digest: duplicate, Hospital: "north", Units: 35, Order: 8}}, 35},
		"raised by version 2, then restated": {[]budget.Declaration{
			{Digest: duplicate, Hospital: "north", Units: 19, Order: 8, IsSeparate: true},
			{Digest: kept, Hospital: "north", Units: 30, Order: 8, DuplicateCount: 1},
		}, 15 + 19},
		"shared, equal to a value of version 2": {[]budget.Declaration{
			{Digest: duplicate, Hospital: "north", Units: 19, Order: 8, IsSeparate: true},
			{Digest: duplicate, Hospital: "south", Units: 19, Order: 8, DuplicateCount: 1, IsShared: true},
		}, 15 + 19},
		// The lost ledger had 15 + 19 if version 2 applied the interrupted call, and otherwise 30 + 19.
		"shared, equal to an interrupted value": {[]budget.Declaration{
			interrupted, {Digest: duplicate, Hospital: "south", Units: 19, Order: 8, DuplicateCount: 1, IsShared: true},
		}, 15 + 19 + 19},
		"shared, equal to a sum with an interrupted value": {[]budget.Declaration{
			interrupted, {Digest: kept, Hospital: "south", Units: 34, Order: 8, DuplicateCount: 1, IsShared: true},
		}, 15 + 19 + 34},
		"shared and interrupted": {[]budget.Declaration{interrupted, interruptedShared}, 15 + 19 + 19},
		"shared": {[]budget.Declaration{
			{Digest: duplicate, Hospital: "north", Units: 19, Order: 8, DuplicateCount: 1},
			{Digest: duplicate, Hospital: "south", Units: 19, Order: 8, DuplicateCount: 1, IsShared: true},
		}, 30 + 19},
	} {
		state := &preparation{backup: backup, access: &accessLog{}, shards: []*shardEvidence{{declarations: testCase.declarations}}}
		state.shards[0].addInterruptedDeclaration(interrupted)
		state.shards[0].addInterruptedDeclaration(interruptedShared)
		restored := testutil.Must(catalog.Open(statestore.MemoryStore{}))
		restored.JoinPersons(&statev1.RecordMerge{KeptDigest: kept[:], DuplicateDigest: duplicate[:]})
		testutil.RequireNoError(t, state.loadPersons(t.Context(), restored))
		shard := testutil.Must(openShard(sharding.MakeShardID(0), backup.Source.OpenKeySpace(t.Context(), backup.Index.Groups[0])))
		for _, declared := range state.shards[0].declarations {
			shard.RestoreDeclaration(declared)
		}
		state.replayMerges(0, shard)
		token := state.shards[0].merged[0]
		testutil.RequireNoError(t, token.readBalance(shard))
		if units, expectedUnits := policy.CapacityUnits-token.backupBalance.RemainingUnits, testCase.expectedPriorUnits+2+1; units != expectedUnits {
			t.Errorf("%s: the person has spent %d units, expected %d", name, units, expectedUnits)
		}
	}
}

func TestValueAfterAMergeMigratesUnderTheTokenThatItNames(t *testing.T) {
	policy, kept, duplicate := &pomonav1.Policy{Name: "standard", Order: 8, CapacityUnits: 100}, patient.Digest{1}, patient.Digest{2}
	backup := writeSecondVersionMerge(t, policy, kept, duplicate)
	declarations := []budget.Declaration{
		{Digest: kept, Hospital: "south", Units: 6, Order: 8, DuplicateCount: 1},
		{Digest: duplicate, Hospital: "south", Units: 4, Order: 8, DuplicateCount: 1},
		// The token has this value already, as it would after the replay of one that was stated between two merges.
		{Digest: kept, Hospital: "north", Units: 15, Order: 8, DuplicateCount: 1},
	}
	state := &preparation{backup: backup, access: &accessLog{}, shards: []*shardEvidence{{declarations: slices.Clone(declarations)}}}
	restored := testutil.Must(catalog.Open(statestore.MemoryStore{}))
	restored.JoinPersons(&statev1.RecordMerge{KeptDigest: kept[:], DuplicateDigest: duplicate[:]})
	testutil.RequireNoError(t, state.loadPersons(t.Context(), restored))
	space := backup.Source.OpenKeySpace(t.Context(), backup.Index.Groups[0])
	shard := testutil.Must(openShard(sharding.MakeShardID(0), space))
	state.replayMerges(0, shard)
	versioned.WriteVersion(space, clusterversion.Fourth)
	shard.Apply(statestore.Marshal(&statev1.ShardCommand{
		Operation: &statev1.ShardCommand_MigratePriorSpend{MigratePriorSpend: &statev1.MigratePriorSpend{}},
	}))
	for position, token := range state.shards[0].merged {
		testutil.RequireNoError(t, token.readBalance(shard))
		entries, expectedUnits := token.backupBalance.SpendEntries.Entries, declarations[position].Units
		if !slices.ContainsFunc(entries, func(entry *statev1.SpendEntry) bool {
			return entry.Origin == statev1.SpendOrigin_SPEND_ORIGIN_UNSPECIFIED && entry.Hospital == "south" && entry.Values[0].Units == expectedUnits
		}) {
			t.Errorf("token %d has the entries %v, expected one of %d units with the ID of south's import", position, entries, expectedUnits)
		}
		if token.kept == token && !entries[0].MayRepeat {
			t.Errorf("north's entry is %v, expected may_repeat", entries[0])
		}
	}
}

func TestAnsweredValueIsNotInterrupted(t *testing.T) {
	repeated, other := budget.Declaration{Units: 1, IsSeparate: true}, budget.Declaration{Units: 2, IsSeparate: true}
	shard := &shardEvidence{declarations: []budget.Declaration{repeated, repeated, other}, unansweredPositions: []int{0, 2}}
	shard.addInterruptedDeclaration(repeated)
	shard.addInterruptedDeclaration(other)
	(&preparation{shards: []*shardEvidence{shard}}).resolveSeparateValues()
	if shard.interruptedDeclarations[repeated] || !shard.interruptedDeclarations[other] {
		t.Errorf("interruptedDeclarations is %v, expected only the value without a response", shard.interruptedDeclarations)
	}
}

func TestRestoreReopensAMergeThatTheGapCorrected(t *testing.T) {
	policy, kept, duplicate := &pomonav1.Policy{Name: "standard", Order: 8, CapacityUnits: 100}, patient.Digest{1}, patient.Digest{2}
	backup := writeSecondVersionMerge(t, policy, kept, duplicate)
	for isOverlapUnbounded, expectedUnfinishedCount := range map[bool]int{false: 0, true: 1} {
		state := &preparation{backup: backup, access: &accessLog{}, shards: []*shardEvidence{{}}, mergeReceipts: []receipt.Receipt{{
			Time: (&preparation{backup: backup}).getBackupTime().Add(-time.Minute), IsMerge: true, Digests: slices.Concat(kept[:], duplicate[:]),
			Details: receipt.Details{IsOverlapUnbounded: isOverlapUnbounded},
		}}}
		restored := testutil.Must(catalog.Open(statestore.MemoryStore{}))
		restored.JoinPersons(&statev1.RecordMerge{KeptDigest: kept[:], DuplicateDigest: duplicate[:]})
		testutil.RequireNoError(t, state.loadPersons(t.Context(), restored))
		shard := testutil.Must(openShard(sharding.MakeShardID(0), backup.Source.OpenKeySpace(t.Context(), backup.Index.Groups[0])))
		if count := state.replayMerges(0, shard); count != expectedUnfinishedCount || shard.ReadMergeState(kept).Finished == isOverlapUnbounded {
			t.Errorf("%d merges are unfinished with state %v, expected %d", count, shard.ReadMergeState(kept), expectedUnfinishedCount)
		}
	}
}

func TestGapChargesADuplicateWhoseKeptTokensBackupPrecedesTheMerge(t *testing.T) {
	policy, keptDigest, digest := &pomonav1.Policy{Name: "standard", Order: 8, CapacityUnits: 100}, patient.Digest{1}, patient.Digest{2}
	backup := writeSecondVersionMerge(t, policy, keptDigest, digest)
	for keptState, expectedUnits := range map[*statev1.MergeState]uint64{nil: 2 + 10, {TokenCount: 2}: 2} {
		shard := testutil.Must(openShard(sharding.MakeShardID(0), backup.Source.OpenKeySpace(t.Context(), backup.Index.Groups[0])))
		duplicate := &mergedToken{suspension: &statev1.UpdateMerge{TokenDigest: digest[:]}, backupState: shard.ReadMergeState(digest)}
		duplicate.kept = &mergedToken{backupState: keptState, duplicates: []*mergedToken{duplicate}}
		state := &preparation{shards: []*shardEvidence{{backup: shard.GetDirectory(), merged: duplicate.kept.duplicates}}}
		state.charges.policies, state.access = []*pomonav1.Policy{policy}, testutil.Must(readAccessLogs(nil, time.Unix(0, 0)))
		testutil.RequireNoError(t, shard.CoverGap(budget.Gap{
			FirstPolicy: policy, EndSlot: 2, Record: &statev1.GapRecord{}, UnitsByPolicy: []uint64{10}, ChargedDuplicates: state.planGap(0).ChargedDuplicates,
		}))
		testutil.RequireNoError(t, duplicate.readBalance(shard))
		if units := policy.CapacityUnits - duplicate.backupBalance.ChargedPriorSpendUnits; units != expectedUnits {
			t.Errorf("with the kept token's state %v, the duplicate is charged %d units, expected %d", keptState, units, expectedUnits)
		}
	}
}

func TestOnlyAMergeThatTheGapMayHaveCorrectedIsReopened(t *testing.T) {
	for _, testCase := range []struct {
		searchedTokenCount            uint32
		timeAfterBackup               time.Duration
		isUnbounded, expectsReopening bool
	}{
		{2, -time.Minute, true, false}, {2, time.Minute, false, false}, {2, time.Minute, true, true},
		{0, -time.Minute, false, false}, {0, -time.Minute, true, true}, {0, time.Minute, false, true},
	} {
		keptDigest, duplicateDigest := patient.Digest{1}, patient.Digest{2}
		kept := &mergedToken{
			suspension:    &statev1.UpdateMerge{State: &statev1.MergeState{TokenCount: 2}},
			backupBalance: &statev1.Balance{OverlapSearch: &statev1.OverlapSearch{TokenCount: testCase.searchedTokenCount}},
		}
		kept.kept = kept
		state := &preparation{backup: backup.Snapshot{Index: &statev1.BackupIndex{}}}
		state.mergeReceipts = []receipt.Receipt{{
			Time: state.getBackupTime().Add(testCase.timeAfterBackup), IsMerge: true, Digests: slices.Concat(keptDigest[:], duplicateDigest[:]),
			Details: receipt.Details{IsOverlapUnbounded: testCase.isUnbounded},
		}}
		state.markRecentMerges(map[patient.Digest]*mergedToken{keptDigest: kept, duplicateDigest: {kept: kept}})
		if kept.mayBeCorrected != testCase.expectsReopening || !kept.hasRecentMerge {
			t.Errorf("%+v: mayBeCorrected is %v and hasRecentMerge is %v", testCase, kept.mayBeCorrected, kept.hasRecentMerge)
		}
	}
}

func TestGapChargesARecentDuplicateOfAPersonWithALaterMerge(t *testing.T) {
	digest, backupState := patient.Digest{2}, &statev1.MergeState{TokenCount: 2}
	for _, hasRecentMerge := range []bool{false, true} {
		duplicate := &mergedToken{
			suspension:  &statev1.UpdateMerge{TokenDigest: digest[:], State: &statev1.MergeState{TokenCount: 3}},
			backupState: backupState, hasRecentMerge: hasRecentMerge,
		}
		duplicate.kept = &mergedToken{backupState: backupState, duplicates: []*mergedToken{duplicate, {}}}
		if isCharged := (&shardEvidence{merged: []*mergedToken{duplicate}}).findChargedDuplicates()[digest]; isCharged != hasRecentMerge {
			t.Errorf("with hasRecentMerge %v, isCharged is %v", hasRecentMerge, isCharged)
		}
	}
}

// isLoggedDuplicateCharged has a backup with a merge that only the access log shows to be recent, and a third token's later merge.
func isLoggedDuplicateCharged(t *testing.T, hasLaterReceipt bool, laterRecords ...loggedMerge) bool {
	kept, duplicate, third := patient.Digest{1}, patient.Digest{2}, patient.Digest{3}
	backup := writeSecondVersionMerge(t, &pomonav1.Policy{Name: "standard", Order: 8, CapacityUnits: 100}, kept, duplicate)
	shard := testutil.Must(openShard(sharding.MakeShardID(0), backup.Source.OpenKeySpace(t.Context(), backup.Index.Groups[0])))
	state := &preparation{
		backup: backup, shards: []*shardEvidence{{backup: shard.GetDirectory()}},
		access: &accessLog{merges: append([]loggedMerge{{indexes: []patient.Index{0, 1}}}, laterRecords...)},
	}
	if hasLaterReceipt {
		state.mergeReceipts = []receipt.Receipt{{Time: time.Now(), IsMerge: true, Digests: slices.Concat(kept[:], third[:])}}
	}
	restored := testutil.Must(catalog.Open(statestore.MemoryStore{}))
	for _, digest := range []patient.Digest{duplicate, third} {
		restored.JoinPersons(&statev1.RecordMerge{KeptDigest: kept[:], DuplicateDigest: digest[:]})
	}
	testutil.RequireNoError(t, state.loadPersons(t.Context(), restored))
	return state.shards[0].findChargedDuplicates()[duplicate]
}

func TestGapChargesADuplicateWhoseMergesOnlyTheAccessLogHas(t *testing.T) {
	if !isLoggedDuplicateCharged(t, false) {
		t.Error("the duplicate is not charged")
	}
}

func TestGapChargesADuplicateIfOnlyALaterMergeHasAReceipt(t *testing.T) {
	laterRecord := loggedMerge{time: time.Time{}.Add(time.Millisecond), indexes: []patient.Index{0, 2}}
	if !isLoggedDuplicateCharged(t, true) || !isLoggedDuplicateCharged(t, true, laterRecord) {
		t.Error("the duplicate is not charged, so the repeated merge finds too little overlap")
	}
}

func TestGapDoesNotChargeADuplicateThatALaterMergeLogsAgain(t *testing.T) {
	if isLoggedDuplicateCharged(t, true, loggedMerge{indexes: []patient.Index{0, 2}}) {
		t.Error("the duplicate is charged, although its record has the time of a merge with a receipt")
	}
}

func TestRetryOfAMergeWithAReceiptMarksNoEarlierDuplicate(t *testing.T) {
	formerKeptDigest, duplicateDigest, keptDigest := patient.Digest{1}, patient.Digest{2}, patient.Digest{3}
	backup := writeSecondVersionMerge(t, &pomonav1.Policy{Name: "standard", Order: 8, CapacityUnits: 100}, formerKeptDigest, duplicateDigest)
	shard := testutil.Must(openShard(sharding.MakeShardID(0), backup.Source.OpenKeySpace(t.Context(), backup.Index.Groups[0])))
	state := &preparation{
		backup: backup, shards: []*shardEvidence{{backup: shard.GetDirectory(), digestsBySlot: map[uint32]patient.Digest{2: keptDigest}}},
		access:        &accessLog{merges: []loggedMerge{{time.Unix(1, 0), []patient.Index{0, 2}}, {time.Unix(2, 0), []patient.Index{1, 2}}}},
		mergeReceipts: []receipt.Receipt{{Time: time.Now(), IsMerge: true, Digests: slices.Concat(keptDigest[:], formerKeptDigest[:])}},
	}
	restored := testutil.Must(catalog.Open(statestore.MemoryStore{}))
	restored.JoinPersons(&statev1.RecordMerge{KeptDigest: formerKeptDigest[:], DuplicateDigest: duplicateDigest[:]})
	restored.JoinPersons(&statev1.RecordMerge{KeptDigest: keptDigest[:], DuplicateDigest: formerKeptDigest[:]})
	testutil.RequireNoError(t, state.loadPersons(t.Context(), restored))
	if state.shards[0].findChargedDuplicates()[duplicateDigest] {
		t.Error("the earlier duplicate is charged")
	}
}
