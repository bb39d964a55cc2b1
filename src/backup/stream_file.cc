#include "backup/stream_file.h"

#include <fcntl.h>
#include <sys/file.h>

#include "posix/descriptor.h"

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
    return continue_stream(reader, stdout, {});
  }
  if (access(path.c_str(), F_OK) == 0) {
    return make_error(ErrorCode::kAlreadyExists, "{} already exists", path);
  }
  const std::string partial_path = path + ".partial";
  const FileDescriptor descriptor(open(partial_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  const File file(descriptor.is_valid() ? fdopen(dup(descriptor.get()), "r+b") : nullptr);
  if (!file) {
    return make_system_error(errno, "open", partial_path);
  }
  if (flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kFailedPrecondition, "another export is writing {}", partial_path);
  }
  const StreamPosition start = find_resume_position(file.get(), reader.get_header());
  const auto start_offset = static_cast<off_t>(start.stream_bytes);
  if (fseeko(file.get(), start_offset, SEEK_SET) != 0 ||
      ftruncate(descriptor.get(), start_offset) != 0) {
    return make_system_error(errno, "truncate", partial_path);
  }
  return continue_stream(reader, file.get(), start).and_then([&](const StreamSummary& summary) {
    return rename_durably(descriptor, partial_path, path, RENAME_NOREPLACE).map([&] {
      return summary;
    });
  });
}

}  // namespace steadydisk::backup
