#pragma once

#include <optional>
#include <string>
#include <vector>

#include "repository/format/object_name.h"
#include "repository/objects/object_store.h"
#include "worker/repository_access.h"

namespace steadydisk::worker {

// Reports a tombstone as corrupt if two reads give kUnavailable, while the marker is readable.
// Readers then skip it, and a prune replaces it. `store` must outlive this object.
class TombstoneDamageStore final : public repository::ObjectStore {
 public:
  explicit TombstoneDamageStore(repository::ObjectStore& store) : store_(store) {}

  Result<std::string> get_object(const repository::ObjectId& id, Interval bytes) override {
    Result<std::string> contents = store_.get_object(id, bytes);
    const auto is_unreadable = [&] {
      return !contents && contents.error().code == ErrorCode::kUnavailable && check_marker(store_);
    };
    const std::optional<repository::ObjectName> name = repository::parse_object_key(id.key);
    if (name && name->kind == repository::ObjectKind::kTombstone && is_unreadable()) {
      contents = store_.get_object(id, bytes);
      if (is_unreadable()) {
        contents.error().code = ErrorCode::kCorruption;
      }
    }
    return contents;
  }
  Result<> put_object(const std::string& key, std::string_view contents,
                      uint64_t retain_until_unix_seconds) override {
    return store_.put_object(key, contents, retain_until_unix_seconds);
  }
  Result<std::string> probe_object(const std::string& key) override {
    return store_.probe_object(key);
  }
  Result<std::vector<repository::ObjectInfo>> list_objects(const std::string& prefix) override {
    return store_.list_objects(prefix);
  }
  Result<> delete_object(const repository::ObjectId& id) override {
    return store_.delete_object(id);
  }
  Result<> extend_lock(const repository::ObjectId& id,
                       uint64_t retain_until_unix_seconds) override {
    return store_.extend_lock(id, retain_until_unix_seconds);
  }
  Result<uint64_t> read_lock_end(const repository::ObjectId& id) override {
    return store_.read_lock_end(id);
  }

 private:
  repository::ObjectStore& store_;
};

}  // namespace steadydisk::worker
