#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "encryption/key_cache.h"

namespace steadydisk {

// Keeps keys in System V shared memory. Unlike the pages of a tmpfs file, those stay locked while
// no process maps them. Several processes may read one cache, and one at a time may change it.
class LockedKeyCache final : public KeyCache {
 public:
  // The caches of one user with the same `data_directory` share their keys.
  explicit LockedKeyCache(const std::filesystem::path& data_directory);

  std::optional<PlaintextKey> find_key(uint64_t check_value) override;
  Result<> insert_key(const PlaintextKey& key) override;
  void retain_keys(const std::set<uint64_t>& check_values) override;

 private:
  struct Slot {
    uint64_t check_value;  // Zero in a free slot.
    std::array<char, PlaintextKey::kSizeBytes> bytes;
  };
  using Slots = std::array<Slot, 224>;
  struct Segment {
    int id;
    std::unique_ptr<Slots, int (*)(const void*)> slots;
  };

  Result<> attach_next_segment(bool may_create);
  // Null if there is none.
  Slot* find_slot(uint64_t check_value);

  std::string name_;
  std::vector<Segment> segments_;
};

}  // namespace steadydisk
