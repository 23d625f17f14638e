/*
 * Two disks under the name of one log member. lease.pml covers restarts and the steps of an election.
 *
 * Disk 0 is the bound disk of member a, disks 1 and 2 are the other members, and disk 3 also runs as a. Every disk is
 * verified and may answer at any time, which covers a paused server, a replacement and a replaced disk that returns.
 * Candidate c has epoch c + 1 and creates up to four records: epoch_start, the revocation of disk 0, the binding of
 * disk 3, and one batch. A log is the set of its records, so the log with the higher position is the higher number.
 *
 * Defining a WITHOUT_ macro removes one rule.
 */
#define CANDIDATE_COUNT 3
#define DISK_COUNT 4
#define BIT(index) (1 << (index))
#define IS_PREFIX(prefix, log) (((prefix) & ~(log)) == 0)
#define LOWEST_BIT(records) ((records) & -(records))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define EPOCH_START(c) BIT(4 * (c))
#define REVOCATION(c) BIT(4 * (c) + 1)
#define BINDING(c) BIT(4 * (c) + 2)
#define BATCH(c) BIT(4 * (c) + 3)
#define REVOCATIONS (REVOCATION(0) | REVOCATION(1) | REVOCATION(2))
#define BINDINGS (BINDING(0) | BINDING(1) | BINDING(2))

/* The disks that count as member a, according to the newest topology in `log`. */
#ifdef WITHOUT_DISK_BINDING
#define BOUND_DISKS(log) (BIT(0) | ((log) & BINDINGS -> BIT(3) : 0))
#else
#define BOUND_DISKS(log) ((log) & BINDINGS -> BIT(3) : ((log) & REVOCATIONS -> 0 : BIT(0)))
#endif
#define IS_QUORUM(disks, log) ((((disks) & BOUND_DISKS(log)) != 0) + (((disks) >> 1) & 1) + (((disks) >> 2) & 1) >= 2)

typedef Disk {
  byte promised_epoch;
  short log
}

typedef Candidate {
  bool is_leading;
  byte voters;
  short log;
  short committed_log;
  short acknowledged[DISK_COUNT] /* Without the records that it has committed. */
}

Disk disks[DISK_COUNT];
Candidate candidates[CANDIDATE_COUNT];
short committed_log;
hidden short record, holders, member;

#define DISK disks[d]
#define CANDIDATE candidates[c]

#ifdef WITHOUT_COMMITTED_REVOCATION
#define CAN_CHANGE_TOPOLOGY (CANDIDATE.committed_log & EPOCH_START(c))
#else
#define CAN_CHANGE_TOPOLOGY ((CANDIDATE.committed_log & EPOCH_START(c)) && \
                             IS_PREFIX(CANDIDATE.log & REVOCATIONS, CANDIDATE.committed_log))
#endif

#ifdef WITHOUT_REVOCATION
#define CAN_BIND true
#else
#define CAN_BIND (CANDIDATE.log & REVOCATIONS)
#endif

/* The records of one candidate are created in the order of their bits. The last one only commits its epoch_start. */
#define CAN_APPEND(record) (CANDIDATE.is_leading && c < CANDIDATE_COUNT - 1 && CANDIDATE.log < (record))

/* P1 and P3: there is one committed log. */
inline commit_record() {
  holders = 0;
  for (member : 0 .. DISK_COUNT - 1) {
    holders = holders | (CANDIDATE.acknowledged[member] & record -> BIT(member) : 0)
  }
  if
  :: IS_QUORUM(holders, CANDIDATE.log) ->
     CANDIDATE.committed_log = CANDIDATE.log & (2 * record - 1);
     assert(IS_PREFIX(committed_log, CANDIDATE.committed_log) || IS_PREFIX(CANDIDATE.committed_log, committed_log));
     committed_log = committed_log | CANDIDATE.committed_log;
     for (member : 0 .. DISK_COUNT - 1) {
       CANDIDATE.acknowledged[member] = CANDIDATE.acknowledged[member] & ~CANDIDATE.committed_log
     }
  :: else
  fi;
  skip /* A loop must not end a d_step. */
}

/* Delivers the first record that the disk lacks, and the reply. */
inline append_record() {
  printf("candidate %d appends to disk %d\n", c, d);
  DISK.promised_epoch = c + 1;
  record = LOWEST_BIT(CANDIDATE.log & ~DISK.log);
  DISK.log = DISK.log & CANDIDATE.log | record;
  if
  :: record >= EPOCH_START(c) && !(record & CANDIDATE.committed_log) ->
     CANDIDATE.acknowledged[d] = CANDIDATE.acknowledged[d] | record;
     commit_record()
  :: else
  fi
}

proctype exchange_messages(byte c; byte d) {
end:
  do
  :: d_step { !CANDIDATE.is_leading && DISK.promised_epoch <= c ->
              printf("disk %d votes for candidate %d\n", d, c);
              DISK.promised_epoch = c + 1;
              CANDIDATE.voters = CANDIDATE.voters | BIT(d);
              CANDIDATE.log = MAX(CANDIDATE.log, DISK.log) }
  :: d_step { d == 0 && !CANDIDATE.is_leading && IS_QUORUM(CANDIDATE.voters, CANDIDATE.log) ->
              CANDIDATE.is_leading = true;
              CANDIDATE.voters = 0;
              CANDIDATE.log = CANDIDATE.log | EPOCH_START(c) }
  :: d_step { CANDIDATE.is_leading && DISK.promised_epoch <= c + 1 && (CANDIDATE.log & ~DISK.log) -> append_record() }
  :: d_step { d == 0 && CAN_APPEND(REVOCATION(c)) && CAN_CHANGE_TOPOLOGY &&
              !(CANDIDATE.log & (REVOCATIONS | BINDINGS)) ->
              CANDIDATE.log = CANDIDATE.log | REVOCATION(c) }
  :: d_step { d == 0 && CAN_APPEND(BINDING(c)) && CAN_CHANGE_TOPOLOGY && CAN_BIND && !(CANDIDATE.log & BINDINGS) ->
              CANDIDATE.log = CANDIDATE.log | BINDING(c) }
  :: d_step { d == 0 && c == 0 && CAN_APPEND(BATCH(c)) -> CANDIDATE.log = CANDIDATE.log | BATCH(c) }
  od
}

init {
  byte c, d;
  atomic {
    for (c : 0 .. CANDIDATE_COUNT - 1) {
      for (d : 0 .. DISK_COUNT - 1) { run exchange_messages(c, d) }
    }
  }
}
