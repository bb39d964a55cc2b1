#include "bench/harness/peer_run.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <nlohmann/json.hpp>

#include <array>
#include <cstdio>

#include "bench/harness/host.h"

namespace steadydisk::bench {
namespace {

using Json = nlohmann::json;

// Returns the standard output.
Result<std::string> run_command(const std::vector<std::string>& arguments) {
  const std::string command =
      absl::StrJoin(arguments, " ", [](std::string* output, const std::string& argument) {
        absl::StrAppend(output, "'", absl::StrReplaceAll(argument, {{"'", "'\\''"}}), "'");
      });
  FILE* stream = popen(command.c_str(), "re");
  std::string output;
  std::array<char, 4096> buffer{};
  while (stream != nullptr && std::feof(stream) == 0 && std::ferror(stream) == 0) {
    output.append(buffer.data(), std::fread(buffer.data(), 1, buffer.size(), stream));
  }
  if (stream == nullptr || pclose(stream) != 0) {
    return make_error(ErrorCode::kIoError, "the peer command failed: {}", command);
  }
  return output;
}

// fio and its engines print messages before the JSON object.
template <typename Function>
auto decode_output(std::string_view program, const std::string& output, Function decode_json)
    -> Result<decltype(decode_json(Json()))> {
  try {
    return decode_json(Json::parse(output.substr(std::min(output.find('{'), output.size()))));
  } catch (const Json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "invalid output of {}: {}", program,
                      error.what());
  }
}

}  // namespace

Result<> PeerRun::start_cluster(const std::filesystem::path& parent, const ClusterShape& shape) {
  return check_available_space(parent, shape.node_count * shape.capacity_bytes, 0)
      .and_then([&] { return create_temporary_directory(parent); })
      .and_then([&](const std::filesystem::path& directory) {
        directory_ = directory;
        return run_command({driver_path_, "up", directory_ / "peer",
                            fmt::to_string(shape.node_count), fmt::to_string(shape.capacity_bytes),
                            fmt::to_string(shape.disk_count), fmt::to_string(shape.disk_bytes)});
      })
      .and_then([&](const std::string& output) {
        return decode_output(driver_path_, output, [&](const Json& json) {
          json.at("daemon_pids").get_to(daemon_pids_);
          json.at("fio_command").get_to(fio_command_);
          return json.at("disk_option").get_to(disk_option_);
        });
      })
      .and_then([&](const std::string&) {
        return run_fio({"--rw=write", "--bs=1m", "--iodepth=4"}, shape.disk_count);
      })
      .map([](const std::string&) {});
}

Result<PeerMeasurement> PeerRun::measure_traffic(const ClosedLoopTraffic& traffic,
                                                 uint32_t disk_count, Duration warm_up_duration,
                                                 Duration duration) const {
  const double initial_cpu_seconds = sum_cpu_seconds();
  const auto output =
      run_fio({traffic.is_sequential ? "--rw=rw" : "--rw=randrw",
               fmt::format("--rwmixwrite={:.0f}", 100 * traffic.write_fraction),
               fmt::format("--bs={}", traffic.request_bytes),
               fmt::format("--iodepth={}", traffic.queue_depth), "--time_based", "--norandommap",
               fmt::format("--ramp_time={}ms", warm_up_duration / 1ms),
               fmt::format("--runtime={}ms", duration / 1ms)},
              disk_count);
  const double cpu_seconds = sum_cpu_seconds() - initial_cpu_seconds;
  return output.and_then([&](const std::string& text) {
    return decode_output("fio", text, [&](const Json& json) {
      const Json& reads = json.at("jobs").at(0).at("read");
      const Json& writes = json.at("jobs").at(0).at("write");
      return PeerMeasurement{
          .iops = reads.at("iops").get<double>() + writes.at("iops").get<double>(),
          .write_mean_ms = writes.at("lat_ns").at("mean").get<double>() / 1e6,
          .read_p50_ms = reads.value("/lat_ns/percentile/50.000000"_json_pointer, 0.0) / 1e6,
          .daemon_cores = cpu_seconds / to_seconds(warm_up_duration + duration)};
    });
  });
}

Result<> PeerRun::stop_cluster() {
  if (directory_.empty()) {
    return {};
  }
  const auto output = run_command({driver_path_, "down", directory_ / "peer"});
  std::error_code error;
  std::filesystem::remove_all(directory_, error);
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot delete {}: {}", directory_.string(),
                      error.message());
  }
  return output.map([](const std::string&) {});
}

Result<std::string> PeerRun::run_fio(const std::vector<std::string>& options,
                                     uint32_t disk_count) const {
  if (is_interrupted()) {
    return make_error(ErrorCode::kUnavailable, "interrupted");
  }
  std::vector<std::string> command = fio_command_;
  command.insert(command.end(), {"--output-format=json", "--group_reporting", "--direct=1",
                                 "--refill_buffers", "--lat_percentiles=1"});
  command.insert(command.end(), options.begin(), options.end());
  for (uint32_t index = 0; index < disk_count; ++index) {
    command.push_back(fmt::format("--name=disk-{}", index));
    command.push_back(fmt::format("{}=disk-{}", disk_option_, index));
  }
  return run_command(command);
}

double PeerRun::sum_cpu_seconds() const {
  double seconds = 0;
  for (const pid_t pid : daemon_pids_) {
    seconds += read_cpu_seconds(pid);
  }
  return seconds;
}

}  // namespace steadydisk::bench
