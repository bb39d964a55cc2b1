#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "sim/scenarios/client_admission.h"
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
  // Reconnects to one export name for each write, until `has_ended` is set.
  struct Guest {
    std::string volume_name;
    GatewayHost* gateway = nullptr;
    std::string export_name;
    std::string host;
    bool has_ended = false;
  };
  struct Write {
    const Guest* guest = nullptr;
    std::string volume_name;
    std::string gateway_name;
    uint64_t offset = 0;
    Duration start_time{};
    Duration acknowledgement_time = kNever;
    std::unique_ptr<Volume> handle;
  };

  CommandOverlapTest() : RestoreEvidenceFixture(3) {
    select_cluster_version(random_.draw_chance(0.5) ? kRelease04Version : kNewestVersion);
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
      start_block_write(draw_guest(volume_name, gateway));
    } else {
      start_command(draw_command(volume_name, gateway.get_name()));
    }
    world.run_for(random_.draw_duration(0ms, random_.draw_chance(0.5) ? 10ms : 1500ms));
  }

  // No step ends an attachment of gateway0. A restore would, if that gateway were unreachable.
  void run_harmless_step() {
    if (random_.draw_chance(0.25)) {
      random_.draw_chance(0.3) ? restart_host(get_gateway(0)) : inject_fault(get_gateway(1));
    } else if (Command command =
                   draw_command(kVolumeNames[random_.draw_below(kVolumeNames.size())], "gateway1");
               command.kind != Kind::kDetach && command.kind != Kind::kFinish) {
      start_command(std::move(command));
    }
    world.run_for(random_.draw_duration(0ms, random_.draw_chance(0.5) ? 10ms : 1500ms));
  }

  void reconnect_and_write(const std::string& export_name) {
    Result<std::unique_ptr<Volume>> handle = get_gateway(0).get_gateway()->open_volume(export_name);
    ASSERT_TRUE(handle) << handle.error().message;
    volume = std::move(*handle);
    const Result<> registered = admit_client(*volume, {.host = "guest"});
    ASSERT_TRUE(registered) << registered.error().message;
    EXPECT_TRUE(write_block(0)) << export_name;
    volume.reset();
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

  void check_guests() {
    std::map<const Guest*, Duration> last_acknowledgement_times;
    for (const Write& write : writes_) {
      if (write.acknowledgement_time != kNever) {
        const auto [previous, is_first] =
            last_acknowledgement_times.emplace(write.guest, write.acknowledgement_time);
        EXPECT_TRUE(is_first || may_guest_continue(*write.guest, previous->second, write))
            << write.guest->host << " write_start_ms=" << write.start_time / 1ms;
        previous->second = write.acknowledgement_time;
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
      for (int index = 0; reply && index < reply->exports_size(); ++index) {
        export_names_[{reply->exports(index).name(), command.gateway_name}] =
            reply->exports(index).nbd_export();
      }
      for (int index = 0; reply && index < reply->volumes_size(); ++index) {
        if (reply->volumes(index).name() == command.volume_name) {
          command.reported_gateway_name = reply->volumes(index).gateway();
        }
      }
    });
  }

  Guest& draw_guest(const std::string& volume_name, GatewayHost& gateway) {
    if (!guests_.empty() && random_.draw_chance(0.6)) {
      Guest& guest = guests_.rbegin()[static_cast<ptrdiff_t>(
          random_.draw_below(std::min<size_t>(guests_.size(), 8)))];
      if (!guest.has_ended) {
        return guest;
      }
    }
    const std::string& token_name = export_names_[{volume_name, gateway.get_name()}];
    return guests_.emplace_back(
        Guest{volume_name, &gateway,
              token_name.empty() || random_.draw_chance(0.5) ? volume_name : token_name,
              fmt::format("guest{}", guests_.size())});
  }

  void start_block_write(Guest& guest) {
    auto handle = guest.gateway->get_gateway()->open_volume(guest.export_name);
    if (!handle || !admit_client(**handle, {.host = guest.host})) {
      return;
    }
    if (random_.draw_chance(0.2)) {
      guest.has_ended = true;
      (*handle)->record_clean_end();
    }
    Write& write = writes_.emplace_back(Write{
        &guest, guest.volume_name, guest.gateway->get_name(), (writes_.size() + 1) * kBlockSize,
        world.get_elapsed_time(), kNever, std::move(*handle)});
    const std::string text =
        fmt::format("write by {} to {} on {}", guest.host, guest.export_name, write.gateway_name);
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

  // False if the attachment in which `guest` wrote at `previous_time` has ended before `write`.
  bool may_guest_continue(const Guest& guest, Duration previous_time, const Write& write) const {
    for (const Command* grant : list_grants(previous_time, write.start_time)) {
      if (guest.export_name == guest.volume_name && grant->gateway_name == write.gateway_name &&
          grant->text.find("forget_clients") != std::string::npos) {
        return true;
      }
    }
    const auto is_detach_between = [&](const Command& command) {
      return command.kind == Kind::kDetach && command.is_successful &&
             command.volume_name == guest.volume_name && command.start_time > previous_time &&
             command.end_time < write.start_time;
    };
    const auto is_writer_between = [&](const Write& other) {
      return other.volume_name == guest.volume_name && other.gateway_name != write.gateway_name &&
             other.start_time > previous_time && other.acknowledgement_time < write.start_time;
    };
    return std::ranges::none_of(commands_, is_detach_between) &&
           std::ranges::none_of(writes_, is_writer_between);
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
  std::deque<Guest> guests_;
  std::deque<Write> writes_;
  // The latest VOLUME:TOKEN in a reply, by volume and gateway.
  std::map<std::pair<std::string, std::string>, std::string> export_names_;
  std::string trace_;
};

TEST_P(CommandOverlapTest, SuccessfulCommandsAgreeWithTheAcknowledgedWrites) {
  for (int step = 0; step < 200; ++step) {
    run_step();
  }
  world.run_for(90s);
  check_commands();
  check_guests();
  check_acknowledged_writes();
}

TEST_P(CommandOverlapTest, GuestKeepsBothNamesWhileItsAttachmentLasts) {
  ASSERT_NO_FATAL_FAILURE(reconnect_and_write("v"));
  const std::string token_name = get_volume("v").nbd_export();  // Empty before the version's rise.
  for (int step = 0; step < 100; ++step) {
    run_harmless_step();
  }
  world.run_for(90s);
  ASSERT_EQ(get_volume("v").gateway(), "gateway0");
  reconnect_and_write("v");
  reconnect_and_write(token_name.empty() ? "v" : token_name);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CommandOverlapTest, testing::Range<uint64_t>(0, 20));

}  // namespace
}  // namespace steadydisk::sim
