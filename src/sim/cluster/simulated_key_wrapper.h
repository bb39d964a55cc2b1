#pragma once

#include <map>
#include <string>

#include "encryption/provider/key_wrapper.h"

namespace steadydisk::sim {

// A key service that all managers share. A ciphertext is only a reference into its table.
class SimulatedKeyWrapper final : public KeyWrapper {
 public:
  Result<std::string> wrap_key(const PlaintextKey& key,
                               std::string_view /*wrapping_key_id*/) override {
    return check_available().map([&] {
      return keys_.emplace(fmt::format("simulated:v{}:{}", version_, keys_.size()), key)
          .first->first;
    });
  }
  Result<PlaintextKey> unwrap_key(const std::string& ciphertext, uint64_t check_value) override {
    return check_available().and_then([&] {
      const auto entry = keys_.find(ciphertext);
      return returns_wrong_keys
                 ? keys_.begin()->second
                 : PlaintextKey::parse_key(entry == keys_.end() ? "" : entry->second.get_bytes(),
                                           check_value);
    });
  }
  Result<> prepare_rotation(std::string_view /*new_id*/) override {
    return check_available().map([&] { ++version_; });
  }
  Result<std::string> describe_keys() override { return "simulated"; }

  bool is_available = true;
  bool returns_wrong_keys = false;  // It then breaks its contract, which gateways must detect.

 private:
  Result<> check_available() const {
    return is_available ? Result<>()
                        : make_error(ErrorCode::kUnavailable, "the key service is down");
  }

  int version_ = 1;
  std::map<std::string, PlaintextKey> keys_;
};

}  // namespace steadydisk::sim
