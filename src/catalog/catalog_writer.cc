#include "catalog/catalog_writer.h"

#include <utility>

#include "base/check.h"
#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr Duration kRetryDelay = 50ms;
// etcd keeps the history of the last one or two intervals, each at most this long and this large.
constexpr Duration kCompactionInterval = 60s;
constexpr size_t kChangesPerCompaction = 100'000;
constexpr size_t kBytesPerCompaction = 64 << 20;
// The other half is headroom for the changes of one reservation.
constexpr size_t kFullTransactionBytes = KeyValueStore::kMaxTransactionBytes / 2;

}  // namespace

CatalogWriter::CatalogWriter(EventLoop& loop, KeyValueStore& store, Duration leader_timeout,
                             Callback<> on_deposed)
    : loop_(loop),
      store_(store),
      leader_timeout_(leader_timeout),
      on_deposed_(std::move(on_deposed)),
      transactions_(1),
      send_timer_(loop),
      expiry_timer_(loop) {}

void CatalogWriter::start_committing(Leadership leadership) {
  leadership_ = std::move(leadership);
  compaction_time_ = loop_.get_time();
  compaction_revision_ = leadership_.revision;
  if (transactions_.front().changes.empty() && transactions_.front().callbacks.empty()) {
    transactions_.pop_front();
  }
  start_timers();
}

void CatalogWriter::reserve_changes(size_t change_count) {
  STEADYDISK_CHECK(change_count <= kMaxAtomicChanges, "change_count={}", change_count);
  if (transactions_.empty()) {
    send_timer_.start(0ns, [this] { send_next_transaction(); });
  }
  if (transactions_.empty() || transactions_.back().is_sent ||
      transactions_.back().changes.size() + change_count > kMaxAtomicChanges ||
      transactions_.back().size_bytes > kFullTransactionBytes) {
    transactions_.emplace_back();
  }
  reserved_change_count_ = change_count;
}

void CatalogWriter::replace_record(const std::string& old_key, std::string value) {
  reserve_changes(2);
  add_change(old_key, std::nullopt);
  add_change(convert_to_utf8(old_key), std::move(value));
}

void CatalogWriter::add_change(std::string key, std::optional<std::string> value) {
  if (reserved_change_count_ == 0) {
    reserve_changes(1);
  }
  --reserved_change_count_;
  transactions_.back().set_change(std::move(key), std::move(value));
}

void CatalogWriter::add_prerequisite(std::string key, std::string value) {
  if (transactions_.empty() || transactions_.back().is_sent) {
    reserve_changes(0);
  }
  auto transaction = std::prev(transactions_.end());
  if (!transaction->changes.contains(key) &&
      (transaction->changes.size() + reserved_change_count_ >= kMaxAtomicChanges ||
       transaction->size_bytes + value.size() > kFullTransactionBytes)) {
    transaction = transactions_.emplace(transaction);
  }
  transaction->set_change(std::move(key), std::move(value));
}

void CatalogWriter::Transaction::set_change(std::string key, std::optional<std::string> value) {
  if (const auto replaced = changes.find(key); replaced != changes.end()) {
    size_bytes -= key.size() + (replaced->second ? replaced->second->size() : 0);
  }
  size_bytes += key.size() + (value ? value->size() : 0);
  changes.insert_or_assign(std::move(key), std::move(value));
}

void CatalogWriter::run_when_durable(Callback<> callback) {
  if (transactions_.empty() || transactions_.back().is_renewal) {
    callback();
  } else {
    transactions_.back().callbacks.push_back(std::move(callback));
  }
}

void CatalogWriter::send_next_transaction() {
  if (transactions_.empty()) {
    transactions_.push_back({.is_renewal = true});
  }
  reserved_change_count_ = 0;
  transactions_.front().is_sent = true;
  send_time_ = loop_.get_time();
  leadership_.record.set_sequence(leadership_.record.sequence() + 1);
  send_transaction();
}

void CatalogWriter::send_transaction() {
  std::vector<KeyValueStore::Change> changes{{kLeaderKey, leadership_.record.SerializeAsString()}};
  for (const auto& [key, value] : transactions_.front().changes) {
    changes.push_back({key, value});
  }
  store_.commit_transaction({{kLeaderKey, leadership_.revision}}, std::move(changes),
                            lifetime_.bind([this](const Result<KeyValueStore::Revision>& revision) {
                              if (revision) {
                                finish_transaction(*revision);
                              } else if (revision.error().code != ErrorCode::kFailedPrecondition) {
                                transactions_.front().is_ambiguous = true;
                                send_timer_.start(kRetryDelay, [this] { send_transaction(); });
                              } else if (transactions_.front().is_ambiguous) {
                                resolve_ambiguous_transaction();
                              } else {
                                step_down();
                              }
                            }));
}

// The leader key has changed, so no copy of the transaction can commit from now on. The key's value
// shows whether one of them changed it.
void CatalogWriter::resolve_ambiguous_transaction() {
  read_leader_key(store_, lifetime_.bind([this](const Result<KeyValueStore::Item>& item) {
    if (!item) {
      send_timer_.start(kRetryDelay, [this] { resolve_ambiguous_transaction(); });
    } else if (item->value == leadership_.record.SerializeAsString()) {
      count_rare_path<"catalog.ambiguous_commit">();
      finish_transaction(item->revision);
    } else {
      step_down();
    }
  }));
}

void CatalogWriter::finish_transaction(KeyValueStore::Revision revision) {
  // After a pause of this process, the reply can be handled before the overdue expiry timer.
  if (loop_.get_time() - send_time_ >= leader_timeout_) {
    step_down();
    return;
  }
  leadership_.revision = revision;
  std::vector<Callback<>> callbacks = std::move(transactions_.front().callbacks);
  uncompacted_change_count_ += transactions_.front().changes.size();
  uncompacted_bytes_ += transactions_.front().size_bytes;
  transactions_.pop_front();
  start_timers();
  if (loop_.get_time() - compaction_time_ >= kCompactionInterval ||
      uncompacted_change_count_ >= kChangesPerCompaction ||
      uncompacted_bytes_ >= kBytesPerCompaction) {
    uncompacted_change_count_ = 0;
    uncompacted_bytes_ = 0;
    compaction_time_ = loop_.get_time();
    store_.compact_history(std::exchange(compaction_revision_, revision));
  }
  for (Callback<>& callback : callbacks) {
    callback();
  }
}

void CatalogWriter::start_timers() {
  expiry_timer_.start(leader_timeout_, [this] { step_down(); });
  send_timer_.start(transactions_.empty() ? leader_timeout_ / 5 : 0ns,
                    [this] { send_next_transaction(); });
}

void CatalogWriter::step_down() {
  count_rare_path<"catalog.step_down">();
  lifetime_.reset();
  send_timer_.cancel();
  expiry_timer_.cancel();
  std::exchange(on_deposed_, nullptr)();
}

}  // namespace steadydisk
