#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace steadydisk {

struct HostAndPort {
  std::string host;  // Without the brackets of an IPv6 address.
  uint16_t port = 0;
};

// Parses "HOST:PORT" or "[HOST]:PORT". Resolves nothing.
inline std::optional<HostAndPort> parse_host_and_port(std::string_view address) {
  const size_t separator = address.rfind(':');
  if (separator == std::string_view::npos || separator == 0 ||
      address.find_first_of("/, ") != std::string_view::npos) {
    return std::nullopt;
  }
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(address.begin() + separator + 1, address.end(), port);
  if (error != std::errc() || end != address.end()) {
    return std::nullopt;
  }
  const std::string_view host = address.substr(0, separator);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  return HostAndPort{std::string(has_brackets ? host.substr(1, host.size() - 2) : host), port};
}

}  // namespace steadydisk
