/*
 * A change of the log members by joint consensus. lease.pml covers restarts and the steps of an election.
 *
 * OLD_MEMBERS and NEW_MEMBERS are sets of servers. Candidate c has epoch c + 1 and creates up to four records:
 * epoch_start, the joint topology, the final topology, and one batch. A topology is in force as soon as it is in the
 * log. A log is the set of its records, so the log with the higher position is the higher number.
 *
 * Defining a WITHOUT_ macro removes one rule.
 */
#ifndef SERVER_COUNT
#define SERVER_COUNT 4
#define OLD_MEMBERS 7
#define NEW_MEMBERS 14
#endif
#ifndef CANDIDATE_COUNT
#define CANDIDATE_COUNT 3
#endif
#define BIT(index) (1 << (index))
#define IS_PREFIX(prefix, log) (((prefix) & ~(log)) == 0)
#define LOWEST_BIT(records) ((records) & -(records))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define EPOCH_START(c) BIT(4 * (c))
#define JOINT(c) BIT(4 * (c) + 1)
#define FINAL(c) BIT(4 * (c) + 2)
#define BATCH(c) BIT(4 * (c) + 3)
#define JOINTS (JOINT(0) | JOINT(1) | JOINT(2))
#define FINALS (FINAL(0) | FINAL(1) | FINAL(2))

#define IS_MAJORITY(set, members) (2 * COUNT((set) & (members)) > COUNT(members))
#if defined(WITHOUT_OLD_MAJORITY)
#define IS_JOINT_QUORUM(set) IS_MAJORITY(set, NEW_MEMBERS)
#elif defined(WITHOUT_NEW_MAJORITY)
#define IS_JOINT_QUORUM(set) IS_MAJORITY(set, OLD_MEMBERS)
#else
#define IS_JOINT_QUORUM(set) (IS_MAJORITY(set, OLD_MEMBERS) && IS_MAJORITY(set, NEW_MEMBERS))
#endif
#define IS_QUORUM(set, log) ((log) & FINALS -> IS_MAJORITY(set, NEW_MEMBERS) : \
                             ((log) & JOINTS -> IS_JOINT_QUORUM(set) : IS_MAJORITY(set, OLD_MEMBERS)))

typedef Server {
  byte promised_epoch;
  short log
}

typedef Candidate {
  bool is_leading;
  byte voters;
  short log;
  short committed_log;
  short acknowledged[SERVER_COUNT] /* Without the records that it has committed. */
}

Server servers[SERVER_COUNT];
Candidate candidates[CANDIDATE_COUNT];
short committed_log;
hidden short record, holders, member;

#define SERVER servers[s]
#define CANDIDATE candidates[c]

#ifdef WITHOUT_COMMITTED_JOINT
#define CAN_FINISH_CHANGE (CANDIDATE.log & JOINTS)
#else
#define CAN_FINISH_CHANGE (CANDIDATE.committed_log & JOINTS)
#endif

/* The records of one candidate are created in the order of their bits. The last one only commits its epoch_start. */
#define CAN_APPEND(record) (s == 0 && CANDIDATE.committed_log != 0 && c < CANDIDATE_COUNT - 1 && CANDIDATE.log < (record))

/* P1 and P3: there is one committed log. */
inline commit_record() {
  holders = 0;
  for (member : 0 .. SERVER_COUNT - 1) {
    holders = holders | (CANDIDATE.acknowledged[member] & record -> BIT(member) : 0)
  }
  if
  :: IS_QUORUM(holders, CANDIDATE.log) ->
     CANDIDATE.committed_log = CANDIDATE.log & (2 * record - 1);
     assert(IS_PREFIX(committed_log, CANDIDATE.committed_log) || IS_PREFIX(CANDIDATE.committed_log, committed_log));
     committed_log = committed_log | CANDIDATE.committed_log;
     for (member : 0 .. SERVER_COUNT - 1) {
       CANDIDATE.acknowledged[member] = CANDIDATE.acknowledged[member] & ~CANDIDATE.committed_log
     }
  :: else
  fi;
  skip /* A loop must not end a d_step. */
}

/* Delivers the first record that the server lacks, and the reply. Any server may be a learner. */
inline append_record() {
  printf("candidate %d appends to server %d\n", c, s);
  SERVER.promised_epoch = c + 1;
  record = LOWEST_BIT(CANDIDATE.log & ~SERVER.log);
  SERVER.log = SERVER.log & CANDIDATE.log | record;
  if
  :: record >= EPOCH_START(c) && !(record & CANDIDATE.committed_log) ->
     CANDIDATE.acknowledged[s] = CANDIDATE.acknowledged[s] | record;
     commit_record()
  :: else
  fi
}

proctype exchange_messages(byte c; byte s) {
end:
  do
  :: d_step { !CANDIDATE.is_leading && SERVER.promised_epoch <= c ->
              printf("server %d votes for candidate %d\n", s, c);
              SERVER.promised_epoch = c + 1;
              CANDIDATE.voters = CANDIDATE.voters | BIT(s);
              CANDIDATE.log = MAX(CANDIDATE.log, SERVER.log) }
  :: d_step { s == 0 && !CANDIDATE.is_leading && IS_QUORUM(CANDIDATE.voters, CANDIDATE.log) ->
              CANDIDATE.is_leading = true;
              CANDIDATE.voters = 0;
              CANDIDATE.log = CANDIDATE.log | EPOCH_START(c) }
  :: d_step { CANDIDATE.is_leading && SERVER.promised_epoch <= c + 1 && (CANDIDATE.log & ~SERVER.log) -> append_record() }
  :: d_step { CAN_APPEND(JOINT(c)) && !(CANDIDATE.log & JOINTS) -> CANDIDATE.log = CANDIDATE.log | JOINT(c) }
  :: d_step { CAN_APPEND(FINAL(c)) && CAN_FINISH_CHANGE && !(CANDIDATE.log & FINALS) ->
              CANDIDATE.log = CANDIDATE.log | FINAL(c) }
  :: d_step { c == 0 && CAN_APPEND(BATCH(c)) -> CANDIDATE.log = CANDIDATE.log | BATCH(c) }
  od
}

init {
  byte c, s;
  atomic {
    for (c : 0 .. CANDIDATE_COUNT - 1) {
      for (s : 0 .. SERVER_COUNT - 1) { run exchange_messages(c, s) }
    }
  }
}
