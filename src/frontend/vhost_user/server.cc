#include "frontend/vhost_user/server.h"

namespace steadydisk::vhost_user {

Server::Server(UringEventLoop& loop, VolumeDirectory& directory,
               std::filesystem::path socket_directory, const QueueScheduler::Limits& limits)
    : scheduler_(loop, limits),
      owners_(loop, socket_directory),
      exit_watcher_(loop),
      context_{loop, directory, scheduler_, unmap_workers_, owners_, exit_watcher_},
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
}

}  // namespace steadydisk::vhost_user
