/*
 * A model of the reserve, decide and settle protocol, for the Spin model checker.
 *
 * One decision group and SHARD_COUNT shards, with one patient each, run
 * TRANSACTION_COUNT transactions that compete for the allowance. Each Raft group
 * is one process whose log entries are atomic steps; internal/verify/simulation tests
 * that abstraction.
 *
 * The network is the set of all messages ever sent. A message may be delivered
 * at any later time, any number of times, or never. So a step is enabled as
 * soon as its message could have been sent, and stays enabled. That covers loss,
 * duplication, reordering, and coordinators that crash or run concurrently.
 *
 * A transaction is opened before it reserves, or afterwards, under a sequence
 * number that the group has GRANTED to one coordinator, its owner. That opening
 * records the shards' answers in the same entry. With SHARED_KEY, sequence
 * numbers 0 and 1 are two tries of one idempotency key.
 *
 * Stored logs of version 2 also have an opening in parallel, which PRESUMES that
 * every shard admits its patient. If all do, the owner answers the caller at
 * once, and tells the group later.
 *
 * Each DEFECT_* macro removes one rule. spec/check requires each to fail.
 */

#ifndef TRANSACTION_COUNT
#define TRANSACTION_COUNT 3
#endif
#define SHARD_COUNT 2
#define CAPACITY 3
#define RESERVED_COST 2

#define PAIR_COUNT (TRANSACTION_COUNT * SHARD_COUNT)
#define PAIR(sequence, shard) ((sequence) * SHARD_COUNT + (shard))

mtype = { UNOPENED, GRANTED, PRESUMED, OPEN, RESERVED, COMMITTED, ABORTED, NO_HOLD, DENIED, HELD, NO_OWNER, WAITING, ANSWERED };

/* The decision group. A transaction is named by its sequence number. */
mtype state[TRANSACTION_COUNT] = UNOPENED;
byte next_sequence;
byte floor_sequence;
bool is_admitted[PAIR_COUNT];
byte charge[PAIR_COUNT];
byte queue[TRANSACTION_COUNT];
byte queue_length;

/* The shards. */
byte remaining[SHARD_COUNT] = CAPACITY;
mtype hold[PAIR_COUNT] = NO_HOLD;
bool is_remembered[PAIR_COUNT];
byte cursor[SHARD_COUNT];
byte shard_floor[SHARD_COUNT];

/* The shard has answered a Reserve of the open transaction by admitting its patient. */
bool has_answered[PAIR_COUNT];

/* The owner of a presumption. NO_OWNER includes one that has retracted it. */
mtype owner[TRANSACTION_COUNT] = NO_OWNER;

/* The sequence number to which the group has bound the shared key. */
#define UNBOUND 255
byte bound_sequence = UNBOUND;
#ifdef SHARED_KEY
#define SHARES_KEY(sequence) (sequence < 2)
#else
#define SHARES_KEY(sequence) false
#endif
#define MAY_OPEN(sequence) (!SHARES_KEY(sequence) || bound_sequence == UNBOUND)
#define HAS_RIVAL_HOLD(sequence, shard) (SHARES_KEY(sequence) && hold[PAIR(1 - sequence, shard)] != NO_HOLD)

/* The sum of all charges that were ever committed, which the invariants compare against. */
byte committed[SHARD_COUNT];

/* Scratch variables, which are not part of the state. */
hidden byte each_shard, each_sequence, held_units;

#define IS_RESERVING(sequence) (state[sequence] == GRANTED || state[sequence] == PRESUMED || state[sequence] == OPEN)
#define IS_UNDECIDED(sequence) (IS_RESERVING(sequence) || state[sequence] == RESERVED)
#define ON_ALL_SHARDS(flags, sequence) (flags[PAIR(sequence, 0)] && flags[PAIR(sequence, 1)])

inline check_invariants() {
  for (each_shard : 0 .. SHARD_COUNT - 1) {
    held_units = 0;
    for (each_sequence : 0 .. TRANSACTION_COUNT - 1) {
      held_units = held_units + (hold[PAIR(each_sequence, each_shard)] == HELD && IS_UNDECIDED(each_sequence) -> RESERVED_COST : 0)
    }
    /* No patient is overspent, and no read shows more than the true remainder. */
    assert(committed[each_shard] + held_units + remaining[each_shard] <= CAPACITY);
    /* A shard that has every decision has charged each once, and leaked nothing. */
    assert(cursor[each_shard] < queue_length || committed[each_shard] + held_units + remaining[each_shard] == CAPACITY)
  }
}

inline open(sequence, opened_state) {
  state[sequence] = opened_state;
  bound_sequence = (SHARES_KEY(sequence) -> sequence : bound_sequence)
}

inline confirm(sequence) {
  is_admitted[PAIR(sequence, 0)] = true;
  is_admitted[PAIR(sequence, 1)] = true;
  state[sequence] = RESERVED
}

inline decide(sequence, final_state) {
  state[sequence] = final_state;
  owner[sequence] = NO_OWNER;
  queue[queue_length] = sequence;
  queue_length++;
  for (each_shard : 0 .. SHARD_COUNT - 1) {
    is_admitted[PAIR(sequence, each_shard)] = false;
    has_answered[PAIR(sequence, each_shard)] = false
  }
  do
  :: floor_sequence < next_sequence && !IS_UNDECIDED(floor_sequence) -> floor_sequence++
  :: else -> break
  od;
  check_invariants()
}

inline reserve(sequence, shard) {
  if
  :: hold[PAIR(sequence, shard)] != NO_HOLD -> skip /* The first answer stands. */
#ifndef DEFECT_NO_FLOOR
  :: sequence < shard_floor[shard] -> skip
#endif
#ifndef DEFECT_LATE_RESERVE
  :: is_remembered[PAIR(sequence, shard)] -> skip
#endif
#ifndef DEFECT_UNOPENED_TRY_SUPERSEDES
  :: HAS_RIVAL_HOLD(sequence, shard) && bound_sequence != sequence -> skip
#endif
  :: else ->
    /* The group has bound the key to this sequence number, so the other try can never commit. */
    if
    :: HAS_RIVAL_HOLD(sequence, shard) ->
      remaining[shard] = remaining[shard] + (hold[PAIR(1 - sequence, shard)] == HELD -> RESERVED_COST : 0);
      hold[PAIR(1 - sequence, shard)] = NO_HOLD
    :: else -> skip
    fi;
    if
    :: remaining[shard] >= RESERVED_COST ->
      remaining[shard] = remaining[shard] - RESERVED_COST;
      hold[PAIR(sequence, shard)] = HELD;
      has_answered[PAIR(sequence, shard)] = IS_RESERVING(sequence)
    :: else -> hold[PAIR(sequence, shard)] = DENIED
    fi
  fi;
  check_invariants()
}

/* Charges the admitted patients at actual_cost, except those in uncharged_mask. */
inline commit(sequence, actual_cost, uncharged_mask) {
  /* The admitted set is the one that the caller saw. */
  assert(owner[sequence] != ANSWERED || ON_ALL_SHARDS(is_admitted, sequence));
  for (each_shard : 0 .. SHARD_COUNT - 1) {
#ifdef DEFECT_COMMIT_BEYOND_ADMITTED
    is_admitted[PAIR(sequence, each_shard)] = true;
#endif
    charge[PAIR(sequence, each_shard)] = (is_admitted[PAIR(sequence, each_shard)] && !(uncharged_mask >> each_shard & 1) -> actual_cost : 0);
    committed[each_shard] = committed[each_shard] + charge[PAIR(sequence, each_shard)]
  }
  decide(sequence, COMMITTED)
}

/* The steps that need a live coordinator. Nothing forces them to happen. */
active proctype coordinators() {
  byte sequence, shard, actual_cost, uncharged_mask, admitted_mask;
  do
  :: atomic {
      select (sequence : 0 .. TRANSACTION_COUNT - 1);
      select (shard : 0 .. SHARD_COUNT - 1);
      if
      :: sequence == next_sequence && MAY_OPEN(sequence) -> open(sequence, OPEN); next_sequence++
      :: sequence == next_sequence && sequence < 2 -> state[sequence] = GRANTED; next_sequence++
      :: state[sequence] == GRANTED && MAY_OPEN(sequence) -> open(sequence, PRESUMED); owner[sequence] = WAITING
      /* The owner has reserved first. It has no usable answers, or records those of any shards. */
      :: state[sequence] == GRANTED && MAY_OPEN(sequence) -> open(sequence, OPEN)
#ifdef DEFECT_SECOND_TRY_ADMITS
      :: state[sequence] == GRANTED ->
#else
      :: state[sequence] == GRANTED && MAY_OPEN(sequence) ->
#endif
        select (admitted_mask : 0 .. (1 << SHARD_COUNT) - 1);
        is_admitted[PAIR(sequence, 0)] = has_answered[PAIR(sequence, 0)] && (admitted_mask & 1);
        is_admitted[PAIR(sequence, 1)] = has_answered[PAIR(sequence, 1)] && (admitted_mask & 2);
        open(sequence, RESERVED)
#ifdef DEFECT_OPEN_AFTER_GRANT_EXPIRY
      :: state[sequence] == ABORTED && queue_length < TRANSACTION_COUNT && MAY_OPEN(sequence) -> open(sequence, OPEN)
#endif
#ifdef DEFECT_ANSWER_BEFORE_HOLDS
      :: owner[sequence] == WAITING -> owner[sequence] = ANSWERED
#endif
      :: owner[sequence] == WAITING && ON_ALL_SHARDS(has_answered, sequence) -> owner[sequence] = ANSWERED
      :: state[sequence] == PRESUMED && owner[sequence] == ANSWERED -> confirm(sequence)
#ifdef DEFECT_COMMIT_UNCONFIRMED
      :: state[sequence] == PRESUMED -> confirm(sequence)
#endif
      /* Only the owner knows that it has not answered, so only it may retract, and leave a shard out. */
      :: state[sequence] == PRESUMED && owner[sequence] == WAITING -> owner[sequence] = NO_OWNER; state[sequence] = OPEN
#ifdef DEFECT_ANY_COORDINATOR_RETRACTS
      :: state[sequence] == PRESUMED -> state[sequence] = OPEN
#endif
      /* Another coordinator needs the answer of every shard. */
      :: state[sequence] == PRESUMED && hold[PAIR(sequence, 0)] != NO_HOLD && hold[PAIR(sequence, 1)] != NO_HOLD ->
        is_admitted[PAIR(sequence, 0)] = has_answered[PAIR(sequence, 0)];
        is_admitted[PAIR(sequence, 1)] = has_answered[PAIR(sequence, 1)];
        state[sequence] = RESERVED
      :: state[sequence] != UNOPENED -> d_step { reserve(sequence, shard); skip }
      :: state[sequence] == OPEN && has_answered[PAIR(sequence, shard)] -> is_admitted[PAIR(sequence, shard)] = true
      :: state[sequence] == OPEN -> state[sequence] = RESERVED
#ifdef DEFECT_COMMIT_AFTER_EXPIRY
      :: state[sequence] == RESERVED || state[sequence] == ABORTED && queue_length < TRANSACTION_COUNT ->
#else
      :: state[sequence] == RESERVED ->
#endif
        select (actual_cost : 1 .. RESERVED_COST);
        select (uncharged_mask : 0 .. (1 << SHARD_COUNT) - 1); skip;
        d_step { commit(sequence, actual_cost, uncharged_mask); skip }
#ifdef DEFECT_SHARD_EXPIRES_HOLD
      :: hold[PAIR(sequence, shard)] == HELD ->
        hold[PAIR(sequence, shard)] = NO_HOLD;
        is_remembered[PAIR(sequence, shard)] = true;
        remaining[shard] = remaining[shard] + RESERVED_COST
#endif
      :: true -> skip
      fi;
      sequence = 0; shard = 0; actual_cost = 0; uncharged_mask = 0; admitted_mask = 0
    }
  od
}

/* Abort and expiry, also of a granted sequence number, are the same entry, and may come at any time. */
active [TRANSACTION_COUNT] proctype expiry() {
  byte sequence = _pid - 1;
#ifndef DEFECT_NO_EXPIRY
end:
#ifdef DEFECT_NO_GRANT_EXPIRY
  atomic { IS_UNDECIDED(sequence) && state[sequence] != GRANTED -> d_step { decide(sequence, ABORTED); skip } }
#else
  atomic { IS_UNDECIDED(sequence) -> d_step { decide(sequence, ABORTED); skip } }
#endif
#endif
}

/*
 * A shard applies the decision at its cursor. The floor that comes with it may
 * be any that the decision group has had.
 */
active [SHARD_COUNT] proctype settlement() {
  byte shard = _pid - 1 - TRANSACTION_COUNT;
  byte delivered_floor;
end:
  do
  :: atomic {
      cursor[shard] < queue_length ->
      select (delivered_floor : shard_floor[shard] .. floor_sequence); skip;
      d_step {
        each_sequence = queue[cursor[shard]];
        if
        :: hold[PAIR(each_sequence, shard)] == HELD ->
          remaining[shard] = remaining[shard] + RESERVED_COST - charge[PAIR(each_sequence, shard)]
        :: else -> assert(charge[PAIR(each_sequence, shard)] == 0)
        fi;
        hold[PAIR(each_sequence, shard)] = NO_HOLD;
        charge[PAIR(each_sequence, shard)] = 0;
        is_remembered[PAIR(each_sequence, shard)] = true;
        cursor[shard]++;
        shard_floor[shard] = delivered_floor;
        for (each_sequence : 0 .. TRANSACTION_COUNT - 1) {
          is_remembered[PAIR(each_sequence, shard)] = is_remembered[PAIR(each_sequence, shard)] && each_sequence >= delivered_floor
        }
        check_invariants();
        delivered_floor = 0
      }
    }
  od
}

/* Under weak fairness, every hold ends, whatever the coordinators do. */
#if TRANSACTION_COUNT == 2
ltl every_hold_ends { <> [] (hold[0] == NO_HOLD && hold[1] == NO_HOLD && hold[2] == NO_HOLD && hold[3] == NO_HOLD) }
#endif
