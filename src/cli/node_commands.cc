#include <memory>
#include <thread>

#include "cli/command.h"
#include "cli/node_table.h"
#include "cli/unit_options.h"
#include "config/label.h"

namespace steadydisk {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr int kPollsPerProgressLine = 10;

struct NodeArguments {
  std::vector<std::string> names;
  std::string name;
  std::string host;
  std::string rack;
  Duration duration = 1h;
  bool is_wait_skipped = false;
  bool is_forced = false;
  bool selects_all_copies = false;
};

Result<> change_nodes(const CommandContext& context, const NodeArguments& arguments,
                      proto::ChangeNodes::Action action) {
  proto::AdminRequest request;
  proto::ChangeNodes& body = *request.mutable_change_nodes();
  body.mutable_names()->Add(arguments.names.begin(), arguments.names.end());
  body.set_action(action);
  body.set_force(arguments.is_forced);
  body.set_maintenance_seconds(std::chrono::ceil<std::chrono::seconds>(arguments.duration).count());
  return context.send_request(std::move(request)).map([](const proto::AdminReply& /*reply*/) {});
}

Result<> wait_until_drained(const CommandContext& context, const std::vector<std::string>& names) {
  for (int poll_count = 1;; ++poll_count) {
    const Result<proto::ClusterStatus> status = context.fetch_status();
    if (!status) {
      return tl::unexpected(status.error());
    }
    std::vector<std::string> progress;
    for (const proto::NodeInfo& node : status->nodes()) {
      if (std::ranges::count(names, node.name()) == 0 || node.mode() == "drained") {
        continue;
      }
      if (node.mode() != "draining") {
        return make_error(ErrorCode::kFailedPrecondition,
                          "the drain of node '{}' was ended by another request", node.name());
      }
      progress.push_back(
          fmt::format("{} holds {}", node.name(), format_size(node.statistics().used_bytes())));
    }
    if (progress.empty()) {
      return {};
    }
    if (poll_count % kPollsPerProgressLine == 0) {
      fmt::print(stderr, "{}; {} copies are moving, health is {}\n", fmt::join(progress, ", "),
                 status->moving_group_count(), status->health());
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Result<> run_list(const CommandContext& context, const NodeArguments& /*arguments*/) {
  return context.fetch_status().map([&](proto::ClusterStatus status) {
    sort_by_name(*status.mutable_nodes());
    if (context.is_json) {
      print_json(convert_to_json(status.nodes()));
    } else {
      print_table(make_node_rows(status));
    }
  });
}

Result<> run_show(const CommandContext& context, const NodeArguments& arguments) {
  return context.fetch_status().and_then([&](const proto::ClusterStatus& status) -> Result<> {
    const auto found = std::ranges::find(status.nodes(), arguments.name, &proto::NodeInfo::name);
    if (found == status.nodes().end()) {
      return make_error(ErrorCode::kNotFound, "node '{}' does not exist", arguments.name);
    }
    proto::NodeInfo node = *found;
    if (node.shards().empty()) {  // The status omits a single shard.
      *node.add_shards() = *found;
      node.set_shard_count(1);
    }
    if (context.is_json) {
      print_json(convert_to_json(node));
    } else {
      fmt::print("{}\n{}", format_table(make_node_detail_rows(node)),
                 format_table(make_shard_rows(node)));
    }
    return {};
  });
}

Result<> run_drain(const CommandContext& context, const NodeArguments& arguments) {
  return change_nodes(context, arguments, proto::ChangeNodes::DRAIN)
      .and_then([&] {
        return arguments.is_wait_skipped ? Result<>{}
                                         : wait_until_drained(context, arguments.names);
      })
      .map([&] {
        print_changed_names(context.is_json, arguments.is_wait_skipped ? "draining" : "drained",
                            arguments.names, "node");
      });
}

Result<> run_maintenance(const CommandContext& context, const NodeArguments& arguments) {
  return change_nodes(context, arguments, proto::ChangeNodes::START_MAINTENANCE).map([&] {
    print_changed_names(context.is_json, "prepared", arguments.names, "node");
  });
}

Result<> run_resume(const CommandContext& context, const NodeArguments& arguments) {
  return change_nodes(context, arguments, proto::ChangeNodes::RESUME).map([&] {
    print_changed_names(context.is_json, "resumed", arguments.names, "node");
  });
}

Result<> run_remove(const CommandContext& context, const NodeArguments& arguments) {
  return change_nodes(context, arguments, proto::ChangeNodes::REMOVE).map([&] {
    print_changed_names(context.is_json, "removed", arguments.names, "node");
  });
}

Result<> run_confirm_move(const CommandContext& context, const NodeArguments& arguments) {
  return change_nodes(context, arguments, proto::ChangeNodes::CONFIRM_MOVE).map([&] {
    print_changed_names(context.is_json, "confirmed", arguments.names, "node");
  });
}

Result<> run_ok_to_stop(const CommandContext& context, const NodeArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_check_node_stop()->mutable_names()->Add(arguments.names.begin(),
                                                          arguments.names.end());
  return context.send_request(std::move(request)).map([&](const proto::AdminReply& /*reply*/) {
    if (context.is_json) {
      print_json({{"ok_to_stop", arguments.names}});
    } else {
      fmt::print("ok to stop {}\n", fmt::join(arguments.names, ", "));
    }
  });
}

// Resolves --host, --rack or --all to `names`.
Result<NodeArguments> select_nodes(const CommandContext& context, NodeArguments arguments) {
  if (!arguments.names.empty()) {
    return arguments;
  }
  const bool is_host = !arguments.host.empty();
  const char* key = is_host ? "host" : "rack";
  std::string& label = is_host ? arguments.host : arguments.rack;
  Result<proto::ClusterStatus> status =
      normalize_label(key, label).and_then([&] { return context.fetch_status(); });
  if (!status) {
    return tl::unexpected(status.error());
  }
  sort_by_name(*status->mutable_nodes());
  for (const proto::NodeInfo& node : status->nodes()) {
    if (arguments.selects_all_copies ? node.has_unconfirmed_copy()
                                     : (is_host ? node.host() : node.rack()) == label) {
      arguments.names.push_back(node.name());
    }
  }
  if (!arguments.names.empty()) {
    return arguments;
  }
  if (arguments.selects_all_copies) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "no copied store is waiting; start the nodes first");
  }
  return make_error(ErrorCode::kNotFound, "no node has the {} label '{}'", key, label);
}

template <auto kRunCommand>
Result<> run_on_selected_nodes(const CommandContext& context, const NodeArguments& arguments) {
  return select_nodes(context, arguments).and_then([&](const NodeArguments& selected) {
    return kRunCommand(context, selected);
  });
}

}  // namespace

void add_node_commands(CLI::App& group, CommandContext& context) {
  const auto arguments = std::make_shared<NodeArguments>();
  const auto add_command = context.bind_command_group(group, arguments);

  add_command("list", "List the nodes", run_list).footer("");
  add_command("show", "Show a node's device, state and shards", run_show)
      .footer("")
      ->add_option("NAME", arguments->name)
      ->required()
      ->check(make_name_validator());
  CLI::App& drain =
      add_command("drain", "Move every copy off nodes", run_on_selected_nodes<run_drain>);
  CLI::App& maintenance =
      add_command("maintenance", "Prepare nodes for a short stop that starts no rebuild",
                  run_on_selected_nodes<run_maintenance>);
  CLI::App& resume =
      add_command("resume", "End a drain or maintenance", run_on_selected_nodes<run_resume>);
  CLI::App& remove = add_command("remove", "Remove nodes that hold no copy", run_remove);
  CLI::App& confirm_move =
      add_command("confirm-move", "Declare that a store stopped for good before it was copied",
                  run_on_selected_nodes<run_confirm_move>);
  CLI::App& ok_to_stop =
      add_command("ok-to-stop", "Fail unless every group keeps two copies without these nodes",
                  run_on_selected_nodes<run_ok_to_stop>);

  for (CLI::App* command : {&drain, &maintenance, &resume, &ok_to_stop}) {
    CLI::Option_group& nodes = *command->footer("")->add_option_group("Nodes");
    nodes.add_option("NAME", arguments->names)->check(make_name_validator());
    nodes.add_option("--host", arguments->host, "Every node of this host")
        ->check(make_name_validator());
    nodes.add_option("--rack", arguments->rack, "Every node of this rack")
        ->check(make_name_validator());
    nodes.require_option(1);
  }
  remove.footer("")->add_option("NAME", arguments->names)->required()->check(make_name_validator());
  CLI::Option_group& copies = *confirm_move.footer("")->add_option_group("Nodes");
  copies.add_option("NAME", arguments->names)->check(make_name_validator());
  copies.add_flag("--all", arguments->selects_all_copies,
                  "Every node whose copied store is waiting");
  copies.require_option(1);
  drain.add_flag("--no-wait", arguments->is_wait_skipped, "Return once the drain has started");
  add_duration_option(maintenance, "--duration", arguments->duration,
                      "Time after which an absent node is rebuilt (default: 1h)");
  remove.add_flag("--force", arguments->is_forced,
                  "Declare the copies on a node that is down as lost for good");
}

}  // namespace steadydisk
