/*
 * WITH_DAMAGED_TAIL of log.pml: one member restarts with an unreadable entry, which is either torn
 * or was acknowledged and then corrupted. The member may substitute it at any time.
 */

byte damaged_position;
byte suspended_position; /* The end of the damaged member's stored tail. */
byte substitute_mask; /* The members whose entry at damaged_position is a substitute. */
byte substitute_term_mask; /* The terms whose primary has a substitute. */
byte lacking_mask; /* The members that have applied a substitute, and answered so. */
bool is_write_acknowledged; /* To the gateway, for the write at damaged_position. */
bool doubt_awaits_spare; /* The write may have been secured, and the spare has not denied it. */

#define HAS_DAMAGED_ENTRY(position) (damaged_position != 0 && CONTAINS(position, damaged_position))
#define ORIGINAL_BIT(member) \
  (HAS_DAMAGED_ENTRY(durable_position[member]) -> BIT(member) & ~substitute_mask : 0)

/* The tail ends `torn_count` entries after the durable ones. */
inline damage_tail(index, torn_count) {
  d_step {
    damaged_position == 0 && index <= INDEX(durable_position[_pid]) + torn_count &&
    durable_position[_pid] + torn_count <= term_end[TERM(durable_position[_pid])] ->
    printf("member=%d cannot read index=%d torn_count=%d\n", _pid, index, torn_count);
    end_role(_pid);
    suspended_position = durable_position[_pid] + torn_count;
    damaged_position = POSITION_IN_TERM(TERM(suspended_position), index);
    is_write_acknowledged = HAS_DAMAGED_ENTRY(acknowledged_position);
    durable_position[_pid] = POSITION_IN_TERM(TERM(suspended_position), index - 1);
#ifdef WITH_SPARE
    start_hedge_check();
    doubt_awaits_spare =
      !IS_REMOVED(UNDO_AWAITS_SPARE) && damaged_position <= hedged_position[_pid];
#endif
    unverified_mask = BIT(_pid);
    vote_floor = (IS_REMOVED(DAMAGE_SETS_FLOOR) -> 0 : suspended_position)
  }
}

/* If a primary has resent the unreadable entry, only its successors rejoin the log. */
inline restore_tail() {
  d_step {
    HAS_BIT(unverified_mask, _pid) && CONTAINS(suspended_position, durable_position[_pid]) &&
    MAY_PARTICIPATE(_pid) && LAST_POSITION(_pid) == durable_position[_pid] ->
    printf("member=%d restores its tail\n", _pid);
    substitute_mask = (HAS_DAMAGED_ENTRY(durable_position[_pid]) -> 0 : BIT(_pid));
    durable_position[_pid] =
      (IS_REMOVED(SUBSTITUTE_KEEPS_SUCCESSORS) -> damaged_position : suspended_position);
    unverified_mask = 0;
    vote_floor = 0
  }
}

/* Runs before the member stores the log of `term` through `position`. */
inline store_damaged_entry(term, position) {
  if
  :: !HAS_DAMAGED_ENTRY(position) && !CONTAINS(durable_position[_pid], position) ->
     substitute_mask = substitute_mask & ~BIT(_pid)
  :: HAS_DAMAGED_ENTRY(position) && !HAS_DAMAGED_ENTRY(durable_position[_pid]) ->
     substitute_mask = substitute_mask | (HAS_BIT(substitute_term_mask, term) -> BIT(_pid) : 0)
  :: HAS_DAMAGED_ENTRY(position) && HAS_BIT(substitute_mask & ~lacking_mask, _pid) &&
     !HAS_BIT(substitute_term_mask, term) && !IS_REMOVED(ORIGINAL_REPLACES_SUBSTITUTE) ->
     substitute_mask = substitute_mask & ~BIT(_pid)
  :: else
  fi
}

inline inherit_damaged_entry() {
  substitute_term_mask =
    substitute_term_mask | (HAS_BIT(substitute_mask, _pid) -> BIT(promised_term[_pid]) : 0)
}

/* A doubt notice precedes the barrier of each term whose primary has a substitute. */
#define IS_AFTER_NOTICE(position, index) \
  ((index) <= INDEX(position) && \
   HAS_BIT(substitute_term_mask, entry_term[POSITION(TERM(position), index)]))
#define HAS_NOTICE(position) \
  (IS_AFTER_NOTICE(position, 2) || IS_AFTER_NOTICE(position, 3) || IS_AFTER_NOTICE(position, 4))
#define HAS_DOUBT_RECORD(position) \
  (HAS_BIT(substitute_term_mask, TERM(position)) || \
   (!IS_REMOVED(PRIMARY_LOGS_DOUBT_NOTICE) && HAS_NOTICE(position)))

/* A primary with no record of the doubt answers the gateway's resend as a duplicate. */
inline commit_damaged_entry(position) {
  if
  :: HAS_DAMAGED_ENTRY(position) &&
     RULE(SUBSTITUTE_IS_NO_DUPLICATE, !HAS_DOUBT_RECORD(position)) ->
     /* An acknowledgement from before the damage may count, so only later terms are checked. */
     two_copies = is_write_acknowledged ||
                  TERM(position) <= TERM(suspended_position) ||
                  HAS_TWO_BITS(ORIGINAL_BIT(0) | ORIGINAL_BIT(1) | ORIGINAL_BIT(2));
     assert(two_copies);
     is_write_acknowledged = true
  :: else
  fi
}

/* With the last answer, the members restore the previous data. */
inline answer_repair() {
  d_step {
    HAS_BIT(substitute_mask & ~lacking_mask, _pid) && HAS_DAMAGED_ENTRY(acknowledged_position) ->
    printf("member=%d answers that it lacks the write\n", _pid);
    lacking_mask = lacking_mask | BIT(_pid)
  }
}

inline check_undone_write() {
  no_stale_read = !(is_write_acknowledged && HAS_TWO_BITS(lacking_mask) && !doubt_awaits_spare &&
                    RULE(UNDO_AWAITS_SILENT_VOTER, lacking_mask == OLD_VOTERS));
  assert(no_stale_read)
}
