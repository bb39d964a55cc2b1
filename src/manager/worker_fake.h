#pragma once

#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

#include "manager/fake_processes.h"

namespace steadydisk {

// Runs nothing: the test finishes its attempts.
class FakeWorker {
 public:
  FakeWorker(SimulatedWorld& world, const std::string& name, std::vector<std::string> addresses)
      : process(world, name),
        timer_(process.get_runtime().loop),
        link_(process.get_runtime(), std::move(addresses),
              {[this] { send_heartbeat(); },
               [this](const proto::FromManager& message) {
                 apply_update(message.worker_update());
               }}) {}

  void finish_attempt(uint64_t attempt_id, proto::JobResult result = {}) {
    for (const proto::JobVolume& volume : jobs.at(attempt_id).volumes()) {
      (*result.mutable_backup_job_numbers())[volume.lineage()] = volume.job_number();
    }
    results_[attempt_id] = result;
    send_heartbeat();
  }

  SimulatedProcess process;
  uint32_t slot_count = 2;
  std::map<uint64_t, proto::Job> jobs;                   // By attempt id.
  std::map<uint64_t, proto::JobAssignment> assignments;  // It keeps the released ones.
  bool supports_prune_stages = true;
  std::map<uint64_t, Instant> blocking_times;  // By attempt id. It keeps the released ones.

 private:
  void apply_update(const proto::WorkerUpdate& update) {
    for (const proto::JobAssignment& assignment : update.assignments()) {
      EXPECT_TRUE(assignments.emplace(assignment.attempt_id(), assignment).second);
      jobs[assignment.attempt_id()] = assignment.job();
    }
    for (const uint64_t id : update.released_attempt_ids()) {
      jobs.erase(id);
    }
  }

  void send_heartbeat() {
    proto::ToManager message;
    proto::WorkerHeartbeat& heartbeat = *message.mutable_worker_heartbeat();
    heartbeat.set_name(process.get_name());
    heartbeat.set_slot_count(slot_count);
    heartbeat.set_supports_prune_stages(supports_prune_stages);
    for (const auto& [id, job] : jobs) {
      proto::WorkerHeartbeat::Attempt& attempt = *heartbeat.add_attempts();
      attempt.set_id(id);
      if (blocking_times.contains(id)) {
        attempt.set_blocked_seconds((process.get_runtime().loop.get_time() - blocking_times[id]) /
                                    1s);
      }
      if (results_.contains(id)) {
        *attempt.mutable_result() = results_[id];
      }
    }
    for (const auto& [id, time] : blocking_times) {
      ++(*heartbeat.mutable_blocked_thread_counts())[assignments.at(id).job().repository()];
    }
    link_.send(message);
    timer_.start(1s, [this] { send_heartbeat(); });
  }

  std::map<uint64_t, proto::JobResult> results_;
  Timer timer_;
  ManagerLink link_;
};

}  // namespace steadydisk
