#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "encryption/plaintext_key.h"

namespace steadydisk {

// Keeps a gateway's keys across restarts of its process, but not of its machine.
class KeyCache {
 public:
  virtual ~KeyCache() = default;

  virtual std::optional<PlaintextKey> find_key(uint64_t check_value) = 0;
  virtual Result<> insert_key(const PlaintextKey& key) = 0;
  // Erases all other keys.
  virtual void retain_keys(const std::set<uint64_t>& check_values) = 0;
};

// For a simulated machine, which outlives its processes.
class MemoryKeyCache final : public KeyCache {
 public:
  std::optional<PlaintextKey> find_key(uint64_t check_value) override {
    const auto entry = keys_.find(check_value);
    return entry == keys_.end() ? std::nullopt : std::optional(entry->second);
  }
  Result<> insert_key(const PlaintextKey& key) override {
    keys_.emplace(key.get_check_value(), key);
    return {};
  }
  void retain_keys(const std::set<uint64_t>& check_values) override {
    std::erase_if(keys_, [&](const auto& entry) { return !check_values.contains(entry.first); });
  }

 private:
  std::map<uint64_t, PlaintextKey> keys_;
};

}  // namespace steadydisk
