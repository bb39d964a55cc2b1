#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "store/stored_replica.h"
#include "wire/peer_messages.h"

// The rules by which a restarted voter may vote again, as pure functions.
// model/README.md explains them.
namespace steadydisk {

inline constexpr Duration kSilentVoterTimeout = 200ms;
// Members that restart together wait this long for the manager, since only its record can show
// that several of their disks are old.
inline constexpr Duration kManagerRecordTimeout = 5s;
// After a site power loss, hosts start some seconds apart. A voter that answers within this time
// decides the fate of an unreadable entry without any doubtful block. It starts with the manager's
// record, before which no member's answer is final.
inline constexpr Duration kSubstitutionTimeout = 15s;

// Each floor is absent until the answers suffice, and can only fall afterwards.
struct RestartFloors {
  std::optional<LogPosition> commit_floor;  // Covers the committed entries.
  // A commit floor from answers in which every voter had a vote floor.
  std::optional<LogPosition> complete_commit_floor;
  // The higher of the commit floor and the hedge floor. The member votes only for a log that
  // reaches it, and neither votes nor acknowledges without it.
  std::optional<LogPosition> vote_floor;
};

// What other processes have told the member since its restart.
struct RestartAnswers {
  struct LastAnswer {
    Instant time;
    LogPosition last_position;
    LogPosition vote_floor;
    LogPosition hedged_position;
  };

  bool is_second_round = false;
  std::map<MemberId, RestartReply> round_answers;  // Of the current round.
  std::map<MemberId, LastAnswer> last_answers;     // Of members that can vote, from any round.
  std::map<MemberId, Instant> loss_report_times;
  Instant last_return_time;    // When a silent voter or the spare last began to answer.
  Membership best_membership;  // Of the best log among the member's and the answers.
  LogPosition best_position;
  LogPosition best_commit_position;
  Term highest_term = 0;

  void add_answer(const RestartReply& reply, Instant now);
  bool is_silent(MemberId member_id, Instant now) const;
};

struct RestartInputs {
  struct Store {
    RestartRecord record;
    // When `record` was compared with the manager's record of the store.
    std::optional<Instant> comparison_time;
    // The manager may still accept this member's state on the disk from before a rollback.
    bool is_former_disk_valid = false;
    LogPosition last_position;  // Of the log, which excludes suspended entries.
    bool has_suspended_entries = false;
    // Precedes the first entry that a release up to 0.2.0 may have torn without proof.
    std::optional<LogPosition> position_before_tear;

    bool matches_recorded_mark() const { return comparison_time && !record.is_rolled_back; }
    // The store has every durable record, although an entry's data may be unreadable.
    bool is_intact() const;
  };
  // The results of the HedgeFloor methods with these names.
  struct Spare {
    Member member;
    std::optional<LogPosition> hedge_floor;
    bool has_verified_seal = false;
    bool may_hold_next_entry = false;
    bool may_have_lost_second_copy = false;
  };

  Member self;
  Instant start_time;
  Store store;
  Spare spare;
  const RestartAnswers& answers;
  RestartFloors floors;  // Of the previous decision.
};

struct RestartDecision {
  // The caller must discard the round's answers, and probe again. `floors` is then unchanged.
  bool needs_second_round = false;
  bool can_update_hedge_floor = false;
  // The manager must record that the member votes on a rolled-back store.
  bool needs_rollback_record = false;
  RestartFloors floors;
  // The check ends once the durable log has reached it. Absent until the check can end.
  std::optional<LogPosition> end_position;
};

// The entries between the log's end and the vote floor, which no answering voter can supply.
struct UnrecoverableTail {
  Doubt doubt;  // Names the other members that may have stored an entry beyond the log.
  std::vector<Member> answering_voters;
  // Also true if there are none. False just after one has returned, since floors may yet fall.
  bool are_silent_members_lost = false;
};

RestartDecision decide_restart(const RestartInputs& inputs, Instant now);
// Present if a quorum answers, but none of its logs has reached the vote floor for a long time.
std::optional<UnrecoverableTail> find_unrecoverable_tail(const RestartInputs& inputs, Instant now);
// What another voter's restart check must cover. It also exists before the vote floor does.
LogPosition compute_reported_floor(const RestartInputs& inputs);

}  // namespace steadydisk
