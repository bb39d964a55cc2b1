#include "worker/standby_source.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "control/job_description.h"
#include "control/standby_rules.h"
#include "repository/backup_reader.h"
#include "worker/damage_marks.h"

namespace steadydisk::worker {
namespace {

using repository::Lineage;

// It shows no damage, but can be permanent, and must then not hide the later backups.
bool is_listing_mismatch(const Error& error) {
  return repository::is_omission_error(error) || repository::is_stale_listing_error(error);
}

Result<Candidates> read_headers(const Lineage& lineage, uint64_t applied_job_number) {
  Candidates candidates;
  Result<> newest_status;
  for (const repository::JobId& id : lineage.get_backup_ids()) {
    if (id.number <= applied_job_number) {
      continue;
    }
    Result<repository::Manifest> manifest = repository::read_visible_manifest(lineage, id);
    if (!manifest && is_listing_mismatch(manifest.error())) {
      manifest = repository::BackupReader::open_backup(lineage.get_store(), id)
                     .map([](const auto& reader) { return reader.get_manifest(); });
    }
    if (manifest) {
      candidates.push_back(manifest->header);
      newest_status = {};
    } else if (manifest.error().code == ErrorCode::kCorruption ||
               is_listing_mismatch(manifest.error())) {
      newest_status = tl::unexpected(manifest.error());
    } else if (manifest.error().code != ErrorCode::kNotFound &&            // Pruned.
               manifest.error().code != ErrorCode::kFailedPrecondition) {  // Uncommitted.
      return tl::unexpected(manifest.error());
    }
  }
  return newest_status.map([&] { return std::move(candidates); });
}

// Omits a damaged backup if its snapshot has an intact one.
Result<Candidates> read_candidates(const Lineage& lineage, uint64_t applied_job_number) {
  return read_headers(lineage, applied_job_number)
      .and_then([&](Candidates backups) {
        return select_intact_copies(lineage.get_store(), {.backups = std::move(backups)}, {});
      })
      .map([](repository::BackupListing listing) { return std::move(listing.backups); });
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

// Without them the standby only lacks evidence, so an error is no reason to stop following.
void add_own_backups(const proto::StandbyJob& job, int member_index, const Lineage& lineage,
                     SourceListing& listing, Identities& published_identities) {
  // The epochs of a deleted volume of that name are unrelated.
  const bool has_local_epochs =
      member_index == 0 && get_volume_id(lineage.get_name()) == job.volumes(0).id();
  for (const repository::BackupHeader& header :
       read_headers(lineage, /*applied_job_number=*/0).value_or(Candidates())) {
    listing.own_identities.insert({header.snapshot.identity, header.base_identity});
    if (has_local_epochs && header.snapshot.epoch > job.takeover_epoch()) {
      published_identities.insert(header.snapshot.identity);
    }
  }
  listing.own_identities.erase("");
}

Result<SourceListing> list_sources(repository::ObjectStore& store, const proto::StandbyJob& job,
                                   Identities& published_identities) {
  const proto::Standby& standby = job.standby();
  SourceListing listing;
  for (int index = 0; index < standby.members_size(); ++index) {
    const std::string& volume = standby.members(index).volume();
    const auto lineages = load_newest_lineages(store, volume);
    if (!lineages) {
      return tl::unexpected(lineages.error());
    }
    for (const auto& [cluster, lineage] : *lineages) {
      if (cluster == job.own_cluster()) {
        listing.has_own_backups = true;
        if (is_at_demotion(standby)) {
          add_own_backups(job, index, lineage, listing, published_identities);
        }
        continue;
      }
      if (!standby.source_cluster().empty() && cluster != standby.source_cluster()) {
        listing.omitted_clusters.insert(cluster);
        continue;
      }
      Result<Candidates> backups = read_candidates(lineage, /*applied_job_number=*/0);
      if (!backups) {
        return tl::unexpected(backups.error());
      }
      if (backups->empty()) {
        listing.omitted_clusters.insert(cluster);
      } else if (backups->back().snapshot.volume == volume) {
        listing.clusters.try_emplace(cluster, standby.members_size()).first->second[index] =
            std::move(*backups);
      }
    }
  }
  return listing;
}

Result<Source> read_first_source(repository::ObjectStore& store, const proto::StandbyJob& job,
                                 proto::StandbyReport& report) {
  const proto::Standby& standby = job.standby();
  Identities published_identities;
  const Result<SourceListing> listing = list_sources(store, job, published_identities);
  if (listing && is_at_demotion(standby) && !standby.has_baseline()) {
    *report.mutable_baseline() = make_baseline(*listing);
  }
  return listing.and_then([&](const SourceListing& found) { return select_source(job, found); })
      .map([&](std::vector<Candidates> candidates) {
        if (is_at_demotion(standby)) {
          std::string conflict = find_conflicting_snapshot(job, candidates);
          // A cluster that seems unrelated may have pruned the common snapshot.
          for (const auto& [cluster, backups] : listing->clusters) {
            conflict = conflict.empty() ? find_conflicting_snapshot(job, backups) : conflict;
          }
          report.set_conflicting_snapshot(conflict);
        }
        return Source{std::move(candidates), std::move(published_identities)};
      });
}

// The candidates omit the backups that the standby has applied or skipped, so this reads them all.
Result<bool> is_request_passed(repository::ObjectStore& store, const proto::StandbyJob& job,
                               const Candidates& candidates) {
  const proto::Standby& standby = job.standby();
  const std::string& name = job.requested_snapshot();
  const auto is_requested = [&](const auto& header) { return header.snapshot.name == name; };
  const auto is_ahead = [&](const auto& header) {
    return is_requested(header) && header.snapshot.epoch > standby.source_epoch();
  };
  if (name.empty() || has_cut_name(standby, name) || std::ranges::any_of(candidates, is_ahead)) {
    return false;
  }
  return Lineage::load_lineage(store, split_backup_id(standby.members(0).backup_id()).first)
      .and_then(
          [](const Lineage& lineage) { return read_headers(lineage, /*applied_job_number=*/0); })
      .map([&](const Candidates& backups) {
        // The source may have backed it up since the candidates were listed.
        return std::ranges::any_of(backups, is_requested) &&
               std::ranges::none_of(backups, [&](const auto& header) {
                 return is_ahead(header) &&
                        header.id.number > split_backup_id(standby.members(0).backup_id()).second;
               });
      });
}

}  // namespace

Result<Source> read_source(repository::ObjectStore& store, const proto::StandbyJob& job,
                           proto::StandbyReport& report) {
  const proto::Standby& standby = job.standby();
  if (standby.members(0).backup_id().empty()) {
    return read_first_source(store, job, report);
  }
  std::vector<Candidates> candidates;
  for (const proto::Standby::Member& member : standby.members()) {
    const std::pair<std::string, uint64_t> applied = split_backup_id(member.backup_id());
    Result<Candidates> backups =
        Lineage::load_lineage(store, applied.first).and_then([&](const Lineage& lineage) {
          return read_candidates(lineage, applied.second);
        });
    if (!backups) {
      return tl::unexpected(backups.error());
    }
    candidates.push_back(std::move(*backups));
  }
  return is_request_passed(store, job, candidates.front()).map([&](bool is_passed) {
    report.set_is_request_passed(is_passed);
    return Source{std::move(candidates)};
  });
}

Result<Cut> select_unmarked_cut(repository::ObjectStore& store, const proto::StandbyJob& job,
                                const Source& source) {
  Result<Cut> cut = select_next_cut(job, source.candidates, source.published_identities);
  if (!cut) {
    return cut;
  }
  proto::StandbyJob unconstrained_job = job;
  unconstrained_job.set_ignores_partial_cut(true);
  const Result<Cut> newest_cut =
      select_next_cut(unconstrained_job, source.candidates, source.published_identities);
  // Storage that refuses the listing of the marks must not stop the standby.
  const auto is_marked = [&](const repository::BackupHeader& header) {
    const Result<std::set<uint64_t>> numbers = list_damaged_backups(store, header.id.lineage);
    return numbers && numbers->contains(header.id.number);
  };
  return newest_cut && *newest_cut != *cut && std::ranges::any_of(*cut, is_marked) ? newest_cut
                                                                                   : cut;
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
