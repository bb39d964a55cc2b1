#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "frontend/vhost_user/back_end_channel.h"
#include "frontend/vhost_user/block_queue.h"
#include "frontend/vhost_user/device_settings.h"
#include "frontend/vhost_user/exit_watcher.h"
#include "frontend/vhost_user/migration_check.h"
#include "frontend/vhost_user/owner_table.h"
#include "io/throttled_warning.h"
#include "reload/participants.h"

namespace steadydisk::proto::reload {
class VhostUserConnection;
}  // namespace steadydisk::proto::reload

namespace steadydisk::vhost_user {

// One connection of a front end, which is one virtio-blk device. It serves at most one attachment,
// also across device resets. A former client's connection stays open and completes nothing,
// because QEMU would replace a closed one with a connection to a later attachment.
class Session {
 public:
  struct Context {
    UringEventLoop& loop;
    VolumeDirectory& directory;
    QueueScheduler& scheduler;
    WorkerPool& unmap_workers;
    OwnerTable& owners;
    ExitWatcher& exit_watcher;
    std::function<void(absl::FunctionRef<void(const Session&)>)> visit_sessions;
    ThrottledWarning connection_warning;
  };

  // `export_name` has a token unless the client has used the plain path. `on_finished` must destroy
  // the session.
  Session(Context& context, FileDescriptor socket, std::string export_name, Callback<> on_finished);
  // Call one of these two at once. After a failure, destroy the session.
  void admit_client();
  Result<> import_connection(const proto::reload::VhostUserConnection& state,
                             reload::DescriptorList& descriptors);

  // As in reload::FrontEnd.
  uint64_t get_volume_id() const;
  void set_draining(bool is_draining);
  bool is_drained() const;
  // True unless a message or request is in progress that a successor could not finish.
  bool is_exportable() const;
  // Call before a reload removes the session. Its client then stays a user of the export.
  void await_reconnection();
  // The session must then be destroyed.
  void export_connection(proto::reload::VhostUserConnection& state,
                         reload::DescriptorList& descriptors);

 private:
  Result<> open_export(const std::string& name);
  void use_export(std::unique_ptr<Volume> admitted);
  void defer_clean_end();
  void forget_removed_device();
  void start_silence_timer();
  std::string_view describe_silence() const;
  std::string make_token_name() const;
  bool is_present_owner() const { return owner_claim_ && !export_->has_ended(); }
  void record_handshake();
  WriterOrder::Writer& register_writer();
  void resume_queues();
  void open_channel();
  bool is_between_messages() const;
  Result<> import_queues(const proto::reload::VhostUserConnection& state);
  void read_messages();
  Result<> process_message(Message& message);
  Result<> handle_message(Message& message);
  // False until the peer is the attachment's saved owner.
  Result<bool> claim_attachment(bool is_new_device);
  Result<> send_config(Message& message);
  Result<> send_inflight_region(InflightDescription description);
  void check_inflight_token();
  void start_sole_use_stamp(bool is_reconnection);
  void end_sole_use_stamp();
  void reopen_export(const std::string& name);
  Result<> update_queues(std::optional<uint32_t> changed_index);
  Result<> start_queue(uint32_t index, const QueueSettings& settings);
  void flag_unserved_ring(uint32_t index, const QueueSettings& settings);
  ExportToken get_device_token() const;
  Result<> record_stop_order(uint32_t index, bool was_started);
  Result<> begin_migration_check();
  bool supports_barrier() const;
  Result<> check_rings();
  bool is_resuming_rings() const;
  std::optional<Instant> find_unstarted_device_time() const;
  bool poll_other_devices();
  void poll_admission();
  // Answers kGetRingBase if its queue is idle.
  Result<> finish_stop();
  void handle_queue_failure(const Error& error);
  void set_halt_cause(std::string cause);
  void update_alarm();
  void announce_size();
  void close_connection(const Error& error);
  void log_warning(std::string_view text);

  Context& context_;
  SharedDescriptor socket_;
  std::string export_name_;
  ClientAddress process_;
  Callback<> on_finished_;
  MessageReader reader_;
  DeviceSettings settings_;
  std::optional<uint32_t> stopping_index_;   // No message is read until this queue has stopped.
  std::optional<Message> deferred_message_;  // It waits for a worker thread.
  std::optional<uint64_t> reported_size_;
  bool has_owner_ = false;
  bool has_started_queue_ = false;
  bool has_started_with_channel_ = false;
  bool is_silent_ = false;
  bool follows_handshake_ = false;  // QEMU's last one before this connection was complete.
  bool has_recorded_handshake_ = false;
  std::string halt_cause_;  // Empty unless the queues have failed.
  ThrottledWarning warning_;

  std::unique_ptr<Volume> export_;              // Null for a client that may be a former one.
  Callback<> on_clean_end_;                     // Null unless the plain name was admitted.
  std::vector<ExportToken> plain_name_tokens_;  // The exports of `on_clean_end_`.
  // Destroyed before `on_clean_end_`, so that the stamp outlives the gateway's exit.
  std::shared_ptr<void> sole_use_subscription_;
  uint64_t volume_id_ = reload::kNoVolumeId;
  std::shared_ptr<void> owner_claim_;
  // Exists from the beginning of a start until its admission, and halts the queues.
  std::unique_ptr<MigrationCheck> migration_check_;
  bool is_first_start_ = false;  // No back end has served these rings in this front end.
  bool needs_barrier_ = false;
  bool has_missed_resize_ = false;  // The guest knows another size than its front end may.
  Instant start_time_;
  Instant barrier_time_ = Instant::min();
  Instant connection_time_;  // Of the accept, or of the last handshake.
  std::optional<BackEndChannel> channel_;
  std::optional<BlockQueue::Context> queue_context_;
  std::map<uint32_t, BlockQueue> queues_;        // The started ones.
  std::map<uint32_t, SplitRing> flagged_rings_;  // By flag_unserved_ring().
  DescriptorWatch socket_watch_;
  Timer continuation_timer_;
  Timer silence_timer_{context_.loop};
  Timer admission_timer_{context_.loop};
  Timer reopen_timer_{context_.loop};
};

}  // namespace steadydisk::vhost_user
