#include "config/label.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <utility>

namespace steadydisk {

Result<> normalize_label(std::string_view key, std::string& label) {
  // Pasted text can have a no-break space, a zero-width space or a byte order mark.
  constexpr std::array kInvisibleCharacters{"\u00a0", "\u200b", "\ufeff"};
  std::string stripped(absl::StripAsciiWhitespace(label));
  if (stripped.empty() != label.empty() || std::ranges::any_of(stripped, absl::ascii_iscntrl) ||
      std::ranges::any_of(kInvisibleCharacters, [&](const char* character) {
        return absl::StrContains(stripped, character);
      })) {
    return make_error(ErrorCode::kInvalidArgument, "{}=\"{}\" has an invisible character", key,
                      absl::CHexEscape(label));
  }
  label = std::move(stripped);
  return {};
}

}  // namespace steadydisk
