#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/interval_set.h"
#include "base/result.h"

namespace steadydisk::repository {

struct ObjectId {
  std::string key;
  std::string version_id;  // Empty selects the newest version. A directory has no versions.

  bool operator==(const ObjectId&) const = default;
};

struct ObjectInfo {
  ObjectId id;
  uint64_t size_bytes = 0;
  bool has_delete_marker = false;  // As the newest version of its key.
  bool is_archived = false;        // Its storage class refuses reads until it has been retrieved.

  bool operator==(const ObjectInfo&) const = default;
};

// A key consists of components that are separated by "/". Each has letters, digits and "._-", and
// does not start with ".". So a key needs no escaping, and cannot name a path outside its store.
Result<> validate_key(std::string_view key);

// Immutable objects. Every method blocks, and one thread at a time may use an instance.
//
// kNotFound always means that the store is accessible and lacks the object. A missing directory or
// bucket gives kFailedPrecondition, an unreachable server kUnavailable, and a full store kNoSpace.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Creates the object atomically and durably. `key` must be new: some servers cannot check that.
  // A nonzero `retain_until_unix_seconds` locks the object against deletion, or fails.
  // A failed or interrupted call may leave the whole object, or one whose key starts with `key`.
  // Even a successful call may create several identical versions.
  virtual Result<> put_object(const std::string& key, std::string_view contents,
                              uint64_t retain_until_unix_seconds) = 0;

  // Returns exactly the nonempty range `bytes`, or kCorruption if the object ends before its end
  // or is archived.
  virtual Result<std::string> get_object(const ObjectId& id, Interval bytes) = 0;
  // Reads the first byte, without retries after kUnavailable.
  virtual Result<std::string> probe_object(const std::string& key) {
    return get_object({key, ""}, {0, 1});
  }

  // Every version of every valid key that starts with `prefix`, sorted by key and then from the
  // oldest version to the newest. It includes the versions behind a delete marker.
  virtual Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) = 0;

  // `id` comes from list_objects(). Succeeds if the version is already absent, and fails with
  // kPermissionDenied exactly if it is locked.
  virtual Result<> delete_object(const ObjectId& id) = 0;

  // Locks the version until at least `retain_until_unix_seconds`. It never shortens a lock.
  virtual Result<> extend_lock(const ObjectId& id, uint64_t retain_until_unix_seconds) = 0;
  // The end of the version's lock in Unix seconds, or zero.
  virtual Result<uint64_t> read_lock_end(const ObjectId& id) = 0;
};

}  // namespace steadydisk::repository
