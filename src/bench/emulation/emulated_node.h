#pragma once

#include <absl/container/btree_map.h>

#include <list>
#include <optional>

#include "bench/emulation/emulated_groups.h"
#include "control/manager_link.h"

namespace steadydisk::bench {

// A node as the manager sees it: it registers, sends heartbeats and reports, and commits commands.
// It stores no blocks, so a commit takes no time, and a fill only as long as it is deferred.
// While EmulatedGroups::is_overloaded, both take time, and heartbeats are late.
class EmulatedNode {
 public:
  EmulatedNode(Runtime runtime, EmulatedGroups& shared, proto::RegisterNode registration);

  Result<> start_listening();
  // Starts as a new process, whose members lead no group.
  void start_process(const std::vector<std::string>& manager_addresses);
  // Closes every connection.
  void kill_process();
  // Stops sending and answering, and leaves the connections open.
  void pause_process();
  // Sends the member's state soon.
  void report_replica(MemberId member_id);

  bool is_running() const { return link_ && !is_paused_; }
  const std::string& get_rack() const { return registration_.rack(); }
  bool has_complete_copy(MemberId member_id) const {
    const auto replica = replicas_.find(member_id);
    return replica != replicas_.end() && replica->second.is_complete;
  }
  uint64_t count_voters() const;
  void append_member_ids(std::vector<MemberId>& member_ids) const;
  uint64_t get_replacement_count() const { return replacement_count_; }

 private:
  struct Replica {
    EmulatedGroup* group = nullptr;
    uint64_t membership_version = 0;  // The last that it has reported as a voter.
    bool is_complete = false;
  };

  void send_registration();
  void handle_command(const proto::FromManager& message);
  void create_replica(const proto::CreateReplica& creation);
  // Returns true once the member's fill has ended. The node fills one member at a time.
  bool advance_fill(MemberId member_id);
  void send_periodic_heartbeat();
  void send_heartbeat(bool is_full_report);
  void fill_report(MemberId member_id, bool is_full_report, proto::ReplicaReport& report);
  void accept_connection(std::unique_ptr<Connection> connection);
  void start_commit(const std::shared_ptr<Channel>& channel, const CommitRequest& request);
  Message commit_request(const CommitRequest& request);

  Runtime runtime_;
  EmulatedGroups& shared_;
  proto::RegisterNode registration_;
  absl::btree_map<MemberId, Replica> replicas_;
  absl::btree_map<MemberId, Instant> fill_times_;      // Of the members whose fill is deferred.
  absl::btree_map<MemberId, Instant> fill_end_times_;  // Of the fills that have begun.
  Instant last_fill_end_time_;
  Instant stall_end_time_;
  uint64_t rebuild_received_bytes_ = 0;
  absl::btree_map<MemberId, GroupId> spares_;
  std::vector<MemberId> changed_member_ids_;
  google::protobuf::RepeatedPtrField<proto::LinkProbe> answered_probes_;
  MemberId next_refreshed_member_id_ = 0;
  uint64_t heartbeat_count_ = 0;
  uint64_t replacement_count_ = 0;
  bool is_paused_ = false;
  std::unique_ptr<Listener> listener_;
  std::list<std::shared_ptr<Channel>> channels_;
  Timer heartbeat_timer_;
  Timer report_timer_;
  std::optional<ManagerLink> link_;
};

}  // namespace steadydisk::bench
