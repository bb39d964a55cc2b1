#include "bench/emulation/emulated_fleet.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <string_view>

#include "tls/certificate_authority.h"
#include "uring/process_runtime.h"

namespace steadydisk::bench {
namespace {

constexpr uint64_t kCapacityBytes = 4'000'000'000'000;

}  // namespace

Result<std::unique_ptr<EmulatedFleet>> EmulatedFleet::create_fleet(
    std::vector<std::string> manager_addresses, std::filesystem::path authority_directory,
    uint32_t host_count, uint32_t rack_count) {
  std::unique_ptr<EmulatedFleet> fleet(
      new EmulatedFleet(std::move(manager_addresses), std::move(authority_directory)));
  std::promise<Result<>> started;
  std::future<Result<>> result = started.get_future();
  fleet->thread_ = std::jthread(&EmulatedFleet::run_thread, fleet.get(), host_count, rack_count,
                                std::move(started));
  return result.get().map([&] { return std::move(fleet); });
}

EmulatedFleet::~EmulatedFleet() {
  if (loop_ != nullptr) {
    loop_->post([this] { loop_->stop(); });
  }
}

Result<Runtime> EmulatedFleet::create_runtime(UringEventLoop& loop, Runtime base, PeerRole role,
                                              const std::string& name) {
  if (authority_directory_.empty()) {
    return base;
  }
  const std::filesystem::path directory =
      authority_directory_.parent_path() / fmt::format("{}-{}", name, tls_networks_.size());
  return tls::issue_credential(authority_directory_, {role, name, {"127.0.0.1"}}, directory)
      .and_then([&](const auto&) { return tls::Credential::load_directory(directory); })
      .map([&](tls::Credential::Pointer credential) {
        TlsNetwork& network = tls_networks_.emplace_back(loop, base.network, std::move(credential),
                                                         std::vector{PeerRole::kManager});
        return Runtime{loop, network, base.random, base.versions};
      });
}

void EmulatedFleet::run_thread(uint32_t host_count, uint32_t rack_count,
                               std::promise<Result<>> started) {
  // One iteration does the work of every host, so a long one is not worth a warning.
  const auto loop = UringEventLoop::create({.max_poll_duration = 0s, .receive_buffer_count = 2048});
  if (!loop) {
    started.set_value(tl::unexpected(loop.error()));
    return;
  }
  ProcessRuntime process(**loop);
  runtime_.emplace(process.get_runtime());
  Result<> result;
  for (uint32_t index = 0; index < host_count && result; ++index) {
    proto::RegisterNode registration;
    registration.set_name(format_host_name(index));
    registration.set_host(registration.name());
    registration.set_rack(fmt::format("rack-{}", index % rack_count));
    registration.set_store_id(index + 1);
    registration.set_capacity_bytes(kCapacityBytes);
    const auto create_for_role = [&](PeerRole role) {
      return create_runtime(**loop, process.get_runtime(), role, registration.name());
    };
    result = create_for_role(PeerRole::kNode).and_then([&](Runtime node_runtime) {
      return create_for_role(PeerRole::kGateway).and_then([&](Runtime gateway_runtime) {
        return hosts_.emplace_back(node_runtime, gateway_runtime, shared_, registration)
            .node.start_listening();
      });
    });
  }
  loop_ = result ? loop->get() : nullptr;
  started.set_value(result);
  if (result) {
    (*loop)->run();
  }
  takeovers_.reset();
  hosts_.clear();
  tls_networks_.clear();
}

void EmulatedFleet::run_on_thread(std::function<void()> function) {
  std::packaged_task<void()> task(std::move(function));
  const std::future<void> completion = task.get_future();
  loop_->post(std::move(task));
  completion.wait();
}

void EmulatedFleet::start_host(uint32_t index) {
  run_on_thread([&] {
    hosts_[index].node.start_process(manager_addresses_);
    hosts_[index].gateway.start_process(manager_addresses_);
  });
}

void EmulatedFleet::kill_host(uint32_t index) {
  run_on_thread([&] {
    hosts_[index].node.kill_process();
    hosts_[index].gateway.kill_process();
  });
}

void EmulatedFleet::pause_host(uint32_t index) {
  run_on_thread([&] { hosts_[index].node.pause_process(); });
}

void EmulatedFleet::overload_hosts(uint32_t takeovers_per_second) {
  run_on_thread([&] {
    shared_.is_overloaded = true;
    takeovers_.emplace(*runtime_, shared_, takeovers_per_second);
  });
}

void EmulatedFleet::stall_groups(uint32_t count, Duration duration) {
  const auto is_running = [&](Member voter) { return shared_.nodes[voter.node_id]->is_running(); };
  run_on_thread([&] {
    for (auto& [group_id, group] : shared_.groups) {
      if (count > 0 && std::ranges::all_of(group.membership.voters, is_running)) {
        group.stall_end_time = loop_->get_time() + duration;
        --count;
      }
    }
  });
}

std::vector<MemberId> EmulatedFleet::list_member_ids(const std::vector<uint32_t>& host_indexes) {
  std::vector<MemberId> member_ids;
  run_on_thread([&] {
    for (const uint32_t index : host_indexes) {
      hosts_[index].node.append_member_ids(member_ids);
    }
  });
  std::ranges::sort(member_ids);
  return member_ids;
}

EmulatedFleet::Shortages EmulatedFleet::count_shortages() {
  Shortages shortages;
  run_on_thread([&] {
    for (const auto& [group_id, group] : shared_.groups) {
      uint32_t voter_count = 0;
      absl::InlinedVector<std::string_view, kReplicaCount> racks;
      for (const Member voter : group.membership.voters) {
        const EmulatedNode& node = *shared_.nodes[voter.node_id];
        voter_count += node.is_running() ? 1 : 0;
        if (node.is_running() && node.has_complete_copy(voter.id)) {
          racks.push_back(node.get_rack());
        }
      }
      std::ranges::sort(racks);
      const bool lacks_copy = racks.size() < kReplicaCount;
      shortages.voter_group_count += voter_count < kReplicaCount ? 1 : 0;
      shortages.complete_copy_group_count += lacks_copy ? 1 : 0;
      shortages.rack_group_count +=
          lacks_copy || std::ranges::adjacent_find(racks) != racks.end() ? 1 : 0;
    }
  });
  return shortages;
}

EmulatedFleet::Statistics EmulatedFleet::get_statistics() {
  Statistics statistics;
  run_on_thread([&] {
    statistics.replacement_count = shared_.replacement_count;
    for (const Host& host : hosts_) {
      statistics.replacement_host_count += host.node.get_replacement_count() > 0 ? 1 : 0;
      statistics.stopped_voter_count += host.node.is_running() ? 0 : host.node.count_voters();
    }
  });
  return statistics;
}

}  // namespace steadydisk::bench
