#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "control/control.pb.h"
#include "encryption/block_cipher.h"
#include "encryption/key_cache.h"

namespace steadydisk {

// The keys of the encrypted volumes that are assigned to a gateway.
class KeyTable {
 public:
  // Optional. `cache` must outlive the table.
  void set_cache(KeyCache* cache) { cache_ = cache; }

  // Returns null if the volume is not encrypted, or while its key is missing.
  std::shared_ptr<const BlockCipher> add_volume(const proto::VolumeAssignment& assignment);
  void remove_volume(uint64_t volume_id);
  // Returns null unless `delivery` has a missing key.
  std::shared_ptr<const BlockCipher> accept_delivery(const proto::KeyDelivery& delivery);
  // Call only while a restart would load exactly the present volumes.
  void erase_unused_keys();

  void request_missing_keys(proto::GatewayHeartbeat& heartbeat) const;
  void add_alarms(proto::GatewayHeartbeat& heartbeat) const;
  // Empty unless the volume's key is missing.
  std::string describe_missing_key(uint64_t volume_id) const;

 private:
  struct Entry {
    std::string volume_name;
    uint64_t check_value = 0;
    std::shared_ptr<const BlockCipher> cipher;
    std::string error;  // Why the key is missing, or else why it is not in the cache.

    std::string describe_error() const;
  };

  KeyCache* cache_ = nullptr;
  bool may_cache_unused_keys_ = true;
  std::map<uint64_t, Entry> entries_;  // By volume_id.
};

}  // namespace steadydisk
