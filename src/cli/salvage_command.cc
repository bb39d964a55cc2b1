#include <memory>

#include "admin/blocking_admin.h"
#include "cli/command.h"
#include "cli/output.h"
#include "config/units.h"
#include "salvage/volume_salvage.h"

namespace steadydisk {
namespace {

constexpr Duration kProgressInterval = 2s;

struct SalvageArguments {
  std::string name;
  std::string output_path;
  bool allows_inexact = false;
};

void print_report_as_json(const SalvageReport& report) {
  Json json = {
      {"is_exact", report.is_exact()},
      {"inexact_cause", report.inexact_cause.empty() ? Json() : Json(report.inexact_cause)},
      {"inexact_groups", Json::array()},
      {"stripe_size_bytes", report.stripe_size_bytes},
      {"damaged_ranges", Json::array()}};
  for (const SalvageReport::InexactGroup& group : report.inexact_groups) {
    json["inexact_groups"].push_back(
        {{"group_id", group.group_id},
         {"first_offset", group.first_offset},
         {"end_offset", group.end_offset},
         {"unit_offsets", group.unit_offsets},
         {"size_bytes", group.size_bytes},
         {"source_node", group.source_node.empty() ? Json() : Json(group.source_node)},
         {"silent_nodes", group.silent_nodes},
         {"damaged_nodes", group.damaged_nodes}});
  }
  for (const auto [begin, end] : report.damaged_bytes.get_intervals()) {
    json["damaged_ranges"].push_back({{"offset", begin}, {"size_bytes", end - begin}});
  }
  print_json(json);
}

std::string describe_cause(const SalvageReport::InexactGroup& group) {
  std::vector<std::string> causes;
  if (!group.silent_nodes.empty()) {
    causes.push_back(fmt::format("{} did not answer", fmt::join(group.silent_nodes, " and ")));
  }
  if (!group.damaged_nodes.empty()) {
    causes.push_back(fmt::format("{} may have lost writes to a rollback or a damaged journal",
                                 fmt::join(group.damaged_nodes, " and ")));
  }
  return fmt::format("{}", fmt::join(causes, ", and "));
}

// The rule of VolumeLayout::locate_block().
std::string describe_units(const SalvageReport::InexactGroup& group, uint32_t stripe_size_bytes) {
  const std::string rotation =
      stripe_size_bytes < kExtentSize ? fmt::format(" + N / {}", kExtentSize) : "";
  return fmt::format("each byte N from {} to {} with (N / {}{}) % {} = {}", group.first_offset,
                     group.end_offset - 1, stripe_size_bytes, rotation, kGroupsPerStripe,
                     group.first_offset / stripe_size_bytes % kGroupsPerStripe);
}

void print_report(const SalvageReport& report) {
  if (report.is_exact()) {
    fmt::print("The image has every acknowledged write.\n");
  }
  if (!report.inexact_cause.empty()) {
    fmt::print("The image is not exact: {}.\n", report.inexact_cause);
  }
  for (const SalvageReport::InexactGroup& group : report.inexact_groups) {
    fmt::print("Group {} ({}, {}): {}, so {}.\n", group.group_id, format_size(group.size_bytes),
               describe_units(group, report.stripe_size_bytes), describe_cause(group),
               group.source_node.empty()
                   ? "its data is missing"
                   : fmt::format("writes that {} does not hold are missing", group.source_node));
  }
  for (const auto [begin, end] : report.damaged_bytes.get_intervals()) {
    fmt::print("Bytes {} to {} may have old data or zeros.\n", begin, end - 1);
  }
}

Result<SalvageReport> write_image(const ClientConfig& config, const proto::VolumeLocation& location,
                                  const BlockCipher* cipher, const std::string& path) {
  SalvageReport report;
  const auto run_salvager = [&](UringEventLoop& loop, Runtime runtime) {
    Instant progress_time = loop.get_time();
    const auto print_progress = [&](uint64_t scanned_bytes) {
      if (loop.get_time() - progress_time >= kProgressInterval) {
        progress_time = loop.get_time();
        fmt::print(stderr, "{} of {}\n", format_size(scanned_bytes),
                   format_size(location.size_bytes()));
      }
    };
    return salvage_volume(loop, runtime, location, cipher, path, print_progress)
        .map([&](SalvageReport result) { report = std::move(result); });
  };
  return run_with_runtime(config, run_salvager).map([&] { return report; });
}

Result<proto::VolumeLocation> locate_volume(const CommandContext& context,
                                            const std::string& name) {
  proto::AdminRequest request;
  request.mutable_locate_volume()->set_name(name);
  return context.send_request(std::move(request)).map([](const proto::AdminReply& reply) {
    return reply.location();
  });
}

// Null for a volume without encryption.
Result<std::unique_ptr<BlockCipher>> fetch_cipher(const CommandContext& context,
                                                  const proto::WrappedKey& key) {
  if (key.check_value() == 0) {
    return nullptr;
  }
  proto::AdminRequest request;
  *request.mutable_unwrap_key()->mutable_key() = key;
  request.mutable_unwrap_key()->set_returns_key(true);
  return context.send_request(std::move(request))
      .and_then([&](const proto::AdminReply& reply) {
        return PlaintextKey::parse_key(reply.volume_key(), key.check_value());
      })
      .map([](const PlaintextKey& plaintext) { return std::make_unique<BlockCipher>(plaintext); });
}

// Empty if nothing but clients' writes has changed the volume since `initial` was located.
std::string describe_rewrite(const CommandContext& context, const std::string& name,
                             const proto::VolumeLocation& initial) {
  const Result<proto::VolumeLocation> current = locate_volume(context, name);
  if (!current) {
    return "the volume may have changed during the salvage: " + current.error().message;
  }
  return current->rewrite_version() == initial.rewrite_version()
             ? current->inexact_cause()
             : "the volume may have been reverted, imported or replaced during the salvage";
}

Result<> run_salvage(const CommandContext& context, const SalvageArguments& arguments) {
  return locate_volume(context, arguments.name)
      .and_then([&](const proto::VolumeLocation& location) {
        return context.load_config()
            .and_then([&](const ClientConfig& config) {
              return fetch_cipher(context, location.key()).and_then([&](const auto& cipher) {
                return write_image(config, location, cipher.get(), arguments.output_path);
              });
            })
            .map([&](SalvageReport report) {
              if (report.inexact_cause.empty()) {
                report.inexact_cause = describe_rewrite(context, arguments.name, location);
              }
              return report;
            });
      })
      .and_then([&](const SalvageReport& report) -> Result<> {
        context.is_json ? print_report_as_json(report) : print_report(report);
        if (report.is_exact() || arguments.allows_inexact) {
          return {};
        }
        return make_error(ErrorCode::kCorruption,
                          "{} was written, but may lack acknowledged writes; --allow-inexact "
                          "accepts such an image",
                          arguments.output_path);
      });
}

}  // namespace

void add_salvage_command(CLI::App& volume_group, CommandContext& context) {
  const auto arguments = std::make_shared<SalvageArguments>();
  CLI::App& command = context.add_command(
      volume_group, "salvage",
      "Copy a volume that has lost its quorum to an image, and say what may be missing",
      [&context, arguments] { return run_salvage(context, *arguments); });
  command.add_option("NAME", arguments->name)->required()->check(make_name_validator());
  command.add_option("--output", arguments->output_path, "The raw image, which must not exist")
      ->type_name("FILE")
      ->required();
  command.add_flag("--allow-inexact", arguments->allows_inexact,
                   "Exit with 0 even if acknowledged writes may be missing");
}

}  // namespace steadydisk
