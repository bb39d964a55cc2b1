#include <algorithm>

#include "backup/memory_stream.h"
#include "base/check.h"
#include "volume/volume.h"

namespace steadydisk::backup {
namespace {

// Whatever the reader accepts meets the preconditions of Volume. Returns true at the stream's end.
bool parse_stream(std::string bytes) {
  const File file = open_string(bytes);
  StreamReader reader(file.get());
  const Result<StreamHeader> header = reader.read_header();
  for (uint64_t offset = 0; header;) {
    const Result<std::optional<StreamRecord>> record = reader.read_record();
    if (!record || !*record) {
      return record.has_value();
    }
    const auto& [range, data] = **record;
    STEADYDISK_CHECK(offset <= range.begin && range.begin < range.end &&
                     range.end <= header->size_bytes);
    STEADYDISK_CHECK((range.begin | range.end) % kSectorSize == 0);
    STEADYDISK_CHECK(data.empty() || data.size() == range.end - range.begin);
    offset = range.end;
  }
  return false;
}

// Mutation alone never passes a checksum, so the writer also wraps arbitrary fields in valid ones.
std::string encode_fields(Decoder input) {
  return write_to_string([&](std::FILE* file) {
    StreamWriter writer(file);
    StreamHeader header{1 << 20, "disk", "snapshot", "identity"};
    uint8_t mode = 0;
    if (input.decode(mode) && mode % 4 == 0 && !input.decode(header)) {
      header.volume = "disk";
    }
    STEADYDISK_CHECK(writer.write_header(header));
    for (Interval range; input.decode(mode) && input.decode(range);) {
      if (mode % 4 != 0) {
        range = {range.begin % 4096 * kSectorSize,
                 (range.begin % 4096 + range.end % 8) * kSectorSize};
      }
      const uint64_t data_size =
          mode % 2 == 0 ? 0 : std::min<uint64_t>(range.end - range.begin, 4096);
      STEADYDISK_CHECK(writer.write_record({range, Buffer::allocate_zeroed(data_size)}));
    }
    STEADYDISK_CHECK(writer.write_end());
  });
}

void run_input(std::span<const std::byte> input) {
  const std::string text(reinterpret_cast<const char*>(input.data()), input.size());
  parse_stream(text);
  std::string stream = encode_fields(Decoder(input));
  parse_stream(stream.substr(0, 12) + text);
  if (parse_stream(stream) && !text.empty()) {
    ++stream[std::hash<std::string>()(text) % stream.size()];
    STEADYDISK_CHECK(!parse_stream(stream));
  }
}

}  // namespace
}  // namespace steadydisk::backup

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  steadydisk::backup::run_input(std::as_bytes(std::span(data, size)));
  return 0;
}
