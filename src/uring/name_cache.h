#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "posix/descriptor.h"
#include "uring/socket_address.h"

// The process's cache of DNS lookups. A lookup runs on a thread of its own and outlives the
// connection that started it, so it may take longer than any connect timeout. A failed lookup keeps
// the previous addresses. All functions are thread-safe.
namespace steadydisk {

struct CachedAddresses {
  // The error says that the first lookup has failed, or has not finished.
  Result<std::vector<SocketAddress>> addresses;
  // Set if the first lookup is young enough to wait for. It becomes readable when that ends.
  std::shared_ptr<const FileDescriptor> lookup_event;
};

// Like resolve_address(), but never blocks. It starts a lookup to refresh a host name.
CachedAddresses find_cached_addresses(const std::string& address);

// Orders the later results for `name`: an address follows all that have failed less recently. So
// every address gets an attempt, however short the caller's timeout is.
void record_connect_result(const std::string& name, const SocketAddress& address,
                           bool is_connected);

// Keeps the cache in `path`, so that a restart needs no name server. Call once, before any lookup.
// A stored address is used only if the first lookup fails or is slow. It blocks.
void store_name_cache(const std::filesystem::path& path);
// For a process that stores them elsewhere. Both lists are numeric, and the second is sorted.
void set_stored_addresses(const std::string& name, const std::vector<std::string>& addresses);
std::vector<std::string> list_lookup_result(const std::string& name);

// Looks up the host names in parallel, and blocks until each first lookup has ended.
void prefetch_addresses(const std::vector<std::string>& addresses);

}  // namespace steadydisk
