#include "worker/damage_marks.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <utility>
#include <vector>

#include "worker/backup_selection.h"
#include "worker/retention.h"

namespace steadydisk::worker {
namespace {

using repository::ObjectStore;

constexpr std::string_view kMarkContents = "A job has found damage in this backup.\n";

std::string make_key_prefix(const std::string& lineage) {
  return fmt::format("backups/{}/damaged-", lineage);
}

std::string make_mark_key(const repository::JobId& id) {
  return make_key_prefix(id.lineage) + fmt::to_string(id.number);
}

// By job number.
Result<std::multimap<uint64_t, repository::ObjectId>> list_marks(ObjectStore& store,
                                                                 const std::string& lineage) {
  const std::string prefix = make_key_prefix(lineage);
  return store.list_objects(prefix).map([&](const std::vector<repository::ObjectInfo>& objects) {
    std::multimap<uint64_t, repository::ObjectId> marks;
    for (const repository::ObjectInfo& object : objects) {
      if (uint64_t number = 0; absl::SimpleAtoi(object.id.key.substr(prefix.size()), &number)) {
        marks.emplace(number, object.id);
      }
    }
    return marks;
  });
}

// `listing` has one lineage. It makes a request only if a snapshot has several backups.
Result<> remove_damaged_copies(ObjectStore& store, repository::BackupListing& listing) {
  std::set<std::string> identities;
  for (const repository::BackupHeader& header : listing.backups) {
    identities.insert(header.snapshot.identity);
  }
  if (identities.size() == listing.backups.size()) {
    return {};
  }
  return list_damaged_backups(store, listing.backups.front().id.lineage)
      .map([&](std::set<uint64_t> numbers) {
        numbers = list_suspect_backups(listing, std::move(numbers));
        std::set<std::string> intact_identities;
        for (const repository::BackupHeader& header : listing.backups) {
          if (!numbers.contains(header.id.number)) {
            intact_identities.insert(header.snapshot.identity);
          }
        }
        std::erase_if(listing.backups, [&](const repository::BackupHeader& header) {
          return numbers.contains(header.id.number) &&
                 intact_identities.contains(header.snapshot.identity);
        });
      });
}

}  // namespace

Result<> mark_damaged_backups(ObjectStore& store, const std::string& lineage,
                              const std::set<uint64_t>& job_numbers) {
  return list_marks(store, lineage).and_then([&](const auto& marks) {
    Result<> result;
    for (const uint64_t number : job_numbers) {
      if (result && !marks.contains(number)) {
        result = store.put_object(make_mark_key({lineage, number}), kMarkContents, 0);
      }
    }
    return result;
  });
}

Result<std::set<uint64_t>> list_damaged_backups(ObjectStore& store, const std::string& lineage) {
  return list_marks(store, lineage).map([](const auto& marks) {
    std::set<uint64_t> numbers;
    for (const auto& [number, id] : marks) {
      numbers.insert(number);
    }
    return numbers;
  });
}

Result<repository::BackupListing> select_intact_copies(ObjectStore& store,
                                                       repository::BackupListing listing,
                                                       const proto::BackupSelection& selection) {
  std::map<std::string, repository::BackupListing> listings;  // By lineage.
  if (selection.id().empty()) {
    for (repository::BackupHeader& header : std::exchange(listing.backups, {})) {
      listings[header.id.lineage].backups.push_back(std::move(header));
    }
  }
  for (auto& [name, part] : listings) {
    if (const Result<> removed = remove_damaged_copies(store, part); !removed) {
      return tl::unexpected(removed.error());
    }
    std::ranges::move(part.backups, std::back_inserter(listing.backups));
  }
  return filter_backups(std::move(listing), selection);
}

Result<> delete_damage_marks(ObjectStore& store, const std::string& lineage,
                             const IntervalSet& job_numbers) {
  return list_marks(store, lineage).and_then([&](const auto& marks) -> Result<> {
    for (const auto& [number, id] : marks) {
      Result<> deleted = job_numbers.contains(number) ? store.delete_object(id) : Result<>();
      if (!deleted && deleted.error().code != ErrorCode::kPermissionDenied) {
        return deleted;
      }
    }
    return {};
  });
}

}  // namespace steadydisk::worker
