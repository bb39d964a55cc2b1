#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "gateway/control/gateway_options.h"
#include "gateway/control/heartbeat_builder.h"
#include "gateway/control/manager_session.h"
#include "gateway/group/request_loops.h"
#include "reload/participants.h"

namespace steadydisk {

// The control plane of a gateway that has joined a cluster. It applies the manager's messages to
// the exports, and reports their state.
class GatewayController final : public reload::Core {
 public:
  // The referents outlive the controller.
  struct Environment {
    Runtime runtime;
    const GatewayOptions& options;
    uint64_t session_id = 0;
    StateFile& state_file;
    GatewayMetrics& metrics;
    GatewayManagerSession& manager;
    Callback<const Error&> on_fatal_error;  // Must only schedule work.
  };

  GatewayController(Environment environment, ClusterId cluster_id);

  ClusterId get_cluster_id() const { return context_.pool.get_cluster_id(); }
  ExportTable& get_exports() { return exports_; }
  void save_state(Callback<> on_done) { state_file_.request_save(std::move(on_done)); }
  bool is_admitted() const { return admission_.is_admitted(); }
  // Below kMinServingVersion, the gateway keeps its assignments, but fences and opens nothing.
  Result<> check_cluster_version() const;

  // Call once, before the handlers. `state` has no cluster_id if the gateway had no state file.
  void load_state(const proto::GatewayState& state);
  void handle_new_connection();
  void handle_registration() { schedule_advance(); }
  void handle_message(const proto::FromManager& message);
  void run_periodic_tasks();

 private:
  // controller_reload.cc defines these.
  Result<> check_reload_possible() const override;
  void suspend_control() override;
  void resume_control() override;
  Result<bool> poll_state_saved() const override;
  void fill_offer(reload::Offer& offer) const override;
  void fill_finish(reload::Finish& finish) override;
  void apply_finish(const reload::Finish& finish) override;

  std::vector<reload::VolumeIds> list_consistency_groups() const override {
    return exports_.list_consistency_groups();
  }
  bool is_volume_drained(uint64_t id) const override { return exports_.is_volume_drained(id); }
  void suspend_limits(uint64_t volume_id) override { exports_.suspend_limits(volume_id); }
  void export_volumes(const reload::VolumeIds& volume_ids, reload::Transfer& transfer) override {
    exports_.export_volumes(volume_ids, transfer);
  }
  bool are_groups_loaded() const override { return exports_.are_groups_loaded(); }
  bool poll_nodes_connected() override { return nodes_.poll_nodes_connected(); }
  bool poll_any_node_reached() override { return nodes_.poll_any_node_reached(); }
  void import_volumes(const reload::Transfer& transfer,
                      absl::FunctionRef<void()> import_connections) override {
    exports_.import_volumes(transfer, import_connections);
  }

  void load_ledger(const proto::ExportClients& ledger);
  proto::GatewayState make_state();
  void update_directory(const google::protobuf::RepeatedPtrField<proto::NodeAddress>& nodes);
  void apply_update(const proto::AssignmentUpdate& update);
  // Returns false if the answer must wait.
  bool answer_release_request(const proto::ReleaseRequest& request);
  void forget_absent_users();
  bool has_manager() const;
  void schedule_advance();
  void advance_state();
  void send_heartbeat();

  Environment environment_;
  Runtime runtime_ = environment_.runtime;
  GatewayManagerSession& manager_ = environment_.manager;
  std::optional<RequestLoops> request_loops_;
  GatewayContext context_;
  ExportTable exports_{context_};
  GatewayStateFile state_file_;
  GatewayNodeDirectory nodes_;
  StartupAdmission admission_;
  HeartbeatBuilder heartbeats_{{runtime_.network, context_, environment_.metrics, exports_,
                                state_file_, nodes_, admission_}};
  uint64_t restart_count_ = 1;
  proto::ExportClients ledger_;                                 // See GatewayState.clients.
  std::map<uint64_t, proto::ReleaseRequest> release_requests_;  // Unanswered, by volume_id.
  bool is_suspended_ = environment_.options.predecessor_session_id != 0;
  bool is_advance_scheduled_ = false;
  std::shared_ptr<void> version_subscription_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
