// The part of Session that moves its connection to another process.

#include <string>
#include <utility>
#include <vector>

#include "frontend/nbd/block_status.h"
#include "frontend/nbd/reply.h"
#include "frontend/nbd/session.h"
#include "reload/descriptor_list.h"
#include "reload/lease_transfer.h"
#include "uring/socket_transfer.h"

namespace steadydisk::nbd {
namespace {

// Copying more would stall the other connections, so such a payload is first received to its end.
constexpr size_t kMaxCopiedPayloadBytes = 128 << 10;
constexpr Duration kPayloadTimeout = 1s;
// So are the replies, until shortly before the reload would close the connection.
constexpr Duration kReplyTimeout = 4s;
// Both processes copy a part on their event loops.
constexpr size_t kMaxOutputPartBytes = 256 << 10;

}  // namespace

Session::Session(const Context& context, std::unique_ptr<Connection> connection,
                 Callback<> on_finished, Export target, const proto::reload::NbdConnection& state,
                 std::vector<Buffer> output)
    : Session(context, std::move(connection), std::move(on_finished), std::move(target)) {
  start_transmission();
  const auto input = std::as_bytes(std::span(state.input()));
  backlog_.assign(input.begin(), input.end());
  is_blocked_ = true;
  progress_time_ = input_time_ = context.loop.get_time();
  for (Buffer& part : output) {
    account_.charge_request(part.size());
    queue_reply(Packet(), part.size());
    connection_->send(std::move(part));
  }
  if (writer_ && state.has_mutated()) {
    writer_->allow_mutations();
  } else if (writer_ && state.awaits_older_connections()) {
    writer_->follow_older_writers();
  }
}

uint64_t Session::get_volume_id() const {
  return export_.volume && !export_.volume->has_ended() ? volume_id_ : reload::kNoVolumeId;
}

// Otherwise a disconnect command moves with the replies before it, and the successor repeats it.
bool Session::is_closing() const {
  return state_ == State::kDisconnecting && (is_remote() || connection_->get_queued_bytes() == 0);
}

void Session::set_draining(bool is_draining, bool can_move_output) {
  if (!is_draining_) {
    drain_start_time_ = context_.loop.get_time();
  }
  if (!is_remote() && (is_draining || is_draining_)) {
    const bool is_sending_paused = is_draining && can_move_output && executing_count_ == 0 &&
                                   drain_start_time_ + kReplyTimeout <= context_.loop.get_time();
    dynamic_cast<TransferableConnection&>(*connection_).set_sending_paused(is_sending_paused);
    if (!is_sending_paused) {
      copied_output_bytes_ = 0;
    }
  }
  if (!is_closing() && (std::exchange(is_draining_, is_draining) || is_draining)) {
    resume_time_ = context_.loop.get_time();
    update_pause();
  }
}

// The payload of an invalid write is discarded, and so cannot be copied.
bool Session::is_paused_by_drain() const {
  return state_ != State::kRequestPayload ||
         (!request_failure_ && (payload_.size() - missing_size_ <= kMaxCopiedPayloadBytes ||
                                payload_start_time_ + kPayloadTimeout <= context_.loop.get_time()));
}

bool Session::is_quiescent() const {
  return is_draining_ && executing_count_ == 0 && !is_closing() && is_paused_by_drain() &&
         (is_remote() || dynamic_cast<TransferableConnection&>(*connection_).is_releasable());
}

bool Session::is_drained() const {
  return is_quiescent() && connection_->get_queued_bytes() == copied_output_bytes_;
}

proto::reload::OutputPart* Session::copy_output_part(proto::reload::Transfer& transfer) {
  if (is_remote() || !is_quiescent() || is_drained()) {
    return nullptr;
  }
  proto::reload::OutputPart* part = transfer.add_output_parts();
  part->set_is_first(copied_output_bytes_ == 0);
  part->set_data(dynamic_cast<TransferableConnection&>(*connection_)
                     .copy_output(copied_output_bytes_, kMaxOutputPartBytes));
  copied_output_bytes_ += part->data().size();
  return part;
}

void Session::await_reconnection() {
  if (get_volume_id() != reload::kNoVolumeId && state_ != State::kDisconnecting) {
    export_.volume->await_reconnection();
  }
}

void Session::export_connection(proto::reload::NbdConnection& state,
                                reload::DescriptorList& descriptors) {
  if (get_volume_id() != reload::kNoVolumeId) {
    *state.mutable_lease() = reload::export_lease(*export_.volume);
  } else {
    const std::vector<ExportToken> tokens =
        export_.volume ? reload::list_plain_name_tokens(*export_.volume) : export_.ended_tokens;
    state.mutable_ended_tokens()->Add(tokens.begin(), tokens.end());
    context_.directory.export_ended_uses(tokens);
    record_clean_end();
  }
  state.set_plain_name(export_.name);
  state.set_size_bytes(export_.geometry.size_bytes);
  state.set_is_read_only(export_.geometry.is_read_only);
  state.set_has_structured_replies(export_.has_structured_replies);
  state.mutable_contexts()->Add(export_.contexts.begin(), export_.contexts.end());
  state.set_has_mutated(has_mutated());
  state.set_awaits_older_connections(writer_ && writer_->has_pending_predecessor());

  std::string& input = *state.mutable_input();
  const auto append_input = [&](std::span<const std::byte> bytes, size_t missing_size) {
    input.append(reinterpret_cast<const char*>(bytes.data()), bytes.size() - missing_size);
  };
  append_input(header_, state_ == State::kRequestHeader ? missing_size_ : 0);
  if (state_ == State::kRequestPayload) {
    append_input(payload_.get_bytes(), missing_size_);
  }
  append_input(std::span(backlog_).subspan(backlog_offset_), 0);
  state.set_socket_descriptor(descriptors.add_descriptor(
      dynamic_cast<TransferableConnection&>(*connection_).release_socket(input)));
}

Result<Export> reopen_export(const Session::Context& context,
                             const proto::reload::NbdConnection& state,
                             const ClientAddress& address) {
  Export target{.name = state.plain_name(),
                .has_structured_replies = state.has_structured_replies(),
                .geometry = {state.size_bytes(), state.is_read_only()}};
  target.contexts.assign(state.contexts().begin(), state.contexts().end());
  if (!state.has_lease()) {
    target.ended_tokens.assign(state.ended_tokens().begin(), state.ended_tokens().end());
    target.on_clean_end = context.directory.import_ended_uses(target.ended_tokens);
    return target;
  }
  return context.directory.open_volume(state.lease().export_name())
      .and_then([&](std::unique_ptr<Volume> volume) {
        target.volume = std::move(volume);
        select_contexts(target, target.contexts);
        return reload::import_lease(state.lease(), *target.volume);
      })
      .map([&] {
        target.volume->record_client_process(address);
        return std::move(target);
      });
}

}  // namespace steadydisk::nbd
