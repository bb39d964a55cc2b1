#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/time.h"

// Every parser refuses a number such as "5.000", whose period may separate thousands.
namespace steadydisk {

// Parses "5000", "5k" or "1.5M". The units are decimal.
Result<uint64_t> parse_count(std::string_view text);

// Parses "1073741824", "1G", "1GB", "1Gi", "1GiB", "1 gib" or "1.5G". Every unit is binary. The
// result must be below 2^63. A fraction of a MiB or a larger unit that is no whole number of bytes
// is rounded up to a multiple of 4 KiB.
Result<uint64_t> parse_size(std::string_view text);

// Parses a size with an optional "/s". Refuses a unit such as "Gb", which in a rate means bits.
Result<uint64_t> parse_byte_rate(std::string_view text);

// Rounds for display: "512 B", "2 GiB", "1.5 TiB".
std::string format_size(uint64_t size_bytes);

// Parses a positive duration with a unit: "600ms", "2s", "1h30m", "7d" or "2 weeks".
Result<Duration> parse_duration(std::string_view text);
// Also accepts a zero, such as "0s", which yields no duration.
Result<std::optional<Duration>> parse_optional_duration(std::string_view text);

}  // namespace steadydisk
