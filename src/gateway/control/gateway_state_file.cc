#include "gateway/control/gateway_state_file.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <utility>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr Duration kSaveRetryDelay = 200ms;
// A save visits every assignment, so the pause after it grows with their number.
constexpr Duration kSavePausePerVolume = 50us;
// A restart survives outdated placements, so moving groups rewrite the file at only 1 MB/s.
constexpr Duration kPlacementSaveDelayPerByte = 1us;

}  // namespace

// A corrupt or unreadable file counts as a lost one: the manager and the groups know everything in
// it. That includes an unknown version of the container, which its checksum does not cover.
Result<proto::GatewayState> load_gateway_state(StateFile& state_file, const std::string& name,
                                               VersionState& versions) {
  const Result<std::string> contents = state_file.load();
  proto::GatewayState state;
  if (!contents || !state.ParseFromString(*contents)) {
    count_rare_path<"gateway.corrupt_state_file">();
    spdlog::warn("{}; no volume is exported until a manager answers",
                 contents ? "the state file is corrupt" : contents.error().message);
    return proto::GatewayState();
  }
  if (!contents->empty() &&
      (state.version() < kOldestVersion || state.version() > versions.get_supported_version())) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the state file has version={}, expected {} to {}", state.version(),
                      kOldestVersion, versions.get_supported_version());
  }
  if (!contents->empty() && state.name() != name) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the state file belongs to gateway name={}, but this is name={}",
                      state.name(), name);
  }
  versions.raise_cluster_version(static_cast<FormatVersion>(state.version()));
  return state;
}

GatewayStateFile::GatewayStateFile(EventLoop& loop, StateFile& file, ExportTable& exports,
                                   Handlers handlers)
    : file_(file),
      exports_(exports),
      handlers_(std::move(handlers)),
      save_timer_(loop),
      placement_save_timer_(loop) {}

void GatewayStateFile::mark_changed() {
  is_changed_ = true;
  handlers_.on_change();
}

void GatewayStateFile::request_save(Callback<> on_done) {
  save_waiters_.push_back(std::move(on_done));
  mark_changed();
}

void GatewayStateFile::mark_placements_changed() {
  if (!placement_save_timer_.is_pending()) {
    placement_save_timer_.start(kPlacementSaveDelayPerByte * size_bytes_,
                                [this] { mark_changed(); });
  }
}

void GatewayStateFile::suspend_saves(int last_save_count) {
  remaining_save_count_ = last_save_count;
  mark_changed();
}

void GatewayStateFile::resume_saves() {
  remaining_save_count_.reset();
  mark_changed();
}

void GatewayStateFile::advance_saves() {
  if (is_changed_ && !is_saving() && !save_timer_.is_pending() && remaining_save_count_ != 0) {
    if (remaining_save_count_) {
      --*remaining_save_count_;
    }
    save_state();
  } else if (!is_changed_ && !is_saving()) {
    applied_revision_ = received_revision_;
  }
}

void GatewayStateFile::save_state() {
  StateFile::Parts contents = {
      std::make_shared<const std::string>(handlers_.make_state().SerializeAsString())};
  ExportTable::Grants grants = exports_.append_assignments(contents);
  size_bytes_ = 0;
  for (const auto& part : contents) {
    size_bytes_ += std::ssize(*part);
  }
  placement_save_timer_.cancel();

  is_changed_ = false;
  is_saving_ = true;
  saving_revision_ = received_revision_;
  file_.save_parts(
      std::move(contents),
      lifetime_.bind([this, grants = std::move(grants),
                      waiters = std::exchange(save_waiters_, {})](const Result<>& result) mutable {
        handle_save(result, std::move(grants));
        for (Callback<>& waiter : waiters) {
          waiter();
        }
      }));
}

// A failure delays only the grants that would outdate one in the file.
void GatewayStateFile::handle_save(const Result<>& result, ExportTable::Grants grants) {
  is_saving_ = false;
  applied_revision_ = saving_revision_;
  if (result) {
    save_error_.reset();
    exports_.set_saved_grants(std::move(grants));
    save_timer_.start(kSavePausePerVolume * exports_.get_volume_count(),
                      [this] { handlers_.on_change(); });
  } else {
    count_rare_path<"gateway.save_failed">();
    if (!std::exchange(save_error_, result.error())) {
      spdlog::error("cannot save the state file: {}", result.error().message);
    }
    save_timer_.start(kSaveRetryDelay, [this] { mark_changed(); });
  }
  handlers_.on_change();
}

}  // namespace steadydisk
