#pragma once

#include "cli/command.h"
#include "cli/output.h"

namespace steadydisk {

std::vector<TableRow> make_tenant_rows(
    const google::protobuf::RepeatedPtrField<proto::TenantInfo>& tenants);

void add_tenant_commands(CLI::App& app, CommandContext& context);

}  // namespace steadydisk
