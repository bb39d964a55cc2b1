#include "bench/store/log_structured_store.h"

namespace steadydisk::store_bench {
namespace {

constexpr uint32_t kSegmentBlocks = 128;
constexpr size_t kMaxBatchBlocks = 64;
// Steps of 64 KiB need twice the headers, and measured worse.
constexpr uint32_t kCleaningStepBlocks = 32;
// Cleaning starts below this many free segments, and one more runs for each further deficit.
constexpr size_t kCleaningStartSegments = 36;
constexpr size_t kDeficitPerCleaning = 4;
// New writes wait below this many, so that the cleanings in progress can finish.
constexpr size_t kReservedSegments = 12;

void check_io(const Result<>& result) { STEADYDISK_CHECK(result, "{}", result.error().message); }

}  // namespace

LogStructuredStore::LogStructuredStore(EventLoop& loop, Device& device, size_t replica_count)
    : loop_(loop),
      device_(device),
      replicas_(replica_count),
      segments_(device.get_size() / kBlockSize / kSegmentBlocks) {
  for (uint32_t number = 0; number < segments_.size(); ++number) {
    free_segments_.push_back(number);
  }
}

void LogStructuredStore::commit_operation(size_t replica_index, Operation operation,
                                          Callback<> on_applied) {
  const auto& mutation = std::get<Mutation>(operation);
  Write& write = queued_writes_.emplace_back(Write{.on_applied = std::move(on_applied)});
  ++write_count_;
  for (uint32_t block = 0; block < mutation.blocks.count; ++block) {
    write.blocks.push_back({{static_cast<uint32_t>(replica_index), mutation.blocks.first + block,
                             write_count_, mutation.checksums[block]},
                            mutation.data.get_slice(size_t{block} * kBlockSize, kBlockSize)});
  }
  if (!std::exchange(is_submission_deferred_, true)) {
    loop_.defer([this] {
      is_submission_deferred_ = false;
      submit_writes();
    });
  }
}

void LogStructuredStore::read_blocks(size_t replica_index, BlockRange blocks,
                                     Callback<BlockData> on_done) {
  struct Read {
    BlockData result;
    std::vector<StoredVersion> versions;
    size_t pending_count = 0;
    Callback<BlockData> on_done;
  };
  const auto read = std::make_shared<Read>(
      Read{.result = {.data = Buffer::allocate(size_t{blocks.count} * kBlockSize)},
           .on_done = std::move(on_done)});
  for (BlockNumber block = blocks.first; block < blocks.get_end(); ++block) {
    read->versions.push_back(replicas_[replica_index].resolve_block(block, kMaxLogIndex));
    read->result.checksums.push_back(read->versions.back().checksum);
  }
  for (size_t first = 0, end = 1; first < blocks.count; first = end++) {
    const Slot slot = read->versions[first].slot;
    while (end < blocks.count && read->versions[end].slot == slot + (end - first)) {
      ++end;
    }
    ++read->pending_count;
    ++segments_[slot / kSegmentBlocks].operation_count;
    device_.read(
        uint64_t{slot} * kBlockSize,
        read->result.data.get_slice(first * kBlockSize, (end - first) * kBlockSize),
        [this, read, slot](const Result<>& result) {
          check_io(result);
          finish_operation(slot);
          if (--read->pending_count == 0) {
            STEADYDISK_CHECK(compute_block_checksums(read->result.data) == read->result.checksums);
            read->on_done(std::move(read->result));
          }
        });
  }
}

size_t LogStructuredStore::reserve_record(size_t stream, size_t min_block_count) {
  std::optional<uint32_t>& number = open_segments_[stream];
  if (number && segments_[*number].written_count + 1 + min_block_count > kSegmentBlocks) {
    segments_[*std::exchange(number, std::nullopt)].state = Segment::State::kSealed;
  }
  if (!number) {
    if (stream == 0 && free_segments_.size() <= kReservedSegments) {
      return 0;
    }
    STEADYDISK_CHECK(!free_segments_.empty());
    number = free_segments_.front();
    free_segments_.pop_front();
    segments_[*number] = {Segment::State::kOpen, static_cast<uint8_t>(stream)};
  }
  return kSegmentBlocks - segments_[*number].written_count - 1;
}

Slot LogStructuredStore::write_record(size_t stream, std::span<const Block> blocks,
                                      uint64_t data_time, Callback<Slot> on_durable) {
  const uint32_t number = *open_segments_[stream];
  Segment& segment = segments_[number];
  const Slot header_slot = number * kSegmentBlocks + segment.written_count;
  segment.written_count += 1 + blocks.size();
  segment.data_time = std::max(segment.data_time, data_time);
  ++segment.operation_count;

  std::vector<std::byte> bytes;
  Encoder encoder(bytes);
  encoder.encode(static_cast<uint32_t>(blocks.size()));
  BufferList buffers{Buffer::allocate_zeroed(kBlockSize)};
  for (const Block& block : blocks) {
    encoder.encode(block.header);
    buffers.push_back(block.data);
  }
  encoder.encode(compute_hash(bytes));
  std::ranges::copy(bytes, buffers.front().data());
  device_.write(uint64_t{header_slot} * kBlockSize, std::move(buffers),
                Device::Durability::kDurable,
                [header_slot, on_durable = std::move(on_durable)](const Result<>& result) mutable {
                  check_io(result);
                  on_durable(header_slot + 1);
                });
  return header_slot + 1;
}

void LogStructuredStore::submit_writes() {
  while (!queued_writes_.empty()) {
    const size_t max_count =
        std::min(reserve_record(0, queued_writes_.front().blocks.size()), kMaxBatchBlocks);
    if (max_count == 0) {
      break;
    }
    Batch& batch = batches_.emplace_back();
    std::vector<Block> blocks;
    for (; !queued_writes_.empty() &&
           blocks.size() + queued_writes_.front().blocks.size() <= max_count;
         queued_writes_.pop_front()) {
      const Write& write = batch.writes.emplace_back(std::move(queued_writes_.front()));
      blocks.insert(blocks.end(), write.blocks.begin(), write.blocks.end());
    }
    batch.first_slot = write_record(0, blocks, write_count_, [this, &batch](Slot /*first_slot*/) {
      batch.is_durable = true;
      apply_durable_batches();
    });
  }
  start_cleanings();
}

// Batches are acknowledged in order, because a recovery would stop at the first missing record.
void LogStructuredStore::apply_durable_batches() {
  for (; !batches_.empty() && batches_.front().is_durable; batches_.pop_front()) {
    Slot slot = batches_.front().first_slot;
    for (Write& write : batches_.front().writes) {
      for (const Block& block : write.blocks) {
        set_location(block.header, slot++);
      }
      write.on_applied();
    }
    --segments_[batches_.front().first_slot / kSegmentBlocks].operation_count;
  }
}

void LogStructuredStore::set_location(const BlockHeader& header, Slot slot) {
  static const GroupState state;
  std::vector<Slot> released_slots;
  replicas_[header.replica_index].modify_extent(header.block, [&](ExtentVersions& extent) {
    extent.insert_version(header.block % kBlocksPerExtent, {header.index, slot, header.checksum},
                          /*is_repair=*/true, {state, released_slots});
  });
  ++segments_[slot / kSegmentBlocks].live_count;
  for (const Slot released_slot : released_slots) {
    --segments_[released_slot / kSegmentBlocks].live_count;
  }
}

bool LogStructuredStore::is_live(const Block& block) const {
  return replicas_[block.header.replica_index]
             .resolve_block(block.header.block, kMaxLogIndex)
             .slot == block.slot;
}

void LogStructuredStore::finish_operation(Slot slot) {
  Segment& segment = segments_[slot / kSegmentBlocks];
  if (--segment.operation_count == 0 && segment.state == Segment::State::kCleaned) {
    STEADYDISK_CHECK(segment.live_count == 0, "live_count={}", segment.live_count);
    segment.state = Segment::State::kFree;
    free_segments_.push_back(slot / kSegmentBlocks);
    submit_writes();
  }
}

void LogStructuredStore::start_cleanings() {
  while (free_segments_.size() + cleaning_count_ * kDeficitPerCleaning < kCleaningStartSegments) {
    const std::optional<uint32_t> number = choose_victim();
    if (!number) {
      return;
    }
    ++cleaning_count_;
    Segment& segment = segments_[*number];
    segment.state = Segment::State::kCleaning;
    ++segment.operation_count;
    const size_t read_count = segment.live_count > 0 ? segment.written_count : 1;
    read_victim(
        std::make_shared<Cleaning>(Cleaning{*number, Buffer::allocate(read_count * kBlockSize)}),
        0);
  }
}

std::optional<uint32_t> LogStructuredStore::choose_victim() const {
  std::optional<uint32_t> victim;
  double best_score = 0;
  for (uint32_t number = 0; number < segments_.size(); ++number) {
    const Segment& segment = segments_[number];
    if (segment.state != Segment::State::kSealed || segment.operation_count > 0) {
      continue;
    }
    // The relocated blocks need headers too.
    const double utilization =
        segment.live_count * (1 + 1.0 / kCleaningStepBlocks) / (kSegmentBlocks - 1);
    const double score = (1 - utilization) / (1 + utilization) *
                         std::sqrt(static_cast<double>(write_count_ - segment.data_time + 1));
    if (score > best_score) {
      best_score = score;
      victim = number;
    }
  }
  return victim;
}

void LogStructuredStore::read_victim(const std::shared_ptr<Cleaning>& cleaning,
                                     uint32_t first_block) {
  const size_t offset = size_t{first_block} * kBlockSize;
  if (offset >= cleaning->contents.size()) {
    parse_victim(*cleaning);
    relocate_blocks(cleaning);
    return;
  }
  device_.read(
      uint64_t{cleaning->segment_number} * kSegmentBlocks * kBlockSize + offset,
      cleaning->contents.get_slice(offset, std::min(size_t{kCleaningStepBlocks} * kBlockSize,
                                                    cleaning->contents.size() - offset)),
      [this, cleaning, first_block](const Result<>& result) {
        check_io(result);
        read_victim(cleaning, first_block + kCleaningStepBlocks);
      });
}

void LogStructuredStore::parse_victim(Cleaning& cleaning) {
  const Segment& segment = segments_[cleaning.segment_number];
  for (size_t block = 0; segment.live_count > 0 && block < segment.written_count;) {
    std::vector<BlockHeader> headers;
    STEADYDISK_CHECK(
        Decoder(cleaning.contents.get_bytes().subspan(block++ * kBlockSize)).decode(headers));
    for (const BlockHeader& header : headers) {
      cleaning.blocks.push_back(
          {header, cleaning.contents.get_slice(block * kBlockSize, kBlockSize),
           static_cast<Slot>(cleaning.segment_number * kSegmentBlocks + block)});
      ++block;
    }
  }
}

void LogStructuredStore::relocate_blocks(const std::shared_ptr<Cleaning>& cleaning) {
  Segment& victim = segments_[cleaning->segment_number];
  std::erase_if(cleaning->blocks, [this](const Block& block) { return !is_live(block); });
  if (cleaning->blocks.empty()) {
    --cleaning_count_;
    victim.state = Segment::State::kCleaned;
    finish_operation(cleaning->segment_number * kSegmentBlocks);
    return;
  }
  const size_t stream = std::min<size_t>(victim.stream + 1, kStreamCount - 1);
  const auto count =
      static_cast<ptrdiff_t>(std::min({reserve_record(stream, 2) & ~size_t{1},
                                       size_t{kCleaningStepBlocks}, cleaning->blocks.size()}));
  const std::vector blocks(cleaning->blocks.begin(), cleaning->blocks.begin() + count);
  write_record(stream, blocks, victim.data_time, [this, cleaning, blocks](Slot first_slot) {
    for (size_t block = 0; block < blocks.size(); ++block) {
      if (is_live(blocks[block])) {
        set_location(blocks[block].header, first_slot + block);
      }
    }
    finish_operation(first_slot);
    relocate_blocks(cleaning);
  });
}

}  // namespace steadydisk::store_bench
