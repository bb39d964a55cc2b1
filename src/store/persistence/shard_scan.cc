#include "store/persistence/shard_scan.h"

#include "base/shard_limits.h"
#include "store/persistence/journal_format.h"

namespace steadydisk {
namespace {

// A transient error must not make a shard look absent.
constexpr size_t kReadRetryCount = 2;

// No process opens a shard before the table lists it.
bool is_used_shard(const Result<LoadedSuperblock>& loaded) {
  return loaded && loaded->superblock.shard.index > 0 &&
         loaded->superblock.generation != kInitialGeneration;
}

}  // namespace

void ShardScan::read_superblock(uint64_t offset, Callback<Result<LoadedSuperblock>> on_done) {
  offset = std::min(offset, device_.get_size());
  Reader& reader = readers_.emplace_back(*this, DeviceSpan{offset, device_.get_size() - offset});
  reader.device.set_read_retry_count(kReadRetryCount);
  load_or_format_superblock(reader.device, runtime_.get_random("recovery"),
                            /*format_if_blank=*/false, std::move(on_done));
}

void ShardScan::read_shards(Callback<Result<ScannedShards>> on_done) {
  on_done_ = std::move(on_done);
  read_superblock(0, [this](const Result<LoadedSuperblock>& loaded) {
    if (const Result<> result =
            loaded.and_then([&](const auto& first) { return start_table(first); });
        !result) {
      finish_scan(tl::unexpected(result.error()));
      return;
    }
    read_listed_shard(1);
  });
}

Result<> ShardScan::start_table(const LoadedSuperblock& first_shard) {
  const Superblock& superblock = first_shard.superblock;
  if (superblock.shard.index != 0) {
    return make_error(ErrorCode::kCorruption,
                      "the device starts with shard {} of device_id={}, instead of a shard 0; "
                      "nothing was written, so put each range back at its offset",
                      superblock.shard.index, superblock.shard.device_id);
  }
  shards_ = {.first_shard = first_shard,
             .table = superblock.shard.table,
             .format_version = superblock.format_version};
  if (shards_.table.empty()) {
    shards_.table.push_back(make_table_entry(superblock));
  }
  shards_.listed_count = shards_.table.size();
  if (const uint64_t end = list_shard_ranges(shards_.table).back().get_end();
      end > device_.get_size()) {
    return make_error(ErrorCode::kCorruption,
                      "the device has size_bytes={}, but its {} shards end at offset={}; nothing "
                      "was written, so restore its size",
                      device_.get_size(), shards_.table.size(), end);
  }
  return {};
}

void ShardScan::read_listed_shard(size_t index) {
  if (index == shards_.listed_count) {
    read_unlisted_shard();
    return;
  }
  const uint64_t offset = list_shard_ranges(shards_.table)[index].offset;
  read_superblock(offset, [this, index, offset](const Result<LoadedSuperblock>& loaded) {
    if (const Result<> result = check_listed_shard(index, loaded); !result) {
      finish_scan(make_error(result.error().code,
                             "shard {} of {} at offset={} {}; nothing was written, so restore that "
                             "range, or replace the node's store with `steadydisk format --erase`",
                             index, shards_.listed_count, offset, result.error().message));
      return;
    }
    shards_.format_version = std::max(shards_.format_version, loaded->superblock.format_version);
    read_listed_shard(index + 1);
  });
}

Result<> ShardScan::check_listed_shard(size_t index, const Result<LoadedSuperblock>& loaded) const {
  if (!loaded) {
    const ErrorCode code = loaded.error().code;
    if (code == ErrorCode::kNotFound) {
      return make_error(ErrorCode::kCorruption, "is blank");
    }
    return code == ErrorCode::kInvalidArgument
               ? make_error(ErrorCode::kCorruption, "has been overwritten with other data")
               : make_error(code, "cannot be opened: {}", loaded.error().message);
  }
  const Superblock& superblock = loaded->superblock;
  if (superblock.shard.device_id != shards_.first_shard.superblock.store_id) {
    return make_error(ErrorCode::kCorruption,
                      "holds a store of another device, or of an earlier format (store_id={})",
                      superblock.store_id);
  }
  if (superblock.shard.index != index) {
    return make_error(ErrorCode::kCorruption, "holds shard {}", superblock.shard.index);
  }
  if (make_table_entry(superblock) != shards_.table[index]) {
    return make_error(ErrorCode::kCorruption,
                      "holds the store of another `format --extend` (store_id={})",
                      superblock.store_id);
  }
  return {};
}

// Other contents after the last shard are ignored, since an erasure leaves old shards behind.
void ShardScan::read_unlisted_shard() {
  const uint64_t offset = get_next_shard_offset(list_shard_ranges(shards_.table).back());
  read_superblock(offset, [this](const Result<LoadedSuperblock>& loaded) {
    if (shards_.table.size() == kMaxShardCount || !is_used_shard(loaded) ||
        loaded->superblock.shard.device_id != shards_.first_shard.superblock.store_id ||
        loaded->superblock.shard.index != shards_.table.size()) {
      finish_scan(std::move(shards_));
      return;
    }
    shards_.table.push_back(make_table_entry(loaded->superblock));
    shards_.format_version = std::max(shards_.format_version, loaded->superblock.format_version);
    read_unlisted_shard();
  });
}

void ShardScan::finish_scan(Result<ScannedShards> result) {
  std::exchange(on_done_, nullptr)(std::move(result));
}

void ShardScan::find_used_shard(std::vector<uint64_t> offsets,
                                Callback<std::optional<uint64_t>> on_done) {
  if (offsets.empty()) {
    on_done(std::nullopt);
    return;
  }
  const uint64_t offset = offsets.front();
  offsets.erase(offsets.begin());
  read_superblock(offset,
                  [this, offset, offsets = std::move(offsets),
                   on_done = std::move(on_done)](const Result<LoadedSuperblock>& loaded) mutable {
                    is_used_shard(loaded) ? on_done(offset)
                                          : find_used_shard(std::move(offsets), std::move(on_done));
                  });
}

}  // namespace steadydisk
