/*
 * One voter runs as two processes with different addresses: the original, and a copy of its store.
 * log.pml shows that quorums are safe if they intersect, so this model checks only that each quorum
 * that can form has a member that knows of the last write. A vote floor counts as knowing. A peer
 * learns the manager's present record, never an earlier one.
 */

#include "rules.pml"

#define COPY_AWAITS_ALL_VOTERS 1
#define PEER_ACCEPTS_ONE_ADDRESS 2
#define ACCEPTED_ADDRESS_IS_DURABLE 3
#define REPLACED_PROCESS_MUST_RESTART 4
#define COPY_DISCARDS_EARLIER_ANSWERS 5

/* The manager's record. */
bit recorded_process;
bool is_store_copy;

/* By process. Process 0 is the original. */
bool is_registered[2] = { true, false };
bool can_vote[2] = { true, false };
bool may_waive_peer[2];
byte answer_mask[2];
bool process_has_write[2] = true;

/* By peer: the process whose address it has in memory, and the one in its store. */
bit known_process[2], stored_process[2];
bool peer_has_write[2] = true;

hidden byte no_stale_read;

#define IS_ACCEPTED(peer) \
  RULE(PEER_ACCEPTS_ONE_ADDRESS, known_process[peer] == _pid && \
       RULE(ACCEPTED_ADDRESS_IS_DURABLE, stored_process[peer] == _pid))

inline receive_answer(peer) {
  d_step {
    !can_vote[_pid] && IS_ACCEPTED(peer) ->
    answer_mask[_pid] = answer_mask[_pid] | (1 << peer);
    process_has_write[_pid] = process_has_write[_pid] || peer_has_write[peer]
  }
}

inline commit_write(peer) {
  d_step {
    can_vote[_pid] && IS_ACCEPTED(peer) ->
    no_stale_read = process_has_write[_pid] || peer_has_write[peer];
    assert(no_stale_read);
    process_has_write[_pid] = true;
    process_has_write[1 - _pid] = false;
    peer_has_write[peer] = true;
    peer_has_write[1 - peer] = false
  }
}

active [2] proctype run_process() {
end:
  do
  :: d_step { /* A restart. */
       is_registered[_pid] = false;
       can_vote[_pid] = false;
       may_waive_peer[_pid] = false;
       answer_mask[_pid] = 0
     }
  :: d_step {
       recorded_process == _pid ||
       RULE(REPLACED_PROCESS_MUST_RESTART, !is_registered[_pid] && !can_vote[_pid]) ->
       is_store_copy = is_store_copy || recorded_process != _pid;
       answer_mask[_pid] =
         (RULE(COPY_DISCARDS_EARLIER_ANSWERS, !is_store_copy || is_registered[_pid]) -> answer_mask[_pid] : 0);
       recorded_process = _pid;
       is_registered[_pid] = true;
       may_waive_peer[_pid] = RULE(COPY_AWAITS_ALL_VOTERS, !is_store_copy)
     }
  :: receive_answer(0)
  :: receive_answer(1)
  :: d_step { answer_mask[_pid] == 3 || may_waive_peer[_pid] -> can_vote[_pid] = true }
  :: d_step { recorded_process == _pid && is_registered[_pid] && can_vote[_pid] -> is_store_copy = false }
  :: commit_write(0)
  :: commit_write(1)
  od
}

inline run_peer(peer) {
  if
  :: known_process[peer] = recorded_process
  :: stored_process[peer] = known_process[peer]
  :: known_process[peer] = stored_process[peer] /* A power loss. */
  fi
}

active proctype run_peers() {
end:
  do
  :: run_peer(0)
  :: run_peer(1)
  od
}
