// Runs a queue while the input submits requests, overwrites shared memory and restarts the queue.

#include <array>

#include "frontend/vhost_user/block_queue.h"
#include "frontend/vhost_user/driver_queue.h"
#include "frontend/vhost_user/fake_export.h"

namespace steadydisk::vhost_user {
namespace {

constexpr uint16_t kQueueSize = 8;
constexpr size_t kMemoryBytes = 16 << 10;
// Guest memory ends inside its last page, so an access beyond it changes these bytes.
constexpr size_t kGuardBytes = 2048;

class QueueFuzzer {
 public:
  QueueFuzzer(UringEventLoop& loop, uint8_t options)
      : loop_(loop),
        features_(((options & 1) != 0 ? kIndirectFeature : 0) |
                  ((options & 2) != 0 ? kEventIndexFeature : 0)) {
    volume_.bytes.resize(32 << 10, std::byte{1});
    auto memory = std::make_shared<GuestMemory>();
    constexpr size_t kHalf = kMemoryBytes / 2;
    for (const RegionDescription& region :
         {RegionDescription{0, kHalf},
          RegionDescription{kHalf, kHalf - kGuardBytes, kHalf, kHalf}}) {
      STEADYDISK_CHECK(
          memory->add_region(mapper_, region, FileDescriptor(dup(memory_->file.get()))));
    }
    if ((options & 4) != 0) {
      memory->set_dirty_log(mapper_.create_mapping("log", 1).value());
    }
    settings_ = {.layout = {kQueueSize, driver_.get_addresses(), (options & 2) != 0},
                 .memory = std::move(memory),
                 .inflight_log = inflight_.get_log(0, kQueueSize).value(),
                 .is_enabled = true};
    settings_.layout.addresses.flags = RingAddresses::kLogFlag;
    context_.writer = std::make_unique<WriterOrder::Writer>(export_->get_writer_order(), loop_,
                                                            /*source=*/nullptr, [] {});
    queue_.emplace(context_, settings_);
  }

  void run_operation(std::span<const uint8_t, 4> input) {
    const size_t offset = input[1] << 8 | input[2];
    const auto overwrite_byte = [&](std::span<std::byte> bytes) {
      bytes[offset % bytes.size()] = std::byte{input[3]};
    };
    switch (input[0] % 8) {
      case 0:
      case 1:
        driver_.add_request({.slot = static_cast<uint16_t>(input[1] % driver_.get_slot_count()),
                             .type = input[0] / 16U,
                             .offset = input[1] / 2U * kSectorSize,
                             .data = {input[2] * 64U, input[3] * 16U}});
        driver_.publish_requests();
        break;
      case 2:
        overwrite_byte(memory_->bytes.first(kMemoryBytes - kGuardBytes));
        break;
      case 3:
        overwrite_byte(memory_->bytes.first(1024));  // The rings and request headers.
        break;
      case 4:
        overwrite_byte(inflight_.get_mapping().bytes);
        break;
      case 5:
        if (!volume_.requests.empty()) {
          volume_.complete_request(
              input[1] % volume_.requests.size(),
              input[2] == 0 ? make_error(ErrorCode::kNoSpace, "the cluster is full") : Result<>());
        }
        break;
      case 6:
        if (input[0] < 8) {
          overwrite_byte(get_writable_object_bytes(settings_.layout.addresses));
        }
        queue_.emplace(context_, settings_);
        break;
      default:
        queue_->set_halted(false);
        loop_.stop();
        loop_.run();
    }
    STEADYDISK_CHECK(!mapper_.has_fault());
  }

  void check_result() {
    queue_.reset();
    STEADYDISK_CHECK(context_.account.used_bytes == 0 && context_.waiting_write_count == 0);
    STEADYDISK_CHECK(
        std::ranges::equal(memory_->bytes.last(kGuardBytes), std::array<std::byte, kGuardBytes>{}));
  }

 private:
  UringEventLoop& loop_;
  uint64_t features_;
  MemoryMapper mapper_;
  MappingPointer memory_ = mapper_.create_mapping("guest", kMemoryBytes).value();
  InflightRegion inflight_ = InflightRegion::create_region(mapper_, 0, 1, kQueueSize).value();
  DriverQueue driver_{memory_->bytes, 0, kQueueSize, features_};
  FakeDirectory volume_;
  std::unique_ptr<Volume> export_ = volume_.open_volume("disk").value();
  QueueScheduler scheduler_{loop_, {.max_device_bytes = 16 << 10, .reserved_device_bytes = 0}};
  BlockQueue::Context context_{loop_,  scheduler_,          *export_, mapper_,
                               "disk", [](const Error&) {}, [] {},    [] {}};
  QueueSettings settings_;
  std::optional<BlockQueue> queue_;
};

}  // namespace
}  // namespace steadydisk::vhost_user

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const auto loop = steadydisk::UringEventLoop::create().value();
  if (size == 0) {
    return 0;
  }
  steadydisk::vhost_user::QueueFuzzer fuzzer(*loop, data[0]);
  for (std::span input(data + 1, size - 1); input.size() >= 4; input = input.subspan(4)) {
    fuzzer.run_operation(input.first<4>());
  }
  fuzzer.run_operation(std::array<uint8_t, 4>{7});
  fuzzer.check_result();
  return 0;
}
