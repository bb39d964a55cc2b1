// Random requests reuse one volume name and one snapshot name, and some arrive late or again.

#include "catalog/catalog.pb.h"
#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

enum Property : uint8_t {
  kVolumeId,
  kGateway,
  kLimit,
  kSnapshotId,
  kSnapshotGateway,
  kProtection,
  kPropertyCount,
};
using Properties = std::array<uint64_t, kPropertyCount>;

struct Command {
  const char* text;
  std::vector<Property> properties;  // A later change of one outdates the command.
};

const std::vector<Command>& get_commands() {
  static const std::vector<Command> commands = {
      {"create_volumes { names: 'v' size_bytes: 4096 }", {kVolumeId}},
      {"delete_volumes { names: 'v' if_exists: true }", {kVolumeId, kGateway}},
      {"attach_volumes { names: 'v' gateway: 'gateway' }", {kVolumeId, kGateway}},
      {"detach_volumes { names: 'v' force: true }", {kVolumeId, kGateway}},
      {"fence_gateway { name: 'gateway' }", {}},
      {"limit_volumes { names: 'v' iops: 100 }", {kVolumeId, kLimit}},
      {"limit_volumes { names: 'v' iops: 900 }", {kVolumeId, kLimit}},
      {"create_snapshots { names { volume: 'v' snapshot: 's' } }", {kVolumeId, kSnapshotId}},
      {"create_snapshots { snapshot: 's' }", {kVolumeId, kSnapshotId}},
      {"delete_snapshots { names { volume: 'v' snapshot: 's' } }", {kSnapshotId}},
      {"delete_snapshots { snapshot: 's' if_exists: true }", {kSnapshotId}},
      {"attach_volumes { names: 'v@s' gateway: 'gateway' }", {kSnapshotId, kSnapshotGateway}},
      {"detach_volumes { names: 'v@s' }", {kSnapshotId, kSnapshotGateway}},
      {"protect_snapshots { names: 'v@s' is_protected: true }", {kSnapshotId, kProtection}},
      {"protect_snapshots { names: 'v@s' }", {kSnapshotId, kProtection}}};
  return commands;
}

class ReusedNameTest : public ManagerTest {
 protected:
  struct IssuedRequest {
    const Command* command;
    proto::AdminRequest request;
    int issue_step;
  };

  Properties read_properties() const {
    Properties properties{};
    for (const auto& [key, item] : etcd_.get_items()) {
      if (proto::VolumeRecord volume;
          key.starts_with("steadydisk/catalog/volume/") && volume.ParseFromString(item.value)) {
        properties[kVolumeId] = volume.id();
        properties[kGateway] = volume.gateway().size();
        properties[kLimit] = volume.limits().iops();
      } else if (proto::SnapshotRecord snapshot; key.starts_with("steadydisk/catalog/snapshot/") &&
                                                 snapshot.ParseFromString(item.value)) {
        properties[kSnapshotId] = snapshot.id();
        properties[kSnapshotGateway] = snapshot.gateways_size();
        properties[kProtection] = snapshot.is_protected() ? 1 : 0;
      }
    }
    return properties;
  }

  IssuedRequest issue_request(int step) {
    const Command& command = get_commands()[random_.draw_below(get_commands().size())];
    proto::AdminRequest request;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(command.text, &request));
    request.set_request_id(random_.draw_bits());
    *request.mutable_issue_clock() = run_request("get_catalog_clock {}").catalog_clock();
    return {&command, request, step};
  }

  void deliver_request(const IssuedRequest& issued, int step) {
    const Properties before = read_properties();
    *request_.mutable_admin_request() = issued.request;
    reply_.reset();
    send_unanswered_request();
    wait_for_reply();
    const Properties after = read_properties();
    for (const Property property : issued.command->properties) {
      EXPECT_TRUE(before == after || change_steps_[property] < issued.issue_step)
          << issued.command->text << " issue_step=" << issued.issue_step << " step=" << step
          << " property=" << int{property};
    }
    for (size_t property = 0; property < kPropertyCount; ++property) {
      change_steps_[property] =
          before[property] != after[property] ? step : change_steps_[property];
    }
    creation_count_ += before[kVolumeId] == 0 && after[kVolumeId] != 0 ? 1 : 0;
  }

  Random random_{1};
  std::array<int, kPropertyCount> change_steps_{};
  int creation_count_ = 0;
};

TEST_F(ReusedNameTest, LateRequestChangesNothingThatAnotherHasChangedSince) {
  constexpr size_t kMaxIssuedCount = 16;
  start_cluster(3);
  std::deque<IssuedRequest> issued;
  for (int step = 1; step <= 4000 && !HasFailure(); ++step) {
    issued.push_back(issue_request(step));
    if (issued.size() > kMaxIssuedCount) {
      issued.pop_front();
    }
    deliver_request(
        issued[random_.draw_chance(0.5) ? issued.size() - 1 : random_.draw_below(issued.size())],
        step);
  }
  EXPECT_GT(creation_count_, 10);
}

}  // namespace
}  // namespace steadydisk
