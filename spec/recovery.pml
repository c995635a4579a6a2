/*
 * A model of one Raft group whose disks can be replaced by old copies, for the Spin model checker.
 *
 * It covers the two rules by which a replica recovers without a reply from every voter:
 *
 *   - The log records some voters as absent. They are counted in no quorum, and no recovery awaits them.
 *   - With SCENARIO_BOOT, a replica whose disk matches its boot record needs only a majority.
 *
 * With SCENARIO_EXCUSE, one voter can be destroyed and excused. With SCENARIO_STALL, voter 1 replies but acknowledges
 * nothing, and the others must always be able to commit without it. SCENARIO_PLAIN has none of these.
 *
 * All logs are paths from the root of one tree of entries, so a log is its last entry. Every entry names the
 * absent voters, and counts as an acknowledged command once it is committed. A node that is down or cut off
 * is one whose steps are not taken. A crash with an intact disk only ends a leadership, which any election does too.
 *
 * An election, the copy of a log and a recovery are each one step. The simulation covers their messages, the barrier
 * and changes of the voters. A node knows of a commit as soon as it happens, which is the least cautious that it can be.
 *
 * Each DEFECT_* macro removes one rule, and spec/check requires each to fail.
 */

#ifndef VOTER_COUNT
#define VOTER_COUNT 3
#endif
#ifndef ENTRY_COUNT
#define ENTRY_COUNT 4
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
/* The number of disks that are replaced or destroyed in one history. */
#ifndef MAX_LOSS_COUNT
#define MAX_LOSS_COUNT 2
#endif

/* The voters that a leader may record as absent. Five voters need a smaller set. */
#ifndef CAN_BE_ABSENT
#define CAN_BE_ABSENT ALL
#endif

#define MAJORITY (VOTER_COUNT / 2 + 1)
#define ALL ((1 << VOTER_COUNT) - 1)
#define BIT(peer) (1 << (peer))
#define HAS(set, peer) (((set) >> (peer)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

#ifdef SCENARIO_STALL
#define STALLED BIT(1)
#else
#define STALLED 0
#endif

/* The entries. Entry 0 is committed, and is in every log. */
byte entry_count = 1;
byte entry_term[ENTRY_COUNT] = 1, entry_length[ENTRY_COUNT];
/* The entries of the log that ends here, as a set. */
byte entry_log[ENTRY_COUNT] = 1;
/* The absent voters, the entry that last changed them, and those before that change. */
byte absent[ENTRY_COUNT], change_entry[ENTRY_COUNT], previous_absent[ENTRY_COUNT];
/* The voters whose acknowledgement of its last entry a leader has counted. It outlasts their disks. */
byte acknowledged_by[VOTER_COUNT];

byte last[VOTER_COUNT], term[VOTER_COUNT] = 1;
byte leaders = 1, recovering, excused, loss_count;
#ifdef SCENARIO_BOOT
/* The boot record of a recovering node. That of any other equals its disk. */
byte boot_last[VOTER_COUNT], boot_term[VOTER_COUNT];
#endif

/* What the invariants compare with. */
byte committed = 1, led_terms = BIT(1);

/* The arguments of a step, which are zero between steps. */
byte node, argument;
hidden byte peer, best, highest_term, required;

#define IS_BEFORE(left, right) (entry_term[left] < entry_term[right] || \
  entry_term[left] == entry_term[right] && entry_length[left] < entry_length[right])
#define IS_RUNNING(voter) (!HAS(recovering | excused, voter))
#define IS_CHANGE_COMMITTED(entry) HAS(committed, change_entry[entry])

/* An absence has no effect while excuses leave the present voters no majority. */
#ifdef DEFECT_EXCUSE_ALWAYS_SUSPENDS
#define IS_SUSPENDED(set) ((excused & ~(set)) != 0)
#else
#define IS_SUSPENDED(set) (SIZE(ALL & ~(set) & ~excused) < MAJORITY)
#endif
#define EFFECTIVE(set) (IS_SUSPENDED(set) -> 0 : (set))

/* The voters that a node with this log counts in no quorum. */
#ifdef DEFECT_READMITTED_BEFORE_COMMIT
#define UNCOUNTED(entry) EFFECTIVE(absent[entry])
#elif defined(DEFECT_COUNTED_UNTIL_COMMIT)
#define UNCOUNTED(entry) (IS_CHANGE_COMMITTED(entry) -> EFFECTIVE(absent[entry]) : EFFECTIVE(previous_absent[entry]))
#else
#define UNCOUNTED(entry) (EFFECTIVE(absent[entry]) | (IS_CHANGE_COMMITTED(entry) -> 0 : EFFECTIVE(previous_absent[entry])))
#endif

/* The voters that a recovery need not await if this is the most up-to-date log. */
#ifdef DEFECT_OMITTED_BEFORE_COMMIT
#define OMITTED(entry) EFFECTIVE(absent[entry])
#elif defined(DEFECT_EXCUSE_KEEPS_OMISSION)
#define OMITTED(entry) (absent[entry] & (IS_CHANGE_COMMITTED(entry) -> ALL : previous_absent[entry]))
#else
#define OMITTED(entry) (EFFECTIVE(absent[entry]) & (IS_CHANGE_COMMITTED(entry) -> ALL : EFFECTIVE(previous_absent[entry])))
#endif

#ifdef DEFECT_FOUR_OF_FIVE_COMMIT
/* What four running voters, of which two are absent, would need in order to resume. */
#define IS_QUORUM(leader) (SIZE(acknowledged_by[leader] & ~UNCOUNTED(last[leader])) >= MAJORITY || SIZE(acknowledged_by[leader]) >= 4)
#else
#define IS_QUORUM(leader) (SIZE(acknowledged_by[leader]) >= MAJORITY)
#endif

inline count_acknowledgement(leader, voter) {
  if
#if !defined(DEFECT_ABSENT_ACKNOWLEDGES) && !defined(DEFECT_FOUR_OF_FIVE_COMMIT)
  :: voter != leader && HAS(UNCOUNTED(last[leader]), voter)
#endif
  :: else -> acknowledged_by[leader] = acknowledged_by[leader] | BIT(voter)
  fi;
  if
  :: IS_QUORUM(leader) ->
    /* Of two committed logs, one is a prefix of the other. */
    assert((committed & ~entry_log[last[leader]]) == 0 || HAS(committed, last[leader]));
    committed = committed | entry_log[last[leader]];
#ifndef SCENARIO_STALL
    acknowledged_by[leader] = ALL
#endif
  :: else
  fi
}

/* An absence waits until the voters that it leaves have committed an entry. The other scenarios check safety without this rule. */
#if defined(SCENARIO_STALL) && !defined(DEFECT_STALL_IS_IGNORED)
#define CAN_COMMIT_WITHOUT(set) (SIZE(acknowledged_by[node] & ~(set)) >= MAJORITY)
#else
#define CAN_COMMIT_WITHOUT(set) (SIZE(ALL & ~(set)) >= MAJORITY)
#endif

/* node appends an entry that names the voters of argument as absent. */
inline propose_entry() {
  if
  :: HAS(leaders, node) && entry_count < ENTRY_COUNT && (argument == absent[last[node]] || (argument & ~CAN_BE_ABSENT) == 0 &&
      /* A change waits for the commit of the previous one, and of an entry of the leader's term. */
      HAS(committed, last[node]) && entry_term[last[node]] == term[node] && !HAS(argument, node) && CAN_COMMIT_WITHOUT(argument) &&
      ((argument & absent[last[node]]) == argument || (argument & absent[last[node]]) == absent[last[node]])) ->
    entry_term[entry_count] = term[node];
    entry_length[entry_count] = entry_length[last[node]] + 1;
    entry_log[entry_count] = entry_log[last[node]] | BIT(entry_count);
    absent[entry_count] = argument;
    change_entry[entry_count] = (argument == absent[last[node]] -> change_entry[last[node]] : entry_count);
    previous_absent[entry_count] = (argument == absent[last[node]] -> previous_absent[last[node]] : absent[last[node]]);
    last[node] = entry_count;
    entry_count++;
    assert(SIZE(ALL & ~STALLED & ~UNCOUNTED(last[node])) >= MAJORITY);
    acknowledged_by[node] = 0;
    count_acknowledgement(node, node)
  :: else
  fi
}

/* The follower argument copies the log of node, and acknowledges it. */
inline replicate_log() {
  if
  :: HAS(leaders, node) && entry_term[last[node]] == term[node] && argument != node && IS_RUNNING(argument) &&
      !HAS(STALLED, argument) && term[argument] <= term[node] ->
    term[argument] = term[node];
    last[argument] = last[node];
    leaders = leaders & ~BIT(argument);
    count_acknowledgement(node, argument)
  :: else
  fi
}

/* node wins the next term with the votes of argument. */
inline elect_leader() {
  required = argument;
  for (peer : 0 .. VOTER_COUNT - 1) {
    if
    :: IS_RUNNING(peer) && !HAS(STALLED, peer) && term[peer] <= term[node] && !IS_BEFORE(last[node], last[peer]) ->
      required = required & ~BIT(peer)
    :: else
    fi
  }
#ifdef DEFECT_ABSENT_VOTES
  required = required | UNCOUNTED(last[node]) & BIT(node);
#elif defined(DEFECT_ABSENT_CAMPAIGNS)
  required = required | UNCOUNTED(last[node]) & argument & ~BIT(node);
#else
  required = required | UNCOUNTED(last[node]) & argument;
#endif
  if
  :: required == 0 && HAS(argument, node) && SIZE(argument) == MAJORITY && term[node] < MAX_TERM ->
    highest_term = term[node] + 1;
    assert(!HAS(led_terms, highest_term));
    assert((committed & ~entry_log[last[node]]) == 0);
    led_terms = led_terms | BIT(highest_term);
    leaders = leaders & ~argument | BIT(node);
    for (peer : 0 .. VOTER_COUNT - 1) {
      term[peer] = (HAS(argument, peer) -> highest_term : term[peer])
    }
  :: else
  fi
}

#define CAN_LOSE_DISK (IS_RUNNING(node) && loss_count < MAX_LOSS_COUNT && SIZE(recovering | excused) < VOTER_COUNT - MAJORITY)

/* node restarts from a copy of its disk whose log ends at argument. The copy has the lowest term that it can have. */
inline restore_old_disk() {
  if
  :: CAN_LOSE_DISK && HAS(entry_log[last[node]], argument) ->
#ifdef SCENARIO_BOOT
#ifdef DEFECT_BOOT_RECORD_IS_REVERTED
    /* The reason why the operator must ask for boot records: the machine's memory is as old as its disk. */
    boot_last[node] = argument;
    boot_term[node] = entry_term[argument];
#else
    boot_last[node] = last[node];
    boot_term[node] = term[node];
#endif
#endif
    last[node] = argument;
    term[node] = entry_term[argument];
    leaders = leaders & ~BIT(node);
    recovering = recovering | BIT(node);
    loss_count++
  :: else
  fi
}

inline excuse_node() {
  if
  :: CAN_LOSE_DISK && excused == 0 ->
    excused = BIT(node);
    leaders = leaders & ~BIT(node);
    loss_count++
  :: else
  fi
}

#ifndef SCENARIO_BOOT
#define MATCHES_BOOT_RECORD false
#elif defined(DEFECT_BOOT_RECORD_WITHOUT_POSITION)
#define MATCHES_BOOT_RECORD (term[node] >= boot_term[node])
#elif defined(DEFECT_BOOT_RECORD_WITHOUT_TERM)
#define MATCHES_BOOT_RECORD HAS(entry_log[last[node]], boot_last[node])
#else
#define MATCHES_BOOT_RECORD (term[node] >= boot_term[node] && HAS(entry_log[last[node]], boot_last[node]))
#endif

/* node recovers with the replies of argument, which includes itself. */
inline recover_replica() {
  best = last[node];
  highest_term = 0;
  for (peer : 0 .. VOTER_COUNT - 1) {
    if
    :: HAS(argument, peer) ->
      best = (IS_BEFORE(best, last[peer]) -> last[peer] : best);
      highest_term = (term[peer] > highest_term -> term[peer] : highest_term)
    :: else
    fi
  }
  required = ALL & ~excused & ~OMITTED(best) & ~argument;
#ifdef DEFECT_ONE_REPLY_FEWER
  /* What a restart of all nodes, of which one never returns, would need. */
  required = (SIZE(argument) == VOTER_COUNT - 1 -> 0 : required);
#endif
  /* Under a committed absence, the present voters that are not excused suffice if they are a majority. */
  assert(required == 0 || !IS_CHANGE_COMMITTED(best) || argument != (ALL & ~absent[best] & ~excused) || SIZE(argument) < MAJORITY);
  if
  :: HAS(recovering, node) && HAS(argument, node) && (argument & excused) == 0 &&
      (required == 0 && SIZE((argument | OMITTED(best)) & ~excused) >= MAJORITY || MATCHES_BOOT_RECORD && SIZE(argument) >= MAJORITY) ->
    assert(required != 0 || (committed & ~entry_log[best]) == 0);
    last[node] = best;
    term[node] = highest_term;
    recovering = recovering & ~BIT(node);
#ifdef SCENARIO_BOOT
    boot_last[node] = 0;
    boot_term[node] = 0
#endif
  :: else
  fi
}

/* Clearing what no later step reads merges equal states. */
inline finish_step() {
  for (peer : 0 .. VOTER_COUNT - 1) {
    acknowledged_by[peer] = (HAS(leaders, peer) -> acknowledged_by[peer] : 0)
  }
  node = 0;
  argument = 0
}

active proctype group() {
  do
  :: atomic {
      select (node : 0 .. VOTER_COUNT - 1);
      if
      :: HAS(leaders, node) && entry_count < ENTRY_COUNT -> select (argument : 0 .. ALL); skip; d_step { propose_entry(); finish_step() }
      :: HAS(leaders, node) -> select (argument : 0 .. VOTER_COUNT - 1); skip; d_step { replicate_log(); finish_step() }
      :: IS_RUNNING(node) && term[node] < MAX_TERM -> select (argument : 0 .. ALL); skip; d_step { elect_leader(); finish_step() }
      :: CAN_LOSE_DISK -> select (argument : 0 .. ENTRY_COUNT - 1); skip; d_step { restore_old_disk(); finish_step() }
#ifdef SCENARIO_EXCUSE
      :: CAN_LOSE_DISK -> d_step { excuse_node(); finish_step() }
#endif
      :: HAS(recovering, node) -> select (argument : 0 .. ALL); skip; d_step { recover_replica(); finish_step() }
      :: else -> node = 0
      fi;
      skip
    }
  od
}
