#include "cli/late_requests_command.h"

#include <absl/time/time.h>

#include "cli/output.h"
#include "config/units.h"

namespace steadydisk {
namespace {

using Records = google::protobuf::RepeatedPtrField<proto::LateWrite>;

std::string format_start_time(const proto::LateWrite& write, const char* format) {
  return absl::FormatTime(format, absl::FromUnixMicros(write.start_unix_us()), absl::UTCTimeZone());
}

std::string format_milliseconds(uint64_t duration_us) {
  return fmt::format("{:.1f} ms", static_cast<double>(duration_us) / 1000);
}

void print_as_json(const Records& late_requests) {
  Json records = Json::array();
  for (const proto::LateWrite& write : late_requests) {
    Json record = {{"time", format_start_time(write, "%Y-%m-%dT%H:%M:%E6SZ")}};
    record.update(convert_to_json(write));
    if (write.cause_node_id() == 0) {
      record["cause_node_id"] = nullptr;
    }
    records.push_back(std::move(record));
  }
  print_json(records);
}

void print_as_table(const Records& late_requests, const char* count_heading) {
  std::vector<TableRow> rows = {
      {"TIME (UTC)", "LATENCY", "CAUSE", "WAIT", "NODE", count_heading, "SIZE", "GATEWAY"}};
  for (const proto::LateWrite& write : late_requests) {
    rows.push_back(
        {format_start_time(write, "%Y-%m-%d %H:%M:%E3S"), format_milliseconds(write.latency_us()),
         write.cause(), format_milliseconds(write.cause_us()), write.cause_node(),
         fmt::to_string(write.count()), format_size(write.size_bytes()), write.gateway()});
  }
  print_table(rows);
}

Result<> run_late_writes(const CommandContext& context, const std::string& volume_name) {
  proto::AdminRequest request;
  request.mutable_list_late_writes()->set_volume(volume_name);
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& reply) {
    context.is_json ? print_as_json(reply.late_writes())
                    : print_as_table(reply.late_writes(), "WRITES");
  });
}

Result<> run_late_reads(const CommandContext& context, const std::string& volume_name) {
  proto::AdminRequest request;
  request.mutable_list_late_reads()->set_volume(volume_name);
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& reply) {
    context.is_json ? print_as_json(reply.late_reads())
                    : print_as_table(reply.late_reads(), "READS");
  });
}

}  // namespace

void add_late_request_commands(CLI::App& volume_group, CommandContext& context) {
  const auto name = std::make_shared<std::string>();
  const auto add_command = context.bind_command_group(volume_group, name);
  add_command("late-writes", "Show a volume's recent writes above 10 ms, and their causes",
              run_late_writes)
      .add_option("NAME", *name)
      ->required()
      ->check(make_name_validator());
  add_command("late-reads", "Show a volume's recent reads above 10 ms, and their causes",
              run_late_reads)
      .add_option("NAME", *name)
      ->required()
      ->check(make_name_validator());
}

}  // namespace steadydisk
