// The part of Session that moves its connection to another process.

#include <algorithm>
#include <tuple>
#include <utility>

#include "frontend/vhost_user/session.h"
#include "reload/descriptor_list.h"
#include "reload/lease_transfer.h"

namespace steadydisk::vhost_user {
namespace {

using proto::reload::VhostUserConnection;
using proto::reload::VhostUserMessage;

VhostUserMessage export_message(MessageHeader header, std::span<const std::byte> payload) {
  VhostUserMessage exported;
  exported.set_type(static_cast<uint32_t>(header.type));
  exported.set_flags(header.flags);
  exported.set_payload(reinterpret_cast<const char*>(payload.data()), payload.size());
  return exported;
}

Message import_message(const VhostUserMessage& exported, reload::DescriptorList& descriptors) {
  const auto payload = std::as_bytes(std::span(exported.payload()));
  Message message{.header = {MessageType{exported.type()}, exported.flags(),
                             static_cast<uint32_t>(payload.size())},
                  .payload = {payload.begin(), payload.end()}};
  for (const uint32_t index : exported.file_descriptor()) {
    message.descriptors.push_back(descriptors.take_descriptor(index));
  }
  return message;
}

}  // namespace

uint64_t Session::get_volume_id() const {
  return export_ && !export_->has_ended() ? volume_id_ : reload::kNoVolumeId;
}

void Session::set_draining(bool is_draining) {
  if (queue_context_ && std::exchange(queue_context_->is_draining, is_draining) && !is_draining) {
    resume_queues();
  }
}

bool Session::is_between_messages() const {
  return !reader_.has_partial_message() && !(channel_ && channel_->has_partial_reply());
}

bool Session::is_drained() const {
  return !stopping_index_ && is_between_messages() &&
         std::ranges::all_of(queues_, [](const auto& queue) { return queue.second.is_idle(); });
}

bool Session::is_exportable() const {
  return settings_.get_inflight_region() ? is_between_messages() : is_drained();
}

void Session::await_reconnection() {
  end_sole_use_stamp();
  if (get_volume_id() != reload::kNoVolumeId) {
    export_->await_reconnection();
  }
}

void Session::export_connection(VhostUserConnection& state, reload::DescriptorList& descriptors) {
  end_sole_use_stamp();
  if (get_volume_id() != reload::kNoVolumeId) {
    *state.mutable_lease() = reload::export_lease(*export_);
    if (on_clean_end_ && is_plain_name(state.lease().export_name())) {
      std::exchange(on_clean_end_, nullptr)();
    }
  }
  if (on_clean_end_) {
    state.mutable_ended_tokens()->Add(plain_name_tokens_.begin(), plain_name_tokens_.end());
    context_.directory.export_ended_uses(plain_name_tokens_);
    on_clean_end_();
  }
  // The successor starts the queue, resubmits its requests, and then handles the stop again.
  if (stopping_index_) {
    settings_.cancel_stop(*stopping_index_);
    *state.mutable_deferred_message() = export_message(
        {MessageType::kGetRingBase, kVersionFlag}, get_object_bytes(RingState{*stopping_index_}));
  }
  for (auto& [index, queue] : queues_) {
    state.add_started_queue_indexes(index);
    const BlockQueue::ClosedRing ring = queue.close_ring();
    settings_.finish_stop(index, ring.available_index);
    // Without a lease the successor starts no queue, but must still clear the flag at the stop.
    if (!state.has_lease() && !ring.logging_flags.empty() && !flagged_rings_.contains(index)) {
      state.add_flagged_queue_indexes(index);
    }
  }
  for (const auto& [index, ring] : flagged_rings_) {
    state.add_flagged_queue_indexes(index);
  }
  settings_.visit_messages(
      [&](MessageType type, std::span<const std::byte> payload, const FileDescriptor* file) {
        VhostUserMessage& message = *state.add_settings() = export_message({type}, payload);
        if (file != nullptr) {
          message.add_file_descriptor(descriptors.add_duplicate(*file));
        }
      });
  if (deferred_message_) {
    *state.mutable_deferred_message() =
        export_message(deferred_message_->header, deferred_message_->payload);
    for (const FileDescriptor& file : deferred_message_->descriptors) {
      state.mutable_deferred_message()->add_file_descriptor(descriptors.add_duplicate(file));
    }
  }
  if (migration_check_ && state.has_lease()) {
    state.set_has_migration_check(true);
    migration_check_->abandon_check();
  }
  state.set_socket_descriptor(descriptors.add_duplicate(*socket_));
  state.set_export_name(export_name_);
  state.set_reported_size_bytes(reported_size_.value_or(0));
  state.set_halt_cause(halt_cause_);
  state.set_has_sent_message(!is_silent_ && !silence_timer_.is_pending());
  state.set_has_set_owner(has_owner_);
  state.set_has_started_queue(has_started_queue_);
  state.set_has_started_with_channel(has_started_with_channel_);
  state.set_pending_channel_reply_count(channel_ ? channel_->get_pending_reply_count() : 0);
  state.set_is_first_start(is_first_start_);
  state.set_needs_barrier(needs_barrier_);
  state.set_has_mutated(!queues_.empty() && queue_context_->writer->is_mutation_allowed());
}

Result<> Session::import_connection(const VhostUserConnection& state,
                                    reload::DescriptorList& descriptors) {
  if (!socket_->is_valid()) {
    return make_error(ErrorCode::kUnavailable, "the predecessor has reached RLIMIT_NOFILE");
  }
  for (const VhostUserMessage& exported : state.settings()) {
    Message message = import_message(exported, descriptors);
    if (const auto applied = settings_.apply_message(message); !applied) {
      return tl::unexpected(applied.error());
    }
  }
  const auto& inflight_region = settings_.get_inflight_region();
  if (state.has_lease()) {
    auto handle = context_.directory.open_volume(state.lease().export_name());
    if (Result<> imported = handle.and_then(
            [&](const auto& opened) { return reload::import_lease(state.lease(), *opened); });
        !imported) {
      return imported;
    }
    use_export(std::move(*handle));
    if (is_plain_name(state.lease().export_name())) {
      defer_clean_end();
    }
    std::ignore = claim_attachment(/*is_new_device=*/false);
  }
  if (!state.ended_tokens().empty()) {
    plain_name_tokens_.assign(state.ended_tokens().begin(), state.ended_tokens().end());
    on_clean_end_ = context_.directory.import_ended_uses(plain_name_tokens_);
  }
  start_sole_use_stamp(/*is_reconnection=*/false);
  if (export_ && state.has_migration_check()) {
    migration_check_ = MigrationCheck::resume_check(settings_.get_memory(), export_->get_token());
  }
  if (settings_.get_back_end_channel()) {
    open_channel();
    channel_->set_pending_reply_count(state.pending_channel_reply_count());
  }
  if (state.has_deferred_message()) {
    deferred_message_ = import_message(state.deferred_message(), descriptors);
    continuation_timer_.start(0s, [this] { read_messages(); });
  }
  if (!state.has_sent_message()) {
    start_silence_timer();
  } else if (is_present_owner() && context_.owners.take_handshake_evidence(make_token_name())) {
    record_handshake();
  }
  if (state.reported_size_bytes() != 0) {
    reported_size_ = state.reported_size_bytes();
  }
  has_owner_ = state.has_set_owner();
  has_started_queue_ = state.has_started_queue();
  has_started_with_channel_ = state.has_started_with_channel();
  is_first_start_ = state.is_first_start();
  needs_barrier_ = state.needs_barrier();
  start_time_ = context_.loop.get_time();
  connection_time_ = has_owner_ ? start_time_ : Instant();
  if (export_ && !state.started_queue_indexes().empty()) {
    WriterOrder::Writer& writer = register_writer();
    state.has_mutated() ? writer.allow_mutations() : writer.follow_older_writers();
  }
  return import_queues(state).and_then([&] {
    set_halt_cause(state.halt_cause());
    poll_admission();
    announce_size();
    if (export_ || !inflight_region) {
      return Result<>();
    }
    // The attachment may only have refused the client during a detach.
    check_inflight_token();
    return update_queues(std::nullopt);
  });
}

// Unlike a start, this checks no ring for stale memory and marks no memory dirty: the connection
// has not ended.
Result<> Session::import_queues(const VhostUserConnection& state) {
  for (uint32_t index = 0; index < settings_.get_queue_count(); ++index) {
    const Result<QueueSettings> queue = settings_.make_queue_settings(index);
    if (!queue) {
      return tl::unexpected(queue.error());
    }
    if (export_ && std::ranges::count(state.started_queue_indexes(), index) > 0) {
      queues_.try_emplace(index, *queue_context_, *queue);
      // A ring keeps its record of the size until the admission.
      const auto ring = SplitRing::map_ring(queue->memory, queue->layout);
      has_missed_resize_ |=
          migration_check_ && ring && ring->has_other_known_size(export_->get_size());
    }
    if (std::ranges::count(state.flagged_queue_indexes(), index) > 0) {
      if (auto ring = SplitRing::map_ring(queue->memory, queue->layout)) {
        flagged_rings_.emplace(index, std::move(*ring));
      }
    }
  }
  return {};
}

}  // namespace steadydisk::vhost_user
