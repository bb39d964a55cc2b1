#pragma once

#include <map>
#include <string>
#include <tuple>

#include "manager/server/leader_context.h"

namespace steadydisk {

// Removes the holds that this leader has not seen renewed for kHoldSeconds. It uses only its own
// monotonic clock, so neither a clock's offset nor the time without a leader ends a hold.
class HoldExpirer {
 public:
  explicit HoldExpirer(const LeaderContext& context)
      : context_(context), timer_(context.runtime.loop) {}

  // Call once the catalog is loaded.
  void load_holds();
  // Call after the request has succeeded.
  void record_renewal(const proto::AccessSnapshots& request);

 private:
  using Key = std::tuple<VolumeId, std::string, uint64_t>;  // With the snapshot and the holder_id.

  void extend_hold(const Key& key);
  void remove_expired_holds();

  const LeaderContext& context_;
  std::map<Key, Instant> deadlines_;
  Timer timer_;
};

}  // namespace steadydisk
