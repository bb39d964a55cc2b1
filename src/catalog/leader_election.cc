#include "catalog/leader_election.h"

#include <utility>

#include "catalog/catalog_keys.h"

namespace steadydisk {
namespace {

// A leadership that lasts fewer multiples of leader_timeout is brief.
constexpr int kMinStableTimeoutCount = 3;

}  // namespace

void read_leader_key(KeyValueStore& store, Callback<Result<KeyValueStore::Item>> on_done) {
  store.read_range(kLeaderKey, std::string(kLeaderKey) + '\0', 1,
                   [on_done = std::move(on_done)](const Result<KeyValueStore::Page>& page) mutable {
                     on_done(page.map([](const KeyValueStore::Page& found) {
                       return found.items.empty() ? KeyValueStore::Item{} : found.items.front();
                     }));
                   });
}

uint64_t parse_leader_sequence(const std::string& value) {
  proto::LeaderRecord record;
  return record.ParseFromString(value) ? record.sequence() : 0;
}

LeaderElection::LeaderElection(Runtime runtime, KeyValueStore& store, std::string name,
                               Duration leader_timeout)
    : runtime_(runtime), store_(store), leader_timeout_(leader_timeout), timer_(runtime.loop) {
  record_.set_name(std::move(name));
}

void LeaderElection::start_campaign(Callback<Leadership> on_elected,
                                    Callback<const KeyValueStore::Item&, bool> on_poll) {
  on_elected_ = std::move(on_elected);
  on_poll_ = std::move(on_poll);
  observed_revision_ = 0;
  holder_.Clear();
  poll_leader_key();
}

void LeaderElection::poll_leader_key() {
  read_leader_key(store_, lifetime_.bind([this](const Result<KeyValueStore::Item>& item) {
    // The leader cannot renew during an outage either, so the timeout then starts again.
    const KeyValueStore::Revision revision = item ? item->revision : 0;
    const Instant now = runtime_.loop.get_time();
    if (std::exchange(observed_revision_, revision) != revision) {
      observed_time_ = now;
    }
    if (item) {
      observe_holder(*item);
      on_poll_(*item, now - observed_time_ >= get_silence_threshold());
    }
    if (item && is_vacant(*item)) {
      claim_leader_key(*item);
    } else {
      schedule_poll();
    }
  }));
}

void LeaderElection::schedule_poll() {
  timer_.start(leader_timeout_ / 20, [this] { poll_leader_key(); });
}

void LeaderElection::observe_holder(const KeyValueStore::Item& item) {
  proto::LeaderRecord holder;
  holder.ParseFromString(item.value);
  const Instant now = runtime_.loop.get_time();
  const bool is_brief = now - session_start_time_ < kMinStableTimeoutCount * leader_timeout_;
  if (holder.name() != holder_.name() || !is_brief) {
    brief_session_count_ = 0;
  } else if (holder.session_id() != holder_.session_id()) {
    ++brief_session_count_;
  }
  if (holder.session_id() != holder_.session_id()) {
    session_start_time_ = now;
  }
  holder_ = std::move(holder);
}

void LeaderElection::record_renewal(const KeyValueStore::Item& item) {
  const KeyValueStore::Revision revision = item.revision;
  // The first poll decides whether the key is this manager's own.
  if (observed_revision_ != 0 && revision > observed_revision_ && timer_.is_pending()) {
    observed_revision_ = revision;
    observed_time_ = runtime_.loop.get_time();
    observe_holder(item);
    timer_.start(is_holder_restarting() ? 0ns : get_silence_threshold(),
                 [this] { poll_leader_key(); });
  }
}

bool LeaderElection::is_vacant(const KeyValueStore::Item& item) {
  if (item.revision == 0 || is_holder_restarting()) {
    return true;
  }
  proto::LeaderRecord holder;
  const bool has_own_name = holder.ParseFromString(item.value) && holder.name() == record_.name();
  if (has_own_name && holder.session_id() == record_.session_id()) {
    return true;
  }
  // The holder is probably this manager's predecessor. If this manager is a clone, the holder
  // renews the key twice within the shorter timeout.
  return runtime_.loop.get_time() - observed_time_ >=
         (has_own_name && !has_led_ ? leader_timeout_ / 2 : leader_timeout_);
}

void LeaderElection::claim_leader_key(const KeyValueStore::Item& item) {
  record_.set_sequence(parse_leader_sequence(item.value) + 1);
  record_.set_session_id(runtime_.get_random("leader_election").draw_bits());
  proto::LeaderRecord predecessor;
  record_.set_order_epoch(predecessor.ParseFromString(item.value) && predecessor.order_epoch() != 0
                              ? predecessor.order_epoch()
                              : record_.session_id());
  store_.commit_transaction({{kLeaderKey, item.revision}},
                            {{kLeaderKey, record_.SerializeAsString()}},
                            lifetime_.bind([this](const Result<KeyValueStore::Revision>& revision) {
                              if (!revision) {
                                schedule_poll();
                                return;
                              }
                              has_led_ = true;
                              std::exchange(on_elected_, nullptr)({record_, *revision});
                            }));
}

}  // namespace steadydisk
