#pragma once

#include <algorithm>
#include <functional>
#include <map>

#include "repository/format/envelope.h"
#include "repository/objects/object_store.h"

namespace steadydisk::repository {

// An unversioned store without object lock.
class MemoryStore final : public ObjectStore {
 public:
  Result<> put_object(const std::string& key, std::string_view contents, uint64_t) override {
    return run_hook().and_then([&]() -> Result<> {
      if (objects.size() >= max_object_count) {
        return make_error(ErrorCode::kNoSpace, "no space is left for key={}", key);
      }
      if (!objects.emplace(key, contents).second) {
        return make_error(ErrorCode::kAlreadyExists, "key={} was reused", key);
      }
      written_bytes += contents.size();
      return run_hook();
    });
  }

  Result<std::string> get_object(const ObjectId& id, Interval bytes) override {
    return run_hook().and_then([&]() -> Result<std::string> {
      ++read_count;
      if (id.key == unreadable_key) {
        return make_error(ErrorCode::kUnavailable, "cannot read {}", id.key);
      }
      const auto object = objects.find(id.key);
      if (object == objects.end() || (is_read_missing && is_read_missing(id.key))) {
        return make_error(ErrorCode::kNotFound, "{} does not exist", id.key);
      }
      if (bytes.end > object->second.size()) {
        return make_error(ErrorCode::kCorruption, "{} is truncated", id.key);
      }
      return object->second.substr(bytes.begin, bytes.end - bytes.begin);
    });
  }

  // As in a directory, it reads the names first, and then omits the objects that have been deleted.
  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override {
    std::vector<ObjectInfo> listed;
    return run_hook()
        .and_then([&] {
          for (const auto& [key, contents] : objects) {
            if (key.starts_with(prefix) && !(is_unlisted && is_unlisted(key))) {
              listed.push_back({{key, ""}, contents.size()});
            }
          }
          return run_hook();
        })
        .map([&] {
          std::erase_if(listed, [&](const auto& info) { return !objects.contains(info.id.key); });
          return listed;
        });
  }

  Result<> delete_object(const ObjectId& id) override {
    return run_hook().map([&] { objects.erase(id.key); });
  }

  Result<> extend_lock(const ObjectId&, uint64_t) override {
    return make_error(ErrorCode::kFailedPrecondition, "MemoryStore has no object lock");
  }

  Result<uint64_t> read_lock_end(const ObjectId&) override { return 0; }

  std::map<std::string, std::string> objects;
  // Runs before each operation, after a write and within a listing. Its error is the operation's.
  std::function<Result<>()> hook;
  std::function<bool(const std::string& key)> is_unlisted;      // Makes listings omit objects.
  std::function<bool(const std::string& key)> is_read_missing;  // Makes reads give kNotFound.
  std::string unreadable_key;
  size_t max_object_count = SIZE_MAX;
  uint64_t written_bytes = 0;
  uint64_t read_count = 0;

 private:
  Result<> run_hook() const { return hook ? hook() : Result<>(); }
};

}  // namespace steadydisk::repository
