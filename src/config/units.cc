#include "config/units.h"

#include <absl/numeric/int128.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <map>
#include <optional>
#include <regex>

namespace steadydisk {
namespace {

constexpr std::array<std::string_view, 7> kSizeUnits = {"B",   "KiB", "MiB", "GiB",
                                                        "TiB", "PiB", "EiB"};
// Keeps the digits, shifted by the largest unit, within 128 bits.
constexpr size_t kMaxDigitCount = 20;
constexpr uint64_t kRoundingBytes = 4096;  // Its multiples are valid sizes of volumes and stores.
constexpr double kMaxCount = 1e15;         // A double holds every whole number up to it.
constexpr const char* kNumberCharacters = "0123456789.";
constexpr absl::Duration kMaxDuration = absl::Hours(24 * 3650);

// Returns the unit's power of two.
std::optional<int> parse_size_unit(const std::string& unit) {
  if (unit.empty() || unit == "b") {
    return 0;
  }
  const size_t index = std::string_view("kmgtpe").find(unit.front());
  const std::string suffix = unit.substr(1);
  if (index == std::string_view::npos ||
      !(suffix.empty() || suffix == "b" || suffix == "i" || suffix == "ib")) {
    return std::nullopt;
  }
  return 10 * static_cast<int>(index + 1);
}

std::string normalize_text(std::string_view text) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string(text)));
}

// Removes the leading characters of `text` that are in `characters`, and returns them.
std::string take_prefix(std::string& text, const char* characters) {
  std::string prefix = text.substr(0, text.find_first_not_of(characters));
  text = normalize_text(text.substr(prefix.size()));
  return prefix;
}

// Many locales write 5000 as "5.000". A fraction needs no trailing zero, so "1.125" is one.
Result<> check_decimal_point(std::string_view text) {
  static const std::regex kGroupedNumber(R"((^|\D)[1-9]\d{0,2}\.\d\d0(?!\d))");
  if (std::regex_search(text.begin(), text.end(), kGroupedNumber)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "ambiguous number \"{}\": write thousands without a separator, and a "
                      "fraction without trailing zeros",
                      text);
  }
  return {};
}

// Sums terms such as "1d 12h" or "2 weeks".
std::optional<absl::Duration> sum_duration_terms(std::string text) {
  const absl::Duration day = absl::Hours(24);
  const std::map<std::string, absl::Duration> units = {{"ns", absl::Nanoseconds(1)},
                                                       {"us", absl::Microseconds(1)},
                                                       {"ms", absl::Milliseconds(1)},
                                                       {"s", absl::Seconds(1)},
                                                       {"sec", absl::Seconds(1)},
                                                       {"second", absl::Seconds(1)},
                                                       {"m", absl::Minutes(1)},
                                                       {"min", absl::Minutes(1)},
                                                       {"minute", absl::Minutes(1)},
                                                       {"h", absl::Hours(1)},
                                                       {"hr", absl::Hours(1)},
                                                       {"hour", absl::Hours(1)},
                                                       {"d", day},
                                                       {"day", day},
                                                       {"w", 7 * day},
                                                       {"week", 7 * day}};
  absl::Duration sum;
  do {
    double count = 0;
    const bool has_count = absl::SimpleAtod(take_prefix(text, kNumberCharacters), &count);
    std::string unit = take_prefix(text, "abcdefghijklmnopqrstuvwxyz");
    if (unit.size() > 2 && unit.ends_with('s')) {
      unit.pop_back();
    }
    if (!has_count || !units.contains(unit)) {
      return std::nullopt;
    }
    sum += count * units.at(unit);
  } while (!text.empty());
  return sum;
}

}  // namespace

Result<uint64_t> parse_count(std::string_view text) {
  if (Result<> checked = check_decimal_point(text); !checked) {
    return tl::unexpected(checked.error());
  }
  const std::map<std::string, std::string> exponents = {{"", ""}, {"k", "e3"}, {"m", "e6"}};
  std::string unit = normalize_text(text);
  const std::string number = take_prefix(unit, kNumberCharacters);
  double count = 0;
  if (!exponents.contains(unit) || !absl::SimpleAtod(number + exponents.at(unit), &count) ||
      count != std::floor(count) || count > kMaxCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid count \"{}\": expected a whole number such as 5000, 5k or 1.5M",
                      text);
  }
  return static_cast<uint64_t>(count);
}

Result<uint64_t> parse_size(std::string_view text) {
  if (Result<> checked = check_decimal_point(text); !checked) {
    return tl::unexpected(checked.error());
  }
  std::string unit = normalize_text(text);
  std::string digits = take_prefix(unit, kNumberCharacters);
  const std::optional<int> shift = parse_size_unit(unit);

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
  const bool is_exact = value % divisor == 0;
  value /= divisor;
  if (!is_exact) {
    value = (value / kRoundingBytes + 1) * kRoundingBytes;
  }
  if (digits.size() > kMaxDigitCount || value > std::numeric_limits<int64_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid size \"{}\": too large (the limits are 8 EiB and {} digits)", text,
                      kMaxDigitCount);
  }
  if (!is_exact && (uint64_t{1} << *shift) < kRoundingBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid size \"{}\": not a whole number of bytes", text);
  }
  return static_cast<uint64_t>(value);
}

Result<uint64_t> parse_byte_rate(std::string_view text) {
  const absl::string_view size =
      absl::StripSuffix(absl::StripAsciiWhitespace({text.data(), text.size()}), "/s");
  if (absl::EndsWith(absl::StripAsciiWhitespace(size), "b") &&
      std::ranges::any_of(size, absl::ascii_isupper)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid rate \"{}\": expected bytes per second, such as 200MiB/s, not bits",
                      text);
  }
  return parse_size({size.data(), size.size()});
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
  if (Result<> checked = check_decimal_point(text); !checked) {
    return tl::unexpected(checked.error());
  }
  const absl::Duration duration =
      sum_duration_terms(normalize_text(text)).value_or(absl::ZeroDuration());
  if (duration <= absl::ZeroDuration() || duration > kMaxDuration) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid duration \"{}\": expected a positive number with a unit, such as "
                      "600ms, 30s, 12h, 7d or 2w, of at most 3650d",
                      text);
  }
  return absl::ToChronoNanoseconds(duration);
}

Result<std::optional<Duration>> parse_optional_duration(std::string_view text) {
  const std::string normalized = normalize_text(text);
  if (normalized == "0" || sum_duration_terms(normalized) == absl::ZeroDuration()) {
    return std::nullopt;
  }
  return parse_duration(text);
}

}  // namespace steadydisk
