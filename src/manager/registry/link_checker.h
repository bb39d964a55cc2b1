#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "manager/server/leader_context.h"

namespace steadydisk {

// Gets evidence that links work, for the decisions that leave a group dependent on them. The
// periodic LinkReports are seconds old and omit idle links, so only a probe that the manager has
// requested since the decision began counts. See journal/link-evidence.md.
//
// Each query requests the evidence that it lacks, and the caller repeats it. An answer marks the
// group as dirty if it is unsettled.
class LinkChecker {
 public:
  explicit LinkChecker(const LeaderContext& context) : context_(context) {}

  // True if `source_id` has written to its device and reached `target_id` since `start_time`.
  bool confirm_link(const GroupEntry& group, NodeId source_id, NodeId target_id,
                    Instant start_time);
  // Returns none if, since `start_time`, two voters whose index passes `is_included` have reached
  // each other. With `includes_gateways`, each running gateway that uses the group must have
  // reached both. Otherwise it describes a missing link.
  std::optional<std::string> find_unconfirmed_link(const GroupEntry& group, Instant start_time,
                                                   absl::FunctionRef<bool(int)> is_included,
                                                   bool includes_gateways = true);
  // A link that is unconfirmed for this long counts as broken.
  Duration get_timeout() const;

  void record_answers(ConnectionId id,
                      const google::protobuf::RepeatedPtrField<proto::LinkProbe>& probes);
  void handle_close(ConnectionId id) { checks_.erase(id); }

 private:
  // A link has one token until that is answered, so concurrent queries cannot starve each other.
  // The next follows without another query, because a busy reconciler may repeat that only after
  // its timeout.
  struct Check {
    uint64_t pending_token = 0;
    Instant token_time;  // When `pending_token` was drawn.
    Instant send_time;
    Instant confirmed_time = Instant::min();  // The `token_time` of the last answered token.
    Instant required_time = Instant::min();   // The latest `start_time` of a query.
    absl::btree_set<GroupId> waiting_group_ids;
  };

  bool confirm_gateway_link(const GroupEntry& group, const GatewayState& gateway, NodeId target_id,
                            Instant start_time);
  bool confirm_by_probe(const GroupEntry& group, ConnectionId source_id, NodeId target_id,
                        Instant start_time);
  // For a process that takes no request, and pings every node.
  bool is_confirmed_by_report(const ProcessPresence& source, Instant report_time, NodeId target_id,
                              Instant start_time) const;
  Duration get_report_delay() const;
  void request_probe(ConnectionId source_id, NodeId target_id, Check& check);
  void send_requests();

  const LeaderContext& context_;
  absl::btree_map<ConnectionId, absl::btree_map<NodeId, Check>> checks_;
  absl::btree_map<ConnectionId, proto::FromManager> requests_;
  Timer send_timer_{context_.runtime.loop};
};

}  // namespace steadydisk
