#include "manager/state/unrepaired_groups.h"

#include <algorithm>
#include <set>

#include "group/layout.h"
#include "manager/state/names.h"

namespace steadydisk {
namespace {

const proto::RepairReport& get_repair_report(const MemberHealth& voter) {
  return voter.report != nullptr && voter.report->repair ? *voter.report->repair
                                                         : proto::RepairReport::default_instance();
}

}  // namespace

bool has_unrepaired_versions(const GroupHealth& health) {
  return std::ranges::any_of(health.voters, [](const MemberHealth& voter) {
    return voter.report != nullptr && voter.report->repair;
  });
}

bool is_repair_pending(const GroupHealth& health) {
  return std::ranges::any_of(health.voters, [](const MemberHealth& voter) {
    return get_repair_report(voter).is_pending();
  });
}

std::string describe_unrepaired_versions(const ClusterState& state, const GroupEntry& group,
                                         const GroupHealth& health) {
  uint32_t version_count = 0;
  uint32_t doubtful_count = 0;
  std::set<uint64_t> offsets;
  std::set<MemberId> awaited_ids;
  for (const MemberHealth& voter : health.voters) {
    const proto::RepairReport& report = get_repair_report(voter);
    version_count = std::max(version_count, report.version_count());
    doubtful_count = std::max(doubtful_count, report.doubtful_version_count());
    for (const BlockNumber block : report.first_blocks()) {
      offsets.insert(get_layout(group.volume->record).get_volume_block({group.index, block}) *
                     kBlockSize);
    }
    awaited_ids.insert(report.awaited_member_ids().begin(), report.awaited_member_ids().end());
  }
  if (version_count == 0) {
    return "";
  }
  const std::string blocks =
      fmt::format("{} blocks of volume {} or its snapshots, first at byte offsets {},",
                  version_count, group.volume->record.name(), fmt::join(offsets, ", "));
  if (!is_repair_pending(health)) {
    return blocks + " have no intact copy; reads fail until they are overwritten";
  }
  std::vector<std::string> node_names;
  const auto add_if_awaited = [&](const proto::MemberRecord& member) {
    if (awaited_ids.contains(member.id())) {
      node_names.push_back(state.get_node(member.node_id()).record.name());
    }
  };
  std::ranges::for_each(group.record.voters(), add_if_awaited);
  std::ranges::for_each(group.record.retired(), add_if_awaited);
  visit_spares(group.record, add_if_awaited);
  if (node_names.empty()) {
    return blocks + " are corrupt and being repaired";
  }
  if (doubtful_count > 0) {
    return fmt::format(
        "{} wait for {}, which decides whether {} of them, in doubt since a torn or corrupt write, "
        "hold the old or the new data; start it, overwrite them, or use `node remove --force` if "
        "its disk is lost",
        blocks, format_name_list(node_names), doubtful_count);
  }
  return fmt::format(
      "{} are corrupt and wait for {}; start it, or use `node remove --force` if its disk is lost",
      blocks, format_name_list(node_names));
}

}  // namespace steadydisk
