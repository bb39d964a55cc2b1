#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "sim/scenarios/restore_evidence_fixture.h"

namespace steadydisk::sim {
namespace {

constexpr std::array kVolumeNames{"v", "w"};
constexpr Duration kNever = Duration::max();

// Overlaps random attachment commands with writes, faults and catalog restores, and compares each
// successful command with the writes that were acknowledged. The parameter is the seed.
class CommandOverlapTest : public RestoreEvidenceFixture,
                           public testing::WithParamInterface<uint64_t> {
 protected:
  enum class Kind : uint8_t { kAttach, kDetach, kMigrate, kFinish, kAbort, kFence, kOther };
  struct Command {
    Kind kind;
    std::string text;
    std::string volume_name;
    std::string gateway_name;
    Duration start_time{};
    Duration end_time = kNever;
    bool is_successful = false;
    std::string reported_gateway_name;
  };
  struct Write {
    std::string volume_name;
    std::string gateway_name;
    uint64_t offset = 0;
    Duration start_time{};
    Duration acknowledgement_time = kNever;
    std::unique_ptr<Volume> handle;
  };

  CommandOverlapTest() : RestoreEvidenceFixture(3) {
    select_cluster_version(random_.draw_chance(0.5) ? kPreviousVersion : kNewestVersion);
  }

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RestoreEvidenceFixture::SetUp());
    volume.reset();
    select_cluster_version(kNewestVersion);
    ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
    ASSERT_TRUE(attach_volume("w"));
    take_backup();
    for (const auto& gateway : cluster.get_gateways()) {
      gateway->add_crash_handler([this, name = gateway->get_name()] { close_handles(name); });
    }
  }
  void TearDown() override {
    for (Write& write : writes_) {
      write.handle.reset();
    }
    EXPECT_FALSE(HasFailure()) << trace_;
    RestoreEvidenceFixture::TearDown();
  }

  void run_step() {
    const std::string volume_name = kVolumeNames[random_.draw_below(kVolumeNames.size())];
    GatewayHost& gateway = get_gateway(random_.draw_below(2));
    if (random_.draw_chance(0.15)) {
      inject_fault(gateway);
    } else if (random_.draw_chance(0.35)) {
      start_block_write(volume_name, gateway);
    } else {
      start_command(draw_command(volume_name, gateway.get_name()));
    }
    world.run_for(random_.draw_duration(0ms, random_.draw_chance(0.5) ? 10ms : 1500ms));
  }

  void check_commands() {
    for (const Command& command : commands_) {
      ASSERT_NE(command.end_time, kNever) << command.text;
      SCOPED_TRACE(fmt::format("start_ms={} {}", command.start_time / 1ms, command.text));
      if (command.is_successful &&
          (command.kind == Kind::kDetach || command.kind == Kind::kFence)) {
        check_revocation(command);
      } else if (command.is_successful &&
                 (command.kind == Kind::kFinish || command.kind == Kind::kAbort)) {
        check_migration_end(command);
      }
    }
  }

  void check_acknowledged_writes() {
    ASSERT_TRUE(execute_request("detach_volumes { names: ['v', 'w'] force: true }"));
    for (const std::string name : kVolumeNames) {
      ASSERT_TRUE(run_request(
          "attach_volumes {{ names: '{}' gateway: 'gateway0' forget_clients: true }}", name));
      volume = open_export(name);
      for (const Write& write : writes_) {
        if (write.volume_name == name && write.acknowledgement_time != kNever) {
          EXPECT_TRUE(verify_block(write.offset)) << "offset=" << write.offset;
        }
      }
    }
  }

 private:
  void record_event(const std::string& text) {
    trace_ += fmt::format("{} {}\n", world.get_elapsed_time() / 1ms, text);
  }

  Command draw_command(const std::string& volume_name, const std::string& gateway_name) {
    static const std::vector<Command> kTemplates{
        {Kind::kAttach, "attach_volumes {{ names: '{0}' gateway: '{1}' forget_clients: true }}"},
        {Kind::kAttach, "attach_volumes {{ names: '{0}' gateway: '{1}' }}"},
        {Kind::kAttach, "attach_volumes {{ names: ['v', 'w'] gateway: '{1}' }}"},
        {Kind::kDetach, "detach_volumes {{ names: '{0}' force: {2} }}"},
        {Kind::kMigrate, "migrate_volumes {{ names: '{0}' gateway: '{1}' forget_clients: true }}"},
        {Kind::kMigrate, "migrate_volumes {{ names: '{0}' gateway: '{1}' }}"},
        {Kind::kMigrate, "migrate_volumes {{ names: ['v', 'w'] gateway: '{1}' }}"},
        {Kind::kFinish, "migrate_volumes {{ names: '{0}' action: FINISH }}"},
        {Kind::kAbort, "migrate_volumes {{ names: '{0}' action: ABORT }}"},
        {Kind::kOther, "migrate_volumes {{ names: ['v', 'w'] action: ABORT force: {2} }}"},
        {Kind::kFence, "fence_gateway {{ name: '{1}' }}"},
        {Kind::kOther, "resize_volume {{ name: '{0}' size_bytes: {3} }}"},
        {Kind::kOther, "set_consistency_group {{ names: ['v', 'w'] consistency_group: 'g' }}"},
        {Kind::kOther, "set_consistency_group {{ names: '{0}' }}"},
        {Kind::kOther, "create_snapshots {{ names {{ volume: '{0}' snapshot: 's{3}' }} }}"}};
    const Command& drawn = kTemplates[random_.draw_below(kTemplates.size())];
    const bool is_forced = random_.draw_chance(0.5);
    const uint64_t size_bytes = kExtentSize + commands_.size() * kChunkBytes;
    return {drawn.kind,
            fmt::format(fmt::runtime(drawn.text), volume_name, gateway_name, is_forced, size_bytes),
            volume_name, gateway_name};
  }

  void start_command(Command drawn) {
    Command& command = commands_.emplace_back(std::move(drawn));
    command.start_time = world.get_elapsed_time();
    record_event("start " + command.text);
    proto::AdminRequest request;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(command.text, &request));
    cluster.send_admin_request(request, [this, &command](const Result<proto::AdminReply>& reply) {
      record_event(fmt::format("end {}: {}", command.text, reply ? "ok" : reply.error().message));
      command.end_time = world.get_elapsed_time();
      command.is_successful = reply.has_value();
      for (int index = 0; reply && index < reply->volumes_size(); ++index) {
        if (reply->volumes(index).name() == command.volume_name) {
          command.reported_gateway_name = reply->volumes(index).gateway();
        }
      }
    });
  }

  void start_block_write(const std::string& volume_name, GatewayHost& gateway) {
    auto handle = gateway.get_gateway()->open_volume(volume_name);
    if (!handle) {
      return;
    }
    Write& write = writes_.emplace_back(
        Write{volume_name, gateway.get_name(), (writes_.size() + 1) * kBlockSize,
              world.get_elapsed_time(), kNever, std::move(*handle)});
    const std::string text = fmt::format("write {} on {}", volume_name, gateway.get_name());
    record_event("start " + text);
    write.handle->write(write.offset, make_chunk(0, write.offset).get_slice(0, kBlockSize),
                        [this, &write, text](const Result<>& result) {
                          record_event(fmt::format("end {}: {}", text, result.has_value()));
                          write.acknowledgement_time = result ? world.get_elapsed_time() : kNever;
                          world.schedule_event(0ns, [&write] { write.handle.reset(); });
                        });
  }

  void close_handles(const std::string& gateway_name) {
    for (Write& write : writes_) {
      if (write.gateway_name == gateway_name) {
        write.handle.reset();
      }
    }
  }

  void restart_host(Host& host) {
    record_event("restart " + host.get_name());
    host.crash(CrashKind::kPowerLoss);
    host.start();
  }

  void partition_hosts(const Host& host, const std::vector<const Host*>& peers) {
    const Duration duration = random_.draw_duration(100ms, 8s);
    for (const Host* peer : peers) {
      record_event(fmt::format("partition {} {} duration_ms={}", host.get_name(), peer->get_name(),
                               duration / 1ms));
      world.get_network().set_partitioned(host.get_name(), peer->get_name(), true);
      world.schedule_event(duration, [this, &host, peer] {
        world.get_network().set_partitioned(host.get_name(), peer->get_name(), false);
      });
    }
  }

  void inject_fault(GatewayHost& gateway) {
    Host& manager = *cluster.get_managers().front();
    const std::vector<NodeHost*> nodes = list_nodes();
    switch (random_.draw_below(9)) {
      case 0:
        return restart_host(gateway);
      case 1:
        return restart_host(manager);
      case 2:
        return partition_hosts(gateway, {nodes.begin(), nodes.end()});
      case 3:
        return partition_hosts(manager, {nodes.begin(), nodes.end()});
      case 4:
        record_event("backup");
        take_backup();
        return random_.draw_chance(0.5) ? mark_backup() : void();
      case 5:
        record_event("restore");
        return start_restore();
      case 6:
        return start_command({Kind::kOther, "finalize_upgrade {}"});
      default:
        return partition_hosts(gateway, {&manager});
    }
  }

  // The attaches and migrations that ran at some time in the period, even if they failed.
  std::vector<const Command*> list_grants(Duration start_time, Duration end_time) const {
    std::vector<const Command*> grants;
    for (const Command& command : commands_) {
      if ((command.kind == Kind::kAttach || command.kind == Kind::kMigrate) &&
          command.end_time >= start_time && command.start_time <= end_time) {
        grants.push_back(&command);
      }
    }
    return grants;
  }

  void check_revocation(const Command& command) {
    for (const Write& write : writes_) {
      const bool is_revoked = command.kind == Kind::kDetach
                                  ? write.volume_name == command.volume_name
                                  : write.gateway_name == command.gateway_name;
      if (is_revoked && write.start_time > command.end_time &&
          write.acknowledgement_time != kNever) {
        EXPECT_GT(std::ranges::count(list_grants(command.start_time, write.acknowledgement_time),
                                     write.gateway_name, &Command::gateway_name),
                  0)
            << "write_start_ms=" << write.start_time / 1ms;
      }
    }
  }

  // Checks `command` against each migration that no other attach or migration has followed.
  void check_migration_end(const Command& command) {
    for (const Command& migration : commands_) {
      if (migration.kind != Kind::kMigrate || !migration.is_successful ||
          migration.volume_name != command.volume_name || migration.end_time > command.start_time ||
          list_grants(migration.start_time, command.end_time).size() > 1) {
        continue;
      }
      if (command.kind == Kind::kFinish) {
        EXPECT_TRUE(command.reported_gateway_name.empty() ||
                    command.reported_gateway_name == migration.gateway_name);
        continue;
      }
      EXPECT_NE(command.reported_gateway_name, migration.gateway_name);
      for (const Write& write : writes_) {
        EXPECT_FALSE(write.volume_name == command.volume_name &&
                     write.gateway_name == migration.gateway_name &&
                     write.start_time > migration.end_time &&
                     write.acknowledgement_time != kNever &&
                     list_grants(migration.start_time, write.acknowledgement_time).size() == 1)
            << "write_start_ms=" << write.start_time / 1ms;
      }
    }
  }

  Random random_{GetParam() + (uint64_t{1U + GTEST_FLAG_GET(random_seed)} << 32)};
  std::deque<Command> commands_;
  std::deque<Write> writes_;
  std::string trace_;
};

TEST_P(CommandOverlapTest, SuccessfulCommandsAgreeWithTheAcknowledgedWrites) {
  for (int step = 0; step < 200; ++step) {
    run_step();
  }
  world.run_for(90s);
  check_commands();
  check_acknowledged_writes();
}

INSTANTIATE_TEST_SUITE_P(Seeds, CommandOverlapTest, testing::Range<uint64_t>(0, 20));

}  // namespace
}  // namespace steadydisk::sim
