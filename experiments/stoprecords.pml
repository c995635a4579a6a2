/*
 * A model of a recovery from records of a clean stop on disk, for the Spin model checker. The product does not have this rule;
 * journal/bugs/clean-stops-stall-majority.md has the results.
 *
 * A voter that stops cleanly writes a record, unless it has heard from a later incarnation of a peer. Its next start erases the
 * record before it sends anything, and keeps it in memory until it hears from a second later incarnation of some peer.
 * All voters but one may then recover from each other if each has a record. With ALL_PAIRS_COMPARE, each of them
 * must first have heard from each other one.
 *
 * Each voter stops cleanly at most once, and an old disk is the copy from that stop. There is one command. The model omits
 * terms, absences, witnesses and the order of messages, so a violation is real, and its absence proves little.
 *
 *   spin -DVOTER_COUNT=5 -DBARRIER_NEEDS_QUORUM -DALL_PAIRS_COMPARE -a stoprecords.pml && cc -O2 -DSAFETY -o pan pan.c && ./pan -m100000
 */

#define MAJORITY (VOTER_COUNT / 2 + 1)
#define ALL ((1 << VOTER_COUNT) - 1)
#define BIT(peer) (1 << (peer))
#define HAS(set, peer) (((set) >> (peer)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/* With FIXED_SET, only the first voters may use their records. */
#ifdef FIXED_SET
#define MAY_USE_RECORDS(set) ((set) == ALL >> 1)
#else
#define MAY_USE_RECORDS(set) (SIZE(set) == VOTER_COUNT - 1)
#endif

/* In the product, only a barrier's leader need receive the request. The last voter is the one that leads. */
#ifdef BARRIER_NEEDS_QUORUM
#define BARRIER_RECIPIENTS argument
#else
#define BARRIER_RECIPIENTS (HAS(argument, VOTER_COUNT - 1) -> BIT(VOTER_COUNT - 1) : argument)
#endif

/* By symmetry, the old disks are those of the first voters. */
#define CAN_REVERT (BIT(VOTER_COUNT - MAJORITY) - 1)

/* Sets of voters. One that is neither running nor recovering is down. */
byte running = ALL, recovering, stopped, reverted;
/* The voters that have the command, and those whose record is not void; now, and in the copy of the disk. */
byte has_command, has_record = ALL, copy_has_command, copy_has_record;
/* The voters whose first later incarnation a voter has heard from. */
byte heard[VOTER_COUNT];
bool is_committed;
/* The arguments of a step, which are zero between steps. */
byte node, argument;
hidden byte peer, sender, recipients;

inline receive_message(recipient, origin) {
  if
  :: !HAS(stopped, recipient) || HAS(reverted & heard[recipient], origin) -> has_record = has_record & ~BIT(recipient)
  :: else
  fi;
  heard[recipient] = (HAS(has_record, recipient) -> heard[recipient] | BIT(origin) & CAN_REVERT & ~reverted : 0)
}

/* The voters of set receive a recovery request from node, and reply. */
inline send_request(set) {
  for (peer : 0 .. VOTER_COUNT - 1) {
    if
    :: HAS(set, peer) && peer != node ->
      receive_message(peer, node);
      if
      :: HAS(stopped, peer) -> receive_message(node, peer)
      :: else
      fi
    :: else
    fi
  }
}

inline finish_recovery() {
  assert(!is_committed || (has_command & (argument | BIT(node))) != 0);
  has_command = has_command | (is_committed -> BIT(node) : 0);
  recovering = recovering & ~BIT(node);
  running = running | BIT(node)
}

active proctype group() {
  do
  :: atomic {
      select (node : 0 .. VOTER_COUNT - 1);
      select (argument : 0 .. ALL);
      if
      :: !is_committed && SIZE(argument) == MAJORITY && (argument & ~running) == 0 -> is_committed = true; has_command = argument
      :: argument == 0 && !HAS(stopped, node) -> d_step {
          running = running & ~BIT(node);
          stopped = stopped | BIT(node);
          copy_has_command = copy_has_command | has_command & CAN_REVERT & BIT(node);
          copy_has_record = copy_has_record | has_record & CAN_REVERT & BIT(node)
        }
      :: argument == 0 && !HAS(running | recovering, node) -> recovering = recovering | BIT(node)
      :: argument == 0 && HAS(CAN_REVERT & stopped & running & ~reverted, node) -> d_step {
          reverted = reverted | BIT(node);
          running = running & ~BIT(node);
          recovering = recovering | BIT(node);
          has_command = has_command & ~BIT(node) | copy_has_command & BIT(node);
          has_record = has_record & ~BIT(node) | copy_has_record & BIT(node);
          heard[node] = 0
        }
      :: HAS(recovering, node) && argument == ALL && (running | recovering) == ALL -> d_step { send_request(ALL); finish_recovery() }
      /* A barrier. */
      :: HAS(recovering, node) && SIZE(argument) == MAJORITY && (argument & ~running) == 0 -> d_step {
          recipients = BARRIER_RECIPIENTS;
          send_request(recipients);
          finish_recovery()
        }
      :: HAS(recovering & argument, node) && MAY_USE_RECORDS(argument) && (argument & ~(stopped & (running | recovering))) == 0 -> d_step {
#ifdef ALL_PAIRS_COMPARE
          for (sender : 0 .. VOTER_COUNT - 1) {
            for (peer : 0 .. VOTER_COUNT - 1) {
              if
              :: HAS(argument, sender) && HAS(argument, peer) && peer != sender -> receive_message(peer, sender)
              :: else
              fi
            }
          }
#else
          send_request(argument);
#endif
          if
          :: (argument & ~has_record) == 0 -> finish_recovery()
          :: else
          fi
        }
      :: else
      fi;
      node = 0;
      argument = 0
    }
  od
}
