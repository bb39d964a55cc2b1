#include "uring/name_cache.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "base/time.h"

namespace steadydisk {
namespace {

using Clock = std::chrono::steady_clock;

// Limits the queries of a process that keeps reconnecting to a dead host.
constexpr Duration kMinLookupInterval = 1s;
// Below the callers' connect timeouts, so their next attempt gets an error that names DNS.
constexpr Duration kMaxAwaitedLookupAge = 500ms;

// Shared with the thread of its lookup, which cannot be cancelled and may outlive main().
struct CacheEntry {
  std::mutex mutex;
  std::vector<SocketAddress> addresses;
  std::optional<Error> error;  // Of the last lookup.
  bool is_error_logged = false;
  std::shared_ptr<const FileDescriptor> lookup_event;  // Set while a lookup runs.
  Clock::time_point lookup_time = Clock::now() - kMinLookupInterval;
};

std::shared_ptr<CacheEntry> get_entry(const std::string& address) {
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<CacheEntry>> entries;
  const std::lock_guard lock(mutex);
  std::shared_ptr<CacheEntry>& entry = entries[address];
  return entry ? entry : entry = std::make_shared<CacheEntry>();
}

// The caller holds the entry's mutex.
void start_lookup(const std::string& address, const std::shared_ptr<CacheEntry>& entry) {
  entry->lookup_time = Clock::now();
  auto event = std::make_shared<const FileDescriptor>(eventfd(0, EFD_CLOEXEC));
  if (!event->is_valid()) {
    entry->error = make_system_error(errno, "start a DNS lookup of", address).value();
    return;
  }
  entry->lookup_event = std::move(event);
  std::thread([address, entry] {
    auto addresses = resolve_address(address, NameLookup::kAllowed);
    const std::lock_guard lock(entry->mutex);
    if (addresses) {
      entry->addresses = std::move(*addresses);
      entry->error.reset();
      entry->is_error_logged = false;
    } else {
      entry->error = addresses.error();
    }
    eventfd_write(std::exchange(entry->lookup_event, nullptr)->get(), 1);
  }).detach();
}

}  // namespace

CachedAddresses find_cached_addresses(const std::string& address) {
  auto literal = resolve_address(address, NameLookup::kForbidden);
  if (literal || literal.error().code != ErrorCode::kNotFound) {
    return {std::move(literal)};
  }
  const std::shared_ptr<CacheEntry> entry = get_entry(address);
  const std::lock_guard lock(entry->mutex);
  if (!entry->lookup_event && Clock::now() - entry->lookup_time >= kMinLookupInterval) {
    if (entry->error && !std::exchange(entry->is_error_logged, true)) {
      spdlog::warn("{}{}", entry->error->message,
                   entry->addresses.empty() ? "" : "; its previous addresses stay in use");
    }
    start_lookup(address, entry);
  }
  if (!entry->addresses.empty()) {
    return {entry->addresses};
  }
  if (entry->error) {
    return {tl::unexpected(*entry->error)};
  }
  const Duration age = Clock::now() - entry->lookup_time;
  return {make_error(ErrorCode::kUnavailable, "the DNS lookup of {} has no answer after {} ms",
                     address, age / 1ms),
          age < kMaxAwaitedLookupAge ? entry->lookup_event : nullptr};
}

void prefetch_addresses(const std::vector<std::string>& addresses) {
  std::vector<CachedAddresses> lookups;
  std::ranges::transform(addresses, std::back_inserter(lookups), find_cached_addresses);
  for (const CachedAddresses& lookup : lookups) {
    if (lookup.lookup_event) {
      pollfd event{.fd = lookup.lookup_event->get(), .events = POLLIN};
      poll(&event, 1, /*timeout=*/-1);
    }
  }
}

}  // namespace steadydisk
