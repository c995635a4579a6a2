/*
 * A model of the archive's waits and of a restore's fence, for the Spin model checker.
 *
 * The ledger has one shard with one patient, and one decision group. Each group's leader
 * copies its log to the archive's locations. A restore may begin at any moment, and the old
 * ledger KEEPS RUNNING through it and afterwards. That covers a ledger whose disks were
 * destroyed, which is an old ledger that takes no more steps.
 *
 * SCENARIO_CHANGE, at the end of this file, models changes of the locations. Every other
 * scenario has an enrollment and a small direct transaction, and one of these:
 *
 *   SCENARIO_ROUND         a round;
 *   SCENARIO_TRANSACTIONS  a second small direct transaction;
 *   SCENARIO_LOCATIONS     a withdrawal, and a second location.
 *
 * A log is modelled by the index at which each possible entry was committed, or 0. A
 * location that is slow or unreachable is one whose steps are not taken.
 *
 * The invariants compare all that the old ledger ever makes visible with what the restore
 * has read. Each DEFECT_* macro removes one rule, and spec/check requires each to fail.
 */

#ifndef SCENARIO_CHANGE

#define CAPACITY 4
/* max_unarchived_share of the capacity. */
#define SHARE 1

#define TRANSACTION_COUNT 3
#define ROUND 0
#define COST(transaction) (transaction == ROUND -> 2 : 1)

#define SHARD 0
#define DECISION_GROUP 1
#define LOCATION_COUNT 2
#define COPY(group, location) ((group) * LOCATION_COUNT + (location))

/* The committed logs. */
byte log_length[2];
byte enroll_index, withdraw_index, reserve_index[TRANSACTION_COUNT], settle_index[TRANSACTION_COUNT];
byte open_index, admit_index[TRANSACTION_COUNT], decide_index[TRANSACTION_COUNT];
bool is_committed[TRANSACTION_COUNT];
byte remaining = CAPACITY;

/* The locations. A leader writes from its archived index on, so together they have no hole. */
byte stored_index[2 * LOCATION_COUNT];
bool is_fenced[LOCATION_COUNT];

/* What each leader knows to be archived. */
byte archived_index[2];
/* The shard's leader counts the costs of the entries after this index. It is 0 unless a defect raises it. */
byte inherited_index;
bool has_checked_fence[2 * LOCATION_COUNT];

/* The answers that the old ledger has given. */
bool has_answered_enrollment, has_answered_withdrawal, has_answered_reserve[TRANSACTION_COUNT];

/* The end of each group's log, as the restore has read it. */
byte restored_index[2];
bool is_restored;

#define APPEND(group, index) log_length[group]++; index = log_length[group]
#define IS_WITHIN(index, end) (index != 0 && index <= end)
#define IS_ARCHIVED(group, index) IS_WITHIN(index, archived_index[group])
#define IS_RESTORED(group, index) IS_WITHIN(index, restored_index[group])
#define SUM(term) (term(0) + term(1) + term(2))

/* A settled or released cost counts until its Reserve is archived. */
#ifdef DEFECT_SETTLED_COST_NOT_COUNTED
#define IS_COUNTED(other) (settle_index[other] == 0)
#else
#define IS_COUNTED(other) (reserve_index[other] > inherited_index)
#endif
#define UNARCHIVED_HOLD(other) (reserve_index[other] > archived_index[SHARD] && IS_COUNTED(other) -> COST(other) : 0)
#define UNARCHIVED_ADMISSION(other) (other != ROUND && admit_index[other] > archived_index[DECISION_GROUP] -> COST(other) : 0)

#ifdef DEFECT_ADMIT_BEFORE_ENROLLMENT_IS_ARCHIVED
#define IS_ENROLLMENT_SAFE true
#else
#define IS_ENROLLMENT_SAFE IS_ARCHIVED(SHARD, enroll_index)
#endif

#ifdef DEFECT_ROUND_HOLD_NOT_AWAITED
#define MAY_SKIP_WAIT(transaction) (transaction == ROUND || SUM(UNARCHIVED_HOLD) <= SHARE)
#else
#define MAY_SKIP_WAIT(transaction) (transaction != ROUND && SUM(UNARCHIVED_HOLD) <= SHARE)
#endif
#define MAY_ANSWER_RESERVE(transaction) \
  (IS_ARCHIVED(SHARD, reserve_index[transaction]) || IS_ENROLLMENT_SAFE && MAY_SKIP_WAIT(transaction))

#ifdef DEFECT_OPEN_NOT_AWAITED
#define MAY_COMMIT_ROUND true
#else
#define MAY_COMMIT_ROUND IS_ARCHIVED(DECISION_GROUP, open_index)
#endif

#ifdef DEFECT_ADMISSIONS_NOT_BOUNDED
#define MAY_COMMIT_DIRECT(transaction) true
#else
#define MAY_COMMIT_DIRECT(transaction) \
  (IS_ARCHIVED(DECISION_GROUP, admit_index[transaction]) || SUM(UNARCHIVED_ADMISSION) <= SHARE)
#endif

#ifdef DEFECT_WITHDRAWAL_NOT_AWAITED
#define MAY_ANSWER_WITHDRAWAL (withdraw_index != 0)
#else
#define MAY_ANSWER_WITHDRAWAL IS_ARCHIVED(SHARD, withdraw_index)
#endif

/* The steps of one transaction. An abort needs no archive, so a hold can always end. */
#define TRANSACTION_STEPS(transaction) \
  :: d_step { \
       reserve_index[transaction] == 0 && decide_index[transaction] == 0 && (transaction != ROUND || open_index != 0) && \
       enroll_index != 0 && withdraw_index == 0 && remaining >= COST(transaction) -> \
       APPEND(SHARD, reserve_index[transaction]); remaining = remaining - COST(transaction) } \
  :: d_step { \
       reserve_index[transaction] != 0 && admit_index[transaction] == 0 && decide_index[transaction] == 0 && \
       !has_answered_reserve[transaction] && MAY_ANSWER_RESERVE(transaction) -> has_answered_reserve[transaction] = true } \
  :: d_step { \
       has_answered_reserve[transaction] && decide_index[transaction] == 0 -> \
       APPEND(DECISION_GROUP, admit_index[transaction]); has_answered_reserve[transaction] = false } \
  :: d_step { \
       admit_index[transaction] != 0 && decide_index[transaction] == 0 && \
       (transaction == ROUND -> MAY_COMMIT_ROUND : MAY_COMMIT_DIRECT(transaction)) -> \
       APPEND(DECISION_GROUP, decide_index[transaction]); is_committed[transaction] = true } \
  :: d_step { \
       reserve_index[transaction] != 0 && decide_index[transaction] == 0 -> \
       APPEND(DECISION_GROUP, decide_index[transaction]); has_answered_reserve[transaction] = false } \
  :: d_step { \
       decide_index[transaction] != 0 && settle_index[transaction] == 0 -> \
       APPEND(SHARD, settle_index[transaction]); \
       remaining = remaining + (is_committed[transaction] -> 0 : COST(transaction)) }

/*
 * A leader puts a segment, and then looks for a fence. The restore does the reverse, so at
 * least one of them sees the other's write. One location suffices: that is the degraded mode.
 */
#ifdef DEFECT_FENCE_CHECKED_BEFORE_WRITE
#define WRITER_STEPS(group, location) \
  :: d_step { !is_fenced[location] && !has_checked_fence[COPY(group, location)] -> has_checked_fence[COPY(group, location)] = true } \
  :: d_step { \
       has_checked_fence[COPY(group, location)] -> has_checked_fence[COPY(group, location)] = false; \
       stored_index[COPY(group, location)] = log_length[group]; archived_index[group] = log_length[group] }
#else
#define WRITER_STEPS(group, location) \
  :: d_step { archived_index[group] < log_length[group] -> stored_index[COPY(group, location)] = log_length[group] } \
  :: d_step { \
       !is_fenced[location] && archived_index[group] < stored_index[COPY(group, location)] -> \
       archived_index[group] = stored_index[COPY(group, location)] }
#endif

active proctype old_ledger() {
end:
  do
  :: d_step { enroll_index == 0 -> APPEND(SHARD, enroll_index) }
  :: d_step { IS_ARCHIVED(SHARD, enroll_index) && !has_answered_enrollment -> has_answered_enrollment = true }
#ifdef SCENARIO_LOCATIONS
  :: d_step { enroll_index != 0 && withdraw_index == 0 -> APPEND(SHARD, withdraw_index) }
  :: d_step { MAY_ANSWER_WITHDRAWAL && !has_answered_withdrawal -> has_answered_withdrawal = true }
#endif
#ifdef DEFECT_NEW_LEADER_FORGETS_COSTS
  :: d_step { inherited_index < log_length[SHARD] -> inherited_index = log_length[SHARD] }
#endif
#ifdef SCENARIO_ROUND
  :: d_step { open_index == 0 -> APPEND(DECISION_GROUP, open_index) }
  TRANSACTION_STEPS(0)
#endif
  TRANSACTION_STEPS(1)
#ifdef SCENARIO_TRANSACTIONS
  TRANSACTION_STEPS(2)
#endif
  WRITER_STEPS(SHARD, 0)
  WRITER_STEPS(DECISION_GROUP, 0)
#ifdef SCENARIO_LOCATIONS
  WRITER_STEPS(SHARD, 1)
  WRITER_STEPS(DECISION_GROUP, 1)
#endif
  od
}

inline read_copy(group, location) {
  d_step {
    restored_index[group] =
      (stored_index[COPY(group, location)] > restored_index[group] -> stored_index[COPY(group, location)] : restored_index[group])
  }
}

/* The second location is found only in the replayed catalog, so it is fenced after the first has been read. */
active proctype restore() {
  is_fenced[0] = true;
  read_copy(SHARD, 0);
  read_copy(DECISION_GROUP, 0);
#ifndef DEFECT_SECOND_LOCATION_NOT_FENCED
  is_fenced[1] = true;
#endif
#ifndef DEFECT_SECOND_LOCATION_NOT_READ
  read_copy(SHARD, 1);
  read_copy(DECISION_GROUP, 1);
#endif
  is_restored = true
}

/* A restored hold is charged in full unless either group's restored log has its outcome. */
#define HAS_RESTORED_OUTCOME(other) (IS_RESTORED(SHARD, settle_index[other]) || IS_RESTORED(DECISION_GROUP, decide_index[other]))
#ifdef DEFECT_UNKNOWN_OUTCOME_RELEASED
#define IS_CHARGED(other) (HAS_RESTORED_OUTCOME(other) && is_committed[other])
#else
#define IS_CHARGED(other) (!HAS_RESTORED_OUTCOME(other) || is_committed[other])
#endif
#define REPLAYED_CHARGE(other) (IS_RESTORED(SHARD, reserve_index[other]) && IS_CHARGED(other) -> COST(other) : 0)

/* A patient whose enrollment is lost is enrolled again with a whole allowance. */
#ifdef DEFECT_SHARE_NOT_CHARGED
#define RESTORED_SPEND SUM(REPLAYED_CHARGE)
#else
#define RESTORED_SPEND (IS_RESTORED(SHARD, enroll_index) -> SUM(REPLAYED_CHARGE) + SHARE : 0)
#endif

#define TRUE_CHARGE(other) (is_committed[other] -> COST(other) : 0)
#define OPEN_HOLD(other) (!is_committed[other] && IS_RESTORED(SHARD, reserve_index[other]) && !HAS_RESTORED_OUTCOME(other) -> COST(other) : 0)
#define CHARGE_WITHOUT_ACCESS_RECORD(other) \
  (other != ROUND && is_committed[other] && !IS_RESTORED(DECISION_GROUP, admit_index[other]) -> COST(other) : 0)

active proctype check_invariants() {
  d_step {
    is_restored ->
    /* Both ledgers together stay within the allowance, because the restored one spends only what the restore left. */
    assert(RESTORED_SPEND >= SUM(TRUE_CHARGE));
    assert(RESTORED_SPEND <= SUM(TRUE_CHARGE) + SUM(OPEN_HOLD) + SHARE);
    assert(!has_answered_enrollment || IS_RESTORED(SHARD, enroll_index));
    assert(!has_answered_withdrawal || IS_RESTORED(SHARD, withdraw_index));
    /* The restore skips every opened round, so a version number never names two models. */
    assert(!is_committed[ROUND] || IS_RESTORED(DECISION_GROUP, open_index));
    /* A later merge finds a person's shared transactions in the access records, and adds a bound for the others. */
    assert(SUM(CHARGE_WITHOUT_ACCESS_RECORD) <= SHARE)
  }
}

#else

/*
 * The ledger starts with locations 0 and 1. One request replaces 0 with 2, and may declare 0
 * lost although it works. Another removes 1. Either may be cancelled, and the leader may
 * crash, after any step. A node acknowledges one withdrawal from any location that the catalog
 * has ever listed, because its settings may be old. A set of locations is a bit mask.
 */

#define LOCATION_COUNT 3
#define BIT(location) (1 << (location))
#define HAS(set, location) (((set) & BIT(location)) != 0)
#define IS_FIRST(set, location) (((set) & (2 * BIT(location) - 1)) == BIT(location))
#define IS_SUBSET(subset, set) (((subset) & ~(set)) == 0)

/* The catalog. removing is a subset of listed. A change is pending while removed is not empty. */
byte version = 1, listed = 3, removing, added, removed;
bool is_lost;
byte requested, ever_listed = 3, dropped_as_lost;

/* The locations, each with its newest record. */
byte marked = 3, fenced, has_withdrawal;
byte record_version[LOCATION_COUNT] = { 1, 1, 0 };
byte record_list[LOCATION_COUNT] = { 3, 3, 0 };

/* The leader's progress, which a crash or a commit resets. */
byte recorded, checked, closed, copied;

/* The location in which the node has put the withdrawal. */
byte written;
bool is_acknowledged;

bool is_restored, has_restored_withdrawal;

#define IS_PENDING (removed != 0)
#define REMAINING (listed & ~removing)
/* The locations that receive the record of the pending change. */
#define TARGETS ((listed | added) & ~(is_lost -> removed : 0))
#define RESET_LEADER recorded = 0; checked = 0; closed = 0; copied = 0
#define COMMIT version++; RESET_LEADER
#define END_CHANGE added = 0; removed = 0; is_lost = false; COMMIT

#ifdef DEFECT_CHANGE_RECORD_OMITS_LISTED
#define PENDING_LIST TARGETS
#else
#define PENDING_LIST (listed | added)
#endif

#ifdef DEFECT_CHANGE_IGNORES_FENCE
#define IS_UNFENCED(location) true
#else
#define IS_UNFENCED(location) (!HAS(fenced, location))
#endif

#ifdef DEFECT_CHANGE_DELETES_MARKER_BEFORE_COMMIT
#define MAY_DELETE_MARKER(location) HAS(removing | removed, location)
#else
#define MAY_DELETE_MARKER(location) HAS(removing, location)
#endif

#ifdef DEFECT_CHANGE_COPIES_BEFORE_DELETION
#define MAY_COPY(location) HAS(removing, location)
#else
#define MAY_COPY(location) HAS(closed, location)
#endif

#define LEADER_STEPS(location) \
  :: d_step { HAS(added & ~marked, location) -> marked = marked | BIT(location) } \
  :: d_step { \
       IS_PENDING && IS_SUBSET(added, marked) && HAS(TARGETS & ~recorded, location) -> \
       record_version[location] = version; record_list[location] = PENDING_LIST; recorded = recorded | BIT(location) } \
  :: d_step { \
       IS_PENDING && recorded == TARGETS && IS_FIRST(TARGETS & ~checked, location) && IS_UNFENCED(location) -> checked = checked | BIT(location) } \
  :: d_step { \
       !IS_PENDING && HAS(REMAINING, location) && record_version[location] < version -> \
       record_version[location] = version; record_list[location] = listed } \
  :: d_step { MAY_DELETE_MARKER(location) && !HAS(closed, location) -> marked = marked & ~BIT(location); closed = closed | BIT(location) } \
  :: d_step { \
       MAY_COPY(location) && !HAS(copied, location) -> \
       has_withdrawal = has_withdrawal | (HAS(has_withdrawal, location) -> REMAINING : 0); copied = copied | BIT(location) } \
  :: d_step { HAS(removing & closed & copied, location) -> listed = listed & ~BIT(location); removing = removing & ~BIT(location); COMMIT }

/* The operator has stated that no node writes a lost location. */
#define WRITER_STEPS(location) \
  :: d_step { \
       written == 0 && HAS(ever_listed & ~dropped_as_lost, location) -> \
       written = BIT(location); has_withdrawal = has_withdrawal | written } \
  :: d_step { HAS(written & marked & ~fenced, location) -> is_acknowledged = true }

active proctype old_ledger() {
end:
  do
  :: d_step { !IS_PENDING && !HAS(requested, 0) -> requested = requested | 1; added = 4; removed = 1; COMMIT }
  :: d_step { !IS_PENDING && !HAS(requested, 0) -> requested = requested | 1; added = 4; removed = 1; is_lost = true; COMMIT }
  :: d_step { !IS_PENDING && !HAS(requested, 1) && REMAINING != 2 -> requested = requested | 2; removed = 2; COMMIT }
  :: d_step {
       IS_PENDING && checked == TARGETS ->
       listed = TARGETS; ever_listed = ever_listed | added;
       dropped_as_lost = dropped_as_lost | (is_lost -> removed : 0); removing = removing | (is_lost -> 0 : removed); END_CHANGE }
  :: d_step { IS_PENDING -> END_CHANGE }
  :: d_step { (recorded | closed | copied) != 0 -> RESET_LEADER }
  LEADER_STEPS(0)
  LEADER_STEPS(1)
  LEADER_STEPS(2)
  WRITER_STEPS(0)
  WRITER_STEPS(1)
  WRITER_STEPS(2)
  od
}

/* The restore reads each known location's record again after every fence, until the newest one lists only fenced locations. */
#define DISCOVERY_STEPS(location) \
  :: d_step { \
       IS_FIRST(unread, location) -> unread = unread & ~BIT(location); \
       if \
       :: record_version[location] > newest_version -> \
          newest_version = record_version[location]; newest_list = record_list[location]; \
          unread = unread | (newest_list & ~known); known = known | newest_list \
       :: else \
       fi } \
  :: d_step { unread == 0 && IS_FIRST(newest_list & ~fenced, location) -> fenced = fenced | BIT(location); unread = known }

#define READ_WITHDRAWAL(location) has_restored_withdrawal = has_restored_withdrawal || HAS(newest_list & has_withdrawal, location)

active proctype restore() {
  byte known, unread, newest_version, newest_list;
  /* Location 1 is never declared lost, and may have been removed long ago. */
  d_step { known = BIT(1); unread = known };
  do
  DISCOVERY_STEPS(0)
  DISCOVERY_STEPS(1)
  DISCOVERY_STEPS(2)
  :: unread == 0 && IS_SUBSET(newest_list, fenced) -> break
  od;
  atomic { known = 0; newest_version = 0; READ_WITHDRAWAL(2) };
  READ_WITHDRAWAL(1);
  d_step { READ_WITHDRAWAL(0); newest_list = 0; is_restored = true }
}

active proctype check_invariants() {
  d_step {
    /* No failed or concurrent change leaves the ledger without a location in which a write counts. */
    assert(REMAINING != 0 && IS_SUBSET(REMAINING, marked));
    /* Nothing is promised of what a lost location had, or of a restore that takes one for current. */
    assert(!is_restored || !is_acknowledged || ((has_withdrawal | fenced) & dropped_as_lost) != 0 || has_restored_withdrawal)
  }
}

#endif
