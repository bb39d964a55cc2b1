#include <memory>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/unit_options.h"
#include "deploy/deployment.h"
#include "deploy/device_format.h"
#include "store/store_size.h"

namespace steadydisk {
namespace {

struct DeployArguments {
  std::string path;
  std::vector<std::string> control_hosts;
  NodeDescription node;
  std::vector<std::string> devices;
  GatewayDescription gateway;
  FrontendDescription frontend;
  std::string worker_host;
  FormatOptions format;
  bool is_encrypted = false;
};

void print_setups(const CommandContext& context, const std::vector<HostSetup>& setups) {
  Json array = Json::array();
  std::vector<TableRow> rows = {{"HOST", "COPY TO /etc/steadydisk", "THEN ENABLE AND START"}};
  for (const HostSetup& setup : setups) {
    array.push_back({{"host", setup.host}, {"directory", setup.directory}, {"units", setup.units}});
    rows.push_back({setup.host, setup.directory.string() + "/",
                    fmt::format("{}", fmt::join(setup.units, " "))});
  }
  context.is_json ? print_json(array) : print_table(rows);
}

Result<> run_init(const CommandContext& context, const DeployArguments& arguments) {
  std::vector<ControlHost> hosts;
  for (const std::string& text : arguments.control_hosts) {
    const size_t separator = text.find('=');
    hosts.push_back({text.substr(0, separator),
                     separator == std::string::npos ? text : text.substr(separator + 1)});
  }
  return create_deployment(arguments.path, hosts, arguments.is_encrypted)
      .map(std::bind_front(print_setups, std::cref(context)));
}

Result<> run_join_node(const CommandContext& context, DeployArguments& arguments) {
  NodeDescription& node = arguments.node;
  node.host = node.host.empty() ? node.name : node.host;
  node.address = node.address.empty() ? node.host : node.address;
  if (node.port + arguments.devices.size() - 1 > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument, "{} devices need ports above {} from --port {}",
                      arguments.devices.size(), UINT16_MAX, node.port);
  }
  std::vector<NodeDescription> nodes(arguments.devices.size(), node);
  for (size_t index = 0; index < nodes.size(); ++index) {
    nodes[index].name += nodes.size() == 1 ? "" : fmt::format("-{}", index + 1);
    nodes[index].port = static_cast<uint16_t>(node.port + index);
    nodes[index].device = arguments.devices[index];
  }
  return add_nodes(arguments.path, nodes).map([&](const HostSetup& setup) {
    print_setups(context, {setup});
  });
}

Result<> run_join_gateway(const CommandContext& context, DeployArguments& arguments) {
  GatewayDescription& gateway = arguments.gateway;
  gateway.host = gateway.host.empty() ? gateway.name : gateway.host;
  return add_gateway(arguments.path, gateway).map([&](const HostSetup& setup) {
    print_setups(context, {setup});
  });
}

template <FrontendDescription::Kind kKind>
Result<> run_join_frontend(const CommandContext& context, DeployArguments& arguments) {
  FrontendDescription& frontend = arguments.frontend;
  frontend.kind = kKind;
  frontend.address = frontend.address.empty() ? frontend.host : frontend.address;
  return add_frontend(arguments.path, frontend).map([&](const HostSetup& setup) {
    print_setups(context, {setup});
  });
}

Result<> run_join_worker(const CommandContext& context, const DeployArguments& arguments) {
  return add_worker(arguments.path, arguments.worker_host).map([&](const HostSetup& setup) {
    print_setups(context, {setup});
  });
}

Result<> run_format(const CommandContext& context, const DeployArguments& arguments) {
  return format_device(arguments.path, arguments.format).map([&](const FormattedDevice& device) {
    const char* action = arguments.format.is_extension ? "extended" : "formatted";
    if (context.is_json) {
      print_json({{action, arguments.path},
                  {"size_bytes", device.store_bytes},
                  {"unused_bytes", device.unused_bytes},
                  {"shard_count", device.shard_count}});
      return;
    }
    if (arguments.format.is_extension) {
      fmt::print("extended {} from {} to {} shards, with {} in all\n", arguments.path,
                 device.former_shard_count, device.shard_count, format_size(device.store_bytes));
    } else {
      fmt::print("formatted {} with {}{}\n", arguments.path, format_size(device.store_bytes),
                 device.shard_count == 1 ? "" : fmt::format(" in {} shards", device.shard_count));
    }
    if (device.shard_count > 1) {
      fmt::print(
          "shard N listens on the node's port plus {} * N, and needs a cluster that is finalized "
          "at version {}\n",
          kShardPortInterval, kShardVersion);
    }
    if (device.unused_bytes >= kMinStoreBytes) {
      fmt::print("the remaining {} are unused: `steadydisk format --extend` adds shards there\n",
                 format_size(device.unused_bytes));
    }
  });
}

}  // namespace

void add_deploy_commands(CLI::App& app, CommandContext& context) {
  const auto arguments = std::make_shared<DeployArguments>();
  const auto add_command = [&](CLI::App& parent, const char* name, const char* description,
                               auto run_command) {
    return &context.bind_command_group(parent, arguments)(name, description, run_command);
  };
  CLI::App* init = add_command(
      app, "init", "Create the certificates and configuration of a new cluster", run_init);
  init->add_flag("--encrypt", arguments->is_encrypted,
                 "Encrypt the volumes, with a key file on each control host");
  CLI::App& join =
      add_command_group(app, "join", "Create the certificate and configuration of a daemon");
  CLI::App* node =
      add_command(join, "node", "Add a storage node for each device of a host", run_join_node);
  CLI::App* gateway = add_command(join, "gateway", "Add a gateway", run_join_gateway);
  CLI::App* api = add_command(join, "api", "Add a server of the gRPC API",
                              run_join_frontend<FrontendDescription::Kind::kApi>);
  CLI::App* exporter = add_command(join, "exporter", "Add a Prometheus exporter",
                                   run_join_frontend<FrontendDescription::Kind::kExporter>);
  CLI::App* worker = add_command(join, "worker", "Add a backup worker", run_join_worker);
  for (CLI::App* command : {init, node, gateway, api, exporter, worker}) {
    command->add_option("DIR", arguments->path, "The deployment directory")
        ->required()
        ->check(make_name_validator());
  }
  init->add_option("--control", arguments->control_hosts,
                   "The hosts that run etcd and a manager; normally three")
      ->type_name("HOST[=ADDRESS],...")
      ->required()
      ->delimiter(',')
      ->allow_extra_args(false);

  node->add_option("NAME", arguments->node.name, "Unique among the nodes")->required();
  node->add_option("--device", arguments->devices,
                   "The formatted file or block device. If repeated, the nodes are NAME-1, NAME-2 "
                   "and so on, with consecutive ports")
      ->type_name("PATH")
      ->allow_extra_args(false)
      ->required();
  node->add_option("--host", arguments->node.host,
                   "The machine, and the failure domain; default: NAME");
  node->add_option("--rack", arguments->node.rack, "A wider failure domain");
  node->add_option("--address", arguments->node.address,
                   "Host name or IP address to listen on; default: the host");
  node->add_option("--port", arguments->node.port, "Different for each node of a host")
      ->capture_default_str()
      ->check(CLI::Range(1, 65535));
  gateway->add_option("NAME", arguments->gateway.name, "Unique among the gateways")->required();
  gateway->add_option("--host", arguments->gateway.host, "The machine; default: NAME");
  gateway->add_option("--nbd-address", arguments->gateway.address,
                      "Also serve NBD with TLS on this host name or IP address");
  worker->add_option("HOST", arguments->worker_host, "The machine")->required();
  for (CLI::App* command : {api, exporter}) {
    command->add_option("HOST", arguments->frontend.host, "The machine; normally a control host")
        ->required();
    command->add_option("--address", arguments->frontend.address,
                        "Host name or IP address to listen on; default: HOST");
  }

  CLI::App* format =
      add_command(app, "format", "Write an empty store to a file or block device", run_format);
  format->add_option("PATH", arguments->path, "The file or block device")
      ->required()
      ->check(make_name_validator());
  CLI::Option* size = add_size_option(*format, "--size", arguments->format.size_bytes,
                                      "Create PATH as a file of this size");
  CLI::Option* erase = format
                           ->add_flag("--erase", arguments->format.is_erase_permitted,
                                      "Destroy the data that PATH holds")
                           ->excludes(size);
  format
      ->add_option("--shards", arguments->format.shard_count,
                   "Shards to create. Default: 2 from 1TiB on, and none above 8TiB")
      ->check(CLI::Range(uint32_t{1}, kMaxShardCount));
  format
      ->add_flag("--extend", arguments->format.is_extension,
                 "Keep the data of PATH, and add shards in its unused space")
      ->excludes(size, erase);
}

}  // namespace steadydisk
