#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/callback.h"
#include "frontend/nbd/handshake.h"
#include "frontend/nbd/nbd_limits.h"
#include "frontend/nbd/request.h"
#include "io/event_loop.h"
#include "io/network.h"
#include "reload/participants.h"
#include "volume/memory_budget.h"
#include "volume/writer_order.h"

namespace steadydisk::proto::reload {
class NbdConnection;
class OutputPart;
}  // namespace steadydisk::proto::reload

namespace steadydisk::nbd {

// Serves one client connection. Destroying it closes the connection and the Volume handle.
class Session final : private WriterOrder::Source {
 public:
  // The referents outlive the session.
  struct Context {
    EventLoop& loop;
    VolumeDirectory& directory;
    MemoryBudget& budget;
    const NbdLimits& limits;
  };

  // `on_finished` must destroy the session.
  Session(const Context& context, std::unique_ptr<Connection> connection, Callback<> on_finished);
  // Continues a predecessor's connection, from resume_input() on.
  Session(const Context& context, std::unique_ptr<Connection> connection, Callback<> on_finished,
          Export target, const proto::reload::NbdConnection& state, std::vector<Buffer> output);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  // Its volume is null during the handshake.
  const Export& get_export() const { return export_; }
  bool is_abandoned() const override { return is_closed_ || connection_->is_closed_by_peer(); }
  bool is_remote() const override { return connection_->get_peer_identity() != nullptr; }
  // True if the client has held shared memory for stall_timeout by not sending or not receiving.
  bool is_stalled() const;

  // May destroy the session.
  void resume_input();

  // As in reload::FrontEnd.
  bool is_in_handshake() const { return handshake_ != nullptr; }
  bool has_mutated() const { return writer_ && writer_->is_mutation_allowed(); }
  uint64_t get_volume_id() const;
  void set_draining(bool is_draining, bool can_move_output);
  // True if it reads no input, and has the reply to every request that it has submitted. Those are
  // sent or copied.
  bool is_drained() const;
  // Sets all fields of an added part but its id. Adds none unless only that copy delays the drain.
  proto::reload::OutputPart* copy_output_part(proto::reload::Transfer& transfer);
  bool has_copied_output() const { return copied_output_bytes_ > 0; }
  // Call before a reload removes the session. Its client then stays a user of the export.
  void await_reconnection();
  // For a drained session on the Unix socket, which must then be destroyed.
  void export_connection(proto::reload::NbdConnection& state, reload::DescriptorList& descriptors);

 private:
  // The step that runs when the expected input is complete.
  enum class State : uint8_t {
    kClientFlags,
    kOptionHeader,
    kOptionPayload,
    kRequestHeader,
    kAdmission,
    kRequestPayload,
    kDisconnecting,
    kFailed,
  };

  // Stands for the requests that the client has begun to send, and that have not been submitted.
  struct UnreadInput {
    uint64_t max_end_byte = 0;
    uint64_t first_request_count = 0;
    std::optional<uint64_t> end_request_count;  // Once the socket's contents have been read.
    // Includes the last mutation in the socket, once its contents have been inspected.
    std::optional<uint64_t> mutation_end_count;
    uint64_t previous_inspection_count = 0;
  };

  // Starts to receive.
  Session(const Context& context, std::unique_ptr<Connection> connection, Callback<> on_finished,
          Export target);

  WriterOrder::InputPoll track_unread_input() override;
  void close_for_newer_writer(std::string_view cause) override;
  bool poll_input_submitted(UnreadInput& input) const;
  // True if a request has begun to arrive, and has waited stall_timeout for the client to send it,
  // or to accept earlier replies.
  bool has_stalled_request() const;

  // The event handlers. Each may destroy the session.
  void handle_data(std::span<const std::byte> bytes);
  void handle_close();
  void handle_drain();
  void finish_event();

  void record_end();
  void record_clean_end();
  // Returns false if the connection can close at once.
  bool await_saved_end();
  void update_pause();
  bool is_paused_by_drain() const;
  bool is_closing() const;
  bool is_quiescent() const;
  void inspect_socket();
  void start_lingering();
  bool is_socket_drained() const;
  bool has_partial_request() const;
  std::optional<uint64_t> find_mutation_end_count() const;
  // Returns the bytes that must wait.
  std::span<const std::byte> consume_input(std::span<const std::byte> bytes);
  // A null `destination` discards the bytes.
  void expect_input(State state, std::byte* destination, size_t size);
  // Sets is_blocked_ if the step must be repeated later.
  void run_step();
  void process_client_flags();
  void process_option_header();
  void process_option_payload();
  void finish_handshake();
  void start_transmission();
  void process_request_header();
  void admit_request();
  void execute_request();
  void fail_connection(std::string_view cause);

  void complete_request(const Request& request, const Packet& reply, std::span<Buffer> data = {});
  void fail_request(const Request& request, const Error& error);
  void queue_reply(const Packet& reply, size_t charged_bytes);

  const Context& context_;
  std::unique_ptr<Connection> connection_;
  Callback<> on_finished_;
  MemoryBudget::Account account_;
  std::unique_ptr<Handshake> handshake_;
  Timer handshake_timer_;
  Timer linger_timer_;
  Timer inspection_timer_{context_.loop};  // Pauses the connection while it is pending.
  uint64_t inspection_count_ = 0;
  uint64_t inspected_end_count_ = 0;  // The last result of find_mutation_end_count().
  Export export_;
  std::optional<WriterOrder::Writer> writer_;  // Exists if the volume is writable.
  uint64_t volume_id_ = reload::kNoVolumeId;

  State state_ = State::kClientFlags;
  std::byte* destination_ = nullptr;
  size_t missing_size_ = 0;
  std::array<std::byte, kRequestHeaderSize> header_{};
  Buffer payload_;
  Option option_{};
  uint32_t option_size_ = 0;
  Request request_;
  std::optional<Failure> request_failure_;
  Instant payload_start_time_;
  Instant input_time_;          // The earliest at which the current input may have arrived.
  Instant request_input_time_;  // Of the header of `request_`.
  Instant last_drain_time_;
  Instant drain_start_time_;        // Of a reload's drain.
  size_t copied_output_bytes_ = 0;  // The successor has this prefix of the unsent bytes.

  bool is_blocked_ = false;
  bool is_paused_ = false;
  bool is_draining_ = false;
  bool was_blocked_ = false;  // At the end of the last event.
  bool is_closed_ = false;
  bool may_have_missed_close_ = false;  // Input has been blocked since the last mutation.
  // The rest of the delivery during which input became blocked.
  std::vector<std::byte> backlog_;
  size_t backlog_offset_ = 0;

  Instant resume_time_ = Instant::min();  // Of the end of the last pause.
  uint64_t received_bytes_ = 0;
  uint64_t submitted_count_ = 0;
  Instant progress_time_;  // When a request last began or ended.

  size_t executing_count_ = 0;
  // Replies queued since the connection last drained.
  size_t unsent_count_ = 0;
  size_t unsent_charged_bytes_ = 0;
  Instant first_unsent_time_;
  Lifetime lifetime_;
};

// Opens the export of a predecessor's connection.
Result<Export> reopen_export(const Session::Context& context,
                             const proto::reload::NbdConnection& state,
                             const ClientAddress& address);

}  // namespace steadydisk::nbd
