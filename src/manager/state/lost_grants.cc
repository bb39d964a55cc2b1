#include "manager/state/lost_grants.h"

#include "base/checksum.h"
#include "catalog/catalog_mark.h"
#include "catalog/revert_intent.h"
#include "manager/state/attachment_state.h"

namespace steadydisk {
namespace {

constexpr uint32_t kAnyGateway = 0;

// From 1 to 0xfffe, so that it fits a packed mark.
uint32_t hash_gateway_name(const std::string& name) {
  return compute_hash(std::as_bytes(std::span(name))) % 0xfffe + 1;
}

// How far the pending grant is above the highest in the record. Zero if it is not.
uint64_t get_evidence_distance(const VolumeState& volume) {
  const uint64_t distance =
      get_catalog_mark(volume.record).pending_grant().grant() - get_highest_grant(volume);
  return distance < kLostGrantMargin ? distance : 0;
}

}  // namespace

void set_lost_number_limits(VolumeState& volume) {
  volume.lost_grant_limit = get_highest_grant(volume) + kLostGrantReach;
  volume.lost_epoch_limit = volume.record.snapshot_epoch() + 2 * kLostEpochMargin;
  std::vector<std::string>& names = volume.inherited_gateway_names;
  names = {volume.record.gateway(), volume.record.standby_gateway()};
  std::ranges::copy(volume.record.former_gateways(), std::back_inserter(names));
  std::erase(names, "");
}

bool should_renew_as_precaution(const ClusterState& state, const VolumeState& volume) {
  const GatewayState& owner = state.get_gateways().at(volume.record.gateway());
  // No such release leads a catalog that serves guests, and a backup from before then is merged.
  if (state.get_cluster_record().next_id_after_merge() == 0) {
    return false;
  }
  return owner.is_up() && owner.heartbeat.typed_alarms().empty() &&
         (volume.record.grant_order_epoch() != state.get_writer().get_order_epoch() ||
          std::ranges::any_of(state.get_gateways(), [&](const auto& entry) {
            return may_hold_any_grant(state, entry.second);
          }));
}

bool is_gateway_unregistered(const ClusterState& state, const std::string& name) {
  const auto gateway = state.get_gateways().find(name);
  return gateway == state.get_gateways().end() || gateway->second.presence.session_id == 0;
}

SnapshotEpoch get_unused_epoch(ClusterState& state, VolumeState& volume) {
  SnapshotEpoch epoch = volume.record.snapshot_epoch() + 1;
  for (const VolumeState* peer : state.list_epoch_peers(volume)) {
    if (std::ranges::any_of(peer->inherited_gateway_names, [&](const std::string& name) {
          return is_gateway_unregistered(state, name);
        })) {
      epoch = std::max(epoch, peer->lost_epoch_limit);
    }
  }
  return epoch;
}

bool is_grant_in_use(const ClusterState& state, const VolumeState& volume) {
  const proto::VolumeRecord& record = volume.record;
  return record.has_revert() || record.has_import_state() ||
         is_revert_prepared(record, state.get_cluster_version());
}

void add_grant_evidence(ClusterState& state, VolumeState& volume, const std::string& gateway_name) {
  proto::CatalogMark mark = get_catalog_mark(volume.record);
  proto::CatalogMark::PendingGrant& pending = *mark.mutable_pending_grant();
  const uint32_t gateway_hash = hash_gateway_name(gateway_name);
  // A concurrent request may still give the grant to the gateway that it has named.
  const bool is_contested =
      get_evidence_distance(volume) == 1 && pending.gateway_hash() != gateway_hash;
  pending.set_gateway_hash(is_contested ? kAnyGateway : gateway_hash);
  pending.set_grant(volume.record.grant() + 1);
  store_catalog_mark(volume.record, std::move(mark), state.get_cluster_version());
  volume.record.clear_has_standby_import();
  volume.is_grant_evidence_own = true;
  if (!may_have_lost_grant(volume)) {
    volume.record.set_grant_order_epoch(state.get_writer().get_order_epoch());
  }
  state.request_snapshot_update(volume);
}

bool may_have_lost_standby(const VolumeState& volume) {
  return !volume.record.gateway().empty() && !is_migrating(volume) &&
         has_lost_grant_evidence(volume);
}

bool has_lost_grant_evidence(const VolumeState& volume, const std::string& gateway_name) {
  const proto::CatalogMark mark = get_catalog_mark(volume.record);
  const uint32_t gateway_hash = mark.pending_grant().gateway_hash();
  const bool is_named =
      mark.has_pending_grant() &&
      (gateway_hash == kAnyGateway || gateway_hash == hash_gateway_name(gateway_name));
  if (!volume.record.gateway().empty()) {
    return is_named && has_lost_grant_evidence(volume);
  }
  // A migration replaces the evidence of an attach, and a merge's fence may exceed either.
  return (has_lost_grant_evidence(volume) && (is_named || get_evidence_distance(volume) > 1)) ||
         (is_named && volume.record.is_fence_pending() && may_have_lost_grant(volume));
}

bool has_lost_grant_evidence(const VolumeState& volume) {
  return may_have_lost_grant(volume) && !volume.is_grant_evidence_own &&
         get_evidence_distance(volume) != 0;
}

}  // namespace steadydisk
