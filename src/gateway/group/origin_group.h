#pragma once

#include "gateway/group/group_client.h"

namespace steadydisk {

// The group of a clone's origin that has the same index as one of the clone's groups.
struct OriginGroup final : GroupClient::Owner {
  OriginGroup(GatewayContext& context, GroupId group_id, SnapshotEpoch epoch)
      : snapshot_epoch(epoch), client(context, *this, group_id) {}

  // The client commits only barriers.
  void handle_fence_commit() override {}
  void handle_newer_attachment(AttachmentEpoch /*attachment*/) override {}

  SnapshotEpoch snapshot_epoch;
  GroupClient client;
};

// Completes a clone's `reply` for `blocks` with its uncopied blocks from the origin's snapshot.
void merge_origin_reply(const ReadReply& origin_reply, BlockRange blocks, ReadReply& reply);

}  // namespace steadydisk
