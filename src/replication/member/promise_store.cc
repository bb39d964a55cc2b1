#include "replication/member/promise_store.h"

#include <utility>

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
    store_promise(term);
  }
}

void PromiseStore::enable_reservation() {
  if (!std::exchange(is_reservation_enabled_, true) && get_promised_term() != 0 &&
      get_reserved_term() < get_promised_term() + kReservedTermCount) {
    store_promise(get_promised_term());
  }
}

void PromiseStore::store_promise(Term term) {
  ReplicaMetadata metadata = stored_.get_metadata();
  metadata.promised_term = term;
  if (is_reservation_enabled_) {
    metadata.reserved_term = std::max(metadata.reserved_term, term + kReservedTermCount);
  }
  const Term reserved_term = metadata.reserved_term;
  stored_.set_metadata(std::move(metadata));
  store_.sync(lifetime_.bind([this, term, reserved_term] {
    durable_term_ = term;
    durable_reserved_term_ = reserved_term;
    on_durable_();
  }));
}

}  // namespace steadydisk
