/*
 * Which servers a recovery election needs after the log has moved. It must never adopt the log of former members.
 * lease.pml covers a recovery among the current members, and joint_consensus.pml competing leaders.
 *
 * One leader changes the members as HISTORY says. Record 2g - 1 is the joint topology of generation g, and record 2g
 * its final one. A log is its last index, and each record reaches any subset of the servers. Then all lose power, and
 * each server is absent or returns with an intact, empty, old or damaged disk. The current members keep a quorum of
 * intact disks. The other disks are unrestricted, with the one exception of IS_TOLERATED.
 *
 * Defining a WITHOUT_ macro removes one rule. WITNESS_MAJORITY_RULE selects the rule of release 0.3.0.
 */
#define BIT(index) (1 << (index))
#define COUNT_FOUR(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define COUNT(set) (COUNT_FOUR(set) + COUNT_FOUR((set) >> 4))
#define GENERATION(index) (((index) + 1) / 2)

/* The sets of servers are bit masks. */
#if HISTORY == 1 /* {0, 1, 2}, {1, 2, 3}, {2, 3, 4}. Servers 3 and 4 are added just before they become members. */
#define SERVER_COUNT 5
#define LAST_INDEX 4
#define CONFIGURATION(generation) (7 << (generation))
#define KNOWN_SERVERS(index) ((8 << GENERATION(index)) - 1)
#elif HISTORY == 2 /* resize-log from {0, 1, 2, 3, 4} to {2, 3, 4}, then {3, 4, 5} and {4, 5, 6}. */
#define SERVER_COUNT 7
#define LAST_INDEX 6
#define CONFIGURATION(generation) ((generation) == 0 -> 31 : 14 << (generation))
#define KNOWN_SERVERS(index) 127
#elif HISTORY == 3 /* The members of history 1, among eight servers that every topology lists. */
#define SERVER_COUNT 8
#define LAST_INDEX 4
#define CONFIGURATION(generation) (7 << (generation))
#define KNOWN_SERVERS(index) 255
#endif

#define OLD_MEMBERS(index) CONFIGURATION((index) / 2)
#define NEW_MEMBERS(index) CONFIGURATION(GENERATION(index))
#define MEMBERS(index) (OLD_MEMBERS(index) | NEW_MEMBERS(index))
#define IS_MAJORITY(set, members) (2 * COUNT((set) & (members)) > COUNT(members))
#define IS_QUORUM(set, index) (IS_MAJORITY(set, OLD_MEMBERS(index)) && IS_MAJORITY(set, NEW_MEMBERS(index)))

byte logs[SERVER_COUNT];
byte witnessed_generations[SERVER_COUNT];
byte commit_index, adopted_index, server;
byte holders, witnesses;
byte absent_servers, uninformed_servers, empty_disks, old_disks, damaged_disks;

#define LOST_DISKS (empty_disks | old_disks | damaged_disks)
#define OTHER_SERVERS (KNOWN_SERVERS(adopted_index) & ~MEMBERS(adopted_index))
#define ABSENT_COUNT COUNT(absent_servers & OTHER_SERVERS)

/*
 * Old copies of most former members give the election the same input as a power loss at the time of the copies. They
 * are exposed only if their topology lists the current members, and none of those has missed the change.
 */
#ifdef WITHOUT_LISTED_MEMBERS
#define ARE_MEMBERS_LISTED true
#else
#define ARE_MEMBERS_LISTED ((MEMBERS(commit_index) & ~KNOWN_SERVERS(adopted_index)) == 0)
#endif
#ifdef WITHOUT_INFORMED_MEMBERS
#define ARE_MEMBERS_INFORMED true
#else
#define ARE_MEMBERS_INFORMED ((MEMBERS(commit_index) & uninformed_servers) == 0)
#endif
#define IS_TOLERATED (IS_QUORUM(~old_disks, adopted_index) || (ARE_MEMBERS_LISTED && ARE_MEMBERS_INFORMED))

#if defined(WITHOUT_BOUND_MEMBER_DISKS) || defined(WITNESS_MAJORITY_RULE)
#define HAS_MEMBER_EVIDENCE true
#else
#define HAS_MEMBER_EVIDENCE ((empty_disks & MEMBERS(adopted_index)) == 0)
#endif

#if defined(WITNESS_MAJORITY_RULE)
#define HAS_ENOUGH_SERVERS (2 * ABSENT_COUNT <= COUNT(OLD_MEMBERS(adopted_index)) || \
                            IS_MAJORITY(~(absent_servers | empty_disks), OTHER_SERVERS))
#elif defined(WITHOUT_AWAITED_SERVERS)
#define HAS_ENOUGH_SERVERS true
#elif defined(WITHOUT_SMALLEST_QUORUM)
#define HAS_ENOUGH_SERVERS (2 * ABSENT_COUNT <= COUNT(OLD_MEMBERS(adopted_index)))
#else
#define HAS_ENOUGH_SERVERS (ABSENT_COUNT < 2)
#endif

/* Without lagging members, a counterexample is the one that was seen on real processes. */
#ifdef CURRENT_MEMBERS_RECEIVE_ALL_RECORDS
#define IS_DELIVERY_OPTIONAL (!(NEW_MEMBERS(commit_index) & BIT(server)))
#else
#define IS_DELIVERY_OPTIONAL true
#endif

/* Each step that the protocol would not take blocks, which ends that path. */
inline commit_next_record() {
  commit_index++;
  for (server : 0 .. SERVER_COUNT - 1) {
    if
    :: MEMBERS(commit_index) & BIT(server) ->
       logs[server] = commit_index;
       holders = holders | BIT(server);
#if !defined(WITHOUT_GENERATION_BEFORE_ACKNOWLEDGEMENT) && !defined(WITNESS_MAJORITY_RULE)
       witnessed_generations[server] = GENERATION(commit_index)
#endif
    :: IS_DELIVERY_OPTIONAL
    fi;
#ifdef WITNESS_MAJORITY_RULE
    if
    :: commit_index % 2 == 1 && (KNOWN_SERVERS(commit_index) & ~OLD_MEMBERS(commit_index) & BIT(server)) ->
       witnessed_generations[server] = GENERATION(commit_index);
       witnesses++
    :: true
    fi
#endif
  }
end_without_quorum:
  IS_QUORUM(holders, commit_index);
#ifdef WITNESS_MAJORITY_RULE
end_without_witnesses:
  commit_index % 2 == 0 || 2 * witnesses >= COUNT(KNOWN_SERVERS(commit_index) & ~OLD_MEMBERS(commit_index));
#endif
  holders = 0;
  witnesses = 0
}

/* A server that reports a later log or generation prevents the adoption of adopted_index. */
#define REPORTS_NO_LATER_GENERATION (witnessed_generations[server] <= GENERATION(adopted_index))

inline restart_server() {
  if
  :: !(MEMBERS(adopted_index) & BIT(server)) -> absent_servers = absent_servers | BIT(server)
  :: logs[server] <= adopted_index && REPORTS_NO_LATER_GENERATION ->
     uninformed_servers = uninformed_servers | BIT(server)
  :: empty_disks = empty_disks | BIT(server)
  :: old_disks = old_disks | BIT(server)
#ifndef WITNESS_MAJORITY_RULE
  :: logs[server] > adopted_index && REPORTS_NO_LATER_GENERATION -> damaged_disks = damaged_disks | BIT(server)
#endif
  fi;
  logs[server] = 0;
  witnessed_generations[server] = 0
}

init {
  do
  :: commit_index < LAST_INDEX -> commit_next_record()
  :: commit_index > 0 -> break
  od;
  do
  :: adopted_index + 1 < commit_index -> adopted_index++
  :: break
  od;
  for (server : 0 .. SERVER_COUNT - 1) { restart_server() }
  if
  :: IS_QUORUM(~LOST_DISKS, commit_index) && COUNT(old_disks) <= MAX_OLD_DISK_COUNT && IS_TOLERATED ->
     assert(!(IS_QUORUM(~(empty_disks | damaged_disks), adopted_index) && HAS_MEMBER_EVIDENCE && HAS_ENOUGH_SERVERS))
  :: else
  fi
}
