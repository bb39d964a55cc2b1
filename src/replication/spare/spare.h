#pragma once

#include <optional>

#include "replication/member/node_context.h"
#include "replication/member/partial_copies.h"
#include "replication/member/promise_store.h"

namespace steadydisk {

// A group's fourth member. It stores the entries that the primary hedges, until they commit, and
// returns them to voters that have lost them in a restart. Its log is a committed base position and
// the entries that follow it. Without entries it has no timer and sends nothing.
class Spare {
 public:
  // `restart_mark` is the store's mark at this start, or none for a spare that was just created.
  Spare(NodeContext& node, StoredReplica& stored, std::optional<StoreMark> restart_mark);
  Spare(const Spare&) = delete;
  Spare& operator=(const Spare&) = delete;
  ~Spare() { node_.spare_log_bytes -= log_bytes_; }

  GroupId get_group_id() const { return stored_.get_group_id(); }
  Term get_promised_term() const { return promises_.get_promised_term(); }
  SpareIntegrity get_integrity() const;

  // Call once after a restart, with the manager's record of the store.
  void compare_with_record(StoreMark recorded_mark);

  // `channel` is the connection that carried the message. A message for a voter is dropped.
  template <typename MessageType>
  // NOLINTNEXTLINE(performance-unnecessary-value-param): some overloads consume it.
  void receive_message(ChannelId channel, MessageType message) {
    if constexpr (requires { handle_message(channel, std::move(message)); }) {
      handle_message(channel, std::move(message));
      update_account_and_timer();
    }
  }

 private:
  void handle_message(ChannelId channel, SpareAppend&& request);
  void handle_message(ChannelId channel, const SealRequest& request);
  void handle_message(ChannelId channel, const LogPositionReply& reply);
  void handle_message(ChannelId channel, const FillQuery& request);
  void handle_message(ChannelId channel, const FetchRequest& request);
  void handle_message(ChannelId channel, const ReadRequest& request);

  PeerHeader make_header(MemberId receiver_id) const;
  const std::deque<LogEntry>& get_entries() const { return stored_.get_log_tail(); }
  const std::vector<Member>& get_voters() const;
  LogPosition get_base() const { return stored_.get_applied_state().head.position; }
  LogIndex get_last_index() const { return get_base().index + get_entries().size(); }
  // `index` is from the base to the last index.
  LogPosition get_position(LogIndex index) const;
  bool contains_position(LogPosition position) const;
  // These two are as in SealReply.
  LogPosition get_last_position() const;
  LogPosition find_readable_position() const;
  bool may_be_torn(const LogEntry& entry) const;

  void release_entries(LogPosition commit_position, const std::vector<Member>& voters);
  // Returns true if each entry through `entry` has committed, or is in the log and readable.
  bool store_entry(LogPosition previous, LogEntry entry);
  void probe_voters();
  void offer_entries(const LogPositionReply& voter_state);
  void update_account_and_timer();

  NodeContext& node_;
  StoredReplica& stored_;
  PromiseStore promises_{node_.store, stored_, /*on_durable=*/[] {}};
  PartialCopies partial_copies_{node_, stored_, /*on_saved=*/[] {}};
  size_t log_bytes_ = 0;          // This spare's part of NodeContext::spare_log_bytes.
  bool is_sealed_ = false;        // A SealRequest has arrived since the log was last empty.
  bool is_log_readable_ = false;  // If true, no write needs to scan the log for that.
  uint32_t probe_count_ = 0;
  Timer probe_timer_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
