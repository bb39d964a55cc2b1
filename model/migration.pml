/*
 * A live migration of a volume with two groups: the standby's grant, its promotion, and an abort or
 * a finish that races with it. log.pml checks the log, so each group commits in one step here.
 */

#include "rules.pml"

#define MUTATION_CHECKS_FENCE 1
#define PROMOTION_FENCES_ALL_GROUPS 2
#define RENEWAL_IS_CONDITIONAL 3
#define RENEWAL_EXCEEDS_STANDBY_GRANT 4
#define ABORT_AWAITS_RENEWAL 5
#define FINISH_AWAITS_FENCE 6
#define STANDBY_READ_COMMITS_BARRIER 7
#define DISPLACEMENT_MAKES_ABORT_LATE 8
#define DETACH_MAKES_OUTCOME_UNKNOWN 9

#define MAX_WRITE_COUNT 2
#define ALL_GROUPS 3
#define FOR_EACH_GROUP(action) :: action(0) :: action(1)

/* Attachment epochs, as 10 * grant + restart count. The manager's own fences have count zero. */
#define SOURCE_EPOCH 11
#define FINISH_EPOCH 20
#define STANDBY_EPOCH 25
#define RENEWAL_EPOCH (IS_REMOVED(RENEWAL_EXCEEDS_STANDBY_GRANT) -> 22 : 32)
#define NEW_SESSION_EPOCH (RENEWAL_EPOCH + 1)
#define DETACH_EPOCH 50

byte fence_epoch[2] = SOURCE_EPOCH;
byte write_count[2];
/* Of a member that serves the standby's reads, and may lag. */
byte applied_count[2];

mtype = { MIGRATING, ABORTING, ABORTED, FINISHING, FINISHED, DETACHING, DETACHED };
mtype phase = MIGRATING;

/* The groups that have committed each fence. A superseded fence counts for the manager. */
byte standby_mask, renewal_mask, new_session_mask, finish_mask, detach_mask;
bool has_source_ended; /* A group has refused its renewal, so its clients have got an error. */
bool has_standby_written;

/* The standby's read of group 0: what was committed at its start, and its watermark. */
mtype = { IDLE, AWAITING_BARRIER, READING };
mtype read_state = IDLE;
byte required_count, watermark;

hidden byte writers_do_not_interleave, fenced_writer_is_silent, no_stale_read;

#define IS_ADMITTED(group, epoch) \
  (write_count[group] < MAX_WRITE_COUNT && RULE(MUTATION_CHECKS_FENCE, fence_epoch[group] <= (epoch)))

inline raise_fence(group, epoch, group_mask) {
  fence_epoch[group] = (epoch > fence_epoch[group] -> epoch : fence_epoch[group]);
  group_mask = group_mask | (1 << group)
}

/* A write of the source's guest, which may have been delayed since before the migration. */
inline write_from_source(group) {
  d_step {
    IS_ADMITTED(group, (renewal_mask == ALL_GROUPS -> RENEWAL_EPOCH : SOURCE_EPOCH)) ->
    write_count[group]++;
    writers_do_not_interleave = !has_standby_written;
    assert(writers_do_not_interleave);
    fenced_writer_is_silent = phase != FINISHED;
    assert(fenced_writer_is_silent)
  }
}

inline renew_attachment(group) {
  d_step {
    (phase == ABORTING || phase == ABORTED) && !has_source_ended &&
    (renewal_mask & (1 << group)) == 0 ->
    if
    :: RULE(RENEWAL_IS_CONDITIONAL, fence_epoch[group] == SOURCE_EPOCH) ->
       raise_fence(group, RENEWAL_EPOCH, renewal_mask)
    :: else -> has_source_ended = true
    fi
  }
}

/* After a refused renewal the source's gateway starts a session for new clients. */
inline fence_for_new_session(group) {
  d_step { has_source_ended -> raise_fence(group, NEW_SESSION_EPOCH, new_session_mask) }
}

/* The standby needs no manager for this, and may never hear of an abort. */
inline promote_standby(group) {
  d_step { fence_epoch[group] <= STANDBY_EPOCH -> raise_fence(group, STANDBY_EPOCH, standby_mask) }
}

inline write_from_standby(group) {
  d_step {
    (standby_mask & (1 << group)) != 0 &&
    RULE(PROMOTION_FENCES_ALL_GROUPS, standby_mask == ALL_GROUPS) &&
    IS_ADMITTED(group, STANDBY_EPOCH) ->
    write_count[group]++;
    has_standby_written = true;
    fenced_writer_is_silent = phase != ABORTED;
    assert(fenced_writer_is_silent)
  }
}

inline fence_for_finish(group) {
  d_step { phase == FINISHING -> raise_fence(group, FINISH_EPOCH, finish_mask) }
}

inline fence_for_detach(group) {
  d_step { phase == DETACHING -> raise_fence(group, DETACH_EPOCH, detach_mask) }
}

/* Only the outcome ABORTED permits the caller to resume the guest on the source. */
inline record_outcome(is_aborted) {
  writers_do_not_interleave = !((is_aborted) && has_standby_written);
  assert(writers_do_not_interleave)
}

inline apply_write(group) {
  d_step { applied_count[group] < write_count[group] -> applied_count[group]++ }
}

active proctype run_source() {
end:
  do
  FOR_EACH_GROUP(write_from_source)
  FOR_EACH_GROUP(renew_attachment)
  FOR_EACH_GROUP(fence_for_new_session)
  od
}

active proctype run_standby() {
end:
  do
  FOR_EACH_GROUP(promote_standby)
  FOR_EACH_GROUP(write_from_standby)
  :: d_step {
       read_state == IDLE && standby_mask == 0 ->
       required_count = write_count[0];
       read_state = (IS_REMOVED(STANDBY_READ_COMMITS_BARRIER) -> READING : AWAITING_BARRIER)
     }
  :: d_step { read_state == AWAITING_BARRIER -> watermark = write_count[0]; read_state = READING }
  :: d_step {
       read_state == READING && applied_count[0] >= watermark ->
       no_stale_read = applied_count[0] >= required_count;
       assert(no_stale_read);
       read_state = IDLE
     }
  od
}

/* The manager aborts without knowing whether the standby has written. */
init {
end:
  do
  :: apply_write(0)
  :: d_step { phase == MIGRATING -> phase = ABORTING }
  :: d_step {
       phase == ABORTING &&
       RULE(ABORT_AWAITS_RENEWAL, renewal_mask == ALL_GROUPS || new_session_mask == ALL_GROUPS) ->
       phase = ABORTED;
       record_outcome(RULE(DISPLACEMENT_MAKES_ABORT_LATE, !has_source_ended))
     }
  :: d_step { phase == ABORTING -> phase = DETACHING }
  FOR_EACH_GROUP(fence_for_detach)
  :: d_step {
       phase == DETACHING && detach_mask == ALL_GROUPS ->
       phase = DETACHED;
       record_outcome(IS_REMOVED(DETACH_MAKES_OUTCOME_UNKNOWN))
     }
  :: d_step { phase == MIGRATING -> phase = FINISHING }
  FOR_EACH_GROUP(fence_for_finish)
  :: d_step {
       phase == FINISHING && RULE(FINISH_AWAITS_FENCE, finish_mask == ALL_GROUPS) -> phase = FINISHED
     }
  od
}
