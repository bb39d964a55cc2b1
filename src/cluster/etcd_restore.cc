#include "cluster/etcd_restore.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <sys/wait.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/checksum.h"
#include "catalog/restore_marker.h"
#include "cluster/cluster_layout.h"
#include "cluster/detached_process.h"
#include "cluster/etcd_log.h"
#include "cluster/local_cluster.h"
#include "cluster/socket_probe.h"
#include "posix/files.h"

namespace steadydisk {
namespace {

namespace fs = std::filesystem;
using Command = std::vector<std::string>;

// etcd creates these sockets in its working directory.
constexpr const char* kClientUrl = "unix://client:0";
constexpr const char* kPeerUrl = "unix://peer:0";

struct EtcdMember {
  std::string name;
  fs::path data_directory;
  std::string peer_url;
  std::string initial_cluster;
  fs::path owner_reference;  // A file of the user that runs etcd.
};

// Builds a member's new data directory beside the present one. etcd's tools cannot edit a backup,
// so a temporary server takes the marker, and its snapshot is restored instead.
class StagedRestore {
 public:
  StagedRestore(EtcdMember member, uint64_t restore_number)
      : member_(std::move(member)),
        directory_(member_.data_directory.string() + ".restore"),
        restore_number_(restore_number) {}
  StagedRestore(const StagedRestore&) = delete;
  StagedRestore& operator=(const StagedRestore&) = delete;
  ~StagedRestore() {
    if (lock_.is_valid()) {
      std::error_code ignored_error;
      fs::remove_all(directory_, ignored_error);
    }
  }

  Result<> prepare_directory(const fs::path& backup_path) {
    return clear_directory()
        .and_then([&] {
          return restore_snapshot({fs::absolute(backup_path), "--data-dir=edit"});
        })
        .and_then([&] { return save_marked_snapshot(); })
        .and_then([&](const std::string& token) { return build_result(token); })
        .and_then([&] {
          return run_command({"chown", "-R", "--reference", member_.owner_reference, "result"});
        })
        .and_then([&] {
          return run_command({"sync", "--file-system", "result"});
        })
        .map_error([&](const Error& error) {
          return Error{error.code,
                       fmt::format("cannot restore {}: {}", backup_path.string(), error.message)};
        });
  }

  Result<EtcdRestore> install_directory() {
    const fs::path& target = member_.data_directory;
    std::error_code error;
    fs::path former_path;
    if (fs::exists(target, error)) {
      for (int number = 1; former_path.empty() || fs::exists(former_path, error); ++number) {
        former_path = fmt::format("{}.old-{}", target.string(), number);
      }
      fs::rename(target, former_path, error);
    }
    if (!error) {
      fs::rename(directory_ / "result", target, error);
    }
    if (error) {
      return make_system_error(error.value(), "replace", target.string());
    }
    return run_command({"sync", target.parent_path()}).map([&] {
      return EtcdRestore{former_path, restore_number_};
    });
  }

 private:
  // The etcd clusters in which this host has had a leader, from its present and former data.
  std::set<uint64_t> list_used_cluster_ids() const {
    const std::string name = member_.data_directory.filename();
    std::set<uint64_t> ids;
    std::error_code ignored_error;
    for (const auto& entry :
         fs::directory_iterator(member_.data_directory.parent_path(), ignored_error)) {
      if (const std::string entry_name = entry.path().filename();
          entry_name == name || entry_name.starts_with(name + ".old-")) {
        if (const auto log = read_etcd_log(entry.path()); log && !log->is_unused) {
          ids.insert(log->cluster_id);
        }
      }
    }
    return ids;
  }

  // A member that is down may have the log of a used cluster. With the same cluster id it would be
  // accepted, and that log would replace the restored one. So each reuse raises restore_number_.
  Result<> build_result(const std::string& backup_token) {
    const std::set<uint64_t> used_ids = list_used_cluster_ids();
    for (;; ++restore_number_) {
      std::error_code ignored_error;
      fs::remove_all(directory_ / "result", ignored_error);
      // The first restore has the token of release 0.3.0.
      const std::string token =
          restore_number_ == 1 ? backup_token : fmt::format("{}-{}", backup_token, restore_number_);
      if (Result<> restored = restore_snapshot(
              {"marked.db", "--data-dir=result", "--name=" + member_.name,
               "--initial-cluster=" + member_.initial_cluster, "--initial-cluster-token=" + token,
               "--initial-advertise-peer-urls=" + member_.peer_url});
          !restored) {
        return restored;
      }
      const std::optional<EtcdLogSummary> log = read_etcd_log(directory_ / "result");
      if (!log) {
        return make_error(ErrorCode::kUnsupportedVersion,
                          "the log that this version of etcd writes has no readable cluster id");
      }
      if (!used_ids.contains(log->cluster_id)) {
        return {};
      }
    }
  }

  // Removes the files of an interrupted run.
  Result<> clear_directory() {
    return create_private_directory(directory_)
        .and_then([&] { return lock_directory(directory_); })
        .map([&](FileDescriptor lock) {
          lock_ = std::move(lock);
          std::error_code ignored_error;
          fs::remove_all(directory_ / "edit", ignored_error);
        });
  }

  // The process ends with this one. etcd's programs refuse an option that a variable also sets.
  Result<pid_t> spawn_command(const Command& command, const ChildFiles& files) const {
    const char* search_path = std::getenv("PATH");
    Command wrapped{"setpriv",
                    "--pdeathsig=KILL",
                    "env",
                    "--ignore-environment",
                    "--chdir",
                    directory_,
                    fmt::format("PATH={}", search_path != nullptr ? search_path : "/usr/bin")};
    wrapped.insert(wrapped.end(), command.begin(), command.end());
    return spawn_child(wrapped, files);
  }

  // Leaves the standard output in `output_`.
  Result<> run_command(const Command& command, std::string_view input = "") {
    const ChildFiles files{directory_ / "input", directory_ / "output", directory_ / "errors"};
    return replace_file(files.input_path, input)
        .and_then([&] { return replace_file(files.output_path, ""); })
        .and_then([&] { return replace_file(files.error_path, ""); })
        .and_then([&] { return spawn_command(command, files); })
        .and_then([&](pid_t pid) -> Result<std::string> {
          int status = -1;
          if (TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)) == pid && status == 0) {
            return read_file(files.output_path);
          }
          std::string errors = read_file(files.error_path).value_or("");
          absl::StripAsciiWhitespace(&errors);
          return make_error(ErrorCode::kFailedPrecondition, "{} has failed: {}", command.front(),
                            errors.substr(errors.rfind('\n') + 1));
        })
        .map([&](std::string output) { output_ = std::move(output); });
  }

  Result<> run_client(Command arguments, std::string_view input = "") {
    arguments.insert(arguments.begin(), {"etcdctl", "--endpoints", kClientUrl, "--dial-timeout=2m",
                                         "--command-timeout=2m"});
    return run_command(arguments, input);
  }

  // Only etcdctl has this command in etcd 3.4, and only etcdutl in 3.6.
  Result<> restore_snapshot(Command arguments) {
    arguments.insert(
        arguments.begin(),
        {run_command({"etcdutl", "version"}) ? "etcdutl" : "etcdctl", "snapshot", "restore"});
    return run_command(arguments);
  }

  // Empty if `key` does not exist.
  Result<std::string> read_value(const std::string& key) {
    return run_client({"get", key, "--print-value-only"}).map([&] {
      return output_.substr(0, output_.size() - 1);
    });
  }

  // Returns a token for the new etcd cluster. Members with different backups get different tokens,
  // and refuse each other.
  Result<std::string> save_marked_snapshot() {
    const fs::path log_path = directory_ / "etcd.log";
    const Result<pid_t> server = spawn_command(
        {"etcd", "--data-dir=edit", "--listen-client-urls", kClientUrl, "--advertise-client-urls",
         kClientUrl, "--listen-peer-urls", kPeerUrl, "--quota-backend-bytes=-1"},
        {"/dev/null", log_path, log_path});
    if (!server) {
      return tl::unexpected(server.error());
    }
    const absl::Cleanup cleanup = [&] {
      kill(*server, SIGKILL);
      waitpid(*server, nullptr, 0);
    };
    // Every transaction of the catalog changes the leader's key.
    return read_value(kLeaderKey).and_then([&](const std::string& leader) {
      return write_marker()
          .and_then([&] {
            return run_client({"snapshot", "save", "marked.db"});
          })
          .map([&] {
            return fmt::format("restore-{:x}", compute_hash(std::as_bytes(std::span(leader))));
          });
    });
  }

  Result<> write_marker() {
    proto::ClusterRecord cluster;
    const Result<std::string> value = read_value(make_key(cluster));
    if (!value) {
      return tl::unexpected(value.error());
    }
    if (value->empty() || !cluster.ParseFromString(*value)) {
      return make_error(ErrorCode::kFailedPrecondition, "it holds no steadydisk catalog");
    }
    if (cluster.format_version() > kCatalogFormatVersion) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "it has cluster_version={}, and this program supports {}",
                        cluster.format_version(), kCatalogFormatVersion);
    }
    // The backup of a full etcd includes the alarm that refuses writes.
    Result<> result = run_client({"alarm", "disarm"});
    for (const KeyValueStore::Change& change : make_restore_marker(cluster)) {
      result = result.and_then([&] {
        return run_client({change.value ? "put" : "del", change.key}, change.value.value_or(""));
      });
    }
    return result;
  }

  EtcdMember member_;
  fs::path directory_;
  uint64_t restore_number_;
  FileDescriptor lock_;
  std::string output_;
};

Result<> check_stopped(std::string_view unit, const std::string& address) {
  if (can_connect(address)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} still listens on {}; run `systemctl stop steadydisk-manager "
                      "steadydisk-etcd` on every control host",
                      unit, address);
  }
  return {};
}

Result<> check_manager_stopped(const fs::path& config_path) {
  try {
    return check_stopped("the manager",
                         toml::parse_file(config_path.string())["listen"].value_or(""));
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot read {}: {}", config_path.string(),
                      error.description());
  }
}

// As systemd reads a value. `etcdctl member add` prints its settings with quotes.
std::string unquote_value(absl::string_view text) {
  text = absl::StripAsciiWhitespace(text);
  const bool is_quoted = text.size() >= 2 && text.front() == text.back() &&
                         (text.front() == '"' || text.front() == '\'');
  return std::string(is_quoted ? text.substr(1, text.size() - 2) : text);
}

Result<EtcdMember> parse_member(const fs::path& host_directory, const std::string& environment) {
  std::map<std::string, std::string> values;
  for (const absl::string_view line : absl::StrSplit(environment, '\n')) {
    const std::pair<std::string, std::string> entry = absl::StrSplit(line, absl::MaxSplits('=', 1));
    values[std::string(absl::StripAsciiWhitespace(entry.first))] = unquote_value(entry.second);
  }
  EtcdMember member{values["ETCD_NAME"], values["ETCD_DATA_DIR"],
                    values["ETCD_INITIAL_ADVERTISE_PEER_URLS"], values["ETCD_INITIAL_CLUSTER"],
                    fs::absolute(host_directory) / values["ETCD_KEY_FILE"]};
  if (!member.data_directory.is_absolute() || !member.data_directory.has_filename()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "ETCD_DATA_DIR='{}' in {}/etcd.env must be absolute, without a final slash",
                      member.data_directory.string(), host_directory.string());
  }
  return member;
}

// A host that has missed an earlier restore, or lost its data since, cannot know the numbers that
// the other members have used. So only a single member has a default.
Result<> check_restore_number(const EtcdMember& member, std::optional<uint64_t> restore_number) {
  const std::vector<std::string> entries = absl::StrSplit(member.initial_cluster, ',');
  if (!restore_number && !std::ranges::all_of(entries, [&](const std::string& entry) {
        return entry.starts_with(member.name + "=");
      })) {
    return make_error(ErrorCode::kInvalidArgument,
                      "etcd has several members, so --restore-number is required: pass the same "
                      "number on every control host, and one that no earlier restore has used, "
                      "such as the date and time in the form YYYYMMDDhhmm");
  }
  return {};
}

}  // namespace

Result<EtcdRestore> restore_control_host(const fs::path& host_directory,
                                         const fs::path& backup_path,
                                         std::optional<uint64_t> min_restore_number) {
  return read_file(host_directory / "etcd.env")
      .and_then([&](const std::string& text) { return parse_member(host_directory, text); })
      .and_then([&](const EtcdMember& member) {
        StagedRestore restore(member, min_restore_number.value_or(1));
        return check_stopped("etcd", member.peer_url.substr(member.peer_url.rfind('/') + 1))
            .and_then([&] { return check_manager_stopped(host_directory / "manager.toml"); })
            .and_then([&] { return check_restore_number(member, min_restore_number); })
            .and_then([&] { return restore.prepare_directory(backup_path); })
            .and_then([&] { return restore.install_directory(); });
      });
}

Result<EtcdRestore> restore_local_cluster(const fs::path& cluster_directory,
                                          const fs::path& backup_path) {
  const Result<LocalCluster> cluster = LocalCluster::open_cluster(cluster_directory);
  const Result<ClusterLayout> layout = cluster.and_then([](const LocalCluster& opened) {
    return ClusterLayout::load_layout(opened.get_client_config_path().parent_path());
  });
  if (!layout) {
    return tl::unexpected(layout.error());
  }
  const auto visit_control_processes = [&](auto visit) {
    Result<> result;
    for (const ClusterProcess& process : cluster->list_processes()) {
      if (result && (process.role == "etcd" || process.role == "manager")) {
        result = visit(process);
      }
    }
    return result;
  };
  const auto kill_process = [&](const ClusterProcess& process) {
    return process.pid ? cluster->signal_process(process.name, SIGKILL) : Result<>();
  };
  const auto start_process = [&](const ClusterProcess& process) {
    return cluster->start_process(process.name);
  };
  const ProcessId id{ProcessRole::kEtcd};
  const std::string peer_url =
      (layout->get_manifest().has_tls ? "https://" : "http://") + layout->get_etcd_peer_address();
  StagedRestore restore({id.get_name(), layout->get_data_directory(id), peer_url,
                         id.get_name() + "=" + peer_url, layout->get_manifest_path()},
                        /*restore_number=*/1);
  return restore.prepare_directory(backup_path)
      .and_then([&] { return visit_control_processes(kill_process); })
      .and_then([&] { return restore.install_directory(); })
      .and_then([&](const EtcdRestore& result) {
        return visit_control_processes(start_process).map([&] { return result; });
      });
}

}  // namespace steadydisk
