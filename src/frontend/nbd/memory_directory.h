#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/check.h"
#include "io/event_loop.h"
#include "volume/volume.h"

namespace steadydisk::nbd {

// For tests: exports the same bytes as "disk" and, read-only, as "disk@snapshot". It aborts if a
// request violates the preconditions of Volume.
class MemoryDirectory final : public VolumeDirectory {
 public:
  struct State {
    std::vector<std::byte> bytes;
    IntervalSet data_bytes;
    IntervalSet changed_bytes;   // Since the base "snapshot".
    bool is_background = false;  // Of the last allocation query.
    Duration latency{0};         // A request takes effect when it completes.
    std::optional<Error> injected_error;
    size_t handle_count = 0;
    size_t request_count = 0;
    WriterOrder writer_order;
  };

  MemoryDirectory(EventLoop& loop, size_t size) : loop_(loop) { state_.bytes.resize(size); }

  State& get_state() { return state_; }

  std::vector<std::string> list_names() const override { return {"disk", "disk@snapshot"}; }
  Result<std::unique_ptr<Volume>> open_volume(const std::string& name) override {
    if (std::ranges::count(list_names(), name) == 0) {
      return make_error(ErrorCode::kNotFound, "volume={} is not attached", name);
    }
    return std::make_unique<Handle>(loop_, state_, /*is_read_only=*/name != "disk");
  }
  std::shared_ptr<void> subscribe_to_attachments(AttachmentHandler /*on_change*/) override {
    return nullptr;
  }

 private:
  class Handle final : public Volume {
   public:
    Handle(EventLoop& loop, State& state, bool is_read_only)
        : loop_(loop), state_(state), is_read_only_(is_read_only) {
      ++state_.handle_count;
    }
    ~Handle() override { --state_.handle_count; }

    WriterOrder& get_writer_order() override { return state_.writer_order; }
    uint64_t get_size() const override { return state_.bytes.size(); }
    bool is_read_only() const override { return is_read_only_; }

    void subscribe_to_resize(Callback<> /*on_resize*/) override {}
    ExportToken get_token() const override { return 1; }
    bool has_ended() const override { return false; }
    void subscribe_to_end(Callback<> /*on_end*/) override {}
    Result<> admit_client() override { return {}; }
    void record_clean_end() override {}

    void submit_read(uint64_t offset, uint32_t size, ReadCallback on_done,
                     const IoOptions& /*options*/) override {
      start_request(offset, size, std::move(on_done), [](std::span<std::byte> bytes) {
        const Buffer data = Buffer::copy_from(bytes);
        const size_t half = data.size() / 2;
        return Result<std::vector<Buffer>>(
            std::vector{data.get_slice(0, half), data.get_slice(half, half)});
      });
    }
    void submit_write(uint64_t offset, Buffer data, WriteCallback on_done,
                      const IoOptions& /*options*/) override {
      STEADYDISK_CHECK(!is_read_only_);
      start_request(offset, data.size(), std::move(on_done),
                    [this, offset, data](std::span<std::byte> bytes) {
                      std::ranges::copy(data.get_bytes(), bytes.begin());
                      state_.data_bytes.insert({offset, offset + bytes.size()});
                      return Result<>();
                    });
    }
    void submit_write_zeroes(uint64_t offset, uint64_t size, WriteCallback on_done,
                             const IoOptions& /*options*/) override {
      STEADYDISK_CHECK(!is_read_only_);
      start_request(offset, size, std::move(on_done), [this, offset](std::span<std::byte> bytes) {
        std::ranges::fill(bytes, std::byte{0});
        state_.data_bytes.erase({offset, offset + bytes.size()});
        return Result<>();
      });
    }
    void submit_allocation_query(uint64_t offset, uint64_t size, AllocationCallback on_done,
                                 const IoOptions& options) override {
      state_.is_background = options.is_background;
      start_request(offset, size, std::move(on_done), [this, offset](std::span<std::byte> bytes) {
        return Result<Allocation>(Allocation{offset + bytes.size(), state_.data_bytes});
      });
    }
    std::vector<std::string> list_base_names() const override {
      return is_read_only_ ? std::vector<std::string>() : std::vector<std::string>{"snapshot"};
    }
    void hold_base(const std::string& /*base_name*/) override {}
    void query_changes(const std::string& /*base_name*/, uint64_t offset, uint64_t size,
                       Callback<Result<Changes>> on_done) override {
      start_request(offset, size, std::move(on_done), [this, offset](std::span<std::byte> bytes) {
        return Result<Changes>(Changes{offset + bytes.size(), state_.changed_bytes});
      });
    }
    void query_exclusive_versions(uint64_t offset, uint64_t size,
                                  Callback<Result<Changes>> on_done) override {
      query_changes("", offset, size, std::move(on_done));
    }

   private:
    template <typename T, typename Operation>
    void start_request(uint64_t offset, uint64_t size, Callback<Result<T>> on_done,
                       Operation operation) {
      STEADYDISK_CHECK(size > 0 && (offset | size) % kSectorSize == 0 && offset < get_size() &&
                           size <= get_size() - offset,
                       "offset={} size={}", offset, size);
      ++state_.request_count;
      loop_.start_timer(loop_.get_time() + state_.latency,
                        lifetime_.bind([this, offset, size, operation = std::move(operation),
                                        on_done = std::move(on_done)]() mutable {
                          on_done(state_.injected_error
                                      ? tl::unexpected(*state_.injected_error)
                                      : operation(std::span(state_.bytes).subspan(offset, size)));
                        }));
    }

    EventLoop& loop_;
    State& state_;
    bool is_read_only_;
    Lifetime lifetime_;
  };

  EventLoop& loop_;
  State state_;
};

}  // namespace steadydisk::nbd
