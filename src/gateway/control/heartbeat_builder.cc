#include "gateway/control/heartbeat_builder.h"

#include <utility>

#include "control/alarms.h"
#include "control/health_report.h"

namespace steadydisk {

void HeartbeatBuilder::handle_new_connection() {
  are_statistics_due_ = true;
  sources_.metrics.mark_late_requests_unreported();
}

void HeartbeatBuilder::start_period() {
  are_statistics_due_ = true;
  // A quorum usually answers first, and the manager's answer costs a catalog transaction.
  if (!sources_.context.name_checks.empty()) {
    requested_name_check_id_ = sources_.context.last_name_check_id;
  }
  faults_ = sources_.exports.detect_faults();
  sources_.nodes.report_links(faults_);
}

void HeartbeatBuilder::refresh_alarms() {
  if (!faults_.typed_alarms().empty()) {
    const proto::GatewayHeartbeat previous =
        std::exchange(faults_, sources_.exports.detect_faults());
    *faults_.mutable_links() = previous.links();
  }
}

proto::GatewayHeartbeat HeartbeatBuilder::build_heartbeat() {
  proto::GatewayHeartbeat heartbeat = faults_;
  heartbeat.set_applied_revision(sources_.state_file.get_applied_revision());
  sources_.exports.describe_attachments(heartbeat);
  heartbeat.set_name_check_id(requested_name_check_id_);
  heartbeat.set_is_starting(!sources_.admission.is_admitted());
  sources_.nodes.take_probe_answers(heartbeat);
  if (sources_.admission.is_admitted()) {
    heartbeat.set_duplicate_location(sources_.admission.get_announcer().get_duplicate_location());
  }
  if (const std::optional<Error>& error = sources_.state_file.get_save_error()) {
    add_alarm(heartbeat, proto::Alarm::STATE_FILE_UNWRITABLE, /*volume_id=*/0,
              "cannot save the state file: " + error->message);
  }
  if (std::exchange(are_statistics_due_, false)) {
    auto& pool = sources_.context.pool;
    *heartbeat.mutable_health() = make_health_report(pool.get_estimator(), pool.get_time());
    sources_.metrics.fill_heartbeat(heartbeat);
    auto& statistics = *heartbeat.mutable_statistics();
    statistics.set_tolerated_delay_us(pool.get_contention().get_tolerated_delay(pool.get_time()) /
                                      1us);
    statistics.set_certificate_expiry_unix_seconds(sources_.network.get_certificate_expiry());
  }
  return heartbeat;
}

}  // namespace steadydisk
