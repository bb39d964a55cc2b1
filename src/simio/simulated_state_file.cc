#include "simio/simulated_state_file.h"

#include <algorithm>

namespace steadydisk {

void SimulatedStateFile::set_contents(std::string contents) {
  contents_ = std::move(contents);
  is_corrupt_ = false;
}

Result<std::string> SimulatedStateFile::load() {
  if (is_corrupt_) {
    return make_error(ErrorCode::kCorruption, "simulated state file fails its checksum");
  }
  return contents_;
}

void SimulatedStateFile::save_parts(Parts contents, Callback<Result<>> on_done) {
  SimulatedWorld& world = process_.get_world();
  const Duration now = world.get_elapsed_time();
  last_save_time_ = std::max(last_save_time_, now) +
                    options_.latency.draw_latency(world.get_random("simulated_state_file"));
  auto finish = [this, contents = std::move(contents), on_done = std::move(on_done)]() mutable {
    Result<> result;
    if (process_.get_world()
            .get_random("simulated_state_file")
            .draw_chance(options_.save_error_probability)) {
      result = make_error(ErrorCode::kIoError, "simulated state file write error");
    } else {
      set_contents(join_parts(contents));
    }
    process_.post_completion(
        options_.latency.minimum,
        lifetime_.bind([on_done = std::move(on_done), result]() mutable { on_done(result); }));
  };
  world.schedule_event(last_save_time_ - now,
                       lifetime_.bind(process_.get_lifetime().bind(std::move(finish))));
}

}  // namespace steadydisk
