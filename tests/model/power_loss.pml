/*
 * Which servers a recovery election needs after the log has moved. It must never adopt the log of former members.
 * lease.pml covers a recovery among the current members, and joint_consensus.pml competing leaders.
 *
 * One leader moves the log from servers {0, 1, 2} to {1, 2, 3} and then to {2, 3, 4}. Record 2g - 1 is the joint
 * topology of generation g, and record 2g its final one. A log is its last index. The leader reaches any subset of the
 * servers. Then all lose power, up to MAX_LOST_DISK_COUNT disks are erased or (one of them) rolled back, and any subset
 * returns. A rolled-back witness is a wrong witness, so only a log member of the first generation is rolled back.
 *
 * Defining a WITHOUT_ macro removes one rule.
 */
#define SERVER_COUNT 8
#define LAST_INDEX 4
#define MAX_LOST_DISK_COUNT 3
#define ALL_SERVERS 255
#define BIT(index) (1 << (index))
#define COUNT_FOUR(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define COUNT(set) (COUNT_FOUR(set) + COUNT_FOUR((set) >> 4))
#define GENERATION(index) (((index) + 1) / 2)
#define OLD_MEMBERS(index) (7 << ((index) / 2))
#define NEW_MEMBERS(index) (7 << GENERATION(index))
#define MEMBERS(index) (OLD_MEMBERS(index) | NEW_MEMBERS(index))
#define IS_QUORUM(set, index) (COUNT((set) & OLD_MEMBERS(index)) >= 2 && COUNT((set) & NEW_MEMBERS(index)) >= 2)

byte logs[SERVER_COUNT];
byte witnessed_generations[SERVER_COUNT];
byte last_index, commit_index;
byte erased_disks, old_disks;
hidden short server, holders, returned, adopted_index, others, witnesses, newest_generation;

inline commit_if_on_quorum() {
  holders = 0;
  for (server : 0 .. SERVER_COUNT - 1) { holders = holders | (logs[server] == last_index -> BIT(server) : 0) }
  commit_index = (IS_QUORUM(holders, last_index) -> last_index : commit_index)
}

/* The final topology needs witnesses: half of the servers other than the old members. */
inline append_topology() {
  holders = 0;
  for (server : 0 .. SERVER_COUNT - 1) {
    holders = holders | (witnessed_generations[server] == GENERATION(last_index) -> BIT(server) : 0)
  }
  others = ALL_SERVERS & ~OLD_MEMBERS(last_index);
#ifdef WITHOUT_AWAITED_WITNESSES
  last_index++
#else
  last_index = last_index + (last_index % 2 == 0 || 2 * COUNT(holders & others) >= COUNT(others))
#endif
}

inline check_every_recovery() {
  for (returned : 0 .. ALL_SERVERS) {
    /* Server 2 is a member of every topology. */
    returned = returned | BIT(2);
    adopted_index = 0;
    newest_generation = 0;
    for (server : 0 .. SERVER_COUNT - 1) {
      if
      :: returned & BIT(server) ->
         adopted_index = (logs[server] > adopted_index -> logs[server] : adopted_index);
#ifndef WITHOUT_WITNESS_REPORTS
         newest_generation = (witnessed_generations[server] > newest_generation -> witnessed_generations[server]
                                                                                 : newest_generation)
#endif
      :: else
      fi
    }
    others = ALL_SERVERS & ~MEMBERS(adopted_index);
#ifdef WITHOUT_BOUND_WITNESSES
    witnesses = returned & others;
#else
    witnesses = returned & others & ~erased_disks;
#endif
    if
    :: (MEMBERS(adopted_index) & ~returned) == 0 && IS_QUORUM(returned & ~erased_disks, adopted_index) &&
#ifndef WITHOUT_WITNESS_MAJORITY
       (COUNT(others & ~returned) < 2 || 2 * COUNT(witnesses) > COUNT(others)) &&
#endif
       newest_generation <= GENERATION(adopted_index) ->
       assert(adopted_index >= commit_index)
    :: else
    fi
  }
  skip /* A loop must not end a d_step. */
}

#define LOST_DISKS (erased_disks | old_disks)
/* The current members keep a quorum of intact disks. */
#define MAY_LOSE_DISK (!(LOST_DISKS & BIT(s)) && COUNT(LOST_DISKS) < MAX_LOST_DISK_COUNT && \
                       IS_QUORUM(~(LOST_DISKS | BIT(s)), commit_index))

/* Servers 5 to 7 are interchangeable. */
#define IS_NEXT_BY_SYMMETRY (s < 6 || witnessed_generations[s - 1] == GENERATION(commit_index))

proctype run_server(byte s) {
end:
  do
  :: d_step { !LOST_DISKS && (MEMBERS(last_index) & BIT(s)) -> logs[s] = last_index; commit_if_on_quorum() }
  :: d_step { !LOST_DISKS && IS_NEXT_BY_SYMMETRY -> witnessed_generations[s] = GENERATION(commit_index) }
  :: d_step { s == 0 && !LOST_DISKS && commit_index == last_index && last_index < LAST_INDEX -> append_topology() }
  :: d_step { MAY_LOSE_DISK -> erased_disks = erased_disks | BIT(s); logs[s] = 0; witnessed_generations[s] = 0 }
  :: d_step { MAY_LOSE_DISK && !old_disks && s < 3 -> old_disks = BIT(s); witnessed_generations[s] = 0 }
  :: d_step { (old_disks & BIT(s)) && logs[s] > 0 -> logs[s]-- }
  :: d_step { s == 0 -> check_every_recovery() }
  od
}

init {
  byte s;
  atomic {
    for (s : 0 .. SERVER_COUNT - 1) { run run_server(s) }
  }
}
