#include "simio/simulated_etcd.h"

#include <algorithm>
#include <limits>
#include <set>
#include <utility>

#include "simio/simulated_network.h"

namespace steadydisk {
namespace {

Result<> validate_transaction(const std::vector<KeyValueStore::Condition>& conditions,
                              const std::vector<KeyValueStore::Change>& changes) {
  size_t byte_count = 0;
  std::set<std::string_view> keys;
  for (const auto& change : changes) {
    byte_count += change.key.size() + (change.value ? change.value->size() : 0);
    if (!keys.insert(change.key).second) {
      return make_error(ErrorCode::kInvalidArgument, "transaction repeats key={}", change.key);
    }
  }
  if (std::max(conditions.size(), changes.size()) > KeyValueStore::kMaxTransactionOperations ||
      byte_count > KeyValueStore::kMaxTransactionBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "transaction is too large: condition_count={} change_count={} byte_count={}",
                      conditions.size(), changes.size(), byte_count);
  }
  return {};
}

}  // namespace

struct SimulatedEtcd::Watch {
  SimulatedProcess& process;
  std::string begin_key;
  std::string end_key;
  Revision next_revision = 0;
  Callback<Result<KeyValueStore::Update>> on_update;
  bool is_ready = true;  // It has no reply in flight, and has not ended.
};

class SimulatedEtcd::Client final : public KeyValueStore {
 public:
  Client(SimulatedEtcd& server, SimulatedProcess& process) : server_(server), process_(process) {}

  void read_range(std::string begin_key, std::string end_key, size_t limit,
                  Callback<Result<Page>> on_done) override {
    send_request<Page>(
        [&server = server_, begin_key = std::move(begin_key), end_key = std::move(end_key), limit] {
          return server.read_range(begin_key, end_key, limit);
        },
        std::move(on_done));
  }
  void commit_transaction(std::vector<Condition> conditions, std::vector<Change> changes,
                          Callback<Result<Revision>> on_done) override {
    send_request<Revision>(
        [&server = server_, conditions = std::move(conditions), changes = std::move(changes)] {
          return server.commit_transaction(conditions, changes);
        },
        std::move(on_done));
  }
  std::shared_ptr<void> watch_range(std::string begin_key, std::string end_key,
                                    Revision first_revision,
                                    Callback<Result<Update>> on_update) override {
    auto watch = std::make_shared<Watch>(Watch{process_, std::move(begin_key), std::move(end_key),
                                               first_revision, std::move(on_update)});
    std::erase_if(server_.watches_, [](const auto& other) { return other.expired(); });
    server_.watches_.push_back(watch);
    server_.send_history(watch);
    return watch;
  }
  void compact_history(Revision revision) override {
    server_.history_.erase(server_.history_.begin(), server_.history_.lower_bound(revision));
    // As in etcd before 3.4.34 and 3.5.16 (etcd-io/etcd#18089).
    if (const auto entry = server_.history_.find(revision); entry != server_.history_.end()) {
      std::erase_if(entry->second, [](const Change& change) { return !change.value; });
    }
    server_.compacted_revision_ = std::max(server_.compacted_revision_, revision);
  }
  void probe_servers(Callback<std::vector<ServerStatus>> on_done) override {
    process_.post_completion(1ms, lifetime_.bind([this, on_done = std::move(on_done)]() mutable {
      on_done(server_.server_statuses_);
    }));
  }

 private:
  template <typename Value, typename Function>
  void send_request(Function execute, Callback<Result<Value>> on_done) {
    SimulatedWorld& world = server_.world_;
    Random& random = world.get_random("simulated_etcd");
    const Options& options = server_.options_;
    const SimulatedNetwork& network = world.get_network();
    const bool is_lost = !server_.is_available_ || process_.is_crashed() ||
                         !network.is_reachable(process_.get_name(), kHost) ||
                         random.draw_chance(options.lost_request_probability);
    const bool is_late = random.draw_chance(options.late_request_probability);
    const bool times_out = is_lost || is_late ||
                           !network.is_reachable(kHost, process_.get_name()) ||
                           random.draw_chance(options.lost_reply_probability);
    const Duration request_latency =
        is_late ? options.timeout + random.draw_duration(0ns, options.max_lateness)
                : options.latency.draw_latency(random);
    const Duration reply_time =
        times_out ? options.timeout : request_latency + options.latency.draw_latency(random);

    auto result = std::make_shared<Result<Value>>(
        make_error(ErrorCode::kUnavailable, "simulated etcd request timed out"));
    if (!is_lost) {
      world.schedule_event(request_latency, server_.lifetime_.bind(
                                                [execute = std::move(execute), result, times_out] {
                                                  Result<Value> outcome = execute();
                                                  if (!times_out) {
                                                    *result = std::move(outcome);
                                                  }
                                                }));
    }
    process_.post_completion(reply_time,
                             lifetime_.bind([result, on_done = std::move(on_done)]() mutable {
                               on_done(std::move(*result));
                             }));
  }

  SimulatedEtcd& server_;
  SimulatedProcess& process_;
  Lifetime lifetime_;
};

std::unique_ptr<KeyValueStore> SimulatedEtcd::create_client(SimulatedProcess& process) {
  return std::make_unique<Client>(*this, process);
}

void SimulatedEtcd::set_items(Items items) {
  items_ = std::move(items);
  history_.clear();
  compacted_revision_ = ++revision_;
  stall_watches();
}

void SimulatedEtcd::stall_watches() {
  for (const std::weak_ptr<Watch>& entry : std::exchange(watches_, {})) {
    if (const std::shared_ptr<Watch> watch = entry.lock()) {
      watch->next_revision = std::numeric_limits<Revision>::max();
    }
  }
}

void SimulatedEtcd::send_history(const std::shared_ptr<Watch>& watch) {
  if (!watch->is_ready || watch->next_revision > revision_ || watch->process.is_crashed()) {
    return;
  }
  Result<KeyValueStore::Update> update;
  for (auto entry = history_.lower_bound(watch->next_revision); entry != history_.end(); ++entry) {
    for (const KeyValueStore::Change& change : entry->second) {
      if (change.key >= watch->begin_key && change.key < watch->end_key &&
          (change.value || !are_deletions_omitted_)) {
        update->changes.push_back(change);
        update->transaction_count += update->revision != entry->first ? 1 : 0;
        update->revision = entry->first;
      }
    }
  }
  Random& random = world_.get_random("simulated_etcd");
  if (std::exchange(watch->next_revision, revision_ + 1) < compacted_revision_) {
    update = make_error(ErrorCode::kUnavailable, "simulated etcd has compacted the revision");
  } else if (update->changes.empty() || are_watches_skipping_) {
    return;
  } else if (!is_available_ ||
             !world_.get_network().is_reachable(kHost, watch->process.get_name()) ||
             random.draw_chance(options_.lost_reply_probability)) {
    update = make_error(ErrorCode::kUnavailable, "simulated etcd watch was interrupted");
    if (random.draw_chance(0.5)) {
      watch->is_ready = false;
      return;
    }
  }
  watch->is_ready = false;
  watch->process.post_completion(
      options_.latency.draw_latency(random),
      lifetime_.bind([this, entry = std::weak_ptr(watch), update = std::move(update)]() mutable {
        if (const std::shared_ptr<Watch> current = entry.lock()) {
          current->is_ready = update.has_value();
          send_history(current);
          current->on_update(std::move(update));
        }
      }));
}

KeyValueStore::Page SimulatedEtcd::read_range(const std::string& begin_key,
                                              const std::string& end_key, size_t limit) const {
  KeyValueStore::Page page{.revision = revision_};
  for (auto entry = items_.lower_bound(begin_key); entry != items_.end() && entry->first < end_key;
       ++entry) {
    if (++page.range_key_count <= limit) {
      page.items.push_back(entry->second);
    }
  }
  page.has_more = page.range_key_count > limit;
  return page;
}

Result<SimulatedEtcd::Revision> SimulatedEtcd::commit_transaction(
    const std::vector<KeyValueStore::Condition>& conditions,
    const std::vector<KeyValueStore::Change>& changes) {
  if (Result<> validity = validate_transaction(conditions, changes); !validity) {
    return tl::unexpected(validity.error());
  }
  for (const auto& condition : conditions) {
    const auto entry = items_.find(condition.key);
    const Revision revision = entry == items_.end() ? 0 : entry->second.revision;
    if (revision != condition.revision) {
      return make_error(ErrorCode::kFailedPrecondition, "key={} has revision={}, expected {}",
                        condition.key, revision, condition.revision);
    }
  }
  bool is_modified = false;
  for (const auto& change : changes) {
    if (change.value) {
      items_[change.key] = {change.key, *change.value, revision_ + 1};
    }
    is_modified |= change.value || items_.erase(change.key) > 0;
  }
  if (is_modified) {
    history_[++revision_] = changes;
    for (const std::weak_ptr<Watch>& entry : watches_) {
      if (const std::shared_ptr<Watch> watch = entry.lock()) {
        send_history(watch);
      }
    }
  }
  return revision_;
}

}  // namespace steadydisk
