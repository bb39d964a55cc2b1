/*
 * The replicated log: commits, takeovers, a membership change, fences and an old disk.
 * model/README.md describes the abstractions.
 *
 * Parameters: MAX_TERM and MAX_INDEX (each at most 4), and optionally MAX_WRITE_INDEX.
 * Features: REPLACED_MEMBER=0..2, WITH_FENCE, WITH_OLD_DISK, WITHOUT_WRITES, WITH_SPARE,
 * WITH_RESERVATION, WITH_TAIL_OFFERS, and WITH_DAMAGED_TAIL, which combines only with WITH_SPARE.
 */

#include "quorum.pml"

#if defined(REPLACED_MEMBER) || defined(WITH_SPARE_CHANGE)
#define WITH_MEMBERSHIP_CHANGE
#endif

#define COMMIT_NEEDS_QUORUM 1
#define COMMIT_NEEDS_OWN_TERM 2
#define PRIMARY_COUNTS_ONLY_DURABLE_COPY 3
#define APPEND_RESPECTS_PROMISE 4
#define ONE_VOTE_PER_TERM 5
#define VOTE_COMPARES_LOGS 6
#define RESTART_ENDS_LEADERSHIP 7
#define WATERMARK_COMPARES_TERM 8
#define CHANGE_USES_JOINT 9
#define FINAL_AWAITS_JOINT_COMMIT 10
#define READ_NEEDS_SECOND_VOTER 11
#define CONFIRM_CHECKS_FENCE 12
#define CONFIRM_CHECKS_MEMBERSHIP 13
#define READ_USES_COMMITTED_MEMBERSHIP 14
#define RESTART_AWAITS_ALL_VOTERS 15
#define RESTART_ADOPTS_TERM 16
#define VOTE_RESPECTS_FLOOR 17
#define CANDIDATE_RESPECTS_FLOOR 18
#define CONFIRM_AWAITS_FLOOR 19
#define RESTART_PROBES_TWICE 20
#define RESTART_RAISES_TERM 21
#define JOINT_ELECTION_CONFIRMS_VOTES 22
#define DAMAGE_SETS_FLOOR 23
#define SUBSTITUTE_KEEPS_SUCCESSORS 24
#define ORIGINAL_REPLACES_SUBSTITUTE 25
#define SUBSTITUTE_IS_NO_DUPLICATE 26
#define UNDO_AWAITS_SILENT_VOTER 27
#define PRIMARY_LOGS_DOUBT_NOTICE 28
#define RECEIPT_NEEDS_DURABLE_MEMBERSHIP 29
#define SECURING_NEEDS_HEDGED_POSITION 30
#define SECURING_NEEDS_SPARE 31
#define SECURING_NEEDS_DURABLE_VOTER 32
#define SECURING_NEEDS_BACKUP_RECEIPT 33
#define SECURING_NEEDS_OWN_TERM 34
#define INHERITED_JOINT_IS_NOT_HEDGED 35
#define RECEIPT_NEEDS_DURABLE_PROMISE 36
#define RECEIPT_RESPECTS_PROMISE 37
#define OLD_SPARE_NEVER_VOUCHES 38
#define SPARE_RESPECTS_PROMISE 39
#define SPARE_STORES_PREDECESSORS 40
#define RELEASE_AWAITS_COMMIT 41
#define ADOPTION_MATCHES_PREDECESSOR 42
#define ADOPTION_KEEPS_NEWER_LOG 43
#define RESTART_NEEDS_HEDGE_FLOOR 44
#define PROBE_DISCARDS_RECEIPTS 45
#define WAIVER_NEEDS_FINAL_MEMBERSHIP 46
#define RESTART_IGNORES_OLD_PRIMARY 47
#define OLD_DISK_ASKS_FOR_FLOORS 48
#define OLD_DISK_REPORTS_FLOOR 49
#define REPORT_COVERS_SUSPENDED_ENTRIES 50
#define HEDGE_FLOOR_AWAITS_ALL_VOTERS 51
#define RESTART_SEALS_SPARE 52
#define TWO_OLD_DISKS_GIVE_NO_FLOOR 53
#define OLD_DISK_RESTORES_HEDGED_POSITION 54
#define READ_NAMES_SECURED_POSITION 55
#define FENCE_AWAITS_COMMIT 56
#define UNDO_AWAITS_SPARE 57
#define RELEASED_ENTRY_IS_NOT_LACKING 58
#define FINAL_AWAITS_SECURED_ENTRIES 59
#define LATER_COMMIT_GIVES_NO_FLOOR 70
#define JOINT_WAIVER_NEEDS_BETTER_LOG 71
#define SECURING_NEEDS_TWO_RACKS 72
#define PROMISE_NEEDS_RESERVATION 73
#define RESTART_ADOPTS_RESERVED_TERM 74
#define RESERVATION_AWAITS_ALL_VOTERS 75
#define WITNESS_CAN_VOTE 76
#define ANSWER_REPORTS_RESERVED_TERM 77
#define HEDGE_FLOOR_COVERS_RESERVED_TERM 78
#define RELEASE_AWAITS_RESTART_CHECK 79

#define HIGHER(left, right) ((left) > (right) -> (left) : (right))

/* A position is one integer, ordered by (term, index). Position 0 is an empty replacement. */
#define ROW_SIZE (MAX_INDEX + 1)
#define POSITION_COUNT ((MAX_TERM + 1) * ROW_SIZE)
#define POSITION(term, index) ((term) * ROW_SIZE + (index))
#define TERM(position) ((position) / ROW_SIZE)
#define INDEX(position) ((position) % ROW_SIZE)

/*
 * Row `term` is the log of that term's primary. It only grows, and any prefix of it stays
 * deliverable forever. A member's log is the prefix that ends at its last position.
 */
byte entry_term[POSITION_COUNT];
byte term_end[MAX_TERM + 1]; /* 0 until the term has a primary. */
/* The state after an entry: its membership version, plus FENCED once a new attachment exists. */
byte entry_state[POSITION_COUNT];
#define FENCED 4

#define VERSION(position) (entry_state[position] % FENCED)
#define IS_FENCED(position) (entry_state[position] >= FENCED)
#define POSITION_IN_TERM(term, index) POSITION(entry_term[POSITION(term, index)], index)
#define CONTAINS(last, position) \
  (INDEX(last) >= INDEX(position) && POSITION_IN_TERM(TERM(last), INDEX(position)) == (position))

/* Durable state. */
byte promised_term[MEMBER_COUNT];
byte durable_position[MEMBER_COUNT];

/* Volatile state. */
#define NO_MEMBER MEMBER_COUNT
/* Set while the primary still leads. A restart probe can raise a promise to MAX_TERM + 2. */
byte term_primary[MAX_TERM + 3] = NO_MEMBER;
byte vote_mask[MEMBER_COUNT]; /* Nonzero for a candidate. */
byte confirmed_vote_mask[MEMBER_COUNT];
byte commit_position[MEMBER_COUNT];
byte match_index[MEMBER_COUNT * MEMBER_COUNT];

#define IS_PRIMARY(member) (term_primary[promised_term[member]] == (member))
#define MATCH_INDEX(primary, member) match_index[(primary) * MEMBER_COUNT + (member)]
#ifdef WITH_SPARE
byte received_position[MEMBER_COUNT]; /* Nonzero while a backup's log ends with unsynced entries. */
#define BACKUP_POSITION(member) \
  (received_position[member] != 0 -> received_position[member] : durable_position[member])
#else
#define BACKUP_POSITION(member) durable_position[member]
#endif
#define LAST_POSITION(member) \
  (IS_PRIMARY(member) -> term_end[promised_term[member]] : BACKUP_POSITION(member))

/* The restart check of the one member that restarts with an old disk. */
bool has_rolled_back;
byte probing_mask;
byte unverified_mask; /* Set until the member's log reaches vote_floor. */
byte probe_round;
byte answer_mask;
byte vote_floor;
byte highest_term;
byte primary_answer_mask; /* The primary of highest_term, if it answered the first round. */
byte minimum_term; /* What the second round makes each receiver promise. */
/* For each candidate, the voters whose vote predates their rollback. */
byte forgotten_vote_mask[MEMBER_COUNT];

#define DISK_FLOOR(member) (HAS_BIT(unverified_mask, member) -> vote_floor : 0)
#ifdef WITH_SPARE
/* The restart check of each member that may have forgotten an entry that it had confirmed. */
byte hedge_answer_mask[MEMBER_COUNT]; /* Nonzero until hedge_floor is known. */
byte hedge_floor[MEMBER_COUNT];
/* Nonzero until a restarted member has adopted its reserved term, or has found it unused. */
byte reservation_answer_mask[MEMBER_COUNT];
#define MAY_PARTICIPATE(member) \
  (!HAS_BIT(probing_mask, member) && hedge_answer_mask[member] == 0 && \
   reservation_answer_mask[member] == 0)
#define VOTE_FLOOR(member) HIGHER(DISK_FLOOR(member), hedge_floor[member])
#else
#define MAY_PARTICIPATE(member) (!HAS_BIT(probing_mask, member))
#define VOTE_FLOOR(member) DISK_FLOOR(member)
#endif

/* History variables. */
byte committed_position; /* The highest commit of any term. */
byte acknowledged_position; /* The highest position that is committed or secured. */
byte confirmation_mask[FINAL + 1]; /* Who could confirm a read after the fence committed. */

hidden byte ordinal, peer, member_mask, head, version;

#include "log_properties.pml"
#ifdef WITH_DAMAGED_TAIL
#include "log_damage.pml"
#endif
#ifdef WITH_SPARE
#include "log_spare.pml"
#endif

inline clear_votes(member) {
  vote_mask[member] = 0;
  confirmed_vote_mask[member] = 0;
  forgotten_vote_mask[member] = 0
}

inline end_role(member) {
  if
  :: IS_PRIMARY(member) -> term_primary[promised_term[member]] = NO_MEMBER
  :: else
  fi;
  clear_votes(member);
  commit_position[member] = 0;
#ifdef WITH_SPARE
  end_hedging(member);
#endif
  for (peer : 0 .. MEMBER_COUNT - 1) { MATCH_INDEX(member, peer) = 0 }
}

/* The sync that makes the promise durable also covers a primary's earlier entries. */
inline promise_term(member, term) {
  durable_position[member] = LAST_POSITION(member);
  end_role(member);
  promised_term[member] = term
}

/* Acknowledgements arrive at once, since a delay only postpones a commit. */
inline advance_commit_position(primary) {
  head = term_end[promised_term[primary]];
  for (ordinal : 1 .. INDEX(head)) {
    member_mask = (IS_REMOVED(PRIMARY_COUNTS_ONLY_DURABLE_COPY) -> BIT(primary) : 0);
    for (peer : 0 .. MEMBER_COUNT - 1) {
      member_mask = member_mask | (MATCH_INDEX(primary, peer) >= ordinal -> BIT(peer) : 0)
    }
    if
    :: member_mask != 0 && RULE(COMMIT_NEEDS_QUORUM, HAS_QUORUM(member_mask, VERSION(head))) &&
       RULE(COMMIT_NEEDS_OWN_TERM, entry_term[POSITION(TERM(head), ordinal)] == TERM(head)) &&
       ordinal > INDEX(commit_position[primary]) ->
       commit_position[primary] = POSITION_IN_TERM(TERM(head), ordinal);
#ifdef WITH_DAMAGED_TAIL
       commit_damaged_entry(commit_position[primary]);
#endif
       record_commit(commit_position[primary])
    :: else
    fi;
#ifdef WITH_SPARE
    secure_entry(primary)
#endif
  }
#ifdef WITH_SPARE
  clear_obsolete_hedges(primary);
#endif
  skip
}

inline append_entry(state) {
  head = term_end[promised_term[_pid]] + 1;
  printf("member=%d appends index=%d state=%d\n", _pid, INDEX(head), state);
  entry_term[head] = promised_term[_pid];
  entry_state[head] = state;
  term_end[promised_term[_pid]] = head;
  advance_commit_position(_pid)
}

#define HEAD term_end[promised_term[_pid]]
#define CAN_APPEND (IS_PRIMARY(_pid) && INDEX(HEAD) < MAX_INDEX)

#ifndef MAX_WRITE_INDEX
#define MAX_WRITE_INDEX MAX_INDEX
#endif

inline append_write() {
  d_step { CAN_APPEND && INDEX(HEAD) < MAX_WRITE_INDEX -> append_entry(entry_state[head - 1]) }
}

inline append_fence() {
  d_step { CAN_APPEND && !IS_FENCED(HEAD) -> append_entry(entry_state[head - 1] + FENCED) }
}

inline append_membership() {
  d_step {
    CAN_APPEND && VERSION(HEAD) != FINAL && commit_position[_pid] != 0 &&
#ifdef WITH_SPARE
    (VERSION(HEAD) == INITIAL || TERM(acknowledged_position) != TERM(HEAD) ||
     RULE(FINAL_AWAITS_SECURED_ENTRIES, acknowledged_position == committed_position)) &&
#endif
    RULE(FINAL_AWAITS_JOINT_COMMIT, VERSION(commit_position[_pid]) == VERSION(HEAD)) ->
#ifdef WITH_SPARE
    joint_term_mask = joint_term_mask | (VERSION(HEAD) == INITIAL -> BIT(TERM(HEAD)) : 0);
#endif
    append_entry(entry_state[head - 1] + (IS_REMOVED(CHANGE_USES_JOINT) -> FINAL : 1))
  }
}

#ifdef WITH_TAIL_OFFERS
/* Each voter's log is a prefix of its last term's, and its offer can arrive at any later time. */
inline adopt_voter_entry(term, index) {
  d_step {
    term <= MAX_TERM && index > 0 && index <= INDEX(term_end[term]) &&
    durable_position[_pid] != 0 &&
    CONTAINS(LAST_POSITION(_pid), POSITION_IN_TERM(term, index - 1)) &&
    !CONTAINS(LAST_POSITION(_pid), POSITION_IN_TERM(term, index)) &&
    RULE(ADOPTION_KEEPS_NEWER_LOG, term_end[term] > LAST_POSITION(_pid)) ->
    printf("member=%d adopts term=%d index=%d from a voter\n", _pid, term, index);
    head = HIGHER(promised_term[_pid], term);
    promise_term(_pid, head);
    durable_position[_pid] = POSITION_IN_TERM(term, index);
    update_restart_check()
  }
}
#endif

#define AWAITS_ACKNOWLEDGEMENT(term, index) \
  (term_primary[term] != NO_MEMBER && MATCH_INDEX(term_primary[term], _pid) < (index))

/*
 * Stores and acknowledges the log of `term` through `index`, by appends or by an installed state.
 * A primary's own write to its disk is the same step.
 */
inline store_entries(term, index) {
  d_step {
    term <= MAX_TERM && index <= INDEX(term_end[term]) && MAY_PARTICIPATE(_pid) &&
    RULE(APPEND_RESPECTS_PROMISE, term >= promised_term[_pid]) &&
    (HAS_BIT(OLD_VOTERS, _pid) || VERSION(term_end[term]) != INITIAL) &&
    (term > promised_term[_pid] || AWAITS_ACKNOWLEDGEMENT(term, index) ||
     !CONTAINS(durable_position[_pid], POSITION_IN_TERM(term, index))) ->
    printf("member=%d stores term=%d through index=%d\n", _pid, term, index);
    if
    :: term > promised_term[_pid] || (term == promised_term[_pid] && !IS_PRIMARY(_pid)) ->
       promise_term(_pid, term)
    :: else
    fi;
#ifdef WITH_SPARE
    durable_term[_pid] = 0;
#endif
#ifdef WITH_DAMAGED_TAIL
    store_damaged_entry(term, POSITION_IN_TERM(term, index));
#endif
    if
    :: !CONTAINS(durable_position[_pid], POSITION_IN_TERM(term, index)) ->
       durable_position[_pid] = POSITION_IN_TERM(term, index)
    :: else
    fi;
    if
    :: AWAITS_ACKNOWLEDGEMENT(term, index) ->
       MATCH_INDEX(term_primary[term], _pid) = index;
       advance_commit_position(term_primary[term])
    :: else
    fi;
    update_restart_check()
  }
}

/* There is no pre-vote: any member may start at any time. */
inline start_election() {
  d_step {
    promised_term[_pid] < MAX_TERM && durable_position[_pid] != 0 && MAY_PARTICIPATE(_pid) &&
    RULE(CANDIDATE_RESPECTS_FLOOR, durable_position[_pid] >= VOTE_FLOOR(_pid)) ->
    promise_term(_pid, promised_term[_pid] + 1);
    printf("member=%d requests votes for term=%d\n", _pid, promised_term[_pid]);
    vote_mask[_pid] = BIT(_pid)
  }
}

#define MAY_GRANT_VOTE(candidate) \
  (vote_mask[candidate] != 0 && candidate != _pid && MAY_PARTICIPATE(_pid) && \
   HAS_BIT(VOTERS(VERSION(durable_position[candidate])), _pid) && \
   promised_term[candidate] >= promised_term[_pid] && \
   RULE(ONE_VOTE_PER_TERM, promised_term[candidate] != promised_term[_pid]) && \
   RULE(VOTE_COMPARES_LOGS, BACKUP_POSITION(candidate) >= LAST_POSITION(_pid)) && \
   RULE(VOTE_RESPECTS_FLOOR, BACKUP_POSITION(candidate) >= VOTE_FLOOR(_pid)))

#ifdef WITH_RESERVATION
#include "log_reservation.pml"
#endif

inline grant_vote(candidate) {
  d_step {
    MAY_GRANT_VOTE(candidate) ->
    printf("member=%d votes for candidate=%d\n", _pid, candidate);
    promise_term(_pid, promised_term[candidate]);
    vote_mask[candidate] = vote_mask[candidate] | BIT(_pid);
    forgotten_vote_mask[candidate] = forgotten_vote_mask[candidate] & ~BIT(_pid)
  }
}

#define HAS_VOTES(candidate, mask) HAS_QUORUM(mask, VERSION(durable_position[candidate]))

/* Without an old disk, a confirmation only delays the election, so those searches omit it. */
#ifdef WITH_OLD_DISK
#define NEEDS_CONFIRMATION(candidate) \
  (!IS_REMOVED(JOINT_ELECTION_CONFIRMS_VOTES) && VERSION(durable_position[candidate]) == JOINT)
#else
#define NEEDS_CONFIRMATION(candidate) false
#endif

/* Once a quorum has voted, a candidate with a joint configuration asks each voter again. */
inline confirm_vote(candidate) {
  d_step {
    NEEDS_CONFIRMATION(candidate) && HAS_VOTES(candidate, vote_mask[candidate]) &&
    candidate != _pid && promised_term[candidate] == promised_term[_pid] &&
    HAS_BIT(vote_mask[candidate] & ~forgotten_vote_mask[candidate], _pid) ->
    printf("member=%d confirms its vote for candidate=%d\n", _pid, candidate);
    confirmed_vote_mask[candidate] = confirmed_vote_mask[candidate] | BIT(_pid)
  }
}

/* Copies the member's log to the new term's row, and appends the barrier. */
inline become_primary() {
  d_step {
    HAS_VOTES(_pid, vote_mask[_pid]) &&
    (!NEEDS_CONFIRMATION(_pid) || HAS_VOTES(_pid, confirmed_vote_mask[_pid] | BIT(_pid))) &&
    INDEX(BACKUP_POSITION(_pid)) < MAX_INDEX ->
    printf("member=%d leads term=%d\n", _pid, promised_term[_pid]);
    check_new_primary();
#ifdef WITH_DAMAGED_TAIL
    inherit_damaged_entry();
#endif
    head = BACKUP_POSITION(_pid);
    for (ordinal : 0 .. INDEX(head)) {
      entry_term[POSITION(promised_term[_pid], ordinal)] = entry_term[POSITION(TERM(head), ordinal)]
    }
#ifdef WITH_SPARE
    leave_promise_unsynced();
    received_position[_pid] = 0;
#endif
    clear_votes(_pid);
    term_primary[promised_term[_pid]] = _pid;
    HEAD = POSITION(promised_term[_pid], INDEX(head));
    append_entry(entry_state[durable_position[_pid]])
  }
}

/* Drops the primary's unsynced entries. A backup's crash has no effect on the model's state. */
inline restart_primary() {
  d_step {
#ifdef WITH_SPARE
    LAST_POSITION(_pid) == durable_position[_pid] && /* restart_voter covers the other case. */
#endif
    IS_PRIMARY(_pid) ->
    printf("member=%d restarts\n", _pid);
    if
    :: IS_REMOVED(RESTART_ENDS_LEADERSHIP) && TERM(durable_position[_pid]) == TERM(HEAD) ->
       HEAD = durable_position[_pid]
    :: else -> end_role(_pid)
    fi
  }
}

/* The old disk may end at any entry of a term that the member has promised. */
inline restore_old_disk(term, index) {
  d_step {
    !has_rolled_back && term <= promised_term[_pid] && index <= MAX_INDEX &&
    entry_term[POSITION(term, index)] == term ->
    end_role(_pid);
    promised_term[_pid] = term;
    durable_position[_pid] = POSITION(term, index);
    printf("member=%d restores an old disk at term=%d index=%d\n", _pid, term, index);
    for (peer : 0 .. MEMBER_COUNT - 1) {
      forgotten_vote_mask[peer] = (NEEDS_CONFIRMATION(peer) -> vote_mask[peer] & BIT(_pid) : 0)
    }
#ifdef WITH_SPARE
    hedged_position[_pid] = 0;
    reservation_answer_mask[_pid] = 0;
    start_hedge_check();
#endif
    has_rolled_back = true;
    probing_mask = BIT(_pid);
    unverified_mask = BIT(_pid);
    answer_mask = BIT(_pid);
    vote_floor = durable_position[_pid]
  }
}

inline end_probe_round() {
  if
  :: probe_round == 0 && !IS_REMOVED(RESTART_PROBES_TWICE) ->
     probe_round = 1;
#ifdef WITH_SPARE
     first_round_term = highest_term;
#endif
     minimum_term =
       (primary_answer_mask != 0 || IS_REMOVED(RESTART_RAISES_TERM) -> 0 : highest_term + 1)
  :: else ->
     if
     :: !IS_REMOVED(RESTART_ADOPTS_TERM) && highest_term > promised_term[_pid] ->
        promised_term[_pid] = highest_term
     :: else
     fi;
     probing_mask = 0;
     highest_term = 0;
     minimum_term = 0
  fi;
  primary_answer_mask = 0;
  answer_mask = probing_mask
}

#ifdef WITH_RESERVATION
#define REPORTED_TERM(voter) \
  (RULE(ANSWER_REPORTS_RESERVED_TERM, reservation_answer_mask[voter] == 0) -> \
   promised_term[voter] : RESERVED_TERM(voter))
#else
#define REPORTED_TERM(voter) promised_term[voter]
#endif

/* Any member may answer repeatedly, but a round awaits only the voters of the best log. */
inline probe_voter(voter) {
  d_step {
    HAS_BIT(probing_mask, _pid) && voter != _pid ->
    answer_mask = answer_mask | BIT(voter);
    printf("member=%d probes voter=%d minimum_term=%d\n", _pid, voter, minimum_term);
    if
    :: minimum_term > promised_term[voter] -> promise_term(voter, minimum_term)
    :: else
    fi;
    MATCH_INDEX(voter, _pid) = 0;
#ifdef WITH_SPARE
    receive_restart_probe(voter);
#endif
    vote_floor = HIGHER(LAST_POSITION(voter), vote_floor);
    if
    :: REPORTED_TERM(voter) > highest_term ->
       highest_term = REPORTED_TERM(voter);
       primary_answer_mask = 0
    :: else -> primary_answer_mask = primary_answer_mask & ~BIT(voter)
    fi;
    if
    :: probe_round == 0 && IS_PRIMARY(voter) && promised_term[voter] == highest_term ->
       primary_answer_mask = BIT(voter)
    :: else
    fi;
    if
    :: RULE(RESTART_AWAITS_ALL_VOTERS, (VOTERS(VERSION(vote_floor)) & ~answer_mask) == 0) ->
       end_probe_round()
    :: else
    fi;
    update_restart_check()
  }
}

inline update_restart_check() {
#ifdef WITH_SPARE
  update_hedge_floor();
#endif
  if
  :: HAS_BIT(unverified_mask, _pid) && MAY_PARTICIPATE(_pid) &&
     durable_position[_pid] >= VOTE_FLOOR(_pid) ->
#ifdef WITH_SPARE
     first_round_term = 0;
     if
     :: has_rolled_back && !IS_REMOVED(OLD_DISK_RESTORES_HEDGED_POSITION) ->
        hedged_position[_pid] = HIGHER(hedged_position[_pid], UNLESS_COMMITTED(vote_floor))
     :: else
     fi;
#endif
     unverified_mask = 0;
     vote_floor = 0
  :: else
  fi
}

/* Options beyond the bounds are omitted, since compiling them takes longer than most searches. */
#if MAX_TERM >= 3
#define IF_TERM_3(options) options
#else
#define IF_TERM_3(options)
#endif
#if MAX_TERM >= 4
#define IF_TERM_4(options) options
#else
#define IF_TERM_4(options)
#endif
#if MAX_INDEX >= 3
#define IF_INDEX_3(options) options
#else
#define IF_INDEX_3(options)
#endif
#if MAX_INDEX >= 4
#define IF_INDEX_4(options) options
#else
#define IF_INDEX_4(options)
#endif
#define FOR_EACH_TERM(expand, action) \
  expand(action, 1) expand(action, 2) IF_TERM_3(expand(action, 3)) IF_TERM_4(expand(action, 4))
#define FOR_EACH_INDEX_WITH(action, argument) \
  :: action(argument, 1) :: action(argument, 2) \
  IF_INDEX_3(:: action(argument, 3)) IF_INDEX_4(:: action(argument, 4))
#define FOR_EACH_POSITION(action) FOR_EACH_TERM(FOR_EACH_INDEX_WITH, action)

/*
 * With UNTIL_LAST_ELECTION, the voters of the last term stop once it has a primary. The others
 * continue, so an older primary can still acknowledge an entry that the new one lacks.
 */
#ifdef UNTIL_LAST_ELECTION
#define IS_RUNNING (term_end[MAX_TERM] == 0 || promised_term[_pid] < MAX_TERM)
#else
#define IS_RUNNING true
#endif

active [MEMBER_COUNT] proctype run_member() provided (IS_RUNNING) {
end:
  do
  :: start_election()
  :: become_primary()
  :: restart_primary()
  FOR_EACH_MEMBER(grant_vote)
  FOR_EACH_POSITION(store_entries)
#ifdef WITH_TAIL_OFFERS
  FOR_EACH_POSITION(adopt_voter_entry)
#endif
#ifdef WITH_MEMBERSHIP_CHANGE
  :: append_membership()
#endif
#ifdef WITH_FENCE
  :: append_fence()
#endif
#ifndef WITHOUT_WRITES
  :: append_write()
#endif
#ifdef WITH_OLD_DISK
  :: restore_old_disk(1, 0)
  FOR_EACH_POSITION(restore_old_disk)
  FOR_EACH_MEMBER(probe_voter)
  FOR_EACH_MEMBER(confirm_vote)
#endif
#ifdef WITH_DAMAGED_TAIL
  :: damage_tail(1, 0) :: damage_tail(1, 1) :: damage_tail(2, 0) :: damage_tail(2, 1)
  :: restore_tail()
  :: answer_repair()
  :: d_step { check_undone_write() }
#endif
#ifdef WITH_RESERVATION
  :: start_reserved_election()
  :: adopt_reserved_term()
#ifdef RELEASING_MEMBER
  :: toggle_reservation()
#endif
  FOR_EACH_MEMBER(grant_reserved_vote)
  FOR_EACH_MEMBER(ask_promised_term)
#endif
#ifdef WITH_SPARE
  :: restart_voter()
  :: ask_spare()
  FOR_EACH_MEMBER(ask_primary)
#if REMOVED_RULE == LATER_COMMIT_GIVES_NO_FLOOR
  :: ask_commit_position()
#endif
  FOR_EACH_MEMBER(ask_hedged_position)
  FOR_EACH_POSITION(answer_received)
  FOR_EACH_POSITION(answer_durable)
  FOR_EACH_INDEX_WITH(adopt_entry, 0)
#ifdef WITH_MEMBERSHIP_CHANGE
  FOR_EACH_MEMBER(waive_hedge_floor)
  FOR_EACH_MEMBER(waive_for_joint_membership)
  FOR_EACH_INDEX_WITH(adopt_entry, 1)
#endif
#ifdef WITH_OLD_DISK
  FOR_EACH_MEMBER(ask_vote_floor)
#endif
#ifdef WITH_OLD_SPARE
  :: ask_old_spare()
  FOR_EACH_MEMBER(ask_readable_position)
#endif
#endif
  od
}

#ifdef WITH_SPARE
active proctype run_spares() {
end:
  do
  FOR_EACH_POSITION(store_on_first_spare)
  FOR_EACH_INDEX_WITH(release_entries, 0)
#ifdef WITH_MEMBERSHIP_CHANGE
  FOR_EACH_POSITION(store_on_second_spare)
  FOR_EACH_INDEX_WITH(release_entries, 1)
#endif
#ifdef WITH_OLD_SPARE
  :: restore_old_spare(0, false) :: restore_old_spare(0, true)
#endif
#ifdef WITH_DAMAGED_TAIL
  :: answer_repair_from_spare()
#endif
  od
}
#endif

/* Member 0 leads term 1, and the initial voters hold its barrier at index 0. */
init {
  d_step {
    head = POSITION(1, 0);
    entry_term[head] = 1;
    term_end[1] = head;
    for (peer : 0 .. 2) {
      promised_term[peer] = 1;
      durable_position[peer] = head
    }
    term_primary[1] = 0;
    commit_position[0] = head;
#ifdef WITH_DEPOSED_JOINT
    start_after_deposed_joint();
#endif
    committed_position = head;
    acknowledged_position = head
  }
end:
  do
  :: d_step { check_state() }
  od
}
