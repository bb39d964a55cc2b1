#pragma once

#include <string>

#include "catalog/catalog.pb.h"
#include "io/key_value_store.h"
#include "io/runtime.h"

namespace steadydisk {

// The value and revision with which a manager has won the leader key.
struct Leadership {
  proto::LeaderRecord record;
  KeyValueStore::Revision revision = 0;
};

// Reads the leader key. An absent key has revision zero.
void read_leader_key(KeyValueStore& store, Callback<Result<KeyValueStore::Item>> on_done);

// The sequence in a value of the leader key, or zero. Each transaction raises it by one, an
// election included.
uint64_t parse_leader_sequence(const std::string& value);

// Takes the leader key by compare-and-swap when it is absent, or has not changed for
// `leader_timeout`, or for half of that if it has this manager's name. The timeout affects only
// availability, because every transaction is conditional on the key.
class LeaderElection {
 public:
  LeaderElection(Runtime runtime, KeyValueStore& store, std::string name, Duration leader_timeout);

  // Polls until it has won. Call it again after losing leadership.
  // `on_poll` gets the leader key each time it has been read, and whether the leader has missed a
  // renewal.
  void start_campaign(Callback<Leadership> on_elected,
                      Callback<const KeyValueStore::Item&, bool> on_poll);
  // Reports a leader key that a watch has delivered, which saves polls.
  void record_renewal(const KeyValueStore::Item& item);

 private:
  void poll_leader_key();
  void schedule_poll();
  // The leader renews five times in each timeout.
  Duration get_silence_threshold() const { return leader_timeout_ * 3 / 10; }
  void observe_holder(const KeyValueStore::Item& item);
  // Release 0.1.0 takes a key with its own name at once. If it cannot load the catalog and is
  // restarted, the key therefore keeps changing although nobody leads.
  bool is_holder_restarting() const {
    return brief_session_count_ >= 3 && holder_.name() != record_.name();
  }
  bool is_vacant(const KeyValueStore::Item& item);
  void claim_leader_key(const KeyValueStore::Item& item);

  Runtime runtime_;
  KeyValueStore& store_;
  Duration leader_timeout_;
  proto::LeaderRecord record_;  // Of the latest claim.
  Callback<Leadership> on_elected_;
  Callback<const KeyValueStore::Item&, bool> on_poll_;
  bool has_led_ = false;
  KeyValueStore::Revision observed_revision_ = 0;
  Instant observed_time_;
  proto::LeaderRecord holder_;  // As last seen.
  Instant session_start_time_;
  int brief_session_count_ = 0;  // The holder's, in a row, before its present one.
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
