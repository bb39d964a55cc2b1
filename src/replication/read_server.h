#pragma once

#include <vector>

#include "replication/member/member_context.h"
#include "replication/salvage_server.h"
#include "replication/transfer/block_repairer.h"

namespace steadydisk {

// Answers reads, in any role.
class ReadServer {
 public:
  ReadServer(MemberContext& context, BlockRepairer& repairer)
      : context_(context), repairer_(repairer) {}

  // Volume reads and confirmations need `is_verified`: the log holds every fence and membership
  // that the member has ever acknowledged. Applied snapshots are right in any case.
  void handle_request(ChannelId channel, const ReadRequest& request, bool is_verified);
  // Call when the applied index may have advanced.
  void resume_waiting_reads();

 private:
  struct WaitingRead {
    LogIndex required_index;
    ChannelId channel;
    ReadRequest request;
  };

  using Permit = std::shared_ptr<BackgroundScheduler::Permit>;

  void read_volume(ChannelId channel, const ReadRequest& request);
  void read_snapshot(ChannelId channel, const ReadRequest& request, const Permit& permit = nullptr);
  // The last unapplied entry through the watermark that changes the requested blocks, or zero.
  LogIndex find_required_index(const ReadRequest& request) const;
  // The unapplied mutations through the request's secured position that change its blocks. None if
  // the log lacks that position, or only their commit lets the member answer.
  std::optional<std::vector<Mutation>> list_secured_mutations(const ReadRequest& request) const;
  // A background request without `permit` is queued, and resolves its index again when it runs.
  void read_as_of(ChannelId channel, const ReadRequest& request, LogIndex as_of_index,
                  const Permit& permit = nullptr);
  void queue_background_read(ChannelId channel, const ReadRequest& request);
  void send_changes(ChannelId channel, const ReadRequest& request, LogIndex as_of_index);
  ReadReply make_reply(const ReadRequest& request) const;

  MemberContext& context_;
  BlockRepairer& repairer_;
  SalvageServer salvage_server_{context_};
  std::vector<WaitingRead> waiting_reads_;
  size_t device_read_count_ = 0;
  size_t background_read_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace steadydisk
