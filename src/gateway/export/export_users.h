#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/callback.h"
#include "base/time.h"
#include "gateway/export/gateway_state.pb.h"
#include "volume/export_lease.h"

namespace steadydisk {

// Above the longest interval between two of QEMU's connection attempts, which is 16 s.
inline constexpr Duration kClientRetryTimeout = 20s;

// Keeps an export in use from a gateway's restart until its client has reconnected, so that ending
// it still needs --force. It refuses and delays no client, and no data depends on it.
class ExportUsers {
 public:
  // The result of fill_state() is outdated. It must only schedule work.
  Callback<> on_change = [] {};
  // These two are called only for clients with a `socket_id`.
  std::function<bool(const std::string& socket_id)> is_socket_open_at_peer;
  std::function<Instant()> get_time;

  // The connection is listed until the result is destroyed.
  std::shared_ptr<const proto::ExportUser> add_connection(const ExportUse& use,
                                                          const ClientAddress& client);
  // A TCP connection has no identity, and any tool may open and read an export. So it replaces one
  // awaited user of its host only once it has mutated, and only if that user has closed its own
  // connection within kClientRetryTimeout before or after this one began.
  // A user that closed it without opening another stays for that time in any case.
  // `user` is a result of add_connection().
  void record_first_mutation(const proto::ExportUser& user);
  // `import_connections` adds a predecessor's connections. Each stands only for its own user.
  void adopt_connections(absl::FunctionRef<void()> import_connections);
  void add_awaited_user(const proto::ExportUser& user, Instant now);
  void fill_state(proto::GatewayState& state) const;
  void load_state(const proto::GatewayState& state, bool is_present_boot, Instant now);

  // The users of an earlier process, or of a reload, that have yet to reconnect. Their exports may
  // have ended.
  const std::vector<proto::ExportUser>& get_awaited_users() const { return awaited_users_; }
  void forget_absent_users(Instant now, const std::function<bool(uint32_t)>& is_process_running);
  void retain_awaited_users(const std::set<ExportToken>& tokens) {
    std::erase_if(awaited_users_,
                  [&](const proto::ExportUser& user) { return !tokens.contains(user.token()); });
    std::erase_if(close_times_, [&](const auto& entry) { return !tokens.contains(entry.first); });
  }

 private:
  // A TCP connection that may still replace an awaited user.
  struct Candidate {
    Instant start_time;
    bool has_mutated = false;
  };

  void replace_reconnected_users();
  // Returns false if `user` can be the reconnection of no awaited user.
  bool replace_user(const proto::ExportUser& user);
  // Replaces one of `awaited_users` whose reconnection the candidate `user` can be.
  bool replace_awaited_user(std::vector<proto::ExportUser>& awaited_users,
                            const proto::ExportUser& user) const;
  void detect_closed_socket(proto::ExportUser& awaited);
  // Call when `awaited` is found to have closed its socket.
  void start_retry_timeout(const proto::ExportUser& awaited);
  void refresh_connected_times(Instant now);

  std::list<proto::ExportUser> connected_users_;
  std::vector<proto::ExportUser> awaited_users_;
  std::map<const proto::ExportUser*, Candidate> candidates_;
  // By export: when an awaited user was last found to have closed its socket.
  std::map<ExportToken, Instant> close_times_;
  // The exports with a client that may be between two connection attempts.
  std::map<ExportToken, Instant> retry_deadlines_;
  Instant reconnection_deadline_;
  Instant refresh_time_;  // Of the `connected_nanoseconds` in `connected_users_`.
  bool is_adopting_ = false;
};

}  // namespace steadydisk
