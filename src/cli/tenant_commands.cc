#include "cli/tenant_commands.h"

#include <absl/strings/numbers.h>

#include "cli/unit_options.h"

namespace steadydisk {
namespace {

struct TenantArguments {
  std::string name;
  std::optional<uint64_t> max_size_bytes;
  proto::TenantQuota quota;
  bool if_exists = false;
};

template <bool kIsDeletion>
Result<> run_change(const CommandContext& context, const TenantArguments& arguments) {
  proto::AdminRequest request;
  proto::ChangeTenant& body = *request.mutable_change_tenant();
  body.set_name(arguments.name);
  body.set_is_deletion(kIsDeletion);
  body.set_if_exists(arguments.if_exists);
  *body.mutable_quota() = arguments.quota;
  if (arguments.max_size_bytes) {
    body.mutable_quota()->set_provisioned_bytes(*arguments.max_size_bytes);
  }
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& /*reply*/) {
    print_changed_names(context.is_json, kIsDeletion ? "deleted" : "set", {arguments.name},
                        "tenant");
  });
}

Result<> run_list(const CommandContext& context, const TenantArguments& /*arguments*/) {
  proto::AdminRequest request;
  request.mutable_list_tenants();
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& reply) {
    context.is_json ? print_json(convert_to_json(reply.tenants()))
                    : print_table(make_tenant_rows(reply.tenants()));
  });
}

// CLI11 itself would read "010" as octal.
void add_count_option(CLI::App& command, const std::string& name, const char* description,
                      std::function<void(uint64_t)> set_count) {
  const auto parse_count = [name, set_count = std::move(set_count)](const std::string& text) {
    uint64_t count = 0;
    if (!absl::SimpleAtoi(text, &count)) {
      throw CLI::ValidationError(name, fmt::format("expected a whole number, found {:?}", text));
    }
    set_count(count);
  };
  command.add_option_function<std::string>(name, parse_count, description)->type_name("COUNT");
}

}  // namespace

std::vector<TableRow> make_tenant_rows(
    const google::protobuf::RepeatedPtrField<proto::TenantInfo>& tenants) {
  const auto format_usage = [](uint64_t usage, uint64_t quota, auto format_value) {
    return format_value(usage) + (quota == 0 ? "" : " of " + format_value(quota));
  };
  const auto format_count = [](uint64_t count) { return fmt::to_string(count); };
  std::vector<TableRow> rows = {{"TENANT", "PROVISIONED", "USED", "VOLUMES", "SNAPSHOTS"}};
  for (const proto::TenantInfo& tenant : tenants) {
    const proto::TenantQuota& quota = tenant.quota();
    rows.push_back(
        {tenant.name(),
         format_usage(tenant.provisioned_bytes(), quota.provisioned_bytes(), format_size),
         tenant.is_used_bytes_incomplete() ? "unknown" : format_size(tenant.used_bytes()),
         format_usage(tenant.volume_count(), quota.volume_count(), format_count),
         format_usage(tenant.snapshot_count(), quota.snapshot_count(), format_count)});
  }
  return rows;
}

void add_tenant_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "tenant", "Manage tenants and their quotas");
  const auto arguments = std::make_shared<TenantArguments>();
  const auto add_command = context.bind_command_group(group, arguments);
  CLI::App& set = add_command("set", "Create a tenant, or change its quotas", run_change<false>);
  CLI::App& remove = add_command("delete", "Delete a tenant that has no volumes", run_change<true>);
  add_command("list", "List the tenants with their usage and quotas", run_list);

  for (CLI::App* command : {&set, &remove}) {
    command->add_option("NAME", arguments->name)->required()->check(make_name_validator());
  }
  add_size_option(set, "--max-size", arguments->max_size_bytes,
                  "Of all its volumes together, or 0 for no quota");
  add_count_option(set, "--max-volumes", "0 for no quota",
                   [arguments](uint64_t count) { arguments->quota.set_volume_count(count); });
  add_count_option(set, "--max-snapshots", "Of all its volumes together, or 0 for no quota",
                   [arguments](uint64_t count) { arguments->quota.set_snapshot_count(count); });
  remove.add_flag("--if-exists", arguments->if_exists, "Succeed if it does not exist");
}

}  // namespace steadydisk
