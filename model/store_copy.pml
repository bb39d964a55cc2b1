/*
 * One voter's store exists as two files: the original, and a copy. log.pml shows that quorums are
 * safe if they intersect, so this model checks only that each quorum that can form has a member
 * with the last write. The peers accept either file's process, as they do at one address. The
 * catalog can be restored from before a confirmation.
 */

#include "rules.pml"

#define MANAGER_REFUSES_COPY 1
#define COPY_STARTS_NO_MEMBER 2
#define STORE_NAMES_ONLY_ADMITTED_FILE 3
#define CONFIRMED_ORIGINAL_HAS_STOPPED 4
#define CONFIRMED_COPY_IS_CURRENT 5

bit catalog_file; /* File 0 is the original. */

/* By file. */
bit stored_file[2]; /* The admitted file that the store names. */
bool runs_members[2] = { true, false };
bool file_has_write[2] = true;

bool peer_has_write[2] = true;

hidden byte no_stale_read;

/* A member can pass its restart check without a manager. */
inline commit_write(peer) {
  d_step {
    runs_members[_pid] ->
    no_stale_read = file_has_write[_pid] || peer_has_write[peer];
    assert(no_stale_read);
    file_has_write[_pid] = true;
    file_has_write[1 - _pid] = false;
    peer_has_write[peer] = true;
    peer_has_write[1 - peer] = false
  }
}

/* The operator declares that the original stopped for good before it was copied. */
inline confirm_move() {
  atomic {
    _pid == 0 && RULE(CONFIRMED_COPY_IS_CURRENT, file_has_write[1]) ->
    catalog_file = 1;
end_stopped:
    IS_REMOVED(CONFIRMED_ORIGINAL_HAS_STOPPED)
  }
}

active [2] proctype run_process() {
end:
  do
  :: runs_members[_pid] = RULE(COPY_STARTS_NO_MEMBER, stored_file[_pid] == _pid) /* A start. */
  :: d_step { /* A registration. Any store may be newer than the catalog. */
       RULE(MANAGER_REFUSES_COPY, catalog_file == _pid || stored_file[_pid] == _pid) ->
       catalog_file = _pid;
       runs_members[_pid] = true
     }
  :: d_step { RULE(STORE_NAMES_ONLY_ADMITTED_FILE, runs_members[_pid]) -> stored_file[_pid] = _pid }
  :: catalog_file = 0 /* A restore. */
  :: confirm_move()
  :: commit_write(0)
  :: commit_write(1)
  od
}
