#include "simio/simulated_disk.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/check.h"
#include "base/rare_path.h"
#include "io/fill_pattern.h"

namespace steadydisk {
namespace {

constexpr size_t kBlockBytes = Device::kDeviceBlockSize;
constexpr std::array<std::byte, kBlockBytes> kZeroBlock{};

// The disk starts like a new data file.
std::span<const std::byte> get_initial_bytes(uint64_t offset) {
  return offset < kFillPatternOffset ? kZeroBlock : kFillPatternBlock;
}

// An empty buffer stands for the initial contents.
std::span<const std::byte> get_block_bytes(const Buffer& block, uint64_t block_index) {
  return block.empty() ? get_initial_bytes(block_index * kBlockBytes) : block.get_bytes();
}

}  // namespace

class SimulatedDisk::OpenDevice final : public Device {
 public:
  OpenDevice(SimulatedDisk& disk, SimulatedProcess& process) : disk_(disk), process_(process) {}
  ~OpenDevice() override { disk_.abandon_operations(this); }

  uint64_t get_size() const override { return disk_.size_; }
  void read(uint64_t offset, Buffer destination, Completion on_done) override {
    submit({Operation::Kind::kRead, {offset, {std::move(destination)}}, std::move(on_done), this});
  }
  void write(uint64_t offset, BufferList buffers, Durability durability,
             Completion on_done) override {
    const auto kind = durability == Durability::kDurable ? Operation::Kind::kDurableWrite
                                                         : Operation::Kind::kVolatileWrite;
    submit({kind, {offset, std::move(buffers)}, std::move(on_done), this});
  }
  void flush(Completion on_done) override {
    submit({Operation::Kind::kFlush, {}, std::move(on_done), this});
  }

  void report_result(Completion on_done, Result<> result) {
    process_.post_completion(
        lifetime_.bind([on_done = std::move(on_done), result = std::move(result)]() mutable {
          on_done(std::move(result));
        }));
  }

 private:
  void submit(Operation operation) {
    if (!process_.is_crashed()) {
      disk_.submit_operation(std::move(operation));
    }
  }

  SimulatedDisk& disk_;
  SimulatedProcess& process_;
  Lifetime lifetime_;
};

std::unique_ptr<Device> SimulatedDisk::open_device(SimulatedProcess& process) {
  return std::make_unique<OpenDevice>(*this, process);
}

void SimulatedDisk::set_hanging(bool is_hanging) {
  if (std::exchange(is_hanging_, is_hanging) && !is_hanging) {
    reschedule_operations();
  }
}

void SimulatedDisk::set_writes_hanging(bool are_hanging) {
  if (std::exchange(are_writes_hanging_, are_hanging) && !are_hanging) {
    reschedule_operations();
  }
}

void SimulatedDisk::reschedule_operations() {
  for (const auto& [id, operation] : operations_) {
    schedule_operation(id);
  }
}

void SimulatedDisk::lose_power(PowerLossDamage max_damage) {
  abandon_operations(nullptr);
  Random& block_random = world_.get_random("interrupted_block");
  const bool damages_blocks =
      max_damage == PowerLossDamage::kBlock && block_random.draw_chance(0.5);
  const std::set<uint64_t> damaged_blocks =
      damages_blocks ? draw_interrupted_blocks(block_random) : std::set<uint64_t>();
  Random& random = world_.get_random("simulated_disk");
  // The extremes reach the states in which nothing, everything or only whole blocks survive.
  const double keep_probability = std::array{0.0, 0.5, 0.5, 0.9, 1.0}[random.draw_below(5)];
  const size_t unit_size = random.draw_chance(0.5) ? kSectorSize : kBlockBytes;
  // It counts the sectors that are not durable, and is beyond them in half of the power losses.
  uint64_t garbled_offset =
      kSectorSize * world_.get_random("garbled_sector")
                        .draw_below(1 + 2 * volatile_history_.size() * (kBlockBytes / kSectorSize));
  for (const auto& [block_index, history] : volatile_history_) {
    const Buffer block = Buffer::copy_from(get_block_bytes(get_block(block_index), block_index));
    for (size_t offset = 0; offset < kBlockBytes; offset += unit_size) {
      if (!random.draw_chance(keep_probability)) {
        const size_t index = keep_probability == 0 ? 0 : random.draw_below(history.size());
        std::memcpy(block.data() + offset,
                    &get_block_bytes(history[index].contents, block_index)[offset], unit_size);
      }
    }
    if (garbled_offset < kBlockBytes && !damages_blocks && !is_first_format_write(block_index)) {
      std::memset(block.data() + garbled_offset, 0xa5, kSectorSize);
    }
    garbled_offset -= kBlockBytes;
    set_block(block_index, block.get_bytes());
    if (damaged_blocks.contains(block_index)) {
      count_rare_path<"device.block_interrupted">();
      damage_block(block_index, kBlockDamages[block_random.draw_below(kBlockDamages.size())]);
    } else {
      on_block_durable_(block.get_bytes());
    }
  }
  volatile_history_.clear();
}

std::set<uint64_t> SimulatedDisk::draw_interrupted_blocks(Random& random) const {
  std::map<uint64_t, std::vector<uint64_t>> blocks_by_write_number;
  for (const auto& [block_index, history] : volatile_history_) {
    if (!is_first_format_write(block_index)) {
      blocks_by_write_number[history.back().write_number].push_back(block_index);
    }
  }
  std::set<uint64_t> blocks;
  for (const auto& [write_number, write_blocks] : blocks_by_write_number) {
    if (random.draw_chance(0.75)) {
      blocks.insert(write_blocks[random.draw_below(write_blocks.size())]);
    }
  }
  return blocks;
}

// Only an operator can repeat a format whose first superblock is damaged.
bool SimulatedDisk::is_first_format_write(uint64_t block_index) const {
  return block_index == 0 && volatile_history_.at(0).front().contents.empty();
}

void SimulatedDisk::damage_block(uint64_t block_index, BlockDamage damage) {
  std::array<std::byte, kBlockBytes> bytes{};
  bytes.fill(damage == BlockDamage::kZeroed ? std::byte{0} : std::byte{0xa5});
  set_block(block_index, bytes);
  if (damage == BlockDamage::kUnreadable) {
    unreadable_blocks_.insert(block_index);
  }
}

void SimulatedDisk::corrupt_block(uint64_t offset) {
  const Buffer block =
      Buffer::copy_from(get_block_bytes(get_block(offset / kBlockBytes), offset / kBlockBytes));
  Random& random = world_.get_random("simulated_disk");
  const uint64_t bit_index = random.draw_below(kBlockBytes * 8);
  block.data()[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
  set_block(offset / kBlockBytes, block.get_bytes());
}

Buffer SimulatedDisk::get_durable_block(uint64_t block_index) const {
  const auto history = volatile_history_.find(block_index);
  Buffer block = history == volatile_history_.end() ? get_block(block_index)
                                                    : history->second.front().contents;
  return block.empty() ? Buffer::copy_from(get_initial_bytes(block_index * kBlockBytes))
                       : std::move(block);
}

void SimulatedDisk::restore_image(Image image) {
  image_ = std::move(image);
  unreadable_blocks_.clear();
  volatile_history_.clear();
}

void SimulatedDisk::submit_operation(Operation operation) {
  const uint64_t size = operation.transfer.count_bytes();
  STEADYDISK_CHECK(operation.transfer.offset % kBlockBytes == 0 &&
                       operation.transfer.offset + size <= size_ &&
                       operation.transfer.buffers.size() <= Device::kMaxBuffersPerWrite,
                   "offset={} size={} buffer_count={} device_size={}", operation.transfer.offset,
                   size, operation.transfer.buffers.size(), size_);
  for (const Buffer& buffer : operation.transfer.buffers) {
    const uint64_t misalignment = reinterpret_cast<uintptr_t>(buffer.data()) % kBlockBytes;
    STEADYDISK_CHECK(misalignment == 0 && buffer.size() % kBlockBytes == 0,
                     "buffer_size={} address_misalignment={}", buffer.size(), misalignment);
  }
  world_.add_to_trace(operation.transfer.offset + size);
  operation.preceding_write_number = write_number_;
  operations_.emplace(next_operation_id_, std::move(operation));
  schedule_operation(next_operation_id_++);
}

void SimulatedDisk::schedule_operation(uint64_t id) {
  const bool is_read = operations_.at(id).kind == Operation::Kind::kRead;
  const Duration now = world_.get_elapsed_time();
  idle_time_ =
      std::max(idle_time_, now) +
      options_.time_per_byte * static_cast<int64_t>(operations_.at(id).transfer.count_bytes());
  world_.schedule_event(idle_time_ - now +
                            options_.latency.draw_latency(world_.get_random("simulated_disk")) +
                            (is_read ? options_.extra_read_delay : 0ns),
                        lifetime_.bind([this, id] { complete_operation(id); }));
}

void SimulatedDisk::complete_operation(uint64_t id) {
  if (is_hanging_ || !operations_.contains(id) ||
      (are_writes_hanging_ && operations_.at(id).kind != Operation::Kind::kRead)) {
    return;
  }
  Operation operation = std::move(operations_.extract(id).mapped());
  Result<> result;
  if (!draw_fault(options_.transient_error_probability)) {
    result = execute_operation(operation);
  } else if (operation.transfer.record_result(interrupt_operation(operation)) ==
             DeviceTransfer::State::kNeedsResubmission) {
    count_rare_path<"device.operation_resubmitted">();
    ++statistics_.resubmission_count;
    submit_operation(std::move(operation));
    return;
  } else {
    result = make_error(ErrorCode::kIoError, "simulated error in a short transfer at offset={}",
                        operation.transfer.offset);
  }
  operation.device->report_result(std::move(operation.on_done), std::move(result));
}

int64_t SimulatedDisk::interrupt_operation(const Operation& operation) {
  Random& random = world_.get_random("simulated_disk");
  const uint64_t block_count = operation.transfer.count_bytes() / kBlockBytes;
  if (block_count < 2 || random.draw_chance(0.5)) {
    return random.draw_chance(0.5) ? -EAGAIN : -EINTR;
  }
  const uint64_t size = (1 + random.draw_below(block_count - 1)) * kBlockBytes;
  const DeviceTransfer prefix{operation.transfer.offset,
                              DeviceTransfer(operation.transfer).take_prefix(size)};
  return execute_operation({operation.kind, prefix}) ? static_cast<int64_t>(size) : -EIO;
}

Result<> SimulatedDisk::execute_operation(const Operation& operation) {
  return operation.kind == Operation::Kind::kRead    ? execute_read(operation)
         : operation.kind == Operation::Kind::kFlush ? execute_flush(operation)
                                                     : execute_write(operation);
}

// Abandons the operations of `device`, or all if it is null.
void SimulatedDisk::abandon_operations(const OpenDevice* device) {
  const double effect_probability = is_hanging_ && draw_fault(0.6) ? 0 : 0.6;
  for (auto& [id, operation] : std::exchange(operations_, {})) {
    if (device != nullptr && operation.device != device) {
      operations_.emplace(id, std::move(operation));
    } else if (operation.kind != Operation::Kind::kRead && draw_fault(effect_probability)) {
      store_buffers(operation.transfer.offset, operation.transfer.buffers, /*is_durable=*/false);
    }
  }
}

Result<> SimulatedDisk::execute_read(const Operation& operation) {
  const Buffer& destination = operation.transfer.buffers.front();
  ++statistics_.read_count;
  statistics_.read_bytes += destination.size();
  const auto unreadable = unreadable_blocks_.lower_bound(operation.transfer.offset / kBlockBytes);
  if (draw_fault(options_.read_error_probability) ||
      (unreadable != unreadable_blocks_.end() &&
       *unreadable * kBlockBytes < operation.transfer.offset + destination.size())) {
    return make_error(ErrorCode::kIoError, "simulated read error at offset={}",
                      operation.transfer.offset);
  }
  auto entry = image_.lower_bound(operation.transfer.offset / kBlockBytes);
  for (size_t offset = 0; offset < destination.size(); offset += kBlockBytes) {
    if (entry != image_.end() && entry->first * kBlockBytes == operation.transfer.offset + offset) {
      std::memcpy(destination.data() + offset, (entry++)->second.data(), kBlockBytes);
    } else {
      std::ranges::copy(get_initial_bytes(operation.transfer.offset + offset),
                        destination.data() + offset);
    }
  }
  return {};
}

Result<> SimulatedDisk::execute_write(const Operation& operation) {
  const uint64_t size = operation.transfer.count_bytes();
  ++statistics_.write_count;
  statistics_.written_bytes += size;
  if (draw_fault(options_.write_error_probability)) {
    if (draw_fault(0.5)) {
      store_buffers(operation.transfer.offset, operation.transfer.buffers, /*is_durable=*/false);
    }
    return make_error(ErrorCode::kIoError, "simulated write error at offset={}",
                      operation.transfer.offset);
  }
  if (operation.kind == Operation::Kind::kDurableWrite &&
      draw_fault(options_.flush_error_probability)) {
    store_buffers(operation.transfer.offset, operation.transfer.buffers, /*is_durable=*/false);
    return make_error(ErrorCode::kIoError, "simulated flush error at offset={}",
                      operation.transfer.offset);
  }
  if (draw_fault(options_.lost_write_probability)) {
    ++statistics_.damaged_write_count;
    for (const Buffer& buffer : operation.transfer.buffers) {
      for (size_t position = 0; position < buffer.size(); position += kBlockBytes) {
        on_block_durable_(buffer.get_bytes().subspan(position, kBlockBytes));
      }
    }
    return {};
  }
  uint64_t offset = operation.transfer.offset;
  if (!image_.empty() && draw_fault(options_.misdirected_write_probability)) {
    ++statistics_.damaged_write_count;
    const auto victim =
        std::next(image_.begin(), world_.get_random("simulated_disk").draw_below(image_.size()));
    offset = std::min(victim->first * kBlockBytes, size_ - size);
  }
  store_buffers(offset, operation.transfer.buffers,
                operation.kind == Operation::Kind::kDurableWrite);
  return {};
}

Result<> SimulatedDisk::execute_flush(const Operation& operation) {
  ++statistics_.flush_count;
  if (draw_fault(options_.flush_error_probability)) {
    return make_error(ErrorCode::kIoError, "simulated flush error");
  }
  for (auto& [block_index, history] : volatile_history_) {
    while (!history.empty() && history.front().write_number <= operation.preceding_write_number) {
      history.erase(history.begin());
      on_block_durable_(get_block_bytes(
          history.empty() ? get_block(block_index) : history.front().contents, block_index));
    }
  }
  std::erase_if(volatile_history_, [](const auto& entry) { return entry.second.empty(); });
  return {};
}

void SimulatedDisk::store_buffers(uint64_t offset, const BufferList& buffers, bool is_durable) {
  ++write_number_;
  uint64_t block_index = offset / kBlockBytes;
  for (const Buffer& buffer : buffers) {
    for (size_t position = 0; position < buffer.size(); position += kBlockBytes, ++block_index) {
      if (is_durable) {
        volatile_history_.erase(block_index);
        on_block_durable_(buffer.get_bytes().subspan(position, kBlockBytes));
      } else {
        volatile_history_[block_index].push_back({write_number_, get_block(block_index)});
      }
      set_block(block_index, buffer.get_bytes().subspan(position, kBlockBytes));
      unreadable_blocks_.erase(block_index);
    }
  }
}

Buffer SimulatedDisk::get_block(uint64_t block_index) const {
  const auto entry = image_.find(block_index);
  return entry == image_.end() ? Buffer() : entry->second;
}

void SimulatedDisk::set_block(uint64_t block_index, std::span<const std::byte> bytes) {
  if (std::memcmp(bytes.data(), get_initial_bytes(block_index * kBlockBytes).data(), kBlockBytes) ==
      0) {
    image_.erase(block_index);
  } else {
    image_[block_index] = Buffer::copy_from(bytes);
  }
}

bool SimulatedDisk::draw_fault(double probability) {
  return probability > 0 && world_.get_random("simulated_disk").draw_chance(probability);
}

}  // namespace steadydisk
