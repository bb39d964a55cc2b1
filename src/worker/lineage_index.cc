#include "worker/lineage_index.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "worker/backup_index.h"
#include "worker/repository_access.h"

namespace steadydisk::worker {
namespace {

using repository::ObjectInfo;
using repository::ObjectStore;

constexpr size_t kShardDigitCount = 2;
constexpr size_t kEntryBytes = 64;
// The repository is untrusted, so it need not have a last slot.
constexpr uint32_t kMaxSlotCount = 100'000;
constexpr int kMaxListingCount = 3;

std::string make_slot_key(const std::string& id_prefix, uint32_t slot) {
  return fmt::format("index/{}-{}", id_prefix.substr(0, kShardDigitCount), slot);
}

std::string make_end_key(const std::string& name) {
  return fmt::format("{}{}/end", repository::kLineagePrefix, name);
}

Result<std::optional<std::string>> read_entry(ObjectStore& store, const std::string& key) {
  Result<std::optional<std::string>> entry = read_index_object(store, key, kEntryBytes);
  if (entry && *entry) {
    absl::StripTrailingAsciiWhitespace(&**entry);
  }
  return entry;
}

// Returns the stored entry, which is that of a concurrent writer if `entry` has lost against it.
Result<std::string> read_or_write_entry(ObjectStore& store, const std::string& key,
                                        const std::string& entry) {
  Result<std::optional<std::string>> stored = read_entry(store, key);
  Result<> written;
  if (stored && !*stored) {
    written = store.put_object(key, fmt::format("{:<{}}", entry, kEntryBytes), 0);
    stored = read_entry(store, key);
  }
  return stored.and_then([&](const std::optional<std::string>& contents) -> Result<std::string> {
    if (contents) {
      return *contents;
    }
    // A mount that caches can lack the entry of a concurrent writer.
    if (written || written.error().code == ErrorCode::kAlreadyExists ||
        written.error().code == ErrorCode::kFailedPrecondition) {
      return make_error(ErrorCode::kUnavailable, "cannot write {}: {}", key,
                        written ? "it is absent after its write" : written.error().message);
    }
    return tl::unexpected(written.error());
  });
}

// Bounds the slots of one scan, and more tightly the unreadable ones, which may be an outage.
class SlotScan {
 public:
  Result<> count_slot(const std::string& key, const std::string& entry) {
    constexpr int kMaxConsecutiveDamagedCount = 8;
    damaged_count_ = entry.empty() ? damaged_count_ + 1 : 0;
    if (++slot_count_ > kMaxSlotCount || damaged_count_ > kMaxConsecutiveDamagedCount) {
      return make_error(ErrorCode::kUnavailable,
                        "the index is unreadable at {}; if it is damaged, delete index/", key);
    }
    return {};
  }

 private:
  uint32_t slot_count_ = 0;
  int damaged_count_ = 0;
};

Result<std::vector<std::string>> read_shard_index(ObjectStore& store, const std::string& shard) {
  std::vector<std::string> names;
  SlotScan scan;
  for (uint32_t slot = 0;; ++slot) {
    const std::string key = make_slot_key(shard, slot);
    const Result<std::optional<std::string>> entry = read_entry(store, key);
    if (!entry || !*entry) {
      return entry.map([&](const auto&) { return std::move(names); });
    }
    if (const Result<> counted = scan.count_slot(key, **entry); !counted) {
      return tl::unexpected(counted.error());
    }
    if (repository::is_valid_identifier(**entry) && (*entry)->starts_with(shard)) {
      names.push_back(**entry);
    }
  }
}

// A lineage without its last key has been erased, or its first backup is starting.
Result<> check_ends_listed(ObjectStore& store, const std::vector<std::string>& names,
                           const std::vector<ObjectInfo>& objects) {
  for (const std::string& name : names) {
    const std::string key = make_end_key(name);
    if (std::ranges::binary_search(objects, key, {},
                                   [](const ObjectInfo& info) -> auto& { return info.id.key; })) {
      continue;
    }
    const Result<std::optional<std::string>> entry = read_entry(store, key);
    if (!entry) {
      return tl::unexpected(entry.error());
    }
    if (*entry) {
      return make_error(ErrorCode::kUnavailable, "a listing has omitted {}, which exists", key);
    }
  }
  // A restarting server can also deny that the index exists.
  return objects.empty() ? check_marker(store) : Result<>();
}

using BackupNumbers = std::map<std::string, std::vector<uint64_t>>;  // By lineage.

// Checks the lineages that have a key in `objects`. `known_numbers` keeps the backups that existed
// at a lineage's first check, so that running jobs cannot fail every listing.
Result<> check_indexed_backups(ObjectStore& store, const std::vector<ObjectInfo>& objects,
                               const std::vector<repository::Lineage>& lineages,
                               BackupNumbers& known_numbers) {
  std::set<std::string> names;
  for (const ObjectInfo& object : objects) {
    const std::string suffix = object.id.key.substr(repository::kLineagePrefix.size());
    if (const size_t end = suffix.find('/'); end != std::string::npos) {
      names.insert(suffix.substr(0, end));
    }
  }
  Result<> status;
  for (const std::string& name : names) {
    const repository::Lineage empty_lineage(store, name);
    const auto listed = std::ranges::find(lineages, name, &repository::Lineage::get_name);
    const repository::Lineage& lineage = listed == lineages.end() ? empty_lineage : *listed;
    if (!known_numbers.contains(name)) {
      Result<std::vector<uint64_t>> numbers = list_existing_backups(lineage);
      if (!numbers) {
        return tl::unexpected(numbers.error());
      }
      known_numbers[name] = std::move(*numbers);
    }
    status = status.and_then([&] { return lineage.check_backups_listed(known_numbers[name]); });
  }
  return status;
}

}  // namespace

Result<bool> is_lineage_indexed(ObjectStore& store, const std::string& name) {
  return read_shard_index(store, name.substr(0, kShardDigitCount)).map([&](const auto& names) {
    return std::ranges::count(names, name) > 0;
  });
}

Result<> index_lineage(ObjectStore& store, const std::string& name) {
  const Result<std::optional<std::string>> end = read_entry(store, make_end_key(name));
  if (!end) {
    return tl::unexpected(end.error());
  }
  uint32_t slot = 0;
  if (absl::SimpleAtoi(end->value_or(""), &slot) &&
      read_entry(store, make_slot_key(name, slot)).value_or(std::nullopt) == name) {
    return {};
  }
  SlotScan scan;
  for (slot = 0;; ++slot) {
    const std::string key = make_slot_key(name, slot);
    const Result<std::string> entry = read_or_write_entry(store, key, name);
    if (entry == name) {
      return read_or_write_entry(store, make_end_key(name), std::to_string(slot))
          .map([](const std::string&) {});
    }
    if (Result<> counted =
            entry.and_then([&](const std::string& other) { return scan.count_slot(key, other); });
        !counted) {
      return counted;
    }
  }
}

Result<std::vector<repository::Lineage>> load_indexed_lineages(
    ObjectStore& store, const std::string& id_prefix,
    const repository::UnreadablePredicate& may_be_unreadable) {
  const bool is_shard = id_prefix.size() == kShardDigitCount;
  const Result<std::vector<std::string>> names =
      is_shard ? read_shard_index(store, id_prefix) : std::vector<std::string>();
  if (!names) {
    return tl::unexpected(names.error());
  }
  BackupNumbers known_numbers;
  for (int listing_count = 1;; ++listing_count) {
    const auto objects = store.list_objects(std::string(repository::kLineagePrefix) + id_prefix);
    auto lineages = objects.and_then([&](const std::vector<ObjectInfo>& listed) {
      return repository::Lineage::load_listed_lineages(store, listed, may_be_unreadable);
    });
    if (!lineages) {
      return lineages;
    }
    const Result<> complete =
        (is_shard ? check_ends_listed(store, *names, *objects) : Result<>()).and_then([&] {
          return check_indexed_backups(store, *objects, *lineages, known_numbers);
        });
    if (complete || listing_count == kMaxListingCount) {
      return complete.map([&] { return std::move(*lineages); });
    }
  }
}

}  // namespace steadydisk::worker
