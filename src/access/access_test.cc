#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "access/manager_policy.h"
#include "access/node_policy.h"

namespace steadydisk {
namespace {

constexpr ClusterId kClusterId = 77;
constexpr GroupId kGroupId = 5;
constexpr uint64_t kVolumeId = 4;
const TicketKeys kKeys = {"the signing key"};

AccessTicket issue_ticket(const std::string& gateway_name, uint64_t grant,
                          const TicketKeys& keys = kKeys, ClusterId cluster_id = kClusterId) {
  proto::VolumeAssignment assignment;
  assignment.set_volume_id(kVolumeId);
  assignment.set_grant(grant);
  assignment.set_snapshot_epoch(9);
  assignment.add_snapshots()->set_epoch(7);
  AccessTicket permission = make_permission(assignment, /*is_origin=*/false);
  permission.group_id = kGroupId;
  return decode_ticket(sign_ticket(keys, cluster_id, gateway_name, permission)).value();
}

ReadRequest make_read(uint64_t grant, SnapshotEpoch epoch = 0, GroupId group_id = kGroupId) {
  return {.header = {.group_id = group_id}, .snapshot_epoch = epoch, .attachment = {grant}};
}

CommitRequest make_commit(Operation operation, uint64_t grant = 0) {
  return {
      .header = {.group_id = kGroupId}, .attachment = {grant}, .operation = std::move(operation)};
}

class NodePolicyTest : public testing::Test {
 protected:
  bool is_permitted(const Message& message) {
    return policy.authorize_message(kClusterId, message).has_value();
  }

  PeerIdentity peer{PeerRole::kGateway, "gateway-0"};
  TicketKeys keys = kKeys;
  NodePolicy policy{peer, keys};
};

TEST_F(NodePolicyTest, GatewayNeedsATicketForTheGroup) {
  EXPECT_FALSE(is_permitted(make_read(3)));
  EXPECT_FALSE(is_permitted(make_commit(Barrier{})));
  ASSERT_TRUE(is_permitted(issue_ticket("gateway-0", 3)));
  EXPECT_TRUE(is_permitted(make_read(3)));
  EXPECT_TRUE(is_permitted(make_commit(Mutation{}, 3)));
  EXPECT_TRUE(is_permitted(make_commit(Fence{{3, 100}})));
  EXPECT_FALSE(is_permitted(make_read(3, 0, kGroupId + 1)));
}

TEST_F(NodePolicyTest, FormerGatewayCannotNameALaterGrantOrSnapshot) {
  ASSERT_TRUE(is_permitted(issue_ticket("gateway-0", 3)));
  EXPECT_FALSE(is_permitted(make_read(4)));
  EXPECT_FALSE(is_permitted(make_commit(Mutation{}, 4)));
  EXPECT_FALSE(is_permitted(make_commit(Fence{{4, 0}}, 3)));
  EXPECT_FALSE(
      is_permitted(make_commit(Fence{.attachment = {3, 100}, .revert_intent = RevertIntent{}})));
  EXPECT_TRUE(is_permitted(make_read(0, 9)));
  EXPECT_FALSE(is_permitted(make_read(3, 10)));
}

TEST_F(NodePolicyTest, SnapshotTicketCoversOnlyItsSnapshots) {
  ASSERT_TRUE(is_permitted(issue_ticket("gateway-0", 0)));
  EXPECT_TRUE(is_permitted(make_read(0, 7)));
  EXPECT_FALSE(is_permitted(make_read(0, 6)));
  EXPECT_FALSE(is_permitted(make_read(0)));
  EXPECT_FALSE(is_permitted(make_commit(Mutation{})));
  EXPECT_FALSE(is_permitted(make_commit(Fence{})));
}

TEST_F(NodePolicyTest, GatewayCannotActAsManagerOrNode) {
  ASSERT_TRUE(is_permitted(issue_ticket("gateway-0", 3)));
  EXPECT_FALSE(is_permitted(make_commit(Membership{}, 3)));
  EXPECT_FALSE(is_permitted(make_commit(SnapshotUpdate{}, 3)));
  EXPECT_FALSE(is_permitted(FetchRequest{.header = {.group_id = kGroupId}}));
  EXPECT_FALSE(is_permitted(AppendRequest{.header = {.group_id = kGroupId}}));
  EXPECT_FALSE(is_permitted(Hello{kClusterId, 1}));
  EXPECT_TRUE(is_permitted(Hello{kClusterId, 0}));
}

TEST_F(NodePolicyTest, RefusesAForeignOrAlteredTicket) {
  EXPECT_FALSE(is_permitted(issue_ticket("gateway-1", 3)));
  EXPECT_FALSE(is_permitted(issue_ticket("gateway-0", 3, {"another key"})));
  EXPECT_FALSE(is_permitted(issue_ticket("gateway-0", 3, kKeys, kClusterId + 1)));
  std::vector<AccessTicket> altered(3, issue_ticket("gateway-0", 3));
  ++altered[0].grant;
  ++altered[1].group_id;
  altered[2].snapshot_epochs.insert({0, 100});
  for (const AccessTicket& ticket : altered) {
    EXPECT_FALSE(is_permitted(ticket));
  }
  EXPECT_FALSE(is_permitted(make_read(3)));
}

TEST_F(NodePolicyTest, AcceptsEveryKeyDuringARotation) {
  keys.insert(keys.begin(), "the next key");
  EXPECT_TRUE(is_permitted(issue_ticket("gateway-0", 3)));
}

TEST_F(NodePolicyTest, BackupRoleOnlyReadsSnapshots) {
  peer.role = PeerRole::kBackup;
  ReadRequest read = make_read(0, 7);
  EXPECT_TRUE(is_permitted(read));
  read.kind = ReadRequest::Kind::kSalvageData;
  EXPECT_FALSE(is_permitted(read));
  EXPECT_FALSE(is_permitted(make_read(3)));
  EXPECT_FALSE(is_permitted(make_commit(Mutation{})));
}

TEST_F(NodePolicyTest, WorkerNeedsATicketOfItsOwn) {
  peer.role = PeerRole::kWorker;
  EXPECT_FALSE(is_permitted(make_read(0, 7)));
  EXPECT_FALSE(is_permitted(issue_ticket(peer.name, 3)));
  ASSERT_TRUE(is_permitted(issue_ticket(get_ticket_holder(peer), 0)));
  EXPECT_TRUE(is_permitted(make_read(0, 7)));
  EXPECT_FALSE(is_permitted(make_commit(Mutation{})));
}

TEST_F(NodePolicyTest, OtherRoles) {
  for (const PeerRole role : {PeerRole::kAdmin, PeerRole::kManager}) {
    peer.role = role;
    EXPECT_TRUE(is_permitted(make_commit(Membership{})));
    EXPECT_FALSE(is_permitted(VoteRequest{}));
  }
  for (const PeerRole role : {PeerRole::kReadOnly, PeerRole::kNbdClient, PeerRole::kEtcd,
                              PeerRole::kApi, PeerRole::kProvisioner}) {
    peer.role = role;
    EXPECT_FALSE(is_permitted(Hello{kClusterId, 0}));
    EXPECT_FALSE(is_permitted(issue_ticket("gateway-0", 3)));
    EXPECT_FALSE(is_permitted(make_read(3)));
  }
}

TEST(TicketTableTest, KeepsAGroupUntilItsLastHolderErasesIt) {
  TicketTable table;
  table.add_ticket(1, {.group_id = 11});
  table.add_ticket(2, {.group_id = 11, .grant = 1});
  table.erase_ticket(1, 11);
  ASSERT_EQ(table.find_tickets(11)->tickets.size(), 1);
  EXPECT_EQ(table.find_tickets(11)->tickets[0].second.grant, 1);
  table.erase_ticket(2, 11);
  EXPECT_EQ(table.find_tickets(11), nullptr);
}

std::vector<std::string_view> list_permitted_roles(const proto::ToManager& message) {
  std::vector<std::string_view> names;
  for (size_t role = 0; role < kPeerRoleNames.size(); ++role) {
    if (authorize_control_message({static_cast<PeerRole>(role), "own"}, message)) {
      names.push_back(kPeerRoleNames[role]);
    }
  }
  return names;
}

TEST(ManagerPolicyTest, OnlyTheApiDaemonMayNameAnotherCaller) {
  proto::AdminRequest request;
  request.mutable_caller()->set_role("admin");
  EXPECT_EQ(identify_caller({PeerRole::kApi}, request).role, PeerRole::kAdmin);
  EXPECT_EQ(identify_caller({PeerRole::kProvisioner}, request).role, PeerRole::kProvisioner);
}

TEST(ManagerPolicyTest, RefusedCloneNamesTheForeignVolume) {
  proto::ToManager message;
  auto& request = *message.mutable_admin_request()->mutable_create_volumes();
  request.add_names("own/clone");
  request.mutable_origin()->set_volume("other/image");
  const Result<> result = authorize_control_message({PeerRole::kProvisioner, "own"}, message);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("'other/image', which does not belong"));
}

TEST(ManagerPolicyTest, PermitsEachMessageToItsRolesOnly) {
  using testing::ElementsAre;
  proto::ToManager message;
  EXPECT_THAT(list_permitted_roles(message), ElementsAre());
  message.mutable_admin_request();  // A request that this version does not know.
  EXPECT_THAT(list_permitted_roles(message), ElementsAre("admin"));
  message.mutable_admin_request()->mutable_delete_volumes()->add_names("own/a");
  EXPECT_THAT(list_permitted_roles(message), ElementsAre("admin", "provisioner"));
  message.mutable_admin_request()->mutable_delete_volumes()->add_names("own");
  EXPECT_THAT(list_permitted_roles(message), ElementsAre("admin"));
  message.mutable_admin_request()->mutable_get_status();
  EXPECT_THAT(list_permitted_roles(message), ElementsAre("admin", "read-only", "backup"));
  message.mutable_register_node()->set_name("own");
  EXPECT_THAT(list_permitted_roles(message), ElementsAre("node"));
  message.mutable_register_node()->set_name("other");
  EXPECT_THAT(list_permitted_roles(message), ElementsAre());
  message.mutable_register_gateway()->set_name("own");
  EXPECT_THAT(list_permitted_roles(message), ElementsAre("gateway"));
  message.mutable_register_gateway()->set_name("other");
  EXPECT_THAT(list_permitted_roles(message), ElementsAre());
}

}  // namespace
}  // namespace steadydisk
