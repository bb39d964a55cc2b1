#include "catalog/catalog_mirror.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <string_view>
#include <utility>

#include "base/rare_path.h"
#include "catalog/catalog_keys.h"

namespace steadydisk {
namespace {

constexpr size_t kPageSize = 4000;
constexpr size_t kMaxPendingReads = 8;
constexpr Duration kRetryDelay = 100ms;
// Longer than etcd takes to replay a batch of history to a watch that is behind.
constexpr Duration kStallTimeout = 1500ms;

// The leader key sorts after the records.
std::string get_end_key() { return std::string(kLeaderKey) + '\0'; }

}  // namespace

CatalogMirror::CatalogMirror(EventLoop& loop, KeyValueStore& store, Callback<bool> on_update,
                             Callback<const proto::NodeRecord&> on_node_record)
    : loop_(loop),
      store_(store),
      on_update_(std::move(on_update)),
      on_node_record_(std::move(on_node_record)),
      retry_timer_(loop),
      stall_timer_(loop) {
  unread_ranges_.push_back({kLeaderKey, get_end_key()});
  read_pages();
}

const KeyValueStore::Item* CatalogMirror::get_leader_key() const {
  return watch_ && revision_ >= highest_page_revision_ ? &leader_key_ : nullptr;
}

void CatalogMirror::read_pages() {
  for (; pending_read_count_ < kMaxPendingReads && !unread_ranges_.empty(); ++pending_read_count_) {
    const KeyRange range = std::move(unread_ranges_.front());
    unread_ranges_.pop_front();
    store_.read_range(range.begin_key, range.end_key, kPageSize,
                      lifetime_.bind([this, range](Result<KeyValueStore::Page> page) {
                        --pending_read_count_;
                        if (page) {
                          handle_page(range, std::move(*page));
                        } else {
                          unread_ranges_.push_back(range);
                          retry_timer_.start(kRetryDelay, [this] { read_pages(); });
                        }
                      }));
  }
}

void CatalogMirror::handle_page(KeyRange range, KeyValueStore::Page page) {
  // The leader key is read first, so the watch delivers each of its later values.
  if (revision_ == 0) {
    revision_ = page.revision;
    unread_ranges_.push_back({kRecordKeyBegin, kRecordKeyEnd});
  }
  highest_page_revision_ = std::max(highest_page_revision_, page.revision);
  if (page.has_more) {
    range.begin_key = page.items.back().key + '\0';
    split_range(std::move(range));
  }
  read_pages();
  for (KeyValueStore::Item& item : page.items) {
    apply_change({std::move(item.key), std::move(item.value)}, item.revision);
  }
  if (pending_read_count_ == 0) {
    watch_ = store_.watch_range(
        std::string(1, '\0'), "\xff", revision_ + 1,
        [this](Result<KeyValueStore::Update> update) { handle_update(std::move(update)); });
    start_stall_timer();
    if (get_leader_key() != nullptr) {
      on_update_(true);
    }
  }
}

// For each page, etcd counts every key of the range, so paging through one long range takes
// quadratic time. The numerous kinds of keys continue with a decimal volume id.
void CatalogMirror::split_range(KeyRange range) {
  for (const std::string_view kind : {"snapshot", "stripe", "volume"}) {
    for (int digits = 10; digits < 100; ++digits) {
      std::string key = fmt::format("{}{}/{}", kRecordKeyBegin, kind, digits);
      if (range.begin_key < key && key < range.end_key) {
        unread_ranges_.push_back({std::exchange(range.begin_key, key), key});
      }
    }
  }
  unread_ranges_.push_back(std::move(range));
}

void CatalogMirror::handle_update(Result<KeyValueStore::Update> update) {
  if (!update) {
    spdlog::info("reading the catalog again: {}", update.error().message);
    restart_copy();
    return;
  }
  // A watch of etcd 3.4 can skip compacted revisions without an error (etcd-io/etcd#17529).
  if (update->revision != revision_ + update->transaction_count) {
    spdlog::info("reading the catalog again: the watch has a gap after revision={}", revision_);
    restart_copy();
    return;
  }
  bool are_records_changed = false;
  for (KeyValueStore::Change& change : update->changes) {
    are_records_changed |= apply_change(std::move(change), update->revision);
  }
  revision_ = update->revision;
  expected_revision_ = revision_ >= expected_revision_ ? 0 : expected_revision_;
  start_stall_timer();
  if (verification_ && verification_->store_revision &&
      revision_ >= *verification_->store_revision) {
    verification_->timer.start(0s, [this] { finish_verification(); });
  }
  if (get_leader_key() != nullptr) {
    on_update_(are_records_changed);
  }
}

bool CatalogMirror::apply_change(KeyValueStore::Change change, KeyValueStore::Revision revision) {
  if (change.key == kLeaderKey) {
    leader_key_ = change.value ? KeyValueStore::Item{kLeaderKey, *change.value, revision}
                               : KeyValueStore::Item{};
  }
  if (change.key < kRecordKeyBegin || change.key >= kRecordKeyEnd) {
    return false;
  }
  verification_.reset();
  if (change.value) {
    if (on_node_record_ && change.key.starts_with(kNodeKeyBegin)) {
      if (proto::NodeRecord node; node.ParseFromString(*change.value)) {
        on_node_record_(node);
      }
    }
    records_.insert_or_assign(std::move(change.key), std::move(*change.value));
  } else {
    records_.erase(change.key);
  }
  return true;
}

void CatalogMirror::expect_revision(KeyValueStore::Revision revision) {
  expected_revision_ = revision;
  if (watch_ && (!stall_timer_.is_pending() || revision == leader_key_.revision)) {
    start_stall_timer();
  }
}

void CatalogMirror::verify_records(Callback<> on_verified) {
  verification_.emplace(loop_, std::move(on_verified));
  count_stored_records();
}

// A compaction keeps the last put of each existing key. So a copy without a skipped revision has
// every stored record, and an equal count proves that it has no other.
void CatalogMirror::count_stored_records() {
  store_.read_range(
      kRecordKeyBegin, kRecordKeyEnd, 1,
      verification_->lifetime.bind([this](const Result<KeyValueStore::Page>& page) {
        if (!page) {
          verification_->timer.start(kRetryDelay, [this] { count_stored_records(); });
        } else if (page->range_key_count != records_.size()) {
          spdlog::info("reading the catalog again: the copy has record_count={}, expected {}",
                       records_.size(), page->range_key_count);
          restart_copy();
        } else if (revision_ < page->revision) {
          verification_->store_revision = page->revision;
          verification_->timer.start(kStallTimeout,
                                     [this, revision = page->revision] { handle_stall(revision); });
        } else {
          finish_verification();
        }
      }));
}

void CatalogMirror::finish_verification() {
  Callback<> on_verified = std::move(verification_->on_verified);
  verification_.reset();
  on_verified();
}

void CatalogMirror::start_stall_timer() {
  const KeyValueStore::Item* item = get_leader_key();
  if (item != nullptr && (expected_revision_ == 0 || item->revision == expected_revision_)) {
    stall_timer_.cancel();
    return;
  }
  stall_timer_.start(kStallTimeout, [this] { handle_stall(expected_revision_); });
}

void CatalogMirror::handle_stall(KeyValueStore::Revision expected_revision) {
  spdlog::info("reading the catalog again: the watch is at revision={}, expected {}", revision_,
               expected_revision);
  restart_copy();
}

void CatalogMirror::restart_copy() {
  count_rare_path<"catalog.mirror_restarted">();
  watch_.reset();
  verification_.reset();
  stall_timer_.cancel();
  records_.clear();
  leader_key_ = {};
  revision_ = highest_page_revision_ = 0;
  unread_ranges_.push_back({kLeaderKey, get_end_key()});
  retry_timer_.start(kRetryDelay, [this] { read_pages(); });
  on_update_(true);
}

}  // namespace steadydisk
