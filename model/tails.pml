/*
 * One write whose copies become unreadable or are rolled back, on any number of the three voters:
 * the vote floors that later answers lower, its substitutes, and the undo of those. log.pml covers
 * terms and the order of probes. Here a member may copy its entry to another at any time.
 *
 * Parameters: MAX_FAULT_COUNT, and WITH_SPARE. The spare has the write unreadable. Voter 0 has it
 * too, with or without a hedged position, or lacks it, or an older release has torn both copies.
 * With WITH_INTACT_SUCCESSOR, that release has torn it on the spare and on voter 1, and voter 0 has
 * it intact behind a torn entry. WITH_VERSION_4 selects that version's rule for the use of this copy,
 * and lets any voter that a doubt does not name be reported as lost.
 */

#include "quorum.pml"

#define FLOOR_COVERS_OTHER_FLOORS 1
#define FLOOR_AWAITS_OTHER_FLOORS 2
#define OLD_DISK_COVERS_OTHER_FLOORS 3
#define DOUBT_NAMES_POSSIBLE_HOLDERS 4
#define DAMAGE_PREVENTS_DENIAL 5
#define OLD_DISK_PREVENTS_DENIAL 6
#define INSTALL_KEEPS_OWN_EVIDENCE 7
#define UNDO_NEEDS_DENIALS 8
#define PARTIAL_COPY_NEEDS_SECOND_HOLDER 9
#define SPARE_IS_A_SECOND_COPY 10
#define DOUBT_OMITS_FIRST_COPY 11
#define TORN_COPY_IS_DENIED 12
#define PARTIAL_COPY_NEEDS_HEDGED_POSITION 13
#define INSTALL_KEEPS_OWN_DOUBT 14
#define OWN_COPY_DELAYS_ANSWER 15
#define INSTALL_SUBSTITUTES_DOUBTFUL_ENTRY 16
#define INSTALL_KEEPS_SUCCESSORS 17
#define OWN_COPY_AWAITS_OTHER_DOUBTS 18

/* What a member's log has at the write's position. */
#define NO_ENTRY 0
#define ORIGINAL 1
#define CORRUPT_VERSION 2 /* The original was applied, and is unreadable. */
#define SUBSTITUTE 3

/* A vote floor, relative to the write's position. */
#define NO_FLOOR 0
#define BELOW_WRITE 1
#define COVERS_WRITE 2

#define LOST_COPY_BIT BIT(MEMBER_COUNT)
#define SPARE_BIT BIT(MEMBER_COUNT + 1)
#ifdef WITH_SPARE
#define HAS_SPARE true
#else
#define HAS_SPARE false
#endif
#ifdef WITH_VERSION_4
#define HAS_VERSION_4 true
#else
#define HAS_VERSION_4 false
#endif
#ifdef WITH_INTACT_SUCCESSOR
#define HAS_INTACT_COPY(member) (member == 0)
#else
#define HAS_INTACT_COPY(member) false
#endif

/* Durable state. */
byte entry[MEMBER_COUNT];
bool has_doubt[MEMBER_COUNT];
byte named_mask[MEMBER_COUNT]; /* The members that its record of the doubt names. */
byte suspended_mask;
byte removed_mask; /* These members have a damaged position, and no longer its entry. */
/* The restart records. A damaged journal is like an old disk. */
byte damaged_mask;
byte rolled_back_mask;
bool is_unhedged; /* Voter 0 has no hedged position, so the write was never secured. */
bool is_torn; /* The damaged entries are an older release's, and were never durable. */

/* Volatile state. */
byte vote_floor[MEMBER_COUNT] = BELOW_WRITE;
byte answer_mask[MEMBER_COUNT];
byte covering_answer_mask[MEMBER_COUNT];
byte denial_mask[MEMBER_COUNT];
byte no_undo_mask; /* They have told voter 0 that they cannot undo the write without its denial. */

/* History variables. A write that two members have stored may have been acknowledged. */
byte holder_mask;
byte fault_count;
byte partial_copy_mask; /* The members whose partial copies can be delivered, at any later time. */
bool has_used_partial_copy;
byte corrupt_answer_mask; /* The members that have ever reported their version as corrupt. */
bool has_used_own_copy;

hidden byte committed_entries_survive, no_stale_read, writes_are_atomic, sole_copy_is_undone;

#define OTHER_VOTERS (OLD_VOTERS & ~BIT(_pid))
#define IS_CHECKING(member) HAS_BIT(damaged_mask | rolled_back_mask, member)
#define MAY_VOTE_WITHOUT_WRITE(member) \
  (entry[member] == NO_ENTRY && vote_floor[member] == BELOW_WRITE)

#define DENIES_TORN_COPY (is_torn && !IS_REMOVED(TORN_COPY_IS_DENIED))
#define MAY_UNDO \
  (entry[_pid] == SUBSTITUTE && has_doubt[_pid] && \
   (denial_mask[_pid] | (DENIES_TORN_COPY -> named_mask[_pid] & SPARE_BIT : 0)) == named_mask[_pid])

/* PartialCopies::may_be_acknowledged(). */
#define MAY_USE_PARTIAL_COPIES \
  (partial_copy_mask != 0 && \
   RULE(PARTIAL_COPY_NEEDS_SECOND_HOLDER, HAS_TWO_BITS(partial_copy_mask)) && \
   RULE(PARTIAL_COPY_NEEDS_HEDGED_POSITION, !is_unhedged))

/* PartialCopies::has_intact_original(). */
#define MAY_USE_OWN_COPY (HAS_INTACT_COPY(_pid) && (named_mask[_pid] & LOST_COPY_BIT) != 0)

/* may_undo_without_denial(), for voter 0. */
#define MAY_UNDO_WITHOUT_VOTER_0(member) \
  (has_doubt[member] && (named_mask[member] & (LOST_COPY_BIT | BIT(0))) == 0)

/* A voter does not report a damaged position without an entry, which release 0.1.0 has left. */
#define REPORTS_FLOOR(member) (vote_floor[member] == COVERS_WRITE && !HAS_BIT(removed_mask, member))

/* find_write_evidence(). */
#define DENIES_WRITE(member) \
  (entry[member] != NO_ENTRY -> HAS_BIT(named_mask[member], member) : \
   RULE(DAMAGE_PREVENTS_DENIAL, \
        !HAS_BIT(damaged_mask, member) || (DENIES_TORN_COPY && !HAS_INTACT_COPY(member))) && \
   RULE(OLD_DISK_PREVENTS_DENIAL, !HAS_BIT(rolled_back_mask, member)))

#define DENIAL_BIT(member) (DENIES_WRITE(member) -> BIT(member) : 0)
#define WILL_UNDO(member) \
  ((named_mask[member] & ~(DENIAL_BIT(0) | DENIAL_BIT(1) | DENIAL_BIT(2) | \
                           (DENIES_TORN_COPY -> SPARE_BIT : 0))) == 0)

inline reset_volatile_state(floor) {
  vote_floor[_pid] = floor;
  answer_mask[_pid] = 0;
  covering_answer_mask[_pid] = 0;
  denial_mask[_pid] = 0
}

inline end_restart_check() {
  suspended_mask = suspended_mask & ~BIT(_pid);
  removed_mask = removed_mask & ~BIT(_pid);
  damaged_mask = damaged_mask & ~BIT(_pid);
  rolled_back_mask = rolled_back_mask & ~BIT(_pid);
  reset_volatile_state(BELOW_WRITE)
}

inline remove_entry() {
  fault_count++;
  entry[_pid] = NO_ENTRY;
  has_doubt[_pid] = false;
  named_mask[_pid] = 0;
  reset_volatile_state(NO_FLOOR)
}

inline corrupt_tail() {
  d_step {
    fault_count < MAX_FAULT_COUNT && entry[_pid] == ORIGINAL ->
    printf("member=%d restarts with the write unreadable\n", _pid);
    remove_entry();
    suspended_mask = suspended_mask | BIT(_pid);
    damaged_mask = damaged_mask | BIT(_pid);
    partial_copy_mask = partial_copy_mask | BIT(_pid)
  }
}

inline corrupt_version() {
  d_step {
    fault_count < MAX_FAULT_COUNT && entry[_pid] == ORIGINAL ->
    printf("member=%d cannot read its applied version\n", _pid);
    fault_count++;
    entry[_pid] = CORRUPT_VERSION
  }
}

inline restore_old_disk() {
  d_step {
    fault_count < MAX_FAULT_COUNT ->
    printf("member=%d restores an old disk\n", _pid);
    end_restart_check();
    remove_entry();
    rolled_back_mask = rolled_back_mask | BIT(_pid)
  }
}

inline restart_member() {
  d_step { IS_CHECKING(_pid) -> reset_volatile_state(NO_FLOOR) }
}

inline waive_silent_voters() {
  d_step {
    vote_floor[_pid] == NO_FLOOR && !HAS_BIT(rolled_back_mask, _pid) ->
    vote_floor[_pid] = COVERS_WRITE
  }
}

#define USES_OTHER_FLOORS \
  (HAS_BIT(rolled_back_mask, _pid) -> !IS_REMOVED(OLD_DISK_COVERS_OTHER_FLOORS) : \
   !IS_REMOVED(FLOOR_COVERS_OTHER_FLOORS))

/* The last answer sets the floor, which can only fall afterwards. */
inline probe_voter(voter) {
  d_step {
    (IS_CHECKING(_pid) || (HAS_SPARE && entry[_pid] == NO_ENTRY)) && voter != _pid &&
    RULE(FLOOR_AWAITS_OTHER_FLOORS, vote_floor[voter] != NO_FLOOR) ->
    printf("member=%d probes voter=%d\n", _pid, voter);
    answer_mask[_pid] = answer_mask[_pid] | BIT(voter);
    if
    :: entry[voter] != NO_ENTRY || (USES_OTHER_FLOORS && REPORTS_FLOOR(voter)) ->
       covering_answer_mask[_pid] = covering_answer_mask[_pid] | BIT(voter)
    :: else -> covering_answer_mask[_pid] = covering_answer_mask[_pid] & ~BIT(voter)
    fi;
    if
    /* The spare's entry keeps every floor up. */
    :: answer_mask[_pid] == OTHER_VOTERS && covering_answer_mask[_pid] == 0 && !HAS_SPARE ->
       printf("member=%d drops the write\n", _pid);
       end_restart_check()
    :: answer_mask[_pid] == OTHER_VOTERS && (covering_answer_mask[_pid] != 0 || HAS_SPARE) ->
       vote_floor[_pid] = COVERS_WRITE
    :: else
    fi
  }
}

/* Every floor covers the spare's entry, so its substitute goes by the hedged positions instead. */
#define UNHEDGED_BIT(member) \
  (entry[member] == NO_ENTRY && \
   ((is_unhedged && member == 0) || (!HAS_BIT(suspended_mask, _pid) && !IS_CHECKING(member))) -> \
   BIT(member) : 0)

/*
 * Any voter may count as silent, but one must have answered. A voter without a suspended entry
 * substitutes the spare's. The spare counts as silent, which is the worst case for an undo.
 */
inline substitute_entry() {
  d_step {
    (HAS_BIT(suspended_mask, _pid) ||
     (HAS_SPARE && entry[_pid] == NO_ENTRY && !HAS_BIT(rolled_back_mask, _pid))) &&
    !HAS_INTACT_COPY(_pid) && vote_floor[_pid] == COVERS_WRITE && answer_mask[_pid] != 0 ->
    named_mask[_pid] =
      (OTHER_VOTERS & ~answer_mask[_pid]) |
      (IS_REMOVED(DOUBT_NAMES_POSSIBLE_HOLDERS) -> 0 :
       covering_answer_mask[_pid] & ~(UNHEDGED_BIT(0) | UNHEDGED_BIT(1) | UNHEDGED_BIT(2))) |
      (DENIES_WRITE(_pid) -> BIT(_pid) : 0);
    if
    :: HAS_SPARE && !is_unhedged &&
       (HAS_BIT(suspended_mask, _pid) -> !IS_REMOVED(SPARE_IS_A_SECOND_COPY) :
        IS_REMOVED(DOUBT_OMITS_FIRST_COPY)) ->
       named_mask[_pid] = named_mask[_pid] | SPARE_BIT
    :: else
    fi;
    sole_copy_is_undone = HAS_TWO_BITS(holder_mask) || DENIES_TORN_COPY || is_unhedged ||
                          (named_mask[_pid] & (SPARE_BIT | damaged_mask)) == 0;
    assert(sole_copy_is_undone);
    entry[_pid] = SUBSTITUTE;
    has_doubt[_pid] = true;
    printf("member=%d stores a substitute with named_mask=%d\n", _pid, named_mask[_pid]);
    end_restart_check()
  }
}

/* Its own copy and those that the member has received have each block intact. */
inline restore_entry() {
  d_step {
    HAS_BIT(suspended_mask & partial_copy_mask, _pid) && MAY_USE_PARTIAL_COPIES ->
    printf("member=%d restores its entry from partial copies\n", _pid);
    entry[_pid] = ORIGINAL;
    end_restart_check()
  }
}

inline repair_block() {
  d_step {
    entry[_pid] == SUBSTITUTE && MAY_USE_PARTIAL_COPIES ->
    printf("member=%d repairs one block from a partial copy\n", _pid);
    has_used_partial_copy = true
  }
}

/* An undo also needs each voter's answer that its version is corrupt. */
inline use_own_copy_or_answer() {
  d_step {
    HAS_INTACT_COPY(0) && entry[_pid] == SUBSTITUTE ->
    printf("member=%d repairs its version from its own copy, or reports it as corrupt\n", _pid);
    has_used_own_copy =
      has_used_own_copy ||
      (MAY_USE_OWN_COPY &&
       RULE(OWN_COPY_AWAITS_OTHER_DOUBTS, !HAS_VERSION_4 || no_undo_mask == OTHER_VOTERS));
    corrupt_answer_mask =
      corrupt_answer_mask | (RULE(OWN_COPY_DELAYS_ANSWER, !MAY_USE_OWN_COPY) -> BIT(_pid) : 0)
  }
}

inline collect_doubt_answer(voter) {
  d_step {
    HAS_VERSION_4 && MAY_USE_OWN_COPY && voter != _pid && !MAY_UNDO_WITHOUT_VOTER_0(voter) &&
    entry[voter] != NO_ENTRY ->
    printf("member=%d learns that voter=%d cannot undo the write\n", _pid, voter);
    no_undo_mask = no_undo_mask | BIT(voter)
  }
}

/* add_write_evidence(). */
inline copy_doubt(source) {
  if
  :: has_doubt[_pid] && has_doubt[source] && !IS_REMOVED(INSTALL_KEEPS_OWN_DOUBT)
  :: else ->
     if
     :: HAS_BIT(named_mask[source], _pid) && !DENIES_WRITE(_pid) &&
        (entry[_pid] == NO_ENTRY || !IS_REMOVED(INSTALL_KEEPS_OWN_EVIDENCE)) ->
        named_mask[_pid] = (named_mask[source] & ~BIT(_pid)) | LOST_COPY_BIT
     :: else -> named_mask[_pid] = named_mask[source]
     fi
  fi;
  has_doubt[_pid] = has_doubt[source];
  denial_mask[_pid] = 0
}

/* An append, or an install with its fill. An install also replaces the record of a stored entry. */
inline copy_entry(source) {
  d_step {
    source != _pid && entry[source] != NO_ENTRY && vote_floor[_pid] != NO_FLOOR ->
    printf("member=%d copies the state of source=%d\n", _pid, source);
    copy_doubt(source);
    entry[_pid] = (entry[_pid] == NO_ENTRY -> entry[source] : entry[_pid]);
    holder_mask = holder_mask | (entry[_pid] == ORIGINAL -> BIT(_pid) : 0);
    end_restart_check()
  }
}

/* The installed state ends at the write's predecessor. */
inline install_earlier_state() {
  d_step {
    HAS_BIT(suspended_mask, _pid) && vote_floor[_pid] != NO_FLOOR &&
    IS_REMOVED(INSTALL_KEEPS_SUCCESSORS) ->
    printf("member=%d removes its entry in an install\n", _pid);
    suspended_mask = suspended_mask & ~BIT(_pid);
    removed_mask = removed_mask | BIT(_pid)
  }
}

/*
 * prepare_tail_for_install(). The member stores a substitute even if the source has since repaired
 * its version. Without a doubt, the entry's intact blocks become versions.
 */
inline apply_suspended_entry(source) {
  d_step {
    HAS_BIT(suspended_mask, _pid) && entry[source] != NO_ENTRY && vote_floor[_pid] != NO_FLOOR ->
    printf("member=%d applies its entry, and installs the state of source=%d\n", _pid, source);
    copy_doubt(source);
    if
    :: has_doubt[source] && !IS_REMOVED(INSTALL_SUBSTITUTES_DOUBTFUL_ENTRY) ->
       entry[_pid] = SUBSTITUTE
    :: else ->
       entry[_pid] = CORRUPT_VERSION;
       has_used_partial_copy = true
    fi;
    end_restart_check()
  }
}

/* The answer to a repair. An intact copy ends the doubt instead. */
inline collect_denial(voter) {
  d_step {
    entry[_pid] == SUBSTITUTE && HAS_BIT(named_mask[_pid], voter) && entry[voter] != ORIGINAL &&
    RULE(UNDO_NEEDS_DENIALS, DENIES_WRITE(voter)) ->
    printf("member=%d learns that voter=%d never stored the write\n", _pid, voter);
    denial_mask[_pid] = denial_mask[_pid] | BIT(voter)
  }
}

inline check_write() {
  d_step {
    no_stale_read = !(HAS_TWO_BITS(holder_mask) && MAY_UNDO);
    assert(no_stale_read);
    writes_are_atomic =
      !(MAY_UNDO &&
        (has_used_partial_copy ||
         (has_used_own_copy && (HAS_VERSION_4 || corrupt_answer_mask == OLD_VOTERS))));
    assert(writes_are_atomic);
    /* One voter suffices, since the others repair their versions from it. */
    sole_copy_is_undone =
      holder_mask != SPARE_BIT || fault_count > 0 || is_unhedged ||
      !(has_doubt[0] && has_doubt[1] && has_doubt[2]) ||
      WILL_UNDO(0) || WILL_UNDO(1) || WILL_UNDO(2);
    assert(sole_copy_is_undone);
    committed_entries_survive =
      !(HAS_TWO_BITS(holder_mask) && MAY_VOTE_WITHOUT_WRITE(_pid) &&
        MAY_VOTE_WITHOUT_WRITE((_pid + 1) % MEMBER_COUNT));
    assert(committed_entries_survive)
  }
}

active [MEMBER_COUNT] proctype run_member() provided (holder_mask != 0) {
end:
  do
  :: corrupt_tail()
  :: corrupt_version()
  :: restore_old_disk()
  :: restart_member()
  :: waive_silent_voters()
  :: substitute_entry()
  :: restore_entry()
  :: repair_block()
  :: use_own_copy_or_answer()
  :: install_earlier_state()
  :: check_write()
  FOR_EACH_MEMBER(collect_doubt_answer)
  FOR_EACH_MEMBER(probe_voter)
  FOR_EACH_MEMBER(copy_entry)
  FOR_EACH_MEMBER(apply_suspended_entry)
  FOR_EACH_MEMBER(collect_denial)
  od
}

init {
#ifdef WITH_SPARE
  atomic {
    vote_floor[0] = COVERS_WRITE;
    vote_floor[1] = COVERS_WRITE;
    vote_floor[2] = COVERS_WRITE;
    if
#ifdef WITH_INTACT_SUCCESSOR
    :: is_torn = true;
       is_unhedged = true;
       suspended_mask = BIT(1);
       damaged_mask = BIT(0) | BIT(1);
       holder_mask = SPARE_BIT
#else
    :: partial_copy_mask = SPARE_BIT;
       holder_mask = SPARE_BIT
    :: entry[0] = ORIGINAL;
       partial_copy_mask = SPARE_BIT;
       holder_mask = SPARE_BIT | BIT(0)
    :: is_unhedged = true;
       suspended_mask = BIT(0);
       damaged_mask = BIT(0);
       partial_copy_mask = SPARE_BIT | BIT(0);
       holder_mask = SPARE_BIT
    :: is_torn = true;
       suspended_mask = BIT(0);
       damaged_mask = BIT(0);
       holder_mask = SPARE_BIT
#endif
    fi
  }
#else
  d_step {
    entry[0] = ORIGINAL;
    holder_mask = BIT(0)
  }
#endif
}
