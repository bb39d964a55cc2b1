#include "cli/backup_listing.h"

#include <algorithm>
#include <tuple>

namespace steadydisk {

Result<proto::BackupPage> fetch_backup_pages(const CommandContext& context,
                                             const std::string& repository,
                                             const BackupSelections& selections) {
  proto::BackupPage whole;
  proto::AdminRequest request;
  proto::ListBackups& list = *request.mutable_list_backups();
  list.set_repository(repository);
  for (const proto::BackupSelection& selection : selections) {
    *list.mutable_selection() = selection;
    for (bool has_next_page = true; has_next_page; has_next_page = list.first_shard() != 0) {
      const Result<proto::AdminReply> reply = context.send_request(request);
      if (!reply) {
        return tl::unexpected(reply.error());
      }
      whole.MergeFrom(reply->backup_page());
      list.set_first_shard(reply->backup_page().next_shard());
    }
  }
  std::ranges::sort(*whole.mutable_backups(), {}, [](const proto::BackupInfo& info) {
    return std::tuple<const std::string&, int64_t, const std::string&>(
        info.volume(), info.created_unix_seconds(), info.id());
  });
  return whole;
}

}  // namespace steadydisk
