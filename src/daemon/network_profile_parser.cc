#include "daemon/network_profile_parser.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "config/units.h"

namespace steadydisk {
namespace {

// Returns false if `item` is invalid.
bool apply_item(absl::string_view item, NetworkProfile& profile) {
  double number = 0;
  const auto parse_number = [&](absl::string_view unit, double minimum, double maximum) {
    return absl::ConsumeSuffix(&item, unit) && absl::SimpleAtod(item, &number) &&
           number >= minimum && number <= maximum;
  };
  const std::pair<absl::string_view, absl::string_view> assignment =
      absl::StrSplit(item, absl::MaxSplits('=', 1));
  const absl::string_view key = assignment.first;
  item = assignment.second;
  if (const Result<Duration> delay = parse_duration(std::string(item)); key == "delay" && delay) {
    profile.delay = *delay;
  } else if (key == "loss" && parse_number("%", 0, 100)) {
    profile.loss_probability = number / 100;
  } else if (key == "mtu" && parse_number("", 576, 65535)) {
    profile.max_packet_bytes = static_cast<uint32_t>(number);
  } else if (key == "rate" && parse_number("Mbit", 1, 1e6)) {
    profile.bits_per_second = static_cast<uint64_t>(number * 1e6);
  } else {
    return false;
  }
  return true;
}

}  // namespace

Result<NetworkProfile> parse_network_profile(std::string_view setting_name,
                                             const std::string& text) {
  NetworkProfile profile;
  for (const absl::string_view item : absl::StrSplit(text, ',', absl::SkipEmpty())) {
    if (!apply_item(item, profile)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid item \"{}\" in {}: expected items such as "
                        "delay=2ms,loss=2%,mtu=1500,rate=100Mbit",
                        std::string(item), setting_name);
    }
  }
  return profile;
}

}  // namespace steadydisk
