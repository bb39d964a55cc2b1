/*
 * One block with an older version, an acknowledged previous one, and a committed substitute that
 * names the index of the previous one. Only member 0 has that intact. Every voter denies the
 * substitute's original, so any member may undo it; tails.pml covers those denials.
 */

#include "quorum.pml"

#define DOUBT_RETAINS_PREVIOUS_VERSION 1
#define UNDO_READS_NAMED_INDEX 2
#define RELEASE_AWAITS_UNDO 3
#define RELEASE_AWAITS_FILL 4

/* What a member has at one index. */
#define NO_VERSION 0
#define CORRUPT_VERSION 1
#define ACKNOWLEDGED_DATA 2
#define OLDER_DATA 3

byte previous[MEMBER_COUNT];
byte substitute[MEMBER_COUNT];
byte applied_mask; /* These members have the substitute's version, or a gap at its index. */
byte retaining_mask; /* Their record of the doubt has the previous index. */

hidden byte committed_entries_survive, no_stale_read;

#define HAS_DATA(member) \
  (previous[member] == ACKNOWLEDGED_DATA || substitute[member] == ACKNOWLEDGED_DATA)

/* GroupState::is_version_retained(). */
inline reclaim_previous_version() {
  if
  :: substitute[_pid] != NO_VERSION &&
     RULE(DOUBT_RETAINS_PREVIOUS_VERSION, !HAS_BIT(retaining_mask, _pid)) ->
     previous[_pid] = NO_VERSION
  :: else
  fi
}

inline apply_substitute() {
  d_step {
    !HAS_BIT(applied_mask, _pid) ->
    printf("member=%d applies the substitute\n", _pid);
    applied_mask = applied_mask | BIT(_pid);
    retaining_mask = retaining_mask | BIT(_pid);
    substitute[_pid] = CORRUPT_VERSION;
    reclaim_previous_version()
  }
}

inline install_state(source) {
  d_step {
    !HAS_BIT(applied_mask, _pid) && HAS_BIT(applied_mask, source) ->
    printf("member=%d installs the state of source=%d\n", _pid, source);
    applied_mask = applied_mask | BIT(_pid);
    retaining_mask = retaining_mask | (HAS_BIT(retaining_mask, source) -> BIT(_pid) : 0)
  }
}

/* A fill or a repair. */
inline fetch_previous_version(source) {
  d_step {
    previous[_pid] < previous[source] ->
    previous[_pid] = previous[source];
    reclaim_previous_version()
  }
}

inline fetch_substitute(source) {
  d_step {
    HAS_BIT(applied_mask, _pid) && substitute[_pid] <= CORRUPT_VERSION &&
    substitute[_pid] < substitute[source] ->
    printf("member=%d fetches the substitute's version from source=%d\n", _pid, source);
    substitute[_pid] = substitute[source];
    reclaim_previous_version()
  }
}

/* Without the named version, a read below the substitute resolves to the older one. */
inline undo_write() {
  d_step {
    HAS_BIT(retaining_mask, _pid) && substitute[_pid] == CORRUPT_VERSION &&
    previous[_pid] != CORRUPT_VERSION &&
    RULE(UNDO_READS_NAMED_INDEX, previous[_pid] != NO_VERSION) ->
    printf("member=%d undoes the write\n", _pid);
    substitute[_pid] = (previous[_pid] == NO_VERSION -> OLDER_DATA : previous[_pid])
  }
}

inline release_previous_version() {
  d_step {
    HAS_BIT(retaining_mask, _pid) && RULE(RELEASE_AWAITS_FILL, substitute[_pid] != NO_VERSION) &&
    RULE(RELEASE_AWAITS_UNDO, substitute[_pid] != CORRUPT_VERSION) ->
    printf("member=%d releases the previous version\n", _pid);
    retaining_mask = retaining_mask & ~BIT(_pid);
    reclaim_previous_version()
  }
}

inline check_block() {
  d_step {
    no_stale_read = substitute[_pid] != OLDER_DATA;
    assert(no_stale_read);
    committed_entries_survive = HAS_DATA(0) || HAS_DATA(1) || HAS_DATA(2);
    assert(committed_entries_survive)
  }
}

active [MEMBER_COUNT] proctype run_member() provided (applied_mask != 0) {
end:
  do
  :: apply_substitute()
  :: undo_write()
  :: release_previous_version()
  :: check_block()
  FOR_EACH_MEMBER(install_state)
  FOR_EACH_MEMBER(fetch_previous_version)
  FOR_EACH_MEMBER(fetch_substitute)
  od
}

/* Member 1 has applied its substitute, and member 2 has a gap at the previous index. */
init {
  d_step {
    previous[0] = ACKNOWLEDGED_DATA;
    previous[1] = CORRUPT_VERSION;
    substitute[1] = CORRUPT_VERSION;
    retaining_mask = BIT(1);
    applied_mask = BIT(1)
  }
}
