#include <absl/strings/match.h>

#include <memory>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/unit_options.h"
#include "tls/certificate_authority.h"
#include "tls/credential_files.h"

namespace steadydisk {
namespace {

struct TlsArguments {
  std::string authority_directory;
  std::vector<std::string> directories;
  std::string role;
  std::string name;
  std::vector<std::string> addresses;
  Duration validity = 365 * 24h;
};

void print_certificates(const CommandContext& context,
                        const std::vector<tls::IssuedCertificate>& certificates) {
  Json array = Json::array();
  std::vector<TableRow> rows = {{"ROLE", "NAME", "ADDRESSES", "EXPIRY", "STATE", "SERIAL NUMBER"}};
  for (const auto& [info, is_revoked] : certificates) {
    const std::string role(get_role_name(info.identity.role));
    const std::string expiry = tls::format_expiry_time(info.expiry_time);
    const bool is_expired = absl::ToChronoTime(info.expiry_time) < std::chrono::system_clock::now();
    const char* state = is_revoked ? "revoked" : is_expired ? "expired" : "valid";
    array.push_back({{"role", role},
                     {"name", info.identity.name},
                     {"addresses", info.addresses},
                     {"expiry", expiry},
                     {"state", state},
                     {"serial_number", info.identity.serial_number}});
    rows.push_back({role, info.identity.name, fmt::format("{}", fmt::join(info.addresses, ",")),
                    expiry, state, info.identity.serial_number});
  }
  context.is_json ? print_json(array) : print_table(rows);
}

Result<> run_init(const CommandContext& context, const TlsArguments& arguments) {
  return tls::create_authority(arguments.authority_directory).map([&] {
    context.is_json ? print_json({{"created", arguments.authority_directory}})
                    : fmt::print(
                          "Created a certificate authority in {}. Whoever can read it controls "
                          "the cluster, so keep it off the cluster's hosts.\n",
                          arguments.authority_directory);
  });
}

// Issues to each directory the credential that `make_request` returns for it. A failure omits only
// its directory, because the other credentials would otherwise expire.
Result<> issue_credentials(
    const CommandContext& context, const TlsArguments& arguments,
    const std::function<Result<tls::CredentialRequest>(const std::string&)>& make_request) {
  std::vector<tls::IssuedCertificate> certificates;
  std::optional<Error> failure;
  for (const std::string& directory : arguments.directories) {
    const auto info = make_request(directory).and_then([&](tls::CredentialRequest request) {
      request.validity = arguments.validity;
      return tls::issue_credential(arguments.authority_directory, request, directory);
    });
    if (info) {
      certificates.push_back({*info});
    } else if (!failure) {
      failure = info.error();
    } else if (!absl::StrContains(failure->message, info.error().message)) {
      failure->message += "; " + info.error().message;
    }
  }
  if (!failure) {
    print_certificates(context, certificates);
    return {};
  }
  if (!certificates.empty()) {
    failure->message += fmt::format("; the other {} credentials were renewed", certificates.size());
  }
  return tl::unexpected(*failure);
}

Result<> run_issue(const CommandContext& context, const TlsArguments& arguments) {
  return issue_credentials(context, arguments, [&](const std::string&) {
    return tls::parse_role(arguments.role).map([&](PeerRole role) {
      return tls::CredentialRequest{role, arguments.name, arguments.addresses};
    });
  });
}

Result<> run_renew(const CommandContext& context, const TlsArguments& arguments) {
  return tls::list_revoked_serial_numbers(arguments.authority_directory)
      .and_then([&](const auto& revoked) {
        return issue_credentials(context, arguments, [&](const std::string& directory) {
          return tls::inspect_credential(directory).and_then([&](const tls::CertificateInfo& info)
                                                                 -> Result<tls::CredentialRequest> {
            if (std::ranges::count(revoked, info.identity.serial_number) > 0) {
              return make_error(ErrorCode::kFailedPrecondition,
                                "the certificate in {} is revoked; delete the directory if its "
                                "holder is retired, or replace it with `steadydisk tls issue`",
                                directory);
            }
            return tls::CredentialRequest{info.identity.role, info.identity.name, info.addresses};
          });
        });
      });
}

Result<> run_list(const CommandContext& context, const TlsArguments& arguments) {
  return tls::list_issued_certificates(arguments.authority_directory)
      .map(std::bind_front(print_certificates, std::cref(context)));
}

Result<> run_revoke(const CommandContext& context, const TlsArguments& arguments) {
  Result<> result = tls::parse_role(arguments.role).and_then([&](PeerRole role) {
    return tls::revoke_certificates(arguments.authority_directory, role, arguments.name);
  });
  for (const std::string& directory : arguments.directories) {
    result = result.and_then(
        [&] { return tls::copy_revocations(arguments.authority_directory, directory); });
  }
  result = result.and_then(
      [&] { return tls::check_revocations_are_complete(arguments.authority_directory); });
  return result.map([&] {
    const std::string path =
        std::filesystem::path(arguments.authority_directory) / tls::kRevocationFile;
    context.is_json
        ? print_json({{"revocation_file", path}})
        : fmt::print("A daemon applies this once its tls_directory has a copy of {}\n", path);
  });
}

}  // namespace

void add_tls_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "tls", "Issue, renew and revoke certificates");
  const auto arguments = std::make_shared<TlsArguments>();
  const auto add_command = [&](const char* name, const char* description, auto run_command) {
    CLI::App& command =
        context.bind_command_group(group, arguments)(name, description, run_command);
    command.add_option("CA_DIR", arguments->authority_directory, "The certificate authority")
        ->required()
        ->check(make_name_validator());
    return &command;
  };
  add_command("init", "Create a certificate authority", run_init);
  CLI::App* issue = add_command("issue", "Write a new credential to a directory", run_issue);
  CLI::App* renew =
      add_command("renew", "Replace credentials with new keys and certificates", run_renew);
  CLI::App* revoke =
      add_command("revoke", "Revoke every certificate of a role and name", run_revoke);
  add_command("list", "List the issued certificates", run_list);

  for (CLI::App* command : {issue, renew}) {
    command->add_option("DIR", arguments->directories, "The credential's directory")
        ->required()
        ->check(make_name_validator())
        ->expected(1, command == issue ? 1 : -1)
        ->allow_extra_args(command == renew);
    add_duration_option(*command, "--validity", arguments->validity, "Default: 365d")
        ->check(check_interval_unit);
  }
  revoke->add_option("DIR", arguments->directories, "Credentials that get the new revocation file");
  for (CLI::App* command : {issue, revoke}) {
    command
        ->add_option("--role", arguments->role, fmt::format("{}", fmt::join(kPeerRoleNames, ", ")))
        ->required();
    command
        ->add_option("--name", arguments->name,
                     "Of the daemon or person; for nbd-client, of the volume")
        ->required();
  }
  issue
      ->add_option("--address", arguments->addresses,
                   "A host name or IP address that others connect to; repeatable")
      ->delimiter(',')
      ->allow_extra_args(false);
}

}  // namespace steadydisk
