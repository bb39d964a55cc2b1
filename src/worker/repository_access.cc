#include "worker/repository_access.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <random>
#include <string>
#include <utility>

#include "config/setting_table.h"
#include "repository/lineage.h"
#include "repository/objects/directory_store.h"
#include "repository/objects/s3_store.h"

namespace steadydisk::worker {
namespace {

using repository::has_object;
using repository::ObjectStore;

constexpr const char* kMarkerKey = "steadydisk-repository";
constexpr std::string_view kMarkerContents = "steadydisk backups. Do not change these files.\n";
constexpr const char* kCompleteIndexKey = "steadydisk-indexed";
constexpr std::string_view kCompleteIndexContents = "This repository has always had an index.\n";
constexpr const char* kReserveKey = "steadydisk-reserve";
constexpr size_t kReserveBytes = 256 << 10;
constexpr size_t kLockDigitCount = 20;
constexpr std::string_view kFileScheme = "file://";
constexpr std::string_view kS3Scheme = "s3://";

// A private directory protects a file of any mode.
bool is_readable_by_all(const std::filesystem::path& path) {
  using std::filesystem::perms;
  std::error_code error;
  const auto permits = [&](const std::filesystem::path& checked, perms permission) {
    return (std::filesystem::status(checked, error).permissions() & permission) != perms::none &&
           !error;
  };
  std::filesystem::path ancestor = std::filesystem::canonical(path, error);
  bool is_readable = !error && permits(ancestor, perms::others_read);
  while (is_readable && ancestor.has_relative_path()) {
    ancestor = ancestor.parent_path();
    is_readable = permits(ancestor, perms::others_exec);
  }
  return is_readable;
}

Result<> load_credentials(const std::filesystem::path& path, repository::S3Config& config) {
  if (is_readable_by_all(path)) {
    return make_error(ErrorCode::kFailedPrecondition, "every user can read {}: run chmod 600 on it",
                      path.string());
  }
  std::filesystem::path ca_file;
  SettingTable table;
  table.add_setting("access_key_id", config.access_key_id, "", Presence::kRequired);
  table.add_setting("secret_access_key", config.secret_access_key, "", Presence::kRequired);
  table.add_setting("ca_file", ca_file, "");
  const Result<> loaded =
      table.load_file(path).and_then([&] { return table.check_required_keys(); });
  config.ca_file = ca_file;
  if (loaded) {
    return {};
  }
  // A parser's message can quote the secret.
  return make_error(ErrorCode::kFailedPrecondition,
                    "the worker needs {}, with the TOML strings access_key_id and "
                    "secret_access_key: {}",
                    path.string(),
                    loaded.error().code == ErrorCode::kInvalidArgument ? "its contents are invalid"
                                                                       : loaded.error().message);
}

Result<std::unique_ptr<ObjectStore>> open_bucket(const proto::Repository& repository,
                                                 const std::filesystem::path& directory) {
  const std::string location(absl::StripSuffix(repository.url(), "/").substr(kS3Scheme.size() - 1));
  const std::pair<std::string, std::string> bucket_and_root =
      absl::StrSplit(absl::StripPrefix(location, "/"), absl::MaxSplits('/', 1));
  repository::S3Config config{.endpoint = repository.endpoint(), .bucket = bucket_and_root.first};
  if (!repository.region().empty()) {
    config.region = repository.region();
  }
  return load_credentials(directory / (repository.name() + ".toml"), config).and_then([&] {
    return repository::make_s3_store(config, bucket_and_root.second);
  });
}

// Some servers accept the headers of a lock, and ignore them.
Result<> check_marker_lock(ObjectStore& store, uint64_t lock_end_unix_seconds) {
  const Result<uint64_t> stored_end =
      lock_end_unix_seconds == 0 ? 0 : store.read_lock_end({kMarkerKey, ""});
  if (stored_end && *stored_end >= lock_end_unix_seconds) {
    return {};
  }
  return make_error(stored_end ? ErrorCode::kFailedPrecondition : stored_end.error().code,
                    "the server does not confirm the object lock of {}: {}", kMarkerKey,
                    stored_end ? "it has ignored it" : stored_end.error().message);
}

// For a location without a marker, which is new unless only that is lost.
Result<> mark_new_repository(ObjectStore& store) {
  return store.list_objects(std::string(repository::kLineagePrefix))
      .and_then([&](const std::vector<repository::ObjectInfo>& objects) {
        return has_complete_index(store).and_then([&](bool is_marked) {
          return is_marked || !objects.empty()
                     ? Result<>()
                     : store.put_object(kCompleteIndexKey, kCompleteIndexContents, 0);
        });
      });
}

std::string make_lock_key(const proto::JobAssignment& assignment) {
  return fmt::format("steadydisk-lock-{:016x}", assignment.cluster_id());
}

// Zero if the cluster has never had a lock.
Result<uint64_t> read_lock_duration(ObjectStore& store, const proto::JobAssignment& assignment) {
  const std::string key = make_lock_key(assignment);
  const Result<std::string> text = store.get_object({key, ""}, {0, kLockDigitCount});
  uint64_t lock_seconds = 0;
  if (!text && text.error().code != ErrorCode::kNotFound) {
    return tl::unexpected(text.error());
  }
  if (text && !absl::SimpleAtoi(*text, &lock_seconds)) {
    return make_error(ErrorCode::kCorruption,
                      "the object {} holds no lock_seconds; repeat `repository add`", key);
  }
  return lock_seconds;
}

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_store(
    const proto::Repository& repository, const std::filesystem::path& credentials_directory) {
  const std::string& url = repository.url();
  if (url.starts_with(kS3Scheme)) {
    if (repository.endpoint().empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "url={} needs an endpoint, such as --endpoint https://HOST", url);
    }
    return open_bucket(repository, credentials_directory);
  }
  if (!url.starts_with(fmt::format("{}/", kFileScheme))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "url={} is neither file:///PATH nor s3://BUCKET/PREFIX", url);
  }
  if (!repository.endpoint().empty() || !repository.region().empty() ||
      repository.lock_seconds() != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "url={} is a directory, which has no endpoint, region or object lock", url);
  }
  return repository::make_directory_store(url.substr(kFileScheme.size()));
}

bool is_directory(const proto::Repository& repository) {
  return repository.url().starts_with(kFileScheme);
}

Result<bool> initialize_repository(ObjectStore& store, uint64_t lock_end_unix_seconds) {
  // Every job needs listings, which a server or a policy can refuse. No lineage has this name.
  if (const auto listing = store.list_objects(fmt::format("{}0/", repository::kLineagePrefix));
      !listing) {
    return tl::unexpected(listing.error());
  }
  return has_object(store, kMarkerKey).and_then([&](bool exists) {
    // A locked marker proves that the bucket has object lock.
    const Result<> written = (exists ? Result<>() : mark_new_repository(store)).and_then([&] {
      return exists && lock_end_unix_seconds == 0
                 ? Result<>()
                 : store.put_object(kMarkerKey, kMarkerContents, lock_end_unix_seconds);
    });
    return written.and_then([&] { return check_marker_lock(store, lock_end_unix_seconds); })
        .map([&] { return !exists; });
  });
}

Result<bool> has_complete_index(ObjectStore& store) { return has_object(store, kCompleteIndexKey); }

bool lacks_prune_space(const proto::Repository& repository, ObjectStore& store) {
  return is_directory(repository) && !has_object(store, kReserveKey).value_or(true);
}

// Only a bucket with object lock, and so with versions, gets a second write of the key.
Result<> save_lock_duration(ObjectStore& store, const proto::JobAssignment& assignment) {
  const uint64_t lock_seconds = assignment.repository().lock_seconds();
  if (assignment.cluster_id() == 0 || read_lock_duration(store, assignment) == lock_seconds) {
    return {};
  }
  return store.put_object(make_lock_key(assignment),
                          fmt::format("{:0{}}\n", lock_seconds, kLockDigitCount), 0);
}

Result<> check_lock_duration(ObjectStore& store, const proto::JobAssignment& assignment) {
  const proto::Repository& repository = assignment.repository();
  if (!repository.is_lock_unconfirmed()) {
    return {};
  }
  return read_lock_duration(store, assignment).and_then([&](uint64_t lock_seconds) -> Result<> {
    if (lock_seconds <= repository.lock_seconds()) {
      return {};
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "repository '{0}' had lock_seconds={1}, but the restored catalog has {2}; "
                      "repeat `repository add {0}` with --lock {1}s",
                      repository.name(), lock_seconds, repository.lock_seconds());
  });
}

Result<> reserve_prune_space(const proto::Repository& repository, ObjectStore& store) {
  if (!lacks_prune_space(repository, store)) {
    return {};
  }
  // A file system may compress.
  std::string contents(kReserveBytes, '\0');
  std::ranges::generate(contents, std::minstd_rand(kReserveBytes));
  const Result<> written = store.put_object(kReserveKey, contents, 0);
  // Another job may be writing it.
  return written || written.error().code == ErrorCode::kNoSpace ? written : Result<>();
}

bool release_prune_space(ObjectStore& store) {
  return has_object(store, kReserveKey).value_or(false) && store.delete_object({kReserveKey, ""});
}

Result<> check_marker(ObjectStore& store) {
  return has_object(store, kMarkerKey).and_then([](bool exists) -> Result<> {
    if (exists) {
      return {};
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "the repository lacks the object {}: mount it on this worker's machine, or "
                      "repeat `repository add` with --accept-empty if it has been emptied",
                      kMarkerKey);
  });
}

Result<std::optional<std::string>> read_index_object(ObjectStore& store, const std::string& key,
                                                     uint64_t size_bytes) {
  const auto read_bytes = [&] { return store.get_object({key, ""}, {0, size_bytes}); };
  Result<std::string> bytes = read_bytes();
  if (!bytes && bytes.error().code == ErrorCode::kUnavailable) {
    if (const Result<> accessible = check_marker(store); !accessible) {
      return tl::unexpected(bytes.error());
    }
    bytes = read_bytes();
  }
  if (bytes) {
    return std::move(*bytes);
  }
  switch (bytes.error().code) {
    case ErrorCode::kNotFound:
      return std::nullopt;
    case ErrorCode::kCorruption:
      return "?";
    case ErrorCode::kUnavailable:
      return "";
    default:
      return tl::unexpected(bytes.error());
  }
}

repository::UnreadablePredicate make_marker_predicate(ObjectStore& store) {
  return [&store](const repository::JobId&) { return check_marker(store).has_value(); };
}

}  // namespace steadydisk::worker
