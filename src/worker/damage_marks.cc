#include "worker/damage_marks.h"

#include <absl/strings/numbers.h>

#include <map>
#include <vector>

#include "worker/repository_access.h"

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

Result<bool> has_damage_mark(ObjectStore& store, const repository::JobId& id) {
  return read_index_object(store, make_mark_key(id), 1).map([](const auto& first_byte) {
    return first_byte.has_value();
  });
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
