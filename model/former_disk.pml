/*
 * Voters 0 and 1 of one group each have a right disk and an old image, which an operator exchanges
 * at any time. Each start reaches the manager, whose record of the mark is current. The model
 * checks that each quorum has a member that knows of the last write. A vote floor counts as knowing.
 */

#include "rules.pml"

#define ROLLED_BACK_VOTER_AWAITS_RECORD 1
#define SUPERSEDED_VOTER_IS_ROLLED_BACK 2

#define NO_DISK 2
#define DISK(voter) (2 * (voter) + current_disk[voter])

/* By voter. Disk 0 is the right one. */
bit current_disk[3];
bool can_vote[3] = true;
byte former_disk[2] = NO_DISK; /* In the catalog, like is_superseded. */
bool is_superseded[2];

/* By DISK(). */
bool has_write[5] = { true, false, true, false, true };
bool is_rolled_back[5];

hidden byte no_stale_read;

inline exchange_disk() {
  d_step {
    current_disk[_pid] = 1 - current_disk[_pid];
    can_vote[_pid] = false;
    if
    :: former_disk[_pid] == current_disk[_pid] ->
       is_rolled_back[DISK(_pid)] =
         is_rolled_back[DISK(_pid)] || !RULE(SUPERSEDED_VOTER_IS_ROLLED_BACK, !is_superseded[_pid]);
       former_disk[_pid] = NO_DISK
    :: else ->
       is_rolled_back[DISK(_pid)] = true;
       former_disk[_pid] = 1 - current_disk[_pid]
    fi;
    is_superseded[_pid] = false
  }
}

/* A rolled-back voter reports no floor until it can vote, and never counts for another one. */
inline pass_restart_check() {
  d_step {
    !can_vote[_pid] &&
    (is_rolled_back[DISK(_pid)] ->
       can_vote[1 - _pid] && !is_rolled_back[DISK(1 - _pid)] &&
       RULE(ROLLED_BACK_VOTER_AWAITS_RECORD, former_disk[_pid] == NO_DISK || is_superseded[_pid]) :
       can_vote[1 - _pid] || !is_rolled_back[DISK(1 - _pid)]) ->
    can_vote[_pid] = true;
    has_write[DISK(_pid)] = has_write[DISK(0)] || has_write[DISK(1)] || has_write[DISK(2)]
  }
}

inline commit_write(peer) {
  d_step {
    can_vote[_pid] && can_vote[peer] ->
    no_stale_read = has_write[DISK(_pid)] || has_write[DISK(peer)];
    assert(no_stale_read);
    has_write[0] = false;
    has_write[1] = false;
    has_write[2] = false;
    has_write[3] = false;
    has_write[4] = false;
    has_write[DISK(_pid)] = true;
    has_write[DISK(peer)] = true
  }
}

active [2] proctype run_voter() {
end:
  do
  :: exchange_disk()
  :: is_superseded[_pid] = true
  :: former_disk[_pid] = NO_DISK
  :: pass_restart_check()
  :: d_step { can_vote[_pid] -> is_rolled_back[DISK(_pid)] = false }
  :: commit_write(1 - _pid)
  :: commit_write(2)
  od
}
