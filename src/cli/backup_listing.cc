#include "cli/backup_listing.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "control/job_description.h"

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

Result<proto::BackupPage> fetch_snapshot_backups(const CommandContext& context,
                                                 const std::string& repository,
                                                 const std::string& snapshot) {
  BackupSelections selections;
  selections.Add()->set_snapshot(snapshot);
  selections.Add()->set_snapshot(snapshot);
  return fetch_backup_pages(context, repository, selections).map([](const proto::BackupPage& both) {
    proto::BackupPage page;
    page.set_may_omit_lineages(both.may_omit_lineages());
    std::set<std::string> ids;
    for (const auto* infos : {&both.backups(), &both.unusable_backups()}) {
      for (const proto::BackupInfo& info : *infos) {
        if (ids.insert(info.id()).second) {
          *(info.error().empty() ? page.add_backups() : page.add_unusable_backups()) = info;
        }
      }
    }
    return page;
  });
}

Result<> check_no_volume_is_hidden(const proto::BackupPage& page,
                                   const proto::AdminReply& volumes) {
  std::set<std::string> known_prefixes;
  for (const proto::BackupInfo& info : page.backups()) {
    known_prefixes.insert(make_lineage_prefix(info.volume()));
  }
  for (const proto::VolumeInfo& volume : volumes.volumes()) {
    known_prefixes.insert(make_lineage_prefix(volume.name()));
  }
  for (const proto::BackupInfo& info : page.unusable_backups()) {
    if (info.volume().empty() &&
        !known_prefixes.contains(info.id().substr(0, make_lineage_prefix("").size()))) {
      return make_error(ErrorCode::kCorruption,
                        "a volume may be missing, because backup {} is unreadable: {}", info.id(),
                        info.error());
    }
  }
  return {};
}

Result<> check_listing_is_verified(const CommandContext& context, const std::string& repository,
                                   const proto::BackupPage& page) {
  if (!page.may_omit_lineages()) {
    return {};
  }
  proto::AdminRequest request;
  request.mutable_change_repositories();
  std::string command = "steadydisk repository add " + repository;
  const proto::AdminReply reply = context.send_request(request).value_or(proto::AdminReply());
  for (const proto::Repository& record : reply.repositories()) {
    if (record.name() == repository) {
      command += " " + record.url();
      command += record.endpoint().empty() ? "" : " --endpoint " + record.endpoint();
      command += record.region().empty() ? "" : " --region " + record.region();
      command +=
          record.lock_seconds() == 0 ? "" : fmt::format(" --lock {}s", record.lock_seconds());
    }
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "every listed volume is restored, but others may be missing: repository '{}' "
                    "may have backups of release 0.3.0, which its index lacks. If the server's "
                    "listings are consistent, none is missing; confirm that with `{} "
                    "--trust-listings`",
                    repository, command);
}

Result<> check_groups_complete(const proto::BackupPage& page, const proto::AdminReply& volumes) {
  struct Group {
    std::set<std::string> volume_names;
    std::set<std::string> cut_identities;
    uint32_t expected_count = 0;
  };
  std::set<std::string> existing_names;
  std::map<std::string, Group> groups;
  for (const proto::VolumeInfo& volume : volumes.volumes()) {
    groups[volume.consistency_group()].volume_names.insert(volume.name());
    if (volume.state() != "importing" && volume.state() != "creating") {
      existing_names.insert(volume.name());
    }
  }
  for (const proto::BackupInfo& info : page.backups()) {
    Group& group = groups[info.consistency_group()];
    group.volume_names.insert(info.volume());
    if (!existing_names.contains(info.volume())) {
      group.cut_identities.insert(info.cut_identity());
      group.expected_count = std::max(group.expected_count, info.group_volume_count());
    }
  }
  groups.erase("");
  std::vector<std::string> errors;
  for (const auto& [name, group] : groups) {
    if (group.volume_names.size() < group.expected_count) {
      errors.push_back(fmt::format("'{}' has {} of its {} volumes", name, group.volume_names.size(),
                                   group.expected_count));
    }
    if (group.cut_identities.size() > 1) {
      fmt::print(stderr,
                 "warning: the snapshots of consistency group '{}' were not taken together\n",
                 name);
    }
  }
  if (errors.empty()) {
    return {};
  }
  return make_error(ErrorCode::kNotFound,
                    "some volumes of a consistency group have no backup of this snapshot: {}",
                    fmt::join(errors, ", "));
}

}  // namespace steadydisk
