#pragma once

#include <deque>

#include "bench/store/store_target.h"
#include "store/version_map.h"

namespace steadydisk::store_bench {

// The alternative to the block store's free-slot redirect; see journal/log-structured-store.md.
//
// A record is a header block followed by its data, in one durable device write. Records fill
// segments. The cleaner picks segments by cost and benefit, reads them, finds the live blocks from
// their headers and appends those to a colder stream. It implements writes, verified reads and
// cleaning. It has no checkpoints, recovery, snapshots, trims, scans or merges.
class LogStructuredStore final : public StoreTarget {
 public:
  LogStructuredStore(EventLoop& loop, Device& device, size_t replica_count);

  // `operation` must be a write.
  void commit_operation(size_t replica_index, Operation operation, Callback<> on_applied) override;
  void read_blocks(size_t replica_index, BlockRange blocks, Callback<BlockData> on_done) override;

 private:
  // New writes, and blocks that have survived one cleaning, two, and more.
  static constexpr size_t kStreamCount = 4;

  struct BlockHeader {
    uint32_t replica_index = 0;
    BlockNumber block = 0;
    LogIndex index = 0;
    Checksum checksum = 0;

    STEADYDISK_FIELDS(replica_index, block, index, checksum)
  };
  struct Block {
    BlockHeader header;
    Buffer data;
    Slot slot = kNoSlot;  // Of a relocated block, its old slot.
  };
  struct Write {
    std::vector<Block> blocks;
    Callback<> on_applied;
  };
  struct Batch {
    std::vector<Write> writes;
    Slot first_slot = kNoSlot;
    bool is_durable = false;
  };
  struct Segment {
    enum class State : uint8_t { kFree, kOpen, kSealed, kCleaning, kCleaned };

    State state = State::kFree;
    uint8_t stream = 0;
    uint32_t written_count = 0;
    uint32_t live_count = 0;
    uint32_t operation_count = 0;  // Reads, and writes that are not yet applied.
    uint64_t data_time = 0;        // The write count when its youngest data was written.
  };
  struct Cleaning {
    uint32_t segment_number;
    Buffer contents;
    std::deque<Block> blocks;
  };

  // The data blocks that the next record of `stream` can hold. It opens a segment if necessary.
  size_t reserve_record(size_t stream, size_t min_block_count);
  // Returns the first data slot. The caller ends the segment's operation.
  Slot write_record(size_t stream, std::span<const Block> blocks, uint64_t data_time,
                    Callback<Slot> on_durable);
  void submit_writes();
  void apply_durable_batches();
  void set_location(const BlockHeader& header, Slot slot);
  bool is_live(const Block& block) const;
  void finish_operation(Slot slot);

  void start_cleanings();
  std::optional<uint32_t> choose_victim() const;
  void read_victim(const std::shared_ptr<Cleaning>& cleaning, uint32_t first_block);
  void parse_victim(Cleaning& cleaning);
  void relocate_blocks(const std::shared_ptr<Cleaning>& cleaning);

  EventLoop& loop_;
  Device& device_;
  std::vector<VersionMap> replicas_;
  std::vector<Segment> segments_;
  std::deque<uint32_t> free_segments_;
  std::array<std::optional<uint32_t>, kStreamCount> open_segments_;
  uint64_t write_count_ = 0;
  std::deque<Write> queued_writes_;
  bool is_submission_deferred_ = false;
  std::deque<Batch> batches_;
  size_t cleaning_count_ = 0;
};

}  // namespace steadydisk::store_bench
