#include "sim/history/linearizability_checker.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include <algorithm>

namespace steadydisk::sim {
namespace {

struct Observation {
  const ReadRecord* read;
  WriteId value;
};

// A write and the reads that returned it are adjacent in every valid order. Such an order exists
// unless two clusters must each precede the other (Gibbons and Korach, "Testing shared memories").
struct Cluster {
  WriteId id;
  const WriteRecord* write;
  Tick earliest_completion;
  Tick latest_issue;

  bool has_taken_effect() const { return earliest_completion != kNever; }
  bool must_precede(const Cluster& other) const {
    return std::min(earliest_completion, write->fenced) < other.latest_issue ||
           write->precedes(*other.write);
  }
  void add_read(const ReadRecord& read) {
    earliest_completion = std::min(earliest_completion, read.completed);
    latest_issue = std::max(latest_issue, read.issued);
  }
};

class RegisterChecker {
 public:
  RegisterChecker(const History& history, const WriteIndex& index, SectorAddress sector)
      : history_(history), sector_(sector) {
    for (const WriteId id : index.list_writes(sector)) {
      const WriteRecord& write = history.writes[id];
      clusters_.push_back({id, &write, write.acknowledged, write.issued});
    }
  }

  Violation add_observation(const Observation& observation) {
    const ReadRecord& read = *observation.read;
    Cluster* source = nullptr;
    const Cluster* last_conflict = nullptr;
    for (Cluster& cluster : clusters_) {
      const bool is_match = observation.value == kZeroValue ? cluster.write->is_zeroes
                                                            : cluster.id == observation.value;
      if (!is_match || cluster.write->issued > read.completed) {
        continue;
      }
      Cluster extended = cluster;
      extended.add_read(read);
      if (const Cluster* conflict = find_conflict(extended)) {
        last_conflict = conflict;
      } else if (std::exchange(source, &cluster) != nullptr) {
        return std::nullopt;  // The source is ambiguous, so the read constrains nothing.
      }
    }
    if (source != nullptr) {
      source->add_read(read);
      return std::nullopt;
    }
    return fmt::format(
        "linearizability: {} returned {} at {}, which contradicts {}", format_read(read),
        format_value(history_, observation.value), format_sector(sector_),
        last_conflict == nullptr ? "its issue time" : format_write(history_, last_conflict->id));
  }

 private:
  const Cluster* find_conflict(const Cluster& cluster) const {
    const auto conflict = std::ranges::find_if(clusters_, [&](const Cluster& other) {
      return cluster.must_precede(other) && other.id != cluster.id && other.has_taken_effect() &&
             other.must_precede(cluster);
    });
    return conflict == clusters_.end() ? nullptr : &*conflict;
  }

  const History& history_;
  SectorAddress sector_;
  std::vector<Cluster> clusters_;
};

}  // namespace

Violation check_linearizability(const History& history, const WriteIndex& index) {
  absl::btree_map<SectorAddress, std::vector<Observation>> observations_by_sector;
  for (const ReadRecord& read : history.reads) {
    visit_sectors(read, [&](SectorAddress sector, WriteId value) {
      observations_by_sector[sector].push_back({&read, value});
    });
  }
  for (auto& [sector, observations] : observations_by_sector) {
    // Zeros come last, because the other reads narrow down their possible sources.
    std::ranges::stable_partition(observations, &Observation::value);
    RegisterChecker checker(history, index, sector);
    for (const Observation& observation : observations) {
      if (Violation violation = checker.add_observation(observation)) {
        return violation;
      }
    }
  }
  return std::nullopt;
}

}  // namespace steadydisk::sim
