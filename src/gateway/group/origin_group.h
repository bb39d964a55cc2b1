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

// The ranges to read from the origin's snapshot for a clone's `reply` for `blocks`. Those of a data
// read omit the blocks that the clone holds, which may have no intact copy in the origin.
std::vector<BlockRange> list_origin_ranges(const ReadReply& reply, BlockRange blocks);

// Completes that `reply` with the origin's for one of those ranges, `origin_blocks`.
void merge_origin_reply(const ReadReply& origin_reply, BlockRange origin_blocks, BlockRange blocks,
                        ReadReply& reply);

}  // namespace steadydisk
