#include "worker/standby_source.h"

#include <absl/strings/numbers.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "control/job_description.h"
#include "control/standby_rules.h"
#include "repository/backup_reader.h"

namespace steadydisk::worker {
namespace {

using repository::Lineage;

Result<Candidates> read_headers(const Lineage& lineage, uint64_t applied_job_number) {
  Candidates candidates;
  Result<> newest_status;
  for (const repository::JobId& id : lineage.get_backup_ids()) {
    if (id.number <= applied_job_number) {
      continue;
    }
    const Result<repository::Manifest> manifest = repository::read_visible_manifest(lineage, id);
    if (manifest) {
      candidates.push_back(manifest->header);
      newest_status = {};
    } else if (manifest.error().code == ErrorCode::kCorruption) {
      newest_status = tl::unexpected(manifest.error());
    } else if (manifest.error().code != ErrorCode::kNotFound &&            // Pruned.
               manifest.error().code != ErrorCode::kFailedPrecondition) {  // Uncommitted.
      return tl::unexpected(manifest.error());
    }
  }
  return newest_status.map([&] { return std::move(candidates); });
}

uint64_t get_volume_id(const std::string& lineage) {
  uint64_t id = 0;
  return absl::SimpleHexAtoi(lineage.substr(lineage.rfind('-') + 1), &id) ? id : 0;
}

// By cluster. One that has reused the name has several lineages, and only the newest continues.
Result<std::map<std::string, Lineage>> load_newest_lineages(repository::ObjectStore& store,
                                                            const std::string& volume) {
  return Lineage::load_lineages(store, make_lineage_prefix(volume))
      .map([](std::vector<Lineage> lineages) {
        std::map<std::string, Lineage> newest_lineages;
        for (Lineage& lineage : lineages) {
          const std::string cluster = get_lineage_cluster(lineage.get_name());
          const auto newest = newest_lineages.find(cluster);
          if (newest == newest_lineages.end() ||
              get_volume_id(lineage.get_name()) > get_volume_id(newest->second.get_name())) {
            newest_lineages.insert_or_assign(cluster, std::move(lineage));
          }
        }
        return newest_lineages;
      });
}

// An error is no reason to stop following the source.
void add_own_identities(const Lineage& lineage, std::optional<std::set<std::string>>& identities) {
  if (!identities) {
    return;
  }
  const Result<Candidates> backups = read_headers(lineage, /*applied_job_number=*/0);
  if (!backups) {
    identities.reset();
    return;
  }
  for (const repository::BackupHeader& header : *backups) {
    identities->insert({header.snapshot.identity, header.base_identity});
  }
  identities->erase("");
}

Result<SourceListing> list_sources(repository::ObjectStore& store, const proto::StandbyJob& job) {
  const proto::Standby& standby = job.standby();
  SourceListing listing;
  if (is_at_demotion(standby)) {
    listing.own_identities.emplace();
  }
  for (int index = 0; index < standby.members_size(); ++index) {
    const std::string& volume = standby.members(index).volume();
    const auto lineages = load_newest_lineages(store, volume);
    if (!lineages) {
      return tl::unexpected(lineages.error());
    }
    for (const auto& [cluster, lineage] : *lineages) {
      if (cluster == job.own_cluster()) {
        listing.has_own_backups = true;
        add_own_identities(lineage, listing.own_identities);
        continue;
      }
      if (!standby.source_cluster().empty() && cluster != standby.source_cluster()) {
        continue;
      }
      Result<Candidates> backups = read_headers(lineage, /*applied_job_number=*/0);
      if (!backups) {
        return tl::unexpected(backups.error());
      }
      if (!backups->empty() && backups->back().snapshot.volume == volume) {
        listing.clusters.try_emplace(cluster, standby.members_size()).first->second[index] =
            std::move(*backups);
      }
    }
  }
  return listing;
}

}  // namespace

Result<std::vector<Candidates>> list_candidates(repository::ObjectStore& store,
                                                const proto::StandbyJob& job,
                                                proto::StandbyReport& report) {
  const proto::Standby& standby = job.standby();
  if (standby.members(0).backup_id().empty()) {
    return list_sources(store, job).and_then([&](SourceListing listing) {
      if (is_at_demotion(standby) && !standby.has_baseline()) {
        *report.mutable_baseline() = make_baseline(listing);
      }
      const auto own_identities = listing.own_identities;
      Result<std::vector<Candidates>> source = select_source(job, std::move(listing));
      if (source && is_at_demotion(standby)) {
        report.set_conflicting_snapshot(find_conflicting_snapshot(job, *source, own_identities));
      }
      return source;
    });
  }
  std::vector<Candidates> candidates;
  for (const proto::Standby::Member& member : standby.members()) {
    const std::pair<std::string, uint64_t> applied = split_backup_id(member.backup_id());
    Result<Candidates> backups =
        Lineage::load_lineage(store, applied.first).and_then([&](const Lineage& lineage) {
          return read_headers(lineage, applied.second);
        });
    if (!backups) {
      return tl::unexpected(backups.error());
    }
    candidates.push_back(std::move(*backups));
  }
  return candidates;
}

Result<> check_lineages_continue(repository::ObjectStore& store, const proto::Standby& standby) {
  for (const proto::Standby::Member& member : standby.members()) {
    const std::string followed = split_backup_id(member.backup_id()).first;
    const auto lineages = load_newest_lineages(store, member.volume());
    if (!lineages) {
      return tl::unexpected(lineages.error());
    }
    if (const auto newest = lineages->find(get_lineage_cluster(followed));
        newest != lineages->end() &&
        get_volume_id(newest->second.get_name()) > get_volume_id(followed)) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "the source has replaced volume '{}' with a new one of that name; to follow "
          "it, promote the standby, and demote it with --from SNAPSHOT",
          member.volume());
    }
  }
  return {};
}

}  // namespace steadydisk::worker
