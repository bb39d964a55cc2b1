#include "csi/mounts.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <system_error>

#include "csi/ext4_repair.h"
#include "csi/programs.h"
#include "posix/files.h"

namespace steadydisk::csi {
namespace {

namespace fs = std::filesystem;

// blkid also finds no signature after a failed read, and in a damaged file system. mkfs.ext4 writes
// the first block last, so a device stays blank if that is interrupted.
Result<bool> is_device_blank(const std::string& device_path) {
  constexpr int kNoSignatureExitCode = 2;
  constexpr ssize_t kBlockBytes = 4096;
  // Some formats begin with zeros. While the device is open, blkid reads this from the page cache.
  std::vector<char> head(size_t{1} << 20);
  const FileDescriptor device(open(device_path.c_str(), O_RDONLY | O_CLOEXEC));
  const Result<uint64_t> size_bytes = get_device_size(device_path);
  head.resize(std::min<uint64_t>(head.size(), size_bytes.value_or(head.size())));
  if (pread(device.get(), head.data(), head.size(), 0) < std::max(std::ssize(head), kBlockBytes)) {
    return make_error(ErrorCode::kIoError, "cannot read the first {} bytes of {}", head.size(),
                      device_path);
  }
  if (std::count(head.begin(), head.begin() + kBlockBytes, 0) != kBlockBytes) {
    return false;
  }
  return run_program({"blkid", "--probe", device_path}).map([](const ProgramResult& result) {
    return result.exit_code == kNoSignatureExitCode;
  });
}

Result<> format_device(const std::string& device_path) {
  return get_device_size(device_path).and_then([&](uint64_t size_bytes) -> Result<> {
    if (size_bytes < kMinBytesForJournal) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} has size_bytes={}, and a file system with a journal needs {}; expand "
                        "the volume",
                        device_path, size_bytes, kMinBytesForJournal);
    }
    return run_checked(
        {"mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-E", "nodiscard", device_path});
  });
}

Result<> run_mount(const std::string& device_path, const fs::path& path,
                   const std::string& options) {
  return run_checked({"mount", "-t", "ext4", "-o", options, device_path, path});
}

Result<> mount_repaired_file_system(const std::string& device_path, const fs::path& path,
                                    const std::string& options) {
  return read_superblock_state(device_path).and_then([&](const SuperblockState& initial) {
    if (initial.lacks_journal) {
      return get_device_size(device_path)
          .and_then(
              [&](uint64_t size_bytes) { return repair_and_add_journal(device_path, size_bytes); })
          .and_then([&] { return run_mount(device_path, path, options); });
    }
    // The mount also copies the journal's error to the superblock, which prevents an expansion.
    return run_mount(device_path, path, options)
        .and_then([&] { return read_superblock_state(device_path); })
        .and_then([&](const SuperblockState& mounted) -> Result<> {
          if (!mounted.has_recorded_error) {
            return {};
          }
          return unmount_path(path)
              .and_then([&] { return repair_recorded_error(device_path); })
              .and_then([&] { return run_mount(device_path, path, options); });
        });
  });
}

Result<> check_no_mount_point(const fs::path& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), 0, 0, &status) != 0) {
    return make_system_error(errno, "examine", path.string());
  }
  if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
    return make_error(ErrorCode::kAlreadyExists, "{} has another mount", path.string());
  }
  return {};
}

}  // namespace

bool Mount::is_at(const fs::path& other_path) const {
  const fs::path normal = (other_path / "").lexically_normal().parent_path();
  std::error_code error;
  return path.filename() == normal.filename() &&
         fs::equivalent(path.parent_path(), normal.parent_path(), error);
}

Result<std::vector<Mount>> list_mounts(const std::string& device_path) {
  // The fields of a line in proc(5)'s mountinfo.
  enum Field { kDevice = 2, kRoot, kMountPoint, kOptions };
  struct stat device {};
  std::ifstream table("/proc/self/mountinfo");
  if (!table || stat(device_path.c_str(), &device) != 0) {
    return make_system_error(errno, "list the mounts of", device_path);
  }
  const std::string number = fmt::format("{}:{}", major(device.st_rdev), minor(device.st_rdev));
  std::vector<Mount> mounts;
  for (std::string line; std::getline(table, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    std::string path;
    if (fields.size() <= kOptions || !absl::CUnescape(fields[kMountPoint], &path)) {
      continue;
    }
    struct stat node {};
    const bool is_block = fs::path(fields[kRoot]).filename() == fs::path(device_path).filename() &&
                          stat(path.c_str(), &node) == 0 && node.st_rdev == device.st_rdev;
    if (is_block || fields[kDevice] == number) {
      mounts.push_back({path, is_block, fields[kOptions].starts_with("ro")});
    }
  }
  return mounts;
}

bool has_read_only_flag(const std::vector<std::string>& flags) {
  return absl::StrContains(absl::StrCat(",", absl::StrJoin(flags, ","), ","), ",ro,");
}

Result<> mount_file_system(const std::string& device_path, const fs::path& path,
                           const std::vector<std::string>& flags) {
  // By default ext4 continues after an error, although a device can return after a timeout.
  const std::string options =
      absl::StrCat("errors=remount-ro", flags.empty() ? "" : ",", absl::StrJoin(flags, ","));
  const bool is_read_only = has_read_only_flag(flags);
  return check_no_mount_point(path)
      .and_then([&] { return is_device_blank(device_path); })
      .and_then([&](bool is_blank) -> Result<> {
        if (is_blank && is_read_only) {
          return make_error(ErrorCode::kFailedPrecondition,
                            "{} is blank, and a read-only request does not format it", device_path);
        }
        return is_blank ? format_device(device_path) : Result<>();
      })
      .and_then([&] {
        return is_read_only ? run_mount(device_path, path, options)
                            : mount_repaired_file_system(device_path, path, options);
      });
}

// The mount's flags do not show an abort, and ext4 notices its journal's only at the next change.
Result<> check_not_aborted(const fs::path& path) {
  const FileDescriptor file(open(path.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (!file.is_valid() && (errno == EROFS || errno == EIO)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the file system at {} refuses writes after an error; stop all its pods, so "
                      "that it is unstaged and repaired",
                      path.string());
  }
  return {};
}

Result<> grow_file_system(const std::string& device_path) {
  return run_checked({"resize2fs", device_path}).and_then([&]() -> Result<> {
    // Release 0.3.0 may have staged it without a journal. A file's fsync then does not save the
    // superblock that covers its new blocks.
    if (fsync(FileDescriptor(open(device_path.c_str(), O_RDONLY | O_CLOEXEC)).get()) != 0) {
      return make_system_error(errno, "synchronize", device_path);
    }
    return {};
  });
}

Result<> bind_path(const fs::path& source, const fs::path& target, bool is_read_only) {
  const FileDescriptor tree(
      open_tree(AT_FDCWD, source.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  struct stat status {};
  if (!tree.is_valid() || fstat(tree.get(), &status) != 0) {
    return make_system_error(errno, "bind", source.string());
  }
  if ((S_ISDIR(status.st_mode) ? mkdir(target.c_str(), 0750)
                               : mknod(target.c_str(), S_IFREG | 0600, 0)) != 0 &&
      errno != EEXIST) {
    return make_system_error(errno, "create", target.string());
  }
  return check_no_mount_point(target).and_then([&]() -> Result<> {
    // The mount is read-only from its first moment, so an interrupted call leaves no writable one.
    mount_attr attributes{.attr_set = is_read_only ? uint64_t{MOUNT_ATTR_RDONLY} : 0};
    if (mount_setattr(tree.get(), "", AT_EMPTY_PATH, &attributes, sizeof(attributes)) != 0 ||
        move_mount(tree.get(), "", AT_FDCWD, target.c_str(), MOVE_MOUNT_F_EMPTY_PATH) != 0) {
      return make_system_error(errno, "mount", target.string());
    }
    return {};
  });
}

Result<> unmount_path(const fs::path& path) {
  if (umount2(path.c_str(), UMOUNT_NOFOLLOW) != 0) {
    return make_system_error(errno, "unmount", path.string());
  }
  return {};
}

Result<> remove_mount_point(const fs::path& path) {
  std::error_code error;
  if (fs::is_regular_file(path, error) && !fs::is_empty(path, error)) {
    return make_error(ErrorCode::kFailedPrecondition, "{} is not empty", path.string());
  }
  if (fs::remove(path, error); error) {
    return make_system_error(error.value(), "remove", path.string());
  }
  return {};
}

Result<> recreate_mount_point(const fs::path& path) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0 || rmdir(path.c_str()) != 0 ||
      mkdir(path.c_str(), 0) != 0 || chown(path.c_str(), status.st_uid, status.st_gid) != 0 ||
      chmod(path.c_str(), status.st_mode & ALLPERMS) != 0) {
    return make_system_error(errno, "recreate", path.string());
  }
  return {};
}

Result<> set_device_read_only(const std::string& device_path, bool is_read_only) {
  const FileDescriptor device(open(device_path.c_str(), O_RDONLY | O_CLOEXEC));
  const int value = is_read_only ? 1 : 0;
  if (!device.is_valid() || ioctl(device.get(), BLKROSET, &value) != 0) {
    return make_system_error(errno, "set the read-only flag of", device_path);
  }
  return {};
}

Result<uint64_t> get_device_size(const std::string& device_path) {
  const FileDescriptor device(open(device_path.c_str(), O_RDONLY | O_CLOEXEC));
  uint64_t size_bytes = 0;
  if (!device.is_valid() || ioctl(device.get(), BLKGETSIZE64, &size_bytes) != 0) {
    return make_system_error(errno, "get the size of", device_path);
  }
  return size_bytes;
}

}  // namespace steadydisk::csi
