#pragma once

#include <cstdio>
#include <memory>
#include <string>

#include "backup/snapshot_reader.h"

// Streams in files. The path "-" stands for standard input or output.
namespace steadydisk::backup {

struct FileCloser {
  void operator()(std::FILE* file) const { std::fclose(file); }
};
using File = std::unique_ptr<std::FILE, FileCloser>;

Result<File> open_stream(const std::string& path);

// `path` must not exist, and appears only once the stream is complete and durable. Until then the
// stream is in PATH.partial, whose intact prefix a later call for the same snapshots continues.
Result<StreamSummary> export_to_path(SnapshotReader& reader, const std::string& path);

}  // namespace steadydisk::backup
