#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "gateway/dispatch/dispatch_window.h"
#include "gateway/group/group_write.h"
#include "volume/volume.h"

namespace steadydisk {

// The bytes of one group that one message covers.
struct GroupRange {
  uint32_t group_index = 0;
  ByteRange bytes;
};

// A client's request. It is split into spans of the volume, whose pieces start together, and it
// collects their results. A span with data has one piece, and any other has one for each group.
struct VolumeRequest {
  using ReadCallback = Callback<Result<std::vector<Buffer>>>;
  using WriteCallback = Callback<Result<>>;
  using QueryCallback = Callback<Result<Volume::Changes>>;

  bool is_write() const { return std::holds_alternative<WriteCallback>(on_done); }
  bool is_read() const { return std::holds_alternative<ReadCallback>(on_done); }
  bool is_change_query() const { return kind >= ReadRequest::Kind::kChanges; }
  // Zeroing and queries transfer no data.
  bool transfers_data() const { return is_read() || !data.empty(); }
  bool is_large_zeroing() const {
    return is_write() && data.empty() && end_offset - offset > kMaxPieceBytes;
  }
  uint64_t get_data_bytes() const { return transfers_data() ? end_offset - offset : 0; }
  // The data whose transfer would take the nodes as long as `size_bytes` of this request.
  uint64_t get_charged_bytes(uint64_t size_bytes) const;
  uint64_t get_charged_bytes() const;

  bool is_split() const { return unsplit.begin == unsplit.end; }
  uint64_t find_span_end(uint64_t span_offset) const;
  // The span lies at one end of `unsplit`.
  Interval get_next_span() const;
  void remove_span(Interval span);
  absl::InlinedVector<GroupRange, kGroupsPerStripe> list_pieces(Interval span) const;
  void add_reply(const GroupRange& piece, size_t piece_index, const ReadReply& reply);
  // Passes `error` or the result to `on_done` later, so that no caller is in mid-update then.
  void defer_completion(EventLoop& loop);

  const Lifetime* client = nullptr;  // Of the handle. Null once it has closed.
  uint64_t offset = 0;
  uint64_t end_offset = 0;
  Buffer data;  // Empty in a write of zeroes.
  std::shared_ptr<ReadSink> read_sink;
  std::variant<ReadCallback, WriteCallback, QueryCallback> on_done;
  ReadRequest::Kind kind = ReadRequest::Kind::kData;
  bool is_background = false;  // Never for a write.
  bool needs_barrier = false;  // The answer must reflect every entry that has committed before.
  bool is_at_volume_end = false;
  SnapshotEpoch base_epoch = 0;
  uint64_t base_size_bytes = 0;  // The groups that a later resize has added lack the base snapshot.
  RequestTimes times;

  VolumeLayout layout;
  Interval unsplit;
  std::optional<Error> error;
  std::vector<Buffer> buffers;  // By piece index.
  // A query's result ends where the shortest answer does. The ranges are unsorted volume offsets.
  uint64_t answered_end_offset = 0;
  std::vector<Interval> changed_ranges;
  std::vector<Interval> data_ranges;
};

}  // namespace steadydisk
