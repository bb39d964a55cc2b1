#pragma once

#include <algorithm>
#include <map>

#include "io/event_loop.h"
#include "io/key_value_store.h"

namespace steadydisk {

// Replaces etcd for one manager on a real event loop. Its watches stall, which a watch may do.
class MemoryKeyValueStore final : public KeyValueStore {
 public:
  explicit MemoryKeyValueStore(EventLoop& loop) : loop_(loop) {}

  void read_range(std::string begin_key, std::string end_key, size_t limit,
                  Callback<Result<Page>> on_done) override {
    Page page{.revision = revision_};
    for (auto entry = items_.lower_bound(begin_key); entry != items_.lower_bound(end_key);
         ++entry) {
      if (page.range_key_count++ < limit) {
        page.items.push_back(entry->second);
      }
    }
    page.has_more = page.range_key_count > limit;
    post_result(std::move(on_done), std::move(page));
  }
  void commit_transaction(std::vector<Condition> conditions, std::vector<Change> changes,
                          Callback<Result<Revision>> on_done) override {
    if (!std::ranges::all_of(conditions, [this](const Condition& condition) {
          const auto entry = items_.find(condition.key);
          return condition.revision == (entry != items_.end() ? entry->second.revision : 0);
        })) {
      post_result(std::move(on_done),
                  make_error(ErrorCode::kFailedPrecondition, "a condition does not hold"));
      return;
    }
    const Revision next_revision = revision_ + 1;
    for (const Change& change : changes) {
      if (change.value) {
        items_[change.key] = {change.key, *change.value, next_revision};
      }
      if (change.value || items_.erase(change.key) > 0) {
        revision_ = next_revision;
      }
    }
    post_result(std::move(on_done), revision_);
  }
  std::shared_ptr<void> watch_range(std::string /*begin_key*/, std::string /*end_key*/,
                                    Revision /*first_revision*/,
                                    Callback<Result<Update>> /*on_update*/) override {
    return std::make_shared<char>();
  }
  void compact_history(Revision /*revision*/) override {}
  void probe_servers(Callback<std::vector<ServerStatus>> on_done) override {
    post_result(std::move(on_done), std::vector<ServerStatus>{{"memory", /*is_up=*/true}});
  }

 private:
  void post_result(auto on_done, auto result) {
    loop_.post(lifetime_.bind([on_done = std::move(on_done), result = std::move(result)]() mutable {
      on_done(std::move(result));
    }));
  }

  EventLoop& loop_;
  std::map<std::string, Item> items_;
  Revision revision_ = 1;
  Lifetime lifetime_;
};

}  // namespace steadydisk
