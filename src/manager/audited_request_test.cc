#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "access/audit_log.h"
#include "control/manager_link.h"
#include "manager/server/control_server.h"
#include "simio/simulated_process.h"
#include "simio/simulated_world.h"

namespace steadydisk {
namespace {

struct FakeAuditLog final : AuditLog {
  void append_record(AuditRecord record, Callback<Result<>> on_done) override {
    if (record.event == AuditRecord::Event::kRequested) {
      finish_request_record = std::move(on_done);
    }
  }

  std::optional<Callback<Result<>>> finish_request_record;
};

struct FakeObserver final : ControlServer::Observer {
  void handle_message(ConnectionId /*id*/, const proto::ToManager& /*message*/) override {
    ++message_count;
  }
  void handle_close(ConnectionId /*id*/) override {}
  bool is_snapshot_shared(const std::string& /*volume*/, const std::string& /*snapshot*/) override {
    return is_shared;
  }
  bool is_repeated_creation(const PeerIdentity& /*caller*/,
                            const proto::AdminRequest& /*request*/) override {
    return is_repeated;
  }

  int message_count = 0;
  bool is_shared = false;
  bool is_repeated = false;
};

class AuditedRequestTest : public testing::Test {
 protected:
  // Returns while the audit log writes the request's record.
  void start_foreign_clone() {
    ASSERT_TRUE(server_.listen_on("manager:1"));
    server_.set_observer(&observer_);
    tenant_process_.set_identity({PeerRole::kProvisioner, "other"});
    link_.emplace(tenant_process_.get_runtime(), std::vector<std::string>{"manager:1"},
                  ManagerLink::Handlers{[] {},
                                        [this](const proto::FromManager& message) {
                                          failure_ = message.admin_reply().failure();
                                        }});
    ASSERT_TRUE(world_.run_until([&] { return link_->is_connected(); }, 10s));
    proto::ToManager message;
    proto::CreateVolumes& creation = *message.mutable_admin_request()->mutable_create_volumes();
    creation.add_names("other/clone");
    creation.mutable_origin()->set_volume("owner/base");
    creation.mutable_origin()->set_snapshot("image");
    link_->send(message);
    ASSERT_TRUE(
        world_.run_until([&] { return audit_log_.finish_request_record.has_value(); }, 10s));
  }
  void finish_audit() {
    audit_log_.finish_request_record.value()(Result<>());
    world_.run_for(100ms);
  }
  void expect_denial() const {
    EXPECT_EQ(observer_.message_count, 0);
    EXPECT_EQ(static_cast<ErrorCode>(failure_.code()), ErrorCode::kPermissionDenied);
  }

  SimulatedWorld world_;
  SimulatedProcess manager_process_{world_, "manager"};
  SimulatedProcess tenant_process_{world_, "tenant"};
  FakeAuditLog audit_log_;
  FakeObserver observer_;
  ControlServer server_{manager_process_.get_runtime(), &audit_log_};
  proto::Failure failure_;
  std::optional<ManagerLink> link_;
};

TEST_F(AuditedRequestTest, CloneRunsIfItsPermissionOutlastsTheAudit) {
  observer_.is_shared = true;
  ASSERT_NO_FATAL_FAILURE(start_foreign_clone());
  finish_audit();
  EXPECT_EQ(observer_.message_count, 1);
}

TEST_F(AuditedRequestTest, CloneIsDeniedIfItsSnapshotIsUnsharedDuringTheAudit) {
  observer_.is_shared = true;
  ASSERT_NO_FATAL_FAILURE(start_foreign_clone());
  observer_.is_shared = false;
  finish_audit();
  expect_denial();
}

TEST_F(AuditedRequestTest, RepeatedCloneIsDeniedIfItsRecordIsErasedDuringTheAudit) {
  observer_.is_repeated = true;
  ASSERT_NO_FATAL_FAILURE(start_foreign_clone());
  observer_.is_repeated = false;
  finish_audit();
  expect_denial();
}

}  // namespace
}  // namespace steadydisk
