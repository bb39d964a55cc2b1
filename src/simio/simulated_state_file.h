#pragma once

#include <string>

#include "io/state_file.h"
#include "simio/simulated_process.h"

namespace steadydisk {

// A state file that outlives the crashes of `process`. A crash drops the saves that have not yet
// taken effect; a save can take effect without its callback having run.
class SimulatedStateFile final : public StateFile {
 public:
  struct Options {
    LatencyModel latency{200us, 2ms};
    double save_error_probability = 0;
  };

  explicit SimulatedStateFile(SimulatedProcess& process) : process_(process) {}

  Options& get_options() { return options_; }
  const std::string& get_contents() const { return contents_; }
  // Simulates an old file, or a lost one if `contents` is empty.
  void set_contents(std::string contents);
  // Makes load() fail until the next save.
  void corrupt_contents() { is_corrupt_ = true; }

  Result<std::string> load() override;
  void save_parts(Parts contents, Callback<Result<>> on_done) override;

 private:
  SimulatedProcess& process_;
  Options options_;
  std::string contents_;
  bool is_corrupt_ = false;
  Duration last_save_time_{0};
  Lifetime lifetime_;
};

}  // namespace steadydisk
