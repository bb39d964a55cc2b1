#include "frontend/vhost_user/server.h"

#include "reload/descriptor_list.h"
#include "reload/reload.pb.h"

namespace steadydisk::vhost_user {

Server::Server(UringEventLoop& loop, VolumeDirectory& directory,
               std::filesystem::path socket_directory, const QueueScheduler::Limits& limits)
    : scheduler_(loop, limits),
      owners_(loop, socket_directory),
      exit_watcher_(loop),
      context_{loop,
               directory,
               scheduler_,
               unmap_workers_,
               owners_,
               exit_watcher_,
               [this](absl::FunctionRef<void(const Session&)> visit) {
                 for (const auto& [export_name, session] : sessions_) {
                   visit(*session);
                 }
               }},
      sockets_(loop, std::move(socket_directory),
               [this](const std::string& export_name, FileDescriptor socket) {
                 accept_connection(export_name, std::move(socket));
               }),
      subscription_(directory.subscribe_to_attachments(
          [this](const auto& change) { apply_change(change); })) {}

void Server::apply_change(const VolumeDirectory::AttachmentChange& change) {
  const std::string volume(get_plain_name(change.export_name));
  size_t& attachment_count = attachment_counts_[volume];
  change.is_attached ? ++attachment_count : --attachment_count;
  sockets_.set_listening(change.export_name, change.is_attached, change.reference);
  sockets_.set_listening(volume, attachment_count > 0, change.reference);
  if (!change.is_attached) {
    owners_.remove_attachment(change.export_name);
  }
  if (attachment_count == 0) {
    attachment_counts_.erase(volume);
  }
}

void Server::accept_connection(const std::string& export_name, FileDescriptor socket) {
  if (sessions_.count(export_name) >= kMaxConnectionsPerSocket) {
    context_.connection_warning.log_warning(
        context_.loop.get_time(),
        fmt::format("vhost-user export={}: refusing a connection: its socket already has {}",
                    export_name, kMaxConnectionsPerSocket));
    return;
  }
  const auto entry = sessions_.emplace(export_name, std::nullopt);
  entry->second.emplace(context_, std::move(socket), export_name,
                        [this, entry] { sessions_.erase(entry); });
  entry->second->admit_client();
}

void Server::set_suspended(bool is_suspended) {
  owners_.set_suspended(is_suspended);
  sockets_.set_suspended(is_suspended);
}

Result<> Server::export_listeners(reload::Offer& offer, reload::DescriptorList& descriptors) {
  if (!are_listeners_idle()) {
    return make_error(ErrorCode::kUnavailable, "it is still writing to its vhost_user_directory");
  }
  sockets_.export_sockets(offer, descriptors);
  return {};
}

reload::VolumeIds Server::drain_connections(const reload::DrainSelection& selection) {
  reload::VolumeIds busy_ids;
  for (auto& [export_name, session] : sessions_) {
    const bool is_selected = selection.all_connection_ids.contains(session->get_volume_id());
    session->set_draining(is_selected);
    if (is_selected && !session->is_drained()) {
      busy_ids.insert(session->get_volume_id());
    }
  }
  return busy_ids;
}

void Server::export_connections(const reload::VolumeIds& volume_ids, reload::Transfer& transfer,
                                reload::DescriptorList& descriptors) {
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    Session& session = *entry->second;
    const bool is_selected = volume_ids.contains(session.get_volume_id());
    if (is_selected) {
      session.await_reconnection();
    }
    if (is_selected && session.is_exportable()) {
      session.export_connection(*transfer.add_vhost_user_connections(), descriptors);
    }
    entry = is_selected ? sessions_.erase(entry) : std::next(entry);
  }
  if (!volume_ids.contains(reload::kNoVolumeId)) {
    return;
  }
  // The successor finds each of these sockets closed, and then watches its peer.
  for (ExitWatcher::ClosedConnection& closed : exit_watcher_.take_connections()) {
    proto::reload::VhostUserConnection& state = *transfer.add_vhost_user_connections();
    state.set_socket_descriptor(descriptors.add_duplicate(*closed.socket));
    state.set_export_name(closed.export_name);
    state.mutable_ended_tokens()->Add(closed.plain_name_tokens.begin(),
                                      closed.plain_name_tokens.end());
    context_.directory.export_ended_uses(closed.plain_name_tokens);
    closed.on_exit();
  }
}

bool Server::import_connections(const reload::Transfer& transfer,
                                reload::DescriptorList& descriptors) {
  bool has_imported_all = true;
  for (const proto::reload::VhostUserConnection& state : transfer.vhost_user_connections()) {
    const auto entry = sessions_.emplace(state.export_name(), std::nullopt);
    entry->second.emplace(context_, descriptors.take_descriptor(state.socket_descriptor()),
                          state.export_name(), [this, entry] { sessions_.erase(entry); });
    if (const Result<> result = entry->second->import_connection(state, descriptors); !result) {
      spdlog::warn("vhost-user export={}: closing a predecessor's connection: {}",
                   state.export_name(), result.error().message);
      entry->second->await_reconnection();
      sessions_.erase(entry);
      has_imported_all = false;
    }
  }
  return has_imported_all;
}

}  // namespace steadydisk::vhost_user
