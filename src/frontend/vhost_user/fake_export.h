#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>
#include <set>

#include "base/check.h"
#include "volume/read_sink.h"
#include "volume/volume.h"

namespace steadydisk::vhost_user {

// A connection of another front end.
struct FakeSource final : WriterOrder::Source {
  FakeSource(WriterOrder& order, EventLoop& loop) {
    writer.emplace(order, loop, this, [] {});
  }

  bool is_abandoned() const override { return has_client_closed; }
  bool is_remote() const override { return uses_tcp; }
  WriterOrder::InputPoll track_unread_input() override {
    return [this, reference = poll_reference] { return input_state; };
  }
  void close_for_newer_writer(std::string_view /*cause*/) override { writer.reset(); }

  bool has_client_closed = false;
  bool uses_tcp = false;
  std::shared_ptr<int> poll_reference = std::make_shared<int>();  // Each InputPoll has a copy.
  WriterOrder::InputState input_state = WriterOrder::InputState::kPending;
  std::optional<WriterOrder::Writer> writer;  // Empty after the close.
};

// One volume in memory. A request takes effect when the test completes it.
class FakeDirectory final : public VolumeDirectory {
 public:
  struct PendingRequest {
    uint64_t offset = 0;
    Callback<Result<>> complete;
  };

  std::vector<std::string> list_names() const override { return {}; }
  std::shared_ptr<void> subscribe_to_attachments(AttachmentHandler on_change) override {
    on_attachment_change = std::move(on_change);
    return nullptr;
  }
  Result<std::unique_ptr<Volume>> open_volume(const std::string& name) override {
    if (!matches_export_token(name, token)) {
      return make_error(ErrorCode::kNotFound, "export={} is not attached", name);
    }
    return std::make_unique<Handle>(*this, is_plain_name(name) && is_plain_name_refused);
  }

  void complete_request(size_t index, Result<> result = {}) {
    PendingRequest request = std::move(requests.at(index));
    requests.erase(requests.begin() + index);
    request.complete(std::move(result));
  }
  void complete_requests(const Result<>& result = {}) {
    for (PendingRequest& request : std::exchange(requests, {})) {
      request.complete(result);
    }
  }
  void resize_volume(size_t size_bytes) {
    bytes.resize(size_bytes);
    for (Handle* handle : handles_) {
      handle->on_resize();
    }
  }
  size_t get_handle_count() const { return handles_.size(); }

  AttachmentHandler on_attachment_change;
  std::vector<std::byte> bytes;
  ExportToken token = 0x1122334455667788;  // A change ends the open handles.
  std::deque<PendingRequest> requests;
  bool is_plain_name_refused = false;
  bool is_migrating = false;
  std::string stall_cause;
  std::optional<Instant> write_arrival_time;
  std::shared_ptr<ReadSink> read_sink;  // Of the last read.
  int clean_end_count = 0;
  WriterOrder writer_order;

 private:
  class Handle final : public Volume {
   public:
    Handle(FakeDirectory& directory, bool is_refused)
        : directory_(directory), is_refused_(is_refused) {
      directory_.handles_.insert(this);
    }
    ~Handle() override {
      directory_.handles_.erase(this);
      if (directory_.handles_.empty()) {
        directory_.requests.clear();
      }
    }

    Result<> admit_client() override {
      return is_refused_ ? make_error(ErrorCode::kFailedPrecondition, "a former client may exist")
                         : Result<>();
    }
    ExportToken get_token() const override { return token_; }
    std::vector<ExportUse> list_uses() const override {
      return {{.plain_name = "disk", .token = token_, .volume_id = 1}};
    }
    bool has_ended() const override { return token_ != directory_.token; }
    bool is_migrating() const override { return directory_.is_migrating; }
    void subscribe_to_resize(Callback<> callback) override { on_resize = std::move(callback); }
    Callback<> defer_clean_end() override {
      return [&directory = directory_] { ++directory.clean_end_count; };
    }
    void set_stall_cause(const std::string& cause) override { directory_.stall_cause = cause; }

    WriterOrder& get_writer_order() override { return directory_.writer_order; }
    uint64_t get_size() const override { return directory_.bytes.size(); }
    bool is_read_only() const override { return false; }
    void submit_read(uint64_t offset, uint32_t size, ReadCallback on_done,
                     const IoOptions& options) override {
      STEADYDISK_CHECK(size <= kMaxRequestBytes);
      directory_.read_sink = options.read_sink;
      add_request(offset, size, std::move(on_done),
                  [sink = options.read_sink](std::span<std::byte> stored) {
                    std::vector buffers{Buffer::copy_from(stored.first(100)), Buffer(),
                                        Buffer::copy_from(stored.subspan(300))};
                    if (sink && sink->try_write(100, stored.subspan(100, 200))) {
                      sink->add_written_part({100, 300});
                    } else {
                      buffers[1] = Buffer::copy_from(stored.subspan(100, 200));
                    }
                    return buffers;
                  });
    }
    void submit_write(uint64_t offset, Buffer data, WriteCallback on_done,
                      const IoOptions& options) override {
      STEADYDISK_CHECK(data.size() <= kMaxRequestBytes);
      directory_.write_arrival_time = options.arrival_time;
      add_request(offset, data.size(), std::move(on_done), [data](std::span<std::byte> stored) {
        std::ranges::copy(data.get_bytes(), stored.begin());
      });
    }
    void submit_write_zeroes(uint64_t offset, uint64_t size, WriteCallback on_done,
                             const IoOptions& /*options*/) override {
      add_request(offset, size, std::move(on_done),
                  [](std::span<std::byte> stored) { std::ranges::fill(stored, std::byte{0}); });
    }

    // The back end uses none of these.
    void record_clean_end() override {}
    void subscribe_to_end(Callback<>) override {}
    void submit_allocation_query(uint64_t, uint64_t, AllocationCallback,
                                 const IoOptions&) override {}
    std::vector<std::string> list_base_names() const override { return {}; }
    void hold_base(const std::string&) override {}
    void query_changes(const std::string&, uint64_t, uint64_t, Callback<Result<Changes>>) override {
    }
    void query_exclusive_versions(uint64_t, uint64_t, Callback<Result<Changes>>) override {}

    Callback<> on_resize;

   private:
    template <typename Done, typename Operation>
    void add_request(uint64_t offset, uint64_t size, Done on_done, Operation operation) {
      STEADYDISK_CHECK(size > 0 && (offset | size) % kSectorSize == 0 && offset < get_size() &&
                       size <= get_size() - offset);
      directory_.requests.push_back(
          {offset, [=, this, on_done = std::move(on_done)](const Result<>& result) mutable {
             on_done(result.map(
                 [&] { return operation(std::span(directory_.bytes).subspan(offset, size)); }));
           }});
    }

    FakeDirectory& directory_;
    bool is_refused_;
    ExportToken token_ = directory_.token;
  };

  std::set<Handle*> handles_;
};

}  // namespace steadydisk::vhost_user
