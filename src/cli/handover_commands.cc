#include <memory>

#include "cli/command.h"
#include "cli/export_output.h"
#include "cli/output.h"

namespace steadydisk {
namespace {

using Migration = proto::MigrateVolumes;

struct HandoverArguments {
  std::vector<std::string> names;
  std::string name;
  std::string gateway;
  bool is_aborted = false;
  bool is_forced = false;
  bool forgets_clients = false;
  bool is_finished = false;
  bool is_removed = false;
  bool selects_all_gateways = false;
};

// Shows where each volume of the reply is attached now.
void print_attachments(const CommandContext& context, const proto::AdminReply& reply) {
  Json volumes = Json::array();
  std::vector<TableRow> rows = {{"NAME", "STATE", "GATEWAY", "DESTINATION", "NBD EXPORT"}};
  for (const proto::VolumeInfo& volume : reply.volumes()) {
    volumes.push_back(convert_to_json(volume));
    volumes.back().erase("groups");
    rows.push_back(
        {volume.name(), volume.state(), volume.gateway(), volume.standby_gateway(),
         volume.standby_gateway().empty() ? volume.nbd_export() : volume.standby_nbd_export()});
  }
  context.is_json ? print_json(volumes) : print_table(rows);
}

Result<> run_migrate(const CommandContext& context, const HandoverArguments& arguments) {
  proto::AdminRequest request;
  Migration& body = *request.mutable_migrate_volumes();
  body.mutable_names()->Add(arguments.names.begin(), arguments.names.end());
  body.set_gateway(arguments.gateway);
  body.set_force(arguments.is_forced);
  body.set_forget_clients(arguments.forgets_clients);
  if (arguments.gateway.empty()) {
    body.set_action(arguments.is_aborted ? Migration::ABORT : Migration::FINISH);
  }
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& reply) {
    print_plain_name_warnings(reply);
    print_attachments(context, reply);
  });
}

Result<> run_fence(const CommandContext& context, const HandoverArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_fence_gateway()->set_name(arguments.name);
  request.mutable_fence_gateway()->set_remove(arguments.is_removed);
  request.mutable_fence_gateway()->set_force(arguments.is_forced);
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& reply) {
    print_attachments(context, reply);
  });
}

Result<> run_forget_clients(const CommandContext& context, const HandoverArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_forget_clients()->set_gateway(arguments.name);
  request.mutable_forget_clients()->set_all_gateways(arguments.selects_all_gateways);
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& /*reply*/) {
    if (context.is_json) {
      print_json({{"forgotten", arguments.selects_all_gateways ? "*" : arguments.name}});
    }
  });
}

}  // namespace

void add_handover_commands(CLI::App& volume_group, CLI::App& gateway_group,
                           CommandContext& context) {
  const auto arguments = std::make_shared<HandoverArguments>();
  const CLI::Validator name_validator = make_name_validator();
  CLI::App& migrate = context.bind_command_group(volume_group, arguments)(
      "migrate", "Prepare a live migration", run_migrate);
  CLI::App& fence = context.bind_command_group(gateway_group, arguments)(
      "fence", "Take every volume from a gateway by force", run_fence);
  CLI::App& forget = context.bind_command_group(gateway_group, arguments)(
      "forget-clients", "Confirm that a gateway's unrecorded former clients have ended",
      run_forget_clients);

  forget.footer("");
  CLI::App& scope = *forget.add_option_group("Scope")->require_option(1);
  scope.add_option("NAME", arguments->name, "The gateway");
  scope.add_flag("--all", arguments->selects_all_gateways,
                 "Every gateway, including those that join later");
  migrate.add_option("NAME", arguments->names)->required()->check(name_validator);
  fence.add_option("NAME", arguments->name)->required()->check(name_validator);
  CLI::App& action = *migrate.add_option_group("Action")->require_option(1);
  CLI::Option* destination_option =
      action
          .add_option("--to", arguments->gateway,
                      "The destination, which takes over at its first write")
          ->type_name("GATEWAY")
          ->check(name_validator);
  CLI::Option* abort_flag = action.add_flag("--abort", arguments->is_aborted,
                                            "Fence the destination, unless it has written");
  action.add_flag("--finish", arguments->is_finished,
                  "Fence the source without waiting for a write");
  migrate
      .add_flag("--force", arguments->is_forced,
                "Also fence a destination that does not answer, and may have written")
      ->needs(abort_flag);
  migrate
      .add_flag("--forget-clients", arguments->forgets_clients,
                "Confirm that the clients of earlier attachments on the destination have ended")
      ->needs(destination_option);
  fence.footer("");
  fence.add_flag("--remove", arguments->is_removed, "Also remove the stopped gateway's record");
  fence.add_flag("--force", arguments->is_forced,
                 "Skip unavailable volumes that the catalog does not list on this gateway");
}

}  // namespace steadydisk
