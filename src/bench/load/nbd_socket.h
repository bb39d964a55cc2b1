#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/result.h"

struct nbd_handle;

namespace steadydisk::bench {

// A non-blocking NBD connection in the transmission phase, with simple replies. libnbd performs
// only the handshake, so that the caller can send and receive many requests per system call.
class NbdSocket {
 public:
  // Blocks for at most 30 s. TLS is not supported.
  static Result<NbdSocket> connect_uri(const std::string& uri);

  const std::string& get_uri() const { return uri_; }
  int get_descriptor() const { return descriptor_; }
  uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  NbdSocket() = default;

  std::shared_ptr<nbd_handle> handle_;  // Owns descriptor_.
  std::string uri_;
  int descriptor_ = -1;
  uint64_t size_bytes_ = 0;
};

}  // namespace steadydisk::bench
