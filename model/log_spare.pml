/*
 * WITH_SPARE of log.pml: a fourth member that stores only late entries, voters that confirm entries
 * from memory, and restarts that forget them. H1 to H3, S1 to S3 and R0 to R6 are the rules of
 * model/README.md.
 *
 * A membership change replaces spare 0 by spare 1. WITH_SPARE_CHANGE allows one that keeps the
 * voters. WITHOUT_FIRST_SPARE starts the group without a spare, as an upgrade does. WITH_OLD_SPARE
 * lets a spare return with an old or empty disk. MAX_RESTART_COUNT limits the restarts that forget
 * entries. WITH_DEPOSED_JOINT starts a change of the spare in a state that a search reaches too late.
 * SPARE_RACK_VOTER=0..2 puts the spare into that voter's rack.
 */

#ifdef HEDGED_TERM
#define IS_HEDGED_TERM(term) ((term) == HEDGED_TERM)
#else
#define IS_HEDGED_TERM(term) ((term) < MAX_TERM) /* No election can lose the last term's entries. */
#endif

#define SPARE_BIT BIT(MEMBER_COUNT)
#define ACTIVE_SPARE(position) (VERSION(position) == FINAL)
#ifdef WITHOUT_FIRST_SPARE
#define SPARE_EXISTS(spare) ((spare) == 1)
#else
#define SPARE_EXISTS(spare) true
#endif

#ifdef SPARE_RACK_VOTER
#define SPARE_RACK_BIT BIT(SPARE_RACK_VOTER)
#else
#define SPARE_RACK_BIT SPARE_BIT
#endif

/* Durable state. A spare holds the entries above spare_base_index through spare_end. */
byte spare_base_index[2];
byte spare_end[2];
byte spare_promised_term[2];
byte rolled_back_spare_mask;
byte hedged_position[MEMBER_COUNT];

/* A primary's volatile state. */
byte spare_match_index[MEMBER_COUNT];
byte receipt_index[MEMBER_COUNT * MEMBER_COUNT];
byte hedged_index[MEMBER_COUNT * MEMBER_COUNT];
#define RECEIPT_INDEX(primary, member) receipt_index[(primary) * MEMBER_COUNT + (member)]
#define HEDGED_INDEX(primary, member) hedged_index[(primary) * MEMBER_COUNT + (member)]
/* A second answer of one kind only raises some floors, so the model omits it. */
#define IS_FIRST_ANSWER(get_index, primary, index) \
  (get_index(primary, 0) < (index) && get_index(primary, 1) < (index) && \
   get_index(primary, 2) < (index) && get_index(primary, MEMBER_COUNT - 1) < (index))
byte joint_term_mask; /* The terms whose primary has itself appended the joint configuration. */

/* A voter's volatile state. */
byte readable_row_mask; /* The restarted voters that collect the answers of R6. */
byte first_round_term; /* The highest term in the first round of the voter with an old disk. */
byte durable_term[MEMBER_COUNT]; /* Nonzero if the promise is unsynced. H2 covers only backups. */

#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 255 /* No limit. */
#endif
byte restart_count;

#ifndef UNRESERVED_MEMBER
#define UNRESERVED_MEMBER NO_MEMBER
#endif
#ifdef RELEASING_MEMBER
bool is_reservation_released;
byte toggled_term; /* The record of the last toggle has made this promise durable. */
#define HAS_RESERVATION(member) ((member) != RELEASING_MEMBER || !is_reservation_released)
#elif defined(WITH_RESERVATION)
#define HAS_RESERVATION(member) ((member) != UNRESERVED_MEMBER)
#else
#define HAS_RESERVATION(member) false
#endif
#ifdef RELEASING_MEMBER
#define HAS_TOGGLED(member) ((member) == RELEASING_MEMBER && toggled_term == promised_term[member])
#else
#define HAS_TOGGLED(member) false
#endif
#define STORED_TERM(member) \
  (durable_term[member] != 0 -> durable_term[member] : promised_term[member])
#define RESERVED_TERM(member) \
  (STORED_TERM(member) + (HAS_RESERVATION(member) && STORED_TERM(member) <= MAX_TERM))
/* The highest term in which a restarted voter can have confirmed an entry. */
#define CONFIRMED_TERM \
  (IS_REMOVED(HEDGE_FLOOR_COVERS_RESERVED_TERM) -> STORED_TERM(_pid) : RESERVED_TERM(_pid))

/* A restart of `member` would ask `witness`, which has promised `term` too. */
#define IS_RESERVED(member, term, witness) \
  (RULE(PROMISE_NEEDS_RESERVATION, (term) <= RESERVED_TERM(member)) && \
   durable_position[member] != 0 && VERSION(LAST_POSITION(member)) != JOINT && \
   VERSION(LAST_POSITION(member)) == VERSION(durable_position[member]) && \
   HAS_BIT(VOTERS(VERSION(durable_position[member])), witness))

#define IS_INTACT(member) (!has_rolled_back || !HAS_BIT(unverified_mask, member))

hidden byte receipt_mask, hedged_mask, active_spare;

inline discard_hedge_answers(primary, member) {
  RECEIPT_INDEX(primary, member) = 0;
  HEDGED_INDEX(primary, member) = 0
}

inline end_hedging(member) {
  spare_match_index[member] = 0;
  received_position[member] = 0;
  durable_term[member] = 0;
  for (peer : 0 .. MEMBER_COUNT - 1) { discard_hedge_answers(member, peer) }
}

/* A candidate that wins without its own vote leads before its promise is durable. */
inline leave_promise_unsynced() {
  durable_term[_pid] =
    (durable_term[_pid] == 0 && IS_HEDGED_TERM(promised_term[_pid]) && !HAS_TOGGLED(_pid) &&
     HAS_QUORUM(vote_mask[_pid] & ~BIT(_pid), VERSION(durable_position[_pid])) ->
     promised_term[_pid] - 1 : durable_term[_pid])
}

#define IS_MEMBERSHIP_DURABLE(member, position) \
  RULE(RECEIPT_NEEDS_DURABLE_MEMBERSHIP, \
       VERSION(position) != FINAL || VERSION(durable_position[member]) == FINAL)

/*
 * S1 to S3 for index `ordinal` of the log that ends at `head`. No hedge of a joint configuration
 * is in progress once the final one is appended.
 */
inline secure_entry(primary) {
  receipt_mask =
    (IS_MEMBERSHIP_DURABLE(primary, POSITION_IN_TERM(TERM(head), ordinal)) -> BIT(primary) : 0);
  hedged_mask = (IS_REMOVED(SECURING_NEEDS_HEDGED_POSITION) -> member_mask : 0);
  for (peer : 0 .. MEMBER_COUNT - 1) {
    receipt_mask = receipt_mask | (RECEIPT_INDEX(primary, peer) >= ordinal -> BIT(peer) : 0);
    hedged_mask = hedged_mask | (HEDGED_INDEX(primary, peer) >= ordinal -> BIT(peer) : 0)
  }
  receipt_mask = receipt_mask | hedged_mask;
  if
  :: (VERSION(POSITION_IN_TERM(TERM(head), ordinal)) != JOINT || VERSION(head) == JOINT) &&
     RULE(SECURING_NEEDS_SPARE, spare_match_index[primary] >= ordinal) &&
     RULE(SECURING_NEEDS_DURABLE_VOTER, hedged_mask != 0) && HAS_BIT(receipt_mask, primary) &&
     RULE(SECURING_NEEDS_BACKUP_RECEIPT, HAS_TWO_BITS(receipt_mask)) &&
     RULE(SECURING_NEEDS_OWN_TERM, entry_term[POSITION(TERM(head), ordinal)] == TERM(head)) ->
     printf("member=%d secures index=%d\n", primary, ordinal);
#ifdef WITH_DAMAGED_TAIL
     is_write_acknowledged =
       is_write_acknowledged || (HAS_DAMAGED_ENTRY(POSITION(TERM(head), ordinal)) &&
                                 !HAS_DOUBT_RECORD(POSITION(TERM(head), ordinal)));
#endif
     record_acknowledgement(POSITION_IN_TERM(TERM(head), ordinal))
  :: else
  fi
}

#define UNLESS_COMMITTED(position) (CONTAINS(committed_position, position) -> 0 : (position))
#define UNLESS_ACKNOWLEDGED(index) \
  (CONTAINS(acknowledged_position, POSITION_IN_TERM(TERM(head), index)) -> 0 : (index))

/* Clears what safety no longer needs, which merges states. It can only lower a floor. */
inline clear_obsolete_hedges(primary) {
  for (peer : 0 .. MEMBER_COUNT - 1) {
    RECEIPT_INDEX(primary, peer) = UNLESS_ACKNOWLEDGED(RECEIPT_INDEX(primary, peer));
    HEDGED_INDEX(primary, peer) = UNLESS_ACKNOWLEDGED(HEDGED_INDEX(primary, peer));
    hedged_position[peer] = UNLESS_COMMITTED(hedged_position[peer])
  }
  spare_match_index[primary] = UNLESS_ACKNOWLEDGED(spare_match_index[primary])
}

#define MAY_HEDGE(term, index) \
  (IS_HEDGED_TERM(term) && (index) <= INDEX(term_end[term]) && \
   term_primary[term] != NO_MEMBER && \
   !CONTAINS(acknowledged_position, POSITION_IN_TERM(term, index)) && \
   RULE(SECURING_NEEDS_OWN_TERM, entry_term[POSITION(term, index)] == (term)) && \
   MAY_HEDGE_POSITION(term_primary[term], POSITION_IN_TERM(term, index)))
#define HEDGING_VOTERS(position) \
  ((VERSION(position) != FINAL -> OLD_VOTERS : 15) & \
   (VERSION(position) != INITIAL -> NEW_VOTERS : 15))
#define MAY_HEDGE_POSITION(primary, position) \
  (SPARE_EXISTS(ACTIVE_SPARE(position)) && HAS_BIT(HEDGING_VOTERS(position), primary) && \
   HAS_BIT(HEDGING_VOTERS(position), _pid) && \
   (VERSION(position) == JOINT -> \
    RULE(INHERITED_JOINT_IS_NOT_HEDGED, HAS_BIT(joint_term_mask, promised_term[primary])) : \
    VERSION(position) <= VERSION(committed_position)))

/* H1 to H3: a backup answers from memory that it has the log of `term` through `index`. */
inline answer_received(term, index) {
  d_step {
    (term == promised_term[_pid] ||
     (term > promised_term[_pid] &&
      RULE(RECEIPT_NEEDS_DURABLE_PROMISE, IS_RESERVED(_pid, term, term_primary[term]))) ||
     (term < promised_term[_pid] && IS_REMOVED(RECEIPT_RESPECTS_PROMISE))) &&
    MAY_HEDGE(term, index) && !IS_PRIMARY(_pid) && MAY_PARTICIPATE(_pid) &&
    IS_MEMBERSHIP_DURABLE(_pid, POSITION_IN_TERM(term, index)) &&
    IS_FIRST_ANSWER(RECEIPT_INDEX, term_primary[term], index) ->
    printf("member=%d has received term=%d through index=%d\n", _pid, term, index);
    clear_votes(_pid);
    if
    :: term > promised_term[_pid] ->
       durable_term[_pid] = STORED_TERM(_pid);
       promised_term[_pid] = term
    :: else
    fi;
#ifdef WITH_DAMAGED_TAIL
    store_damaged_entry(term, POSITION_IN_TERM(term, index));
#endif
    if
    :: !CONTAINS(LAST_POSITION(_pid), POSITION_IN_TERM(term, index)) ->
       received_position[_pid] = POSITION_IN_TERM(term, index)
    :: else
    fi;
    RECEIPT_INDEX(term_primary[term], _pid) = index;
    advance_commit_position(term_primary[term])
  }
}

/* A voter, possibly the primary, answers that the entries and its hedged position are durable. */
inline answer_durable(term, index) {
  d_step {
    term == promised_term[_pid] && MAY_HEDGE(term, index) && MAY_PARTICIPATE(_pid) &&
    index <= MATCH_INDEX(term_primary[term], _pid) &&
    RULE(SECURING_NEEDS_TWO_RACKS, BIT(_pid) != SPARE_RACK_BIT) &&
    CONTAINS(durable_position[_pid], POSITION_IN_TERM(term, index)) &&
#ifdef WITH_DAMAGED_TAIL
    (!HAS_BIT(substitute_mask, _pid) || HAS_DAMAGED_ENTRY(committed_position)) && /* H1. */
#endif
    IS_FIRST_ANSWER(HEDGED_INDEX, term_primary[term], index) ->
    printf("member=%d has hedged term=%d through index=%d\n", _pid, term, index);
    hedged_position[_pid] = HIGHER(hedged_position[_pid], POSITION_IN_TERM(term, index));
    HEDGED_INDEX(term_primary[term], _pid) = index;
    advance_commit_position(term_primary[term])
  }
}

#define IS_SPARE_VOUCHED_FOR(spare) \
  RULE(OLD_SPARE_NEVER_VOUCHES, !HAS_BIT(rolled_back_spare_mask, spare))
#define SPARE_HAS_ENTRY(spare, term, index) \
  ((index) <= spare_base_index[spare] || CONTAINS(spare_end[spare], POSITION_IN_TERM(term, index)))
#define AWAITS_SPARE(spare, term, index) \
  (term_primary[term] != NO_MEMBER && spare_match_index[term_primary[term]] < (index) && \
   !CONTAINS(acknowledged_position, POSITION_IN_TERM(term, index)) && \
   ACTIVE_SPARE(POSITION_IN_TERM(term, index)) == (spare))

/* A spare stores and acknowledges one entry of the log of `term`, however long ago it was sent. */
inline store_on_spare(spare, term, index) {
  d_step {
    IS_HEDGED_TERM(term) && index <= INDEX(term_end[term]) &&
    ACTIVE_SPARE(POSITION_IN_TERM(term, index)) == spare &&
    SPARE_EXISTS(spare) && IS_SPARE_VOUCHED_FOR(spare) &&
    RULE(SPARE_RESPECTS_PROMISE, term >= spare_promised_term[spare]) &&
    (SPARE_HAS_ENTRY(spare, term, index) -> AWAITS_SPARE(spare, term, index) :
     RULE(SPARE_STORES_PREDECESSORS,
          CONTAINS(spare_end[spare], POSITION_IN_TERM(term, index - 1)) ||
          CONTAINS(committed_position, POSITION_IN_TERM(term, index - 1)))) ->
    printf("spare=%d stores term=%d index=%d\n", spare, term, index);
    spare_promised_term[spare] = HIGHER(spare_promised_term[spare], term);
    if
    :: !SPARE_HAS_ENTRY(spare, term, index) ->
       spare_base_index[spare] = (CONTAINS(spare_end[spare], POSITION_IN_TERM(term, index - 1)) ->
                                  spare_base_index[spare] : index - 1);
       spare_end[spare] = POSITION_IN_TERM(term, index)
    :: else
    fi;
    if
    :: AWAITS_SPARE(spare, term, index) ->
       spare_match_index[term_primary[term]] = index;
       advance_commit_position(term_primary[term])
    :: else
    fi
  }
}
#define store_on_first_spare(term, index) store_on_spare(0, term, index)
#define store_on_second_spare(term, index) store_on_spare(1, term, index)

#define RELEASE_POSITION \
  (IS_REMOVED(RELEASE_AWAITS_COMMIT) -> acknowledged_position : committed_position)

/* A spare learns that `index` has committed. */
inline release_entries(spare, index) {
  d_step {
    index > spare_base_index[spare] && index <= INDEX(RELEASE_POSITION) &&
    INDEX(spare_end[spare]) > spare_base_index[spare] ->
    printf("spare=%d drops its entries through index=%d\n", spare, index);
    head = POSITION_IN_TERM(TERM(RELEASE_POSITION), index);
    spare_base_index[spare] = index;
    spare_end[spare] = (CONTAINS(spare_end[spare], head) -> spare_end[spare] : head)
  }
}

/* A spare returns without its seal, and without its last entry or with an empty disk. */
inline restore_old_spare(spare, is_empty) {
  d_step {
    rolled_back_spare_mask == 0 && spare_promised_term[spare] != 0 &&
    (is_empty || INDEX(spare_end[spare]) > spare_base_index[spare] + 1) ->
    printf("spare=%d restores an old disk, is_empty=%d\n", spare, is_empty);
    rolled_back_spare_mask = BIT(spare);
    spare_promised_term[spare] = 0;
    head = spare_end[spare];
    spare_base_index[spare] = (is_empty -> 0 : spare_base_index[spare]);
    spare_end[spare] = (is_empty -> 0 : POSITION_IN_TERM(TERM(head), INDEX(head) - 1))
  }
}

/* Any member may adopt a spare's entry at any time. It acknowledges nothing. */
#define SPARE_ENTRY(spare, index) POSITION_IN_TERM(TERM(spare_end[spare]), index)
inline adopt_entry(spare, index) {
  d_step {
    index > spare_base_index[spare] && index <= INDEX(spare_end[spare]) &&
    durable_position[_pid] != 0 && INDEX(LAST_POSITION(_pid)) >= index - 1 &&
    (RULE(ADOPTION_MATCHES_PREDECESSOR,
          CONTAINS(LAST_POSITION(_pid), SPARE_ENTRY(spare, index - 1)))) &&
    !CONTAINS(LAST_POSITION(_pid), SPARE_ENTRY(spare, index)) &&
    RULE(ADOPTION_KEEPS_NEWER_LOG, spare_end[spare] > LAST_POSITION(_pid)) ->
    printf("member=%d adopts index=%d from spare=%d\n", _pid, index, spare);
    logs_match = CONTAINS(LAST_POSITION(_pid), SPARE_ENTRY(spare, index - 1));
    assert(logs_match);
    head = HIGHER(promised_term[_pid], TERM(spare_end[spare]));
    promise_term(_pid, head);
#ifdef WITH_DAMAGED_TAIL
    store_damaged_entry(TERM(spare_end[spare]), SPARE_ENTRY(spare, index));
#endif
    durable_position[_pid] = SPARE_ENTRY(spare, index);
    update_restart_check()
  }
}

inline start_hedge_check() {
  hedge_floor[_pid] = 0;
  readable_row_mask = readable_row_mask & ~BIT(_pid);
  hedge_answer_mask[_pid] = (IS_REMOVED(RESTART_NEEDS_HEDGE_FLOOR) -> 0 : BIT(_pid))
}

#if defined(WITH_OLD_DISK) || defined(WITH_DAMAGED_TAIL)
#define MAY_NEED_HEDGE_FLOOR true
#else
#define MAY_NEED_HEDGE_FLOOR (term_end[MAX_TERM] == 0) /* No election follows the last term's. */
#endif

/*
 * A restart that forgets nothing only restricts the member, so the model omits it. A restart below
 * the hedge floor also stands for later answers that lower the floor.
 */
inline restart_voter() {
  d_step {
    restart_count < MAX_RESTART_COUNT &&
    (LAST_POSITION(_pid) != durable_position[_pid] || hedge_floor[_pid] != 0 ||
     durable_term[_pid] != 0) ->
#if MAX_RESTART_COUNT < 255
    restart_count++;
#endif
    printf("member=%d restarts and forgets its unsynced entries\n", _pid);
    head = STORED_TERM(_pid);
    end_role(_pid);
    promised_term[_pid] = head;
    reservation_answer_mask[_pid] =
      (RULE(RESTART_ADOPTS_RESERVED_TERM, !HAS_RESERVATION(_pid)) -> 0 : BIT(_pid));
    if
    :: MAY_NEED_HEDGE_FLOOR -> start_hedge_check()
    :: else
    fi
  }
}

inline update_hedge_floor() {
  hedge_floor[_pid] =
    (durable_position[_pid] >= hedge_floor[_pid] -> 0 : UNLESS_COMMITTED(hedge_floor[_pid]))
}

/* The log whose membership the check uses. A voter with an old disk needs a round of answers. */
#define CHECKED_POSITION (IS_INTACT(_pid) -> durable_position[_pid] : vote_floor)
#define CHECKED_VOTERS (VERSION(CHECKED_POSITION) == FINAL -> NEW_VOTERS : OLD_VOTERS)
#define CHECKED_SPARE ACTIVE_SPARE(CHECKED_POSITION)
#define IS_CHECKING (hedge_answer_mask[_pid] != 0 && (IS_INTACT(_pid) || probe_round == 1))
#define HAS_NO_ANSWER (IS_CHECKING && hedge_answer_mask[_pid] == BIT(_pid))
#define AWAITS_VOTER(voter) \
  (IS_CHECKING && HAS_BIT(CHECKED_VOTERS & ~hedge_answer_mask[_pid], voter))

/* Ends the row with the answer in `head`. */
inline set_hedge_floor() {
  hedge_floor[_pid] = HIGHER(hedge_floor[_pid], head);
  vote_floor = (IS_INTACT(_pid) -> vote_floor : HIGHER(vote_floor, hedge_floor[_pid]));
  hedge_answer_mask[_pid] = 0;
  readable_row_mask = readable_row_mask & ~BIT(_pid);
  update_restart_check()
}

/* Adds the answer in `head`, for a row that awaits all voters and those in `awaited_mask`. */
inline add_hedge_answer(sender_mask, awaited_mask) {
  hedge_answer_mask[_pid] = hedge_answer_mask[_pid] | sender_mask;
  if
  :: RULE(HEDGE_FLOOR_AWAITS_ALL_VOTERS,
          ((CHECKED_VOTERS | awaited_mask) & ~hedge_answer_mask[_pid]) == 0) -> set_hedge_floor()
  :: else -> hedge_floor[_pid] = HIGHER(hedge_floor[_pid], head)
  fi
}

inline receive_restart_probe(voter) {
  if
  :: !IS_REMOVED(PROBE_DISCARDS_RECEIPTS) -> discard_hedge_answers(voter, _pid)
  :: else
  fi
}

/* R0 and R1. A final configuration exists only once the joint one has committed. */
inline waive_hedge_floor(voter) {
  d_step {
    HAS_NO_ANSWER &&
    (!SPARE_EXISTS(CHECKED_SPARE) ||
     (IS_INTACT(_pid) && VERSION(LAST_POSITION(voter)) > VERSION(durable_position[_pid]) &&
      RULE(WAIVER_NEEDS_FINAL_MEMBERSHIP, VERSION(LAST_POSITION(voter)) == FINAL))) ->
    printf("member=%d needs no hedge floor\n", _pid);
    head = 0;
    set_hedge_floor()
  }
}

/*
 * R1 for an answer with a joint configuration that has another previous spare. If a final one of a
 * second change precedes it, that is the case above. This is the other case: it precedes the
 * member's own change. Any such entry but the member's own may have a higher generation.
 */
#define IS_OTHER_JOINT_AT(last, index) \
  ((index) <= INDEX(last) && VERSION(POSITION_IN_TERM(TERM(last), index)) == JOINT && \
   VERSION(POSITION_IN_TERM(TERM(last), (index) - 1)) == INITIAL && \
   !CONTAINS(durable_position[_pid], POSITION_IN_TERM(TERM(last), index)))
inline waive_for_joint_membership(voter) {
  d_step {
    HAS_NO_ANSWER && IS_INTACT(_pid) && CHECKED_SPARE == 1 &&
    VERSION(LAST_POSITION(voter)) == JOINT &&
    (IS_OTHER_JOINT_AT(LAST_POSITION(voter), 1) || IS_OTHER_JOINT_AT(LAST_POSITION(voter), 2) ||
     IS_OTHER_JOINT_AT(LAST_POSITION(voter), 3) || IS_OTHER_JOINT_AT(LAST_POSITION(voter), 4)) &&
    RULE(JOINT_WAIVER_NEEDS_BETTER_LOG, LAST_POSITION(voter) > durable_position[_pid]) ->
    printf("member=%d takes the joint configuration of voter=%d as later\n", _pid, voter);
    head = 0;
    set_hedge_floor()
  }
}

/* Member 0 alone has its joint configuration. Member 1 has then committed a whole change. */
inline start_after_deposed_joint() {
  head = POSITION(1, 1);
  entry_term[head] = 1;
  entry_state[head] = JOINT;
  term_end[1] = head;
  durable_position[0] = head;
  term_primary[1] = NO_MEMBER;
  commit_position[0] = 0;
  entry_term[POSITION(2, 0)] = 1;
  for (ordinal : 1 .. 3) {
    head = POSITION(2, ordinal);
    entry_term[head] = 2;
    entry_state[head] = ordinal - 1
  }
  for (peer : 1 .. 2) {
    promised_term[peer] = 2;
    durable_position[peer] = head;
    MATCH_INDEX(1, peer) = 3
  }
  term_end[2] = head;
  term_primary[2] = 1;
  commit_position[1] = head
}

/* No rule. A commit of a term above the stored promise may be from the member's own term. */
inline ask_commit_position() {
  d_step {
    HAS_NO_ANSWER && IS_INTACT(_pid) && TERM(committed_position) > promised_term[_pid] &&
    IS_REMOVED(LATER_COMMIT_GIVES_NO_FLOOR) ->
    printf("member=%d takes the commit position of a later term\n", _pid);
    head = committed_position;
    set_hedge_floor()
  }
}

/* R2. */
inline ask_primary(voter) {
  d_step {
    HAS_NO_ANSWER && IS_INTACT(_pid) && IS_PRIMARY(voter) &&
    RULE(RESTART_IGNORES_OLD_PRIMARY, promised_term[voter] >= CONFIRMED_TERM) ->
    printf("member=%d takes the last position of primary=%d\n", _pid, voter);
    receive_restart_probe(voter);
    head = LAST_POSITION(voter);
    set_hedge_floor()
  }
}

/* R3. */
inline ask_hedged_position(voter) {
  d_step {
    AWAITS_VOTER(voter) && !HAS_BIT(readable_row_mask, _pid) &&
    RULE(OLD_DISK_ASKS_FOR_FLOORS, IS_INTACT(_pid)) &&
    RULE(OLD_DISK_REPORTS_FLOOR, IS_INTACT(voter) || MAY_PARTICIPATE(voter)) ->
    printf("member=%d takes the hedged position of voter=%d\n", _pid, voter);
    receive_restart_probe(voter);
    head = (IS_REMOVED(REPORT_COVERS_SUSPENDED_ENTRIES) -> 0 : DISK_FLOOR(voter));
    head = HIGHER(head, LAST_POSITION(voter));
    head = (hedged_position[voter] < head -> hedged_position[voter] : head);
    head = (RULE(OLD_DISK_REPORTS_FLOOR, IS_INTACT(voter)) -> head : VOTE_FLOOR(voter));
    add_hedge_answer(BIT(voter), 0)
  }
}

/* R4. The same answer raises the floor of the old disk to the voter's last position. */
inline ask_vote_floor(voter) {
  d_step {
    AWAITS_VOTER(voter) && !HAS_BIT(readable_row_mask, _pid) && !IS_INTACT(_pid) &&
    MAY_PARTICIPATE(voter) ->
    printf("member=%d takes the vote floor of voter=%d\n", _pid, voter);
    receive_restart_probe(voter);
    head = VOTE_FLOOR(voter);
    head = HIGHER(head, LAST_POSITION(voter));
    add_hedge_answer(BIT(voter), 0)
  }
}

inline seal_spare() {
  active_spare = CHECKED_SPARE;
  head = (IS_INTACT(_pid) -> CONFIRMED_TERM : first_round_term) + 1;
  head = (IS_REMOVED(RESTART_SEALS_SPARE) -> 0 : head);
  printf("member=%d seals spare=%d with term=%d\n", _pid, active_spare, head);
  spare_promised_term[active_spare] = HIGHER(spare_promised_term[active_spare], head)
}

/* R5. */
inline ask_spare() {
  d_step {
    HAS_NO_ANSWER && SPARE_EXISTS(CHECKED_SPARE) && IS_SPARE_VOUCHED_FOR(CHECKED_SPARE) ->
    seal_spare();
    head = spare_end[active_spare];
    set_hedge_floor()
  }
}

/* R6. With a spare that is vouched for, R5 gives a floor that is at most as high. */
#define MAY_USE_READABLE_ROW \
  ((HAS_NO_ANSWER || HAS_BIT(readable_row_mask, _pid)) && \
   HAS_BIT(rolled_back_spare_mask, CHECKED_SPARE))
#define IS_ONLY_ROLLBACK(voter) RULE(TWO_OLD_DISKS_GIVE_NO_FLOOR, IS_INTACT(voter))

inline ask_readable_position(voter) {
  d_step {
    MAY_USE_READABLE_ROW && AWAITS_VOTER(voter) && IS_ONLY_ROLLBACK(voter) ->
    printf("member=%d takes the readable position of voter=%d\n", _pid, voter);
    readable_row_mask = readable_row_mask | BIT(_pid);
    receive_restart_probe(voter);
    head = LAST_POSITION(voter);
    add_hedge_answer(BIT(voter), SPARE_BIT)
  }
}

inline ask_old_spare() {
  d_step {
    MAY_USE_READABLE_ROW && (hedge_answer_mask[_pid] & SPARE_BIT) == 0 && IS_ONLY_ROLLBACK(_pid) ->
    readable_row_mask = readable_row_mask | BIT(_pid);
    seal_spare();
    head = spare_end[active_spare];
    add_hedge_answer(SPARE_BIT, SPARE_BIT)
  }
}

/* A spare with an old disk counts as a copy, like a voter with one. */
#define SPARE_HOLDS(spare, position) \
  (HAS_BIT(rolled_back_spare_mask, spare) || \
   (INDEX(position) > spare_base_index[spare] && CONTAINS(spare_end[spare], position)))

inline add_spare_copy(position) {
  member_mask =
    member_mask | (SPARE_HOLDS(0, position) || SPARE_HOLDS(1, position) -> SPARE_RACK_BIT : 0)
}

#ifdef WITH_DAMAGED_TAIL
/* The substitute commits at the write's position, so a spare may have released the write since. */
inline answer_repair_from_spare() {
  d_step {
    doubt_awaits_spare && substitute_mask != 0 &&
    (!HAS_DAMAGED_ENTRY(spare_end[0]) ||
     (IS_REMOVED(RELEASED_ENTRY_IS_NOT_LACKING) && !SPARE_HOLDS(0, damaged_position))) ->
    printf("spare=0 answers that it lacks the write\n");
    doubt_awaits_spare = false
  }
}
#endif
