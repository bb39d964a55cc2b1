#include "tls/revocation_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "tls/credential_files.h"

namespace steadydisk::tls {
namespace {

constexpr size_t kMaxQuotedLength = 80;
// A shorter hexadecimal word after the serial number, such as a date, is part of a remark.
constexpr size_t kMinSecondSerialLength = 16;

std::optional<std::string> parse_serial_number(absl::string_view word) {
  std::string digits = absl::StrReplaceAll(absl::StripPrefix(word, "0X"), {{":", ""}});
  if (digits.empty() || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return std::nullopt;
  }
  digits.erase(0, std::min(digits.find_first_not_of('0'), digits.size() - 1));
  return digits.size() % 2 == 0 ? digits : "0" + digits;
}

// `words` is not empty.
std::optional<std::string> parse_words(const std::vector<std::string>& words) {
  if (words.size() == 1) {
    return parse_serial_number(words[0]);
  }
  // OpenSSL prints a small serial number as "4096 (0x1000)".
  if (words[1].starts_with("(0X") && words[1].ends_with(')')) {
    return parse_serial_number(words[1].substr(1, words[1].size() - 2));
  }
  // The line may have bytes that are separated by spaces, or a second serial number.
  const bool is_ambiguous =
      parse_serial_number(words[1]) &&
      (words[1].size() == words[0].size() || words[1].size() >= kMinSecondSerialLength);
  return is_ambiguous ? std::nullopt : parse_serial_number(words[0]);
}

}  // namespace

Result<std::set<std::string>> parse_revocations(const std::string& text,
                                                const std::filesystem::path& directory) {
  const std::string lines =
      absl::StrReplaceAll(text, {{"\ufeff", ""}, {"\r\n", "\n"}, {"\r", "\n"}});
  std::set<std::string> serial_numbers;
  size_t line_number = 0;
  for (const absl::string_view line : absl::StrSplit(lines, '\n')) {
    ++line_number;
    const std::vector<std::string> words =
        absl::StrSplit(absl::StrReplaceAll(absl::AsciiStrToUpper(line.substr(0, line.find('#'))),
                                           {{"SERIAL=", ""}, {"SERIAL NUMBER:", ""}}),
                       absl::ByAnyChar(" \t"), absl::SkipWhitespace());
    if (words.empty()) {
      continue;
    }
    const std::optional<std::string> serial_number = parse_words(words);
    if (!serial_number) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}:{}: expected one hexadecimal serial number in UTF-8, found \"{}\"",
                        (directory / kRevocationFile).string(), line_number,
                        absl::CHexEscape(line.substr(0, kMaxQuotedLength)));
    }
    serial_numbers.insert(*serial_number);
  }
  return serial_numbers;
}

}  // namespace steadydisk::tls
