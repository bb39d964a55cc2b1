#pragma once

#include <array>
#include <string_view>

namespace steadydisk::bench {

// A partial failure of one node in the gray scenario.
struct GrayCondition {
  std::string_view name;
  // The node's setting network_fault. If it is empty, the node's CPU is limited instead.
  std::string_view network_fault;
  std::string_view expected_cause;  // NodeInfo.slow_cause.
};

inline constexpr std::array<GrayCondition, 7> kGrayConditions = {{
    {"delay_2ms", "delay=2ms", "network_delay"},
    {"delay_10ms", "delay=10ms", "network_delay"},
    {"delay_40ms", "delay=40ms", "network_delay"},
    {"packet_loss", "loss=2%", "packet_loss"},
    {"packet_size", "mtu=1500", "packet_size"},
    {"bandwidth", "rate=100Mbit", "bandwidth"},
    {"cpu", "", "cpu"},
}};

}  // namespace steadydisk::bench
