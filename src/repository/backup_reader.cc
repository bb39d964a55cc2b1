#include "repository/backup_reader.h"

#include "repository/group_commit.h"
#include "repository/layer_reader.h"

namespace steadydisk::repository {
namespace {

// Reserves kFailedPrecondition for an uncommitted backup. The store has answered a listing before,
// so its refusal may be transient.
Error convert_store_error(Error error) {
  if (error.code == ErrorCode::kFailedPrecondition) {
    error.code = ErrorCode::kUnavailable;
  }
  return error;
}

Result<> add_backup(const Lineage& lineage, const JobId& id,
                    const UnreadablePredicate& may_be_unreadable, BackupListing& listing) {
  Result<Manifest> manifest = read_visible_manifest(lineage, id);
  const bool is_unreadable = !manifest && manifest.error().code == ErrorCode::kUnavailable &&
                             may_be_unreadable && may_be_unreadable(id);
  // A listing is not atomic: it can have a new manifest without the packs that preceded it.
  if (is_unreadable || (!manifest && (manifest.error().code == ErrorCode::kCorruption ||
                                      is_omission_error(manifest.error())))) {
    manifest =
        BackupReader::open_backup(lineage.get_store(), id).map([](const BackupReader& reader) {
          return reader.get_manifest();
        });
  }
  if (!manifest && manifest.error().code == ErrorCode::kNotFound) {
    const Result<> pruned = Lineage::confirm_pruned(lineage.get_store(), id);
    if (pruned) {
      return {};
    }
    manifest = tl::unexpected(convert_store_error(pruned.error()));
  }
  if (manifest) {
    listing.backups.push_back(std::move(manifest->header));
    return {};
  }
  switch (manifest.error().code) {
    case ErrorCode::kUnavailable:
      if (!is_unreadable) {
        return tl::unexpected(manifest.error());
      }
      [[fallthrough]];
    case ErrorCode::kCorruption:
    case ErrorCode::kFailedPrecondition:
    case ErrorCode::kUnsupportedVersion:
      listing.unusable_backups.push_back({id, manifest.error()});
      if (const Result<Manifest> incomplete = lineage.read_manifest(id.number)) {
        listing.unusable_backups.back().header = incomplete->header;
      } else if (manifest.error().code == ErrorCode::kFailedPrecondition) {
        return tl::unexpected(convert_store_error(incomplete.error()));
      }
      return {};
    default:
      return tl::unexpected(manifest.error());
  }
}

}  // namespace

Result<Manifest> read_visible_manifest(const Lineage& lineage, const JobId& id) {
  Result<Manifest> manifest =
      lineage.read_complete_manifest(id.number).map_error(convert_store_error);
  if (!manifest || manifest->header.group_commit_id.empty()) {
    return manifest;
  }
  const std::string& commit_id = manifest->header.group_commit_id;
  const Result<GroupCommit> commit = read_group_commit(lineage.get_store(), commit_id);
  if (!commit && commit.error().code != ErrorCode::kNotFound) {
    return tl::unexpected(convert_store_error(commit.error()));
  }
  if (!commit || std::ranges::find(commit->members, id) == commit->members.end()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "backup={} is not committed: {} is missing or does not list it",
                      format_job_id(id), format_group_commit_key(commit_id));
  }
  return manifest;
}

Result<BackupReader> BackupReader::open_backup(ObjectStore& store, const JobId& id) {
  return Lineage::load_lineage(store, id.lineage)
      .map_error(convert_store_error)
      .and_then([&](Lineage&& lineage) { return open_backup(std::move(lineage), id); });
}

Result<BackupReader> BackupReader::open_backup(Lineage lineage, const JobId& id) {
  return read_visible_manifest(lineage, id).map([&](Manifest&& manifest) {
    return BackupReader(std::move(lineage), std::move(manifest));
  });
}

std::unique_ptr<BlockSource> BackupReader::read_contents(Interval blocks) const {
  return std::make_unique<LayerReader>(lineage_, manifest_.header.id.number, manifest_.layers,
                                       blocks);
}

Result<uint64_t> BackupReader::count_data_bytes(Interval blocks) const {
  return LayerReader(lineage_, manifest_.header.id.number, manifest_.layers, blocks)
      .count_data_bytes(blocks);
}

std::unique_ptr<BlockSource> BackupReader::read_changes(Interval blocks) const {
  return std::make_unique<LayerReader>(lineage_, manifest_.header.id.number,
                                       std::span(manifest_.layers).last(1), blocks);
}

Result<uint64_t> verify_backup(const BackupReader& reader, RunConsumer on_run) {
  uint64_t data_block_count = 0;
  const auto count_blocks = [&](const BlockRun& run) {
    data_block_count += run.data.size() / kBlockSize;
    return on_run(run);
  };
  const Interval all_blocks{0, reader.get_manifest().header.snapshot.get_block_count()};
  return consume_runs(*reader.read_contents(all_blocks), count_blocks).map([&] {
    return data_block_count;
  });
}

Result<uint64_t> verify_backup(ObjectStore& store, const JobId& id) {
  return BackupReader::open_backup(store, id).and_then([](const BackupReader& reader) {
    return verify_backup(reader, [](const BlockRun&) { return Result<>(); });
  });
}

Result<BackupListing> list_backups(ObjectStore& store, const std::string& id_prefix) {
  return Lineage::load_lineages(store, id_prefix).and_then([](const auto& lineages) {
    return list_backups(lineages);
  });
}

Result<BackupListing> list_backups(std::span<const Lineage> lineages,
                                   const UnreadablePredicate& may_be_unreadable) {
  BackupListing listing;
  for (const Lineage& loaded : lineages) {
    for (const JobId& id : loaded.get_backup_ids()) {
      if (const Result<> result = add_backup(loaded, id, may_be_unreadable, listing); !result) {
        return tl::unexpected(result.error());
      }
    }
  }
  return listing;
}

}  // namespace steadydisk::repository
