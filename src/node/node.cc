#include "node/node.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare_path.h"
#include "base/shard_limits.h"
#include "node/link_multiplexer.h"
#include "node/shard.h"
#include "node/version_gate.h"

namespace steadydisk {

Node::Node(Runtime runtime, Device& device, BackgroundScheduler& scheduler, NodeOptions options,
           Callback<const Error&> on_fatal_error, ThreadSource start_threads)
    : runtime_(runtime),
      main_shard_thread_{main_thread_, device, scheduler},
      options_(std::move(options)),
      on_fatal_error_(std::move(on_fatal_error)),
      start_threads_(std::move(start_threads)),
      shards_(runtime_.loop) {
  LayoutOptions layout_options;
  if (options_.format_if_blank) {
    layout_options.format_shard_count = options_.format_shard_count;
  }
  loading_layout_ = load_device_layout(runtime, device, scheduler, layout_options,
                                       [this](Result<DeviceLayout> layout) {
                                         loading_layout_.reset();
                                         if (!layout) {
                                           report_fatal_error(layout.error());
                                           return;
                                         }
                                         layout_ = std::move(*layout);
                                         wait_for_shard_version();
                                       });
}

Node::~Node() = default;

std::vector<BlockStore*> Node::list_stores() const {
  std::vector<BlockStore*> stores;
  for (Shard* shard : inspected_shards_) {
    if (stores.emplace_back(shard->get_store()) == nullptr) {
      return {};
    }
  }
  return stores;
}

BlockStore* Node::get_store() const {
  const bool are_open = std::ranges::all_of(inspected_shards_, &Shard::get_store);
  return are_open && !inspected_shards_.empty() ? inspected_shards_.front()->get_store() : nullptr;
}

// The layout must not raise the cluster version, because the peers would adopt it.
void Node::wait_for_shard_version() {
  if (layout_.shards.size() > 1) {
    runtime_.versions.raise_cluster_version(layout_.format_version);
    if (runtime_.versions.get_cluster_version() < kShardVersion) {
      spdlog::info(
          "a device with {} shards serves once a manager reports cluster_version={}; during an "
          "upgrade, that follows `steadydisk upgrade finalize`",
          layout_.shards.size(), kShardVersion);
      version_gate_ = std::make_unique<VersionGate>(runtime_, options_.manager_addresses,
                                                    /*cluster_id=*/0, kShardVersion, [this] {
                                                      version_gate_.reset();
                                                      wait_for_shard_version();
                                                    });
      return;
    }
  }
  if (const Result<> result = start_shards(); !result) {
    report_fatal_error(result.error());
  }
}

Result<std::vector<ShardThread>> Node::start_threads() {
  return (start_threads_ ? start_threads_(layout_.shards.size()) : std::vector<ShardThread>())
      .map([this](std::vector<ShardThread> threads) {
        if (threads.empty()) {
          threads.push_back(main_shard_thread_);
        }
        return threads;
      });
}

Result<> Node::start_shards() {
  // The checkpoint log of a sole store can have pages beyond its formatted size.
  if (layout_.shards.size() == 1) {
    layout_.shards.front().size = main_shard_thread_.device.get_size();
  }
  const Result<std::vector<ShardThread>> threads = start_threads();
  Result<std::vector<ShardOptions>> shard_options = threads.and_then(
      [&](const auto&) { return make_shard_options(options_, layout_.shards, threads->size()); });
  if (!shard_options) {
    return tl::unexpected(shard_options.error());
  }
  link_ = std::make_unique<LinkMultiplexer>(runtime_, options_.manager_addresses,
                                            layout_.shards.size());
  const FormatVersion version = runtime_.versions.get_cluster_version();
  for (uint32_t index = 0; index < layout_.shards.size(); ++index) {
    const Mailbox<Node> node = registration_.get_mailbox();
    Shard::Handlers handlers{
        .on_version_rise =
            [node](FormatVersion risen_version) {
              node.post([risen_version](Node& self) {
                self.runtime_.versions.raise_cluster_version(risen_version);
              });
            },
        .on_store_failure =
            [node, index](const Error& error) {
              node.post([index, error](Node& self) { self.spread_store_failure(index, error); });
            },
        .on_fatal_error =
            [node, prefix = layout_.shards.size() > 1 ? fmt::format("shard {}: ", index)
                                                      : ""](const Error& error) {
              node.post([named_error = Error{error.code, prefix + error.message}](Node& self) {
                self.report_fatal_error(named_error);
              });
            }};
    const ShardThread& thread = (*threads)[index % threads->size()];
    shards_.add_instance(thread.thread, [&](Runtime runtime) {
      runtime.versions.raise_cluster_version(version);
      auto shard = std::make_unique<Shard>(runtime, thread.device, layout_.shards[index],
                                           thread.scheduler, std::move((*shard_options)[index]),
                                           link_->get_mailbox(), std::move(handlers));
      inspected_shards_.push_back(shard.get());
      return shard;
    });
  }
  version_subscription_ = runtime_.versions.subscribe_to_rise([this] { spread_cluster_version(); });
  return {};
}

// It runs inside the rise, so each shard has the version before the manager's next message.
void Node::spread_cluster_version() {
  shards_.broadcast([version = runtime_.versions.get_cluster_version()](Shard& shard) {
    shard.raise_cluster_version(version);
  });
}

void Node::spread_store_failure(uint32_t shard_index, const Error& error) {
  if (layout_.shards.size() == 1 || std::exchange(has_store_failed_, true)) {
    return;
  }
  count_rare_path<"node.store_failure_spread">();
  shards_.broadcast(
      [device_error = Error{error.code, fmt::format("shard {}: {}", shard_index, error.message)}](
          Shard& shard) { shard.fail_store(device_error); });
}

void Node::report_fatal_error(const Error& error) {
  // Deferred, because the callback may destroy the node.
  runtime_.loop.defer(lifetime_.bind([this, error] {
    if (auto on_fatal_error = std::exchange(on_fatal_error_, nullptr)) {
      on_fatal_error(error);
    }
  }));
}

}  // namespace steadydisk
