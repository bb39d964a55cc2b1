#pragma once

#include <spdlog/common.h>

namespace steadydisk {

// Makes spdlog's default logger write to stderr from its own thread. A caller never waits for
// stderr: a full queue drops its oldest lines. Queued lines are written at a normal exit.
void start_asynchronous_logging(spdlog::level::level_enum level = spdlog::level::info);

}  // namespace steadydisk
