#pragma once

#include <memory>

#include "gateway/group/group_read.h"

namespace steadydisk {

// The group of a clone's origin that has the same index as one of the clone's groups.
class OriginGroup final : private GroupClient::Owner {
 public:
  OriginGroup(GatewayContext& context, GroupId group_id, SnapshotEpoch snapshot_epoch)
      : snapshot_epoch_(snapshot_epoch), client_(context, *this, group_id) {}

  SnapshotEpoch get_snapshot_epoch() const { return snapshot_epoch_; }
  GroupClient& get_client() { return client_; }

 private:
  // The client commits only barriers.
  void handle_fence_commit() override {}
  void handle_newer_attachment(AttachmentEpoch /*attachment*/) override {}

  SnapshotEpoch snapshot_epoch_;
  GroupClient client_;
};

// Completes a clone's reply by reading its uncopied blocks from the origin's snapshot.
class OriginRead {
 public:
  // The errors are kCorruption, and others after which the clone must be read again: its copy may
  // have ended and the origin been deleted since it answered. `on_done` never runs inside the
  // constructor, and must destroy the read.
  OriginRead(std::shared_ptr<OriginGroup> origin, BlockRange blocks, ReadReply reply,
             GroupRead::Options options, Duration timeout, Callback<Result<ReadReply>> on_done);

 private:
  void merge_reply(const ReadReply& origin_reply);

  std::shared_ptr<OriginGroup> origin_;
  BlockRange blocks_;
  ReadReply reply_;
  Callback<Result<ReadReply>> on_done_;
  Timer timer_;
  GroupRead read_;
};

}  // namespace steadydisk
