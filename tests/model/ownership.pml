/*
 * Owner leases (I16) for one actor and three engines. Engine e holds lease e + 1, and engine 0 starts as the owner.
 *
 * The leader decides one request at a time on `decided`, and releases its replies when it commits. A failover discards
 * the replies in flight, and either adopts or discards their decisions. A request that was once sent may be decided
 * again at any time, which covers resends and delayed copies. A lease may end at any time, because safety must not
 * depend on its TTL; only the last engine never loses its lease.
 *
 * The application's policy: on each end of a lease, the first live engine claims the actors of all ended leases.
 * Engines 1 and 2 may also claim the actor for a player, with or without expected_owner, and abandon that call.
 *
 * Checked: no commit follows the end of its lease; no claim takes the actor from a live lease that it does not name; and
 * when nothing is pending, the actor has a current session at a live engine, unless its live owner has released it.
 *
 * Defining a WITHOUT_ macro removes one rule.
 */
#define ENGINE_COUNT 3
#ifndef MAX_OPTIONAL_COUNT
#define MAX_OPTIONAL_COUNT 4 /* Of ends, failovers, delayed copies, claims for players, timeouts and closes. */
#endif
#define BIT(index) (1 << (index))
#define NONE 3

typedef Rows {
  byte live_leases;
  byte owner;
  byte generation;
  byte token;
  bool is_released;
  bool is_idle /* Only for the check: a live owner has released the actor. */
}

/* Stands for a version, by what has changed after it. */
typedef Claim {
  bool is_sent;
  bool is_waiting;
  bool is_abandoned;
  bool is_for_player;
  byte token;
  byte expected_owner;
  byte live_leases;
  byte generation;
  bool is_released;
  mtype reply;
  byte reply_generation
}

mtype = { opened, conflict, refused };

Rows decided, committed;
Claim claims[ENGINE_COUNT];
Claim delayed; /* A copy of an earlier claim of delayed_engine. */
byte delayed_engine;
byte sessions[ENGINE_COUNT];        /* The generation of each engine's open session, or 0. */
byte closed_sessions[ENGINE_COUNT]; /* Its commits and its release may still arrive. */
byte pending_releases;
byte pending_events[ENGINE_COUNT];  /* The ends that the engine has not handled. */
byte previous_owner;                /* What a stale read returns. */
byte token_count, optional_count;
bool has_batch;
hidden byte other, listed_owner, scanned_leases;

#define IS_LIVE(rows, lease) (lease != NONE && (rows.live_leases & BIT(lease)) != 0)
#define IS_OPTIONAL optional_count < MAX_OPTIONAL_COUNT
#define FIRST_LIVE (committed.live_leases & 1 -> 0 : (committed.live_leases & 2 -> 1 : 2))

#ifdef WITHOUT_BATCHES_IN_FLIGHT
#define CHECKED committed
#else
#define CHECKED decided
#endif

inline copy_rows(target, source) {
  target.live_leases = source.live_leases;
  target.owner = source.owner;
  target.generation = source.generation;
  target.token = source.token;
  target.is_released = source.is_released;
  target.is_idle = source.is_idle
}

inline clear_claim(claim) {
  claim.is_sent = false;
  claim.is_waiting = false;
  claim.is_abandoned = false;
  claim.is_for_player = false;
  claim.token = 0;
  claim.expected_owner = 0;
  claim.live_leases = 0;
  claim.generation = 0;
  claim.is_released = false;
  claim.reply = 0;
  claim.reply_generation = 0
}

inline name_version(claim, source) {
  claim.live_leases = source.live_leases;
  claim.generation = source.generation;
  claim.is_released = source.is_released
}

inline start_claim(expected, for_player) {
  token_count++;
  claims[e].is_waiting = true;
  claims[e].is_for_player = for_player;
  claims[e].token = token_count;
  claims[e].expected_owner = expected;
  name_version(claims[e], committed)
}

#ifdef WITHOUT_OWNER_VERSION
#define HAS_OWNER_CHANGED(claim) false
#else
#define HAS_OWNER_CHANGED(claim) (claim.generation != CHECKED.generation || claim.is_released != CHECKED.is_released)
#endif
#ifdef WITHOUT_END_VERSION
#define HAS_OWNER_ENDED(claim) false
#else
#define HAS_OWNER_ENDED(claim) (IS_LIVE(claim, CHECKED.owner) && !IS_LIVE(CHECKED, CHECKED.owner))
#endif
#ifdef WITHOUT_LIVE_CLAIMANT
#define HAS_CLAIMANT_ENDED(lease) false
#else
#define HAS_CLAIMANT_ENDED(lease) !IS_LIVE(decided, lease)
#endif
#ifdef WITHOUT_EXCLUSIVE_CLAIM
#define IS_OWNED(claim, lease) false
#else
#define IS_OWNED(claim, lease) \
  (IS_LIVE(CHECKED, CHECKED.owner) && CHECKED.owner != lease && CHECKED.owner != claim.expected_owner)
#endif

/* O3 and O4. */
inline decide_claim(claim, lease) {
  has_batch = true;
  if
  :: HAS_CLAIMANT_ENDED(lease) -> claim.reply = refused
  :: else ->
    if
    :: decided.token == claim.token -> claim.reply = opened
    :: decided.token != claim.token && IS_OWNED(claim, lease) -> claim.reply = refused
    :: decided.token != claim.token && !IS_OWNED(claim, lease) && (HAS_OWNER_CHANGED(claim) || HAS_OWNER_ENDED(claim)) ->
      claim.reply = conflict
    :: else ->
      assert(!IS_LIVE(decided, decided.owner) || decided.owner == lease || decided.owner == claim.expected_owner);
      assert(IS_LIVE(decided, lease));
      decided.owner = lease;
      decided.generation++;
      decided.token = claim.token;
      decided.is_released = false;
      decided.is_idle = false;
      claim.reply = opened
    fi
  fi;
  claim.reply_generation = (claim.reply == opened -> decided.generation : 0)
}

inline close_session(engine, generation) {
  closed_sessions[engine] = generation;
  pending_releases = pending_releases | BIT(engine)
}

/* O4: the library repeats a claim until it is decided, and releases one that it cannot deliver. */
inline handle_reply(engine) {
  if
  :: claims[engine].reply == 0
  :: claims[engine].reply == conflict && !claims[engine].is_abandoned ->
    claims[engine].reply = 0;
    name_version(claims[engine], committed)
  :: claims[engine].reply == opened && !claims[engine].is_abandoned ->
    sessions[engine] = claims[engine].reply_generation;
    clear_claim(claims[engine])
#ifndef WITHOUT_RELEASE_OF_UNDELIVERED_CLAIM
  :: claims[engine].reply == opened && claims[engine].is_abandoned ->
    close_session(engine, claims[engine].reply_generation);
    clear_claim(claims[engine])
#endif
  :: else -> clear_claim(claims[engine])
  fi
}

inline commit_batch() {
  for (other : 0 .. ENGINE_COUNT - 1) {
    pending_events[other] =
        (IS_LIVE(decided, other) -> pending_events[other] | (committed.live_leases & ~decided.live_leases) : 0)
  }
#ifdef WITHOUT_CONFIRMED_LISTING
  previous_owner = (decided.owner != committed.owner -> committed.owner : previous_owner);
#endif
  copy_rows(committed, decided)
}

/* L2 and O1. A commit changes no ownership, so the check is all that remains of it. */
inline check_commit(engine, session_generation) {
  if
  :: session_generation != decided.generation
#ifndef WITHOUT_FENCE_BY_LEASE
  :: decided.owner != NONE && !IS_LIVE(decided, decided.owner)
#endif
#ifndef WITHOUT_FENCE_BY_RELEASE
  :: decided.is_released
#endif
  :: else -> assert(IS_LIVE(decided, engine))
  fi
}

#ifdef WITHOUT_CURRENT_RELEASE
#define IS_CURRENT(engine) true
#else
#define IS_CURRENT(engine) (closed_sessions[engine] == decided.generation)
#endif
#ifdef WITHOUT_LIVE_RELEASE
#define CAN_RELEASE(engine) (IS_CURRENT(engine) && decided.owner != NONE)
#else
#define CAN_RELEASE(engine) (IS_CURRENT(engine) && IS_LIVE(decided, decided.owner))
#endif

proctype Engine(byte e) {
  do
  :: d_step { /* The lease expires, or is revoked. */
       IS_OPTIONAL && e < ENGINE_COUNT - 1 && IS_LIVE(decided, e) ->
       optional_count++;
       decided.live_leases = decided.live_leases & ~BIT(e);
       has_batch = true
     }
  :: d_step { /* The policy, and O6. */
       pending_events[e] != 0 && !claims[e].is_waiting ->
#ifdef WITHOUT_RESCAN
       scanned_leases = pending_events[e];
#else
       scanned_leases = ~committed.live_leases;
#endif
       pending_events[e] = 0;
#ifdef WITHOUT_CONFIRMED_LISTING
       listed_owner = previous_owner;
#else
       listed_owner = committed.owner;
#endif
       if
       :: listed_owner != NONE && (scanned_leases & BIT(listed_owner)) && e == FIRST_LIVE -> start_claim(NONE, false)
       :: else
       fi
     }
  :: d_step { IS_OPTIONAL && e > 0 && !claims[e].is_waiting -> optional_count++; start_claim(NONE, true) }
  :: d_step { IS_OPTIONAL && e > 0 && !claims[e].is_waiting -> optional_count++; start_claim(0, true) }
  :: d_step {
       IS_OPTIONAL && claims[e].is_for_player && !claims[e].is_abandoned ->
       optional_count++;
       claims[e].is_abandoned = true
     }
  :: d_step {
       IS_OPTIONAL && claims[e].is_waiting && !delayed.is_sent ->
       optional_count++;
       delayed.is_sent = true;
       delayed_engine = e;
       delayed.token = claims[e].token;
       delayed.expected_owner = claims[e].expected_owner;
       name_version(delayed, claims[e])
     }
  :: d_step { claims[e].is_waiting && claims[e].reply == 0 -> decide_claim(claims[e], e) }
  :: d_step { delayed.is_sent && delayed_engine == e -> decide_claim(delayed, e); clear_claim(delayed); delayed_engine = 0 }
  :: d_step { IS_OPTIONAL && sessions[e] > closed_sessions[e] -> optional_count++; close_session(e, sessions[e]); sessions[e] = 0 }
  :: d_step { /* O5. The library resends a release until a decision of it is committed. */
       (pending_releases & BIT(e)) && (CAN_RELEASE(e) || !has_batch) ->
       if
       :: CAN_RELEASE(e) ->
         decided.is_idle = decided.owner == e && IS_LIVE(decided, e) && sessions[e] != decided.generation;
         decided.owner = NONE;
         decided.token = 0;
         decided.is_released = true;
         has_batch = true
       :: else -> pending_releases = pending_releases & ~BIT(e)
       fi
     }
  od
}

#define IS_PENDING(engine) (claims[engine].is_waiting || pending_events[engine] != 0)

init {
  atomic {
    decided.live_leases = BIT(ENGINE_COUNT) - 1;
    decided.generation = 1;
    copy_rows(committed, decided);
    sessions[0] = 1;
    run Engine(0);
    run Engine(1);
    run Engine(2)
  }
  do
  :: d_step {
       has_batch ->
       commit_batch();
       for (other : 0 .. ENGINE_COUNT - 1) { handle_reply(other) }
       has_batch = false
     }
  :: d_step { /* The next leader adopts the batch. */
       IS_OPTIONAL && has_batch ->
       optional_count++;
       commit_batch();
       for (other : 0 .. ENGINE_COUNT - 1) { claims[other].reply = 0; claims[other].reply_generation = 0 }
       has_batch = false
     }
  :: d_step { /* The next leader lacks the batch. */
       IS_OPTIONAL && has_batch ->
       optional_count++;
       copy_rows(decided, committed);
       for (other : 0 .. ENGINE_COUNT - 1) {
#ifdef WITHOUT_COMMITTED_REPLY
         handle_reply(other);
#endif
         claims[other].reply = 0;
         claims[other].reply_generation = 0
       }
       has_batch = false
     }
  :: d_step {
       for (other : 0 .. ENGINE_COUNT - 1) {
         check_commit(other, sessions[other]);
         check_commit(other, closed_sessions[other])
       }
       assert(has_batch || pending_releases != 0 || IS_PENDING(0) || IS_PENDING(1) || IS_PENDING(2) || committed.is_idle ||
              (IS_LIVE(committed, committed.owner) && sessions[committed.owner] == committed.generation))
     }
  od
}
