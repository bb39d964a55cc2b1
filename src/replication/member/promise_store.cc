#include "replication/member/promise_store.h"

#include <utility>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

// A voter with a better log refuses the first term, and wins the second.
constexpr Term kReservedTermCount = 2;

}  // namespace

PromiseStore::PromiseStore(BlockStore& store, StoredReplica& stored, Callback<> on_durable)
    : store_(store),
      stored_(stored),
      on_durable_(std::move(on_durable)),
      durable_term_(get_promised_term()),
      durable_reserved_term_(stored.get_metadata().reserved_term) {}

void PromiseStore::promise_term(Term term) {
  if (term > get_promised_term()) {
    store_promise(term, std::max(stored_.get_metadata().reserved_term,
                                 is_reservation_enabled_ ? term + kReservedTermCount : 0));
  }
}

void PromiseStore::enable_reservation() {
  if (!std::exchange(is_reservation_enabled_, true) && get_promised_term() != 0 &&
      get_reserved_term() < get_promised_term() + kReservedTermCount) {
    store_promise(get_promised_term(), get_promised_term() + kReservedTermCount);
  }
}

// The record that ends the reservation also has the promise, so no crash keeps only the former.
void PromiseStore::release_reservation() {
  is_reservation_enabled_ = false;
  if (stored_.get_metadata().reserved_term != 0) {
    count_rare_path<"replication.reservation_released">();
    ++release_count_;
    durable_reserved_term_ = 0;
    store_promise(get_promised_term(), /*reserved_term=*/0);
  }
}

void PromiseStore::store_promise(Term term, Term reserved_term) {
  ReplicaMetadata metadata = stored_.get_metadata();
  metadata.promised_term = term;
  metadata.reserved_term = reserved_term;
  stored_.set_metadata(std::move(metadata));
  store_.sync(lifetime_.bind([this, term, reserved_term, release_count = release_count_] {
    durable_term_ = term;
    durable_reserved_term_ = release_count == release_count_ ? reserved_term : 0;
    on_durable_();
  }));
}

}  // namespace steadydisk
