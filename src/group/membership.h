#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "group/types.h"

namespace steadydisk {

// One copy of one group. Its id dies with its stored state.
struct Member {
  MemberId id = 0;
  NodeId node_id = 0;

  STEADYDISK_FIELDS(id, node_id)
  bool operator==(const Member&) const = default;
};

struct Membership {
  // The manager raises it with each change of `voters`. The first is 1.
  uint64_t generation = 0;
  std::vector<Member> voters;
  // During a joint configuration, the previous voters. A quorum needs a majority of both lists.
  std::vector<Member> outgoing_voters;
  // Former voters whose data has not been deleted. They are sources for filling gaps.
  std::vector<Member> retired;
  // Stores late writes until they commit, and does not vote. None if its id is zero.
  Member spare;
  Member outgoing_spare;  // During a joint configuration, the previous spare.

  STEADYDISK_FIELDS(generation, voters, outgoing_voters, retired)
  STEADYDISK_FIELDS_SINCE(2, spare, outgoing_spare)
  bool operator==(const Membership&) const = default;

  bool is_joint() const { return !outgoing_voters.empty(); }
  // The spare that can hold acknowledged entries which have not committed.
  const Member& get_active_spare() const { return is_joint() ? outgoing_spare : spare; }
  // Increases with every membership entry in a log.
  uint64_t get_version() const { return get_final_version(generation) - (is_joint() ? 1 : 0); }
  // The version once the change to `generation` has left its joint phase.
  static uint64_t get_final_version(uint64_t generation) { return generation * 2; }
  // The union of `voters` and `outgoing_voters`.
  std::vector<Member> list_all_voters() const;
  bool is_valid() const;

  template <typename Predicate>
  bool has_quorum(Predicate is_included) const {
    const auto has_majority = [&](const std::vector<Member>& members) {
      return 2 * std::ranges::count_if(members, is_included) > std::ssize(members);
    };
    return has_majority(voters) && (!is_joint() || has_majority(outgoing_voters));
  }
};

bool contains_member(const std::vector<Member>& members, MemberId id);

}  // namespace steadydisk
