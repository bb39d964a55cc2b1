/*
 * Voters 0 and 1 of one group each have a right disk and an old image, which an operator exchanges
 * at any time. Each start reaches the manager, whose record of the mark is current. The model
 * checks that each quorum has a member that knows of the last write. A vote floor counts as knowing.
 * The catalog can be restored, without a merge, to any backup that has the current marks.
 * A change of the leader is the restore of a backup that has just been taken.
 */

#include "rules.pml"

#define ROLLED_BACK_VOTER_AWAITS_RECORD 1
#define SUPERSEDED_VOTER_IS_ROLLED_BACK 2
#define ANSWERS_FOLLOW_ROLLBACK_RECORD 3
#define ROLLBACK_DROPS_INHERITED_FORMER_DISKS 4
#define NODE_KEEPS_ONLY_VERIFIED_LIST 5
#define LEADER_MERGES_LIST_OF_NODE 6

#define NO_DISK 2
#define DISK(voter) (2 * (voter) + current_disk[voter])

/* By voter. Disk 0 is the right one. */
bit current_disk[3];
bool can_vote[3] = true;
byte former_disk[2] = NO_DISK; /* In the catalog, like is_superseded. */
bool is_superseded[2];
bool is_inherited[2]; /* An earlier leader has recorded former_disk. */
bool has_confirmation[2]; /* In the voter's memory, like has_answers. */
bool has_answers[2];
bool has_verified_list[2]; /* In the node's memory, like is_listed_on_node. */
bool is_listed_on_node[2];

bool has_backup;
byte backup_former_disk[2];
bool backup_is_superseded[2];

/* By DISK(). */
bool has_write[5] = { true, false, true, false, true };
bool is_rolled_back[5];

hidden byte no_stale_read;

/* Clears the facts about a former disk that does not exist, which merges states. */
inline clear_unused_facts(voter) {
  is_superseded[voter] = is_superseded[voter] && former_disk[voter] != NO_DISK;
  is_inherited[voter] = is_inherited[voter] && former_disk[voter] != NO_DISK;
  is_listed_on_node[voter] = is_listed_on_node[voter] && has_verified_list[voter]
}

inline exchange_disk() {
  d_step {
    current_disk[_pid] = 1 - current_disk[_pid];
    can_vote[_pid] = false;
    has_confirmation[_pid] = false;
    has_answers[_pid] = false;
    has_backup = false;
    backup_former_disk[0] = 0;
    backup_former_disk[1] = 0;
    backup_is_superseded[0] = false;
    backup_is_superseded[1] = false;
    if
    :: former_disk[_pid] == current_disk[_pid] ->
       is_rolled_back[DISK(_pid)] =
         is_rolled_back[DISK(_pid)] || !RULE(SUPERSEDED_VOTER_IS_ROLLED_BACK, !is_superseded[_pid]);
       former_disk[_pid] = NO_DISK
    :: else ->
       is_rolled_back[DISK(_pid)] = true;
       former_disk[_pid] = 1 - current_disk[_pid];
       former_disk[1 - _pid] =
         (RULE(ROLLBACK_DROPS_INHERITED_FORMER_DISKS, !is_inherited[1 - _pid]) ->
          former_disk[1 - _pid] : NO_DISK)
    fi;
    is_inherited[_pid] = false;
    is_superseded[_pid] = false;
    has_verified_list[_pid] = former_disk[_pid] != NO_DISK;
    is_listed_on_node[_pid] = false;
    clear_unused_facts(1 - _pid)
  }
}

/* The store keeps its verdict, so a former disk stays exempt. */
inline restart_node() {
  d_step {
    can_vote[_pid] = false;
    has_confirmation[_pid] = false;
    has_answers[_pid] = false;
    has_verified_list[_pid] =
      former_disk[_pid] != NO_DISK && RULE(NODE_KEEPS_ONLY_VERIFIED_LIST, !is_inherited[_pid]);
    is_listed_on_node[_pid] = is_superseded[_pid];
    clear_unused_facts(_pid)
  }
}

/* It also brings back a former disk that was dropped, whatever the reason. */
inline verify_former_disk() {
  d_step {
    has_verified_list[_pid] && (former_disk[_pid] != NO_DISK || !is_inherited[1 - _pid]) ->
    former_disk[_pid] = 1 - current_disk[_pid];
    is_superseded[_pid] =
      is_superseded[_pid] || (is_listed_on_node[_pid] && !IS_REMOVED(LEADER_MERGES_LIST_OF_NODE));
    is_inherited[_pid] = false
  }
}

inline take_backup() {
  d_step {
    has_backup = true;
    backup_former_disk[0] = former_disk[0];
    backup_former_disk[1] = former_disk[1];
    backup_is_superseded[0] = is_superseded[0];
    backup_is_superseded[1] = is_superseded[1]
  }
}

inline restore_backup() {
  d_step {
    has_backup ->
    former_disk[0] = backup_former_disk[0];
    former_disk[1] = backup_former_disk[1];
    is_superseded[0] = backup_is_superseded[0];
    is_superseded[1] = backup_is_superseded[1];
    is_inherited[0] = former_disk[0] != NO_DISK;
    is_inherited[1] = former_disk[1] != NO_DISK
  }
}

/* A voter whose former disk has been dropped learns that instead. */
inline record_superseded_voter() {
  d_step {
    !has_confirmation[_pid] && is_rolled_back[DISK(_pid)] ->
    is_superseded[_pid] = true;
    is_listed_on_node[_pid] = true;
    has_verified_list[_pid] = has_verified_list[_pid] && former_disk[_pid] != NO_DISK;
    clear_unused_facts(_pid);
    has_confirmation[_pid] = true;
    has_answers[_pid] = has_answers[_pid] && IS_REMOVED(ANSWERS_FOLLOW_ROLLBACK_RECORD)
  }
}

/* A rolled-back voter reports no floor until it can vote, and never counts for another one. */
inline collect_answers() {
  d_step {
    !can_vote[_pid] &&
    (is_rolled_back[DISK(_pid)] -> can_vote[1 - _pid] && !is_rolled_back[DISK(1 - _pid)] :
                                   can_vote[1 - _pid] || !is_rolled_back[DISK(1 - _pid)]) ->
    has_answers[_pid] = true;
    has_write[DISK(_pid)] = has_write[DISK(0)] || has_write[DISK(1)] || has_write[DISK(2)]
  }
}

inline pass_restart_check() {
  d_step {
    has_answers[_pid] &&
    RULE(ROLLED_BACK_VOTER_AWAITS_RECORD, !is_rolled_back[DISK(_pid)] || has_confirmation[_pid]) ->
    has_answers[_pid] = false;
    can_vote[_pid] = true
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
  :: restart_node()
  :: verify_former_disk()
  :: take_backup()
  :: restore_backup()
  :: record_superseded_voter()
  :: d_step { former_disk[_pid] = NO_DISK; clear_unused_facts(_pid) }
  :: collect_answers()
  :: pass_restart_check()
  :: d_step { can_vote[_pid] -> is_rolled_back[DISK(_pid)] = false }
  :: commit_write(1 - _pid)
  :: commit_write(2)
  od
}
