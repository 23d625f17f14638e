/*
 * Election, fencing and restarted log replicas. journal/protocol-model.md explains the abstractions.
 *
 * Each candidate is one attempt to take the lease. It may start at any time and never learns that it was deposed, which
 * covers every timeout, pause and message delay. Candidate c creates up to four records: epoch_start (bit 4c), then
 * one batch and the bindings of new disk IDs, in any order. A log is the set of its records. Candidates are sorted by
 * epoch, so the log with the higher position is the higher number, and a prefix is a subset.
 *
 * UNREADABLE_BLOCKS adds starts with a provisional truncation. Defining a WITHOUT_ macro removes one rule.
 */
#ifndef CANDIDATE_COUNT
#define CANDIDATE_COUNT 3
#endif
#ifndef MAX_FAULT_COUNT
#define MAX_FAULT_COUNT 1
#endif
/* The first BATCH_COUNT candidates append a batch. */
#ifndef BATCH_COUNT
#define BATCH_COUNT 1
#endif

#define REPLICA_COUNT 3
#define ALL_REPLICAS 7
#define BIT(index) (1 << (index))
#define IS_QUORUM(replicas) (((replicas) & ((replicas) - 1)) != 0)
#define IS_PREFIX(prefix, log) (((prefix) & ~(log)) == 0)
#define LOWEST_BIT(records) ((records) & -(records))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define EPOCH_START(c) BIT(4 * (c))
/* 0 if the candidate has created all its records. */
#define NEXT_RECORD(c) ((candidates[c].log << 1) & ~candidates[c].log & (14 << 4 * (c)))

mtype = { voting, rechecking, leading, failed };

typedef Replica {
  byte promised_epoch;
  short log;
  bool is_verified = true;
  bool has_marker = true;
  byte marker_epoch;
  short marker_log;
  short binding_log;  /* Ends with the record that binds the disk ID of this unverified start, if there is one. */
  bool is_provisional;
  short retained_log; /* What the next start reads while is_provisional is set. */
  bool has_lost_state /* Bounds the faults; the protocol does not read it. */
}

typedef Candidate {
  mtype phase = voting;
  byte epoch;
  short log;
  bool has_batch;
  byte voters;
  byte verified_voters;
  byte provisional_voters;
  byte running_voters;   /* Voters that are still the incarnation that voted, and name this holder. */
  byte pending_rechecks;
  short acknowledged[REPLICA_COUNT] /* Without the records that are committed already. */
}

Replica replicas[REPLICA_COUNT];
Candidate candidates[CANDIDATE_COUNT];
short committed_log;
byte fault_count;
hidden byte other, member, eligible_voters;
hidden short records;

#define REPLICA replicas[r]
#define CANDIDATE candidates[c]
#define QUORUM_LOG(c) (candidates[c].log & committed_log | \
                       candidates[c].acknowledged[0] & candidates[c].acknowledged[1] | \
                       candidates[c].acknowledged[0] & candidates[c].acknowledged[2] | \
                       candidates[c].acknowledged[1] & candidates[c].acknowledged[2])

/* Properties */

#define PAIR_KEEPS_COMMITS(first, second) (!replicas[first].is_verified || !replicas[second].is_verified || \
                                           IS_PREFIX(committed_log, MAX(replicas[first].log, replicas[second].log)))

#define DURABLE_LOG(index) (replicas[index].is_provisional -> replicas[index].retained_log : replicas[index].log)

/* P1: any quorum that could elect the next leader would give it every committed record. */
inline check_durability() {
  assert(PAIR_KEEPS_COMMITS(0, 1) && PAIR_KEEPS_COMMITS(0, 2) && PAIR_KEEPS_COMMITS(1, 2));
  assert(IS_PREFIX(committed_log, MAX(DURABLE_LOG(0), MAX(DURABLE_LOG(1), DURABLE_LOG(2)))))
}

/* P3: there is one committed log, so a deposed leader adds nothing after a newer epoch_start. */
inline commit_records(log) {
  assert(IS_PREFIX(committed_log, log) || IS_PREFIX(log, committed_log));
  committed_log = committed_log | log;
  for (other : 0 .. CANDIDATE_COUNT - 1) {
    for (member : 0 .. REPLICA_COUNT - 1) {
      candidates[other].acknowledged[member] = candidates[other].acknowledged[member] & ~committed_log
    }
  }
}

/* I2: an epoch has one leader. */
inline check_unique_leader() {
  for (other : 0 .. CANDIDATE_COUNT - 1) {
    assert(candidates[other].phase != leading || candidates[other].epoch != CANDIDATE.epoch)
  }
}

/* Election */

#ifdef WITHOUT_SINGLE_GRANT
#define CAN_GRANT (REPLICA.promised_epoch <= CANDIDATE.epoch)
#else
#define CAN_GRANT (REPLICA.promised_epoch < CANDIDATE.epoch)
#endif

#ifdef WITHOUT_UNANIMITY
#define IS_UNANIMOUS IS_QUORUM(CANDIDATE.voters)
#elif defined(WITHOUT_INTACT_QUORUM)
#define IS_UNANIMOUS (CANDIDATE.voters == ALL_REPLICAS)
#else
#define IS_UNANIMOUS (CANDIDATE.voters == ALL_REPLICAS && !IS_QUORUM(CANDIDATE.provisional_voters))
#endif

#ifdef WITHOUT_RECHECK
#define PASSES_RECHECK(c, r) true
#else
#define PASSES_RECHECK(c, r) ((candidates[c].running_voters & BIT(r)) && \
                              replicas[r].promised_epoch == candidates[c].epoch)
#endif

/* Reduces the state count only: forgets the votes of each candidate that can no longer win. */
inline prune_candidates() {
  for (other : 0 .. CANDIDATE_COUNT - 1) {
    eligible_voters = 0;
    for (member : 0 .. REPLICA_COUNT - 1) {
      if
      :: (candidates[other].voters | candidates[other].pending_rechecks) & BIT(member) ->
         eligible_voters = eligible_voters | (PASSES_RECHECK(other, member) -> BIT(member) : 0)
      :: else ->
         eligible_voters = eligible_voters | (replicas[member].promised_epoch <= candidates[other].epoch ||
                                              fault_count < MAX_FAULT_COUNT -> BIT(member) : 0)
      fi
    }
    if
    :: candidates[other].phase == voting && !IS_QUORUM(eligible_voters) ||
       candidates[other].phase == rechecking && (candidates[other].pending_rechecks & ~eligible_voters) ->
       candidates[other].phase = failed;
       candidates[other].log = 0;
       candidates[other].voters = 0;
       candidates[other].verified_voters = 0;
       candidates[other].provisional_voters = 0;
       candidates[other].running_voters = 0;
       candidates[other].pending_rechecks = 0
    :: else
    fi
  }
  skip /* A loop must not end a d_step. */
}

inline update_marker() {
  if
  :: REPLICA.is_verified ->
     REPLICA.has_marker = true;
     REPLICA.marker_epoch = REPLICA.promised_epoch;
     REPLICA.marker_log = REPLICA.log;
     REPLICA.is_provisional = false;
     REPLICA.retained_log = 0;
     REPLICA.has_lost_state = false
  :: else
  fi
}

inline grant_epoch() {
  printf("replica %d grants epoch %d to candidate %d\n", r, CANDIDATE.epoch, c);
  REPLICA.promised_epoch = CANDIDATE.epoch;
  update_marker();
  CANDIDATE.voters = CANDIDATE.voters | BIT(r);
  CANDIDATE.running_voters = CANDIDATE.running_voters | BIT(r);
  CANDIDATE.verified_voters = CANDIDATE.verified_voters | (REPLICA.is_verified -> BIT(r) : 0);
  CANDIDATE.provisional_voters = CANDIDATE.provisional_voters | (REPLICA.is_provisional -> BIT(r) : 0);
#ifdef WITHOUT_ADOPTION
  CANDIDATE.log = REPLICA.log
#else
  CANDIDATE.log = MAX(CANDIDATE.log, REPLICA.log)
#endif
}

/* Afterwards, `voters` holds the unverified voters that rule 3 may verify. */
inline start_recheck() {
  CANDIDATE.phase = rechecking;
  CANDIDATE.pending_rechecks = (IS_UNANIMOUS -> CANDIDATE.voters : CANDIDATE.verified_voters);
  CANDIDATE.voters = (IS_UNANIMOUS -> CANDIDATE.voters & ~CANDIDATE.verified_voters : 0);
  CANDIDATE.provisional_voters = 0;
  CANDIDATE.verified_voters = 0
}

inline finish_recheck() {
  printf("candidate %d rechecks replica %d\n", c, r);
  CANDIDATE.pending_rechecks = CANDIDATE.pending_rechecks & ~BIT(r);
  if
  :: CANDIDATE.pending_rechecks == 0 ->
     check_unique_leader();
     CANDIDATE.phase = leading;
     CANDIDATE.log = CANDIDATE.log | EPOCH_START(c);
     CANDIDATE.running_voters = CANDIDATE.running_voters & CANDIDATE.voters;
     CANDIDATE.voters = 0
  :: else
  fi
}

/* Replication */

#ifdef WITHOUT_FENCE
#define ACCEPTS_LEADER (CANDIDATE.phase == leading)
#else
#define ACCEPTS_LEADER (CANDIDATE.phase == leading && REPLICA.promised_epoch <= CANDIDATE.epoch)
#endif

#ifdef WITHOUT_FIGURE_8_RULE
#define MAY_COMMIT(log) true
#else
#define MAY_COMMIT(log) ((log) & EPOCH_START(c))
#endif

/* Rule 3. */
#ifdef WITHOUT_LOG_AFTER_VOTE
#define IS_VERIFIED_BY_ELECTION (CANDIDATE.running_voters & BIT(r))
#else
#define IS_VERIFIED_BY_ELECTION ((CANDIDATE.running_voters & BIT(r)) && (REPLICA.log & EPOCH_START(c)))
#endif

/* Rule 2. The implementation allows less: the leader itself must know of the commit, and sends its whole log. */
#define HOLDS_BINDING (REPLICA.binding_log != 0 && IS_PREFIX(REPLICA.binding_log, REPLICA.log))
#ifdef WITHOUT_COMMITTED_BINDING
#define IS_VERIFIED_BY_CATCH_UP HOLDS_BINDING
#elif defined(WITHOUT_NEW_DISK_ID)
#define IS_VERIFIED_BY_CATCH_UP ((committed_log & EPOCH_START(c)) && IS_PREFIX(committed_log, REPLICA.log))
#else
#define IS_VERIFIED_BY_CATCH_UP (HOLDS_BINDING && IS_PREFIX(REPLICA.binding_log, committed_log))
#endif

/* Delivers the first record that the replica lacks, or a heartbeat, and the reply. */
inline append_records(has_record) {
  printf("candidate %d appends to replica %d\n", c, r);
  REPLICA.promised_epoch = MAX(REPLICA.promised_epoch, CANDIDATE.epoch);
#ifndef WITHOUT_HOLDER_RECHECK
  /* The leader replaces a candidate of the same epoch as the holder of the grant. */
  for (other : 0 .. CANDIDATE_COUNT - 1) {
    if
    :: other != c && candidates[other].epoch == CANDIDATE.epoch ->
       candidates[other].running_voters = candidates[other].running_voters & ~BIT(r)
    :: else
    fi
  }
#endif
  records = CANDIDATE.log & ~REPLICA.log;
  if
#ifdef WITHOUT_TRUNCATION_LIMIT
  :: !has_record && !IS_PREFIX(REPLICA.log, CANDIDATE.log) -> REPLICA.log = 0
#endif
#ifdef WITHOUT_LOG_MATCHING
  :: has_record && records && IS_PREFIX(REPLICA.log, CANDIDATE.log) -> REPLICA.log = REPLICA.log | LOWEST_BIT(records)
#else
  :: has_record && records -> REPLICA.log = REPLICA.log & CANDIDATE.log | LOWEST_BIT(records)
#endif
  :: else
  fi;
  if
  :: !REPLICA.is_verified && (IS_VERIFIED_BY_ELECTION || IS_VERIFIED_BY_CATCH_UP) ->
     REPLICA.is_verified = true;
     CANDIDATE.running_voters = CANDIDATE.running_voters & ~BIT(r);
     REPLICA.binding_log = 0
  :: else
  fi;
  update_marker();
  records = REPLICA.log & CANDIDATE.log;
#ifdef WITHOUT_LOG_MATCHING
  /* A mismatching record counts as the leader's record of the same index. */
  records = records | (REPLICA.log != records -> LOWEST_BIT(CANDIDATE.log & ~records) : 0);
#endif
  if
#ifdef WITHOUT_VERIFIED_ACKNOWLEDGEMENTS
  :: MAY_COMMIT(records) ->
#else
  :: REPLICA.is_verified && MAY_COMMIT(records) ->
#endif
     CANDIDATE.acknowledged[r] = CANDIDATE.acknowledged[r] | records;
     records = QUORUM_LOG(c);
     commit_records(records)
  :: else
  fi;
  check_durability();
  prune_candidates()
}

/* A record has no effect before its first delivery, so it is created in that step. */
#define MAY_CREATE_RECORD (ACCEPTS_LEADER && IS_PREFIX(CANDIDATE.log, REPLICA.log))

/*
 * Only the two other replicas can commit a binding, so the leader waits until they are verified. A start has one
 * binding here, the one that may succeed.
 */
#define MAY_BIND_DISK(index) (!replicas[index].is_verified && replicas[index].binding_log == 0 && \
                              replicas[(index + 1) % REPLICA_COUNT].is_verified && \
                              replicas[(index + 2) % REPLICA_COUNT].is_verified)
#define UNVERIFIED_REPLICA (!replicas[0].is_verified -> 0 : (!replicas[1].is_verified -> 1 : 2))

inline bind_disk() {
  printf("candidate %d binds the disk of replica %d\n", c, UNVERIFIED_REPLICA);
  CANDIDATE.log = CANDIDATE.log | NEXT_RECORD(c);
  replicas[UNVERIFIED_REPLICA].binding_log = CANDIDATE.log
}

/* Faults */

/* Rule 1. */
#ifdef WITHOUT_MARKER_COMPARISON
#define IS_VERIFIED_BY_MARKER REPLICA.has_marker
#elif defined(WITHOUT_MARKER_EPOCH)
#define IS_VERIFIED_BY_MARKER (REPLICA.has_marker && REPLICA.log >= REPLICA.marker_log)
#else
#define IS_VERIFIED_BY_MARKER (REPLICA.has_marker && REPLICA.promised_epoch >= REPLICA.marker_epoch && \
                               REPLICA.log >= REPLICA.marker_log)
#endif

inline undo_catch_up() {
  REPLICA.log = DURABLE_LOG(r);
  REPLICA.is_provisional = false;
  REPLICA.retained_log = 0
}

/* Keeps any prefix of the log of a replica that has just restarted without a marker. */
inline truncate_provisionally() {
  REPLICA.is_provisional = true;
  REPLICA.retained_log = REPLICA.log;
  REPLICA.log = 0;
  do
  :: REPLICA.log != REPLICA.retained_log -> REPLICA.log = REPLICA.log | LOWEST_BIT(REPLICA.retained_log & ~REPLICA.log)
  :: break
  od
}

inline restart_replica(is_reboot) {
  undo_catch_up();
  if
  :: is_reboot -> REPLICA.has_marker = false; REPLICA.marker_epoch = 0; REPLICA.marker_log = 0
  :: else
  fi;
  REPLICA.is_verified = IS_VERIFIED_BY_MARKER;
  printf("replica %d restarts: promised_epoch=%d log=%d is_verified=%d\n", r, REPLICA.promised_epoch, REPLICA.log,
         REPLICA.is_verified);
  update_marker();
  REPLICA.binding_log = 0;
  for (other : 0 .. CANDIDATE_COUNT - 1) {
    candidates[other].running_voters = candidates[other].running_voters & ~BIT(r)
  }
  check_durability();
  prune_candidates()
}

/* Chooses a lower or equal promise, and any prefix of the log of a leader that this promise allows. */
inline restore_old_disk() {
  undo_catch_up();
  do
  :: REPLICA.promised_epoch > 0 -> REPLICA.promised_epoch--
  :: break
  od;
  REPLICA.log = 0;
  if
  :: CANDIDATE.phase == leading && CANDIDATE.epoch <= REPLICA.promised_epoch ->
     do
     :: REPLICA.log != CANDIDATE.log -> REPLICA.log = REPLICA.log | LOWEST_BIT(CANDIDATE.log & ~REPLICA.log)
     :: break
     od
  :: true
  fi;
  REPLICA.has_lost_state = true
}

/* One replica at a time may lack state: that is the tolerated set. Otherwise, any number may have unreadable blocks. */
#define IS_SET_ON_PEER(field) (replicas[(r + 1) % REPLICA_COUNT].field || replicas[(r + 2) % REPLICA_COUNT].field)
#define MAY_LOSE_STATE (!IS_SET_ON_PEER(has_lost_state) && !IS_SET_ON_PEER(is_provisional))

/* All exchanges between candidate c and replica r. */
proctype exchange_messages(byte c; byte r) {
end:
  do
  :: d_step { CANDIDATE.phase == voting && !(CANDIDATE.voters & BIT(r)) && CAN_GRANT ->
              grant_epoch();
              prune_candidates() }
  :: d_step { CANDIDATE.phase == failed && REPLICA.promised_epoch < CANDIDATE.epoch ->
              REPLICA.promised_epoch = CANDIDATE.epoch;
              update_marker();
              prune_candidates() }
  :: d_step { CANDIDATE.phase == voting && (IS_QUORUM(CANDIDATE.verified_voters) || IS_UNANIMOUS) && r == 0 ->
              start_recheck();
              prune_candidates() }
  :: d_step { CANDIDATE.phase == rechecking && (CANDIDATE.pending_rechecks & BIT(r)) && PASSES_RECHECK(c, r) ->
              finish_recheck() }
  :: d_step { MAY_CREATE_RECORD && c < BATCH_COUNT && !CANDIDATE.has_batch ->
              CANDIDATE.has_batch = true;
              CANDIDATE.log = CANDIDATE.log | NEXT_RECORD(c);
              append_records(true) }
  :: d_step { MAY_CREATE_RECORD && MAY_BIND_DISK(UNVERIFIED_REPLICA) && NEXT_RECORD(c) != 0 ->
              bind_disk();
              append_records(true) }
  :: d_step { ACCEPTS_LEADER -> append_records(true) }
  :: d_step { ACCEPTS_LEADER -> append_records(false) }
  /* By symmetry, the nth fault needs only the first n replicas. */
  :: atomic { fault_count < MAX_FAULT_COUNT && r <= fault_count ->
              fault_count++;
              if
              :: MAY_LOSE_STATE -> restore_old_disk()
              :: true
              fi;
              if
              :: d_step { restart_replica(true) }
              :: d_step { restart_replica(false) }
#ifdef UNREADABLE_BLOCKS
              :: !IS_SET_ON_PEER(has_lost_state) -> d_step { restart_replica(true) }; truncate_provisionally()
#endif
              fi }
  od
}

proctype cut_power() {
  byte r;
end:
  do
  :: d_step { fault_count < MAX_FAULT_COUNT ->
              fault_count++;
              for (r : 0 .. REPLICA_COUNT - 1) { restart_replica(true) }
              r = 0 }
  od
}

init {
  byte c, r;
  atomic {
    for (c : 0 .. CANDIDATE_COUNT - 1) {
      if
      :: c == 0 -> CANDIDATE.epoch = 1
      :: c > 0 -> CANDIDATE.epoch = candidates[c - 1].epoch + 1
      :: c > 0 -> CANDIDATE.epoch = candidates[c - 1].epoch
      fi;
      for (r : 0 .. REPLICA_COUNT - 1) { run exchange_messages(c, r) }
    }
    run cut_power()
  }
}
