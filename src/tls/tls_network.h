#pragma once

#include <memory>
#include <vector>

#include "io/network.h"
#include "tls/credential.h"
#include "uring/uring_event_loop.h"

namespace steadydisk {

namespace tls {
struct StreamContext;
}

// Adds mutual TLS 1.3 to the TCP connections of another network. A listener passes a connection on
// only after its handshake, which never runs on the event loop. The network reads its directory
// again every second: new connections use a changed credential, and those of revoked peers close.
// It must outlive its connections and listeners.
class TlsNetwork final : public Network {
 public:
  // Listeners accept clients that have one of `client_roles`. `loop` and `transport` must outlive
  // the network.
  TlsNetwork(UringEventLoop& loop, Network& transport, tls::Credential::Pointer credential,
             std::vector<PeerRole> client_roles);
  ~TlsNetwork() override;

  std::unique_ptr<Connection> connect(const std::string& address) override;
  std::unique_ptr<Connection> connect_to_manager(const std::string& address) override;
  void prefetch_address(const std::string& address,
                        const std::vector<std::string>& fallback_addresses) override {
    transport_.prefetch_address(address, fallback_addresses);
  }
  std::vector<std::string> list_resolved_addresses(const std::string& address) const override {
    return transport_.list_resolved_addresses(address);
  }
  Result<std::unique_ptr<Listener>> listen(
      const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) override;
  int64_t get_certificate_expiry() const override;

 private:
  std::unique_ptr<Connection> connect_to_role(const std::string& address, PeerRole role);
  void schedule_reload();
  void finish_reload(const Result<tls::Credential::Pointer>& credential);
  void warn_of_expiry();

  Network& transport_;
  std::vector<PeerRole> client_roles_;
  std::string reload_error_;
  Instant next_expiry_warning_time_ = Instant::min();
  Timer reload_timer_;
  Lifetime lifetime_;
  std::unique_ptr<tls::StreamContext> context_;
};

}  // namespace steadydisk
