/*
 * WITH_RESERVATION of log.pml, which needs WITH_SPARE. Each stored promise reserves the next term. A
 * voter campaigns, votes and confirms entries in that term without a sync of its promise or its log.
 * UNRESERVED_MEMBER has no reservation, as after an upgrade or several missed terms.
 * RELEASING_MEMBER releases and renews its reservation at any time.
 */

hidden byte unsynced_position, stored_term;

inline promise_without_sync(term) {
  head = term;
  unsynced_position = (LAST_POSITION(_pid) != durable_position[_pid] -> LAST_POSITION(_pid) : 0);
  stored_term = STORED_TERM(_pid);
  end_role(_pid);
  received_position[_pid] = unsynced_position;
  durable_term[_pid] = stored_term;
  promised_term[_pid] = head
}

inline start_reserved_election() {
  d_step {
    promised_term[_pid] < MAX_TERM && MAY_PARTICIPATE(_pid) &&
    IS_RESERVED(_pid, promised_term[_pid] + 1, _pid) && LAST_POSITION(_pid) >= VOTE_FLOOR(_pid) ->
    promise_without_sync(promised_term[_pid] + 1);
    printf("member=%d requests votes for reserved term=%d\n", _pid, promised_term[_pid]);
    vote_mask[_pid] = BIT(_pid)
  }
}

inline grant_reserved_vote(candidate) {
  d_step {
    MAY_GRANT_VOTE(candidate) && IS_RESERVED(_pid, promised_term[candidate], candidate) &&
    IS_RESERVED(candidate, promised_term[candidate], _pid) &&
    (HAS_RESERVATION(candidate) || HAS_TOGGLED(candidate)) ->
    printf("member=%d votes for candidate=%d from memory\n", _pid, candidate);
    promise_without_sync(promised_term[candidate]);
    vote_mask[candidate] = vote_mask[candidate] | BIT(_pid)
  }
}

inline adopt_reserved_term() {
  d_step {
    reservation_answer_mask[_pid] != 0 ->
    printf("member=%d adopts its reserved term\n", _pid);
    reservation_answer_mask[_pid] = 0;
    head = RESERVED_TERM(_pid);
    if
    :: head > promised_term[_pid] -> promise_without_sync(head)
    :: else
    fi
  }
}

#ifdef RELEASING_MEMBER
/* The record has the promise too. The log stays unsynced, which only adds restarts. */
inline toggle_reservation() {
  d_step {
    _pid == RELEASING_MEMBER &&
    RULE(RELEASE_AWAITS_RESTART_CHECK, MAY_PARTICIPATE(_pid) && VOTE_FLOOR(_pid) == 0) ->
    printf("member=%d toggles its reservation\n", _pid);
    durable_term[_pid] = 0;
    toggled_term = promised_term[_pid];
    is_reservation_released = !is_reservation_released
  }
}
#endif

/* A higher term in an answer has the effect of adopt_reserved_term. */
inline ask_promised_term(voter) {
  d_step {
    reservation_answer_mask[_pid] != 0 &&
    HAS_BIT(VOTERS(VERSION(durable_position[_pid])) & ~reservation_answer_mask[_pid], voter) &&
    RULE(WITNESS_CAN_VOTE, MAY_PARTICIPATE(voter)) && promised_term[voter] <= promised_term[_pid] ->
    printf("member=%d finds no higher term at voter=%d\n", _pid, voter);
    member_mask = reservation_answer_mask[_pid] | BIT(voter);
    reservation_answer_mask[_pid] =
      (RULE(RESERVATION_AWAITS_ALL_VOTERS,
            (VOTERS(VERSION(durable_position[_pid])) & ~member_mask) == 0) -> 0 : member_mask)
  }
}
