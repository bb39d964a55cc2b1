#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "bench/report/statistics.h"
#include "control/admin.pb.h"

namespace steadydisk::bench {

// The gateways' stage histograms and late-write counts over time, summed over all gateways. They
// report every 0.5 s, so an interval's figures lag by up to that.
class GatewayHistory {
 public:
  void record_status(Instant time, const proto::ClusterStatus& status);
  // Fills the phase's `stages` and `late_write_counts`.
  void describe_phase(PhaseSummary& phase) const;

 private:
  template <typename Key>
  using Counts = absl::btree_map<Key, uint64_t>;
  struct Totals {
    Instant time;
    absl::btree_map<std::string, Counts<uint64_t>> buckets_by_stage;  // By upper bound in us.
    Counts<std::string> late_write_counts;
  };

  Totals find_totals(Instant time) const;

  std::vector<Totals> totals_;
};

}  // namespace steadydisk::bench
