#include "sim/cluster/simulation_log.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

#include <cstdio>

#include "sim/history/history.h"

namespace steadydisk::sim {

class SimulationLog::Sink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit Sink(const SimulationLog& log) : log_(log) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    std::string_view source = "simulator";
    if (log_.cluster_ != nullptr) {
      for (Host* host : log_.cluster_->get_hosts()) {
        source = host->get_process().is_executing() ? host->get_name() : source;
      }
    }
    fmt::print("{:>10} {:<9} {}\n", format_tick(log_.world_.get_elapsed_time().count()), source,
               message.payload);
    flush_();  // The next event may abort the process.
  }
  void flush_() override { std::fflush(stdout); }

  const SimulationLog& log_;
};

SimulationLog::SimulationLog(const SimulatedWorld& world, spdlog::level::level_enum level)
    : world_(world), previous_logger_(spdlog::default_logger()) {
  auto logger = std::make_shared<spdlog::logger>("simulation", std::make_shared<Sink>(*this));
  logger->set_level(level);
  spdlog::set_default_logger(std::move(logger));
}

SimulationLog::~SimulationLog() { spdlog::set_default_logger(previous_logger_); }

}  // namespace steadydisk::sim
