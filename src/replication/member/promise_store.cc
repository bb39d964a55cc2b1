#include "replication/member/promise_store.h"

namespace steadydisk {

PromiseStore::PromiseStore(BlockStore& store, StoredReplica& stored, Callback<> on_durable)
    : store_(store),
      stored_(stored),
      on_durable_(std::move(on_durable)),
      durable_term_(get_promised_term()) {}

void PromiseStore::promise_term(Term term) {
  if (term <= get_promised_term()) {
    return;
  }
  ReplicaMetadata metadata = stored_.get_metadata();
  metadata.promised_term = term;
  stored_.set_metadata(std::move(metadata));
  store_.sync(lifetime_.bind([this, term] {
    durable_term_ = term;
    on_durable_();
  }));
}

}  // namespace steadydisk
