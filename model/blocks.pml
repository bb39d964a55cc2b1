/*
 * Block versions under a correct log: skips, gaps, fills, reads and the deletion of a retired copy.
 * log.pml checks the log, so one sequence of writes stands for all terms here, and any member,
 * complete or not, may be the primary.
 *
 * Parameters: MAX_INDEX (at most 4), BLOCK_COUNT (1 or 2), MAX_SKIP_COUNT.
 * Features: REPLACED_MEMBER=0..2, and WITH_TERM_DROPS, in which each entry has a term of its own.
 */

#include "quorum.pml"

#define SKIP_APPLIES_DURABLE_ENTRIES 1
#define READ_CHECKS_GAPS 2
#define READ_AWAITS_APPLY 3
#define SOURCE_HAS_APPLIED 4
#define SOURCE_HAS_NO_GAP 5
#define GAP_CLOSE_AWAITS_SOURCE_INDEX 6
#define FILL_KEEPS_NEWER_VERSION 7
#define DELETE_AWAITS_COMPLETE_VOTERS 8
#define DELETE_AWAITS_FINAL_APPLY 9
#define SKIP_AWAITS_COMMIT 10
#define TERM_DROP_NEEDS_OWN_COPY 11
#define TERM_DROP_NEEDS_PEER_COPY 12
#define TERM_DROP_AWAITS_PEER_APPLY 13

#define NO_BLOCK BLOCK_COUNT
/* The mask of the indexes above `low`, up to and including `high`. */
#define INDEX_RANGE(low, high) ((BIT((high) + 1) - 1) & ~(BIT((low) + 1) - 1))

/* An entry writes one block, or is a configuration and writes NO_BLOCK. */
byte written_block[MAX_INDEX + 1];
byte last_index, commit_index, joint_index, final_index;
#define HEAD_VERSION (final_index != 0 -> FINAL : (joint_index != 0 -> JOINT : INITIAL))

byte durable_index[MEMBER_COUNT];
byte applied_index[MEMBER_COUNT];
byte gap_mask[MEMBER_COUNT];
byte dropped_mask[MEMBER_COUNT]; /* The indexes whose terms the member's history lacks. */
byte block_version[MEMBER_COUNT * BLOCK_COUNT]; /* The index of the write that the member holds. */
#define BLOCK_VERSION(member, block) block_version[(member) * BLOCK_COUNT + (block)]

/* A fill scans the blocks in order. Each step may use another source. */
byte fill_mask[MEMBER_COUNT];
byte fill_cursor[MEMBER_COUNT];
byte fill_required_index[MEMBER_COUNT];

byte skip_count;
byte report_mask; /* Voters that have reported themselves complete. A report may be stale. */
byte deleted_mask;
#define EXISTS(member) \
  (!HAS_BIT(deleted_mask, member) && (HAS_BIT(OLD_VOTERS, member) || joint_index != 0))

hidden byte ordinal, peer, block, watermark, member_mask, latest_index, needs_apply;
hidden byte two_copies, no_stale_read;

inline advance_commit_index() {
  for (ordinal : commit_index + 1 .. last_index) {
    member_mask = 0;
    for (peer : 0 .. MEMBER_COUNT - 1) {
      member_mask = member_mask | (durable_index[peer] >= ordinal -> BIT(peer) : 0)
    }
    commit_index = (HAS_QUORUM(member_mask, HEAD_VERSION) -> ordinal : commit_index)
  }
  skip
}

inline append_write(target_block) {
  d_step {
    last_index < MAX_INDEX && target_block < BLOCK_COUNT ->
    last_index++;
    written_block[last_index] = target_block
  }
}

inline append_membership() {
  d_step {
    final_index == 0 && commit_index >= joint_index &&
    last_index + (joint_index == 0 -> 2 : 1) <= MAX_INDEX ->
    last_index++;
    written_block[last_index] = NO_BLOCK;
    if
    :: joint_index == 0 -> joint_index = last_index
    :: else -> final_index = last_index
    fi;
    advance_commit_index()
  }
}

inline store_entry() {
  d_step {
    EXISTS(_pid) && durable_index[_pid] < last_index ->
    durable_index[_pid]++;
    advance_commit_index()
  }
}

inline apply_next_entry() {
  applied_index[_pid]++;
  if
  :: written_block[applied_index[_pid]] != NO_BLOCK ->
     BLOCK_VERSION(_pid, written_block[applied_index[_pid]]) = applied_index[_pid]
  :: else
  fi
}

inline apply_entry() {
  d_step {
    applied_index[_pid] < durable_index[_pid] && applied_index[_pid] < commit_index ->
    apply_next_entry()
  }
}

/* With the spare, one voter's copy secures an entry. The spare drops it when it commits. */
#define MAY_BE_SECURED(index) \
  (durable_index[0] >= (index) || durable_index[1] >= (index) || durable_index[2] >= (index))

/* The member applies its tail through the last entry whose term the state's history has. */
inline skip_to_index(index, state_dropped_mask) {
  skip_count++;
  do
  :: !IS_REMOVED(SKIP_APPLIES_DURABLE_ENTRIES) &&
     (INDEX_RANGE(applied_index[_pid], durable_index[_pid]) & ~state_dropped_mask) != 0 ->
     apply_next_entry()
  :: else -> break
  od;
  gap_mask[_pid] = gap_mask[_pid] | INDEX_RANGE(applied_index[_pid], index);
  dropped_mask[_pid] = state_dropped_mask;
  applied_index[_pid] = index;
  durable_index[_pid] = index
}

#define MAY_SKIP_TO(index) \
  (EXISTS(_pid) && skip_count < MAX_SKIP_COUNT && (index) > durable_index[_pid])

inline install_state(index) {
  d_step {
    MAY_SKIP_TO(index) && MAY_BE_SECURED(index) && RULE(SKIP_AWAITS_COMMIT, index <= commit_index) ->
    skip_to_index(index, 0)
  }
}

inline install_state_from(source) {
  d_step {
    MAY_SKIP_TO(applied_index[source]) -> skip_to_index(applied_index[source], dropped_mask[source])
  }
}

/* A member never loses an index that it holds, so a report may be arbitrarily late. */
#define HOLDS_INDEX(member, index) \
  ((index) <= durable_index[member] && !HAS_BIT(gap_mask[member], index))
#define REPORTS_INDEX(member, index) \
  ((member) % MEMBER_COUNT != _pid && \
   HOLDS_INDEX((member) % MEMBER_COUNT, index) && \
   RULE(TERM_DROP_AWAITS_PEER_APPLY, (index) <= applied_index[(member) % MEMBER_COUNT]))

/* The last term stays. The code also keeps other terms, which is only an optimization here. */
inline drop_term(index) {
  d_step {
    index < applied_index[_pid] && !HAS_BIT(dropped_mask[_pid], index) &&
    RULE(TERM_DROP_NEEDS_OWN_COPY, !HAS_BIT(gap_mask[_pid], index)) &&
    RULE(TERM_DROP_NEEDS_PEER_COPY, REPORTS_INDEX(0, index) || REPORTS_INDEX(1, index) ||
                                    REPORTS_INDEX(2, index) || REPORTS_INDEX(3, index)) ->
    dropped_mask[_pid] = dropped_mask[_pid] | BIT(index)
  }
}

#define HELD_INDEXES(source) \
  ((IS_REMOVED(SOURCE_HAS_APPLIED) -> 255 : INDEX_RANGE(0, applied_index[source])) & \
   ~(IS_REMOVED(SOURCE_HAS_NO_GAP) -> 0 : gap_mask[source]))

inline copy_next_block(source) {
  latest_index = BLOCK_VERSION(source, fill_cursor[_pid]);
  if
  :: HAS_BIT(fill_mask[_pid], latest_index) &&
     RULE(FILL_KEEPS_NEWER_VERSION, latest_index > BLOCK_VERSION(_pid, fill_cursor[_pid])) ->
     BLOCK_VERSION(_pid, fill_cursor[_pid]) = latest_index
  :: else
  fi;
  fill_cursor[_pid]++;
  if
  :: applied_index[source] > fill_required_index[_pid] ->
     fill_required_index[_pid] = applied_index[source]
  :: else
  fi
}

/* Starts or restarts a fill of those gaps that `source` can supply. */
inline start_fill(source) {
  d_step {
    source != _pid && EXISTS(source) && (gap_mask[_pid] & HELD_INDEXES(source)) != 0 &&
    fill_cursor[_pid] < BLOCK_COUNT ->
    fill_mask[_pid] = gap_mask[_pid] & HELD_INDEXES(source);
    fill_cursor[_pid] = 0;
    fill_required_index[_pid] = 0;
    copy_next_block(source)
  }
}

inline continue_fill(source) {
  d_step {
    source != _pid && EXISTS(source) && fill_mask[_pid] != 0 && fill_cursor[_pid] < BLOCK_COUNT &&
    (fill_mask[_pid] & ~HELD_INDEXES(source)) == 0 ->
    copy_next_block(source)
  }
}

inline reset_fill(member) {
  fill_mask[member] = 0;
  fill_cursor[member] = 0;
  fill_required_index[member] = 0
}

inline close_gaps() {
  d_step {
    fill_cursor[_pid] == BLOCK_COUNT &&
    RULE(GAP_CLOSE_AWAITS_SOURCE_INDEX, applied_index[_pid] >= fill_required_index[_pid]) ->
    gap_mask[_pid] = gap_mask[_pid] & ~fill_mask[_pid];
    reset_fill(_pid)
  }
}

#ifdef REPLACED_MEMBER
inline report_completion() {
  d_step {
    HAS_BIT(NEW_VOTERS, _pid) && !HAS_BIT(report_mask, _pid) &&
    RULE(DELETE_AWAITS_COMPLETE_VOTERS, gap_mask[_pid] == 0) &&
    RULE(DELETE_AWAITS_FINAL_APPLY, final_index != 0 && applied_index[_pid] >= final_index) ->
    report_mask = report_mask | BIT(_pid)
  }
}

inline delete_retired_copy() {
  d_step {
    _pid == REPLACED_MEMBER && report_mask == NEW_VOTERS && final_index != 0 &&
    commit_index >= final_index ->
    deleted_mask = BIT(_pid);
    durable_index[_pid] = 0;
    applied_index[_pid] = 0;
    gap_mask[_pid] = 0;
    dropped_mask[_pid] = 0;
    for (block : 0 .. BLOCK_COUNT - 1) { BLOCK_VERSION(_pid, block) = 0 }
    reset_fill(_pid)
  }
}
#endif

/* The latest committed write to `block` is on two members, as a version or as a log entry. */
inline check_copies() {
  member_mask = 0;
  for (peer : 0 .. MEMBER_COUNT - 1) {
    if
    :: BLOCK_VERSION(peer, block) == latest_index ||
       (applied_index[peer] < latest_index && latest_index <= durable_index[peer]) ->
       member_mask = member_mask | BIT(peer)
    :: else
    fi
  }
  two_copies = HAS_TWO_BITS(member_mask);
  assert(two_copies)
}

/* So is every committed index, or one lost disk would leave a gap that no fill can close. */
inline check_indexes() {
  for (ordinal : 1 .. commit_index) {
    member_mask = 0;
    for (peer : 0 .. MEMBER_COUNT - 1) {
      member_mask = member_mask | (HOLDS_INDEX(peer, ordinal) -> BIT(peer) : 0)
    }
    two_copies = HAS_TWO_BITS(member_mask);
    assert(two_copies)
  }
}

/* A member that serves `block` for `watermark` returns write latest_index or a newer one. */
inline check_reads() {
  for (peer : 0 .. MEMBER_COUNT - 1) {
    needs_apply = false;
    for (ordinal : applied_index[peer] + 1 .. watermark) {
      needs_apply = needs_apply || written_block[ordinal] == block
    }
    if
    :: durable_index[peer] >= watermark && RULE(READ_AWAITS_APPLY, !needs_apply) &&
       RULE(READ_CHECKS_GAPS,
            (gap_mask[peer] & INDEX_RANGE(BLOCK_VERSION(peer, block), applied_index[peer])) == 0) ->
       no_stale_read = BLOCK_VERSION(peer, block) >= latest_index;
       assert(no_stale_read)
    :: else
    fi
  }
}

/* A read keeps the watermark that it started with, so every committed index is checked. */
inline check_state() {
  for (block : 0 .. BLOCK_COUNT - 1) {
    latest_index = 0;
    for (watermark : 1 .. commit_index) {
      latest_index = (written_block[watermark] == block -> watermark : latest_index);
      check_reads()
    }
    check_copies()
  }
  check_indexes();
  skip
}

active [MEMBER_COUNT] proctype run_member() {
end:
  do
  :: store_entry()
  :: apply_entry()
  :: close_gaps()
#ifdef WITH_TERM_DROPS
  FOR_EACH_MEMBER(install_state_from)
  FOR_EACH_INDEX(drop_term)
#else
  FOR_EACH_INDEX(install_state)
#endif
  FOR_EACH_MEMBER(start_fill)
  FOR_EACH_MEMBER(continue_fill)
#ifdef REPLACED_MEMBER
  :: report_completion()
  :: delete_retired_copy()
#endif
  od
}

init {
end:
  do
  :: d_step { check_state() }
  :: append_write(0)
  :: append_write(1)
#ifdef REPLACED_MEMBER
  :: append_membership()
#endif
  od
}
