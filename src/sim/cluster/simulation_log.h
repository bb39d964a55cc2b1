#pragma once

#include <spdlog/spdlog.h>

#include <memory>

#include "sim/cluster/cluster.h"

namespace steadydisk::sim {

// While it exists, spdlog's default logger prints to standard output, with the virtual time and
// the host whose event loop is running.
class SimulationLog {
 public:
  SimulationLog(const SimulatedWorld& world, spdlog::level::level_enum level);
  ~SimulationLog();

  // Null while no cluster is fully constructed.
  void set_cluster(const Cluster* cluster) { cluster_ = cluster; }

 private:
  class Sink;

  const SimulatedWorld& world_;
  const Cluster* cluster_ = nullptr;
  std::shared_ptr<spdlog::logger> previous_logger_;
};

}  // namespace steadydisk::sim
