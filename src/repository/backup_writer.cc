#include "repository/backup_writer.h"

#include <algorithm>
#include <array>
#include <future>
#include <ranges>

#include "repository/compaction.h"
#include "repository/layer_reader.h"

namespace steadydisk::repository {
namespace {

bool is_zero_block(std::string_view data) {
  static constexpr std::array<char, kBlockSize> kZeros{};
  return data == std::string_view(kZeros.data(), kZeros.size());
}

Result<> validate_request(const BackupRequest& request) {
  if ((request.base_job_number == 0) != request.header.base_identity.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "base_job_number={} and base_identity='{}' must be given together",
                      request.base_job_number, request.header.base_identity);
  }
  if (request.max_pack_entry_count == 0 || request.max_pack_entry_count > kMaxPackEntryCount) {
    return make_error(ErrorCode::kInvalidArgument, "max_pack_entry_count={} is not in [1, {}]",
                      request.max_pack_entry_count, kMaxPackEntryCount);
  }
  return validate_header(request.header);
}

// Returns the nonempty layers of the base.
Result<std::vector<Layer>> read_base_layers(const Lineage& lineage, const BackupRequest& request) {
  if (request.base_job_number == 0) {
    return {};
  }
  // A corrupt tombstone may name the base.
  Result<Manifest> base = lineage.get_tombstone_status().and_then(
      [&] { return lineage.read_complete_manifest(request.base_job_number); });
  if (!base) {
    return tl::unexpected(base.error());
  }
  if (const Result<> present = lineage.check_inheritable(*base); !present) {
    return tl::unexpected(present.error());
  }
  const SnapshotDescription& base_snapshot = base->header.snapshot;
  const SnapshotDescription& snapshot = request.header.snapshot;
  const std::string base_id = format_job_id(base->header.id);
  if (base_snapshot.identity != request.header.base_identity) {
    return make_error(ErrorCode::kFailedPrecondition, "base={} has identity={}, expected {}",
                      base_id, base_snapshot.identity, request.header.base_identity);
  }
  if (base_snapshot.layout.key_check_value != snapshot.layout.key_check_value) {
    return make_error(ErrorCode::kFailedPrecondition, "base={} has a different volume key",
                      base_id);
  }
  if (base_snapshot.size_bytes > snapshot.size_bytes) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "base={} has size_bytes={}, which exceeds the snapshot's {}", base_id,
                      base_snapshot.size_bytes, snapshot.size_bytes);
  }
  std::erase(base->layers, Layer());
  return std::move(base->layers);
}

class BackupWriter {
 public:
  BackupWriter(const Lineage& lineage, const BackupRequest& request)
      : store_(lineage.get_store()),
        lineage_(lineage),
        request_(request),
        all_blocks_{0, request.header.snapshot.get_block_count()},
        manifest_{request.header} {}

  Result<Manifest> write_objects(std::span<const Layer> base_layers, RunProducer changes) {
    const auto inherited = base_layers.first(count_inherited_layers(base_layers));
    manifest_.layers.assign(inherited.begin(), inherited.end());
    Result<> result = extend_locks();
    if (result && inherited.size() < base_layers.size()) {
      LayerReader merged = make_base_reader(base_layers.subspan(inherited.size()));
      const auto produce_runs = [&](RunConsumer consumer) {
        return consume_runs(merged, [&](const BlockRun& run) {
          return consumer(run).and_then([&] { return finish_upload(); });
        });
      };
      result = write_layer(produce_runs, inherited);
    }
    return result.and_then([&] { return write_layer(changes, base_layers); })
        .and_then([&] { return write_manifest(); })
        .map([&] { return std::move(manifest_); });
  }

  Result<Manifest> write_copy(Manifest base) {
    manifest_.header.base_identity = base.header.base_identity;
    manifest_.layers = std::move(base.layers);
    return extend_locks().and_then([&] { return write_manifest(); }).map([&] {
      return std::move(manifest_);
    });
  }

 private:
  LayerReader make_base_reader(std::span<const Layer> layers) const {
    return {lineage_, request_.base_job_number, layers, all_blocks_};
  }

  uint64_t get_pack_lock_end() const {
    const uint64_t lock_end = request_.header.retain_until_unix_seconds;
    return lock_end == 0 ? 0 : lock_end + request_.lock_margin_seconds;
  }

  Result<> write_layer(RunProducer produce_runs, std::span<const Layer> older_layers) {
    manifest_.layers.emplace_back();
    LayerReader older = make_base_reader(older_layers);
    uint64_t previous_end = 0;
    const auto add_valid_run = [&](const BlockRun& run) -> Result<> {
      const auto [begin, end] = run.blocks;
      if (begin < previous_end || begin >= end || end > all_blocks_.end ||
          (!run.data.empty() && run.data.size() != (end - begin) * kBlockSize)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "the source returned an invalid run: blocks=[{}, {}) data_bytes={} "
                          "previous_end={} block_count={}",
                          begin, end, run.data.size(), previous_end, all_blocks_.end);
      }
      previous_end = end;
      return run.data.empty() ? add_zeros(run.blocks, older) : add_data(run, older);
    };
    return produce_runs(add_valid_run).and_then([&] { return flush_pack(1); }).and_then([&] {
      return finish_upload();
    });
  }

  Result<> add_data(const BlockRun& run, LayerReader& older) {
    Result<> result;
    for (uint64_t block = run.blocks.begin; result && block < run.blocks.end; ++block) {
      const auto data = run.data.substr((block - run.blocks.begin) * kBlockSize, kBlockSize);
      if (is_zero_block(data)) {
        result = add_zeros({block, block + 1}, older);
      } else {
        builder_.add_data_block(block, data);
        result = flush_pack(request_.max_pack_entry_count);
      }
    }
    return result;
  }

  // Stores zeros only where they hide data, so that a trim of free space causes no compaction.
  Result<> add_zeros(Interval blocks, LayerReader& older) {
    Result<> result;
    while (result) {
      const Result<std::optional<Interval>> data =
          finish_upload().and_then([&] { return older.find_data(blocks); });
      if (!data) {
        return tl::unexpected(data.error());
      }
      if (!*data) {
        break;
      }
      builder_.add_zero_blocks(**data);
      blocks.begin = (*data)->end;
      result = flush_pack(request_.max_pack_entry_count);
    }
    return result;
  }

  Result<> flush_pack(uint32_t min_entry_count) {
    if (builder_.get_entry_count() < min_entry_count) {
      return {};
    }
    Pack pack = builder_.finish_pack(request_.header.id, pack_count_++);
    pack.reference.retain_until_unix_seconds = get_pack_lock_end();
    manifest_.layers.back().push_back(pack.reference);
    return finish_upload().map([&] {
      upload_ = std::async([this, pack = std::move(pack)] {
        return store_.put_object(pack.reference.get_key(lineage_.get_name()), pack.bytes,
                                 get_pack_lock_end());
      });
    });
  }

  // It must precede each other use of the store.
  Result<> finish_upload() { return upload_.valid() ? upload_.get() : Result<>(); }

  // A copy of a bucket has the manifests' record of the locks, but not the locks.
  Result<bool> are_recorded_locks_real() {
    const auto layer =
        std::ranges::find_if(manifest_.layers, [](const Layer& packs) { return !packs.empty(); });
    if (request_.header.retain_until_unix_seconds == 0 || layer == manifest_.layers.end() ||
        layer->front().retain_until_unix_seconds == 0) {
      return true;
    }
    const PackReference& oldest = layer->front();
    const Result<uint64_t> lock_end = store_.read_lock_end(lineage_.get_pack_id(oldest));
    if (!lock_end && lock_end.error().code == ErrorCode::kUnavailable) {
      return tl::unexpected(lock_end.error());
    }
    return lock_end.value_or(0) >= oldest.retain_until_unix_seconds;
  }

  Result<> extend_locks() {
    const Result<bool> trusts_manifest = are_recorded_locks_real();
    if (!trusts_manifest) {
      return tl::unexpected(trusts_manifest.error());
    }
    Result<> result;
    // The oldest pack comes last, so that its lock proves the others'.
    for (Layer& layer : std::views::reverse(manifest_.layers)) {
      for (PackReference& pack : std::views::reverse(layer)) {
        if (result && (!*trusts_manifest || pack.retain_until_unix_seconds <
                                                request_.header.retain_until_unix_seconds)) {
          pack.retain_until_unix_seconds = get_pack_lock_end();
          result = store_.extend_lock(lineage_.get_pack_id(pack), get_pack_lock_end());
        }
      }
    }
    // A server can refuse to change the mode of a lock. A full backup needs no extension.
    if (!result && (result.error().code == ErrorCode::kPermissionDenied ||
                    result.error().code == ErrorCode::kFailedPrecondition)) {
      return make_error(ErrorCode::kCorruption, "cannot lock a pack of the base: {}",
                        result.error().message);
    }
    return result;
  }

  Result<> write_manifest() {
    const std::string bytes = encode_manifest(manifest_);
    if (bytes.size() > kMaxManifestBytes) {
      return make_error(ErrorCode::kInvalidArgument, "the manifest's size_bytes={} exceeds {}",
                        bytes.size(), kMaxManifestBytes);
    }
    return store_.put_object(format_object_key({request_.header.id}), bytes,
                             request_.header.retain_until_unix_seconds);
  }

  ObjectStore& store_;
  const Lineage& lineage_;
  const BackupRequest& request_;
  Interval all_blocks_;
  Manifest manifest_;
  PackBuilder builder_;
  uint32_t pack_count_ = 0;
  std::future<Result<>> upload_;  // Of the last pack, while the next one is being filled.
};

// A backup writes its manifest and then lists, and a prune writes a tombstone and then lists. So
// either this check sees a concurrent prune, or that prune sees the manifest and keeps its packs.
Result<> confirm_backup(ObjectStore& store, const BackupRequest& request, const Manifest& written) {
  const JobId& id = request.header.id;
  const Result<Manifest> stored =
      Lineage::load_for_running_job(store, id).and_then([&](const Lineage& lineage) {
        return read_base_layers(lineage, request).and_then([&](const std::vector<Layer>&) {
          // This job has just written its objects, so a missing one is probably only unlisted.
          return lineage.read_complete_manifest(id.number).map_error([](Error error) {
            if (error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorruption) {
              error.code = ErrorCode::kUnavailable;
            }
            return error;
          });
        });
      });
  if (!stored) {
    return tl::unexpected(stored.error());
  }
  if (*stored != written) {
    return make_error(ErrorCode::kFenced, "another job has used job_number={}", id.number);
  }
  return {};
}

using WriteAction = absl::FunctionRef<Result<Manifest>(const Lineage&, std::span<const Layer>)>;

Result<Manifest> write_and_confirm(ObjectStore& store, const BackupRequest& request,
                                   WriteAction write_objects) {
  Result<Manifest> manifest =
      validate_request(request)
          .and_then([&] { return Lineage::load_for_new_job(store, request.header.id); })
          .and_then([&](const Lineage& lineage) {
            return read_base_layers(lineage, request).and_then([&](const std::vector<Layer>& base) {
              return write_objects(lineage, base);
            });
          });
  if (!manifest) {
    return manifest;
  }
  return confirm_backup(store, request, *manifest).map([&] { return std::move(*manifest); });
}

}  // namespace

Result<Manifest> write_backup(ObjectStore& store, const BackupRequest& request,
                              RunProducer changes) {
  return write_and_confirm(store, request, [&](const Lineage& lineage, auto base_layers) {
    return BackupWriter(lineage, request).write_objects(base_layers, changes);
  });
}

Result<Manifest> copy_backup(ObjectStore& store, const BackupRequest& request) {
  return write_and_confirm(store, request, [&](const Lineage& lineage, auto /*base_layers*/) {
    return lineage.read_complete_manifest(request.base_job_number).and_then([&](Manifest base) {
      return BackupWriter(lineage, request).write_copy(std::move(base));
    });
  });
}

}  // namespace steadydisk::repository
