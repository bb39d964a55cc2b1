#include <absl/time/time.h>

#include <memory>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/unit_options.h"

namespace steadydisk {
namespace {

struct RepositoryArguments {
  std::string name;
  std::string url;
  std::string endpoint;
  std::string region;
  Duration lock_duration{};
  bool accepts_empty_directory = false;
  bool trusts_listings = false;
};

Result<> send_change(const CommandContext& context, const proto::ChangeRepositories& change) {
  proto::AdminRequest request;
  *request.mutable_change_repositories() = change;
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& reply) {
    if (context.is_json) {
      print_json(convert_to_json(reply.repositories()));
      return;
    }
    std::vector<TableRow> rows = {{"NAME", "URL", "ENDPOINT", "LOCK", "PRUNING"}};
    for (const proto::Repository& repository : reply.repositories()) {
      const uint64_t lock_seconds = repository.lock_seconds();
      rows.push_back({repository.name(), repository.url(), repository.endpoint(),
                      lock_seconds == 0 ? "" : absl::FormatDuration(absl::Seconds(lock_seconds)),
                      repository.is_pruning_paused() ? "paused" : "enabled"});
    }
    print_table(rows);
  });
}

Result<> run_add(const CommandContext& context, const RepositoryArguments& arguments) {
  // The request goes to the audit log.
  if (arguments.endpoint.find('@') != std::string::npos ||
      (!arguments.url.starts_with("file:") &&
       arguments.url.find_first_of("@?") != std::string::npos)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a URL must not contain credentials; put them into {}.toml in each worker's "
                      "credentials_directory",
                      arguments.name);
  }
  proto::ChangeRepositories change;
  change.set_accepts_empty_directory(arguments.accepts_empty_directory);
  proto::Repository& repository = *change.mutable_add();
  repository.set_name(arguments.name);
  repository.set_url(arguments.url);
  repository.set_endpoint(arguments.endpoint);
  repository.set_region(arguments.region);
  repository.set_trusts_listings(arguments.trusts_listings);
  repository.set_lock_seconds(std::chrono::ceil<std::chrono::seconds>(arguments.lock_duration) /
                              1s);
  return send_change(context, change);
}

Result<> run_remove(const CommandContext& context, const RepositoryArguments& arguments) {
  proto::ChangeRepositories change;
  change.set_remove_name(arguments.name);
  return send_change(context, change);
}

Result<> run_resume(const CommandContext& context, const RepositoryArguments& arguments) {
  proto::ChangeRepositories change;
  change.set_resume_pruning_name(arguments.name);
  return send_change(context, change);
}

}  // namespace

void add_repository_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "repository", "Manage the locations of backups");
  const auto arguments = std::make_shared<RepositoryArguments>();
  const auto add_command = context.bind_command_group(group, arguments);
  const CLI::Validator validator = make_name_validator();

  CLI::App& add = add_command("add", "Add a new or existing repository, or change one", run_add);
  for (CLI::App* command :
       {&add, &add_command("remove", "Forget a repository, and keep its contents", run_remove),
        &add_command("resume-pruning", "Permit pruning after a catalog restore", run_resume)}) {
    command->add_option("NAME", arguments->name)->required()->check(validator);
  }
  add.add_option("URL", arguments->url, "file:///PATH or s3://BUCKET/PREFIX")
      ->required()
      ->check(validator);
  add.add_option("--endpoint", arguments->endpoint, "The S3 server, as https://HOST[:PORT]")
      ->check(validator);
  add.add_option("--region", arguments->region, "The S3 region; default: us-east-1")
      ->check(validator);
  add_duration_option(add, "--lock", arguments->lock_duration,
                      "Keep each backup under S3 Object Lock for this long, such as 30d")
      ->check(check_interval_unit);
  add.add_flag("--accept-empty", arguments->accepts_empty_directory,
               "Confirm that the directory of an existing repository has been emptied, and is "
               "mounted on every worker");
  add.add_flag(
      "--trust-listings", arguments->trusts_listings,
      "Confirm that the server's listings omit no object, which steadydisk cannot check in "
      "a repository from before release 0.5.0");
  context.add_command(group, "list", "List the repositories",
                      [&context] { return send_change(context, {}); });
}

}  // namespace steadydisk
