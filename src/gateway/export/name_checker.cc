#include "gateway/export/name_checker.h"

#include <algorithm>

namespace steadydisk {

NameChecker::~NameChecker() {
  for (auto& [base_epoch, check] : checks_) {
    stop_check(check);
  }
}

void NameChecker::submit_request(VolumeRequest&& request) {
  const SnapshotEpoch base_epoch = request.base_epoch;
  Check& check = checks_[base_epoch];
  if (check.is_confirmed) {
    requests_.submit(std::move(request));
    return;
  }
  check.waiting_requests.push_back(std::move(request));
  if (check.waiting_requests.size() == 1) {
    start_check(base_epoch, check);
  }
}

void NameChecker::start_check(SnapshotEpoch base_epoch, Check& check) {
  check.id = ++context_.last_name_check_id;
  context_.name_checks.emplace(check.id, [this, base_epoch, &check] {
    finish_check(check, check_base_assigned(base_epoch));
  });
  requests_.submit(
      {.client = &check.probe_lifetime,
       .end_offset = kSectorSize,
       .on_done =
           VolumeRequest::QueryCallback([this, &check](const Result<Volume::Changes>& result) {
             finish_check(check, result.map([](const Volume::Changes&) {}));
           }),
       .kind = base_epoch == 0 ? ReadRequest::Kind::kAllocation : ReadRequest::Kind::kChanges,
       .is_background = base_epoch != 0,
       .needs_barrier = true,
       .base_epoch = base_epoch,
       .base_size_bytes = 1,
       .answered_end_offset = kSectorSize});
}

void NameChecker::stop_check(Check& check) {
  context_.name_checks.erase(check.id);
  requests_.cancel_requests(check.probe_lifetime);
  check.probe_lifetime.reset();
}

void NameChecker::finish_check(Check& check, const Result<>& result) {
  stop_check(check);
  check.is_confirmed = result.has_value();
  for (VolumeRequest& request : std::exchange(check.waiting_requests, {})) {
    if (!result) {
      request.error = result.error();
    }
    requests_.submit(std::move(request));
  }
}

// The deletion of the export's own snapshot has ended its session.
Result<> NameChecker::check_base_assigned(SnapshotEpoch base_epoch) const {
  if (base_epoch != 0 && std::ranges::count(assignment_.header.snapshots(), base_epoch,
                                            &proto::SnapshotExport::epoch) == 0) {
    return make_error(ErrorCode::kNotFound, "the snapshot with base_epoch={} was deleted",
                      base_epoch);
  }
  return {};
}

}  // namespace steadydisk
