#include "posix/partial_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstdio>

namespace steadydisk {
namespace {

// Sets errno if it fails. Without RENAME_NOREPLACE, only the lock on `source` excludes other
// writers of `destination` between the check and the rename.
bool rename_to_new_path(const std::string& source, const std::string& destination) {
  if (renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, destination.c_str(), RENAME_NOREPLACE) == 0) {
    return true;
  }
  if (errno != EINVAL) {
    return false;
  }
  if (struct stat status{}; lstat(destination.c_str(), &status) == 0) {
    errno = EEXIST;
  }
  return errno == ENOENT && std::rename(source.c_str(), destination.c_str()) == 0;
}

}  // namespace

Result<PartialFile> PartialFile::open_file(const std::string& path, bool keeps_contents) {
  return open_with_suffix(path, "", keeps_contents);
}

Result<PartialFile> PartialFile::open_shared_file(const std::string& path) {
  constexpr int kMaxWriterCount = 64;
  for (int index = 0;; ++index) {
    Result<PartialFile> file = open_with_suffix(path, index == 0 ? "" : fmt::format("-{}", index),
                                                /*keeps_contents=*/false);
    if (file || file.error().code != ErrorCode::kFailedPrecondition ||
        index + 1 == kMaxWriterCount) {
      return file;
    }
  }
}

Result<PartialFile> PartialFile::open_with_suffix(const std::string& path,
                                                  const std::string& suffix, bool keeps_contents) {
  if (access(path.c_str(), F_OK) == 0) {
    return make_system_error(EEXIST, "create", path + ", which already exists");
  }
  PartialFile file(path, suffix);
  Result<> result = file.lock_partial_path();
  // After a crash in publish_file(), it is a second name of a finished file.
  if (struct stat status{}; result && fstat(file.descriptor_.get(), &status) == 0 &&
                            (status.st_nlink > 1 || !keeps_contents)) {
    file.remove_partial_path();
    result = file.lock_partial_path();
  }
  if (!result) {
    return tl::unexpected(result.error());
  }
  fchmod(file.descriptor_.get(), 0600);  // Some file systems have no modes.
  if (fsync(file.descriptor_.get()) != 0 && ftruncate(file.descriptor_.get(), 0) != 0) {
    return make_system_error(errno, "truncate", file.partial_path_);
  }
  posix_fadvise(file.descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
  return file;
}

Result<> PartialFile::lock_partial_path() {
  descriptor_ =
      FileDescriptor(open(partial_path_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!descriptor_.is_valid()) {
    return make_system_error(errno, "open", partial_path_);
  }
  // The previous holder may have published the file between the two calls.
  if (flock(descriptor_.get(), LOCK_EX | LOCK_NB) != 0 || !owns_partial_path()) {
    return make_error(ErrorCode::kFailedPrecondition, "another export or salvage is writing {}",
                      partial_path_);
  }
  return {};
}

bool PartialFile::owns_partial_path() const {
  struct stat own_status {};
  struct stat named_status {};
  return fstat(descriptor_.get(), &own_status) == 0 &&
         lstat(partial_path_.c_str(), &named_status) == 0 &&
         own_status.st_dev == named_status.st_dev && own_status.st_ino == named_status.st_ino;
}

Result<> PartialFile::publish_file() const {
  if (fsync(descriptor_.get()) != 0) {
    return make_system_error(errno, "sync", partial_path_);
  }
  if (!owns_partial_path()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot create {}: {} was removed or replaced while it was written", path_,
                      partial_path_);
  }
  // No call suits every file system: NFS has no RENAME_NOREPLACE, exFAT has no links, and many FUSE
  // file systems have neither.
  const std::string descriptor_path = fmt::format("/proc/self/fd/{}", descriptor_.get());
  if (linkat(AT_FDCWD, descriptor_path.c_str(), AT_FDCWD, path_.c_str(), AT_SYMLINK_FOLLOW) == 0) {
    remove_partial_path();
  } else if ((errno != EPERM && errno != EOPNOTSUPP && errno != ENOSYS) ||
             !rename_to_new_path(partial_path_, path_)) {
    return make_system_error(errno, "create", path_);
  }
  return sync_parent_directory(path_);
}

void PartialFile::remove_partial_path() const {
  if (owns_partial_path()) {
    unlink(partial_path_.c_str());
  }
}

}  // namespace steadydisk
