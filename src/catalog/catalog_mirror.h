#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "catalog/catalog.pb.h"
#include "io/event_loop.h"
#include "io/key_value_store.h"

namespace steadydisk {

using EncodedCatalog = absl::btree_map<std::string, std::string>;

// A standby's copy of the catalog and the leader key. It reads both once, and then follows a watch.
// It starts over after any interruption, because the store may have been restored meanwhile.
//
// The copy can be arbitrarily old. The watch covers every key, so a skipped revision is evident,
// whichever program wrote it. A watch can also omit a revision's deletions, so the copy is current
// only once verify_records() succeeds.
class CatalogMirror {
 public:
  // `on_update` is called after each update of a consistent copy, and when the copy is discarded.
  // Its argument is false if only the leader key has changed. It may destroy the mirror.
  // `on_node_record` is optional, and gets each node record as it is read or changed.
  CatalogMirror(EventLoop& loop, KeyValueStore& store, Callback<bool> on_update,
                Callback<const proto::NodeRecord&> on_node_record = nullptr);

  // Null unless the records are those of the moment at which the leader key had this value.
  const KeyValueStore::Item* get_leader_key() const;
  const EncodedCatalog& get_records() const { return records_; }

  // Reports the leader key's revision in the store, which reveals a watch that has stalled.
  void expect_revision(KeyValueStore::Revision revision);
  // Waits until the copy has the store's current revision and number of records, or starts over.
  // The copy must be consistent. Another call, or a change of the records, drops `on_verified`.
  void verify_records(Callback<> on_verified);

 private:
  struct KeyRange {
    std::string begin_key;
    std::string end_key;
  };
  struct Verification {
    Verification(EventLoop& loop, Callback<> callback)
        : on_verified(std::move(callback)), timer(loop) {}

    Callback<> on_verified;
    std::optional<KeyValueStore::Revision> store_revision;  // At which the counts were equal.
    Timer timer;
    Lifetime lifetime;
  };

  void read_pages();
  void handle_page(KeyRange range, KeyValueStore::Page page);
  void split_range(KeyRange range);
  void handle_update(Result<KeyValueStore::Update> update);
  // Returns true if `change` concerns a record.
  bool apply_change(KeyValueStore::Change change, KeyValueStore::Revision revision);
  void count_stored_records();
  void finish_verification();
  void start_stall_timer();
  void handle_stall(KeyValueStore::Revision expected_revision);
  void restart_copy();

  EventLoop& loop_;
  KeyValueStore& store_;
  Callback<bool> on_update_;
  Callback<const proto::NodeRecord&> on_node_record_;
  EncodedCatalog records_;
  KeyValueStore::Item leader_key_;
  std::deque<KeyRange> unread_ranges_;
  size_t pending_read_count_ = 0;
  // The pages have different revisions. The watch replays every change after the lowest, so the
  // copy is consistent once `revision_` has reached the highest.
  KeyValueStore::Revision revision_ = 0;
  KeyValueStore::Revision highest_page_revision_ = 0;
  KeyValueStore::Revision expected_revision_ = 0;
  std::shared_ptr<void> watch_;
  std::optional<Verification> verification_;
  Timer retry_timer_;
  Timer stall_timer_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
