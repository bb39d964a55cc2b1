#pragma once

#include <string>

#include "posix/descriptor.h"

namespace steadydisk {

// An output that is written as PATH.partial, and gets the name PATH once it is complete. One
// process at a time can hold it. Every function blocks.
class PartialFile {
 public:
  // Fails if `path` exists. With `keeps_contents` it keeps what an earlier process has left, and
  // reads of that come from the device: a failed sync leaves pages in the cache that the device
  // lacks.
  static Result<PartialFile> open_file(const std::string& path, bool keeps_contents = true);
  // Discards earlier contents. Concurrent writers of `path` get PATH.partial-1 and so on, so that a
  // paused one blocks no other. The first publication wins.
  static Result<PartialFile> open_shared_file(const std::string& path);

  const FileDescriptor& get_descriptor() const { return descriptor_; }
  const std::string& get_partial_path() const { return partial_path_; }

  // Durably gives this file, and no other that has taken its name, the name PATH. It never replaces
  // a file, and keeps PATH.partial if it fails.
  Result<> publish_file() const;
  void remove_partial_path() const;

 private:
  PartialFile(const std::string& path, const std::string& suffix)
      : path_(path), partial_path_(path + ".partial" + suffix) {}

  static Result<PartialFile> open_with_suffix(const std::string& path, const std::string& suffix,
                                              bool keeps_contents);
  Result<> lock_partial_path();
  bool owns_partial_path() const;

  std::string path_;
  std::string partial_path_;
  FileDescriptor descriptor_;
};

}  // namespace steadydisk
