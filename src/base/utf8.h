#pragma once

#include <string>
#include <string_view>

namespace steadydisk {

// The longest prefix of at most `max_bytes` that splits no UTF-8 sequence.
inline std::string truncate_utf8(std::string_view text, size_t max_bytes) {
  while (max_bytes > 0 && max_bytes < text.size() &&
         (static_cast<unsigned char>(text[max_bytes]) & 0xc0) == 0x80) {
    --max_bytes;
  }
  return std::string(text.substr(0, max_bytes));
}

}  // namespace steadydisk
