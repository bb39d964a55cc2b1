#include "repository/format/markers.h"

#include <set>

#include "repository/format/envelope.h"

namespace steadydisk::repository {

std::string encode_tombstone(const ObjectName& name, const IntervalSet& pruned_jobs) {
  return encode_envelope(format_object_key(name),
                         [&](Encoder& encoder) { encoder.encode(pruned_jobs); });
}

Result<IntervalSet> decode_tombstone(const ObjectName& name, std::string_view bytes) {
  IntervalSet jobs;
  const auto decode_record = [&](Decoder& decoder) {
    return decoder.decode(jobs) && jobs.is_valid() &&
           (jobs.empty() || jobs.get_intervals().back().end <= name.job.number);
  };
  return decode_envelope(format_object_key(name), bytes, decode_record).map([&] { return jobs; });
}

bool GroupCommit::is_valid() const {
  constexpr size_t kMaxMemberCount = 32768;  // The encoding stays below kMaxMarkerBytes.
  std::set<std::string_view> lineages;
  return is_valid_identifier(id) && !members.empty() && members.size() <= kMaxMemberCount &&
         std::ranges::all_of(members, [&](const JobId& member) {
           return member.is_valid() && lineages.insert(member.lineage).second;
         });
}

std::string encode_group_commit(const GroupCommit& commit) {
  return encode_envelope(format_group_commit_key(commit.id),
                         [&](Encoder& encoder) { encoder.encode(commit); });
}

Result<GroupCommit> decode_group_commit(const std::string& id, std::string_view bytes) {
  GroupCommit commit;
  const auto decode_record = [&](Decoder& decoder) {
    return decoder.decode(commit) && commit.id == id && commit.is_valid();
  };
  return decode_envelope(format_group_commit_key(id), bytes, decode_record).map([&] {
    return commit;
  });
}

}  // namespace steadydisk::repository
