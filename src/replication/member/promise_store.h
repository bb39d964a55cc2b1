#pragma once

#include "store/block_store.h"

namespace steadydisk {

// A member's promise to refuse every primary below a term, and whether it survives a restart.
class PromiseStore {
 public:
  // `on_durable` is called from the event loop whenever a promise has become durable.
  PromiseStore(BlockStore& store, StoredReplica& stored, Callback<> on_durable);

  Term get_promised_term() const { return stored_.get_metadata().promised_term; }
  bool is_promise_durable() const { return durable_term_ == get_promised_term(); }

  // Does nothing unless `term` is above the promised one.
  void promise_term(Term term);

 private:
  BlockStore& store_;
  StoredReplica& stored_;
  Callback<> on_durable_;
  Term durable_term_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
