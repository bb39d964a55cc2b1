#pragma once

#include <memory>
#include <string>

#include "io/network.h"

namespace steadydisk::nbd {

// Runs the plaintext part of the negotiation on each accepted connection, up to the reply to
// NBD_OPT_STARTTLS, and from then on passes all bytes through. It belongs below a TlsNetwork, whose
// handshake timeout covers it. So a client without a certificate never reaches the NBD server.
class StartTlsNetwork final : public Network {
 public:
  // `transport` must outlive the network.
  explicit StartTlsNetwork(Network& transport) : transport_(transport) {}

  std::unique_ptr<Connection> connect(const std::string& address) override {
    return transport_.connect(address);
  }
  Result<std::unique_ptr<Listener>> listen(
      const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) override;

 private:
  Network& transport_;
};

}  // namespace steadydisk::nbd
