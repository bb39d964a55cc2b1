#include "deploy/deployment.h"

#include <absl/strings/match.h>
#include <fmt/ostream.h>
#include <spdlog/spdlog.h>
#include <toml++/toml.h>

#include <algorithm>
#include <iterator>
#include <regex>
#include <set>

#include "config/client_config.h"
#include "encryption/provider/key_file.h"
#include "posix/files.h"
#include "tls/certificate_signer.h"
#include "tls/credential.h"
#include "tls/credential_files.h"

namespace steadydisk {
namespace {

namespace fs = std::filesystem;

constexpr uint16_t kManagerPort = 7001;
constexpr uint16_t kExporterPort = 7201;
constexpr uint16_t kApiPort = 7301;
// Not etcd's own defaults, which the service of Debian's package occupies.
constexpr uint16_t kEtcdClientPort = 7379;
constexpr uint16_t kEtcdPeerPort = 7380;
constexpr uint16_t kNbdPort = 10809;
constexpr const char* kKeyDirectory = "keys";

// These names become file names, systemd instance names and certificate names.
Result<> check_name(std::string_view kind, const std::string& name) {
  if (!std::regex_match(name, std::regex("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}"))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid {} {:?}: expected 1 to 64 letters, digits, '.', '_' or '-', "
                      "starting with a letter or digit",
                      kind, name);
  }
  return {};
}

std::string format_address(const std::string& host, uint16_t port) {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

toml::array make_array(const std::vector<std::string>& items) {
  toml::array array;
  array.insert(array.end(), items.begin(), items.end());
  return array;
}

toml::array list_addresses(const std::vector<ControlHost>& hosts, uint16_t port) {
  toml::array array;
  for (const ControlHost& host : hosts) {
    array.push_back(format_address(host.address, port));
  }
  return array;
}

Result<> write_config(const fs::path& path, const toml::table& table) {
  return replace_file(path, fmt::format("{}\n", fmt::streamed(table)));
}

// Writes STEM.toml and its credential tls/STEM to the directory of `host`.
Result<> write_daemon(const fs::path& directory, const std::string& host, const std::string& stem,
                      const tls::CredentialRequest& request, toml::table config) {
  const fs::path host_directory = directory / "hosts" / host;
  config.insert("tls_directory", "tls/" + stem);
  return tls::issue_credential(directory / "ca", request, host_directory / "tls" / stem)
      .and_then([&](const auto&) -> Result<> {
        // The installation gives /etc/steadydisk this directory's mode.
        std::error_code error;
        fs::permissions(host_directory, fs::perms::others_all, fs::perm_options::remove, error);
        if (error) {
          return make_system_error(error.value(), "change the mode of", host_directory.string());
        }
        return write_config(host_directory / (stem + ".toml"), config);
      });
}

// etcd runs in /etc/steadydisk, so the paths are relative to it.
std::string format_etcd_environment(const ControlHost& member,
                                    const std::vector<ControlHost>& members,
                                    const std::string& token) {
  std::vector<std::string> peers;
  peers.reserve(members.size());
  for (const ControlHost& peer : members) {
    peers.push_back(
        fmt::format("{}=https://{}", peer.host, format_address(peer.address, kEtcdPeerPort)));
  }
  // etcd binds only to IP addresses.
  const std::string bound_host = tls::is_ip_address(member.address) ? member.address : "0.0.0.0";
  std::string text = fmt::format(
      "ETCD_NAME={}\n"
      "ETCD_DATA_DIR=/var/lib/steadydisk/etcd\n"
      "ETCD_LISTEN_CLIENT_URLS=https://{}\n"
      "ETCD_ADVERTISE_CLIENT_URLS=https://{}\n"
      "ETCD_LISTEN_PEER_URLS=https://{}\n"
      "ETCD_INITIAL_ADVERTISE_PEER_URLS=https://{}\n"
      "ETCD_INITIAL_CLUSTER={}\n"
      "ETCD_INITIAL_CLUSTER_TOKEN={}\n"
      "ETCD_INITIAL_CLUSTER_STATE=new\n"
      "ETCD_AUTO_COMPACTION_RETENTION=5m\n"
      "ETCD_ENABLE_GRPC_GATEWAY=false\n"
      "ETCD_LOGGER=zap\n"
      // A host with several addresses may connect from one that its certificate does not have.
      "ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION=true\n",
      member.host, format_address(bound_host, kEtcdClientPort),
      format_address(member.address, kEtcdClientPort), format_address(bound_host, kEtcdPeerPort),
      format_address(member.address, kEtcdPeerPort), fmt::join(peers, ","), token);
  for (const char* prefix : {"ETCD", "ETCD_PEER"}) {
    text += fmt::format(
        "{0}_CLIENT_CERT_AUTH=true\n{0}_TRUSTED_CA_FILE=tls/etcd/{1}\n{0}_CERT_FILE=tls/etcd/"
        "{2}\n{0}_KEY_FILE=tls/etcd/{3}\n",
        prefix, tls::kAuthorityFile, tls::kCertificateFile, tls::kKeyFile);
  }
  return text;
}

Result<> check_control_hosts(const std::vector<ControlHost>& hosts) {
  if (hosts.size() % 2 == 0) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} control hosts tolerate no more failures than one fewer: use 3, or 1 for a trial",
        hosts.size());
  }
  std::set<std::string> names;
  std::set<std::string> addresses;
  for (const auto& [host, address] : hosts) {
    if (Result<> result = check_name("host", host).and_then([&address = address] {
          return tls::check_server_address(address);
        });
        !result) {
      return result;
    }
    // A resolver would accept some of these, with octal or omitted parts.
    if (address == "0.0.0.0" || (address.find_first_not_of("0123456789.") == std::string::npos &&
                                 !tls::is_ip_address(address))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid address {:?}: expected the IP address of one host", address);
    }
    if (!names.insert(host).second || !addresses.insert(address).second) {
      return make_error(ErrorCode::kInvalidArgument, "host '{}' or address '{}' is given twice",
                        host, address);
    }
  }
  return {};
}

Result<HostSetup> write_control_host(const fs::path& directory, const ControlHost& member,
                                     const std::vector<ControlHost>& members,
                                     const std::string& token, bool is_encrypted) {
  HostSetup setup{
      member.host, directory / "hosts" / member.host, {"steadydisk-etcd", "steadydisk-manager"}};
  toml::table config{{"name", member.host},
                     {"listen", format_address(member.address, kManagerPort)},
                     {"etcd", list_addresses(members, kEtcdClientPort)},
                     {"audit_log", "/var/log/steadydisk/audit.log"}};
  if (is_encrypted) {
    config.insert("key_directory", kKeyDirectory);
  }
  return write_daemon(directory, member.host, "manager",
                      {PeerRole::kManager, member.host, {member.address}}, config)
      .and_then([&] {
        return tls::issue_credential(directory / "ca",
                                     {PeerRole::kEtcd, member.host, {member.address}},
                                     setup.directory / "tls/etcd");
      })
      .and_then([&](const auto&) {
        return replace_file(setup.directory / "etcd.env",
                            format_etcd_environment(member, members, token));
      })
      .map([&] { return setup; });
}

// Parsing a certificate takes many times as long as the configuration, which must name the same
// daemon if it names one.
bool is_daemon_named(const fs::path& host_directory, const std::string& stem,
                     const std::string& name) {
  try {
    const toml::table config = toml::parse_file((host_directory / (stem + ".toml")).string());
    if (config["name"].value_or(name) != name) {
      return false;
    }
  } catch (const toml::parse_error& parse_error) {
    spdlog::warn("cannot parse {}/{}.toml: {}", host_directory.string(), stem,
                 parse_error.description());
  }
  const auto credential = tls::inspect_credential(host_directory / "tls" / stem);
  return credential && credential->identity.name == name;
}

// Fails if any host has STEM.toml for the daemon `name`, or if `host` has it for another.
Result<> check_unique(const fs::path& directory, const std::string& host, const std::string& stem,
                      const std::string& name) {
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(directory / "hosts", error)) {
    const fs::path config_path = entry.path() / (stem + ".toml");
    if (fs::exists(config_path, error) &&
        (entry.path().filename() == host || is_daemon_named(entry.path(), stem, name))) {
      return make_error(ErrorCode::kAlreadyExists, "{} exists: edit it, or delete it to join again",
                        config_path.string());
    }
  }
  return {};
}

bool is_node_config(const fs::path& path) {
  return path.extension() == ".toml" && path.filename().string().starts_with("node-");
}

std::vector<fs::path> list_node_configs(const fs::path& host_directory) {
  std::error_code error;
  std::vector<fs::path> paths;
  std::ranges::copy_if(fs::directory_iterator(host_directory, error), std::back_inserter(paths),
                       is_node_config);
  return paths;
}

// One machine under two host labels could hold two copies of a group, and two nodes of one host
// cannot share a device or a port. The outage of a rack takes all nodes of its hosts.
Result<> check_other_nodes(const fs::path& directory, const NodeDescription& node) {
  std::error_code error;
  std::vector<fs::path> paths;
  for (const auto& entry : fs::directory_iterator(directory / "hosts", error)) {
    std::ranges::move(list_node_configs(entry.path()), std::back_inserter(paths));
  }
  for (const fs::path& path : paths) {
    if (path.stem() == "node-" + node.name) {
      continue;
    }
    try {
      const toml::table config = toml::parse_file(path.string());
      const std::string host = config["host"].value_or(node.host);
      const std::string address = config["listen"].value_or("");
      if (host != node.host &&
          absl::EqualsIgnoreCase(std::string(tls::get_host(address)), node.address)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "address {} belongs to host '{}' in {}: pass --host {}", node.address,
                          host, path.string(), host);
      }
      const fs::path device = config["device"].value_or("");
      if (host == node.host &&
          device.lexically_normal() == fs::path(node.device).lexically_normal()) {
        return make_error(ErrorCode::kAlreadyExists, "device {} of host '{}' is already in {}",
                          node.device, host, path.string());
      }
      if (address == format_address(node.address, node.port)) {
        return make_error(ErrorCode::kAlreadyExists,
                          "address {} is already in {}: pass another --port", address,
                          path.string());
      }
      const std::string rack = config["rack"].value_or("");
      if (rack != node.rack && absl::EqualsIgnoreCase(rack, node.rack)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "--rack {:?} differs only in case from rack={:?} in {}", node.rack, rack,
                          path.string());
      }
      if (host == node.host && rack != node.rack) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "the nodes of host '{}' are in one rack: {} has rack={:?}, but --rack is {:?}", host,
            path.string(), rack, node.rack);
      }
    } catch (const toml::parse_error& parse_error) {
      return make_error(ErrorCode::kInvalidArgument, "cannot parse {}: {}", path.string(),
                        parse_error.description());
    }
  }
  return {};
}

Result<HostSetup> add_daemon(const fs::path& directory, const std::string& host,
                             const std::string& stem, const tls::CredentialRequest& request,
                             toml::table config, std::vector<std::string> units) {
  return check_name("host", host)
      .and_then([&] { return check_name("name", request.name); })
      .and_then([&] { return load_client_config(directory / "client.toml"); })
      .and_then([&](const ClientConfig& client) {
        config.insert("managers", make_array(client.manager_addresses));
        return check_unique(directory, host, stem, request.name);
      })
      .and_then([&] { return write_daemon(directory, host, stem, request, config); })
      .map([&] {
        return HostSetup{host, directory / "hosts" / host, units};
      });
}

Result<> check_node(const fs::path& directory, const NodeDescription& node) {
  if (!node.device.starts_with('/')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "device {:?} must be an absolute path on the node's host", node.device);
  }
  if (absl::StrContains(node.device, ",/")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "device {:?} is a list: repeat --device for each path", node.device);
  }
  return check_name("name", node.name)
      .and_then([&] { return node.rack.empty() ? Result<>() : check_name("rack", node.rack); })
      .and_then([&] { return check_unique(directory, node.host, "node-" + node.name, node.name); })
      .and_then([&] { return check_other_nodes(directory, node); });
}

Result<HostSetup> add_node(const fs::path& directory, const NodeDescription& node) {
  toml::table config{{"name", node.name},
                     {"host", node.host},
                     {"listen", format_address(node.address, node.port)},
                     {"device", node.device}};
  if (!node.rack.empty()) {
    config.insert("rack", node.rack);
  }
  return add_daemon(directory, node.host, "node-" + node.name,
                    {PeerRole::kNode, node.name, {node.address}}, config,
                    {"steadydisk-node@" + node.name});
}

// Edits the text, because a TOML round trip would drop the operator's comments.
Result<> update_host_node_count(const fs::path& host_directory) {
  const std::vector<fs::path> paths = list_node_configs(host_directory);
  Result<> result;
  for (const fs::path& path : paths) {
    result =
        result.and_then([&] { return read_file(path); }).and_then([&](const std::string& text) {
          const std::string other_lines = std::regex_replace(
              "\n" + text, std::regex("\n[ \t]*host_node_count[ \t]*=[^\n]*"), "");
          return replace_file(path, paths.size() == 1 ? other_lines.substr(1)
                                                      : fmt::format("host_node_count = {}{}",
                                                                    paths.size(), other_lines));
        });
  }
  return result;
}

}  // namespace

Result<std::vector<HostSetup>> create_deployment(const fs::path& directory,
                                                 const std::vector<ControlHost>& control_hosts,
                                                 bool is_encrypted) {
  if (std::error_code error; !fs::is_empty(directory, error) && !error) {
    return make_error(ErrorCode::kAlreadyExists, "{} exists and is not an empty directory",
                      directory.string());
  }
  Result<> result = check_control_hosts(control_hosts)
                        .and_then([&] { return create_private_directory(directory); })
                        .and_then([&] { return tls::create_authority(directory / "ca"); })
                        .and_then([&] {
                          return tls::issue_credential(
                              directory / "ca", {PeerRole::kAdmin, "admin"}, directory / "admin");
                        })
                        .and_then([&](const auto&) {
                          return write_config(
                              directory / "client.toml",
                              toml::table{{"managers", list_addresses(control_hosts, kManagerPort)},
                                          {"tls_directory", "admin"}});
                        });
  const std::string token = "steadydisk-" + tls::draw_secret().substr(0, 16);
  std::vector<HostSetup> setups;
  for (const ControlHost& member : control_hosts) {
    result = result
                 .and_then([&] {
                   return write_control_host(directory, member, control_hosts, token, is_encrypted);
                 })
                 .map([&](const HostSetup& setup) { setups.push_back(setup); });
  }
  return result
      .and_then([&] {
        return is_encrypted ? create_key_directories(list_key_directories(directory)) : Result<>();
      })
      .map([&] { return setups; });
}

std::vector<fs::path> list_key_directories(const fs::path& directory) {
  std::vector<fs::path> directories;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(directory / "hosts", error)) {
    if (fs::exists(entry.path() / "manager.toml", error)) {
      directories.push_back(entry.path() / kKeyDirectory);
    }
  }
  std::ranges::sort(directories);
  return directories;
}

Result<HostSetup> add_nodes(const fs::path& directory, const std::vector<NodeDescription>& nodes) {
  Result<> result;
  std::set<fs::path> devices;
  for (const NodeDescription& node : nodes) {
    if (!devices.insert(fs::path(node.device).lexically_normal()).second) {
      return make_error(ErrorCode::kInvalidArgument, "device {} is given twice", node.device);
    }
    result = result.and_then([&] { return check_node(directory, node); });
  }
  HostSetup setup{nodes.front().host, directory / "hosts" / nodes.front().host};
  for (const NodeDescription& node : nodes) {
    result =
        result.and_then([&] { return add_node(directory, node); }).map([&](const HostSetup& added) {
          setup.units.push_back(added.units.front());
        });
  }
  return result.and_then([&] { return update_host_node_count(setup.directory); }).map([&] {
    return setup;
  });
}

Result<HostSetup> add_gateway(const fs::path& directory, const GatewayDescription& gateway) {
  toml::table config{{"name", gateway.name}, {"data_directory", "/var/lib/steadydisk/gateway"}};
  tls::CredentialRequest request{PeerRole::kGateway, gateway.name};
  if (!gateway.address.empty()) {
    config.insert("nbd_listen", format_address(gateway.address, kNbdPort));
    request.addresses = {gateway.address};
  }
  return add_daemon(directory, gateway.host, "gateway", request, config,
                    {"steadydisk-gateway.socket", "steadydisk-gateway"});
}

Result<HostSetup> add_worker(const fs::path& directory, const std::string& host) {
  return add_daemon(directory, host, "worker", {PeerRole::kWorker, host},
                    toml::table{{"name", host}}, {"steadydisk-worker"});
}

Result<HostSetup> add_frontend(const fs::path& directory, const FrontendDescription& frontend) {
  const auto [stem, role, port] = frontend.kind == FrontendDescription::Kind::kApi
                                      ? std::tuple("api", PeerRole::kApi, kApiPort)
                                      : std::tuple("exporter", PeerRole::kReadOnly, kExporterPort);
  return add_daemon(directory, frontend.host, stem, {role, frontend.host, {frontend.address}},
                    toml::table{{"listen", format_address(frontend.address, port)}},
                    {fmt::format("steadydisk-{}", stem)});
}

}  // namespace steadydisk
