#include "bench/cost/kernel_counters.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

namespace steadydisk::cost_bench {

void count_file_calls(pid_t pid, CostSample& sample) {
  std::ifstream file("/proc/" + std::to_string(pid) + "/io");
  double value = 0;
  for (std::string name; file >> name >> value;) {
    sample.file_call_count += name == "syscr:" || name == "syscw:" ? value : 0;
  }
}

void count_segments(const std::vector<std::string>& addresses, CostSample& sample) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    const auto is_listed = [&](auto get_name) {
      sockaddr_in address{};
      socklen_t size = sizeof(address);
      return get_name(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
             std::ranges::count(addresses, "127.0.0.1:" + std::to_string(ntohs(address.sin_port))) >
                 0;
    };
    tcp_info info{};
    socklen_t size = sizeof(info);
    if ((is_listed(getsockname) || is_listed(getpeername)) &&
        getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) == 0) {
      sample.send_count += info.tcpi_data_segs_in;
      sample.segment_count += info.tcpi_segs_in + info.tcpi_segs_out;
    }
  }
}

}  // namespace steadydisk::cost_bench
