#include "backup/base_comparison.h"

#include <algorithm>

#include "backup/allocation_cursor.h"
#include "backup/change_walk.h"
#include "backup/request_window.h"

namespace steadydisk::backup {

Result<> visit_candidates(const DirectClient& client, const VolumeAndBase& pair,
                          RangeVisitor visitor) {
  AllocationCursor base(client, pair.base);
  const auto visit_range = [&](Interval changed, bool is_data) {
    uint64_t offset = changed.begin;
    const auto visit_base_hole = [&](uint64_t end) {
      return is_data && offset < end ? visitor({offset, end}, false) : Result<>();
    };
    const auto visit_base_data = [&](Interval bytes) {
      return visit_base_hole(bytes.begin).and_then([&] {
        offset = bytes.end;
        return visitor(bytes, true);
      });
    };
    return base.visit_data(changed, visit_base_data).and_then([&] {
      return visit_base_hole(changed.end);
    });
  };
  return visit_changes(client, pair.volume, pair.base_name, {0, pair.volume.get_size()},
                       visit_range);
}

Result<std::optional<uint64_t>> find_difference(const DirectClient& client,
                                                const VolumeAndBase& pair) {
  std::optional<uint64_t> difference;
  const RequestWindow::Consumer compare_contents = [&](Interval bytes,
                                                       const std::vector<Buffer>& contents) {
    client.report_progress("comparing", bytes.end, pair.volume.get_size());
    const auto actual = contents.front().get_bytes();
    const Buffer expected =
        contents.size() > 1 ? contents.back() : Buffer::allocate_zeroed(actual.size());
    const auto mismatch = std::ranges::mismatch(actual, expected.get_bytes()).in1;
    if (mismatch == actual.end()) {
      return Result<>();
    }
    difference = bytes.begin + (mismatch - actual.begin()) / kSectorSize * kSectorSize;
    return Result<>(make_error(ErrorCode::kFailedPrecondition, "the contents differ"));
  };
  RequestWindow window(client);
  const Result<> result =
      visit_candidates(client, pair, [&](Interval bytes, bool has_base_data) {
        return window.read_range(
            has_base_data ? std::vector{&pair.volume, pair.base} : std::vector{&pair.volume}, bytes,
            compare_contents);
      }).and_then([&] { return window.finish_requests(); });
  if (!result && !difference) {
    return tl::unexpected(result.error());
  }
  return difference;
}

Result<> restore_base(const DirectClient& client, const VolumeAndBase& pair) {
  RequestWindow reads(client);
  RequestWindow writes(client);
  const RequestWindow::Consumer write_back = [&](Interval bytes,
                                                 const std::vector<Buffer>& contents) {
    client.report_progress("undoing", bytes.end, pair.volume.get_size());
    return writes.write_record(pair.volume,
                               {bytes, contents.empty() ? Buffer() : contents.front()});
  };
  return visit_candidates(client, pair,
                          [&](Interval bytes, bool has_base_data) {
                            return reads.read_range(
                                has_base_data ? std::vector{pair.base} : std::vector<Volume*>(),
                                bytes, write_back);
                          })
      .and_then([&] { return reads.finish_requests(); })
      .and_then([&] { return writes.finish_requests(); });
}

}  // namespace steadydisk::backup
