/*
 * One block of a clone's group: the copy of its base version, BaseCopyEnd, the deletion of the
 * origin, a guest's write, crashes and replacements. blocks.pml checks how a replacement gets the
 * other versions, so here it has them at once, and takes its predecessor's position.
 *
 * Parameter: MAX_GENERATION.
 */

#include "quorum.pml"

#define REPORT_NEEDS_DURABLE_COPY 1
#define END_AWAITS_ALL_COPIES 2
#define END_NAMES_GENERATION 3
#define ORIGIN_AWAITS_END 4
#define MISSING_BASE_BECOMES_GAP 5
#define BASE_SORTS_BELOW_WRITES 6
#define READ_LISTS_UNCOPIED_BLOCKS 7

/* What a read can return, oldest first. */
#define HOLE 0
#define BASE 1
#define WRITTEN 2

bool origin_exists = true;
bool is_written, is_end_committed;
byte generation = 1;
byte sent_end_mask; /* The generations for which a BaseCopyEnd was sent. It stays deliverable. */

/* Member sets. The base version is kept after a write, as a snapshot of the clone would keep it. */
byte base_mask, durable_mask, report_mask, applied_end_mask, gap_mask;
byte applied_write_mask;
byte newest_version[MEMBER_COUNT];

hidden byte peer, value, two_copies, no_stale_read;

inline add_member(mask) { mask = mask | BIT(_pid) }
inline remove_member(mask) { mask = mask & ~BIT(_pid) }

inline merge_base() {
  add_member(base_mask);
  if
  :: RULE(BASE_SORTS_BELOW_WRITES, newest_version[_pid] < BASE) -> newest_version[_pid] = BASE
  :: else
  fi
}

inline apply_end() {
  add_member(applied_end_mask);
  if
  :: !HAS_BIT(durable_mask, _pid) && !IS_REMOVED(MISSING_BASE_BECOMES_GAP) -> add_member(gap_mask)
  :: else
  fi
}

inline drop_base() {
  remove_member(base_mask);
  newest_version[_pid] = (HAS_BIT(applied_write_mask, _pid) -> WRITTEN : HOLE)
}

/* A read waits until the member has applied the write, and is refused in a gap. */
inline check_read() {
  value = newest_version[peer];
  if
  :: is_written != HAS_BIT(applied_write_mask, peer) || (value == HOLE && HAS_BIT(gap_mask, peer))
  :: else ->
     if
     :: value == HOLE && !HAS_BIT(applied_end_mask, peer) && !IS_REMOVED(READ_LISTS_UNCOPIED_BLOCKS)
        /* The gateway reads the origin, and reads the clone again if that is gone. */
     :: else ->
        no_stale_read = value == (is_written -> WRITTEN : BASE);
        assert(no_stale_read)
     fi
  fi
}

active [MEMBER_COUNT] proctype run_member() {
end:
  do
  :: d_step {
       origin_exists && !HAS_BIT(applied_end_mask, _pid) && !HAS_BIT(base_mask, _pid) -> merge_base()
     }
  :: d_step { HAS_BIT(gap_mask, _pid) && (durable_mask & ~BIT(_pid)) != 0 -> merge_base() }
  :: d_step { HAS_BIT(base_mask, _pid) -> add_member(durable_mask); remove_member(gap_mask) }
  :: d_step { HAS_BIT(base_mask & ~durable_mask, _pid) -> drop_base() } /* A power loss. */
  :: d_step {
       HAS_BIT(base_mask, _pid) && RULE(REPORT_NEEDS_DURABLE_COPY, HAS_BIT(durable_mask, _pid)) ->
       add_member(report_mask)
     }
  :: d_step { is_end_committed && !HAS_BIT(applied_end_mask, _pid) -> apply_end() }
  :: d_step { is_written -> add_member(applied_write_mask); newest_version[_pid] = WRITTEN }
  /* The manager replaces a member while the others are complete, which during the copy says nothing
     about their base. A lost disk may then leave two copies, as for any other version. */
  :: d_step {
       generation < MAX_GENERATION && (gap_mask & ~BIT(_pid)) == 0 ->
       generation++;
       report_mask = 0; /* Reports count only with the current membership. */
       remove_member(durable_mask);
       remove_member(applied_end_mask);
       remove_member(gap_mask);
       drop_base();
       if
       :: is_end_committed -> apply_end()
       :: else
       fi
     }
  od
}

inline deliver_end(end_generation) {
  d_step {
    HAS_BIT(sent_end_mask, end_generation) &&
    RULE(END_NAMES_GENERATION, end_generation == generation) ->
    is_end_committed = true
  }
}

init {
end:
  do
  :: is_written = true
  :: d_step {
       HAS_TWO_BITS(report_mask) && RULE(END_AWAITS_ALL_COPIES, report_mask == OLD_VOTERS) ->
       sent_end_mask = sent_end_mask | BIT(generation)
     }
  FOR_EACH_INDEX(deliver_end)
  :: d_step { sent_end_mask != 0 && RULE(ORIGIN_AWAITS_END, is_end_committed) -> origin_exists = false }
  :: d_step {
       two_copies = origin_exists || HAS_TWO_BITS(durable_mask);
       assert(two_copies);
       for (peer : 0 .. MEMBER_COUNT - 1) { check_read() }
       skip
     }
  od
}
