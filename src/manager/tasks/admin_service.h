#pragma once

#include <list>
#include <map>

#include "manager/jobs/job_dispatcher.h"
#include "manager/tasks/admin_task.h"
#include "manager/tasks/cluster_status.h"
#include "manager/tasks/hold_expirer.h"
#include "manager/tasks/recent_deletions.h"
#include "manager/tasks/request_ledger.h"
#include "manager/tasks/snapshot_scheduler.h"
#include "manager/tasks/standby_driver.h"
#include "manager/tasks/tenant_service.h"

namespace steadydisk {

// Answers administrative requests. It runs a bounded window of each request's tasks, and starts
// only a few while the catalog has a backlog, so that repairs and requests both advance. A task
// expires when neither it nor its request has made progress for request_timeout.
class AdminService {
 public:
  AdminService(const AdminContext& context, const FailureDetector& detector);

  void handle_request(ConnectionId id, proto::AdminRequest request);
  JobDispatcher& get_dispatcher() { return dispatcher_; }
  // Takes the records that ClusterState does not hold.
  void load_records(CatalogContents contents) {
    for (auto& [key, value] : contents.converted_records) {
      context_.state.get_writer().replace_record(key, std::move(value));
    }
    tenants_.load_tenants(contents.tenants);
    ledger_.load_records(std::move(contents.requests));
    scheduler_.load_schedules(contents.schedules);
    holds_.load_holds();
    status_.find_lost_standbys();
    dispatcher_.load_records(contents);
    scheduler_.find_expired_bases();
    standby_driver_.schedule_step();
  }
  const RequestLedger& get_ledger() const { return ledger_; }

 private:
  struct RunningTask {
    std::unique_ptr<AdminTask> task;
    Instant progress_time;
    Instant sample_time;             // Of `awaited_group_count`.
    size_t awaited_group_count = 0;  // See AdminTask.
  };
  struct Operation {
    ConnectionId connection_id = 0;
    proto::AdminReply reply;
    AdminTasks tasks;                                  // Null once started.
    std::multimap<VolumeId, size_t> deletion_indexes;  // Into `tasks`, if they delete snapshots.
    std::vector<VolumeId> deferred_stamp_ids;          // From stamp_subjects().
    bool is_snapshot_deletion = false;
    bool is_listing = false;
    std::string tenant;        // If the caller is a provisioner.
    size_t started_count = 0;  // start_deletions() can also have started later tasks.
    Instant next_start_time = Instant::min();
    std::list<RunningTask> running;
    Instant progress_time = Instant::min();  // When a task last succeeded before its expiry.
    std::vector<std::string> failed_subjects;
    std::optional<Error> first_error;
    Callback<proto::AdminReply> on_reply;  // Receives the reply instead of the connection.
  };

  RequestExecutor make_executor();
  Result<> admit_request(ConnectionId id, proto::AdminRequest& request);
  void start_operation(Operation operation, const proto::AdminRequest& request);
  Result<AdminTasks> plan_request(const proto::AdminRequest& request, proto::AdminReply& reply);
  void poll_operations();
  // `slowdown` divides the rate at which it starts tasks.
  void advance_operation(Operation& operation, int slowdown);
  bool is_task_expired(const Operation& operation, RunningTask& running) const;
  // Returns false if the catalog's backlog leaves no capacity for another task.
  bool acquire_catalog_share();
  // How long after `task` its operation may start the next one.
  Duration get_start_interval(const AdminTask& task, size_t task_count,
                              bool has_foreground_load) const;
  void start_task(Operation& operation, size_t task_index);
  // Starts the queued deletions of the volume's snapshots.
  void start_deletions(VolumeId volume_id);
  // Returns true if the task has ended.
  bool advance_task(Operation& operation, AdminTask& task, bool is_expired);
  void send_reply(Operation& operation);

  AdminContext context_;
  StatusService status_;
  SnapshotScheduler scheduler_;
  JobContext jobs_{context_, [this](const auto& name) { return scheduler_.find_schedule(name); }};
  JobDispatcher dispatcher_{jobs_};
  StandbyDriver standby_driver_{context_, make_executor()};
  RecentDeletions recent_deletions_;
  HoldExpirer holds_{context_};
  TenantService tenants_{context_};
  RequestLedger ledger_{context_};
  std::list<Operation> operations_;
  // Tasks wait for it: the reports may show that the catalog is old, and its next epochs used.
  bool have_nodes_reported_ = false;
  Instant last_progress_time_;
  size_t backlogged_start_count_ = 0;  // Of the tasks that a backlog delays, until it is durable.
  // All listings share one rate, so their number does not lengthen a poll.
  Instant next_listing_time_ = Instant::min();
  Timer timer_;
};

}  // namespace steadydisk
