#include "gateway/export/key_table.h"

#include <spdlog/spdlog.h>

#include <set>
#include <utility>

#include "control/alarms.h"

namespace steadydisk {

std::string KeyTable::Entry::describe_error() const {
  return fmt::format("the key of volume {} {}: {}", volume_name,
                     cipher ? "would not survive a restart" : "is missing",
                     error.empty() ? "no manager has sent it" : error);
}

std::shared_ptr<const BlockCipher> KeyTable::add_volume(const proto::VolumeAssignment& assignment) {
  const uint64_t check_value = assignment.key().check_value();
  if (check_value == 0) {
    return nullptr;
  }
  Entry& entry = entries_[assignment.volume_id()];
  if (entry.check_value != check_value) {
    entry = {.volume_name = assignment.name(), .check_value = check_value};
    if (const auto key = cache_ != nullptr ? cache_->find_key(check_value) : std::nullopt) {
      entry.cipher = std::make_shared<BlockCipher>(*key);
    }
  }
  return entry.cipher;
}

void KeyTable::remove_volume(uint64_t volume_id) {
  may_cache_unused_keys_ |= entries_.erase(volume_id) > 0;
}

std::shared_ptr<const BlockCipher> KeyTable::accept_delivery(const proto::KeyDelivery& delivery) {
  const auto element = entries_.find(delivery.volume_id());
  if (element == entries_.end() || element->second.cipher) {
    return nullptr;
  }
  Entry& entry = element->second;
  std::string error = delivery.error();
  if (error.empty()) {
    const Result<> accepted = PlaintextKey::parse_key(delivery.volume_key(), entry.check_value)
                                  .and_then([&](const PlaintextKey& key) {
                                    entry.cipher = std::make_shared<BlockCipher>(key);
                                    return cache_ != nullptr ? cache_->insert_key(key) : Result<>();
                                  });
    error = accepted ? "" : accepted.error().message;
  }
  if (std::exchange(entry.error, error) != error && !error.empty()) {
    spdlog::error("{}", entry.describe_error());
  }
  return entry.cipher;
}

void KeyTable::erase_unused_keys() {
  if (cache_ != nullptr && std::exchange(may_cache_unused_keys_, false)) {
    std::set<uint64_t> check_values;
    for (const auto& [volume_id, entry] : entries_) {
      check_values.insert(entry.check_value);
    }
    cache_->retain_keys(check_values);
  }
}

void KeyTable::request_missing_keys(proto::GatewayHeartbeat& heartbeat) const {
  for (const auto& [volume_id, entry] : entries_) {
    if (!entry.cipher) {
      heartbeat.add_missing_key_volume_ids(volume_id);
    }
  }
}

void KeyTable::add_alarms(proto::GatewayHeartbeat& heartbeat) const {
  for (const auto& [volume_id, entry] : entries_) {
    if (!entry.error.empty()) {
      add_alarm(heartbeat, proto::Alarm::KEY_UNAVAILABLE, volume_id, entry.describe_error());
    }
  }
}

std::string KeyTable::describe_missing_key(uint64_t volume_id) const {
  const auto element = entries_.find(volume_id);
  return element == entries_.end() || element->second.cipher ? ""
                                                             : element->second.describe_error();
}

}  // namespace steadydisk
