#include "access/tickets.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "base/check.h"

namespace steadydisk {
namespace {

using Signature = std::array<uint64_t, 2>;

// HMAC-SHA-256, truncated to 128 bits.
Signature compute_signature(const std::string& key, ClusterId cluster_id,
                            std::string_view gateway_name, AccessTicket ticket) {
  ticket.signature_low = ticket.signature_high = 0;
  std::vector<std::byte> input;
  Encoder encoder(input);
  encoder.encode(cluster_id);
  encoder.encode(std::string(gateway_name));
  encoder.encode(ticket);
  std::array<uint64_t, SHA256_DIGEST_LENGTH / sizeof(uint64_t)> digest{};
  STEADYDISK_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                        reinterpret_cast<const unsigned char*>(input.data()), input.size(),
                        reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr);
  return {digest[0], digest[1]};
}

IntervalSet list_readable_epochs(const proto::VolumeAssignment& assignment) {
  IntervalSet epochs;
  // One interval keeps an attached volume's ticket small, whatever the number of snapshots.
  if (assignment.grant() != 0) {
    epochs.insert({0, assignment.snapshot_epoch() + 1});
  }
  for (const proto::SnapshotExport& snapshot : assignment.snapshots()) {
    epochs.insert({snapshot.epoch(), snapshot.epoch() + 1});
  }
  return epochs;
}

}  // namespace

AccessTicket make_permission(const proto::VolumeAssignment& assignment, bool is_origin) {
  if (const SnapshotEpoch epoch = assignment.origin_snapshot_epoch(); is_origin) {
    return {.snapshot_epochs = {{epoch, epoch + 1}}};
  }
  return {.grant = assignment.grant(), .snapshot_epochs = list_readable_epochs(assignment)};
}

std::string sign_ticket(const TicketKeys& keys, ClusterId cluster_id, std::string_view gateway_name,
                        AccessTicket ticket) {
  if (keys.empty()) {
    return {};
  }
  const Signature signature = compute_signature(keys.front(), cluster_id, gateway_name, ticket);
  ticket.signature_low = signature[0];
  ticket.signature_high = signature[1];
  std::vector<std::byte> bytes;
  Encoder(bytes).encode(ticket);
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

std::optional<AccessTicket> decode_ticket(const std::string& bytes) {
  AccessTicket ticket;
  if (!Decoder(std::as_bytes(std::span(bytes))).decode(ticket)) {
    return std::nullopt;
  }
  return ticket;
}

bool is_ticket_authentic(const TicketKeys& keys, ClusterId cluster_id,
                         std::string_view gateway_name, const AccessTicket& ticket) {
  const Signature claimed = {ticket.signature_low, ticket.signature_high};
  return std::ranges::any_of(keys, [&](const std::string& key) {
    const Signature expected = compute_signature(key, cluster_id, gateway_name, ticket);
    return CRYPTO_memcmp(claimed.data(), expected.data(), sizeof(expected)) == 0;
  });
}

}  // namespace steadydisk
