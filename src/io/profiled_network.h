#pragma once

#include "io/event_loop.h"
#include "io/network.h"
#include "io/profiled_stream.h"

namespace steadydisk {

// Adds the defects of a NetworkProfile to every connection of the wrapped network, for benchmarks
// and tests. It belongs below TLS, and must outlive its connections and listeners.
class ProfiledNetwork final : public Network {
 public:
  ProfiledNetwork(EventLoop& loop, Random& random, Network& network)
      : loop_(loop), random_(random), network_(network) {}

  // Also applies to the open connections.
  void set_profile(const NetworkProfile& profile);

  std::unique_ptr<Connection> connect(const std::string& address) override;
  void prefetch_address(const std::string& address,
                        const std::vector<std::string>& fallback_addresses) override {
    network_.prefetch_address(address, fallback_addresses);
  }
  std::vector<std::string> list_resolved_addresses(const std::string& address) const override {
    return network_.list_resolved_addresses(address);
  }
  Result<std::unique_ptr<Listener>> listen(
      const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) override;

 private:
  class ProfiledConnection;

  EventLoop& loop_;
  Random& random_;
  Network& network_;
  ProfiledLink outbound_link_;
  ProfiledLink inbound_link_;
};

}  // namespace steadydisk
