#include "repository/objects/directory_store.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <optional>
#include <system_error>
#include <type_traits>
#include <utility>

#include "posix/partial_file.h"

namespace steadydisk::repository {
namespace {

namespace fs = std::filesystem;

// For an error from make_system_error(). These are the errors of NFS, SMB and FUSE.
bool is_server_unreachable(const Error& error) {
  constexpr std::array kErrorNumbers{EIO,       ESTALE,       ETIMEDOUT,   ENOTCONN,
                                     EHOSTDOWN, EHOSTUNREACH, ECONNABORTED};
  return std::ranges::any_of(kErrorNumbers, [&](int number) {
    return error.message.ends_with(std::generic_category().message(number));
  });
}

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(fs::path root) : root_(std::move(root)) {}

  Result<> put_object(const std::string& key, std::string_view contents,
                      uint64_t retain_until_unix_seconds) override {
    if (retain_until_unix_seconds != 0) {
      return make_lock_error(key);
    }
    return access_root([&] { return write_file(key, contents); });
  }

  Result<std::string> get_object(const ObjectId& id, Interval bytes) override {
    return access_root([&] { return read_file(id, bytes); });
  }

  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override {
    return access_root([&] { return list_files(prefix); });
  }

  Result<> delete_object(const ObjectId& id) override {
    return access_root([&] { return delete_file(id); });
  }

  Result<> extend_lock(const ObjectId& id, uint64_t /*retain_until_unix_seconds*/) override {
    return make_lock_error(id.key);
  }

  Result<uint64_t> read_lock_end(const ObjectId& /*id*/) override { return 0; }

 private:
  // The result of `operation` counts only if the root was the same directory before and after it.
  // An open descriptor would ensure that too, but would keep the file system from being unmounted.
  template <typename Operation>
  std::invoke_result_t<Operation> access_root(Operation operation) {
    auto result = check_root().and_then(operation);
    if (const Result<> unchanged = check_root(); !unchanged) {
      return tl::unexpected(unchanged.error());
    }
    if (!result && is_server_unreachable(result.error())) {
      result.error().code = ErrorCode::kUnavailable;
    }
    return result;
  }

  Result<> write_file(const std::string& key, std::string_view contents) const {
    const Result<PartialFile> file =
        validate_key(key).and_then([&] { return create_parent_directories(key); }).and_then([&] {
          return PartialFile::open_shared_file(root_ / key);
        });
    if (!file) {
      return tl::unexpected(file.error());
    }
    Result<> result =
        write_bytes(file->get_descriptor(), root_ / key, std::as_bytes(std::span(contents)))
            .and_then([&] { return file->publish_file(); });
    if (!result) {
      file->remove_partial_path();
    }
    return result;
  }

  Result<std::string> read_file(const ObjectId& id, Interval bytes) const {
    if (const Result<> valid = validate_key(id.key); !valid) {
      return tl::unexpected(valid.error());
    }
    const std::string path = root_ / id.key;
    // Without O_NONBLOCK, opening a FIFO would wait for a writer.
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    if (!file.is_valid()) {
      return make_system_error(errno, "read", path);
    }
    std::string contents(bytes.end - bytes.begin, '\0');
    for (size_t offset = 0; offset < contents.size();) {
      const ssize_t size = TEMP_FAILURE_RETRY(
          pread(file.get(), &contents[offset], contents.size() - offset, bytes.begin + offset));
      if (size < 0) {
        return make_system_error(errno, "read", path);
      }
      if (size == 0) {
        return make_error(ErrorCode::kCorruption, "{} is truncated: it ends before offset={}", path,
                          bytes.end);
      }
      offset += size;
    }
    return contents;
  }

  Result<std::vector<ObjectInfo>> list_files(const std::string& prefix) const {
    const std::string directory = prefix.substr(0, prefix.rfind('/') + 1);
    std::vector<ObjectInfo> objects;
    const Result<> result =
        (directory.empty() ? Result<>() : validate_key(directory.substr(0, directory.size() - 1)))
            .and_then([&] { return collect_objects(directory, prefix, objects); });
    if (!result) {
      return tl::unexpected(result.error());
    }
    std::ranges::sort(objects, [](const ObjectInfo& left, const ObjectInfo& right) {
      return left.id.key < right.id.key;
    });
    return objects;
  }

  Result<> delete_file(const ObjectId& id) const {
    return validate_key(id.key).and_then([&]() -> Result<> {
      const std::string path = root_ / id.key;
      if (unlink(path.c_str()) != 0 && errno != ENOENT) {
        return make_system_error(errno, "delete", path);
      }
      // An interrupted call may have unlinked the file without this sync.
      const Result<> synced = sync_parent_directory(path);
      return synced || synced.error().code == ErrorCode::kNotFound ? Result<>() : synced;
    });
  }

  tl::unexpected<Error> make_lock_error(const std::string& key) const {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot lock key={}: the directory {} has no object lock", key,
                      root_.string());
  }

  Result<> check_root() {
    struct stat status {};
    // The last component triggers an automount, and fails for a file.
    if (stat((root_ / ".").c_str(), &status) != 0) {
      const int error_number = errno;
      const bool is_permanent =
          !root_identity_ &&
          (error_number == ENOENT || error_number == ENOTDIR || error_number == EACCES);
      return make_error(is_permanent ? ErrorCode::kFailedPrecondition : ErrorCode::kUnavailable,
                        "cannot open the directory {}: {}", root_.string(),
                        std::generic_category().message(error_number));
    }
    const std::pair identity(status.st_dev, status.st_ino);
    if (root_identity_.value_or(identity) != identity) {
      return make_error(ErrorCode::kUnavailable,
                        "the directory {} has been mounted, unmounted or replaced during the job",
                        root_.string());
    }
    root_identity_ = identity;
    return {};
  }

  // It also syncs an existing directory's entry, whose creator may have been interrupted.
  Result<> create_parent_directories(const std::string& key) const {
    fs::path path = root_;
    for (const fs::path& component : fs::path(key).parent_path()) {
      path /= component;
      if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
        return make_system_error(errno, "create directory", path.string());
      }
      if (Result<> synced = sync_parent_directory(path); !synced) {
        return synced;
      }
    }
    return {};
  }

  // `directory` is empty or ends with "/". Files that are deleted concurrently are omitted.
  Result<> collect_objects(const std::string& directory, const std::string& prefix,
                           std::vector<ObjectInfo>& objects) const {
    std::error_code error;
    for (fs::directory_iterator entry(root_ / directory, error), end; !error && entry != end;
         entry.increment(error)) {
      const std::string key = directory + entry->path().filename().string();
      if (!key.starts_with(prefix) || !validate_key(key)) {
        continue;
      }
      struct stat status {};
      if (lstat(entry->path().c_str(), &status) != 0 && errno != ENOENT) {
        return make_system_error(errno, "examine", entry->path().string());
      }
      // Writers follow a link in place of a lineage's directory. The depth limit excludes cycles.
      if (struct stat target{}; S_ISLNK(status.st_mode) && std::ranges::count(key, '/') < 2) {
        if (stat(entry->path().c_str(), &target) != 0) {
          return make_error(ErrorCode::kFailedPrecondition, "cannot follow the link {}: {}",
                            entry->path().string(), std::generic_category().message(errno));
        }
        status = S_ISDIR(target.st_mode) ? target : status;
      }
      if (S_ISREG(status.st_mode)) {
        objects.push_back({{key, ""}, static_cast<uint64_t>(status.st_size)});
      } else if (S_ISDIR(status.st_mode)) {
        if (Result<> result = collect_objects(key + "/", prefix, objects); !result) {
          return result;
        }
      }
    }
    if (error && error.value() != ENOENT) {
      return make_system_error(error.value(), "list", (root_ / directory).string());
    }
    return {};
  }

  fs::path root_;
  std::optional<std::pair<dev_t, ino_t>> root_identity_;  // At the first access.
};

}  // namespace

std::unique_ptr<ObjectStore> make_directory_store(fs::path root) {
  return std::make_unique<DirectoryStore>(std::move(root));
}

}  // namespace steadydisk::repository
