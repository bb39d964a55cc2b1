#include "cli/catalog_commands.h"

#include <algorithm>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <thread>

#include "base/time.h"
#include "cli/output.h"
#include "cluster/etcd_restore.h"
#include "cluster/local_cluster.h"

namespace steadydisk {
namespace {

constexpr const char* kDefaultHostDirectory = "/etc/steadydisk";
constexpr Duration kMergeTimeout = 2min;
constexpr Duration kPollInterval = 200ms;

struct CatalogArguments {
  std::string backup_path;
  std::optional<std::string> host_directory;
  std::optional<uint64_t> restore_number;
};

Result<> wait_for_merge(const CommandContext& context) {
  const auto deadline = std::chrono::steady_clock::now() + kMergeTimeout;
  Result<proto::ClusterStatus> status = context.fetch_status();
  while (!status && status.error().code == ErrorCode::kUnavailable &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    status = context.fetch_status();
  }
  return status.map([](const auto&) {}).map_error([](const Error& error) {
    return Error{error.code, "etcd is restored, but the merge has not ended: " + error.message};
  });
}

Result<> run_restore(const CommandContext& context, const CatalogArguments& arguments) {
  const std::filesystem::path config_path = context.get_config_path();
  const std::filesystem::path directory = config_path.parent_path() / ".";
  const Result<LocalCluster> cluster = LocalCluster::open_cluster(directory);
  const bool is_local = cluster && !config_path.empty() && !arguments.host_directory;
  const Result<EtcdRestore> result =
      is_local ? restore_local_cluster(directory, arguments.backup_path)
               : restore_control_host(arguments.host_directory.value_or(kDefaultHostDirectory),
                                      arguments.backup_path, arguments.restore_number);
  // The merge needs the answer of at least one node.
  const bool can_merge =
      is_local && std::ranges::any_of(cluster->list_processes(), [](const ClusterProcess& process) {
        return process.role == "node" && process.pid;
      });
  return result
      .and_then([&](const auto&) { return can_merge ? wait_for_merge(context) : Result<>(); })
      .map([&] {
        if (context.is_json) {
          print_json({{"restored", arguments.backup_path},
                      {"former_data_directory", result->former_directory.string()},
                      {"restore_number", result->restore_number}});
          return;
        }
        fmt::print("restored {}\n", arguments.backup_path);
        if (!result->former_directory.empty()) {
          fmt::print("etcd's former data is now in {}\n", result->former_directory.string());
        }
        if (!is_local) {
          fmt::print(
              "restore the same file with --restore-number {} on every control host, then start "
              "etcd and the managers\n",
              result->restore_number);
        }
      });
}

}  // namespace

void add_catalog_commands(CLI::App& app, CommandContext& context) {
  const auto arguments = std::make_shared<CatalogArguments>();
  CLI::App& group = add_command_group(app, "catalog", "Recover the catalog in etcd");
  CLI::App& restore = context.bind_command_group(group, arguments)(
      "restore", "Restore etcd from a backup, on this control host or in a local cluster",
      run_restore);
  restore.add_option("FILE", arguments->backup_path, "From `steadydisk-etcdctl snapshot save`")
      ->required()
      ->check(make_name_validator())
      ->check(CLI::ExistingFile);
  restore
      .add_option("--host-directory", arguments->host_directory,
                  fmt::format("Of the control host; default: {}", kDefaultHostDirectory))
      ->type_name("DIR");
  restore
      .add_option("--restore-number", arguments->restore_number,
                  "Equal on all hosts, and not used with FILE before; required if etcd has "
                  "several members")
      ->check(CLI::Range(int64_t{1}, INT64_MAX));
}

}  // namespace steadydisk
