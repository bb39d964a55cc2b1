#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "io/key_value_store.h"

namespace steadydisk {

class UringEventLoop;

struct EtcdOptions {
  std::vector<std::string> endpoints;  // "[http://|https://]HOST:PORT", of one etcd cluster.
  Duration request_timeout = 2s;       // For each endpoint that an operation tries.
  // If set, each endpoint without "http://" uses TLS. An endpoint without TLS must be loopback.
  std::filesystem::path tls_directory;
};

// Returns a KeyValueStore over etcd's gRPC API. It connects on demand, so etcd need not be running
// yet; only malformed options fail. Use and destroy it on the thread of `loop`, which must outlive
// it.
Result<std::unique_ptr<KeyValueStore>> open_etcd_store(UringEventLoop& loop,
                                                       const EtcdOptions& options);

}  // namespace steadydisk
