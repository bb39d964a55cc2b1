#include "base/logging.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace steadydisk {

void start_asynchronous_logging(spdlog::level::level_enum level) {
  constexpr size_t kQueueCapacity = 1024;
  spdlog::init_thread_pool(kQueueCapacity, /*thread_count=*/1);
  auto logger = std::make_shared<spdlog::async_logger>(
      "steadydisk", std::make_shared<spdlog::sinks::stderr_sink_mt>(), spdlog::thread_pool(),
      spdlog::async_overflow_policy::overrun_oldest);
  logger->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  logger->set_level(level);
  spdlog::set_default_logger(std::move(logger));
}

}  // namespace steadydisk
