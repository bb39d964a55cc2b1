/*
 * One voter runs as two processes with different addresses: the original, and a copy of its store.
 * log.pml shows that quorums are safe if they intersect, so this model checks only that each quorum
 * that can form has a member that knows of the last write. A vote floor counts as knowing. A peer
 * learns the manager's present record, never an earlier one. The same store also holds the spare of
 * another group.
 */

#include "rules.pml"

#define COPY_AWAITS_ALL_VOTERS 1
#define PEER_ACCEPTS_ONE_ADDRESS 2
#define ACCEPTED_ADDRESS_IS_DURABLE 3
#define REPLACED_PROCESS_MUST_RESTART 4
#define COPY_DISCARDS_EARLIER_ANSWERS 5
#define COPY_FLAG_LASTS_UNTIL_FLOOR 6
#define READ_NEEDS_AGREED_ADDRESS 7
#define COPIED_SPARE_IS_UNVERIFIED 8
#define COPY_FLAG_OUTLASTS_SPARE 9
#define CONFIRMED_ORIGINAL_HAS_STOPPED 10

/* The manager's record. */
bit recorded_process;
bool is_store_copy;

/* By process. Process 0 is the original. */
bool is_registered[2] = { true, false };
bool can_vote[2] = { true, false };
bool may_waive_peer[2];
byte answer_mask[2];
bool process_has_write[2] = true;
bool floor_has_write[2];
bool has_spare[2] = true;
bool is_spare_new[2]; /* This process has created it. */
bool spare_has_entry[2];

/* By peer: the process whose address it has in memory, and the one in its store. */
bit known_process[2], stored_process[2];
bool peer_has_write[2] = true;

hidden byte no_stale_read;

#define IS_ACCEPTED(peer) \
  RULE(PEER_ACCEPTS_ONE_ADDRESS, known_process[peer] == _pid && \
       RULE(ACCEPTED_ADDRESS_IS_DURABLE, stored_process[peer] == _pid))

#define KNOWS_WRITE (process_has_write[_pid] || floor_has_write[_pid])
#define IS_SPARE_INTACT \
  (has_spare[_pid] && is_registered[_pid] && \
   RULE(COPIED_SPARE_IS_UNVERIFIED, may_waive_peer[_pid] || is_spare_new[_pid]))

inline receive_answer(peer) {
  d_step {
    !can_vote[_pid] && IS_ACCEPTED(peer) ->
    answer_mask[_pid] = answer_mask[_pid] | (1 << peer);
    floor_has_write[_pid] = floor_has_write[_pid] || peer_has_write[peer]
  }
}

inline commit_write(peer) {
  d_step {
    can_vote[_pid] && IS_ACCEPTED(peer) ->
    no_stale_read = KNOWS_WRITE || peer_has_write[peer];
    assert(no_stale_read);
    process_has_write[_pid] = true;
    process_has_write[1 - _pid] = false;
    floor_has_write[1 - _pid] = false;
    peer_has_write[peer] = true;
    peer_has_write[1 - peer] = false
  }
}

/* A gateway that has this process's address. The last write stands for a later attachment's fence. */
inline confirm_read(peer) {
  d_step {
    can_vote[_pid] && RULE(READ_NEEDS_AGREED_ADDRESS, known_process[peer] == _pid) ->
    no_stale_read = KNOWS_WRITE || peer_has_write[peer];
    assert(no_stale_read)
  }
}

/* An intact spare stores a secured entry, or tells a restarted voter which ones exist. */
inline use_spare() {
  d_step {
    IS_SPARE_INTACT ->
    no_stale_read = !spare_has_entry[1 - _pid];
    assert(no_stale_read);
    spare_has_entry[_pid] = true
  }
}

/* The change of membership commits the former spare's entries. */
inline replace_spare() {
  d_step {
    recorded_process == _pid && is_registered[_pid] ->
    has_spare[_pid] = true;
    has_spare[1 - _pid] = false;
    is_spare_new[_pid] = true;
    spare_has_entry[0] = false;
    spare_has_entry[1] = false
  }
}

inline clear_copy_flag() {
  d_step {
    recorded_process == _pid && is_registered[_pid] && can_vote[_pid] &&
    RULE(COPY_FLAG_LASTS_UNTIL_FLOOR, process_has_write[_pid] || !floor_has_write[_pid]) &&
    RULE(COPY_FLAG_OUTLASTS_SPARE, is_spare_new[_pid] || !has_spare[_pid]) ->
    is_store_copy = false;
    floor_has_write[_pid] = false
  }
}

/* The operator declares that this process stopped before its store was copied. */
inline confirm_move() {
  atomic {
    recorded_process != _pid && !spare_has_entry[_pid] && process_has_write[1 - _pid] ->
    is_store_copy = false;
end_stopped:
    IS_REMOVED(CONFIRMED_ORIGINAL_HAS_STOPPED)
  }
}

active [2] proctype run_process() {
end:
  do
  :: d_step { /* A restart. */
       is_registered[_pid] = false;
       can_vote[_pid] = false;
       may_waive_peer[_pid] = false;
       floor_has_write[_pid] = false;
       is_spare_new[_pid] = false;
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
  :: d_step { floor_has_write[_pid] -> process_has_write[_pid] = true } /* A catch-up. */
  :: clear_copy_flag()
  :: confirm_move()
  :: confirm_read(0)
  :: confirm_read(1)
  :: use_spare()
  :: replace_spare()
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
