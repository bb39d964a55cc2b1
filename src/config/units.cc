#include "config/units.h"

#include <absl/numeric/int128.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>

#include <array>
#include <limits>
#include <optional>

namespace steadydisk {
namespace {

constexpr std::array<std::string_view, 7> kSizeUnits = {"B",   "KiB", "MiB", "GiB",
                                                        "TiB", "PiB", "EiB"};
// Keeps the digits, shifted by the largest unit, within 128 bits.
constexpr size_t kMaxDigitCount = 20;
constexpr absl::Duration kMaxDuration = absl::Hours(24 * 3650);

// Returns the unit's power of two.
std::optional<int> parse_size_unit(const std::string& unit) {
  if (unit.empty() || unit == "b") {
    return 0;
  }
  const size_t index = std::string_view("kmgtpe").find(unit.front());
  const std::string suffix = unit.substr(1);
  if (index == std::string_view::npos || !(suffix.empty() || suffix == "b" || suffix == "ib")) {
    return std::nullopt;
  }
  return 10 * static_cast<int>(index + 1);
}

std::string normalize_text(std::string_view text) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string(text)));
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  const std::string normalized = normalize_text(text);
  const size_t number_length =
      std::min(normalized.find_first_not_of("0123456789."), normalized.size());
  std::string digits = normalized.substr(0, number_length);
  const std::optional<int> shift =
      parse_size_unit(normalize_text(normalized.substr(number_length)));

  size_t fraction_digit_count = 0;
  if (const size_t point = digits.find('.'); point != std::string::npos) {
    digits.erase(point, 1);
    fraction_digit_count = digits.size() - point;
  }
  absl::uint128 value = 0;
  if (!shift || !absl::SimpleAtoi(digits, &value)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid size \"{}\": expected a nonnegative number with an optional unit, "
                      "such as 1073741824, 512M or 1.5GiB",
                      text);
  }
  absl::uint128 divisor = 1;
  for (size_t index = 0; index < std::min(fraction_digit_count, kMaxDigitCount); ++index) {
    divisor *= 10;
  }
  value <<= *shift;
  if (digits.size() > kMaxDigitCount || value / divisor > std::numeric_limits<int64_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid size \"{}\": too large (the limits are 8 EiB and {} digits)", text,
                      kMaxDigitCount);
  }
  if (value % divisor != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid size \"{}\": not a whole number of bytes", text);
  }
  return static_cast<uint64_t>(value / divisor);
}

std::string format_size(uint64_t size_bytes) {
  auto value = static_cast<double>(size_bytes);
  size_t unit_index = 0;
  for (; value >= 1024; value /= 1024) {
    ++unit_index;
  }
  std::string number = fmt::format("{:.1f}", value);
  if (number.ends_with(".0")) {
    number.resize(number.size() - 2);
  }
  return fmt::format("{} {}", number, kSizeUnits[unit_index]);
}

Result<Duration> parse_duration(std::string_view text) {
  std::string normalized = normalize_text(text);
  std::erase(normalized, ' ');
  // Abseil has no unit for days.
  const bool is_in_days = normalized.ends_with('d');
  double day_count = 0;
  absl::Duration duration;
  if (is_in_days && absl::SimpleAtod(normalized.substr(0, normalized.size() - 1), &day_count)) {
    duration = absl::Hours(24) * day_count;
  } else if (!absl::ParseDuration(normalized, &duration)) {
    duration = absl::ZeroDuration();
  }
  if (duration <= absl::ZeroDuration() || duration > kMaxDuration) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid duration \"{}\": expected a positive number with a unit, such as "
                      "600ms, 30s, 12h or 7d, of at most 3650d",
                      text);
  }
  return absl::ToChronoNanoseconds(duration);
}

Result<std::optional<Duration>> parse_optional_duration(std::string_view text) {
  absl::Duration duration;
  if (absl::ParseDuration(normalize_text(text), &duration) && duration == absl::ZeroDuration()) {
    return std::nullopt;
  }
  return parse_duration(text);
}

}  // namespace steadydisk
