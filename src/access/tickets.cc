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

void add_tickets(const TicketKeys& keys, ClusterId cluster_id, std::string_view gateway_name,
                 proto::VolumeAssignment& assignment) {
  if (keys.empty()) {
    return;
  }
  const auto add_ticket = [&](AccessTicket ticket) {
    const Signature signature = compute_signature(keys.front(), cluster_id, gateway_name, ticket);
    ticket.signature_low = signature[0];
    ticket.signature_high = signature[1];
    std::vector<std::byte> bytes;
    Encoder(bytes).encode(ticket);
    assignment.add_access_tickets(bytes.data(), bytes.size());
  };
  const IntervalSet epochs = list_readable_epochs(assignment);
  for (const proto::GroupPlacement& group : assignment.groups()) {
    add_ticket({group.group_id(), assignment.grant(), epochs});
  }
  const SnapshotEpoch origin_epoch = assignment.origin_snapshot_epoch();
  for (const proto::GroupPlacement& group : assignment.origin_groups()) {
    add_ticket({group.group_id(), 0, {{origin_epoch, origin_epoch + 1}}});
  }
}

bool is_ticket_authentic(const TicketKeys& keys, ClusterId cluster_id,
                         std::string_view gateway_name, const AccessTicket& ticket) {
  const Signature claimed = {ticket.signature_low, ticket.signature_high};
  return std::ranges::any_of(keys, [&](const std::string& key) {
    const Signature expected = compute_signature(key, cluster_id, gateway_name, ticket);
    return CRYPTO_memcmp(claimed.data(), expected.data(), sizeof(expected)) == 0;
  });
}

void update_tickets(const proto::AssignmentUpdate& update, TicketTable& table) {
  for (const uint64_t volume_id :
       update.is_full()
           ? table.list_volume_ids()
           : std::vector(update.removed_volume_ids().begin(), update.removed_volume_ids().end())) {
    table.set_tickets(volume_id, {});
  }
  for (const proto::VolumeAssignment& assignment : update.volumes()) {
    std::vector<AccessTicket> tickets;
    for (const std::string& bytes : assignment.access_tickets()) {
      if (AccessTicket ticket; Decoder(std::as_bytes(std::span(bytes))).decode(ticket)) {
        tickets.push_back(std::move(ticket));
      }
    }
    table.set_tickets(assignment.volume_id(), tickets);
  }
}

}  // namespace steadydisk
