#include "backup/change_walk.h"

namespace steadydisk::backup {
namespace {

using Changes = Volume::Changes;
using Query = absl::FunctionRef<void(uint64_t offset, uint64_t size, Callback<Result<Changes>>)>;

Result<> visit_answer(const Changes& changes, RangeVisitor visitor) {
  const std::vector<Interval>& data_ranges = changes.data_bytes.get_intervals();
  auto data = data_ranges.begin();
  for (Interval rest : changes.changed_bytes.get_intervals()) {
    while (rest.begin < rest.end) {
      const bool is_data = data != data_ranges.end() && data->begin == rest.begin;
      uint64_t end = rest.end;
      if (is_data) {
        end = (data++)->end;
      } else if (data != data_ranges.end()) {
        end = std::min(end, data->begin);
      }
      if (Result<> result = visitor({std::exchange(rest.begin, end), end}, is_data); !result) {
        return result;
      }
    }
  }
  return {};
}

Result<> visit_answers(const DirectClient& client, Interval bytes, Query query,
                       RangeVisitor visitor) {
  Result<> result;
  while (result && bytes.begin < bytes.end) {
    result = client
                 .wait_for_result<Changes>(
                     [&](auto on_done) { query(bytes.begin, bytes.end - bytes.begin, on_done); })
                 .and_then([&](const Changes& changes) {
                   bytes.begin = changes.end_offset;
                   return visit_answer(changes, visitor);
                 });
  }
  return result;
}

}  // namespace

Result<> visit_changes(const DirectClient& client, Volume& volume, const std::string& base_name,
                       Interval bytes, RangeVisitor visitor) {
  return visit_answers(
      client, bytes,
      [&](uint64_t offset, uint64_t size, Callback<Result<Changes>> on_done) {
        volume.query_changes(base_name, offset, size, std::move(on_done));
      },
      visitor);
}

Result<> visit_exclusive_versions(const DirectClient& client, Volume& snapshot,
                                  RangeVisitor visitor) {
  return visit_answers(
      client, {0, snapshot.get_size()},
      [&](uint64_t offset, uint64_t size, Callback<Result<Changes>> on_done) {
        snapshot.query_exclusive_versions(offset, size, std::move(on_done));
      },
      visitor);
}

}  // namespace steadydisk::backup
