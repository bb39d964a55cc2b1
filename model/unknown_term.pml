/*
 * After two faults, member 0 may have applied writes that its group has dropped. Member 1 only lags.
 * Both install states with a truncated term history, and fill their gaps from each other or from
 * the primary. Entry i of the group has term i, and each write has its own block.
 */

#include "quorum.pml"

#define INSTALL_COMPARES_TERMS 1
#define UNKNOWN_TERM_BECOMES_GAP 2
#define UNVERIFIED_MEMBER_NEVER_FILLS 3
#define SOURCE_HAS_KNOWN_TERM 4
#define FILL_COMPARES_TERMS 5

#define MASK_THROUGH(index) (BIT((index) + 1) - 2)

byte applied_index[2];
byte applied_term[2];
byte first_known_index[2]; /* The member's history has the terms from this index on. */
bool has_unverified_history[2];
/* By index. */
byte gap_mask[2];
byte dropped_write_mask[2];

hidden byte no_stale_read, ordinal;

inline install_state(index) {
  d_step {
    index > applied_index[_pid] && index >= history_start_index &&
    (applied_index[_pid] < history_start_index ||
     RULE(INSTALL_COMPARES_TERMS, applied_term[_pid] == applied_index[_pid])) ->
    if
    :: applied_index[_pid] > 0 && applied_index[_pid] < history_start_index &&
       !IS_REMOVED(UNKNOWN_TERM_BECOMES_GAP) ->
       gap_mask[_pid] = MASK_THROUGH(applied_index[_pid])
    :: else
    fi;
    has_unverified_history[_pid] =
      has_unverified_history[_pid] ||
      (applied_index[_pid] > 0 && applied_index[_pid] < history_start_index);
    gap_mask[_pid] = gap_mask[_pid] | (MASK_THROUGH(index) & ~MASK_THROUGH(applied_index[_pid]));
    applied_index[_pid] = index;
    applied_term[_pid] = index;
    first_known_index[_pid] = history_start_index
  }
}

#define SOURCE (1 - _pid)
#define MAY_FILL(index) \
  (HAS_BIT(gap_mask[_pid], index) && \
   RULE(UNVERIFIED_MEMBER_NEVER_FILLS, !has_unverified_history[_pid]))
#define IS_SOURCE_ACCEPTED \
  (applied_index[SOURCE] < first_known_index[_pid] -> IS_REMOVED(SOURCE_HAS_KNOWN_TERM) : \
   RULE(FILL_COMPARES_TERMS, (applied_index[SOURCE] <= applied_index[_pid] -> \
                              applied_term[SOURCE] == applied_index[SOURCE] : \
                              applied_term[SOURCE] >= applied_term[_pid])))

inline fill_from_primary(index) {
  d_step { MAY_FILL(index) -> gap_mask[_pid] = gap_mask[_pid] & ~BIT(index) }
}

inline fill_from_other_member(index) {
  d_step {
    MAY_FILL(index) && index <= applied_index[SOURCE] && !HAS_BIT(gap_mask[SOURCE], index) &&
    IS_SOURCE_ACCEPTED ->
    gap_mask[_pid] = gap_mask[_pid] & ~BIT(index);
    dropped_write_mask[_pid] = dropped_write_mask[_pid] | (dropped_write_mask[SOURCE] & BIT(index))
  }
}

/* A member that contains the watermark serves each version with no gap above it. */
inline check_reads() {
  d_step {
    for (ordinal : 1 .. 4) {
      no_stale_read = applied_term[_pid] != applied_index[_pid] ||
                      !HAS_BIT(dropped_write_mask[_pid], ordinal) ||
                      (gap_mask[_pid] & ~MASK_THROUGH(ordinal)) != 0;
      assert(no_stale_read)
    }
    skip
  }
}

active [2] proctype run_member() {
  byte history_start_index; /* Of the next state that the member receives. */
  do
  :: d_step {
       applied_index[_pid] < 3 && dropped_write_mask[_pid] == 0 ->
       applied_index[_pid]++;
       applied_term[_pid]++
     }
  :: d_step {
       applied_index[_pid] < 3 && _pid == 0 ->
       applied_index[_pid]++;
       dropped_write_mask[_pid] = dropped_write_mask[_pid] | BIT(applied_index[_pid])
     }
  :: break
  od;
end:
  do
  :: d_step { history_start_index < 4 -> history_start_index++ }
  FOR_EACH_INDEX(install_state)
  FOR_EACH_INDEX(fill_from_primary)
  FOR_EACH_INDEX(fill_from_other_member)
  :: check_reads()
  od
}
