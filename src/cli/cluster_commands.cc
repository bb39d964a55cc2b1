#include <algorithm>
#include <memory>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/unit_options.h"
#include "cluster/local_cluster.h"

namespace steadydisk {
namespace {

struct ClusterArguments {
  std::string directory;
  std::string process_name;
  ClusterOptions options;
};

template <typename Value>
Json convert_optional(const std::optional<Value>& value) {
  return value ? Json(*value) : Json();
}

Json convert_process(const ClusterProcess& process) {
  return {{"name", process.name},
          {"role", process.role},
          {"pid", convert_optional(process.pid)},
          {"data_directory", convert_optional(process.data_directory)},
          {"nbd_socket", convert_optional(process.nbd_socket)},
          {"vhost_user_directory", convert_optional(process.vhost_user_directory)},
          {"log_file", process.log_file}};
}

void print_processes(const CommandContext& context, const LocalCluster& cluster) {
  Json array = Json::array();
  std::vector<TableRow> rows = {{"NAME", "ROLE", "PID", "DATA DIRECTORY", "NBD SOCKET"}};
  for (const ClusterProcess& process : cluster.list_processes()) {
    array.push_back(convert_process(process));
    rows.push_back({process.name, process.role, process.pid ? fmt::to_string(*process.pid) : "",
                    process.data_directory.value_or(""), process.nbd_socket.value_or("")});
  }
  context.is_json ? print_json(array) : print_table(rows);
}

Result<> run_up(const CommandContext& context, const ClusterArguments& arguments) {
  return LocalCluster::start_cluster(arguments.directory, arguments.options)
      .map([&](const LocalCluster& cluster) {
        print_processes(context, cluster);
        if (!context.is_json) {
          fmt::print("\nThe cluster is up. To administer it, set STEADYDISK_CONFIG to {}\n",
                     cluster.get_client_config_path().string());
        }
      });
}

void print_process(const CommandContext& context, const LocalCluster& cluster,
                   const std::string& name, std::string_view state) {
  const std::vector<ClusterProcess> processes = cluster.list_processes();
  const ClusterProcess& process = *std::ranges::find(processes, name, &ClusterProcess::name);
  context.is_json ? print_json(convert_process(process)) : fmt::print("{} {}.\n", name, state);
}

Result<> run_start(const CommandContext& context, const LocalCluster& cluster,
                   const std::string& name) {
  return cluster.start_process(name).map(
      [&] { print_process(context, cluster, name, "is running"); });
}

Result<> run_reload(const CommandContext& context, const LocalCluster& cluster,
                    const std::string& name) {
  return cluster.reload_gateway(name).map(
      [&] { print_process(context, cluster, name, "was reloaded"); });
}

Result<> run_down(const CommandContext& context, const LocalCluster& cluster) {
  return cluster.stop_cluster().map([&] {
    context.is_json ? print_processes(context, cluster)
                    : fmt::print("The cluster is down. `steadydisk cluster up` resumes it.\n");
  });
}

}  // namespace

void add_cluster_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "cluster", "Run a whole cluster on this machine");
  const auto arguments = std::make_shared<ClusterArguments>();
  const auto open_cluster = [arguments] {
    return LocalCluster::open_cluster(arguments->directory);
  };

  CLI::App& up = context.add_command(group, "up", "Create or resume a cluster",
                                     [&context, arguments] { return run_up(context, *arguments); });
  CLI::App& list = context.add_command(group, "list", "List the processes", [=, &context] {
    return open_cluster().map(std::bind_front(print_processes, std::cref(context)));
  });
  CLI::App& start = context.add_command(group, "start", "Start one process again", [=, &context] {
    return open_cluster().and_then([&](const LocalCluster& cluster) {
      return run_start(context, cluster, arguments->process_name);
    });
  });
  CLI::App& reload = context.add_command(
      group, "reload", "Hand a gateway's clients over to this program", [=, &context] {
        return open_cluster().and_then([&](const LocalCluster& cluster) {
          return run_reload(context, cluster, arguments->process_name);
        });
      });
  CLI::App& down = context.add_command(group, "down", "Stop it and keep its data", [=, &context] {
    return open_cluster().and_then(std::bind_front(run_down, std::cref(context)));
  });

  for (CLI::App* command : {&up, &list, &start, &reload, &down}) {
    command->add_option("DIR", arguments->directory, "The cluster's directory")->required();
  }
  start.add_option("NAME", arguments->process_name, "Such as node-0")->required();
  reload.add_option("GATEWAY", arguments->process_name, "Such as gateway-0")->required();
  ClusterOptions& options = arguments->options;
  up.add_option("--nodes", options.node_count, "Default: 6");
  up.add_option("--nodes-per-host", options.nodes_per_host,
                "Consecutive nodes that share a host label. Default: 1");
  up.add_option("--shards", options.shard_count, "Of each node. Default: 1");
  up.add_option("--racks", options.rack_count,
                "Rack labels, which the hosts get in turn. Default: none");
  up.add_option("--gateways", options.gateway_count, "Default: 1");
  up.add_option("--managers", options.manager_count, "Default: 1");
  up.add_option("--workers", options.worker_count, "Backup workers. Default: 1");
  add_size_option(up, "--capacity", options.capacity_bytes, "Of each node. Default: 2GiB");
  up.add_option("--device-profile", options.device_profile, "none (default), nvme or fiora");
  up.add_flag_callback(
      "--encrypt", [&options] { options.is_encrypted = true; },
      "Encrypt the volumes, with a key file in DIR/keys");
  up.add_flag_callback(
      "--tls", [&options] { options.has_tls = true; },
      "Use mutual TLS, with credentials in DIR/tls");
}

}  // namespace steadydisk
