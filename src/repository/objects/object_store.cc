#include "repository/objects/object_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

namespace steadydisk::repository {

Result<> validate_key(std::string_view key) {
  bool is_valid = true;
  char previous = '/';
  for (const char character : key) {
    is_valid =
        is_valid && (absl::ascii_isalnum(character) || character == '_' || character == '-' ||
                     (previous != '/' && (character == '.' || character == '/')));
    previous = character;
  }
  if (!is_valid || previous == '/') {
    return make_error(ErrorCode::kInvalidArgument,
                      "key='{}' is invalid: each component must consist of letters, digits and "
                      "'._-', and must not start with '.'",
                      absl::CEscape(std::string(key)));
  }
  return {};
}

}  // namespace steadydisk::repository
