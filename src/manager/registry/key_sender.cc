#include "manager/registry/key_sender.h"

#include <utility>

#include "manager/server/key_access.h"

namespace steadydisk {
namespace {

constexpr Duration kRetryDelay = 1s;

}  // namespace

void KeySender::send_missing_keys(ConnectionId id, const GatewayState& gateway) {
  std::erase_if(retry_times_,
                [&](const auto& entry) { return entry.second <= context_.get_time(); });
  for (const VolumeId volume_id : gateway.heartbeat.missing_key_volume_ids()) {
    if (gateway.volume_ids.contains(volume_id) &&
        retry_times_.emplace(volume_id, Instant::max()).second) {
      send_key(id, volume_id);
    }
  }
}

void KeySender::send_key(ConnectionId id, VolumeId volume_id) {
  auto send_delivery = lifetime_.bind([this, id, volume_id](const Result<PlaintextKey>& key) {
    proto::FromManager message;
    proto::KeyDelivery& delivery = *message.mutable_key_delivery();
    delivery.set_volume_id(volume_id);
    if (key) {
      delivery.set_volume_key(key->get_bytes().data(), key->get_bytes().size());
      retry_times_.erase(volume_id);
    } else {
      delivery.set_error(key.error().message);
      retry_times_[volume_id] = context_.get_time() + kRetryDelay;
    }
    context_.send_when_durable(id, std::move(message));
  });
  if (const Result<KeyProvider*> provider = get_key_provider(context_.options)) {
    (*provider)->unwrap_key(context_.state.get_volume(volume_id).record.key(), /*is_urgent=*/true,
                            std::move(send_delivery));
  } else {
    send_delivery(tl::unexpected(provider.error()));
  }
}

}  // namespace steadydisk
