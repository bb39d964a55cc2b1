/* The properties of log.pml. Each assertion names its property, and Spin prints that name. */

hidden byte committed_entries_survive, one_primary_per_term, two_copies, no_stale_read, logs_match;

inline record_acknowledgement(position) {
  committed_entries_survive =
    CONTAINS(position, acknowledged_position) || CONTAINS(acknowledged_position, position);
  assert(committed_entries_survive);
  acknowledged_position =
    (INDEX(position) > INDEX(acknowledged_position) -> position : acknowledged_position)
}

inline record_commit(position) {
  record_acknowledgement(position);
  committed_position =
    (INDEX(position) > INDEX(committed_position) -> position : committed_position)
}

inline check_new_primary() {
  one_primary_per_term = term_end[promised_term[_pid]] == 0;
  assert(one_primary_per_term)
}

/* A member with an old disk counts as a copy until it has caught up with its floor. */
inline check_copies() {
  for (ordinal : 1 .. INDEX(acknowledged_position)) {
    head = POSITION_IN_TERM(TERM(acknowledged_position), ordinal);
    member_mask = unverified_mask;
    for (peer : 0 .. MEMBER_COUNT - 1) {
      member_mask = member_mask | (CONTAINS(durable_position[peer], head) -> BIT(peer) : 0)
    }
#ifdef WITH_SPARE
    add_spare_copy(head);
#endif
    two_copies = HAS_TWO_BITS(member_mask);
    assert(two_copies)
  }
}

inline check_term_logs() {
  for (ordinal : TERM(acknowledged_position) .. MAX_TERM) {
    committed_entries_survive =
      term_end[ordinal] == 0 || CONTAINS(term_end[ordinal], acknowledged_position);
    assert(committed_entries_survive)
  }
}

#define READ_POSITION \
  (IS_REMOVED(READ_NAMES_SECURED_POSITION) -> committed_position : acknowledged_position)

/* A member that accepts the current gateway's read must hold the acknowledged entries. */
inline check_watermark_reads() {
  for (peer : 0 .. MEMBER_COUNT - 1) {
    head = LAST_POSITION(peer);
    if
    :: INDEX(head) >= INDEX(READ_POSITION) && head != 0 &&
       RULE(WATERMARK_COMPARES_TERM, CONTAINS(head, READ_POSITION)) ->
       for (ordinal : 0 .. INDEX(acknowledged_position)) {
         no_stale_read = ordinal <= INDEX(head) &&
                         POSITION_IN_TERM(TERM(head), ordinal) ==
                         POSITION_IN_TERM(TERM(acknowledged_position), ordinal);
         assert(no_stale_read)
       }
    :: else
    fi
  }
}

#define ANSWERED_POSITION \
  (IS_REMOVED(FENCE_AWAITS_COMMIT) -> acknowledged_position : committed_position)
#define CAN_CONFIRM(member, version) \
  (RULE(CONFIRM_CHECKS_FENCE, !IS_FENCED(LAST_POSITION(member))) && \
   RULE(CONFIRM_CHECKS_MEMBERSHIP, VERSION(LAST_POSITION(member)) <= (version)) && \
   MAY_PARTICIPATE(member) && RULE(CONFIRM_AWAITS_FLOOR, !HAS_BIT(unverified_mask, member)))

/*
 * Once the fence has committed, the old gateway must not complete a read with any membership that
 * it may know. Its confirmations accumulate, because they can come from different instants.
 */
inline check_fenced_reads() {
  for (version : INITIAL .. FINAL) {
    if
    :: IS_FENCED(ANSWERED_POSITION) &&
       RULE(READ_USES_COMMITTED_MEMBERSHIP, version <= VERSION(committed_position)) ->
       for (peer : 0 .. MEMBER_COUNT - 1) {
         confirmation_mask[version] =
           confirmation_mask[version] | (CAN_CONFIRM(peer, version) -> BIT(peer) : 0)
       }
       member_mask = confirmation_mask[version] & (version == INITIAL -> OLD_VOTERS : NEW_VOTERS);
       confirmation_mask[version] = member_mask;
       no_stale_read =
         member_mask == 0 || !RULE(READ_NEEDS_SECOND_VOTER, HAS_TWO_BITS(member_mask));
       assert(no_stale_read)
    :: else
    fi
  }
}

inline check_state() {
  check_term_logs();
  check_copies();
  check_watermark_reads();
  check_fenced_reads();
  skip
}
