#pragma once

#include <deque>
#include <map>

#include "manager/server/leader_context.h"

namespace steadydisk {

// Gives all requests of one caller with one retry_key a single effect and the same answer.
//
// The catalog gets a RequestRecord before the request's first change, and the answer after its
// last. A repetition gets the recorded answer. Without one, after a failover or kUnavailable, the
// request runs again under the recorded request_id, by which the tasks recognize their earlier
// work.
class RequestLedger {
 public:
  // The promised 24 hours, by the wall clocks of managers that may each be an hour off.
  static constexpr Duration kRetention = 26h;
  // For each caller, so that one caller's requests never displace another's.
  static constexpr size_t kMaxRecordsPerCaller = 20'000;
  // These bound the space that a caller takes in etcd. A failure's message is cut to the first. A
  // larger success is recorded only within the second, or else repeating the request runs it again.
  static constexpr size_t kMaxSmallReplyBytes = 512;
  static constexpr size_t kMaxLargeReplyBytesPerCaller = 8 << 20;

  // Runs a request, and calls back with its reply.
  using Runner = absl::FunctionRef<void(const proto::AdminRequest&, Callback<proto::AdminReply>)>;

  // `context` outlives the ledger.
  explicit RequestLedger(const LeaderContext& context) : context_(context) {}

  void load_records(std::vector<proto::RequestRecord> records);
  // Unless it fails, the ledger replies on connection `id`.
  Result<> handle_request(ConnectionId id, const PeerIdentity& caller, proto::AdminRequest request,
                          Runner run_request);
  // True if handle_request() would answer from its record, and run nothing.
  bool is_answered(const PeerIdentity& caller, const proto::AdminRequest& request) const;
  // True if `request` repeats a creation of volumes that is answered, or whose volumes all exist.
  bool is_repeated_creation(const PeerIdentity& caller, const proto::AdminRequest& request) const;
  // Call before deleting an object for a user. If the request that created it has no recorded
  // answer, its repetitions fail from now on, instead of creating the object again.
  void record_undone_creation(uint64_t create_request_id);

 private:
  struct Waiter {
    ConnectionId connection_id = 0;
    uint64_t request_id = 0;
  };
  struct Entry {
    proto::RequestRecord record;
    std::vector<Waiter> waiters;  // Nonempty while the request runs.
  };

  // Null unless the caller has used the id with these parameters.
  const proto::RequestRecord* find_record(const PeerIdentity& caller,
                                          const proto::AdminRequest& request) const;
  Entry& insert_record(proto::RequestRecord record);
  void finish_request(Entry& entry, proto::AdminReply reply);
  void record_reply(Entry& entry, const proto::AdminReply& reply);
  void send_reply(Waiter waiter, const proto::AdminReply& reply) const;
  void erase_old_records(const std::string& caller);
  // Does nothing while that request runs.
  void erase_oldest_record(const std::string& caller);

  const LeaderContext& context_;
  std::map<std::string, Entry> entries_;  // By catalog key.
  absl::btree_map<uint64_t, Entry*> entries_by_sequence_;
  std::map<std::string, std::deque<Entry*>> entries_by_caller_;  // Ascending by sequence.
  std::map<std::string, size_t> large_reply_bytes_;              // By caller.
  absl::btree_map<uint64_t, Entry*> unanswered_entries_;         // By RequestRecord.request_id.
};

}  // namespace steadydisk
