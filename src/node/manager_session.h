#pragma once

#include <set>
#include <string>

#include "control/link_probe_table.h"
#include "discovery/identity_announcer.h"
#include "node/link_multiplexer.h"
#include "node/node_identity.h"
#include "node/node_transport.h"
#include "node/peer_monitor.h"
#include "node/peer_prober.h"
#include "node/replica_set.h"
#include "node/shard_options.h"

namespace steadydisk {

// A shard's side of the control plane: it registers, obeys commands, and reports. A replica's
// state is reported only once it is durable, because the manager deletes copies on that basis.
class ManagerSession {
 public:
  struct Parts {
    NodeContext& context;
    NodeIdentity& identity;
    NodeTransport& transport;
    ReplicaSet& replicas;
    IdentityAnnouncer& announcer;
    PeerMonitor& peer_monitor;
  };

  // `options.advertised_address` is set.
  ManagerSession(Parts parts, const ShardOptions& options, Mailbox<LinkMultiplexer> link,
                 Callback<const Error&> on_refused);

  // True while the store is a copy that no manager has admitted. It then runs no member.
  bool is_waiting_as_copy() const { return is_waiting_as_copy_; }

  void report_replica(MemberId member_id);
  void report_store_failure(const Error& error);
  // Sends `heartbeat` with the node's next one, if it has a manager.
  void relay_heartbeat(const proto::RelayedHeartbeat& heartbeat);
  // Reports the LinkProbe with `token` as answered, if there is one.
  void record_echo(uint64_t token);

 private:
  struct ReportedSizes {
    uint64_t used_bytes = 0;
    uint64_t retained_bytes = 0;
  };

  void send_registration();
  void handle_message(const proto::FromManager& message);
  void wait_as_copy(const std::string& reason);
  void handle_registered(const proto::NodeRegistered& registered);
  // Returns false if the process must end instead of reporting.
  bool adopt_node_id();
  void handle_commands(const proto::NodeCommands& commands);
  void handle_report_request(const proto::ReportRequest& request);
  void handle_probe_request(const proto::LinkProbeRequest& request);
  void handle_health_notice(const proto::HealthNotice& notice);
  void handle_directory(const proto::DirectoryUpdate& update);

  // Runs once a second, also without a manager.
  void run_checks();
  void relay_own_heartbeat();
  void handle_heartbeat_timer();
  void refresh_used_bytes();
  void schedule_reports();
  void send_reports(bool is_full_report);
  void send_heartbeat(proto::NodeHeartbeat heartbeat, bool is_periodic = false);

  Parts parts_;
  proto::RegisterNode registration_;
  Callback<const Error&> on_refused_;
  std::optional<Duration> shared_heartbeat_phase_;  // If the node has several shards.
  bool is_registered_ = false;                      // On the current connection.
  bool has_compared_record_ = false;
  bool is_waiting_as_copy_;
  bool is_syncing_stopped_members_ = false;
  std::string refusal_reason_;  // The last one that was logged.
  Timer registration_timer_{parts_.context.runtime.loop};
  uint64_t durable_start_count_ = 0;
  std::string failure_;
  // By gateway name and node id.
  std::map<std::pair<std::string, NodeId>, proto::RelayedHeartbeat> relayed_heartbeats_;
  std::set<MemberId> changed_member_ids_;
  LinkProbeTable link_probes_;
  uint64_t report_request_id_ = 0;  // Until `changed_member_ids_` is reported.
  std::map<MemberId, ReportedSizes> reported_sizes_;
  MemberId next_refreshed_member_id_ = 0;
  uint64_t refresh_pass_count_ = 0;
  uint64_t heartbeat_journal_sequence_ = 0;  // At the last periodic heartbeat.
  Timer heartbeat_timer_;  // Pending once the full report has been sent on this connection.
  Timer report_timer_;
  Timer check_timer_{parts_.context.runtime.loop};
  PeerProber prober_{parts_.context.runtime, parts_.identity};
  bool is_slow_ = false;  // By the manager's last notice.
  Lifetime restart_lifetime_;
  Lifetime lifetime_;
  Lifetime connection_lifetime_;
  ShardLink link_;
};

}  // namespace steadydisk
