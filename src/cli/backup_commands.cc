#include <spdlog/spdlog.h>

#include <csignal>
#include <memory>

#include "backup/process_environment.h"
#include "backup/snapshot_usage.h"
#include "backup/stream_file.h"
#include "backup/stream_import.h"
#include "cli/output.h"
#include "cli/progress_line.h"
#include "cli/snapshot_commands.h"
#include "config/units.h"
#include "posix/descriptor.h"
#include "tls/secure_runtime.h"

namespace steadydisk {
namespace {

using backup::Environment;
using backup::SnapshotReader;

struct BackupArguments {
  std::string name;
  std::string base;
  std::string path;
  bool is_summary = false;
  bool is_undo_skipped = false;
};

Result<> run_in_cluster(const CommandContext& context,
                        absl::FunctionRef<Result<>(const Environment&)> action) {
  // The gateway's code reports slow writes and ended exports, which are routine in a transfer.
  spdlog::set_level(spdlog::level::warn);
  // A closed pipe must end the command with an error, so that it releases its snapshots.
  std::signal(SIGPIPE, SIG_IGN);
  return context.load_config().and_then([&](const ClientConfig& config) {
    return backup::run_in_environment(config, ProgressLine(), action);
  });
}

Result<> run_with_reader(const CommandContext& context, const BackupArguments& arguments,
                         absl::FunctionRef<Result<>(SnapshotReader&)> action) {
  return parse_snapshot_name(arguments.name).and_then([&](const proto::SnapshotName& name) {
    return run_in_cluster(context, [&](const Environment& environment) {
      return SnapshotReader::open_snapshot(environment, name.volume(), name.snapshot(),
                                           arguments.base)
          .and_then([&](const std::unique_ptr<SnapshotReader>& reader) { return action(*reader); });
    });
  });
}

void print_summary(const CommandContext& context, std::string_view action,
                   const backup::StreamSummary& summary, std::FILE* output = stdout) {
  const backup::StreamHeader& header = summary.header;
  const auto convert_name = [](const std::string& name) {
    return name.empty() ? Json() : Json(name);
  };
  if (context.is_json) {
    fmt::print(output, "{}\n",
               Json{{"volume", header.volume},
                    {"snapshot", header.snapshot},
                    {"identity", header.identity},
                    {"created_unix_seconds",
                     header.created_unix_seconds == 0 ? Json() : Json(header.created_unix_seconds)},
                    {"cut_identity", convert_name(header.cut_identity)},
                    {"base_snapshot", convert_name(header.base_snapshot)},
                    {"base_identity", convert_name(header.base_identity)},
                    {"size_bytes", header.size_bytes},
                    {"data_bytes", summary.end.data_bytes},
                    {"zero_bytes", summary.end.zero_bytes},
                    {"resumed_offset", summary.resumed_offset}}
                   .dump(2));
    return;
  }
  fmt::print(
      output, "{} {}@{} ({}): {} of data, {} of zeros{}\n", action, header.volume, header.snapshot,
      header.is_full() ? "full" : "from " + header.base_snapshot,
      format_size(summary.end.data_bytes), format_size(summary.end.zero_bytes),
      summary.resumed_offset > 0 ? ", resumed at " + format_size(summary.resumed_offset) : "");
}

// Prints each range as it arrives, because a large volume can have millions.
Result<> run_diff(const CommandContext& context, const BackupArguments& arguments) {
  return run_with_reader(context, arguments, [&](SnapshotReader& reader) {
    std::array<uint64_t, 2> totals{};  // Of zeros, then of data.
    uint64_t range_count = 0;
    const auto print_range = [&](Interval bytes, bool is_data) {
      totals[is_data ? 1 : 0] += bytes.end - bytes.begin;
      const char* type = is_data ? "data" : "zero";
      const uint64_t length = bytes.end - bytes.begin;
      const char* prefix = range_count++ == 0 ? "{\n  \"ranges\": [\n" : ",\n";
      if (arguments.is_summary) {
        return Result<>();
      }
      const std::string line =
          context.is_json ? fmt::format(R"({}    {{"offset": {}, "length": {}, "type": "{}"}})",
                                        prefix, bytes.begin, length, type)
                          : fmt::format("{:<16}{:<16}{}\n", bytes.begin, length, type);
      return std::fputs(line.c_str(), stdout) >= 0
                 ? Result<>()
                 : make_system_error(errno, "write", "the output");
    };
    return reader.list_ranges(print_range).map([&] {
      if (!context.is_json) {
        fmt::print(arguments.is_summary ? stdout : stderr, "{} ranges: {} of data, {} of zeros\n",
                   range_count, format_size(totals[1]), format_size(totals[0]));
        return;
      }
      const char* prefix = range_count > 0 ? "\n  ],\n" : "{\n  \"ranges\": [],\n";
      fmt::print("{}  \"range_count\": {},\n  \"data_bytes\": {},\n  \"zero_bytes\": {}\n}}\n",
                 arguments.is_summary ? "{\n" : prefix, range_count, totals[1], totals[0]);
    });
  });
}

Result<> run_export(const CommandContext& context, const BackupArguments& arguments) {
  return run_with_reader(context, arguments, [&](SnapshotReader& reader) {
    return backup::export_to_path(reader, arguments.path).map([&](const auto& summary) {
      print_summary(context, "exported", summary, arguments.path == "-" ? stderr : stdout);
    });
  });
}

Result<> run_import(const CommandContext& context, const BackupArguments& arguments) {
  return backup::open_stream(arguments.path).and_then([&](const backup::File& file) {
    return run_in_cluster(context, [&](const Environment& environment) {
      return backup::import_stream(environment, file.get(), arguments.name)
          .map([&](backup::StreamSummary summary) {
            summary.header.volume = arguments.name;
            print_summary(context, "imported", summary);
          });
    });
  });
}

Result<> run_abort_import(const CommandContext& context, const BackupArguments& arguments) {
  // It takes several requests, so no id could keep its repetition from aborting a later import.
  if (!context.request_id.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "abort-import does not support --request-id");
  }
  return run_in_cluster(context, [&](const Environment& environment) {
    const auto end_import =
        arguments.is_undo_skipped ? backup::abandon_import : backup::abort_import;
    return end_import(environment, arguments.name).map([&] {
      print_changed_names(context.is_json, "aborted", {arguments.name}, "import");
    });
  });
}

Result<> run_verify(const CommandContext& context, const BackupArguments& arguments) {
  return backup::open_stream(arguments.path)
      .and_then([](const backup::File& file) {
        return backup::verify_stream(file.get(), ProgressLine());
      })
      .map([&](const auto& summary) { print_summary(context, "verified", summary); });
}

Result<> run_usage(const CommandContext& context, const BackupArguments& arguments) {
  // The measurement commits a barrier. A node denies that by closing the connection, as in an
  // outage.
  if (const auto credential = context.load_config().and_then([](const ClientConfig& config) {
        return load_credential(config.tls_directory, config.manager_addresses);
      });
      credential && *credential && (*credential)->get_info().identity.role == PeerRole::kBackup) {
    return make_error(ErrorCode::kPermissionDenied,
                      "permission denied: `snapshot usage` needs the role admin");
  }
  return run_in_cluster(context, [&](const Environment& environment) {
    return backup::measure_snapshots(environment, arguments.name).map([&](const auto& usages) {
      Json entries = Json::array();
      std::vector<TableRow> rows = {{"NAME", "WRITTEN", "EXCLUSIVE"}};
      for (const backup::SnapshotUsage& usage : usages) {
        entries.push_back({{"volume", arguments.name},
                           {"name", usage.name},
                           {"written_bytes", usage.written_bytes},
                           {"exclusive_bytes", usage.exclusive_bytes}});
        rows.push_back({arguments.name + "@" + usage.name, format_size(usage.written_bytes),
                        format_size(usage.exclusive_bytes)});
      }
      context.is_json ? print_json(entries) : print_table(rows);
    });
  });
}

}  // namespace

void add_backup_commands(CLI::App& group, CommandContext& context) {
  const auto arguments = std::make_shared<BackupArguments>();
  const auto add_command = context.bind_command_group(group, arguments);
  const auto add_name = [&](CLI::App& command, const char* name, const char* description = "") {
    command.add_option(name, arguments->name, description)
        ->required()
        ->check(make_name_validator());
  };

  CLI::App& diff = add_command("diff", "List the ranges that changed between snapshots", run_diff);
  CLI::App& exporter = add_command("export", "Write a snapshot as a backup stream", run_export);
  for (CLI::App* command : {&diff, &exporter}) {
    add_name(*command, "NAME", "VOLUME@SNAPSHOT");
    command->add_option("--from", arguments->base, "An older snapshot of the volume; default: none")
        ->type_name("SNAPSHOT")
        ->check(make_name_validator());
  }
  diff.add_flag("--summary", arguments->is_summary, "Print only the totals");
  exporter.add_option("FILE", arguments->path, "A new file, or - for standard output")->required();

  CLI::App& importer = add_command("import", "Restore a backup stream", run_import);
  for (CLI::App* command :
       {&importer, &add_command("verify", "Check a backup stream", run_verify)}) {
    command->add_option("FILE", arguments->path, "A file, or - for standard input")->required();
  }
  add_name(importer, "VOLUME", "A new volume for a full stream, or a detached one with the base");
  auto& aborter = add_command("abort-import", "Undo an unfinished import", run_abort_import);
  add_name(aborter, "VOLUME");
  aborter.add_flag("--no-undo", arguments->is_undo_skipped,
                   "Keep the partly imported contents, which needs no free space");
  add_name(add_command("usage", "Show the space that each snapshot uses", run_usage), "VOLUME");
}

}  // namespace steadydisk
