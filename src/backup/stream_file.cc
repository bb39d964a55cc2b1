#include "backup/stream_file.h"

#include <vector>

#include "posix/partial_file.h"

namespace steadydisk::backup {
namespace {

// The end of the longest intact prefix of a stream with `header`. The start if there is none.
StreamPosition find_resume_position(std::FILE* file, const StreamHeader& header) {
  StreamReader reader(file);
  if (reader.read_header() != header) {
    return {};
  }
  while (reader.read_record().value_or(std::nullopt)) {
  }
  return reader.get_position();
}

Result<StreamSummary> continue_stream(SnapshotReader& reader, std::FILE* file,
                                      StreamPosition start) {
  StreamWriter writer(file, start);
  return reader.write_stream(writer).map([&] {
    return StreamSummary{reader.get_header(), writer.get_position(), start.volume_offset};
  });
}

// The output's consumer may stall for longer than the manager holds a snapshot without a renewal.
Result<StreamSummary> export_to_standard_output(SnapshotReader& reader) {
  const auto write_output = [](void* cookie, const char* bytes, size_t size) -> ssize_t {
    int error_number = 0;
    static_cast<SnapshotReader*>(cookie)->get_client().run_blocking_action([&] {
      if (std::fwrite(bytes, size, 1, stdout) != 1 || std::fflush(stdout) != 0) {
        error_number = errno;
      }
    });
    errno = error_number;
    return error_number == 0 ? static_cast<ssize_t>(size) : 0;
  };
  std::vector<char> buffer(kMaxRecordBytes);  // Each write starts a thread.
  const File file(fopencookie(&reader, "wb", {.write = write_output}));
  if (!file || std::setvbuf(file.get(), buffer.data(), _IOFBF, buffer.size()) != 0) {
    return make_system_error(errno, "open", "standard output");
  }
  return continue_stream(reader, file.get(), {});
}

}  // namespace

Result<File> open_stream(const std::string& path) {
  File file(path == "-" ? fdopen(dup(STDIN_FILENO), "rb") : std::fopen(path.c_str(), "rbe"));
  if (!file) {
    return make_system_error(errno, "open", path);
  }
  return file;
}

Result<StreamSummary> export_to_path(SnapshotReader& reader, const std::string& path) {
  if (path == "-") {
    if (isatty(STDOUT_FILENO) != 0) {
      return make_error(ErrorCode::kInvalidArgument, "standard output is a terminal");
    }
    return export_to_standard_output(reader);
  }
  const Result<PartialFile> partial_file = PartialFile::open_file(path);
  if (!partial_file) {
    return tl::unexpected(partial_file.error());
  }
  const FileDescriptor& descriptor = partial_file->get_descriptor();
  const std::string& partial_path = partial_file->get_partial_path();
  const File file(fdopen(dup(descriptor.get()), "r+b"));
  if (!file) {
    return make_system_error(errno, "open", partial_path);
  }
  const StreamPosition start = find_resume_position(file.get(), reader.get_header());
  const auto start_offset = static_cast<off_t>(start.stream_bytes);
  if (fseeko(file.get(), start_offset, SEEK_SET) != 0 ||
      ftruncate(descriptor.get(), start_offset) != 0) {
    return make_system_error(errno, "truncate", partial_path);
  }
  return continue_stream(reader, file.get(), start).and_then([&](const StreamSummary& summary) {
    return partial_file->publish_file().map([&] { return summary; });
  });
}

}  // namespace steadydisk::backup
