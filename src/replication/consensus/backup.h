#pragma once

#include "replication/member/member_context.h"

namespace steadydisk {

// Stores a primary's entries, and acknowledges them once they are durable.
class Backup {
 public:
  explicit Backup(MemberContext& context) : context_(context) {}

  // The member has promised the request's term, and no higher one.
  void handle_append(ChannelId channel, AppendRequest&& request);
  void handle_install(ChannelId channel, InstallRequest&& request);
  // Confirms the matching entries from memory, and again once they are durable.
  void handle_hedge(ChannelId channel, const HedgeRequest& request);
  // Call before the log takes entries from any source other than the primary.
  void forget_stream() { select_stream({}); }
  // Call when the local durable index has advanced.
  void acknowledge_durable_entries();

  // Answers a request of a stale term, or one that arrives before the member may acknowledge.
  void refuse_request(ChannelId channel, const PeerHeader& header, uint32_t stream_id) const;

 private:
  struct Stream {
    ChannelId channel = 0;
    MemberId primary_id = 0;
    Term term = 0;
    uint32_t id = 0;

    bool operator==(const Stream&) const = default;
  };

  void select_stream(Stream stream);
  // The first uncommitted doubtful write that the stream's primary has not sent, if any.
  std::optional<LogIndex> find_unmatched_doubt() const;
  // Returns false if the log cannot hold `entry` now.
  bool store_entry(LogEntry entry);
  void send_acknowledgement();
  void send_reply(AppendReply::Status status, LogIndex index) const;

  MemberContext& context_;
  Stream stream_;
  LogIndex match_index_ = 0;  // The log equals that of the stream's primary through this index.
  LogIndex acknowledged_index_ = 0;
  LogIndex acknowledged_update_index_ = 0;  // The log's synced update index at that time.
  Lifetime lifetime_;
};

}  // namespace steadydisk
