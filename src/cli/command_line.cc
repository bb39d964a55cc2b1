#include "cli/command_line.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <system_error>

#include "base/version.h"
#include "cli/catalog_commands.h"
#include "cli/command.h"
#include "cli/late_requests_command.h"
#include "cli/tenant_commands.h"
#include "cli/upgrade_commands.h"
#include "cluster/program_paths.h"

namespace steadydisk {
namespace {

constexpr int kFailureStatus = 1;
constexpr int kUsageStatus = 2;
constexpr const char* kBenchDescription = "Run a benchmark that verifies every read";

// CLI11 reports a missing subcommand or option before the misspelled argument that caused it.
std::string describe_usage_error(const CLI::App& app, const CLI::ParseError& error) {
  std::string command_name = app.get_name();
  for (const CLI::App* command = &app; !command->get_subcommands().empty();) {
    command = command->get_subcommands().front();
    command_name += " " + command->get_name();
  }
  std::vector<std::string> unknown_arguments = app.remaining(true);
  std::erase(unknown_arguments, "--");
  const std::string cause = unknown_arguments.empty()
                                ? error.what()
                                : "unexpected argument: " + absl::StrJoin(unknown_arguments, " ");
  return fmt::format("{}\nRun `{} --help` for the usage.", cause, command_name);
}

// fmt::print() throws if its stream cannot be written.
Result<> catch_output_error(const std::function<Result<>()>& action) {
  try {
    return action();
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kIoError, "{}", error.what());
  }
}

// Returns the exit status.
int report_error(const Error& error, bool is_json) {
  std::fputs(fmt::format("error: {}\n", error.message).c_str(), stderr);
  if (is_json) {
    std::ignore = catch_output_error([&] {
      print_json_error(error);
      return Result<>{};
    });
  }
  return error.code == ErrorCode::kInvalidArgument ? kUsageStatus : kFailureStatus;
}

// The benchmark program parses all of `argv` again, --help included.
void add_bench_forwarder(CLI::App& app, CommandContext& context, char** argv) {
  CLI::App& command = context.add_command(app, "bench", kBenchDescription, [argv]() -> Result<> {
    const std::string program = get_bench_program_path();
    execv(program.c_str(), argv);
    return make_error(ErrorCode::kFailedPrecondition, "cannot run the benchmark program {}: {}",
                      program, std::strerror(errno));
  });
  command.fallthrough(false)->prefix_command()->allow_extras()->set_help_flag();
}

// CLI11 would read "010" as octal.
void make_integer_options_decimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (const std::string type = option->get_type_name();
        type.starts_with("UINT") || type == "INT" || type.starts_with("INT:")) {
      option->transform([](std::string text) {
        while (text.size() > 1 && text[0] == '0' && absl::ascii_isdigit(text[1])) {
          text.erase(0, 1);
        }
        return text;
      });
    }
  }
  for (CLI::App* subcommand : command.get_subcommands(nullptr)) {
    make_integer_options_decimal(*subcommand);
  }
}

}  // namespace

int run_command_line(int argc, char** argv,
                     void (*add_bench_commands)(CLI::App&, CommandContext&)) {
  // spdlog's default is standard output, where a warning would corrupt the output of --json.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("cli"));
  CLI::App app("A replicated block store for virtual machine disks.", "steadydisk");
  CommandContext context;
  // Subcommands inherit this, so the global options are accepted in any position.
  app.fallthrough();
  app.require_subcommand(1);
  app.set_version_flag("--version", fmt::format("steadydisk {}", get_release()));
  app.add_option("--config", context.config_path,
                 "A daemon's TOML file, or the client.toml that locates the cluster "
                 "(default: $STEADYDISK_CONFIG)")
      ->type_name("FILE");
  app.add_flag("--json", context.is_json, "Print JSON");
  app.add_option("--request-id", context.request_id,
                 "Repeating a change with the same ID has one effect and the same answer")
      ->type_name("ID")
      ->check(make_name_validator());

  add_cluster_commands(app, context);
  CLI::App& volume_group = add_command_group(app, "volume", "Manage volumes");
  add_volume_commands(volume_group, context);
  add_late_request_commands(volume_group, context);
  add_salvage_command(volume_group, context);
  add_snapshot_commands(app, context);
  add_repository_commands(app, context);
  add_backup_job_commands(app, context);
  add_standby_commands(app, context);
  add_tenant_commands(app, context);
  add_status_command(app, context);
  add_top_command(app, context);
  add_key_commands(app, context);
  add_upgrade_commands(app, context);
  add_catalog_commands(app, context);
  add_deploy_commands(app, context);
  add_tls_commands(app, context);
  add_generate_commands(app, context);
  if (add_bench_commands != nullptr) {
    add_bench_commands(add_command_group(app, "bench", kBenchDescription), context);
  } else {
    add_bench_forwarder(app, context, argv);
  }
  add_daemon_commands(app, context);
  add_node_commands(*app.get_subcommand("node"), context);
  add_handover_commands(volume_group, *app.get_subcommand("gateway"), context);
  make_integer_options_decimal(app);

  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    return report_error({ErrorCode::kInvalidArgument, describe_usage_error(app, error)},
                        app.count("--json") > 0);
  }
  Result<> result = catch_output_error(context.selected_action);
  if (result && std::fflush(stdout) != 0) {
    result = make_error(ErrorCode::kIoError, "cannot write the output: {}", std::strerror(errno));
  }
  return result ? 0 : report_error(result.error(), context.is_json);
}

}  // namespace steadydisk
