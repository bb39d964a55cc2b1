#include "health/slow_cause.h"

#include <fmt/format.h>

#include <array>

namespace steadydisk {
namespace {

struct CauseText {
  std::string_view name;
  std::string_view description;  // Formats the delay in milliseconds.
};

constexpr std::array<CauseText, static_cast<size_t>(SlowCause::kCount)> kCauseTexts = {{
    {"", ""},
    {"device", "its device takes {:.1f} ms"},
    {"cpu", "it lacks CPU time, and requests wait {:.1f} ms for its thread"},
    {"network_delay", "its network round trip takes {:.1f} ms"},
    {"packet_loss", "packet loss or congestion delays some round trips by {:.1f} ms"},
    {"bandwidth", "its link lacks bandwidth, and a round trip with data takes {:.1f} ms"},
    {"packet_size", "its link drops large packets; check the MTU"},
}};

}  // namespace

std::string_view get_cause_name(SlowCause cause) {
  return kCauseTexts.at(static_cast<size_t>(cause)).name;
}

std::string describe_cause(SlowCause cause, Duration delay) {
  return fmt::format(fmt::runtime(kCauseTexts.at(static_cast<size_t>(cause)).description),
                     std::chrono::duration<double, std::milli>(delay).count());
}

}  // namespace steadydisk
