#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/prefetch.h"
#include "base/result.h"
#include "client/commit_trace.h"
#include "gateway/metrics/gateway_metrics.h"
#include "volume/read_sink.h"
#include "wire/message.h"

// What a gateway's control loop and its other request loops send each other.
namespace steadydisk {

// Names the copy of one GroupClient on a request loop. It is never reused.
using RemoteGroupId = uint64_t;

// The control loop owns an operation, and keeps it and its bytes until the request loop has
// returned it. Until then, only the request loop uses these fields.
struct RemoteOperation {
  RemoteGroupId remote_group_id = 0;
  AttachmentEpoch attachment;
  // These go both ways, and each receiver keeps the higher value.
  LogPosition watermark;
  LogPosition secured_position;
  bool is_deferrable = false;
  // The request loop sets `newer_membership` if its own version is higher.
  uint64_t membership_version = 0;
  std::unique_ptr<Membership> newer_membership;
};

// Where a request loop may copy a read's data.
struct ReadDestination {
  std::shared_ptr<ReadSink> sink;  // Optional.
  uint64_t offset = 0;
};

struct RemoteRead : RemoteOperation {
  BlockRange blocks;
  SnapshotEpoch snapshot_epoch = 0;
  // One of these receives the blocks as the group stores them.
  ReadDestination destination;
  std::span<std::byte> bytes;

  // If false, the read has failed or lasted, and the control loop repeats it.
  bool has_succeeded = false;
  SnapshotEpoch reply_snapshot_epoch = 0;
  ReadTrace trace;
};

struct RemoteCommit : RemoteOperation {
  enum class Outcome : uint8_t { kCommitted, kFenced, kCancelled };

  Mutation mutation;                // Without its data and checksums.
  std::span<const std::byte> data;  // Valid only while the request loop executes the batch.
  // These go both ways.
  Term term = 0;
  Member primary;

  Outcome outcome = Outcome::kCancelled;
  AttachmentEpoch newer_attachment;  // For kFenced.
  SnapshotEpoch reply_snapshot_epoch = 0;
  Result<> result;
  CommitTrace trace;
};

// Creates the group's copy, unless it exists.
struct GroupUpdate {
  RemoteGroupId remote_group_id = 0;
  GroupId group_id = 0;
  std::vector<Member> placement;
  Membership membership;
  std::vector<AccessTicket> tickets;
};

// Ends the group's operations, and returns them. With `is_final`, it also destroys the copy.
struct GroupCancellation {
  RemoteGroupId remote_group_id = 0;
  bool is_final = false;
};

// The copy has connections to its members.
struct GroupReadiness {
  RemoteGroupId remote_group_id = 0;
};

// Answers a GroupUpdate while CommitStream::is_watermark_missing().
struct MissingWatermark {
  RemoteGroupId remote_group_id = 0;
};

// A loop executes each kind in the order in which the other has sent it.
using LoopCommand =
    std::variant<RemoteRead*, RemoteCommit*, std::unique_ptr<GroupUpdate>, GroupCancellation>;
using LoopEvent = std::variant<RemoteRead*, RemoteCommit*, GroupReadiness, MissingWatermark>;

// The operations of a batch are in the sender's cache. Their misses can overlap.
template <typename Message>
[[gnu::always_inline]] inline void prefetch_operations(const std::vector<Message>& batch) {
  for (const Message& message : batch) {
    if (RemoteRead* const* read = std::get_if<RemoteRead*>(&message)) {
      prefetch_object(**read);
    } else if (RemoteCommit* const* commit = std::get_if<RemoteCommit*>(&message)) {
      prefetch_object(**commit);
    }
  }
}

// A request loop writes it after each batch of commands, and the control loop reads it.
struct alignas(64) LoopProgress {
  std::atomic<uint64_t> executed_batch_count = 0;
  std::atomic<Duration> busy_time;
};

// A sender posts a batch at the end of its iteration, or at this size, so that both loops work.
inline constexpr size_t kMaxLoopBatchSize = 16;

}  // namespace steadydisk
