/*
 * Copied, rebound and trusted disks, and elections without a verified quorum.
 *
 * A number stands for one disk ID. 0, 1 and 2 are the members a, b and c. 3 is a copy of 0, which is made at any time
 * while 0 keeps running. 4 is b after a reboot, which ends 1. A topology is the set of the bound IDs. Candidate c has
 * epoch c + 1, and creates epoch_start (bit 5c) and up to four other records. A log is the set of its records, so the
 * log with the higher position is the higher number.
 *
 * With UNREADABLE_BLOCKS, 1 starts bound but with a provisional truncation: until it is verified, a reboot undoes its
 * appends. With EMPTY_VOTER, an empty disk named c may vote beside 0 and b, and 0 may become unverified once a record
 * has unbound it. Defining a WITHOUT_ macro removes one rule.
 */
#ifndef CANDIDATE_COUNT
#define CANDIDATE_COUNT 2
#endif
/* Records other than epoch_start, of all candidates together. At most 4. */
#ifndef MAX_RECORD_COUNT
#define MAX_RECORD_COUNT 4
#endif

#define DISK_COUNT 5
#define BIT(index) (1 << (index))
#define IS_PREFIX(prefix, log) (((prefix) & ~(log)) == 0)
#define LOWEST_BIT(records) ((records) & -(records))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define EPOCH_START(c) BIT(5 * (c))
#define IDS_OF_A (BIT(0) | BIT(3))
#define IDS_OF_B (BIT(1) | BIT(4))
#define IDS_OF_NAMES(ids) (((ids) & IDS_OF_A -> IDS_OF_A : 0) | ((ids) & IDS_OF_B -> IDS_OF_B : 0) | (ids))
#define COUNT_NAMES(ids) ((((ids) & IDS_OF_A) != 0) + (((ids) & IDS_OF_B) != 0) + (((ids) & BIT(2)) != 0))
#ifdef WITHOUT_EXACT_ANCESTRY
#define WITH_DESCENDANTS(ids) ((ids) | ((ids) & 3) << 3 | ((ids) & BIT(3)) >> 3)
#else
#define WITH_DESCENDANTS(ids) ((ids) | ((ids) & 3) << 3)
#endif

typedef Disk {
  byte promised_epoch;
  short log
}

typedef Candidate {
  bool is_leading;
  byte voters;
  byte verified_voters;
  byte trusted_voters;
  byte bound_voters; /* epoch_start binds and verifies them. */
  byte awaited_voters;  /* They must first store epoch_start. */
  byte topology;
  short log;
  short committed_log;
  short acknowledged[DISK_COUNT] /* Without the records that it has committed. */
}

Disk disks[DISK_COUNT];
Candidate candidates[CANDIDATE_COUNT];
byte topologies[5 * CANDIDATE_COUNT]; /* In force at each record. */
#ifdef UNREADABLE_BLOCKS
#define PROVISIONAL_IDS BIT(1)
#else
#define PROVISIONAL_IDS 0
#endif
byte running_ids = 7, verified_ids = 7 - PROVISIONAL_IDS, trusted_ids;
byte declared_ids; /* Those that the operator has ever trusted. */
byte binding_candidates; /* Those that have told b, with their request for its vote, that they may bind 3. */
bool was_original_unbound;
byte record_count;
short committed_log;
hidden short replaced_ids, record, holders, member, bit_index, topology;

#define DISK disks[d]
#define CANDIDATE candidates[c]

#ifdef WITHOUT_NEWEST_ID
#define COUNTED_IDS(topology) WITH_DESCENDANTS(topology)
#else
#define COUNTED_IDS(topology) (topology)
#endif

#ifdef WITHOUT_TRUST_LIMIT
#define TRUSTED_IDS(topology) CANDIDATE.trusted_voters
#else
#define TRUSTED_IDS(topology) (CANDIDATE.trusted_voters & WITH_DESCENDANTS(topology))
#endif

#ifdef EMPTY_VOTER
#define HAS_ALL_VOTES (COUNT_NAMES(CANDIDATE.voters | (CANDIDATE.voters & BIT(0) -> BIT(2) : 0)) == 3)
#else
#define HAS_ALL_VOTES (COUNT_NAMES(CANDIDATE.voters) == 3)
#endif

inline create_record() {
  bit_index = 5 * c;
  do
  :: CANDIDATE.log & BIT(bit_index) -> bit_index++
  :: else -> break
  od;
  CANDIDATE.log = CANDIDATE.log | BIT(bit_index);
  topologies[bit_index] = CANDIDATE.topology;
  was_original_unbound = was_original_unbound || !(CANDIDATE.topology & BIT(0))
}

inline count_votes() {
  topology = 7;
  for (bit_index : 0 .. 5 * CANDIDATE_COUNT - 1) {
    topology = (CANDIDATE.log & BIT(bit_index) -> topologies[bit_index] : topology)
  }
  holders = CANDIDATE.verified_voters & COUNTED_IDS(topology);
  member = TRUSTED_IDS(topology) |
           CANDIDATE.voters & ~CANDIDATE.verified_voters & ~CANDIDATE.trusted_voters & WITH_DESCENDANTS(topology);
  replaced_ids = 0;
#ifndef WITHOUT_RECORDED_BINDING
  for (bit_index : 0 .. c) {
    replaced_ids = ((CANDIDATE.voters & BIT(4)) && (binding_candidates & BIT(bit_index)) &&
                    CANDIDATE.log < EPOCH_START(bit_index) -> BIT(0) : replaced_ids)
  }
#endif
  /* The verified voters that count beside a trusted one. */
  record = holders & ~IDS_OF_NAMES(replaced_ids);
#ifdef WITHOUT_BOUND_DISK_ID
  replaced_ids = 0;
#endif
  if
  :: COUNT_NAMES(holders) >= 2 -> CANDIDATE.is_leading = true
  :: COUNT_NAMES(holders) < 2 && COUNT_NAMES(record | TRUSTED_IDS(topology)) >= 2 ->
     CANDIDATE.bound_voters = TRUSTED_IDS(topology)
  :: COUNT_NAMES(holders) < 2 && COUNT_NAMES(record | TRUSTED_IDS(topology)) < 2 && HAS_ALL_VOTES &&
     COUNT_NAMES((holders | member) & ~replaced_ids) >= 2 &&
     (!(member & BIT(3)) || !(CANDIDATE.voters & (BIT(4) | PROVISIONAL_IDS)) || (binding_candidates & BIT(c))) ->
     CANDIDATE.bound_voters = member
  :: else
  fi;
  if
  :: CANDIDATE.is_leading || CANDIDATE.bound_voters ->
     printf("candidate %d wins, and binds the set %d\n", c, CANDIDATE.bound_voters);
     CANDIDATE.is_leading = true;
#ifndef WITHOUT_AWAITED_VOTERS
     CANDIDATE.awaited_voters = (CANDIDATE.bound_voters ->
                                 CANDIDATE.verified_voters | CANDIDATE.trusted_voters | CANDIDATE.voters & topology : 0);
#endif
     CANDIDATE.topology = topology & ~IDS_OF_NAMES(CANDIDATE.bound_voters) | CANDIDATE.bound_voters;
     CANDIDATE.voters = 0;
     CANDIDATE.verified_voters = 0;
     CANDIDATE.trusted_voters = 0;
     create_record()
  :: else
  fi
}

/* P1 and P3: there is one committed log. */
inline commit_records() {
  for (bit_index : 5 * c .. 5 * c + 4) {
    holders = 0;
    for (member : 0 .. DISK_COUNT - 1) {
      holders = holders | (CANDIDATE.acknowledged[member] & BIT(bit_index) -> BIT(member) : 0)
    }
    holders = holders & COUNTED_IDS(CANDIDATE.topology);
    if
    :: COUNT_NAMES(holders) >= 2 -> CANDIDATE.committed_log = CANDIDATE.log & (2 * BIT(bit_index) - 1)
    :: else
    fi
  }
  for (member : 0 .. DISK_COUNT - 1) {
    CANDIDATE.acknowledged[member] = CANDIDATE.acknowledged[member] & ~CANDIDATE.committed_log
  }
  assert(IS_PREFIX(committed_log, CANDIDATE.committed_log) || IS_PREFIX(CANDIDATE.committed_log, committed_log));
  committed_log = committed_log | CANDIDATE.committed_log
}

#define IS_COMMITTED (CANDIDATE.committed_log == CANDIDATE.log)
#define IS_VERIFIED_BY_ELECTION ((CANDIDATE.bound_voters & BIT(d)) && (DISK.log & EPOCH_START(c)) && \
                                 CANDIDATE.awaited_voters == 0)
#define IS_VERIFIED_BY_CATCH_UP ((CANDIDATE.topology & BIT(d)) && IS_COMMITTED && DISK.log == CANDIDATE.log)

/* Delivers the first record that the disk lacks, if there is one, and the reply. */
inline append_record() {
  printf("candidate %d appends to disk %d\n", c, d);
  DISK.promised_epoch = c + 1;
  record = LOWEST_BIT(CANDIDATE.log & ~DISK.log);
  DISK.log = DISK.log & CANDIDATE.log | record;
  CANDIDATE.awaited_voters = CANDIDATE.awaited_voters & ~(DISK.log & EPOCH_START(c) -> BIT(d) : 0);
  if
  :: IS_VERIFIED_BY_ELECTION || IS_VERIFIED_BY_CATCH_UP ->
     verified_ids = verified_ids | BIT(d);
     trusted_ids = trusted_ids & ~BIT(d);
     CANDIDATE.bound_voters = CANDIDATE.bound_voters & ~BIT(d)
  :: else
  fi;
  if
  :: (verified_ids & BIT(d)) && (DISK.log & EPOCH_START(c)) ->
     CANDIDATE.acknowledged[d] = DISK.log;
     commit_records()
  :: else
  fi
}

#define ACCEPTS_LEADER ((running_ids & BIT(d)) && CANDIDATE.is_leading && DISK.promised_epoch <= c + 1)
/* The last candidate only commits its epoch_start. */
#define CAN_APPEND (CANDIDATE.is_leading && IS_COMMITTED && record_count < MAX_RECORD_COUNT && c < CANDIDATE_COUNT - 1)
#define IS_REVOKED (!(CANDIDATE.topology & IDS_OF_NAMES(BIT(d))))
#ifdef WITHOUT_REVOCATION_FOR_VERIFIED_COPY
#define CAN_BIND (IS_REVOKED || (WITH_DESCENDANTS(CANDIDATE.topology) & BIT(d)))
#else
#define CAN_BIND (IS_REVOKED || (WITH_DESCENDANTS(CANDIDATE.topology) & BIT(d) & ~verified_ids))
#endif

proctype exchange_messages(byte c; byte d) {
end:
  do
  :: d_step { (running_ids & BIT(d)) && !CANDIDATE.is_leading && DISK.promised_epoch <= c &&
              !(CANDIDATE.voters & IDS_OF_NAMES(BIT(d))) ->
              printf("disk %d votes for candidate %d\n", d, c);
              DISK.promised_epoch = c + 1;
              CANDIDATE.voters = CANDIDATE.voters | BIT(d);
              CANDIDATE.verified_voters = CANDIDATE.verified_voters | verified_ids & BIT(d);
              CANDIDATE.trusted_voters = CANDIDATE.trusted_voters | trusted_ids & BIT(d);
              CANDIDATE.log = MAX(CANDIDATE.log, DISK.log);
              if
              :: IS_PREFIX(CANDIDATE.voters, running_ids) -> count_votes()
              :: else
              fi }
  :: d_step { (BIT(d) & (BIT(4) | PROVISIONAL_IDS)) && IS_PREFIX(BIT(3) | BIT(d), running_ids) &&
              !CANDIDATE.is_leading && DISK.promised_epoch <= c ->
              binding_candidates = binding_candidates | BIT(c) }
  :: d_step { ACCEPTS_LEADER -> append_record() }
  :: d_step { (running_ids & BIT(d)) && CAN_APPEND && !(CANDIDATE.topology & BIT(d)) ->
              CANDIDATE.topology = CANDIDATE.topology & ~IDS_OF_NAMES(BIT(d)) | (CAN_BIND -> BIT(d) : 0);
              printf("candidate %d binds the set %d\n", c, CANDIDATE.topology);
              CANDIDATE.bound_voters = CANDIDATE.bound_voters & CANDIDATE.topology;
              record_count++;
              create_record() }
  :: d_step { d == 0 && CAN_APPEND ->
              printf("candidate %d creates a batch\n", c);
              record_count = MAX_RECORD_COUNT;
              create_record() }
  od
}

inline start_descendant(source) {
  printf("disk %d starts with the content of disk %d\n", source + 3, source);
  disks[source + 3].promised_epoch = disks[source].promised_epoch;
  disks[source + 3].log = disks[source].log;
  running_ids = running_ids | BIT(source + 3)
}

inline undo_catch_up() {
  if
  :: !(verified_ids & BIT(1)) ->
#ifdef WITHOUT_RETAINED_BINDING
     binding_candidates = (disks[1].log & committed_log -> 0 : binding_candidates);
#endif
     disks[1].log = 0
  :: else
  fi
}

inline trust_disk(id) {
  printf("the operator trusts disk %d\n", id);
  declared_ids = BIT(id);
  trusted_ids = BIT(id);
  verified_ids = verified_ids & ~BIT(id)
}

/* The operator trusts only a disk that holds everything that was acknowledged under its name. */
proctype operate_disks() {
end:
  do
  :: d_step { !(running_ids & BIT(3)) -> start_descendant(0) }
  :: d_step { running_ids & BIT(1) -> undo_catch_up(); start_descendant(1); running_ids = running_ids & ~BIT(1);
              disks[1].promised_epoch = 0; disks[1].log = 0 }
#ifdef EMPTY_VOTER
  :: d_step { was_original_unbound && (verified_ids & BIT(0)) -> verified_ids = verified_ids & ~BIT(0) }
#endif
  :: d_step { !declared_ids && !was_original_unbound -> trust_disk(0) }
  :: d_step { !declared_ids && (running_ids & BIT(4)) -> trust_disk(4) }
  od
}

init {
  byte c, d;
  atomic {
    for (c : 0 .. CANDIDATE_COUNT - 1) {
      for (d : 0 .. DISK_COUNT - 1) { run exchange_messages(c, d) }
    }
    run operate_disks()
  }
}
