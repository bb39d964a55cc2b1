#pragma once

#include <algorithm>

#include "store/block_store.h"

namespace steadydisk {

// A member's promise to refuse every primary below a term, and whether it survives a restart. A
// voter reserves its next terms in advance, so that an election waits for no device.
// journal/reserved-terms.md has the safety argument.
class PromiseStore {
 public:
  // `on_durable` is called from the event loop whenever a promise has become durable.
  PromiseStore(BlockStore& store, StoredReplica& stored, Callback<> on_durable);

  Term get_promised_term() const { return stored_.get_metadata().promised_term; }
  // At a restart, the highest term that the member may have used.
  Term get_reserved_term() const {
    return std::max(get_promised_term(), stored_.get_metadata().reserved_term);
  }
  bool is_promise_durable() const { return durable_term_ == get_promised_term(); }
  bool is_promise_reserved() const { return durable_reserved_term_ >= get_promised_term(); }

  // Does nothing unless `term` is above the promised one.
  void promise_term(Term term);
  // From now on, each promise reserves the terms after it. It needs cluster version 4.
  void enable_reservation();
  // A restart then needs no witness. Call it only outside a restart check, which may still depend
  // on the stored reservation.
  void release_reservation();

 private:
  void store_promise(Term term, Term reserved_term);

  BlockStore& store_;
  StoredReplica& stored_;
  Callback<> on_durable_;
  Term durable_term_;
  Term durable_reserved_term_;
  bool is_reservation_enabled_ = false;
  uint32_t release_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace steadydisk
