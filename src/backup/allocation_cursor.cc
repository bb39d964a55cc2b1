#include "backup/allocation_cursor.h"

#include <algorithm>
#include <utility>

namespace steadydisk::backup {
namespace {

// It bounds the scan that one isolated range causes.
constexpr uint64_t kMinQueryBytes = 64 << 20;

}  // namespace

Result<> AllocationCursor::visit_data(Interval bytes,
                                      absl::FunctionRef<Result<>(Interval)> visitor) {
  const uint64_t size = snapshot_ != nullptr ? snapshot_->get_size() : 0;
  bytes.end = std::min(bytes.end, size);
  for (; bytes.begin < bytes.end; bytes.begin = window_.end_offset) {
    if (bytes.begin >= window_.end_offset) {
      const uint64_t end = std::clamp(bytes.begin + kMinQueryBytes, bytes.end, size);
      Result<Volume::Changes> answer = client_.wait_for_result<Volume::Changes>([&](auto on_done) {
        snapshot_->query_changes("", bytes.begin, end - bytes.begin, on_done);
      });
      if (!answer) {
        return tl::unexpected(answer.error());
      }
      window_ = std::move(*answer);
    }
    const std::vector<Interval>& ranges = window_.data_bytes.get_intervals();
    for (auto data = std::ranges::upper_bound(ranges, bytes.begin, {}, &Interval::end);
         data != ranges.end() && data->begin < bytes.end; ++data) {
      const Interval overlap{std::max(data->begin, bytes.begin), std::min(data->end, bytes.end)};
      if (Result<> result = visitor(overlap); !result) {
        return result;
      }
    }
  }
  return {};
}

}  // namespace steadydisk::backup
