// The part of GatewayController that takes part in a reload.

#include "gateway/control/gateway_controller.h"
#include "reload/reload.pb.h"

namespace steadydisk {

Result<> GatewayController::check_reload_possible() const {
  if (Result<> allowed = check_cluster_version(); !allowed) {
    return allowed;
  }
  if (!is_admitted() || context_.is_replaced) {
    return make_error(ErrorCode::kFailedPrecondition, "it has not passed its identity check");
  }
  return {};
}

void GatewayController::suspend_control() {
  is_suspended_ = true;
  manager_.stop_session();
  release_requests_.clear();
  state_file_.suspend_saves(/*last_save_count=*/1);
}

void GatewayController::resume_control() {
  is_suspended_ = false;
  exports_.acquire_volumes();
  state_file_.resume_saves();
  admission_.get_announcer().schedule_announcement();
  manager_.start_session();
}

Result<bool> GatewayController::poll_state_saved() const {
  if (!state_file_.has_finished_last_save()) {
    return false;
  }
  if (const std::optional<Error>& error = state_file_.get_save_error()) {
    return make_error(error->code, "it cannot save its state file: {}", error->message);
  }
  return true;
}

void GatewayController::fill_offer(reload::Offer& offer) const {
  offer.set_session_id(environment_.session_id);
}

void GatewayController::fill_finish(reload::Finish& finish) {
  exports_.get_plain_names().export_clean_names(finish);
  for (const proto::ExportUser& user : exports_.get_users().get_awaited_users()) {
    finish.add_awaited_tokens(user.token());
  }
  finish.set_are_closed_connections_awaited(true);
}

void GatewayController::apply_finish(const reload::Finish& finish) {
  exports_.get_plain_names().import_clean_names(finish);
  // The state file's other users have disconnected during the reload.
  if (finish.are_closed_connections_awaited()) {
    exports_.get_users().retain_awaited_users(
        {finish.awaited_tokens().begin(), finish.awaited_tokens().end()});
  }
}

}  // namespace steadydisk
