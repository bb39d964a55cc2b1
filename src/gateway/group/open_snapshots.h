#pragma once

#include <cstdint>
#include <set>
#include <utility>

#include "base/callback.h"
#include "control/control.pb.h"
#include "group/types.h"

namespace steadydisk {

// The snapshots that a gateway's clients are using. The manager refuses to delete them.
class OpenSnapshots {
  using Entries = std::multiset<std::pair<uint64_t, SnapshotEpoch>>;

 public:
  // Lists one snapshot while it exists. It must not outlive the set.
  class Hold {
   public:
    Hold(OpenSnapshots& owner, uint64_t volume_id, SnapshotEpoch epoch)
        : owner_(owner), entry_(owner.entries_.emplace(volume_id, epoch)) {
      owner_.on_change();
    }
    Hold(const Hold&) = delete;
    Hold& operator=(const Hold&) = delete;
    ~Hold() {
      owner_.entries_.erase(entry_);
      owner_.on_change();
    }

    SnapshotEpoch get_epoch() const { return entry_->second; }

   private:
    OpenSnapshots& owner_;
    Entries::iterator entry_;
  };

  void copy_to(proto::GatewayHeartbeat& heartbeat) const {
    for (auto entry = entries_.begin(); entry != entries_.end();
         entry = entries_.upper_bound(*entry)) {
      proto::OpenSnapshot& snapshot = *heartbeat.add_open_snapshots();
      snapshot.set_volume_id(entry->first);
      snapshot.set_epoch(entry->second);
    }
  }

  Callback<> on_change = [] {};  // It must only schedule work.

 private:
  Entries entries_;
};

}  // namespace steadydisk
