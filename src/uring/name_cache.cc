#include "uring/name_cache.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <sstream>
#include <system_error>
#include <thread>

#include "base/time.h"
#include "posix/files.h"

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
  std::vector<SocketAddress> stored_addresses;  // From an earlier process.
  std::optional<Error> error;                   // Of the last lookup.
  bool is_error_logged = false;
  std::shared_ptr<const FileDescriptor> lookup_event;  // Set while a lookup runs.
  Clock::time_point lookup_time = Clock::now() - kMinLookupInterval;
  std::vector<std::string> failed_addresses;  // The most recent failure is last.
};

// The caller holds the entry's mutex.
std::vector<SocketAddress> sort_addresses(CacheEntry& entry, std::vector<SocketAddress> addresses) {
  for (std::string& failed : std::exchange(entry.failed_addresses, {})) {
    const auto address = std::ranges::find(addresses, failed, &SocketAddress::format_address);
    if (address != addresses.end()) {
      std::rotate(address, address + 1, addresses.end());
      entry.failed_addresses.push_back(std::move(failed));
    }
  }
  return addresses;
}

std::shared_ptr<CacheEntry> get_entry(const std::string& address) {
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<CacheEntry>> entries;
  const std::lock_guard lock(mutex);
  std::shared_ptr<CacheEntry>& entry = entries[address];
  return entry ? entry : entry = std::make_shared<CacheEntry>();
}

std::vector<std::string> format_addresses(const std::vector<SocketAddress>& addresses) {
  std::set<std::string> fields;
  for (const SocketAddress& address : addresses) {
    fields.insert(address.format_address());
  }
  return {fields.begin(), fields.end()};
}

// Each line of the file has a name, and then its addresses.
class StoredNames {
 public:
  void load_file(const std::filesystem::path& path) {
    const std::lock_guard lock(mutex_);
    path_ = path;
    std::istringstream text(read_file(path).value_or(""));
    for (std::string name, line; text >> name && std::getline(text, line);) {
      lines_[name] = line;
      std::istringstream fields(line);
      set_stored_addresses(name, {std::istream_iterator<std::string>(fields), {}});
    }
  }

  // A failure only makes the next start depend on a name server.
  void save_addresses(const std::string& name, const std::vector<SocketAddress>& addresses) {
    const std::string line = fmt::format(" {}", fmt::join(format_addresses(addresses), " "));
    const std::lock_guard lock(mutex_);
    if (path_.empty() || std::exchange(lines_[name], line) == line) {
      return;
    }
    std::string text;
    for (const auto& [stored_name, stored_line] : lines_) {
      text += stored_name + stored_line + "\n";
    }
    (void)replace_file(path_, text);
  }

 private:
  std::mutex mutex_;
  std::filesystem::path path_;
  std::map<std::string, std::string> lines_;
};

// Shared with the threads of the lookups.
std::shared_ptr<StoredNames> get_stored_names() {
  static const auto names = std::make_shared<StoredNames>();
  return names;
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
  auto run_lookup = [address, entry, stored_names = get_stored_names()] {
    const auto addresses = resolve_address(address, NameLookup::kAllowed);
    std::unique_lock lock(entry->mutex);
    if (addresses) {
      entry->addresses = *addresses;
      entry->error.reset();
      entry->is_error_logged = false;
    } else {
      entry->error = addresses.error();
    }
    eventfd_write(std::exchange(entry->lookup_event, nullptr)->get(), 1);
    lock.unlock();
    if (addresses) {
      stored_names->save_addresses(address, *addresses);
    }
  };
  try {
    std::thread(std::move(run_lookup)).detach();
  } catch (const std::system_error& error) {
    entry->lookup_event.reset();
    entry->error =
        make_system_error(error.code().value(), "create a thread for the DNS lookup of", address)
            .value();
  }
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
    return {sort_addresses(*entry, entry->addresses)};
  }
  const Duration age = Clock::now() - entry->lookup_time;
  if (!entry->stored_addresses.empty() && (entry->error || age >= kMaxAwaitedLookupAge)) {
    return {sort_addresses(*entry, entry->stored_addresses)};
  }
  if (entry->error) {
    return {tl::unexpected(*entry->error)};
  }
  return {make_error(ErrorCode::kUnavailable, "the DNS lookup of {} has no answer after {} ms",
                     address, age / 1ms),
          age < kMaxAwaitedLookupAge ? entry->lookup_event : nullptr};
}

void record_connect_result(const std::string& name, const SocketAddress& address,
                           bool is_connected) {
  std::string text = address.format_address();
  const std::shared_ptr<CacheEntry> entry = get_entry(name);
  const std::lock_guard lock(entry->mutex);
  std::erase(entry->failed_addresses, text);
  if (!is_connected) {
    entry->failed_addresses.push_back(std::move(text));
  }
}

void store_name_cache(const std::filesystem::path& path) { get_stored_names()->load_file(path); }

void set_stored_addresses(const std::string& name, const std::vector<std::string>& addresses) {
  const std::shared_ptr<CacheEntry> entry = get_entry(name);
  const std::lock_guard lock(entry->mutex);
  entry->stored_addresses.clear();
  for (const std::string& address : addresses) {
    if (const auto literal = resolve_address(address, NameLookup::kForbidden)) {
      entry->stored_addresses.push_back(literal->front());
    }
  }
}

std::vector<std::string> list_lookup_result(const std::string& name) {
  const std::shared_ptr<CacheEntry> entry = get_entry(name);
  const std::lock_guard lock(entry->mutex);
  return format_addresses(entry->addresses);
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
