#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "gateway/group/group_write.h"
#include "volume/volume.h"

namespace steadydisk {

// A write of up to this size within one extent is one piece, and so atomic.
inline constexpr size_t kMaxPieceBytes = size_t{64} << 10;

// A client's request. It is split into pieces of one message, and collects their results.
struct VolumeRequest {
  using ReadCallback = Callback<Result<std::vector<Buffer>>>;
  using WriteCallback = Callback<Result<>>;
  using QueryCallback = Callback<Result<Volume::Changes>>;

  bool is_write() const { return std::holds_alternative<WriteCallback>(on_done); }
  bool is_read() const { return std::holds_alternative<ReadCallback>(on_done); }
  bool is_change_query() const { return kind >= ReadRequest::Kind::kChanges; }
  // Zeroing and queries transfer no data.
  bool transfers_data() const { return is_read() || !data.empty(); }

  bool is_split() const { return unsplit.begin == unsplit.end; }
  // A change query has one piece for each group of its stripe, which stands for all the group's
  // blocks in the range.
  uint64_t find_piece_end(uint64_t piece_offset) const;
  // The piece lies at one end of `unsplit`.
  Interval get_next_piece() const;
  void remove_piece(Interval piece);
  ByteRange get_piece_range(Interval piece) const;
  void add_reply(Interval piece, size_t piece_index, const ReadReply& reply);
  // Passes `error` or the result to `on_done` later, so that no caller is in mid-update then.
  void defer_completion(EventLoop& loop);

  const Lifetime* client = nullptr;  // Of the handle. Null once it has closed.
  uint64_t offset = 0;
  uint64_t end_offset = 0;
  Buffer data;  // Empty in a write of zeroes.
  std::variant<ReadCallback, WriteCallback, QueryCallback> on_done;
  ReadRequest::Kind kind = ReadRequest::Kind::kData;
  bool is_background = false;  // Never for a write.
  bool needs_barrier = false;  // The answer must reflect every entry that has committed before.
  bool is_at_volume_end = false;
  SnapshotEpoch base_epoch = 0;
  // The groups after these were added by a resize, and do not have the base snapshot.
  uint32_t base_group_count = 0;
  RequestTimes times;

  Interval unsplit;
  std::optional<Error> error;
  std::vector<Buffer> buffers;  // By piece index.
  // A query's result ends where the shortest answer does. The ranges are unsorted volume offsets.
  uint64_t answered_end_offset = 0;
  std::vector<Interval> changed_ranges;
  std::vector<Interval> data_ranges;
};

}  // namespace steadydisk
