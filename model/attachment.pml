/*
 * Three processes of one gateway open one grant of a volume with two groups. Only the first may
 * have a state file. Each may die at any time, and its fences then stay deliverable. A process that
 * starts while another is alive is a clone. log.pml checks the log, so a group is its last two
 * attachments here.
 */

#include "rules.pml"

#define OPENING_FENCE_IS_CONDITIONAL 1
#define OPENING_READS_COMMITTED_FENCE 2
#define OPENING_READS_ALL_GROUPS_FIRST 3

#define PROCESS_COUNT 3
#define ALL_GROUPS 3
#define NO_PROCESS 9
#define SAVED_RESTART_COUNT 5

/* Restart counts and their processes. The newest fence of a log may be uncommitted. */
byte committed_count[2], newest_count[2];
byte committed_owner[2] = NO_PROCESS;
byte newest_owner[2] = NO_PROCESS;

/* By process. `condition` is by process and group. */
byte read_mask[PROCESS_COUNT], sent_mask[PROCESS_COUNT], fenced_mask[PROCESS_COUNT];
byte restart_count[PROCESS_COUNT], condition[2 * PROCESS_COUNT];
byte dead_mask;
byte predecessor_mask[PROCESS_COUNT]; /* The processes that were dead at its start. */
byte started_count;

hidden byte successor_is_not_fenced, one_writer;

#define BIT(index) (1 << (index))
#define HAS(mask, index) (((mask) & BIT(index)) != 0)
#define IS_RUNNING(process) (process < started_count && !HAS(dead_mask, process))
#define HAS_OPENED(process) (process != NO_PROCESS && fenced_mask[process] == ALL_GROUPS)

inline read_attachment(process, group) {
  d_step {
    IS_RUNNING(process) && !HAS(read_mask[process], group) ->
    condition[2 * process + group] =
        (IS_REMOVED(OPENING_READS_COMMITTED_FENCE) -> newest_count[group] : committed_count[group]);
    if
    :: condition[2 * process + group] >= restart_count[process] ->
       restart_count[process] = condition[2 * process + group] + 1
    :: else
    fi;
    read_mask[process] = read_mask[process] | BIT(group)
  }
}

inline send_fence(process, group) {
  d_step {
    IS_RUNNING(process) && HAS(read_mask[process], group) && !HAS(sent_mask[process], group) &&
    RULE(OPENING_READS_ALL_GROUPS_FIRST, read_mask[process] == ALL_GROUPS) ->
    sent_mask[process] = sent_mask[process] | BIT(group)
  }
}

inline append_fence(process, group) {
  d_step {
    HAS(sent_mask[process], group) && restart_count[process] > newest_count[group] &&
    RULE(OPENING_FENCE_IS_CONDITIONAL, newest_count[group] <= condition[2 * process + group]) ->
    successor_is_not_fenced =
        !(HAS_OPENED(newest_owner[group]) && HAS(predecessor_mask[newest_owner[group]], process));
    assert(successor_is_not_fenced);
    newest_count[group] = restart_count[process];
    newest_owner[group] = process
  }
}

inline commit_fence(group) {
  d_step {
    newest_owner[group] != committed_owner[group] ->
    committed_count[group] = newest_count[group];
    committed_owner[group] = newest_owner[group];
    fenced_mask[newest_owner[group]] = fenced_mask[newest_owner[group]] | BIT(group);
    one_writer = committed_owner[0] == committed_owner[1] || !HAS_OPENED(committed_owner[0]) ||
                 !HAS_OPENED(committed_owner[1]);
    assert(one_writer)
  }
}

/* A takeover drops the uncommitted entry. */
inline lose_fence(group) {
  d_step {
    newest_owner[group] != committed_owner[group] ->
    newest_count[group] = committed_count[group];
    newest_owner[group] = committed_owner[group]
  }
}

active [PROCESS_COUNT] proctype run_gateway() {
end:
  do
  :: d_step { started_count == _pid -> predecessor_mask[_pid] = dead_mask; started_count++ }
  :: d_step { _pid == 0 && read_mask[0] == 0 -> restart_count[0] = SAVED_RESTART_COUNT }
  :: d_step { IS_RUNNING(_pid) -> dead_mask = dead_mask | BIT(_pid) }
  :: read_attachment(_pid, 0)
  :: read_attachment(_pid, 1)
  :: send_fence(_pid, 0)
  :: send_fence(_pid, 1)
  :: append_fence(_pid, 0)
  :: append_fence(_pid, 1)
  od
}

active proctype run_groups() {
end:
  do
  :: commit_fence(0)
  :: commit_fence(1)
  :: lose_fence(0)
  :: lose_fence(1)
  od
}
